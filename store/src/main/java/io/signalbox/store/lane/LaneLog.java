package io.signalbox.store.lane;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Invariant;
import io.signalbox.runtime.Loop;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.disk.Damage;
import io.signalbox.store.lane.Segment.Stored;
import io.signalbox.store.protocol.Batch;
import io.signalbox.store.protocol.Message.Position;
import io.signalbox.store.protocol.StoreTuning;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * A replica's copy of one lane's log: every entry after its <i>base</i>, in checksummed segment
 * files, with an index and the newest batches in memory. Rounds rise strictly along it.
 *
 * <p>It belongs to the lane's loop, but waits for the disk on others where it can: one for syncs,
 * and one for freeing files, which can take seconds.
 */
final class LaneLog {
  static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  private final Disk disk;
  private final Loop loop;
  private final Loop syncLoop;
  private final Loop choreLoop;
  private final StoreTuning tuning;
  private final String prefix;
  private final List<Segment> segments = new ArrayList<>();

  /** The names of trimmed segments that are still on disk, oldest first. */
  private final Queue<String> trimmed = new ConcurrentLinkedQueue<>();

  /** The base, and then every entry. */
  private final List<Entry> entries = new ArrayList<>();

  private long commitIndex;
  private long syncedIndex;
  private boolean syncing;

  /** Counts the times that entries were removed from the end, whose indexes are then used again. */
  private long rewrites;

  private long firstCachedIndex;
  private final SyncTimes syncTimes;

  private static final class Entry {
    final int term;
    final long round;
    final long offset;

    /** The weight of this batch and all before it, from an arbitrary origin. */
    final long endWeight;

    final Segment segment;
    Batch cached;

    Entry(Batch batch, Segment segment, long offset, long weightBefore) {
      this.term = batch.term();
      this.round = batch.round();
      this.segment = segment;
      this.offset = offset;
      this.endWeight = weightBefore + batch.weight();
    }
  }

  LaneLog(int lane, Disk disk, Loop loop, Loop syncLoop, Loop choreLoop, StoreTuning tuning) {
    this.choreLoop = choreLoop;
    this.disk = disk;
    this.loop = loop;
    this.syncLoop = syncLoop;
    this.tuning = tuning;
    this.prefix = "lane-" + lane + ".log.";
    this.syncTimes = new SyncTimes(loop);
  }

  /**
   * Reads the log from disk, and cuts off a torn end. If entries that had been synced are damaged
   * it tells the listener, which may throw, before it cuts them off too.
   *
   * @param expected whether there must be a log
   */
  void recover(boolean expected, Consumer<Damage> onDamage) {
    deleteTrimmed();
    if (!segments.isEmpty()) {
      // Its old handle is closed later, and must by then have nothing to write or to cut off.
      segments.getLast().finish();
    }
    segments.forEach(this::closeLater);
    segments.clear();
    entries.clear();
    commitIndex = 0;
    rewrites++;
    List<String> names =
        disk.list().stream()
            .filter(name -> name.startsWith(prefix) && !name.endsWith(BlockFile.DRAFT))
            .toList();
    try {
      if (expected && names.isEmpty()) {
        throw new Damage(prefix + "*", "it is missing");
      }
      for (String name : names) {
        recoverSegment(name, name.equals(names.getLast()));
      }
    } catch (Damage damage) {
      onDamage.accept(damage);
      names.subList(segments.size(), names.size()).reversed().forEach(disk::delete);
    }
    if (segments.isEmpty()) {
      reset(new Position(0, 0), 0);
      return;
    }
    // This also syncs whatever a killed process had left to the operating system.
    segments.getLast().file.truncate(endOfRecovered());
    syncedIndex = lastIndex();
    firstCachedIndex = lastIndex() + 1;
    commitIndex = Math.clamp(commitIndex, baseIndex(), lastIndex());
  }

  private void recoverSegment(String name, boolean isLast) {
    long baseIndex = Long.parseLong(name.substring(prefix.length()));
    if (!segments.isEmpty() && baseIndex != lastIndex()) {
      throw new Damage(name, "the log before it ends at entry " + lastIndex());
    }
    Segment segment = new Segment(name, baseIndex, disk.open(name));
    Stored base = segment.read(0);
    if (segments.isEmpty()) {
      entries.add(new Entry(base.batch(), segment, 0, 0));
    }
    segments.add(segment);
    for (long offset = base.sizeBytes(); offset < segment.file.size(); ) {
      Stored record;
      try {
        record = segment.read(offset);
      } catch (Damage damage) {
        if (isLast && !segment.provesSynced(lastIndex() + 1, offset)) {
          return;
        }
        throw damage;
      }
      entries.add(new Entry(record.batch(), segment, offset, entries.getLast().endWeight));
      commitIndex = Math.max(commitIndex, record.commitIndex());
      offset += record.sizeBytes();
    }
  }

  private long endOfRecovered() {
    Entry last = entries.getLast();
    Segment segment = segments.getLast();
    long offset = last.segment == segment ? last.offset : 0;
    return offset + segment.read(offset).sizeBytes();
  }

  long baseIndex() {
    return segments.getFirst().baseIndex;
  }

  long lastIndex() {
    return baseIndex() + entries.size() - 1;
  }

  long commitIndex() {
    return commitIndex;
  }

  Position position(long index) {
    return new Position(entry(index).term, index);
  }

  Position last() {
    return position(lastIndex());
  }

  boolean contains(Position position) {
    return position.index() >= baseIndex()
        && position.index() <= lastIndex()
        && entry(position.index()).term == position.term();
  }

  long round(long index) {
    return entry(index).round;
  }

  long lastRound() {
    return entries.getLast().round;
  }

  /** The last entry whose round is at most the given one, or else the base. */
  long indexAtRound(long round) {
    long low = baseIndex();
    long high = lastIndex();
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (round(middle) <= round) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** The weight of the batches after one index, through another. */
  long weight(long afterIndex, long throughIndex) {
    return entry(throughIndex).endWeight - entry(afterIndex).endWeight;
  }

  long weight() {
    return weight(baseIndex(), lastIndex());
  }

  long syncMicros() {
    return syncTimes.meanMicros();
  }

  /** Throws {@link Damage} if the batch has gone bad on disk. */
  Batch read(long index) {
    Invariant.check(index > baseIndex(), "a trimmed entry is not read");
    Entry entry = entry(index);
    return entry.cached != null ? entry.cached : entry.segment.read(entry.offset).batch();
  }

  /** The batches after one index and through another, stopping once they weigh enough. */
  List<Batch> read(long afterIndex, long throughIndex, long enoughBytes) {
    List<Batch> batches = new ArrayList<>();
    for (long at = afterIndex; at < throughIndex && weight(afterIndex, at) < enoughBytes; at++) {
      batches.add(read(at + 1));
    }
    return batches;
  }

  void append(Batch batch) {
    Invariant.check(batch.round() > lastRound(), "rounds rise within a lane");

    Segment segment = segments.getLast();
    long offset = segment.append(new Stored(batch, commitIndex, syncedIndex));
    entries.add(new Entry(batch, segment, offset, entries.getLast().endWeight));
    entries.getLast().cached = batch;
    firstCachedIndex = Math.clamp(firstCachedIndex, baseIndex() + 1, lastIndex());
    while (weight(firstCachedIndex, lastIndex()) > tuning.cacheBytes()) {
      entry(firstCachedIndex++).cached = null;
    }
    if (weight(segment.baseIndex, lastIndex()) >= tuning.segmentBytes()) {
      startSegment(last(), lastRound(), segment);
    }
  }

  void commit(long index) {
    Invariant.check(index <= lastIndex(), "a committed entry is in the log");
    commitIndex = Math.max(commitIndex, index);
  }

  long syncedIndex() {
    return syncedIndex;
  }

  private boolean isSynced() {
    return syncedIndex == lastIndex();
  }

  void sync() {
    if (!isSynced()) {
      onSynced(lastIndex(), timedSync(segments.getLast()));
    }
  }

  /**
   * Syncs without holding up the lane's loop, and calls back, unless that is under way or needless.
   */
  void syncLater(Runnable done) {
    if (syncing || isSynced()) {
      return;
    }
    syncing = true;
    Segment segment = segments.getLast();
    long index = lastIndex();
    long rewritesBefore = rewrites;
    syncLoop.execute(
        () -> {
          long micros = timedSync(segment);
          loop.execute(
              () -> {
                if (rewrites == rewritesBefore) {
                  onSynced(index, micros);
                }
                syncing = false;
                done.run();
              });
        });
  }

  /** Removes the entries from this one on. */
  void truncateFrom(long index) {
    Invariant.check(index > commitIndex, "a committed entry is never replaced");
    Entry first = entry(index);
    while (segments.getLast() != first.segment) {
      delete(segments.removeLast());
    }
    first.segment.publish();
    first.segment.file.truncate(first.offset);
    entries.subList((int) (index - baseIndex()), entries.size()).clear();
    syncedIndex = lastIndex();
    rewrites++;
  }

  /** Drops the segments that hold only committed entries through the round. */
  void trim(long round) {
    while (segments.size() > 1) {
      long newBase = segments.get(1).baseIndex;
      // Until something after its base is synced, the next segment may be only a draft.
      if (newBase > commitIndex || newBase >= syncedIndex || round(newBase) > round) {
        return;
      }
      entries.subList(0, (int) (newBase - baseIndex())).clear();
      entries.getFirst().cached = null;
      Segment segment = segments.removeFirst();
      trimmed.add(segment.name);
      choreLoop.execute(this::deleteTrimmed);
      closeLater(segment);
    }
  }

  /** Drops everything, to go on from an entry that is committed and that peers have trimmed. */
  void reset(Position base, long round) {
    deleteTrimmed();
    while (!segments.isEmpty()) {
      delete(segments.removeLast());
    }
    commitIndex = base.index();
    syncedIndex = base.index();
    rewrites++;
    startSegment(base, round, null);
    segments.getLast().publish();
    entries.clear();
    entries.add(new Entry(new Batch(base.term(), round, EMPTY), segments.getFirst(), 0, 0));
  }

  private void startSegment(Position base, long round, Segment previous) {
    String name = prefix + "%019d".formatted(base.index());
    Stored record = new Stored(new Batch(base.term(), round, EMPTY), commitIndex, syncedIndex);
    segments.add(Segment.create(disk, name, base.index(), record, previous));
  }

  private void delete(Segment segment) {
    segment.publish();
    disk.delete(segment.name);
    closeLater(segment);
  }

  /**
   * A chore, but a log that starts again cannot wait for that: what is left would pass for a gap,
   * and a late deletion could hit a new file of the same name.
   */
  private synchronized void deleteTrimmed() {
    while (!trimmed.isEmpty()) {
      disk.delete(trimmed.remove());
    }
  }

  /** After any sync of it that is under way. */
  private void closeLater(Segment segment) {
    syncLoop.execute(() -> choreLoop.execute(segment.file::close));
  }

  private long timedSync(Segment segment) {
    long startNanos = loop.nowNanos();
    segment.sync();
    return (loop.nowNanos() - startNanos) / 1000;
  }

  private void onSynced(long index, long micros) {
    syncedIndex = Math.max(syncedIndex, index);
    syncTimes.note(micros);
  }

  private Entry entry(long index) {
    return entries.get((int) (index - baseIndex()));
  }
}
