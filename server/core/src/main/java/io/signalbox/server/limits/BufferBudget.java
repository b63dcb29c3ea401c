package io.signalbox.server.limits;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The memory that one loop's connections hold: unfinished frames, requests that wait, and events
 * and replies that have not been sent.
 *
 * <p>Requests and events come unasked, so past the limit the worst holder loses its connection. Its
 * session has a whole timeout to come back in. Merely to stop reading would leave no way to tell
 * whether it is alive. A large reply can wait instead: it is <i>granted</i> room in a second pool,
 * and only a client that does not read its reply, while others wait for room, is hung up on.
 */
public final class BufferBudget {
  /** However small the heap, a few deep pipelines that are being served must fit. */
  private static final long MIN_LIMIT_BYTES = 32 << 20;

  /** So much in unfinished frames is a flood, which slows the loop long before the pool fills. */
  private static final long FLOOD_BYTES = 16 << 20;

  private static final Duration TICK = Duration.ofMillis(250);

  /** A client that takes less of its reply in a tick is not reading. */
  private static final int MIN_BYTES_A_TICK = 64 * 1024;

  private record Waiter(long bytes, Runnable granted) {}

  private final Loop loop;
  private final long limitBytes;
  private final Backpressure backpressure;
  private final Counter evicted;

  /** Only those that hold enough to count. */
  private final Set<ClientAccount> holders = new LinkedHashSet<>();

  private final Map<Object, Waiter> waiters = new LinkedHashMap<>();
  private Map<ClientAccount, Long> sentAtLastTick = Map.of();
  private long heldBytes;
  private long unfinishedBytes;
  private long grantedBytes;
  private boolean isEvicting;
  private boolean isTicking;
  private boolean isGrantScheduled;

  public BufferBudget(Loop loop, long limitBytes, Backpressure backpressure, MeterRegistry meters) {
    this.backpressure = backpressure;
    this.loop = loop;
    this.limitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes);
    this.evicted = meters.counter("signalbox.connections.overrun");
  }

  long nowNanos() {
    return loop.nowNanos();
  }

  void noteChange(ClientAccount account, long addedHeldBytes, long addedGrantedBytes) {
    heldBytes += addedHeldBytes;
    grantedBytes += addedGrantedBytes;
    if (account.holdsAny()) {
      holders.add(account);
    } else {
      holders.remove(account);
    }
    if (addedGrantedBytes < 0 && !waiters.isEmpty() && !isGrantScheduled) {
      isGrantScheduled = true;
      loop.execute(this::grantWaiting);
    }
    if (heldBytes > limitBytes && !isEvicting) {
      evictWorst();
    }
  }

  /** Its connection is closed at once, but to discard a flood of them slows the loop too. */
  public void noteOversizedHandshake() {
    backpressure.note();
  }

  void noteUnfinished(long addedBytes) {
    unfinishedBytes += addedBytes;
    if (addedBytes > 0 && unfinishedBytes > FLOOD_BYTES) {
      backpressure.note();
    }
  }

  /** It frees an eighth of the pool, so that a flood does not cost a sort for each frame. */
  private void evictWorst() {
    isEvicting = true;
    long nowNanos = loop.nowNanos();
    List<ClientAccount> worstLast = new ArrayList<>(holders);
    worstLast.sort(Comparator.comparingLong(account -> account.blame(nowNanos)));
    while (heldBytes > limitBytes - limitBytes / 8) {
      evict(worstLast.removeLast());
    }
    isEvicting = false;
  }

  private void evict(ClientAccount account) {
    backpressure.note();
    evicted.increment();
    account.evict();
  }

  boolean hasRoomForReply(long bytes) {
    return FairShare.admits(bytes, grantedBytes, limitBytes / 2);
  }

  /** Runs the task, in which a reply of that size is to be granted, once there is room. */
  void whenRoomForReply(Object asker, long bytes, Runnable granted) {
    if (hasRoomForReply(bytes)) {
      granted.run();
      return;
    }
    backpressure.note();
    waiters.put(asker, new Waiter(bytes, granted));
    if (!isTicking) {
      tick();
    }
  }

  void stopWaiting(Object asker) {
    waiters.remove(asker);
  }

  private void grantWaiting() {
    isGrantScheduled = false;
    for (Object asker : List.copyOf(waiters.keySet())) {
      if (waiters.get(asker) instanceof Waiter waiter && hasRoomForReply(waiter.bytes)) {
        waiters.remove(asker);
        waiter.granted.run();
      }
    }
  }

  private void tick() {
    isTicking = !waiters.isEmpty();
    Map<ClientAccount, Long> before = sentAtLastTick;
    sentAtLastTick = new LinkedHashMap<>();
    if (!isTicking) {
      return;
    }
    for (ClientAccount account : List.copyOf(holders)) {
      boolean isItsTurn = account.hasGrantedReplyInLink();
      if (isItsTurn
          && before.containsKey(account)
          && account.sentBytes() - before.get(account) < MIN_BYTES_A_TICK) {
        evict(account);
      } else if (isItsTurn) {
        sentAtLastTick.put(account, account.sentBytes());
      }
    }
    loop.schedule(TICK, this::tick);
  }
}
