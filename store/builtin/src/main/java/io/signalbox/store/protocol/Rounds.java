package io.signalbox.store.protocol;

import io.signalbox.contract.BigEndianVersionstamps;
import io.signalbox.contract.Limits;
import io.signalbox.contract.VersionstampFormat;
import java.time.Duration;

/**
 * The arithmetic of the store's versions and versionstamps. Each entry of the order log has a
 * <i>round</i>, which is its Raft index except that it may skip ahead. A versionstamp is a round
 * and a position in it, packed into a long. A read version is the last versionstamp that a round
 * could hold.
 *
 * <p>Rounds are also the store's only clock. They come in periods, and the leader skips to the next
 * period once one has lasted for {@link #PERIOD}. The numbers last 42 years.
 */
public final class Rounds {
  private static final int POSITION_BITS = 18;
  private static final int PERIOD_BITS = 15;
  private static final int PERIODS_KEPT = 4;

  public static final int MAX_ROUND_SLOTS = 1 << POSITION_BITS;
  public static final Duration PERIOD = Limits.VERSION_LIFETIME.dividedBy(PERIODS_KEPT);
  public static final VersionstampFormat VERSIONSTAMPS = new BigEndianVersionstamps(1 << 13);

  private Rounds() {}

  public static long versionstamp(long round, int position) {
    return (round << POSITION_BITS) + position;
  }

  public static long version(long round) {
    return versionstamp(round + 1, 0) - 1;
  }

  /** The round of a version, or of a versionstamp. */
  public static long ofVersion(long version) {
    return version >> POSITION_BITS;
  }

  public static long period(long round) {
    return round >> PERIOD_BITS;
  }

  public static long firstOfPeriod(long period) {
    return period << PERIOD_BITS;
  }

  /** The oldest round that can be read at, or committed from, in the given one. */
  public static long oldestAlive(long round) {
    return firstOfPeriod(Math.max(0, period(round) - PERIODS_KEPT));
  }

  /** The latest start of a period that was at least this long before the round. */
  public static long before(long round, Duration time) {
    // Duration's own division goes through BigDecimal.
    return firstOfPeriod(Math.max(0, period(round) - time.toNanos() / PERIOD.toNanos()));
  }
}
