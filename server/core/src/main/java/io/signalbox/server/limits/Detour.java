package io.signalbox.server.limits;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Has a server pass on the clients of another that is being restarted, so that they end up where
 * they can stay. A server cannot name a place for a client. It can only hang up, and the client
 * then tries its next address. It does so once for each session, since a client may know no better
 * server. All loops share it. See journal/decisions/operations/rolling-a-cluster.md.
 */
public final class Detour {
  /** So long after the last word of the operator's command, the server takes everybody again. */
  private static final Duration LEASE = Duration.ofSeconds(4);

  private static final int MAX_SESSIONS = 200_000;

  /**
   * What the command asks of a server.
   *
   * @param step differs for each server that is restarted
   * @param minTimeoutMillis a session with a shorter timeout has no time for a detour
   */
  public record Order(long step, int minTimeoutMillis) {
    /** That of a server to which the clients should go. */
    public static final Order NONE = new Order(0, Integer.MAX_VALUE);
  }

  private record InForce(Order order, long endNanos, Set<Long> passedOn) {}

  private volatile InForce inForce = new InForce(Order.NONE, 0, Set.of());

  /** Begins or prolongs it. Only one loop may call this. */
  public void obey(Order order, long nowNanos) {
    Set<Long> passedOn =
        order.equals(inForce.order) ? inForce.passedOn : ConcurrentHashMap.newKeySet();
    inForce = new InForce(order, nowNanos + LEASE.toNanos(), passedOn);
  }

  /** Whether to hang up on this handshake. A new session has the id zero, and is never sent on. */
  public boolean passesOn(long session, int timeoutMillis, long nowNanos) {
    InForce now = inForce;
    return session != 0
        && !now.order.equals(Order.NONE)
        && timeoutMillis >= now.order.minTimeoutMillis
        && nowNanos - now.endNanos < 0
        && now.passedOn.size() < MAX_SESSIONS
        && now.passedOn.add(session);
  }
}
