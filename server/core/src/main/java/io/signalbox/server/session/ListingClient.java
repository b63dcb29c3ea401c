package io.signalbox.server.session;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Request;
import io.signalbox.server.watch.SetWatchesHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Shows a {@link SetWatchesHandler} what a connection has sent that has not had its turn. */
record ListingClient(Connection connection) implements SetWatchesHandler.Client {
  /** Less than this crosses any link in a moment. */
  private static final int LONG_QUEUE_BYTES = 2048;

  @Override
  public OptionalLong pingedNanos() {
    return connection.pingedNanos();
  }

  @Override
  public long heardNanos() {
    return connection.heardNanos();
  }

  @Override
  public long processedNanos() {
    return connection.processedNanos();
  }

  @Override
  public List<Call> lookAhead() {
    List<Call> waiting = new ArrayList<>();
    connection.callsAfter(0).forEachRemaining(waiting::add);
    if (connection.backlog().hasWatchList()) {
      waiting.addAll(connection.backlog().loginsAndWatchList());
    }
    List<Call> pieces =
        waiting.stream().filter(call -> call.request() instanceof Request.SetWatches).toList();
    if (!pieces.isEmpty()) {
      for (Call call : waiting.subList(0, waiting.indexOf(pieces.getFirst()))) {
        if (call.request() instanceof Request.Auth auth) {
          connection.login().foresee(auth);
        }
      }
    }
    return pieces;
  }

  @Override
  public boolean hasLongQueue() {
    long bytes = connection.backlog().heldBytes();
    for (var calls = connection.callsAfter(0); calls.hasNext(); ) {
      bytes += calls.next().sizeBytes();
    }
    return bytes >= LONG_QUEUE_BYTES;
  }

  @Override
  public void wake() {
    connection.flush();
  }
}
