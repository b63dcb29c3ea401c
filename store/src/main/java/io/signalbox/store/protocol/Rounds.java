package io.signalbox.store.protocol;

import io.signalbox.contract.Limits;
import io.signalbox.contract.StampFormat;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * The arithmetic of the store's number line. A stamp is (round, lane, position) packed into a long,
 * so stamps sort in the merged order and need no counter. A version is the last stamp that a round
 * could hold.
 *
 * <p>Rounds are also the only clock that verdicts use. They come in periods, and a lane's leader
 * skips to the next period once it has seen one last for {@link #PERIOD}. The line lasts 42 years.
 */
public final class Rounds {
  private static final int POSITION_BITS = 14;
  private static final int LANE_BITS = 4;
  private static final int ROUND_SHIFT = LANE_BITS + POSITION_BITS;
  private static final int PERIOD_BITS = 15;
  private static final int PERIODS_KEPT = 4;

  public static final int MAX_LANES = 1 << LANE_BITS;
  public static final int MAX_BATCH_SLOTS = 1 << POSITION_BITS;
  public static final Duration PERIOD = Limits.VERSION_LIFETIME.dividedBy(PERIODS_KEPT);
  public static final StampFormat STAMPS = new BigEndianStamps();

  private Rounds() {}

  public static long stamp(long round, int lane, int position) {
    return round << ROUND_SHIFT | (long) lane << POSITION_BITS | position;
  }

  public static long version(long round) {
    return stamp(round + 1, 0, 0) - 1;
  }

  public static long ofVersion(long version) {
    return version >> ROUND_SHIFT;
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

  private static final class BigEndianStamps implements StampFormat {
    @Override
    public int length() {
      return Long.BYTES;
    }

    @Override
    public int maxSlots() {
      return MAX_BATCH_SLOTS / 2;
    }

    @Override
    public long decode(byte[] bytes, int offset) {
      return ByteBuffer.wrap(bytes).getLong(offset);
    }

    @Override
    public byte[] encode(long stamp) {
      return ByteBuffer.allocate(Long.BYTES).putLong(stamp).array();
    }
  }
}
