package io.signalbox.server.session;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Request;
import io.signalbox.server.watch.ListEnd;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Shows a {@link ListEnd} what a connection has sent that has not had its turn.
 *
 * @param knownZxid for the reply to a piece
 */
record ListingClient(Connection connection, LongSupplier knownZxid) implements ListEnd.Client {
  @Override
  public OptionalLong pingedNanos() {
    return connection.pingedNanos();
  }

  @Override
  public long processedNanos() {
    return connection.processedNanos();
  }

  @Override
  public List<Call> waitingPieces(int skipped) {
    List<Call> waiting = new ArrayList<>();
    connection.callsAfter(0).forEachRemaining(waiting::add);
    int decoded = (int) waiting.stream().filter(ListingClient::isPiece).count();
    waiting.addAll(connection.backlog().loginsAndWatchList(Math.max(0, skipped - decoded)));
    List<Call> pieces =
        waiting.stream().filter(ListingClient::isPiece).skip(Math.min(skipped, decoded)).toList();
    if (!pieces.isEmpty()) {
      for (Call call : waiting.subList(0, waiting.indexOf(pieces.getFirst()))) {
        if (call.request() instanceof Request.Auth auth) {
          connection.login().foresee(auth);
        }
      }
    }
    return pieces;
  }

  private static boolean isPiece(Call call) {
    return call.request() instanceof Request.SetWatches;
  }

  @Override
  public void answerAhead(Call piece) {
    connection.outbox().addReplyAhead(piece.xid(), knownZxid.getAsLong(), connection.heardNanos());
  }

  @Override
  public void wake() {
    connection.flush();
  }
}
