package io.signalbox.server.limits;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * The room in the store for the logs that a server's sessions keep only in case their events have
 * not arrived. Logs are counted by size, in powers of two, and none gives way to a larger one. So a
 * greedy client costs a modest one nothing.
 */
public final class EventBudget {
  /** The shared feed is stored once, however many servers there are. */
  private static final int SHARED_FACTOR = 2;

  /** The room is divided by this while the store has lately been full. */
  private static final int SHORTAGE_DIVISOR = 8;

  private final long capacityBytes;
  private final StoreAlarm alarm;
  private final AtomicLongArray bytesBySize = new AtomicLongArray(Long.SIZE);

  EventBudget(long capacityBytes, StoreAlarm alarm) {
    this.capacityBytes = capacityBytes;
    this.alarm = alarm;
  }

  /** The part of one connection's session, which belongs to its loop. */
  public final class Account {
    private long bytes;

    /** Notes how much its log takes, and tells whether there is room for that. */
    public boolean keep(long logBytes) {
      bytesBySize.addAndGet(sizeOf(bytes), -bytes);
      bytesBySize.addAndGet(sizeOf(logBytes), logBytes);
      bytes = logBytes;
      return IntStream.rangeClosed(0, sizeOf(bytes)).mapToLong(bytesBySize::get).sum()
          <= roomBytes();
    }

    /** Whether it may hold back so much of the shared feed. */
    public boolean mayHoldShared(long feedBytes) {
      return feedBytes <= SHARED_FACTOR * roomBytes();
    }

    /** Whether the store has lately been full. */
    public boolean isStoreShortOfRoom() {
      return alarm.wasRaisedLately();
    }

    private long roomBytes() {
      return isStoreShortOfRoom() ? capacityBytes / SHORTAGE_DIVISOR : capacityBytes;
    }
  }

  private static int sizeOf(long bytes) {
    return Long.SIZE - Long.numberOfLeadingZeros(bytes);
  }
}
