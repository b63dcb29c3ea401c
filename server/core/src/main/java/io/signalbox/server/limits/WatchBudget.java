package io.signalbox.server.limits;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.server.flow.FairShare;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The memory for the watches of all a server's sessions. Its loops share it through one counter,
 * since a single cache of a large tree may need more than a loop's part. A share outlasts its
 * connection for as long as its subscriptions may lie in the store, so the servers' budgets
 * together bound the store's watches too.
 *
 * <p>The few watches that any session may have are counted apart once they are abandoned, or a
 * flood of sessions would leave no room for those that are being served. While they take half the
 * capacity, connections that come meanwhile can keep their sessions' watches, but add none.
 *
 * <p>A session that is refused its first few watches, for either reason, gets them from an {@link
 * AddressReserve}. So no number of sessions at one address keeps another from waiting for a lock.
 *
 * <p>A share also counts what the store keeps in case the session's events have not arrived. Such
 * logs are counted by size, in powers of two, and none gives way to a larger one. So a greedy
 * client costs a modest one nothing.
 */
public final class WatchBudget {
  /** What a watch takes in a server's tables, besides its path. */
  private static final int WATCH_OVERHEAD_BYTES = 400;

  /**
   * Paths that are longer than this on average count several times more. A store keeps several
   * copies of each, and a watch needs no permission, so it must not be a cheap way to fill one.
   */
  private static final int USUAL_PATH_CHARS = 128;

  private static final int EXCESS_FACTOR = 7;

  /** A dozen watches, which a session may add even in a full store, so that locks pass on. */
  private static final int MAX_SMALL_BYTES = 6 * 1024;

  /** Sent events may take a quarter as much of the store as watches may of this server. */
  public static final int EVENTS_DIVISOR = 4;

  /** That is divided by this while the store has lately been full. */
  private static final int SHORTAGE_DIVISOR = 8;

  private static final int RESERVE_DIVISOR = 16;
  private static final int MIN_RESERVE_BYTES = 64 << 10;

  /** In place of a share's charge, once it has been released or taken over. */
  private static final long SUPERSEDED = -1;

  private final long capacityBytes;
  private final StoreAlarm alarm;
  private final AtomicLongArray keptBytesBySize = new AtomicLongArray(Long.SIZE);
  private final AtomicLong usedBytes = new AtomicLong();

  /** The part of that which closed sessions have. Up to half the capacity of it counts as free. */
  private final AtomicLong closedBytes = new AtomicLong();

  /** The part that lies only in the store, for sessions that may yet come back. */
  private final AtomicLong abandonedBytes = new AtomicLong();

  private final Map<Long, Share> bySession = new ConcurrentHashMap<>();
  private final Map<Long, Remnant> remnants = new ConcurrentHashMap<>();
  private final AtomicLong remnantBytes = new AtomicLong();
  private final AddressReserve reserve;
  private final Counter refused;

  /** A small share that a session's connection of this epoch has left in the store. */
  private record Remnant(long epoch, long bytes) {}

  WatchBudget(long capacityBytes, StoreAlarm alarm, MeterRegistry meters) {
    this.capacityBytes = capacityBytes;
    this.alarm = alarm;
    this.reserve = new AddressReserve(Math.max(MIN_RESERVE_BYTES, capacityBytes / RESERVE_DIVISOR));
    this.refused = meters.counter("signalbox.watches.refused");
    Gauge.builder("signalbox.watches.memory.used", () -> (double) countedBytes() / capacityBytes)
        .description("The fraction of this server's memory for watches that is in use")
        .register(meters);
  }

  /**
   * The part of one connection's session, which belongs to its loop. It takes over the charge of
   * any earlier connection to this server, so that a session that comes back does not pay twice.
   */
  public Share newShare(long session, long epoch, Supplier<String> address) {
    Share share = new Share(session, epoch, address);
    Share latest =
        bySession.merge(
            session,
            share,
            (known, _) -> {
              if (known.epoch > epoch) {
                return known;
              }
              share.inheritedBytes = Math.max(0, known.charged.getAndSet(SUPERSEDED));
              share.charged.set(share.inheritedBytes);
              known.endAbandonment();
              return share;
            });
    if (latest != share) {
      share.charged.set(SUPERSEDED);
    }
    return share;
  }

  /** In all its methods a session's watches are told by their number and their paths' length. */
  public final class Share {
    private final long session;
    private final long epoch;
    private final Supplier<String> address;
    private final AtomicLong charged = new AtomicLong();
    private final AtomicLong bytesAbandoned = new AtomicLong();
    private final boolean cameInFlood = isFlooded();

    /** It is charged at least this until it has read all of the session's subscriptions. */
    private long inheritedBytes;

    private long bytes;
    private long bytesAtClose;

    /** How many watches it had when it last added one while the store had room. */
    private long watchesBeforeFull;

    private long keptBytes;

    private Share(long session, long epoch, Supplier<String> address) {
      this.address = address;
      this.session = session;
      this.epoch = epoch;
    }

    /**
     * Whether the session may go on to have so many, which includes new ones.
     *
     * @param spent those that a full store does not hold against it, as each turn at a lock leaves
     *     one
     * @param newPathChars the mean length of the new ones' paths
     */
    public boolean mayGrowTo(long watches, long pathChars, long spent, long newPathChars) {
      boolean isFull = alarm.isRaised();
      long added = Math.max(1, watches - spent - watchesBeforeFull);
      long wanted = weigh(watches, pathChars);
      boolean fits =
          (!isFull || weigh(added, added * newPathChars) <= MAX_SMALL_BYTES)
              && (fitsInPool(wanted) || borrows(wanted));
      watchesBeforeFull = fits && !isFull ? watches : watchesBeforeFull;
      refused.increment(fits ? 0 : 1);
      return fits;
    }

    /**
     * Whether it may bring so many from an earlier connection. This is more lenient, since a
     * session that no server takes can do nothing at all.
     */
    public boolean mayRestore(long watches, long pathChars) {
      long wanted = weigh(watches, pathChars);
      boolean fits =
          wanted <= inheritedBytes
              || isFair(wanted)
              || leavesRoomForModestOnes(wanted)
              || borrows(wanted);
      watchesBeforeFull = watches;
      refused.increment(fits ? 0 : 1);
      return fits;
    }

    /** Notes how much its sent events take of the store, and tells whether there is room. */
    public boolean keep(long logBytes) {
      return keptUpTo(logBytes) <= roomForEvents();
    }

    /** The same in a replay, which may begin just when that room is used up. */
    public boolean keepInReplay(long logBytes) {
      return keptUpTo(logBytes) <= 2 * roomForEvents();
    }

    private long keptUpTo(long logBytes) {
      keptBytesBySize.addAndGet(sizeOf(keptBytes), -keptBytes);
      keptBytesBySize.addAndGet(sizeOf(logBytes), logBytes);
      keptBytes = logBytes;
      return IntStream.rangeClosed(0, sizeOf(logBytes)).mapToLong(keptBytesBySize::get).sum();
    }

    /** Whether it may hold back so much of the shared feed, which is stored once for all. */
    public boolean mayHoldShared(long feedBytes) {
      return feedBytes <= roomForEvents();
    }

    /** Whether the store has lately been full. */
    public boolean isStoreShortOfRoom() {
      return alarm.wasRaisedLately();
    }

    public void set(long watches, long pathChars) {
      bytes = weigh(watches, pathChars);
      charge(Math.max(bytes, inheritedBytes));
    }

    /** It has been told of all the subscriptions of earlier connections. */
    public void noteRestored() {
      inheritedBytes = 0;
      charge(bytes);
    }

    /** Whether it has no more than any session may have anyway, or has been taken over. */
    public boolean isSmall() {
      return charged.get() <= MAX_SMALL_BYTES;
    }

    /** Its connection has ended, and it stays charged. */
    public void noteAbandoned() {
      long left = Math.max(0, charged.get());
      abandonedBytes.addAndGet(left - bytesAbandoned.getAndSet(left));
    }

    /** Its watches are about to be removed, so others need not wait for their room. */
    public void noteClosed() {
      endAbandonment();
      bytesAtClose = Math.max(0, charged.get());
      closedBytes.addAndGet(bytesAtClose);
    }

    /** Releases a small share, and counts it apart until the task that it returns is run. */
    public Optional<Runnable> abandon() {
      Remnant remnant = new Remnant(epoch, charged.get());
      if (remnant.bytes <= 0) {
        release();
        return Optional.empty();
      }
      Remnant earlier = remnants.put(session, remnant);
      release();
      remnantBytes.addAndGet(remnant.bytes - (earlier == null ? 0 : earlier.bytes));
      return Optional.of(
          () -> {
            remnantBytes.addAndGet(remnants.remove(session, remnant) ? -remnant.bytes : 0);
            endLoanIfGone();
          });
    }

    /** For good. */
    public void release() {
      endAbandonment();
      closedBytes.addAndGet(-bytesAtClose);
      usedBytes.addAndGet(-Math.max(0, charged.getAndSet(SUPERSEDED)));
      bySession.remove(session, this);
      endLoanIfGone();
    }

    private boolean fitsInPool(long wanted) {
      return (isFair(wanted) || fitsBesideAbandoned(wanted)) && !(cameInFlood && isFlooded());
    }

    private boolean borrows(long wanted) {
      return wanted <= MAX_SMALL_BYTES
          && charged.get() != SUPERSEDED
          && reserve.lend(session, address.get(), wanted);
    }

    /** A loan lasts while anything is counted for its session, so no reconnect sheds it. */
    private void endLoanIfGone() {
      if (!reserve.isEmpty() && !bySession.containsKey(session) && !remnants.containsKey(session)) {
        reserve.takeBack(session);
      }
    }

    private void charge(long now) {
      long before = charged.getAndUpdate(it -> it == SUPERSEDED ? it : now);
      if (before != SUPERSEDED && before != now) {
        usedBytes.addAndGet(now - before);
      }
    }

    private long usedWith(long wanted) {
      return countedBytes() - Math.max(0, charged.get()) + wanted;
    }

    /** A client that has crashed wants its watches again while the old ones wait for its expiry. */
    private boolean fitsBesideAbandoned(long wanted) {
      return leavesRoomForModestOnes(wanted)
          && FairShare.admits(wanted, usedWith(wanted) - abandonedBytes.get(), capacityBytes);
    }

    private boolean leavesRoomForModestOnes(long wanted) {
      return usedWith(wanted) < capacityBytes * 3 / 4;
    }

    private void endAbandonment() {
      abandonedBytes.addAndGet(-bytesAbandoned.getAndSet(0));
    }

    private boolean isFair(long wanted) {
      return FairShare.admits(wanted, usedWith(wanted), capacityBytes);
    }
  }

  private long roomForEvents() {
    return capacityBytes / EVENTS_DIVISOR / (alarm.wasRaisedLately() ? SHORTAGE_DIVISOR : 1);
  }

  private static int sizeOf(long bytes) {
    return Long.SIZE - Long.numberOfLeadingZeros(bytes);
  }

  private boolean isFlooded() {
    return remnantBytes.get() > capacityBytes / 2;
  }

  /** Any thread may ask. */
  public boolean isOverHalfFull() {
    return countedBytes() > capacityBytes / 2;
  }

  private long countedBytes() {
    return usedBytes.get() - Math.min(closedBytes.get(), capacityBytes / 2);
  }

  private static long weigh(long watches, long pathChars) {
    long excessChars = Math.max(0, pathChars - watches * USUAL_PATH_CHARS);
    return watches * WATCH_OVERHEAD_BYTES
        + (pathChars + EXCESS_FACTOR * excessChars) * Character.BYTES;
  }
}
