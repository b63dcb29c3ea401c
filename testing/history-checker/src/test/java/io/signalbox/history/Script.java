package io.signalbox.history;

import io.signalbox.history.check.Checker;
import io.signalbox.history.check.Verdict;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Frame;
import io.signalbox.wireclient.RecordWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.jute.Record;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.proto.ConnectRequest;
import org.apache.zookeeper.proto.ConnectResponse;
import org.apache.zookeeper.proto.CreateResponse;
import org.apache.zookeeper.proto.ErrorResponse;
import org.apache.zookeeper.proto.GetChildrenResponse;
import org.apache.zookeeper.proto.GetDataResponse;
import org.apache.zookeeper.proto.MultiHeader;
import org.apache.zookeeper.proto.ReplyHeader;
import org.apache.zookeeper.proto.WatcherEvent;

/** Writes a history by hand, frame by frame. Sessions have a timeout of four seconds. */
final class Script {
  static final String SERVER = "server";

  private static final int TIMEOUT_MILLIS = 4_000;
  private static final int CONNECTED = 3;

  final List<Entry> entries = new ArrayList<>();
  private final List<String> outages = new ArrayList<>();
  private long nanos;
  private int connections;
  private int clients;

  /** The Stat of a childless node whose data is one character. */
  static Stat stat(long czxid, long mzxid, int version) {
    return new Stat(czxid, mzxid, 0, 0, version, 0, 0, 0, 1, 0, czxid);
  }

  static Step set(String path, String data) {
    return Step.setData(path, data, Step.ANY_VERSION);
  }

  Peer open() {
    return open(ClientKind.JAVA);
  }

  Peer open(ClientKind kind) {
    return new Peer(++clients, kind, SERVER);
  }

  Peer openAt(String server) {
    return new Peer(++clients, ClientKind.JAVA, server);
  }

  /** Time in which the store is seen to work, at ten zxids a second. */
  void work(int seconds, long firstZxid) {
    work(Duration.ofSeconds(seconds), firstZxid);
  }

  void work(Duration duration, long firstZxid) {
    Peer busy = open();
    for (long zxid = firstZxid; zxid < firstZxid + duration.toMillis() / 100; zxid++) {
      pass(Duration.ofMillis(100));
      busy.create("/busy-" + zxid, null, zxid);
    }
  }

  void pass(Duration duration) {
    nanos += duration.toNanos();
  }

  void beginFault(long maxHoldNanos) {
    beginFault(maxHoldNanos, Reach.EVERYTHING);
  }

  void beginFault(long maxHoldNanos, Reach reach) {
    entries.add(new Entry.FaultBegan(++nanos, "fault", maxHoldNanos, reach));
  }

  void endFault() {
    entries.add(new Entry.FaultEnded(++nanos, "fault"));
  }

  void beginSlowDisks() {
    beginSlowing(Reach.slowDisks(Duration.ofMillis(500)));
  }

  void beginSlowing(Reach reach) {
    entries.add(new Entry.FaultBegan(++nanos, "slow hardware", 0, reach));
  }

  /** Begins an outage of a part of the store, which the checker is told of. */
  void beginOutage(String name) {
    outages.add(name);
    entries.add(new Entry.FaultBegan(++nanos, name, Entry.FaultBegan.UNTIL_IT_ENDS, Reach.STORE));
  }

  void endOutage(String name) {
    entries.add(new Entry.FaultEnded(++nanos, name));
  }

  void undisturbed() {
    entries.add(new Entry.Undisturbed(++nanos));
  }

  void limited() {
    entries.add(new Entry.Limited(++nanos));
  }

  void calm() {
    entries.add(new Entry.Calm(++nanos));
  }

  Verdict verdict() {
    Checker checker = new Checker();
    entries.forEach(checker);
    outages.forEach(checker::noteOutage);
    return checker.verdict();
  }

  /** A client with one session, whose id is the client's number. */
  final class Peer {
    private final int id;
    private final ClientKind kind;
    private final String server;
    private int connection;
    private int lastXid;

    private Peer(int id, ClientKind kind, String server) {
      this.server = server;
      this.id = id;
      this.kind = kind;
      handshake(0, 0, TIMEOUT_MILLIS);
    }

    void reconnect(long lastZxid) {
      handshake(id, lastZxid, TIMEOUT_MILLIS);
    }

    void reconnectIn(Duration wait) {
      sendHandshake(id, 0);
      pass(wait);
      welcome(TIMEOUT_MILLIS);
    }

    /** Asks to resume its session, and gets no answer. */
    void knock() {
      sendHandshake(id, 0);
    }

    void loseConnection(boolean isDropped) {
      entries.add(new Entry.Closed(++nanos, connection, isDropped));
    }

    void isToldExpired() {
      handshake(id, 0, 0);
    }

    int send(Step step) {
      return send(Request.of(step));
    }

    int send(Request request) {
      entries.add(new Entry.Sent(++nanos, connection, Frames.encode(++lastXid, request)));
      return lastXid;
    }

    void answer(int xid, long zxid, Record... body) {
      List<Record> parts = new ArrayList<>(List.of(new ReplyHeader(xid, zxid, 0)));
      parts.addAll(List.of(body));
      receive(parts);
    }

    /** Its machine takes a reply, which it never sees. */
    void missesAnswer(int xid) {
      byte[] frame = Frames.write(List.of(new ReplyHeader(xid, 0, 0)));
      entries.add(new Entry.Lost(++nanos, connection, frame));
    }

    void isRefused(Step step, long zxid, ErrorCode error) {
      refuse(send(step), zxid, error);
    }

    void refuse(int xid, long zxid, ErrorCode error) {
      receive(List.of(new ReplyHeader(xid, zxid, error.code())));
    }

    void multiFails(long zxid, Step first, Step second, ErrorCode error) {
      answer(
          send(Request.multi(List.of(first, second))),
          zxid,
          new MultiHeader(OpCode.ERROR, false, 0),
          new ErrorResponse(0),
          new MultiHeader(OpCode.ERROR, false, error.code()),
          new ErrorResponse(error.code()),
          new MultiHeader(OpCode.ERROR, true, -1));
    }

    void create(String path, String data, long zxid) {
      create(Step.create(path, data, Step.PERSISTENT), path, zxid);
    }

    void create(Step step, String made, long zxid) {
      answer(send(step), zxid, new CreateResponse(made));
    }

    void delete(String path, long zxid) {
      answer(send(Step.delete(path, Step.ANY_VERSION)), zxid);
    }

    void write(String path, String data, Stat stat) {
      answer(send(set(path, data)), stat.getMzxid(), stat);
    }

    void read(String path, long zxid, String data, Stat stat) {
      int xid = send(Step.read(OpCode.GET_DATA, path, false));
      answer(xid, zxid, new GetDataResponse(Frames.bytes(data), stat));
    }

    void miss(String path, long zxid) {
      isRefused(Step.read(OpCode.EXISTS, path, false), zxid, ErrorCode.NO_NODE);
    }

    void watchMissing(String path, long zxid) {
      isRefused(Step.read(OpCode.EXISTS, path, true), zxid, ErrorCode.NO_NODE);
    }

    void list(String path, long zxid, String... names) {
      int xid = send(Step.read(OpCode.GET_CHILDREN, path, false));
      answer(xid, zxid, new GetChildrenResponse(List.of(names)));
    }

    void listWatches(long zxid, String... missingPaths) {
      var list = new Request.WatchList(zxid, List.of(), List.of(missingPaths), List.of());
      answer(send(Request.setWatches(list)), 0);
    }

    /** Sends a read and then a list, which is answered first. */
    void listWatchesPastARead(String path, long zxid, String data, Stat stat) {
      int read = send(Step.read(OpCode.GET_DATA, path, false));
      listWatches(1);
      answer(read, zxid, new GetDataResponse(Frames.bytes(data), stat));
    }

    void logIn(String user) {
      entries.add(
          new Entry.Sent(
              ++nanos, connection, new RecordWriter().request(Frame.AUTH_XID, Frames.logIn(user))));
      answer(Frame.AUTH_XID, 0);
    }

    void reserve(String path, String user, long zxid, int aversion) {
      Stat stat = stat(1, 1, 0);
      stat.setAversion(aversion);
      answer(send(Step.reserve(path, user)), zxid, stat);
    }

    void ping() {
      sendPing();
      answer(Frame.PING_XID, 0);
    }

    void sendPing() {
      entries.add(new Entry.Sent(++nanos, connection, Frames.encode(Frame.PING_XID, Request.PING)));
    }

    void hears(EventType type, String path, long zxid) {
      receive(
          List.of(
              new ReplyHeader(Frame.EVENT_XID, zxid, 0),
              new WatcherEvent(type.code(), CONNECTED, path)));
    }

    private void handshake(long sessionId, long lastZxid, int grantedMillis) {
      sendHandshake(sessionId, lastZxid);
      welcome(grantedMillis);
    }

    private void welcome(int grantedMillis) {
      receive(
          List.of(
              new ConnectResponse(
                  0, grantedMillis, grantedMillis > 0 ? id : 0, new byte[16], false)));
    }

    private void sendHandshake(long sessionId, long lastZxid) {
      connection = connections++;
      var request = new ConnectRequest(0, lastZxid, TIMEOUT_MILLIS, sessionId, new byte[16], false);
      entries.add(new Entry.Opened(++nanos, connection, id, kind, server));
      entries.add(new Entry.Sent(++nanos, connection, Frames.encode(request, true)));
    }

    private void receive(List<? extends Record> parts) {
      entries.add(new Entry.Received(++nanos, connection, Frames.write(parts)));
    }
  }
}
