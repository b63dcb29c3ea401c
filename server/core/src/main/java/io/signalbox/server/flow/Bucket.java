package io.signalbox.server.flow;

import io.micrometer.core.instrument.Counter;

/**
 * One server's supply of tokens for one rate of a limit. It is the only part of a limit that loops
 * share, and each {@link Tap} comes here only for two milliseconds' worth at a time.
 *
 * <p>Tokens are reserved, and may be used once the supply has caught up with the reservation. So
 * loops are served in the order of asking, and a request of any size gets through, at the cost of
 * those behind it.
 */
public final class Bucket {
  /** It saves a tenth of a second's tokens, so that no second has much more than the rate. */
  private static final int BURSTS_A_SECOND = 10;

  /** The part of its share that pays off a loan, which leaves the rate within its fifth. */
  private static final double REPAID_FRACTION = 0.12;

  /** Replies are charged afterwards, so small loans could otherwise buy large ones without end. */
  private static final double MAX_BORROWERS_DEBT_SECONDS = 10;

  /**
   * What operators are shown.
   *
   * @param delayed how often a connection had to wait
   * @param refused how often one was hung up on for that
   */
  public record Counts(Counter used, Counter delayed, Counter refused) {}

  final Counts counts;
  private final long perSecond;
  private double capacity;
  private double share;
  private double supplied;
  private double reserved;
  private double inflow;
  private double lent;
  private long suppliedNanos;

  /** Until when its rate would be paying for what requests from above its path have reached. */
  private long reachedUntilNanos;

  /** The rate is that of all servers together, and the share is this one's. */
  public Bucket(long perSecond, double share, Counts counts, long nowNanos) {
    this.perSecond = perSecond;
    this.share = share;
    this.counts = counts;
    this.capacity = Math.max(1, share / BURSTS_A_SECOND);
    this.supplied = capacity;
    this.suppliedNanos = nowNanos;
    this.reachedUntilNanos = nowNanos;
  }

  public long perSecond() {
    return perSecond;
  }

  /** The second rate is that by which it saves. Those of all servers add up to about the whole. */
  public synchronized void setShare(double tokensPerSecond, double savedPerSecond, long nowNanos) {
    supply(nowNanos);
    share = tokensPerSecond;
    capacity = Math.max(1, savedPerSecond / BURSTS_A_SECOND);
    supplied = Math.min(supplied, reserved + capacity);
  }

  /** The tokens that it has had room for since this was last asked, which is its use, smoothed. */
  public synchronized double takeInflow(long nowNanos) {
    supply(nowNanos);
    double taken = inflow;
    inflow = 0;
    return taken;
  }

  /** Whether it owes nothing. */
  public synchronized boolean isSettled(long nowNanos) {
    supply(nowNanos);
    return lent == 0 && supplied >= reserved;
  }

  /** Gives a ticket for {@link #nanosUntil}. */
  synchronized double reserve(long tokens, long nowNanos) {
    supply(nowNanos);
    reserved += tokens;
    return reserved;
  }

  /** Whether its loans are as good as paid off. So the rate is exceeded by one loan at most. */
  synchronized boolean mayLend(long nowNanos) {
    supply(nowNanos);
    return lent < capacity && reserved - supplied < MAX_BORROWERS_DEBT_SECONDS * perSecond;
  }

  synchronized void lend(long tokens) {
    lent += tokens;
  }

  synchronized void noteReached(long tokens, long nowNanos) {
    long owedNanos = Math.max(0, reachedUntilNanos - nowNanos);
    reachedUntilNanos = nowNanos + owedNanos + (long) (1e9 * tokens / perSecond);
  }

  synchronized boolean isOwedFromAbove(long nowNanos) {
    return reachedUntilNanos - nowNanos > 0;
  }

  /** How long a ticket must yet wait, if the share stays as it is. */
  synchronized long nanosUntil(double ticket, long nowNanos) {
    supply(nowNanos);
    double rate = lent > 0 ? share * (1 - REPAID_FRACTION) : share;
    return ticket <= supplied ? 0 : (long) Math.ceil((ticket - supplied) / rate * 1e9);
  }

  private void supply(long nowNanos) {
    if (nowNanos - suppliedNanos > 0) {
      double offered = share * (nowNanos - suppliedNanos) / 1e9;
      double due = Math.min(lent, offered * REPAID_FRACTION);
      double more = Math.min(reserved + capacity - supplied, offered - due);
      double repaid = Math.min(lent, offered - more);
      supplied += more;
      lent -= repaid;
      inflow += more + repaid;
      suppliedNanos = nowNanos;
    }
  }
}
