package io.signalbox.server.lifecycle;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.Counter;
import io.signalbox.protocol.OpCode;
import io.signalbox.runtime.Loop;
import io.signalbox.server.lifecycle.PauseDetector.Verdict;
import io.signalbox.server.serve.Connection;
import io.signalbox.server.serve.Deadlines;
import io.signalbox.server.serve.Ending;
import io.signalbox.server.serve.Phase;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * A server that cannot keep a session alive hangs up while that session still has time to move.
 * This decides that for one loop, whether it was paused, is or was cut off, or never had the store.
 *
 * <p>The time is up at {@link Deadlines#lastChance} after the session's last heartbeat. That leaves
 * a third of its timeout for a next server that is silent too, and a pause before each handshake.
 * Most clients would give up by themselves a second later, so a false alarm costs them little
 * (journal/bugs/sessions/bug-a-server-kept-clients-that-it-could-not-keep-alive.md).
 */
final class HangUpRule {
  /** However long the timeout, a stale frame waits no longer for a fresh one. */
  private static final long MAX_STALE_NANOS = SECONDS.toNanos(5);

  /** Enough for a server that has just started to find the store. */
  private static final Duration SHORT_WAIT = Duration.ofMillis(500);

  private final Loop loop;
  private final PauseDetector detector;
  private final Counter shed;
  private Standing standing = Standing.IN_DOUBT;

  /** When it last ceased to be in touch, if ever. */
  private OptionalLong lostStoreNanos = OptionalLong.empty();

  HangUpRule(StoreContext context, PauseDetector detector) {
    this.loop = context.loop();
    this.detector = detector;
    this.shed = context.meters().counter("signalbox.connections.shed");
  }

  /** While it is isolated, the loop has no connections and takes no handshakes. */
  void setStanding(Standing now, Supplier<List<? extends Connection>> connections) {
    if (standing == Standing.IN_TOUCH) {
      lostStoreNanos = OptionalLong.of(loop.nowNanos());
    }
    standing = now;
    if (isIsolated()) {
      List<? extends Connection> all = connections.get();
      shed.increment(all.size());
      all.forEach(each -> each.end(Ending.CUT_OFF));
    }
  }

  boolean isIsolated() {
    return standing == Standing.ISOLATED;
  }

  /** Hangs up on a connection that is being served, if it is time. */
  void apply(Connection connection, LeaseRenewal lease, long nowNanos) {
    if (connection.isServing()
        && mustMove(connection, lease, nowNanos)
        && !lease.takesHangUpForRefusal()) {
      shed.increment();
      connection.end(Ending.CUT_OFF);
    }
  }

  private boolean mustMove(Connection connection, LeaseRenewal lease, long nowNanos) {
    long leftNanos = lease.moveByNanos() - nowNanos;
    if (lease.isStale(nowNanos)) {
      // Only a fresh frame can help, and a client that has pinged is idle until its next ping.
      long nextFrameNanos =
          connection.lastOpCode() == OpCode.PING
              ? Math.max(0, lease.heardNanos() + Deadlines.ping(lease.timeoutMillis()) - nowNanos)
              : 0;
      return leftNanos <= nextFrameNanos || nowNanos - lease.staleSinceNanos() > MAX_STALE_NANOS;
    }
    return leftNanos <= 0
        && (mayAgeWithoutUs(connection)
            || lease.judgeFrame(nowNanos, nowNanos) == Verdict.STALE
            || isHeartbeatStuck(lease, nowNanos));
  }

  /**
   * Nobody can ask a server that has joined since, so even {@link Standing#ALL_OUT} may be wrong.
   * That is left to a client's own timeouts, but Node.js has none, and Go's for a handshake is
   * long.
   */
  private boolean mayAgeWithoutUs(Connection connection) {
    return switch (standing) {
      case IN_TOUCH, OUT_OR_HUNG -> false;
      case ALL_OUT, OUT_OR_GONE -> connection.traits().mayWaitForEver();
      case IN_DOUBT, ISOLATED -> true;
    };
  }

  /** Whether sessions have aged, though a frame has waited longer than slow disks explain. */
  private boolean isHeartbeatStuck(LeaseRenewal lease, long nowNanos) {
    long sinceNanos = lease.uncountedSinceNanos(nowNanos);
    return detector.ofSignFrom(sinceNanos, nowNanos) == Verdict.STALE
        && !detector.isTooSlowToRenew(sinceNanos, nowNanos);
  }

  /**
   * A waiting session's deadline is unknown, so this leaves time for two such servers. But kazoo
   * doubles its pause after each round of failures, and could sleep through the store's return. So
   * it is hurried only while a session that was cut off with this server can still be saved.
   */
  private boolean hasWaitedEnough(Connection connection, int timeoutMillis, long waitedNanos) {
    if (connection.traits().mayWaitForEver()) {
      return standing != Standing.ALL_OUT || waitedNanos >= Deadlines.lastChance(timeoutMillis);
    } else if (lostStoreNanos.isEmpty()) {
      return waitedNanos >= Deadlines.ping(timeoutMillis);
    }
    return waitedNanos >= Deadlines.timeout(timeoutMillis) / 8
        && loop.nowNanos() - lostStoreNanos.getAsLong() < Deadlines.timeout(timeoutMillis);
  }

  /**
   * Whatever its date, the commit of such a handshake would keep a dead client's locks too long.
   */
  private boolean isOverdue(int timeoutMillis, long sinceNanos) {
    return loop.nowNanos() - sinceNanos >= Deadlines.timeout(timeoutMillis)
        && detector.ofSignFrom(sinceNanos, loop.nowNanos()) == Verdict.STALE;
  }

  /** Ends a resumption that waits here without a store, or for longer than its timeout. */
  void watchResumption(Connection connection, int timeoutMillis, long sinceNanos) {
    loop.schedule(
        SHORT_WAIT,
        () -> {
          if (!connection.isOpen() || connection.lease().session() != 0) {
            return;
          }
          if ((isOverdue(timeoutMillis, sinceNanos) && connection.phase() != Phase.AWAITING_EXPIRY)
              || (mayAgeWithoutUs(connection)
                  && hasWaitedEnough(connection, timeoutMillis, loop.nowNanos() - sinceNanos))) {
            connection.end(Ending.NOT_ATTACHED);
          } else {
            watchResumption(connection, timeoutMillis, sinceNanos);
          }
        });
  }
}
