package io.signalbox.server.balance;

import io.signalbox.server.flow.RecentDelays;
import io.signalbox.server.schema.sessions.Pace;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this server <i>withdraws</i> from owning contended nodes, because it is far slower
 * than the typical server, and when it returns. Only the server itself decides, and all others read
 * that in its next tick. So they choose alike, however each of them would judge it.
 *
 * <p>Its <i>delay</i> is what it would add to a forwarded write: the way from a peer, the wait for
 * a loop, and two trips to the store. The cause does not matter. If all are slow, nobody withdraws.
 */
final class OutlierDetector {
  /** It is slow at over one and a half times the typical delay, and this much more. */
  private static final Duration MARGIN = Duration.ofMillis(8);

  /** By then the ticks of the others show whether they have become slow too. */
  private static final Duration CONFIRMATION = Duration.ofMillis(300);

  /**
   * How long it must be quick before it returns. That outlasts the time for which stalls of the
   * store make every server look alike.
   */
  private static final Duration FIRST_REST = RecentDelays.SPAN.plusSeconds(2);

  private static final Duration MAX_REST = Duration.ofMinutes(4);

  /** One that is quick only since it has nothing to do has not shown that it is well. */
  private static final int RESTS_IF_RELIEVED = 4;

  /** Its slowness ended with its withdrawal, if its delay has fallen this soon after. */
  private static final Duration RELIEF = RecentDelays.SPAN.plusSeconds(2);

  /** A relapse within this time doubles the rest. A hot node is also put up with for so long. */
  private static final Duration PROBATION = Duration.ofMinutes(2);

  private static final class Withdrawal {
    private final long sinceNanos;
    private final List<Pace> othersThen;
    private long worstNanos;
    private long quickSinceNanos;
    private boolean wasRelieved;

    Withdrawal(long sinceNanos, List<Pace> othersThen) {
      this.sinceNanos = sinceNanos;
      this.othersThen = othersThen;
      this.quickSinceNanos = sinceNanos;
    }
  }

  private @Nullable Withdrawal withdrawal;
  private long delayNanos;
  private boolean isSuspect;
  private long suspectSinceNanos;
  private long restNanos = FIRST_REST.toNanos();
  private long probationEndsNanos;

  /** During its probation, a delay up to this is put down to a node that slows any owner. */
  private long excusedNanos;

  /** The excuse lapses then, unless it is still needed. */
  private long excuseEndsNanos;

  OutlierDetector(long nowNanos) {
    this.probationEndsNanos = nowNanos;
  }

  Pace pace() {
    return Pace.of(delayNanos, withdrawal != null);
  }

  /**
   * @param others what they said in a view of the store that is no older than {@code askedNanos}
   */
  void step(long delayNanos, List<Pace> others, long askedNanos, long nowNanos) {
    this.delayNanos = delayNanos;
    if (withdrawal == null) {
      stepAsOwner(others, askedNanos, nowNanos);
    } else if (shouldReturn(withdrawal, others, nowNanos)) {
      withdrawal = null;
      probationEndsNanos = nowNanos + PROBATION.toNanos();
    }
  }

  /**
   * The lower median. Those that have withdrawn count too, or each withdrawal would lower the limit
   * for the next. Without others, no delay is too long.
   */
  static long typicalNanos(List<Pace> others) {
    long[] delays = others.stream().mapToLong(Pace::delayNanos).sorted().toArray();
    return delays.length == 0 ? Long.MAX_VALUE / 8 : delays[(delays.length - 1) / 2];
  }

  private void stepAsOwner(List<Pace> others, long askedNanos, long nowNanos) {
    boolean isOnProbation = nowNanos - probationEndsNanos < 0;
    boolean isOverLimit = delayNanos > limitBeside(typicalNanos(others));
    if (nowNanos - excuseEndsNanos > 0) {
      excusedNanos = 0;
    } else if (isOverLimit) {
      excuseEndsNanos = nowNanos + RELIEF.toNanos();
    }
    boolean isSlow = isOverLimit && !(isOnProbation && delayNanos <= excusedNanos);
    suspectSinceNanos = isSuspect ? suspectSinceNanos : nowNanos;
    isSuspect = isSlow;
    boolean hasRoom = spare(others) >= 0 && !keepsASlowerOneIn(others);
    if (isSlow && askedNanos - suspectSinceNanos >= CONFIRMATION.toNanos() && hasRoom) {
      restNanos =
          isOnProbation ? Math.min(2 * restNanos, MAX_REST.toNanos()) : FIRST_REST.toNanos();
      withdrawal = new Withdrawal(nowNanos, others);
      excusedNanos = 0;
      isSuspect = false;
    }
  }

  private boolean shouldReturn(Withdrawal away, List<Pace> others, long nowNanos) {
    away.worstNanos = Math.max(away.worstNanos, delayNanos);
    long awayNanos = nowNanos - away.sinceNanos;
    long halfNanos = away.worstNanos / 2;
    if (delayNanos <= halfNanos && awayNanos <= RELIEF.toNanos()) {
      away.wasRelieved = true;
      long slowNanos = Math.max(halfNanos, limitBeside(typicalNanos(away.othersThen)));
      if (countOver(slowNanos, others) > countOver(slowNanos, away.othersThen)) {
        // The slowness has gone along with its nodes, and would go on from owner to owner.
        excusedNanos = 2 * away.worstNanos;
        excuseEndsNanos = nowNanos + 2 * RELIEF.toNanos();
        return true;
      }
    }
    long typicalNanos = typicalNanos(others);
    long limitNanos = limitBeside(typicalNanos);
    if (delayNanos > limitNanos) {
      away.quickSinceNanos = nowNanos;
    }
    long neededNanos =
        away.wasRelieved ? Math.min(RESTS_IF_RELIEVED * restNanos, MAX_REST.toNanos()) : restNanos;
    boolean isWellWithin = delayNanos <= (typicalNanos + limitNanos) / 2;
    return (isWellWithin && nowNanos - away.quickSinceNanos >= neededNanos)
        || (awayNanos > RELIEF.toNanos() && keepsASlowerOneIn(others));
  }

  private boolean keepsASlowerOneIn(List<Pace> others) {
    long limitNanos = limitBeside(delayNanos);
    return spare(others) <= 0
        && others.stream().anyMatch(it -> !it.isWithdrawn() && it.delayNanos() > limitNanos);
  }

  /** Half the servers stay owners, or those few would be slow from all the work. */
  private static long spare(List<Pace> others) {
    return others.stream().filter(it -> !it.isWithdrawn()).count() - (others.size() + 1) / 2;
  }

  private static long countOver(long nanos, List<Pace> others) {
    return others.stream().filter(it -> it.delayNanos() > nanos).count();
  }

  private static long limitBeside(long nanos) {
    return nanos + nanos / 2 + MARGIN.toNanos();
  }
}
