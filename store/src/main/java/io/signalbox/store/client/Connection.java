package io.signalbox.store.client;

import io.signalbox.runtime.Link;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.RecordCodec;
import io.signalbox.store.protocol.Writer;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One link from a client to a node, the node's latest news, and the calls under way on it. */
final class Connection implements Link.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** A frame is sent once it is this full, so that a node can start on it. */
  private static final int FULL_FRAME_BYTES = 64 << 10;

  /**
   * Lookups go to a third of the nodes in turn, so their turn has come by then if there are any.
   */
  private static final int MAX_SENDS_MISSED = 3;

  private final Dispatcher dispatcher;
  private final Link link;

  /** By id, in the order sent. */
  private final LinkedHashMap<Long, Call> calls = new LinkedHashMap<>();

  /** The same for reads, which are kept apart because their age tells how prompt the node is. */
  private final LinkedHashMap<Long, Call> reads = new LinkedHashMap<>();

  private final Map<Long, Call> watches = new HashMap<>();
  private Writer lookups;
  private Writer commits;
  private int commitsLane;
  private int sendsMissed;
  private long lastId;
  private long sendNanos;

  /** Null until the node has spoken, and again once the link is closed. */
  Message.News news;

  /** Ticks since the last frame, or since the link was made. */
  int silentTicks;

  /** Ticks since the last answer, or since the link was made. News is no answer. */
  int unansweredTicks;

  /** For how many more ticks reads should prefer other nodes. */
  int shunnedTicks;

  /** The node has turned away a call for a leader, so its news is out of date. */
  boolean disownsLeadership;

  int commitsUnderWay;

  /** How long its oldest unanswered read had waited when the present send began. */
  long owedNanos;

  boolean closed;

  Connection(Dispatcher dispatcher, Function<Link.Receiver, Link> connect, String cluster) {
    this.dispatcher = dispatcher;
    this.link = connect.apply(this);
    link.send(RecordCodec.encode(Message.Hello.fromOutside(Message.Role.CLIENT, cluster)));
  }

  boolean isWritable() {
    return link.isWritable();
  }

  boolean isIdle() {
    return calls.isEmpty() && reads.isEmpty() && watches.isEmpty();
  }

  void beginSend(long nowNanos) {
    sendNanos = nowNanos;
    owedNanos = reads.isEmpty() ? 0 : nowNanos - reads.firstEntry().getValue().sentNanos;
  }

  void send(PartitionCall call) {
    call.put(lookups().putLong(register(call)));
    if (lookups.size() >= FULL_FRAME_BYTES) {
      flush();
    }
  }

  void send(CommitCall call, int lane) {
    if (commits != null && commitsLane != lane) {
      flush();
    }
    if (commits == null) {
      commits = new Writer(1024).putByte(Calls.COMMITS).putByte(lane);
      commitsLane = lane;
    }
    call.put(commits.putLong(register(call)));
    commitsUnderWay++;
    if (commits.size() >= FULL_FRAME_BYTES) {
      flush();
    }
  }

  void send(FreshCall call, int lane) {
    if (call.skipPast > 0) {
      link.send(new Writer(16).putByte(Calls.SKIP).putByte(lane).putLong(call.skipPast).finish());
    }
    link.send(new Writer(16).putByte(Calls.FRESH).putByte(lane).putLong(register(call)).finish());
  }

  void send(Poll poll) {
    Writer out = new Writer(16).putByte(Calls.POLL).putLong(register(poll));
    poll.put(out);
    link.send(out.finish());
  }

  void cancel(WatchCall watch) {
    remove(watch);
    lookups().putLong(watch.id).putShort(watch.partition).putByte(Calls.CANCEL);
  }

  /**
   * Tells whether all has been sent. If they may, commits wait a little to share a packet with
   * lookups. They lose little, since a busy lane would have kept them for its next batch anyway.
   */
  boolean endSend(boolean commitsMayWait) {
    if (commitsMayWait && commits != null && lookups == null && sendsMissed++ < MAX_SENDS_MISSED) {
      return false;
    }
    flush();
    return true;
  }

  private void flush() {
    sendsMissed = 0;
    if (lookups != null) {
      link.send(lookups.finish());
      lookups = null;
    }
    if (commits != null) {
      link.send(commits.finish());
      commits = null;
    }
  }

  /** Takes the calls whose time is up. A call that was resent may wait behind a younger one. */
  List<Call> takeOverdue(long nowNanos) {
    List<Call> overdue = new ArrayList<>();
    for (var sent : List.of(calls, reads)) {
      while (!sent.isEmpty() && nowNanos - sent.firstEntry().getValue().deadlineNanos >= 0) {
        overdue.add(remove(sent.firstEntry().getValue()));
      }
    }
    return overdue;
  }

  /** The calls under way go back to the dispatcher, though not inside this call. */
  void close() {
    news = null;
    link.close();
  }

  @Override
  public void onFrame(ByteBuffer frame) {
    silentTicks = 0;
    if (frame.hasRemaining() && frame.get() == Calls.ANSWERS) {
      unansweredTicks = 0;
      if (frame.remaining() >= Long.BYTES
          && reads.get(frame.getLong(frame.position())) instanceof Call first) {
        dispatcher.onReadsAnswered(first.sentNanos);
      }
      while (frame.hasRemaining() && news != null) {
        parse(frame, this::answer).run();
      }
    } else {
      parse(frame, this::news).run();
    }
  }

  @Override
  public void onWritable() {
    dispatcher.retry();
  }

  @Override
  public void onClosed() {
    closed = true;
    news = null;
    List<Call> lost = new ArrayList<>(calls.values());
    lost.addAll(reads.values());
    lost.addAll(watches.values());
    lost.forEach(this::remove);
    dispatcher.onLost(lost);
  }

  /** Only parsing is guarded. What a caller's own code throws is no fault of the node's. */
  private Runnable parse(ByteBuffer frame, Function<ByteBuffer, Runnable> parser) {
    try {
      return parser.apply(frame);
    } catch (IllegalArgumentException | BufferUnderflowException malformed) {
      LOG.warn("Closing the link to the store at {}: {}", link.peer(), malformed.toString());
      return this::close;
    }
  }

  private Runnable news(ByteBuffer frame) {
    if (!(RecordCodec.decode(frame) instanceof Message.News latest)) {
      throw new IllegalArgumentException("malformed input: expected news");
    }
    return () -> {
      boolean changed =
          news == null || disownsLeadership || !news.leaderTerms().equals(latest.leaderTerms());
      if (dispatcher.recognizes(latest, link.peer())) {
        news = latest;
        disownsLeadership = false;
        if (changed) {
          dispatcher.retry();
        }
      }
    };
  }

  private Runnable answer(ByteBuffer in) {
    long id = in.getLong();
    byte answer = in.get();
    Call call = reads.get(id);
    if (call == null) {
      call = calls.get(id);
    }
    if (call == null) {
      call = watches.get(id);
    }
    if (call == null) {
      skip(answer, in);
      return () -> {};
    }
    Call answered = call;
    if (answer == Calls.ELSEWHERE || answer == Calls.BUSY) {
      remove(call);
      return () -> dispatcher.onTurnedAway(this, answered, answer);
    }
    Runnable tell = call.answer(answer, in);
    dispatcher.settle(remove(call));
    return tell;
  }

  /** Passes over the answer to a call that has timed out or been cancelled. */
  private static void skip(byte answer, ByteBuffer in) {
    switch (answer) {
      case Calls.VALUE -> Codec.valueOrNull(in);
      case Calls.VERSION, Calls.COMMITTED -> in.getLong();
      case Calls.ROWS -> {
        Codec.list(in, Codec::row);
        in.get();
      }
      default -> {}
    }
  }

  private Writer lookups() {
    if (lookups == null) {
      lookups = new Writer(1024).putByte(Calls.LOOKUPS);
    }
    return lookups;
  }

  private long register(Call call) {
    call.connection = this;
    call.id = ++lastId;
    call.sentNanos = sendNanos;
    tableOf(call).put(call.id, call);
    return call.id;
  }

  private Map<Long, Call> tableOf(Call call) {
    return call instanceof ReadCall ? reads : call instanceof WatchCall ? watches : calls;
  }

  private Call remove(Call call) {
    tableOf(call).remove(call.id);
    if (call instanceof CommitCall) {
      commitsUnderWay--;
    }
    call.connection = null;
    return call;
  }
}
