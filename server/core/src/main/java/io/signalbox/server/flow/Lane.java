package io.signalbox.server.flow;

/**
 * Each kind of work but a session's ordinary batches, with the share that one client of that kind
 * may have under way: so many eighths of a loop's budget of bytes, in so many pieces.
 */
public enum Lane {
  /** A client may give a handshake under a second, and a dead server's all come at once. */
  RESUMPTION(2, 5000, 512, 4096),

  /** Anybody may ask for one, and nothing is lost if it waits. */
  NEW_SESSION(2, 1000, 512, 1024),

  /** A reconnected client gets no event until this is done, and waits for 2T/3 at most. */
  RESUBSCRIPTION(2, 2000, 512, 2048),

  /** A session's own upkeep, during which it begins no call and hears nothing. */
  CHORES(1, 2000, 512, 2048),

  /**
   * All the reading and writing by which a reconnected session takes over its watches, or replays a
   * page of its log. A piece is {@link #ROWS_A_PIECE} of those. It takes far longer than a
   * handshake, which waits behind all that is under way, so that is kept to some 50 ms of work.
   */
  RESTORING(1, 3000, 512, 4096),
  /** The end of a lock's holder. A lost rack has thousands, and they have about a second to go. */
  FEW_NODES(8, 4000, 512, 4096),

  /** The end of a session with many ephemerals. With the next, it leaves room for the first. */
  MANY_NODES(6, 4000, 512, 4096),

  /** The end of what owns no node. It must go faster than several loops can open sessions. */
  NO_NODES(1, 4000, 256, 4096),

  /** Trimming, packing and the like, for which nobody waits. */
  UPKEEP(1, 512),

  /** Pages of logs. */
  PAGES(8, 4096),
  /** A step through a quota's subtree. */
  SUBTREES(1, 1),

  /** What pipelines of writes {@linkplain Scheduler#borrow borrow} to read large nodes. */
  LOANS(2, Integer.MAX_VALUE),

  /** The decoding of a huge frame, and the rest that follows it. */
  DECODING(1, 1),

  /** Reads that need several trips, by size. So none waits behind a much larger one. */
  LIGHT_READS(4, 1024),
  MEDIUM_READS(2, 32),
  LARGE_READS(4, 2),
  HUGE_READS(1, 1),

  /** Writes that are large by themselves, likewise. */
  MEDIUM_WRITES(2, 128),
  LARGE_WRITES(1, 8),
  HUGE_WRITES(1, 1),

  /** A multi that needs all the memory that the server has for a read. */
  HEAVIEST_WRITES(1, 1);

  public static final int ROWS_A_PIECE = 16;

  private final int eighths;
  private final int perSecond;
  private final int leastPieces;
  private final int mostPieces;

  /** Work with a deadline has a rate that meets it, and as many pieces as that rate takes. */
  Lane(int eighths, int perSecond, int leastPieces, int mostPieces) {
    this.eighths = eighths;
    this.perSecond = perSecond;
    this.leastPieces = leastPieces;
    this.mostPieces = mostPieces;
  }

  Lane(int eighths, int pieces) {
    this(eighths, 0, pieces, pieces);
  }

  /** How many pieces of work one client may have under way. */
  public int room(CommitTime commitTime) {
    return commitTime.roomFor(perSecond, leastPieces, mostPieces);
  }

  /** The bytes that take up the room of so many pieces. */
  public long bytesOf(int pieces, CommitTime commitTime, long budgetBytes) {
    return shareBytes(budgetBytes) * pieces / room(commitTime);
  }

  /** Whether it is for the end of sessions. */
  public boolean isForCleanups() {
    return this == FEW_NODES || this == MANY_NODES || this == NO_NODES;
  }

  boolean hasDeadline() {
    return perSecond > 0;
  }

  boolean isForLargeRequests() {
    return !hasDeadline() && this != UPKEEP && this != PAGES && this != SUBTREES;
  }

  long shareBytes(long budgetBytes) {
    return budgetBytes * eighths / 8;
  }
}
