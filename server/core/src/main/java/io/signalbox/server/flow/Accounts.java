package io.signalbox.server.flow;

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
 * session has a whole timeout to come back in. But where a crowd fills the pool with calls, each
 * reconnect would cost more than it frees, so their newest calls are refused just before that.
 * Merely to stop reading would leave no way to tell who is alive. A large reply can wait instead:
 * it is <i>granted</i> room in a second pool, and only a client that does not read its reply, while
 * others wait for room, is hung up on.
 */
public final class Accounts {
  /** However small the heap, a few deep pipelines that are being served must fit. */
  private static final long MIN_LIMIT_BYTES = 32 << 20;

  /** So much in unfinished frames is a flood, which slows the loop long before the pool fills. */
  private static final long FLOOD_BYTES = 16 << 20;

  /** The least of batches, and two of the largest. */
  private static final long MIN_DECODED_BYTES = 32 << 10;

  private static final long MAX_DECODED_BYTES = 2 << 20;

  /** It is worth a reconnect to free this part of the pool. */
  private static final int GREEDY_DIVISOR = 16;

  private static final Duration TICK = Duration.ofMillis(250);

  /** A client that takes less of its reply in a tick is not reading. */
  private static final int MIN_BYTES_A_TICK = 64 * 1024;

  private record Waiter(long bytes, Runnable granted) {}

  final Loop loop;
  final Scheduler scheduler;

  /** The bulk loop's, where the large writes of all loops take turns. */
  final Scheduler wholeServer;

  private final long limitBytes;

  private final Counter evicted;
  private final Counter refused;

  /** Only those that hold enough to count. */
  private final Set<Holding> holders = new LinkedHashSet<>();

  private final Map<Holding, Waiter> waiters = new LinkedHashMap<>();
  private Map<Holding, Long> sentAtLastTick = Map.of();
  private long heldBytes;
  private long unfinishedBytes;
  private long callBytes;
  private long grantedBytes;
  private long sharedBytes;
  private boolean isEvicting;
  private boolean isTicking;
  private boolean isGrantScheduled;

  public Accounts(
      Scheduler scheduler, Scheduler wholeServer, long limitBytes, MeterRegistry meters) {
    this.loop = scheduler.loop();
    this.scheduler = scheduler;

    this.wholeServer = wholeServer;
    this.limitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes);
    this.refused = meters.counter("signalbox.requests.refused");
    this.evicted = meters.counter("signalbox.connections.overrun");
  }

  public long limitBytes() {
    return limitBytes;
  }

  /** The most that is kept for many connections at once. Its keeper must see to that. */
  public long maxSharedBytes() {
    return limitBytes / 2;
  }

  /** So much is now kept for many connections at once, and none of them is charged for it. */
  public void holdShared(long bytes) {
    heldBytes -= sharedBytes;
    sharedBytes = Math.min(bytes, maxSharedBytes());
    heldBytes += sharedBytes;
  }

  long nowNanos() {
    return loop.nowNanos();
  }

  /**
   * Those who have calls piled up share a pool for decoded ones, but each has enough for a batch.
   */
  long maxDecodedBytes() {
    long poolBytes = Math.min(FLOOD_BYTES, (limitBytes - heldBytes) / 3);
    return Math.clamp(poolBytes / (holders.size() + 1), MIN_DECODED_BYTES, MAX_DECODED_BYTES);
  }

  boolean isHalfEmpty() {
    return heldBytes < limitBytes / 2;
  }

  /**
   * The pool is nearly full, mostly of calls, and these are a usual part of it. Room that others
   * take by not sending or not reading is won back from them.
   */
  boolean crowdsOut(long waitingBytes) {
    return heldBytes > limitBytes - limitBytes / 8
        && callBytes > (heldBytes - sharedBytes) / 2
        && waitingBytes >= (heldBytes - sharedBytes) / (2L * holders.size() + 1)
        && waitingBytes < limitBytes / GREEDY_DIVISOR;
  }

  public void noteRefused() {
    scheduler.noteHeldBack();
    refused.increment();
  }

  void noteChange(Holding holding, long addedHeldBytes, long addedGrantedBytes) {
    heldBytes += addedHeldBytes;
    grantedBytes += addedGrantedBytes;
    if (holding.holdsAny()) {
      holders.add(holding);
    } else {
      holders.remove(holding);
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
    scheduler.noteHeldBack();
  }

  void noteCalls(long addedBytes) {
    callBytes += addedBytes;
  }

  void noteUnfinished(long addedBytes) {
    unfinishedBytes += addedBytes;
    if (addedBytes > 0 && unfinishedBytes > FLOOD_BYTES) {
      scheduler.noteHeldBack();
    }
  }

  /** It frees an eighth of the pool, so that a flood does not cost a sort for each frame. */
  private void evictWorst() {
    isEvicting = true;
    long nowNanos = loop.nowNanos();
    List<Holding> worstLast = new ArrayList<>(holders);
    worstLast.sort(Comparator.comparingLong(holding -> holding.blame(nowNanos)));
    while (heldBytes > limitBytes - limitBytes / 8) {
      evict(worstLast.removeLast());
    }
    isEvicting = false;
  }

  void evict(Holding holding) {
    scheduler.noteHeldBack();
    evicted.increment();
    holding.evict();
  }

  boolean hasRoomForReply(long bytes) {
    return FairShare.admits(bytes, grantedBytes, limitBytes / 2);
  }

  void awaitRoomForReply(Holding asker, long bytes, Runnable granted) {
    scheduler.noteHeldBack();
    waiters.put(asker, new Waiter(bytes, granted));
    if (!isTicking) {
      tick();
    }
  }

  void stopAwaiting(Holding asker) {
    waiters.remove(asker);
  }

  private void grantWaiting() {
    isGrantScheduled = false;
    for (Holding asker : List.copyOf(waiters.keySet())) {
      if (waiters.get(asker) instanceof Waiter waiter && asker.tryReserve(waiter.bytes)) {
        waiters.remove(asker);
        waiter.granted.run();
      }
    }
  }

  private void tick() {
    isTicking = !waiters.isEmpty();
    Map<Holding, Long> before = sentAtLastTick;
    sentAtLastTick = new LinkedHashMap<>();
    if (!isTicking) {
      return;
    }
    for (Holding holding : List.copyOf(holders)) {
      boolean isItsTurn = holding.hasGrantedReplyInLink();
      if (isItsTurn
          && before.containsKey(holding)
          && holding.sentBytes() - before.get(holding) < MIN_BYTES_A_TICK) {
        evict(holding);
      } else if (isItsTurn) {
        sentAtLastTick.put(holding, holding.sentBytes());
      }
    }
    loop.schedule(TICK, this::tick);
  }
}
