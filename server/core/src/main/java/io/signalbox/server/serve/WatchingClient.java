package io.signalbox.server.serve;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.client.ClientTraits;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.watch.WatchClient;
import io.signalbox.server.watch.Watcher;
import io.signalbox.server.write.WriteBatch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Shows a session and its connection to their {@link Watcher}. */
record WatchingClient(Session session, Connection connection, Lease lease) implements WatchClient {
  @Override
  public void noteBusy() {
    connection.holdFor(Hold.WATCHER);
  }

  @Override
  public void wake() {
    connection.flush();
  }

  @Override
  public boolean isOpen() {
    return connection.isOpen();
  }

  @Override
  public boolean isIdle() {
    return session.isIdle();
  }

  @Override
  public boolean isReady() {
    return session.isReady();
  }

  @Override
  public long cursor() {
    return session.cursor();
  }

  @Override
  public void advanceTo(long version) {
    session.advanceTo(version);
  }

  @Override
  public boolean tell(Change change) {
    return connection.tell(change);
  }

  @Override
  public String address() {
    return connection.credentials().address();
  }

  @Override
  public boolean maySee(Change change) {
    return connection.serving.isVisible(change, connection.credentials());
  }

  @Override
  public void subscribe(List<Watch> watches, LongConsumer done) {
    int feed = session.context.tail().feed();
    WritingStep.commit(session, WriteBatch.Upkeep.subscribing(feed, watches), done);
  }

  @Override
  public void dismiss() {
    connection.end(Ending.SESSION_LOST);
  }

  @Override
  public void overrun() {
    connection.overrun();
  }

  @Override
  public boolean hasSentAllBut(int bytes) {
    return connection.hasSentAllBut(bytes);
  }

  @Override
  public boolean awaitsLease() {
    return connection.hasHeldFrames();
  }

  @Override
  public void limitKernelBuffer(int bytes) {
    connection.link.limitKernelBuffer(bytes);
  }

  @Override
  public void sendOn() {
    session.context.loop().execute(() -> connection.end(Ending.MOVE));
  }

  @Override
  public long answeredZxid() {
    return connection.answeredZxid();
  }

  @Override
  public long processedNanos() {
    return connection.lease().processedNanos();
  }

  @Override
  public long sentBytes() {
    return connection.sentBytes();
  }

  @Override
  public long takenBytes() {
    return connection.takenBytes();
  }

  @Override
  public long received() {
    return lease.received();
  }

  @Override
  public void noteReceived(long zxid) {
    lease.noteReceived(zxid);
  }

  @Override
  public boolean isSurelyNewest() {
    return !connection.isHeldFor(Hold.SUSPECT_HANDSHAKE) || lease.isSurelyNewest();
  }

  @Override
  public OptionalLong pingedNanos() {
    return lease.pingedNanos();
  }

  @Override
  public int idlePings() {
    return connection.idlePings();
  }

  @Override
  public boolean hasCalls() {
    return connection.hasCalls();
  }

  @Override
  public boolean awaitsSecondCall() {
    return connection.hasJustOneCall() && connection.takesCalls();
  }

  @Override
  public boolean isAtLastCall() {
    return connection.hasJustOneCall() && !connection.takesCalls();
  }

  @Override
  public boolean hasWriteBehindNextCall() {
    if (connection.callCount() < 2) {
      return false;
    }
    Iterator<Call> calls = connection.calls();
    calls.next();
    return calls.next().request() instanceof Request.Write;
  }

  @Override
  public @Nullable Call nextCall() {
    return connection.nextCall();
  }

  @Override
  public void answer(long zxid, Reply reply) {
    connection.answer(zxid, reply);
  }

  @Override
  public ClientTraits traits() {
    return connection.traits();
  }

  @Override
  public void answerAhead(Call piece, long zxid) {
    connection.addReplyAhead(piece.xid(), zxid, connection.heardNanos());
  }

  @Override
  public List<Call> waitingPieces(int skipped) {
    List<Call> waiting = new ArrayList<>();
    connection.calls().forEachRemaining(waiting::add);
    int decoded = (int) waiting.stream().filter(WatchingClient::isPiece).count();
    waiting.addAll(connection.backloggedLoginsAndWatchList(Math.max(0, skipped - decoded)));
    List<Call> pieces =
        waiting.stream().filter(WatchingClient::isPiece).skip(Math.min(skipped, decoded)).toList();
    if (!pieces.isEmpty()) {
      for (Call call : waiting.subList(0, waiting.indexOf(pieces.getFirst()))) {
        if (call.request() instanceof Request.Auth auth) {
          connection.foresee(auth);
        }
      }
    }
    return connection.lacksLogin() ? List.of() : pieces;
  }

  private static boolean isPiece(Call call) {
    return call.request() instanceof Request.SetWatches;
  }
}
