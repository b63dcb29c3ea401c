package io.signalbox.server.session;

import io.signalbox.runtime.Release;
import io.signalbox.server.schema.EvictionNotices;
import io.signalbox.server.schema.EvictionNotices.Notice;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.SessionState;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.List;

/**
 * Lets an evicted holder hear "expired" before its locks pass on. It then opens a new session,
 * whose recipes would take the old nodes for their own. Nothing ties that session to the old one,
 * so the calls of all that have begun since wait until those nodes are gone.
 */
final class LastWarning {
  /** The Java client pauses for up to 2.1 s between two handshakes. */
  private static final Duration BEFORE_DUE = Duration.ofMillis(2500);

  private static final Duration POLL = Duration.ofMillis(100);

  private LastWarning() {}

  /** Tells whether the handshake of a session that owns nodes may be refused after this commit. */
  static boolean give(
      StoreContext context,
      PauseDetector clock,
      long session,
      SessionState state,
      TreeTransaction txn) {
    boolean isNearlyDue =
        state.live()
            && txn.view().get(txn.tables().expiry().heartbeat(session)).stream()
                .map(it -> it.in(state).nanosLeft(clock::nanosSinceAtMost))
                .anyMatch(
                    it ->
                        it <= BEFORE_DUE.toNanos() && -it < RecentTicks.UNKNOWN_AGE.toNanos() / 2);
    if (!isNearlyDue || context.tail().format() < Release.FORMAT_0_5) {
      return false;
    }
    for (Notice notice : txn.view().get(EvictionNotices.all())) {
      if (notice.session() == session) {
        if (notice.toldAfter() > txn.view().version()) {
          txn.tables().sessions().dependOnState(session, txn.builder());
          EvictionNotices.write(new Notice(session, txn.view().version()), txn.builder());
        }
        return true;
      }
    }
    return false;
  }

  /** The sessions that a client may have had before one that began at this version. It may miss. */
  static List<Long> givenBefore(long firstEpoch, ReadView view) {
    return view.get(EvictionNotices.all()).stream()
        .filter(notice -> notice.toldAfter() <= firstEpoch)
        .map(Notice::session)
        .toList();
  }

  static void awaitEnds(
      StoreContext context, Connection connection, List<Long> sessions, Runnable then) {
    context
        .readRunner()
        .read(
            ReadRunner.FRESH,
            connection::isOpen,
            view -> sessions.stream().filter(it -> Ownership.ownsAny(it, view)).toList(),
            owners -> {
              if (owners.isEmpty()) {
                then.run();
              } else if (connection.isOpen()) {
                context.loop().schedule(POLL, () -> awaitEnds(context, connection, owners, then));
              }
            });
  }
}
