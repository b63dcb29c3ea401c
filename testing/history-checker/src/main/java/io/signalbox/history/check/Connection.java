package io.signalbox.history.check;

import io.signalbox.history.ClientKind;
import io.signalbox.history.Entry;
import io.signalbox.history.Event;
import io.signalbox.history.PersistentWatch;
import io.signalbox.history.Request.WatchList;
import io.signalbox.history.Watch;
import io.signalbox.history.load.WireClient;
import io.signalbox.protocol.OpCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.zookeeper.proto.ConnectRequest;

/** One connection's part of a history. */
final class Connection {
  final Entry.Opened opened;
  final List<Call> calls = new ArrayList<>();
  final List<Arrival> arrivals = new ArrayList<>();
  final Deque<Call> awaitingReply = new ArrayDeque<>();
  final Deque<Call> awaitingPong = new ArrayDeque<>();

  /** When it first logged in as each user. */
  final Map<String, Long> loginNanos = new HashMap<>();

  ConnectRequest handshake;
  long handshakeNanos;
  boolean handshakeAnswered;
  long lastReceivedNanos;
  long closedNanos = Session.NEVER;
  boolean wasDropped;
  boolean wasWelcomed;

  /** Null unless the handshake succeeded, or had a request behind it and named a known session. */
  Session session;

  Connection(Entry.Opened opened) {
    this.opened = opened;
  }

  void join(Session session) {
    if (this.session == null) {
      this.session = session;
      session.connections.add(this);
    }
  }

  /** When the call that was sent at this time was answered, or {@link Session#NEVER}. */
  long answeredNanos(long sentNanos) {
    int index = Search.firstAbove(calls, call -> call.sentNanos, sentNanos) - 1;
    Call call = index < 0 ? null : calls.get(index);
    return call != null && call.sentNanos == sentNanos && call.reply != null
        ? call.answeredNanos
        : Session.NEVER;
  }

  /**
   * Whether a server must allow for a further piece of the watch list, and cannot wait for it. Go
   * sends that only when the last is answered, which is after any request ahead of it. Its list has
   * then been cut short, or the first piece is short enough for that and has been overtaken. A
   * persistent watch stays presumed after any such piece.
   */
  boolean mayHaveMoreToListAt(Notice notice) {
    long nanos = notice.nanos();
    List<Call> pieces =
        calls.stream().filter(it -> it.request.watches() != null && it.sentNanos <= nanos).toList();
    if (opened.kind() != ClientKind.GO || pieces.size() != 1) {
      return opened.kind() == ClientKind.GO && pieces.size() > 1;
    }
    Call piece = pieces.getFirst();
    WatchList list = piece.request.watches();
    if (hasLostAReplyThatSetAWatchNotIn(list)) {
      return true;
    }
    var lengths =
        Stream.concat(
                Stream.of(list.data(), list.exist(), list.children()).flatMap(List::stream),
                list.persistent().stream().map(PersistentWatch::path))
            .mapToInt(String::length)
            .summaryStatistics();
    boolean isBehindARequest =
        (piece.reply == null || nanos <= piece.answeredNanos)
            && calls.subList(0, calls.indexOf(piece)).stream()
                .anyMatch(it -> it.request.op() != OpCode.PING);
    return lengths.getSum() - lengths.getMax() < WireClient.SHORT_PIECE_CHARACTERS
        && (isBehindARequest || hasHadPersistentWatchFor(notice.event()));
  }

  /** If that had the zxid of the reply before it, a whole list seems to lack the watch. */
  private boolean hasLostAReplyThatSetAWatchNotIn(WatchList list) {
    return session.connections.subList(0, session.connections.indexOf(this)).reversed().stream()
        .filter(it -> it.calls.stream().anyMatch(Call::isPlaced))
        .limit(1)
        .flatMap(it -> it.calls.stream())
        .filter(it -> it.reply == null)
        .anyMatch(
            it ->
                it.request.op() == OpCode.ADD_WATCH
                    ? !list.persistent().contains(PersistentWatch.of(it.request))
                    : Watch.askedBy(it.request).filter(asked -> !names(list, asked)).isPresent());
  }

  private static boolean names(WatchList list, Watch watch) {
    return watch.onChildren()
        ? list.children().contains(watch.path())
        : list.data().contains(watch.path()) || list.exist().contains(watch.path());
  }

  private Stream<Call> earlierCalls() {
    return session.connections.stream()
        .takeWhile(it -> it != this)
        .flatMap(it -> it.calls.stream());
  }

  boolean wasAskedForBefore(Watch watch) {
    return earlierCalls().anyMatch(it -> Watch.askedBy(it.request).equals(Optional.of(watch)));
  }

  boolean hasHadPersistentWatchFor(Event event) {
    return earlierCalls()
        .filter(it -> it.request.op() == OpCode.ADD_WATCH)
        .anyMatch(it -> PersistentWatch.of(it.request).isFiredBy(event.type(), event.path()));
  }

  @Override
  public String toString() {
    return "%s client %d, connection %d to %s"
        .formatted(opened.kind(), opened.client(), opened.connection(), opened.server());
  }

  /** What came from the server after the handshake: a call's reply, or an event. */
  sealed interface Arrival permits Call, Notice {}

  record Notice(Event event, long nanos, Connection connection) implements Arrival {
    @Override
    public String toString() {
      return "event '%s' (%s)".formatted(event, connection);
    }
  }
}
