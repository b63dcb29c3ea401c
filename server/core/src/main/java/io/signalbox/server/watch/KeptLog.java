package io.signalbox.server.watch;

import io.signalbox.server.limits.EventBudget;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * What a session makes the store keep in case its events have not arrived, and whether there is
 * room for it. That is its own log, as far as {@link LogPacker} has weighed it, and the stretch of
 * the shared feed that it holds back.
 */
public final class KeptLog {
  private record Stretch(long throughZxid, long bytes) {}

  private final EventBudget.Account account;
  private final FeedReader feedReader;
  private final Deque<Stretch> stretches = new ArrayDeque<>(1);
  private long bytes;
  private long trimmedZxid;

  public KeptLog(EventBudget.Account account, FeedReader feedReader) {
    this.account = account;
    this.feedReader = feedReader;
  }

  /** The next rows of the log take so much. */
  void add(long throughZxid, long storedBytes) {
    stretches.add(new Stretch(throughZxid, storedBytes));
    bytes += storedBytes;
  }

  /** The log is about to be trimmed. Tells whether that is further than before. */
  boolean trimThrough(long zxid) {
    boolean isFurther = zxid > trimmedZxid;
    trimmedZxid = Math.max(trimmedZxid, zxid);
    while (!stretches.isEmpty() && stretches.getFirst().throughZxid <= trimmedZxid) {
      bytes -= stretches.remove().bytes;
    }
    return isFurther;
  }

  long trimmedZxid() {
    return trimmedZxid;
  }

  /** Charges the log to its server's budget. */
  boolean hasRoom() {
    return account.keep(bytes);
  }

  /** Counts all that the shared feed has gained, for whichever session. */
  long sharedBytes() {
    return feedReader.sharedBytes();
  }

  /** Takes an earlier value of {@link #sharedBytes}. */
  boolean mayHoldSharedSince(long earlierBytes) {
    return account.mayHoldShared(sharedBytes() - earlierBytes);
  }

  boolean isStoreShortOfRoom() {
    return account.isStoreShortOfRoom();
  }
}
