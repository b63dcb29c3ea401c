package io.signalbox.server.flow;

import io.signalbox.contract.Limits;
import io.signalbox.contract.Outcome;

/** A moving average of how long one loop's commits take, heartbeats and ticks included. */
public final class CommitTime {
  /** Each commit moves the average by this part of the difference. */
  private static final int SMOOTHING = 4;

  private static final long LONGEST_NANOS = Limits.VERSION_LIFETIME.toNanos();

  /** Commits that take this long are about to outlast their versions. More would only fail. */
  private static final long SWAMPED_NANOS = LONGEST_NANOS / 2;

  private static final long SECOND_NANOS = 1_000_000_000;

  private long nanos;
  private int underWay;

  /** Whether a commit has been sent since the store last decided one, and since when. */
  private boolean isWaiting;

  private long waitingSinceNanos;
  private long lastOutcomeNanos;
  private long lastSentNanos;

  /** When the commit that succeeded last had been sent, if any has. */
  private long succeededSentNanos;

  private boolean hasSucceeded;

  public void noteSent(long nowNanos) {
    if (!isTrying(nowNanos)) {
      isWaiting = true;
      waitingSinceNanos = nowNanos;
    }
    underWay++;
    lastSentNanos = nowNanos;
  }

  public long lastSentNanos() {
    return lastSentNanos;
  }

  public void noteOutcome(Outcome outcome, long sentNanos, long nowNanos) {
    underWay--;
    lastOutcomeNanos = nowNanos;
    // A refusal waits for no disk.
    if (outcome instanceof Outcome.Committed) {
      nanos += (Math.min(nowNanos - sentNanos, LONGEST_NANOS) - nanos) / SMOOTHING;
      succeededSentNanos = sentNanos;
      hasSucceeded = true;
    }
    if (outcome instanceof Outcome.Committed
        || outcome == Outcome.Aborted.CONFLICT
        || outcome == Outcome.Aborted.FULL
        || outcome == Outcome.Aborted.TOO_LARGE) {
      isWaiting = underWay > 0;
      waitingSinceNanos = nowNanos;
    }
  }

  /** Whether the commit that succeeded last was sent no earlier than that. */
  public boolean hasSucceededSince(long sentNanos) {
    return hasSucceeded && succeededSentNanos - sentNanos >= 0;
  }

  /** Whether the loop has kept trying for longer than a version lasts, and got no decision. */
  public boolean isStalled(long nowNanos) {
    return isTrying(nowNanos) && nowNanos - waitingSinceNanos > LONGEST_NANOS;
  }

  private boolean isTrying(long nowNanos) {
    return isWaiting && (underWay > 0 || nowNanos - lastOutcomeNanos < SWAMPED_NANOS);
  }

  public long nanos() {
    return nanos;
  }

  /** How much must be under way at once to keep up the rate, within the bounds. */
  public int roomFor(int perSecond, int least, int most) {
    return nanos > SWAMPED_NANOS
        ? least
        : Math.clamp(perSecond * nanos / SECOND_NANOS, least, most);
  }
}
