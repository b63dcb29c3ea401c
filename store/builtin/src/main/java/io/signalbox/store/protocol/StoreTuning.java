package io.signalbox.store.protocol;

import java.time.Duration;

/**
 * The sizes that a store node works to. Nodes may differ in them.
 *
 * @param partitions how many a store has for good, if this node founds it
 * @param conflictBuckets the size of the resolver's table, in buckets of the usual width; a power
 *     of two
 * @param segmentBytes when a write-ahead log starts a new file. Logs are trimmed by whole files.
 * @param checkpointBytes the least log between checkpoints; more, if the data is larger than this
 * @param keptLogBytes how much log is kept for a peer that is behind, which must then copy instead
 * @param cacheBytes how much of the log's end is kept in memory
 * @param pieceBytes about how much goes in one block of a checkpoint
 * @param maxDataBytes the high-water mark of data in memory, past which growth is refused
 * @param minFreeDiskBytes the same for the room that is left on the disk
 * @param orderHeapBytes heap that the order log may take, if that is more than the rest calls for
 */
public record StoreTuning(
    int partitions,
    int conflictBuckets,
    long segmentBytes,
    long checkpointBytes,
    long keptLogBytes,
    long cacheBytes,
    int pieceBytes,
    long maxDataBytes,
    long minFreeDiskBytes,
    long orderHeapBytes) {
  /** A header holds only enough of each hash to tell this many apart. */
  public static final int MAX_CONFLICT_BUCKETS = 1 << 18;

  /** Only a test has so few, or fewer. */
  public static final int MIN_CONFLICT_BUCKETS = 1 << 12;

  /** The order log is all in memory, so it gets this much less room than the sections on disk. */
  private static final int LOG_BYTES_PER_ORDER_BYTE = 16;

  /** A node reads its order log at each start, and a new member is sent it. */
  private static final long MAX_ORDER_HEAP_BYTES = 1 << 30;

  /** Pages have addresses for 256 GB. */
  private static final long MAX_DATA_BYTES = 170L << 30;

  /** Written at full speed, a checkpoint would hold up the logs' syncs. */
  public static final long MIN_CHECKPOINT_BYTES_PER_SECOND = 32 << 20;

  /** More than a few dozen clients write, if each waits for its answers. */
  private static final long MAX_HURRIED_BYTES_PER_SECOND = 8 << 20;

  /** Every node has room for this much order log. */
  public static final long MIN_ORDER_BYTES = 1 << 20;

  /**
   * However little is written, a node saves all that it holds about this often, and then drops its
   * old logs. So damage has no time to gather on every copy.
   */
  public static final Duration MAX_FILE_AGE = Duration.ofHours(1);

  public static final StoreTuning DEFAULT = forMemory(8L << 30);

  public StoreTuning {
    if (Integer.bitCount(conflictBuckets) != 1 || conflictBuckets > MAX_CONFLICT_BUCKETS) {
      throw new IllegalArgumentException(conflictBuckets + " buckets is not a small power of two");
    }
  }

  /** With no more room for the order log than the other sizes call for. */
  public StoreTuning(
      int partitions,
      int conflictBuckets,
      long segmentBytes,
      long checkpointBytes,
      long keptLogBytes,
      long cacheBytes,
      int pieceBytes,
      long maxDataBytes,
      long minFreeDiskBytes) {
    this(
        partitions,
        conflictBuckets,
        segmentBytes,
        checkpointBytes,
        keptLogBytes,
        cacheBytes,
        pieceBytes,
        maxDataBytes,
        minFreeDiskBytes,
        0);
  }

  /** For a node whose heap is what this memory calls for. */
  public static StoreTuning forMemory(long memoryBytes) {
    return forMemory(memoryBytes, memoryBytes);
  }

  /**
   * Up to a quarter of the memory is the heap's, for logs and for what is on its way in. Data may
   * grow to 70% of the rest, which leaves room for deletes, moves and repairs.
   */
  public static StoreTuning forMemory(long memoryBytes, long mostHeapBytes) {
    long heapBytes = Math.min(mostHeapBytes, memoryBytes / 4);
    return new StoreTuning(
        96,
        Math.clamp(Long.highestOneBit(heapBytes >> 10), MIN_CONFLICT_BUCKETS, MAX_CONFLICT_BUCKETS),
        64L << 20,
        Math.min(256L << 20, heapBytes),
        Math.min(2L << 30, 4 * heapBytes),
        Math.min(64L << 20, heapBytes / 16),
        256 << 10,
        Math.min(MAX_DATA_BYTES, (memoryBytes - heapBytes) / 10 * 7),
        512L << 20,
        Math.min(MAX_ORDER_HEAP_BYTES, heapBytes / 4));
  }

  /** Sizes for a test, so small that it soon rolls files, takes checkpoints and trims logs. */
  public static StoreTuning small(int conflictBuckets, int segmentBytes, long keptLogBytes) {
    return new StoreTuning(
        12,
        conflictBuckets,
        segmentBytes,
        2L * segmentBytes,
        keptLogBytes,
        segmentBytes / 2,
        Math.max(512, segmentBytes / 16),
        Long.MAX_VALUE,
        0);
  }

  public StoreTuning withCheckpointBytes(long bytes) {
    return new StoreTuning(
        partitions,
        conflictBuckets,
        segmentBytes,
        bytes,
        keptLogBytes,
        cacheBytes,
        pieceBytes,
        maxDataBytes,
        minFreeDiskBytes,
        orderHeapBytes);
  }

  public StoreTuning withHighWaterMarks(long dataBytes, long freeDiskBytes) {
    return new StoreTuning(
        partitions,
        conflictBuckets,
        segmentBytes,
        checkpointBytes,
        keptLogBytes,
        cacheBytes,
        pieceBytes,
        dataBytes,
        freeDiskBytes,
        orderHeapBytes);
  }

  public long orderSegmentBytes() {
    return Math.max(Math.min(segmentBytes, 4 << 10), segmentBytes / LOG_BYTES_PER_ORDER_BYTE);
  }

  /** Of slow clients that together leave this much unread, the worst loses its link. */
  public long maxUnreadBytes() {
    return Math.max(64 << 20, 8 * cacheBytes);
  }

  /** Less is kept for a node that is away, since it may never come back. */
  public long keptSectionBytes(boolean allAreHere) {
    return allAreHere ? keptLogBytes : Math.min(keptLogBytes, 8 * checkpointBytes);
  }

  public long keptOrderBytes(boolean allAreHere) {
    long bytes = keptSectionBytes(allAreHere);
    long bySections = Math.max(Math.min(bytes, 1 << 20), bytes / LOG_BYTES_PER_ORDER_BYTE);
    return Math.max(bySections, orderHeapBytes / 2);
  }

  /** With this much of the order log that no checkpoint covers, its leader appends no more. */
  public long maxOrderBytes() {
    return Math.max(
        MIN_ORDER_BYTES, Math.max(2 * keptOrderBytes(true), 4 * checkpointOrderBytes()));
  }

  /** While the store takes in less than this in a second, the order log carries the sections. */
  public long carriedBytesPerSecond() {
    return Math.min(cacheBytes / 64, maxOrderBytes() / 16);
  }

  /** With much data or a smaller peer it is less, so that no checkpoint has to hurry for it. */
  public long carriedBytesPerSecond(long dataBytes, long orderRoomBytes) {
    return Math.min(carriedBytesPerSecond(), roomPerSecond(dataBytes, orderRoomBytes));
  }

  /**
   * The same while no caller is patient. It is more where the data are so few that the checkpoints
   * which this calls for take only half of their least pace.
   */
  public long hurriedBytesPerSecond(long dataBytes, long orderRoomBytes) {
    long byCheckpoints =
        checkpointOrderBytes() * (MIN_CHECKPOINT_BYTES_PER_SECOND / 2) / Math.max(1, dataBytes);
    long most = Math.min(MAX_HURRIED_BYTES_PER_SECOND, orderHeapBytes / 16);
    return Math.min(
        Math.max(carriedBytesPerSecond(), Math.min(most, byCheckpoints)),
        roomPerSecond(dataBytes, orderRoomBytes));
  }

  private static long roomPerSecond(long dataBytes, long orderRoomBytes) {
    return orderRoomBytes / 4 / Math.max(4, 1 + dataBytes / MIN_CHECKPOINT_BYTES_PER_SECOND);
  }

  /** With this much new in the order log a checkpoint is due, however little data came with it. */
  public long checkpointOrderBytes() {
    return Math.max(orderSegmentBytes(), Math.max(checkpointBytes, orderHeapBytes) / 8);
  }
}
