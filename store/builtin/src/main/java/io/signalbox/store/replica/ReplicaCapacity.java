package io.signalbox.store.replica;

import io.signalbox.runtime.Disk;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.StoreTuning;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How much room a node has left, in its memory and on its disk, and what it may still do with that.
 * Data that is only in the log needs room on the disk a second time before that log can go, so it
 * counts as spent already. As the disk fills, the node
 *
 * <ol>
 *   <li>is <i>tight</i>: it keeps nothing that it can do without, and checkpoints early;
 *   <li>is <i>full</i>: the store refuses whatever would make it grow;
 *   <li>is <i>exhausted</i>: it logs no more sections, until a checkpoint or an operator makes
 *       room.
 * </ol>
 *
 * <p>It belongs to the data loop.
 */
final class ReplicaCapacity {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaCapacity.class);

  /** A full node has room again once it is this far below its high-water mark. */
  private static final double LOW_WATER = 0.9;

  /** Asking how full the disk is takes a system call. */
  private static final int MEASURE_TICKS = 10;

  /** A node has its old and its new partitions together during a move, even in a full store. */
  private static final double MOST_MEMORY_IN_A_MOVE = 4.0 / 3;

  /** A replica that has lost its data takes it back for as long as it can live with it. */
  private static final double MOST_MEMORY_IN_A_REPAIR = 1.36;

  /** All the memory that there is for data, as a multiple of the mark. */
  private static final double ALL_MEMORY = 1 / 0.7;

  /** Of the memory that the data leave, the share that checkpoints and copies may keep. */
  private static final double MOST_KEPT = 0.5;

  /** This much is always past the mark, with slack for the time until the writers hear of that. */
  private static final double MOST_KEPT_FOR_A_RETRY = 0.85;

  private final Disk disk;
  private final StoreTuning tuning;
  private final long markBytes;
  private final Shards shards;
  private final SectionLog sections;

  private long ticks;
  private long drops;
  private long spareBytes = Long.MAX_VALUE;
  private long mostDataOnDiskBytes;
  private boolean copyMayHoldBackWriters;
  private boolean memoryIsFull;
  private boolean diskIsFull;
  private boolean isExhausted;

  ReplicaCapacity(NodeContext context, Shards shards, SectionLog sections) {
    this.disk = context.disk();
    this.tuning = context.tuning();
    this.markBytes = tuning.minFreeDiskBytes();
    this.shards = shards;
    this.sections = sections;
  }

  /** See {@link CopyProgress} for the flag. */
  void tick(boolean mayHoldBackWriters) {
    copyMayHoldBackWriters = mayHoldBackWriters;
    boolean wasFull = memoryIsFull || diskIsFull;
    // A node that a move took past its mark is not full once the old partitions have left.
    double water = memoryIsFull && drops == shards.drops() ? LOW_WATER : 1;
    drops = shards.drops();
    memoryIsFull = shards.usedBytes() > tuning.maxDataBytes() * water;
    if (ticks++ % MEASURE_TICKS == 0 || isTight()) {
      measure();
    }
    if (!wasFull && (memoryIsFull || diskIsFull)) {
      LOG.warn("This node's {} is past its high-water mark", memoryIsFull ? "memory" : "disk");
    } else if (wasFull && !memoryIsFull && !diskIsFull) {
      LOG.info("This node has room again");
    }
  }

  boolean memoryIsFull() {
    return memoryIsFull
        || (copyMayHoldBackWriters && shards.usedBytes() + keptBytes() > tuning.maxDataBytes());
  }

  /** Whether the memory holds more than any copy would have been allowed to bring. */
  boolean memoryIsExhausted() {
    return shards.usedBytes() > tuning.maxDataBytes() * MOST_MEMORY_IN_A_REPAIR;
  }

  /**
   * Whether checkpoints and copies keep too much of the memory that the data leave. The node can
   * free that by itself, so it counts against the mark only if a copy would otherwise never end.
   */
  boolean keepsTooMuch() {
    double leftBytes = Math.max(0, tuning.maxDataBytes() * ALL_MEMORY - shards.usedBytes());
    return keptBytes() > leftBytes * (copyMayHoldBackWriters ? MOST_KEPT_FOR_A_RETRY : MOST_KEPT);
  }

  private long keptBytes() {
    return shards.pinnedBytes() + shards.missedBytes();
  }

  /**
   * How much data it could hold in the place of its checkpoints before it is exhausted. On a small
   * disk that is far more than its {@link #capacity}, which leaves the whole mark free.
   */
  long mostDataBytes() {
    return Math.min(mostDataOnDiskBytes, tuning.maxDataBytes());
  }

  boolean diskIsFull() {
    return diskIsFull;
  }

  boolean isTight() {
    return spareBytes < 2 * markBytes;
  }

  boolean isExhausted() {
    return isExhausted;
  }

  /** With this much new in the log, a tight disk makes a checkpoint due. */
  long tightLogBytes() {
    return Math.max(1, markBytes / 8);
  }

  /** Deletes free the disk only by a checkpoint. On a full disk, this much makes one due. */
  long worthFreeingBytes() {
    return Math.max(1, markBytes / 32);
  }

  /**
   * A checkpoint that cannot be finished frees no log. So it leaves half of the mark to the deletes
   * that will make it fit.
   */
  boolean mayCheckpoint(int partition) {
    long left = disk.freeBytes() - shards.size(partition).dataBytes();
    return left >= markBytes / 2 || left - unsavedBytes() >= markBytes / 32;
  }

  /**
   * Whether it can take in a partition of this size.
   *
   * @param isReplica false if the copy only helps a move along
   */
  boolean mayCopy(long bytes, boolean isReplica) {
    double mostMemory = isReplica ? MOST_MEMORY_IN_A_REPAIR : MOST_MEMORY_IN_A_MOVE;
    return shards.usedBytes() + bytes <= tuning.maxDataBytes() * mostMemory
        && disk.freeBytes() - bytes
            >= (isReplica ? markBytes / 32 : markBytes / 2 + unsavedBytes());
  }

  Message.Capacity capacity(int self) {
    List<Long> sizes = shards.sizes().stream().map(Partition.Size::dataBytes).toList();
    double onDisk =
        (double) spareBytes
            - markBytes
            + sections.weight()
            + sections.wal().recycledBytes()
            + sizes.stream().mapToLong(Long::longValue).sum();
    return new Message.Capacity(self, Math.clamp((long) onDisk, 0, tuning.maxDataBytes()), sizes);
  }

  private void measure() {
    shards.measure();
    // A partition's new file is written before its old one goes.
    LongSummaryStatistics data =
        shards.sizes().stream().mapToLong(Partition.Size::dataBytes).summaryStatistics();
    long freeBytes = disk.freeBytes() - data.getMax();
    spareBytes = Math.max(0, freeBytes - unsavedBytes());
    diskIsFull = spareBytes * (diskIsFull ? LOW_WATER : 1) < markBytes;
    // The order log goes on, and the log of sections may be about to take a whole new file.
    long leastBytes = Math.min(markBytes / 4, markBytes / 16 + sections.wal().nextSegmentBytes());
    mostDataOnDiskBytes =
        (long) ((double) disk.freeBytes() - leastBytes + data.getSum() - unsavedBytes());
    boolean wasExhausted = isExhausted;
    isExhausted = Math.max(0, freeBytes) < leastBytes;
    if (isExhausted && !wasExhausted) {
      LOG.warn("This node takes no more writes until its disk has room");
    }
    sections.setRoom(
        data.getSum(), isTight(), isTight() ? Math.max(0, freeBytes) - leastBytes : Long.MAX_VALUE);
  }

  /** At most what the next checkpoint will add to the disk. */
  private long unsavedBytes() {
    long grown = shards.sizes().stream().mapToLong(Partition.Size::unsavedBytes).sum();
    return Math.min(grown, sections.weight());
  }
}
