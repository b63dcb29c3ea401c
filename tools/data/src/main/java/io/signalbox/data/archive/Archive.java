package io.signalbox.data.archive;

import io.signalbox.data.access.Progress;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.stream.Moment;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.NodeChange;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Reads an archive as it was when it was opened, while its archiver may go on. Each method throws a
 * {@link TransferFailure} that names the file, if one that it needs is damaged, cut or missing.
 */
public final class Archive {
  /** Progress is told once for so many items or changes. */
  private static final int PROGRESS_STEP = 1 << 16;

  private final Folder folder;
  private final Executor helpers;
  private final Consumer<Progress> progress;
  private final Manifest manifest;
  private final List<Manifest.Run> runs;
  private final Moment end;

  /** What is wrong with the newest file, if it does not say where the archive ends. */
  private final Optional<String> lostEnd;

  private long changesRead;
  private long itemsRead;

  /**
   * @param helpers decompress and decode, beside the caller
   */
  public Archive(Folder folder, Executor helpers, Consumer<Progress> progress) {
    this.helpers = helpers;
    this.folder = folder;
    this.progress = progress;
    this.manifest = Manifest.read(folder);
    this.runs = manifest.runs();
    Moment last = runs.getLast().segments().getLast();
    String damage = null;
    try {
      last = ArchiveSegment.open(folder, last).end();
    } catch (TransferFailure failure) {
      damage = failure.getMessage();
      // So whoever reads to the end meets the damage.
      last = new Moment(last.zxid() + 1, last.millis());
    }
    this.end = last;
    this.lostEnd = Optional.ofNullable(damage);
  }

  /** The same archive as it is now. */
  public Archive reopened() {
    return new Archive(folder, helpers, progress);
  }

  /** Its changes come after this. */
  public Moment start() {
    return runs.getFirst().start();
  }

  public Moment end() {
    return end;
  }

  /** Throws if the moment may lie in a newest file that cannot be read. */
  public void requireUndamagedAt(When when) {
    if (lostEnd.isPresent() && !when.isBefore(end)) {
      throw new TransferFailure(lostEnd.get());
    }
  }

  /**
   * The same moment, in a form that the other methods can compare. If the clocks have gone back,
   * that is a zxid, and it throws unless they have shown the time just once.
   */
  public When resolve(When when) {
    if (when.isZxid() || manifest.jumps().stream().allMatch(it -> it.millis() > 0)) {
      return when;
    }
    List<Moment> bounds = new ArrayList<>(List.of(start()));
    manifest.jumps().forEach(it -> bounds.addAll(List.of(it.before(), it.after())));
    bounds.add(end);
    if (bounds.stream().allMatch(when::isBefore) || bounds.stream().allMatch(when::isAfter)) {
      return when;
    }
    List<When> found =
        bounds.stream()
            .gather(Gatherers.windowFixed(2))
            .filter(it -> !when.isBefore(it.getFirst()) && !when.isAfter(it.getLast()))
            .map(it -> When.zxid(searchBetween(it.getFirst(), it.getLast(), when)))
            .toList();
    if (found.size() == 1 && (lostEnd.isEmpty() || when.isBefore(end))) {
      return found.getFirst();
    }
    requireUndamagedAt(when);
    throw new TransferFailure(
        found.isEmpty()
            ? "the cluster's clocks have been set, and had not shown %s by the archive's end, which is %s"
                .formatted(when, end)
            : "the cluster's clocks have been set back, and may have shown %s more than once: name one of %s"
                .formatted(when, found));
  }

  /** Those in which a change after one moment, and through the other, may lie. */
  public List<Gap> gapsBetween(When after, When through) {
    return IntStream.range(1, runs.size())
        .filter(i -> !runs.get(i).followsOn(runs.get(i - 1)))
        .mapToObj(i -> new Gap(endOf(runs.get(i - 1)), runs.get(i).start()))
        .filter(gap -> after.isBefore(gap.to()) && through.isAfter(gap.from()))
        .toList();
  }

  public List<Gap> gapsAfter(long zxid) {
    return gapsBetween(When.zxid(zxid), When.zxid(Long.MAX_VALUE));
  }

  /**
   * Gives the changes that it has after one moment and through another, in their order.
   *
   * @return the first change after those, unless that is in a later file
   */
  public Optional<NodeChange> read(When after, When through, Consumer<NodeChange> into) {
    Consumer<NodeChange> counting = into.andThen(_ -> tell("Reading changes", ++changesRead));
    for (Manifest.Run run : runs) {
      List<Moment> starts = run.segments();
      for (int i = 0; i < starts.size() && !through.isBefore(starts.get(i)); i++) {
        Moment next = i + 1 < starts.size() ? starts.get(i + 1) : endOf(run);
        // An empty segment at a fork may have given its name to the next run's first.
        if (next.zxid() > starts.get(i).zxid()
            && after.isBefore(next)
            && !through.equals(When.zxid(starts.get(i).zxid()))) {
          ArchiveSegment segment = ArchiveSegment.open(folder, starts.get(i));
          if (segment.end().zxid() < next.zxid()) {
            throw folder.damage(
                ArchiveSegment.nameOf(segment.start()), "it is an older, shorter copy");
          }
          Optional<NodeChange> following = segment.read(folder, after, through, helpers, counting);
          if (following.isPresent()) {
            return following;
          }
        }
      }
    }
    return Optional.empty();
  }

  /** The last zxid of a moment. It throws unless the archive can show the tree of that moment. */
  public long zxidOf(When named) {
    When when = resolve(named);
    requireUndamagedAt(when);
    if (when.isAfter(end)) {
      throw new TransferFailure(
          "%s is after the archive's end, which is %s: is its archiver running?"
              .formatted(when, end));
    }
    for (Gap gap : gapsBetween(when, when)) {
      throw new TransferFailure("the archive has %s, and %s lies in it".formatted(gap, when));
    }
    Manifest.Run run = runOf(when);
    long zxid = when.isZxid() ? when.value() : search(run, when);
    Moment base = firstBaseFrom(run).orElse(null);
    if (base == null) {
      throw new TransferFailure(
          "the archive cannot show %s: the base that was begun at %s is not complete"
              .formatted(when, run.start()));
    } else if (when.isBefore(run.start())
        || (zxid < base.zxid() && !followsFromEarlierBase(run, base))) {
      throw new TransferFailure(
          "%s is too early: the archive's first base%s is of %s"
              .formatted(when, run.equals(runs.getFirst()) ? "" : " after the gap", base));
    }
    return zxid;
  }

  /** A run between two forks may have none of its own. */
  private Optional<Moment> firstBaseFrom(Manifest.Run run) {
    return runs.subList(runs.indexOf(run), runs.size()).stream()
        .takeWhile(it -> it.stream() == run.stream())
        .flatMap(it -> it.bases().stream())
        .findFirst();
  }

  /**
   * Whether only forks lie between the run and a base, and those have rewritten no node. Before the
   * format of 0.5 a fork raised the counters themselves, which is not among the changes.
   */
  private boolean followsFromEarlierBase(Manifest.Run run, Moment nextBase) {
    for (Manifest.Run earlier : runs.subList(0, runs.indexOf(run)).reversed()) {
      if (earlier.stream() != run.stream()) {
        return false;
      } else if (!earlier.bases().isEmpty()) {
        Timeline before = Base.noteOf(folder, earlier.bases().getLast().zxid()).timeline();
        Timeline after = Base.noteOf(folder, nextBase.zxid()).timeline();
        return after.namesSkipped() == before.namesSkipped()
            || !after.nameOffsets().equals(before.nameOffsets());
      }
    }
    return false;
  }

  /** Fills some empty subtrees as of a zxid that {@link #zxidOf} gave. */
  public BackupNote replay(long zxid, List<Subtree> trees) {
    long base =
        runs.stream()
            .flatMap(run -> run.bases().stream())
            .mapToLong(Moment::zxid)
            .filter(it -> it <= zxid)
            .max()
            .orElseThrow();
    BackupNote note =
        Base.read(
            folder,
            base,
            item -> {
              trees.forEach(tree -> tree.add(item));
              tell("Reading the base", ++itemsRead);
            });
    read(When.zxid(base), When.zxid(zxid), change -> trees.forEach(tree -> tree.apply(change)));
    // A base from before a fork does not know the branch.
    return firstBaseFrom(runOf(When.zxid(zxid)))
        .filter(first -> first.zxid() > base)
        .map(first -> Base.noteOf(folder, first.zxid()))
        .orElse(note);
  }

  public Optional<Timeline> branch() {
    return manifest.branch(folder, _ -> {});
  }

  /** That of its last run. */
  public long stream() {
    return runs.getLast().stream();
  }

  private long search(Manifest.Run run, When time) {
    Moment nextFile = run.segments().stream().filter(time::isBefore).findFirst().orElse(endOf(run));
    return read(time, time, _ -> {}).map(next -> next.zxid() - 1).orElse(nextFile.zxid());
  }

  /** For a time between two moments that have no jump between them. */
  private long searchBetween(Moment first, Moment last, When time) {
    long after = first.zxid();
    long through = last.zxid();
    for (Gap gap : gapsBetween(When.zxid(after), When.zxid(through))) {
      if (time.isAfter(gap.from()) && time.isBefore(gap.to())) {
        return gap.from().zxid() + 1;
      }
    }
    for (Moment file : runs.stream().flatMap(run -> run.segments().stream()).toList()) {
      if (file.zxid() > after && file.zxid() < through) {
        after = time.isBefore(file) ? after : file.zxid();
        through = time.isBefore(file) ? file.zxid() : through;
      }
    }
    var ends = new LongSummaryStatistics();
    ends.accept(through);
    read(
        When.zxid(after),
        When.zxid(through),
        change -> ends.accept(time.includes(change) ? Long.MAX_VALUE : change.zxid() - 1));
    return ends.getMin();
  }

  /** The last that had begun by then, or else the first. */
  private Manifest.Run runOf(When when) {
    return runs.reversed().stream()
        .filter(run -> !when.isBefore(run.start()))
        .findFirst()
        .orElse(runs.getFirst());
  }

  private Moment endOf(Manifest.Run run) {
    return run.end().orElse(end);
  }

  private void tell(String stage, long count) {
    if (count % PROGRESS_STEP == 0) {
      progress.accept(new Progress(stage, count, 0));
    }
  }
}
