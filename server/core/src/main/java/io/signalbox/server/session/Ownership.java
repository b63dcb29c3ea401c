package io.signalbox.server.session;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Request;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.txn.StoreContext;
import java.util.Iterator;

/**
 * Finds out whether the session of a client that has fallen silent owns no ephemeral. The answer
 * holds until that client's next frame, since its {@link Session} creates none before.
 */
final class Ownership {
  private final Connection connection;
  private final long receivedFrames;

  /** The version includes every write that has been answered, and none under way creates one. */
  Ownership(StoreContext context, Connection connection, long version) {
    this.connection = connection;
    this.receivedFrames = connection.receivedFrames();
    context
        .readRunner()
        .read(
            version,
            connection::isOpen,
            view -> ownsAny(connection.liveness().session(), view),
            owns -> {
              if (!owns && holds()) {
                connection.liveness().excuseSilence();
              }
            });
  }

  /** Whether the client is still in the same silence. */
  boolean holds() {
    return connection.receivedFrames() == receivedFrames;
  }

  /** It may miss. */
  static boolean ownsAny(long session, ReadView view) {
    return !view.get(view.tables().nodes().ephemerals(session, "", 1)).isEmpty();
  }

  static boolean anyCreatesEphemeral(Iterator<Call> calls) {
    while (calls.hasNext()) {
      if (createsEphemeral(calls.next().request())) {
        return true;
      }
    }
    return false;
  }

  static boolean createsEphemeral(Request request) {
    return request instanceof Request.Multi multi
        ? multi.steps().stream().anyMatch(Ownership::createsEphemeral)
        : request instanceof Request.Create create && create.isEphemeral();
  }
}
