package io.signalbox.store.protocol;

/**
 * The sizes that a store node works to. Only {@code conflictBuckets} must be the same on all nodes.
 *
 * @param conflictBuckets the size of the resolver's table, in buckets of 64 bytes; a power of two
 * @param segmentBytes when a lane starts a new log file. Logs are trimmed by whole files.
 * @param checkpointBytes the least log between checkpoints; more, if the data is larger than this
 * @param maxLogBytes past this, a lane no longer keeps entries for a minority that lags
 * @param cacheBytes how much of its log's end a lane keeps in memory
 * @param pieceBytes about how much goes in one message of a copy, or one step of a checkpoint
 * @param raftSnapshotEntries how often Raft forgets old entries; it keeps a tenth of this
 */
public record StoreTuning(
    int conflictBuckets,
    long segmentBytes,
    long checkpointBytes,
    long maxLogBytes,
    long cacheBytes,
    int pieceBytes,
    int raftSnapshotEntries) {

  /** The log holds only enough of each hash to tell this many apart. */
  private static final int MAX_CONFLICT_BUCKETS = 1 << 18;

  public static final StoreTuning DEFAULT =
      new StoreTuning(1 << 18, 64L << 20, 256L << 20, 8L << 30, 64L << 20, 256 << 10, 100_000);

  public StoreTuning {
    if (Integer.bitCount(conflictBuckets) != 1 || conflictBuckets > MAX_CONFLICT_BUCKETS) {
      throw new IllegalArgumentException(conflictBuckets + " buckets is not a small power of two");
    }
  }

  /**
   * How much log a lane keeps while some node is away: by default, about a minute's at full speed.
   */
  public long awayLogBytes() {
    return Math.min(maxLogBytes, 8 * checkpointBytes);
  }
}
