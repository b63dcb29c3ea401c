package io.signalbox.netty;

import io.netty.channel.Channel;
import io.signalbox.runtime.Link.Place;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Room;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts one port's open sockets by the address that they come from, on the loop that accepts. */
final class AddressQuota {
  private static final Logger LOG = LoggerFactory.getLogger(AddressQuota.class);

  /** A client that was turned away tries again well within this. */
  private static final Duration REFUSAL_MEMORY = Duration.ofSeconds(10);

  /** For this long after the port was full, its last places are {@link Place#SCARCE}. */
  private static final Duration SCARCITY = Duration.ofSeconds(3);

  private final Loop loop;
  private final IntSupplier maxSockets;
  private final LongSupplier maxInAll;
  private final Map<InetAddress, Integer> open = new HashMap<>();
  private final LogRateLimiter logLimiter = new LogRateLimiter();
  private final IntSupplier maxBorrowed;
  private long openInAll;
  private int borrowed;
  private long fullNanos = System.nanoTime() - SCARCITY.toNanos();
  private long refusedNanos = System.nanoTime() - REFUSAL_MEMORY.toNanos();

  AddressQuota(Loop loop, IntSupplier maxSockets, LongSupplier maxInAll, IntSupplier maxBorrowed) {
    this.maxBorrowed = maxBorrowed;
    this.maxInAll = maxInAll;
    this.loop = loop;
    this.maxSockets = maxSockets;
  }

  /**
   * Counts the socket until it closes. Gives null if its address or the port has all that it may.
   *
   * @param from null for a proxy's, whose client is {@linkplain #admitClient named} later
   */
  synchronized @Nullable Place admit(Channel socket, @Nullable InetAddress from) {
    boolean mayHaveMore = from == null || mayHaveMore(from);
    if (!mayHaveMore || isFull()) {
      refusedNanos = System.nanoTime();
      return mayHaveMore && borrowed < maxBorrowed.getAsInt()
          ? give(Place.BORROWED, socket, from)
          : null;
    }
    boolean isScarce = System.nanoTime() - fullNanos < SCARCITY.toNanos() && isNearlyFull();
    return give(isScarce ? Place.SCARCE : Place.ORDINARY, socket, from);
  }

  /** Counts a proxy's socket for its client, unless that has all that it may. Any loop may call. */
  synchronized boolean admitClient(Channel socket, InetAddress client) {
    if (!mayHaveMore(client)) {
      refusedNanos = System.nanoTime();
      return false;
    }
    count(null, client, 1);
    socket.closeFuture().addListener(_ -> loop.execute(() -> count(null, client, -1)));
    return true;
  }

  private Place give(Place place, Channel socket, @Nullable InetAddress from) {
    count(place, from, 1);
    socket.closeFuture().addListener(_ -> loop.execute(() -> count(place, from, -1)));
    return place;
  }

  private boolean isNearlyFull() {
    long max = maxInAll.getAsLong();
    return max - openInAll <= max / 10;
  }

  /** It is tight in the port's last tenth, and while an address has over half of what it may. */
  synchronized Room room() {
    long max = maxInAll.getAsLong();
    int half = maxSockets.getAsInt() / 2;
    return new Room(
        Math.clamp(max - openInAll, 0, Integer.MAX_VALUE),
        isNearlyFull()
            || System.nanoTime() - refusedNanos < REFUSAL_MEMORY.toNanos()
            || open.values().stream().anyMatch(it -> it > half));
  }

  private boolean mayHaveMore(InetAddress from) {
    if (open.getOrDefault(from, 0) >= maxSockets.getAsInt()) {
      if (logLimiter.isDue()) {
        LOG.warn(
            "Refusing connections from {}, which has {} open. If it should have more, raise"
                + " server.max-connections-per-address",
            from.getHostAddress(),
            open.get(from));
      }
      return false;
    }
    return true;
  }

  private boolean isFull() {
    if (openInAll >= maxInAll.getAsLong()) {
      fullNanos = System.nanoTime();
      if (logLimiter.isDue()) {
        LOG.warn(
            "Refusing connections, since {} are open. For more, raise the limit on file descriptors",
            openInAll);
      }
      return true;
    }
    return false;
  }

  private synchronized void count(@Nullable Place place, @Nullable InetAddress from, int change) {
    if (place == Place.BORROWED) {
      borrowed += change;
    } else if (place != null) {
      openInAll += change;
    }
    if (from != null) {
      open.merge(from, change, Integer::sum);
      open.remove(from, 0);
    }
  }
}
