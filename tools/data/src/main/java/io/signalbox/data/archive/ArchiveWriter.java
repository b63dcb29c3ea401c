package io.signalbox.data.archive;

import io.signalbox.data.stream.Moment;
import io.signalbox.data.stream.StreamState;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.NodeChange;
import io.signalbox.server.schema.events.StreamPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Archiver}'s files: it begins segments and bases, and deletes those that are too old.
 */
final class ArchiveWriter {
  private static final long SEGMENT_BYTES = 64 << 20;

  /** An archive holds a seventh more than it must keep. */
  private static final int BASES_KEPT = 7;

  /** These two bound what a command must replay, and what bases cost beside the writes. */
  private static final long CHANGES_FOR_EACH_ITEM = 20;

  private static final long FEWEST_CHANGES = 10_000_000;

  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(10);
  private static final Pattern OWN_FILE =
      Pattern.compile("(changes|base)-\\p{XDigit}{16}(\\.zst)?");

  private final Folder folder;
  private final Duration keep;
  private final Archiver.Host host;
  private Manifest manifest = Manifest.EMPTY;

  /** The last one. Only its end counts unless it {@link #isSound}. */
  private ArchiveSegment segment = new ArchiveSegment(new Moment(0, 0), new Moment(0, 0), 0);

  private boolean isSound;

  /** The latest time of a change or a file. That of the end may be later, and go back. */
  private long floorMillis;

  private @Nullable CompletableFuture<Base.Written> copying;
  private long baseDueMillis;
  private long changesUntilBase = FEWEST_CHANGES;

  ArchiveWriter(Folder folder, Duration keep, Archiver.Host host) throws IOException {
    this.folder = folder;
    this.keep = keep;
    this.host = host;
    // A first start that was killed may have left one empty segment, and no manifest.
    if (folder.names().contains(Manifest.NAME) || ownFiles().size() > 1) {
      manifest = Manifest.read(folder);
      reopen(manifest.runs().getLast());
    }
  }

  Moment end() {
    return segment.end();
  }

  long floorMillis() {
    return floorMillis;
  }

  StreamPosition position() {
    return StreamPosition.ofVersion(end().zxid());
  }

  long stream() {
    return manifest.runs().getLast().stream();
  }

  boolean isEmpty() {
    return manifest.runs().isEmpty();
  }

  boolean isOf(long stream) {
    return !isEmpty() && stream() == stream;
  }

  Optional<Timeline> branch() {
    return manifest.branch(folder, host::warn);
  }

  /** The zxids of its changes after one zxid, and through another. */
  LongSummaryStatistics zxidsBetween(long after, long through) {
    var zxids = new LongSummaryStatistics();
    new Archive(folder, Runnable::run, _ -> {})
        .read(When.zxid(after), When.zxid(through), change -> zxids.accept(change.zxid()));
    return zxids;
  }

  /** Where its last run begins. */
  long startZxid() {
    return manifest.runs().getLast().start().zxid();
  }

  boolean canGoOnFrom(StreamState state) {
    return isSound && state.hasAllAfter(stream(), position());
  }

  /** Whether it has each change that the store no longer keeps. */
  boolean hasReachedCursorIn(StreamState state) {
    return isSound
        && state.records(stream())
        && !position().isBefore(state.cursor().orElseThrow().position());
  }

  /**
   * Ends the last run, if there is one, and begins another.
   *
   * @param sharedZxid what it has covered after this is of another history, and has no change
   */
  void beginRun(long sharedZxid, long stream, Timeline branch, StreamPosition position, long millis)
      throws IOException {
    Moment start = new Moment(position.zxid(), millis);
    floorMillis = millis;
    Manifest before = manifest;
    if (!before.runs().isEmpty()) {
      Moment end =
          sharedZxid < end().zxid()
              ? lastMomentThrough(sharedZxid)
              : new Moment(end().zxid(), Math.min(millis, end().millis()));
      before = before.endedAt(end);
      Manifest.Run next = before.withRun(stream, branch, start).runs().getLast();
      if (before.runs().isEmpty() || !next.followsOn(before.runs().getLast())) {
        host.warn("the archive has %s, and starts a new base".formatted(new Gap(end, start)));
      }
    }
    segment = ArchiveSegment.create(folder, start);
    isSound = true;
    baseDueMillis = 0;
    copying = sharedZxid == Long.MAX_VALUE ? copying : null;
    publish(before.withRun(stream, branch, start));
    host.say("Archiving every change after " + start);
  }

  void append(List<NodeChange> changes, StreamPosition through, long millis, long newFloorMillis)
      throws IOException {
    floorMillis = newFloorMillis;
    // The clock may have gone back.
    baseDueMillis -= Math.max(0, end().millis() - millis);
    segment = segment.append(folder, changes, new Moment(through.zxid(), millis), host.helpers());
    changesUntilBase -= changes.size();
    if (copying == null && (millis >= baseDueMillis || changesUntilBase < 0)) {
      beginSegment();
      copying = host.copyBase();
    } else if (copying != null && copying.isDone()) {
      finishBase(copying);
    }
    if (segment.length() > SEGMENT_BYTES) {
      beginSegment();
    }
  }

  /** The changes that are yet to be appended have times from this one on. */
  void noteJump(long toMillis) throws IOException {
    var jump = new ClockJump(end().zxid(), floorMillis, toMillis);
    publish(manifest.withJump(jump));
    host.warn(
        "the clocks of this machine and of most servers have jumped by %,d s, after %s"
            .formatted(jump.millis() / 1000, jump.before()));
  }

  /** The files go first, since a full disk has no room for another manifest. */
  void deleteOldFiles(long nowMillis) throws IOException {
    Manifest kept = manifest.since(nowMillis - keep.toMillis());
    Set<String> old = new TreeSet<>(manifest.files());
    old.removeAll(kept.files());
    for (String name : old) {
      folder.delete(name);
    }
    if (!old.isEmpty()) {
      publish(kept);
    }
  }

  /** Only changes and files have times, so it has that of the last. */
  private Moment lastMomentThrough(long zxid) {
    var times = new LongSummaryStatistics();
    times.accept(0);
    long fileZxid = zxid;
    for (Manifest.Run run : manifest.endedAt(new Moment(zxid, 0)).runs()) {
      run.bases().forEach(base -> times.accept(base.millis()));
      times.accept(run.segments().getLast().millis());
      fileZxid = run.segments().getLast().zxid();
    }
    new Archive(folder, Runnable::run, _ -> {})
        .read(When.zxid(fileZxid), When.zxid(zxid), change -> times.accept(change.millis()));
    return new Moment(zxid, times.getMax());
  }

  private void reopen(Manifest.Run run) throws IOException {
    Moment start = run.segments().getLast();
    segment = new ArchiveSegment(start, start, 0);
    floorMillis = start.millis();
    try {
      segment = ArchiveSegment.open(folder, start);
      long afterZxid = 0;
      for (ClockJump jump : manifest.jumps()) {
        if (jump.zxid() >= start.zxid()) {
          afterZxid = jump.zxid();
          floorMillis = jump.toMillis();
        }
      }
      When lastJump = When.zxid(afterZxid);
      segment.read(
          folder,
          When.zxid(0),
          When.zxid(Long.MAX_VALUE),
          Runnable::run,
          change -> floorMillis = lastJump.includes(change) ? floorMillis : change.millis());
      folder.truncate(ArchiveSegment.nameOf(start), segment.length());
      isSound = true;
    } catch (TransferFailure damage) {
      host.warn(String.valueOf(damage.getMessage()));
    }
    if (!run.bases().isEmpty()) {
      baseDueMillis = run.bases().getLast().millis() + keep.toMillis() / BASES_KEPT;
    }
    Set<String> missing = new TreeSet<>(manifest.files());
    folder.names().forEach(missing::remove);
    for (String name : missing) {
      host.warn(folder.pathOf(name) + " is missing");
      baseDueMillis = 0;
    }
  }

  private void beginSegment() throws IOException {
    if (end().zxid() > segment.start().zxid()) {
      segment = ArchiveSegment.create(folder, new Moment(end().zxid(), floorMillis));
      publish(manifest.withSegment(segment.start()));
    }
  }

  /** A base is listed only once the changes have reached it. */
  private void finishBase(CompletableFuture<Base.Written> done) throws IOException {
    if (done.isCompletedExceptionally()) {
      host.warn("could not copy a base, and will try again: " + done.exceptionNow().getMessage());
      scheduleBase(PAUSE_AFTER_FAILURE.toMillis(), 0);
      return;
    }
    Base.Written base = done.resultNow();
    if (base.zxid() < manifest.runs().getLast().start().zxid()) {
      scheduleBase(0, 0);
    } else if (base.zxid() <= end().zxid()) {
      Moment moment = new Moment(base.zxid(), floorMillis);
      publish(manifest.withBase(moment).since(floorMillis - keep.toMillis()));
      Set<String> listed = manifest.files();
      for (String name : ownFiles()) {
        if (!listed.contains(name)) {
          folder.delete(name);
        }
      }
      scheduleBase(keep.toMillis() / BASES_KEPT, base.items());
      host.say("Wrote a base of %,d nodes and sessions, as of %s".formatted(base.items(), moment));
    }
  }

  private void scheduleBase(long afterMillis, long lastItems) {
    copying = null;
    baseDueMillis = end().millis() + afterMillis;
    changesUntilBase = Math.max(FEWEST_CHANGES, CHANGES_FOR_EACH_ITEM * lastItems);
  }

  private List<String> ownFiles() throws IOException {
    return folder.names().stream().filter(OWN_FILE.asMatchPredicate()).toList();
  }

  private void publish(Manifest next) throws IOException {
    next.write(folder);
    manifest = next;
  }
}
