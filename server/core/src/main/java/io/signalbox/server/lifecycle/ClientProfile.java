package io.signalbox.server.lifecycle;

import io.signalbox.runtime.Address;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.report.ClientStats;
import io.signalbox.server.report.ConnectedSession;
import io.signalbox.server.report.SessionQuery;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.serve.Connection;
import io.signalbox.server.watch.HeldWatches;
import java.util.List;
import java.util.function.BiPredicate;

/** What an operator is told of a {@link Connection}. */
final class ClientProfile {
  private final Connection connection;
  private final long openedNanos;
  private HeldWatches watches = HeldWatches.NONE;

  ClientProfile(Connection connection) {
    this.connection = connection;
    this.openedNanos = connection.nowNanos();
  }

  void showWatches(HeldWatches held) {
    watches = held;
  }

  boolean matches(SessionQuery query, BiPredicate<Address, Credentials> finder) {
    return connection.isServing()
        && (query.ids().contains(connection.lease().session())
            || query.watches().stream().anyMatch(watches::holds)
            || finder.test(connection.link.peer(), connection.credentials()));
  }

  ConnectedSession describeSession(SessionQuery query) {
    long nowNanos = connection.nowNanos();
    return new ConnectedSession(
        connection.lease().session(),
        connection.lease().epoch(),
        connection.link.peer().toString(),
        connection.credentials().provenNames(),
        (nowNanos - openedNanos) / 1_000_000,
        (nowNanos - connection.heardNanos()) / 1_000_000,
        connection.callCount() + connection.backloggedFrames(),
        watches.count(),
        query.listsWatches()
            ? watches
                .held()
                .skip(Math.max(0, query.skippedWatches()))
                .limit(SessionQuery.MAX_LISTED)
                .toList()
            : query.watches().stream().filter(watches::holds).toList());
  }

  String address() {
    return connection.link.peer().toString();
  }

  List<Watch> watches() {
    return watches.held().toList();
  }

  ClientStats.Client describe() {
    return new ClientStats.Client(
        connection.link.peer(),
        connection.lease().session(),
        connection.isReading(),
        connection.callCount(),
        connection.backloggedFrames(),
        connection.receivedFrames(),
        connection.sentFrames(),
        watches.count(),
        (connection.nowNanos() - openedNanos) / 1_000_000,
        connection.lastOpCode(),
        connection.replies(connection.nowNanos()));
  }
}
