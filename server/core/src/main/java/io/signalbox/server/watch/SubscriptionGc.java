package io.signalbox.server.watch;

import io.signalbox.server.schema.Watch;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Collects a session's garbage: the subscriptions that its client no longer uses, and the entries
 * of its log that the client has received. A round costs a commit.
 *
 * <p>Even if the client's latest frames were held up, it has been sending for a whole timeout since
 * the last round. So it has what was sent before that: without it, it would have hung up by now.
 */
public final class SubscriptionGc {
  /**
   * What one round has found.
   *
   * @param trimThrough how far the session's log can be trimmed; a zero trims nothing
   * @param received the client is now known to have every event through this zxid
   */
  public record Garbage(List<Watch> unused, long trimThrough, long received) {
    public boolean isEmpty() {
      return unused.isEmpty() && trimThrough == 0;
    }
  }

  private final LongSupplier processedNanos;
  private final long timeoutNanos;
  private final SessionWatches watches;

  /**
   * How long the client had been heard from at the last round, and how far its events had been
   * sent.
   */
  private long roundNanos;

  private long deliveredAtRound;

  /** Whether the log grew in the period before that round, and whether it has since. */
  private boolean logHadGrown;

  private boolean logHasGrown;

  /** The supplier tells for how long the client has been heard from on this connection. */
  public SubscriptionGc(
      long session,
      long timeoutNanos,
      LongSupplier processedNanos,
      SessionWatches watches,
      boolean mayHaveLog) {
    this.processedNanos = processedNanos;
    this.timeoutNanos = timeoutNanos;
    this.watches = watches;
    this.logHasGrown = mayHaveLog;
    // Sessions that came together should not collect their garbage together.
    this.roundNanos = Math.floorMod(session, timeoutNanos / 2);
  }

  public void noteLogged() {
    logHasGrown = true;
  }

  /** A round costs a commit, so a call waits for one only if the session is never idle. */
  public boolean isDue(boolean idle) {
    return processedNanos.getAsLong() - roundNanos >= timeoutNanos * (idle ? 3 : 4) / 2;
  }

  /**
   * Puts off the next round. The Go client's list of watches may wait long behind its requests, and
   * until that list ends no subscription is known to be unused.
   */
  public void postpone() {
    roundNanos = processedNanos.getAsLong();
  }

  /** Begins a round, given that every event through the zxid has been sent. */
  public Garbage begin(long deliveredThrough) {
    long trimThrough = logHadGrown ? deliveredAtRound : 0;
    long received = deliveredAtRound;
    deliveredAtRound = deliveredThrough;
    roundNanos = processedNanos.getAsLong();
    logHadGrown = logHasGrown;
    logHasGrown = watches.ignoresAny();
    List<Watch> unused = watches.dropUnused();
    logHasGrown |= !unused.isEmpty();
    return new Garbage(unused, trimThrough, received);
  }
}
