package io.signalbox.server.session;

import io.signalbox.server.schema.ChangeFeeds.Fence;
import io.signalbox.server.schema.Sessions;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.watch.SessionUpdate;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongConsumer;

/**
 * Holds back the writes behind a {@linkplain SessionAttach suspect} handshake, which its client may
 * have given up on long ago. They go ahead once the client has shown that it read the answer. Then
 * this was its newest connection, and any later one fences it.
 *
 * <p>A request shows nothing, since it may have been sent behind the handshake and be as late as
 * the network likes. A ping does, and a client that waits for a reply soon sends one.
 *
 * <p>A handshake with no zxid is mostly that of a new process with a saved password, and needs no
 * ping. A client that gives up on such a handshake shows no zxid until it has had a reply, and goes
 * on counting its xids. So each connection that showed none notes its first xid in the session's
 * state before it answers anything, and only a connection that begins below that can be an old one.
 * Until it has, any may be.
 */
final class WriteGate {
  /** A client that is still sending requests after this long is too busy ever to ping. */
  private static final Duration BUSY_AFTER = Duration.ofSeconds(1);

  static final int FIRST_XID = 1;

  /**
   * @param resumedAtXid as in the session's state if the handshake showed no zxid, and else zero
   * @param awaitedXid as in the state that the handshake found
   */
  record Doubt(boolean isSuspect, int resumedAtXid, boolean awaitedXid) {
    static final Doubt NONE = new Doubt(false, 0, false);
  }

  private final StoreContext context;
  private final Connection connection;
  private final Liveness liveness;
  private final int resumedAtXid;

  /**
   * It is not if there is no xid to compare with, or if calls came behind the handshake, which
   * might be those of a process that has left.
   */
  private final boolean isJudgedByXid;

  private boolean isSuspect;
  private boolean awaitsFirstXid;
  private OptionalLong heldSinceNanos = OptionalLong.empty();

  /** The handshake has not been answered yet. */
  WriteGate(StoreContext context, Connection connection, Doubt doubt) {
    this.context = context;
    this.connection = connection;
    this.liveness = connection.liveness();
    this.resumedAtXid = doubt.resumedAtXid;
    this.isJudgedByXid = !doubt.awaitedXid && !connection.hasCalls();
    this.isSuspect = doubt.isSuspect;
    this.awaitsFirstXid = resumedAtXid > 0;
  }

  boolean awaitsFirstXid() {
    return awaitsFirstXid;
  }

  /** A call has its turn. Tells whether its xid must first be {@linkplain #save saved}. */
  boolean noteCall(int xid) {
    if (!awaitsFirstXid || xid < 0) {
      return false;
    }
    awaitsFirstXid = false;
    isSuspect &= !isJudgedByXid || Math.max(xid, FIRST_XID) < resumedAtXid;
    return true;
  }

  void save(Fence fence, int xid, long version, LongConsumer done) {
    Sessions sessions = context.tables().sessions();
    context
        .transactionRunner()
        .submit(
            new SessionUpdate(
                fence,
                version,
                0,
                connection::isOpen,
                (state, into) -> sessions.write(fence.session(), state.resumedAt(xid), into),
                done));
  }

  boolean isOpen() {
    return !isSuspect || liveness.hasShownWelcome();
  }

  /**
   * Whether what the client has listed is what it knows now. One that is too busy to ping shows
   * that by going on: had it left this connection, it would be back on another by now, or have
   * expired.
   */
  boolean isSurelyNewest() {
    return isOpen() || liveness.hasBeenHeardForALifetime();
  }

  /** A write is waiting. Tells whether the gate is still likely to open. */
  boolean hold() {
    if (heldSinceNanos.isEmpty()) {
      heldSinceNanos = OptionalLong.of(context.loop().nowNanos());
    }
    return !liveness.hasMissedPing()
        && (liveness.heardNanos() - heldSinceNanos.getAsLong() < BUSY_AFTER.toNanos()
            || liveness.mayYetPingThoughBusy());
  }
}
