package io.signalbox.data.undo;

import io.signalbox.contract.Outcome;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.access.Progress;
import io.signalbox.data.archive.Archive;
import io.signalbox.data.archive.Gap;
import io.signalbox.data.archive.PastNode;
import io.signalbox.data.archive.Subtree;
import io.signalbox.data.archive.When;
import io.signalbox.data.cutover.CounterNote;
import io.signalbox.data.cutover.Notes;
import io.signalbox.data.stream.StreamReader;
import io.signalbox.data.stream.StreamState;
import io.signalbox.data.undo.UndoPlan.Verdict;
import io.signalbox.server.quota.QuotaCache;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.cluster.VersionSkips;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.events.StreamPosition;
import io.signalbox.server.schema.events.UndoNote;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.SequentialName;
import io.signalbox.server.tree.PutBack;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts a subtree of an archive back into a store that serves.
 *
 * <p>It goes in rounds. Each takes a fresh version, reads every change through that, and commits
 * from that very version what the {@link UndoPlan} then says. So a node that a client makes and
 * consumes meanwhile aborts the transaction that would bring it back. Outcomes need not be known,
 * since the next round reads them in the stream.
 */
public final class Undo {
  private static final int BATCHES_A_ROUND = 8;
  static final int BATCH_BYTES = 128 * 1024;

  /** Outlasts a failover of either store. */
  static final Duration PATIENCE = Duration.ofSeconds(60);

  /**
   * What the operator asks for.
   *
   * @param to the path itself, to restore in place
   * @param zxid as {@link Archive#zxidOf} gave it
   * @param crossesGaps whether a plain copy may be made though the archive has a later gap
   */
  public record Request(
      String path,
      String to,
      long zxid,
      Deletions.Choice choice,
      boolean overwrites,
      boolean crossesGaps) {
    public boolean isInPlace() {
      return path.equals(to);
    }

    /** The path, or its parent if that may be its queue. */
    String widePath() {
      return Paths.looksNumbered(path) ? Paths.parent(path) : path;
    }

    /**
     * Whether its parent, which a tree at the {@link #widePath} has, can have numbered the path.
     */
    boolean isOfAJob(Subtree tree, NameOffsets offsets) {
      return !widePath().equals(path)
          && tree.nodes().get(widePath()) instanceof PastNode queue
          && SequentialName.isBelow(path, offsets.nextName(queue.state()));
    }

    String targetOf(String source) {
      return isInPlace() ? source : to + source.substring(path.length());
    }

    void requireRestorable(Set<String> paths, int ephemerals) {
      if (paths.isEmpty()) {
        throw new TransferFailure(
            "%s %s at zxid 0x%x"
                .formatted(path, ephemerals > 0 ? "was ephemeral" : "did not exist", zxid));
      }
      for (String each : paths) {
        if (!Paths.isValid(targetOf(each))) {
          throw new TransferFailure("%.200s would be too long under --to".formatted(each));
        }
      }
    }

    /** Whether the target could be created. It may miss. */
    boolean hasParent(ReadView view) {
      Node parent = view.node(to.equals(Paths.ROOT) ? Paths.ROOT : Paths.parent(to));
      return parent.exists() && parent.identity().owner() == 0;
    }

    String lackOfParent() {
      return "%s is missing or ephemeral: restore or create that first".formatted(Paths.parent(to));
    }

    String sourceOf(String target) {
      return isInPlace() ? target : path + target.substring(to.length());
    }
  }

  private record Look(StreamState state, boolean hasParent) {}

  private final BlockingStore store;
  private final StreamReader reader;
  private final Request request;
  private final InstantSource clock;
  private final QuotaCache quotas;
  private final long stream;
  private final Optional<Timeline> branch;
  private final int ephemerals;
  private final UndoPlan plan;
  private final boolean isOfAJob;
  private Archive archive;

  /** The plan knows of every change through this. */
  private long position;

  private int batchBytes = BATCH_BYTES;
  private long written;

  /** Null unless the last round committed nothing. */
  private @Nullable Instant deadline;

  /** Reads all that it needs of the archive, and changes nothing. */
  public Undo(BlockingStore store, Archive archive, Request request, InstantSource clock) {
    this.store = store;
    this.reader = new StreamReader(store);
    this.archive = archive;
    this.request = request;
    this.clock = clock;
    this.quotas = store.newQuotaCache();
    this.stream = archive.stream();
    this.branch = archive.branch();
    Subtree source = new Subtree(request.path);
    VersionSkips lost = store.look(view -> VersionSkips.in(view.get(ChangeStream.markers())));
    Subtree target = new Subtree(request.isInPlace() ? request.widePath() : request.to, lost);
    Subtree original =
        request.isInPlace() || (!request.choice.isMade() && !Paths.looksNumbered(request.path))
            ? target
            : new Subtree(request.widePath());
    List<Gap> gaps = archive.gapsAfter(request.zxid);
    if (gaps.isEmpty()) {
      position = request.zxid;
      archive.replay(position, Stream.of(source, original, target).distinct().toList());
    } else if (request.crossesGaps) {
      position = archive.zxidOf(When.zxid(archive.end().zxid()));
      archive.replay(request.zxid, List.of(source));
      archive.replay(position, Stream.of(original, target).distinct().toList());
    } else {
      throw new TransferFailure(
          ("the archive has %s, so it cannot tell which jobs were consumed, or how high versions"
                  + " went. To look at the old nodes, copy them elsewhere with --to and --across-gap")
              .formatted(gaps.getFirst()));
    }
    ephemerals = source.dropEphemerals();
    request.requireRestorable(source.nodes().keySet(), ephemerals);
    NameOffsets offsets = store.look(view -> NameOffsets.in(view.get(ChangeStream.markers())));
    isOfAJob = request.isOfAJob(original, offsets);
    plan = new UndoPlan(request, source, original, target, offsets);
    readArchiveThrough(archive.end().zxid());
    catchUp();
    if (request.choice.until().filter(it -> it.isZxid() && it.value() > position).isPresent()) {
      throw new TransferFailure(
          "--deleted-until is in the future: the store is at zxid 0x%x".formatted(position));
    }
    plan.begin();
  }

  /** How many of the subtree's nodes were ephemeral, and so are left out. */
  public int ephemerals() {
    return ephemerals;
  }

  public List<Deletions.Deleter> deleters() {
    return plan.deletions().deleters();
  }

  /** How many of the selected deletions were of nodes that the subtree did not have yet. */
  public long selectedButYounger() {
    return plan.selectedButYounger();
  }

  /** The paths that are to come back without what a client set between the moment and their end. */
  public List<String> outdated() {
    return plan.outdated();
  }

  /** The paths that somebody has made anew, and whose counters are still to be raised. */
  public List<String> raised() {
    return plan.startedAgain();
  }

  /** The paths of the jobs that are to come back under new names, since others have theirs. */
  public List<String> displaced() {
    return plan.verdicts().entrySet().stream()
        .filter(each -> each.getValue() == Verdict.CREATE && plan.isDisplaced(each.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Where the node that had the path belongs now. */
  public String targetOf(String path) {
    return plan.targetOf(path);
  }

  /** How many nodes have been put back since it was made. */
  public long created() {
    return plan.created();
  }

  public boolean selectsAny() {
    return plan.deletions().selectsAny();
  }

  /** The target's paths, by what is still to be done with them. It throws if that cannot be. */
  public Map<Verdict, List<String>> verdicts() {
    Map<Verdict, List<String>> paths = new EnumMap<>(Verdict.class);
    plan.verdicts()
        .forEach(
            (path, verdict) -> {
              var _ = plan.step(path, verdict);
              paths.computeIfAbsent(verdict, _ -> new ArrayList<>()).add(plan.targetOf(path));
            });
    return paths;
  }

  /** Returns once nothing is left to do. */
  public void run(Author operator, Notes notes, Consumer<Progress> progress) {
    Author author = new UndoNote(request.overwrites, OptionalLong.empty()).by(operator);
    CounterNote note = new CounterNote(store, notes, clock);
    note.leave(highestCounter(), 0);
    if (isOfAJob) {
      JobElsewhere.raiseItsQueue(store, request, author, clock);
    }
    for (var due = due(); !due.isEmpty(); due = due()) {
      catchUp();
      while (!due.isEmpty()) {
        progress.accept(new Progress("Restoring", written, written + due.size()));
        commit(nextRound(due), author);
        catchUp();
      }
    }
    note.renew();
  }

  private long highestCounter() {
    return plan.verdicts().entrySet().stream()
        .flatMap(each -> plan.step(each.getKey(), each.getValue()).stream())
        .mapToLong(PutBack::counter)
        .reduce(
            isOfAJob && !request.isInPlace() ? SequentialName.of(request.path()).number() + 1 : 0,
            Math::max);
  }

  private Deque<Map.Entry<String, Verdict>> due() {
    return plan.verdicts().entrySet().stream()
        .filter(each -> plan.step(each.getKey(), each.getValue()).isPresent())
        .collect(Collectors.toCollection(ArrayDeque::new));
  }

  /** All of one level, so that no transaction of a round needs another. */
  private List<List<PutBack>> nextRound(Deque<Map.Entry<String, Verdict>> due) {
    List<List<PutBack>> batches = new ArrayList<>();
    int depth = Paths.depth(due.getFirst().getKey());
    long bytes = batchBytes;
    Set<String> paths = new HashSet<>();
    while (!due.isEmpty()
        && Paths.depth(due.getFirst().getKey()) == depth
        && (bytes < batchBytes || batches.size() < BATCHES_A_ROUND)) {
      Map.Entry<String, Verdict> next = due.remove();
      PutBack step = plan.step(next.getKey(), next.getValue()).orElse(null);
      if (step != null && plan.hasParent(next.getKey()) && paths.add(step.path())) {
        if (bytes >= batchBytes) {
          batches.add(new ArrayList<>());
          bytes = 0;
        }
        batches.getLast().add(step);
        bytes += step.weightBytes();
      }
    }
    return batches;
  }

  private void commit(List<List<PutBack>> batches, Author author) {
    if (batches.isEmpty()) {
      return;
    }
    long nowMillis = clock.millis();
    List<Function<ReadView, TransactionBuilder>> decisions = new ArrayList<>();
    for (List<PutBack> batch : batches) {
      decisions.add(
          view ->
              PutBack.transaction(QuotaBounds.check(batch, view), author, nowMillis, view, quotas));
    }
    List<Outcome> outcomes = store.tryToCommit(position, decisions);
    if (outcomes.contains(Outcome.Aborted.FULL)) {
      throw unfinished("the store is full");
    }
    long before = written;
    for (int i = 0; i < batches.size(); i++) {
      written += outcomes.get(i) instanceof Outcome.Committed ? batches.get(i).size() : 0;
    }
    if (written > before) {
      batchBytes = Math.min(BATCH_BYTES, 2 * batchBytes);
      deadline = null;
    } else if (deadline != null && clock.instant().isAfter(deadline)) {
      throw unfinished("the store has taken nothing for %d s".formatted(PATIENCE.toSeconds()));
    } else {
      batchBytes = Math.max(1, batchBytes / 4);
      deadline = deadline == null ? patienceFromNow() : deadline;
    }
  }

  /** Tells the plan of each change through a fresh version, from the store or else the archive. */
  private void catchUp() {
    for (Instant giveUp = patienceFromNow(); clock.instant().isBefore(giveUp); ) {
      Look look = store.look(this::look);
      StreamPosition reached = StreamPosition.ofVersion(position);
      if (!look.state.records(stream)
          || branch
              .filter(it -> look.state.partsAfter(it, stream, reached, 0).isPresent())
              .isPresent()) {
        throw unfinished(
            ("this store's changes do not follow on from the archive's, which end at %s. It has a"
                    + " gap from there on, or is of another cluster")
                .formatted(archive.end()));
      } else if (!look.hasParent) {
        throw unfinished(request.lackOfParent());
      }
      long archived = look.state.cursor().orElseThrow().zxid();
      if (position < archived) {
        archive = archive.reopened();
        readArchiveThrough(archived);
      }
      var stretch = reader.read(StreamPosition.ofVersion(position), look.state.end());
      if (stretch.isPresent()) {
        stretch.get().changes().forEach(plan::apply);
        position = stretch.get().through().zxid();
        giveUp = patienceFromNow();
      }
      if (position == look.state.version()) {
        return;
      }
    }
    throw unfinished("a part of the store has not served for %d s".formatted(PATIENCE.toSeconds()));
  }

  private Look look(ReadView view) {
    return new Look(StreamState.in(view), request.hasParent(view));
  }

  private void readArchiveThrough(long zxid) {
    if (archive.end().zxid() < zxid) {
      throw unfinished(
          "this is a copy of the archive, which has gone on since %s: name the original"
              .formatted(archive.end()));
    }
    archive.read(When.zxid(position), When.zxid(zxid), plan::apply);
    position = zxid;
  }

  private Instant patienceFromNow() {
    return clock.instant().plus(PATIENCE);
  }

  private TransferFailure unfinished(String why) {
    return new TransferFailure(
        written == 0
            ? why
            : "%s. Only %,d nodes have been restored: run this again".formatted(why, written));
  }
}
