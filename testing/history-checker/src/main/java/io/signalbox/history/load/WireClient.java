package io.signalbox.history.load;

import static java.util.stream.Collectors.toCollection;

import io.signalbox.history.ClientKind;
import io.signalbox.history.Event;
import io.signalbox.history.Frames;
import io.signalbox.history.PersistentWatch;
import io.signalbox.history.Reply;
import io.signalbox.history.Request;
import io.signalbox.history.Step;
import io.signalbox.history.Watch;
import io.signalbox.protocol.OpCode;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.wireclient.ClientConnection;
import io.signalbox.wireclient.Frame;
import io.signalbox.wireclient.RecordWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.zookeeper.proto.ConnectRequest;
import org.apache.zookeeper.proto.ConnectResponse;

/**
 * A session that pings, gives up and reconnects as the Java, kazoo, Go or Node.js client does.
 * Unlike the Java client it never declares itself expired, so the history always has the server's
 * word.
 */
public final class WireClient implements Client {
  private static final int MAX_BACKOFF_MILLIS = 500;
  private static final int TICKS_PER_TIMEOUT = 12;

  /** The frame of a piece of a watch list, but for its paths and its persistent watches. */
  private static final int PIECE_HEAD_BYTES = 28;

  private static final int MAX_LIST_DELAY_MILLIS = 10;

  /** One in so many of the lists that go among other requests is held up for longer. */
  private static final int LISTS_PER_STALL = 8;

  /** Go waits for the answer to its handshake so many times as long as for any other frame. */
  private static final int GO_HANDSHAKE_PATIENCE = 10;

  private final Loop loop;
  private final Network network;
  private final List<Address> servers;
  private final int listPieceBytes;
  private final ClientKind kind;
  private final RandomGenerator random;
  private final Owner owner;

  /** Each watch, and whether its node was there when it was set. */
  private final SequencedMap<Watch, Boolean> watches = new LinkedHashMap<>();

  private final Set<PersistentWatch> persistent = new LinkedHashSet<>();
  private Duration timeout;
  private long sessionId;
  private byte[] password = new byte[16];
  private long lastZxid;
  private long lastListZxid;
  private boolean listsBackwards;
  private int serverIndex;
  private int nextXid;
  private Attempt attempt;
  private boolean dozing;
  private boolean ended;
  private boolean isClickHouse;
  private boolean hasFlags;

  /** Starts to connect in a later task. */
  public WireClient(
      Loop loop, Network network, Load load, ClientKind kind, RandomGenerator random, Owner owner) {
    this.loop = loop;
    this.network = network;
    this.kind = kind;
    this.random = random;
    this.owner = owner;
    nextXid = kind == ClientKind.NODE ? 0 : 1;
    servers = load.servers();
    listPieceBytes = kind == ClientKind.NODE ? Integer.MAX_VALUE : load.listPieceBytes();
    timeout = load.sessionTimeout();
    serverIndex = random.nextInt(servers.size());
    loop.execute(this::connect);
    loop.execute(this::tick);
  }

  /** Takes over a session in place of opening one. Call it in the task that made this client. */
  public void adopt(long sessionId, byte[] password) {
    this.sessionId = sessionId;
    this.password = password;
  }

  /** Begins its session as ClickHouse does. Call it in the task that made this client. */
  WireClient likeClickHouse() {
    isClickHouse = true;
    return this;
  }

  /** Whether it has been told that its server is a Keeper. */
  boolean hasFlags() {
    return hasFlags;
  }

  /** Unlike ClickHouse it resumes its session, and is then taken for any other client. */
  boolean hasKeepersMultiRead() {
    return hasFlags && attempt != null && attempt.isFirst;
  }

  /** While it dozes it neither pings nor gives up, as if its process were paused. */
  void setDozing(boolean dozing) {
    this.dozing = dozing;
    if (attempt != null) {
      attempt.lastReceivedNanos = loop.nowNanos();
    }
  }

  /** Lasts for this connection only, so the next one must not be taken for that user. */
  void logIn(String user) {
    if (attempt != null && attempt.welcomed && !attempt.loggedIn) {
      attempt.loggedIn = true;
      attempt.connection.send(Frame.AUTH_XID, Frames.logIn(user));
    }
  }

  @Override
  public void send(Request request, Consumer<Reply> onReply) {
    if (attempt == null || !(attempt.welcomed || attempt.isEager)) {
      loop.execute(() -> onReply.accept(Reply.LOST));
    } else {
      attempt.send(nextXid++, request, onReply);
    }
  }

  private void connect() {
    serverIndex = (serverIndex + 1) % servers.size();
    attempt = new Attempt();
    if (attempt.isEager) {
      attempt.begin();
    }
  }

  private void tick() {
    if (ended) {
      return;
    }
    if (attempt != null && !dozing) {
      attempt.keepAlive();
    }
    loop.schedule(timeout.dividedBy(TICKS_PER_TIMEOUT), this::tick);
  }

  private Deque<Request> watchListPieces() {
    Pieces pieces = new Pieces();
    // Go's order is new each time. That matters only between two lists with the same zxid.
    listsBackwards = kind == ClientKind.GO && lastZxid == lastListZxid && !listsBackwards;
    lastListZxid = lastZxid;
    Map<Watch, Boolean> ordered = listsBackwards ? watches.reversed() : watches;
    ordered.forEach(
        (watch, exists) -> {
          Request.WatchList list = pieces.withRoomFor(watch.path());
          (watch.onChildren() ? list.children() : exists ? list.data() : list.exist())
              .add(watch.path());
        });
    persistent.forEach(watch -> pieces.withRoomFor(watch.path()).persistent().add(watch));
    if (kind != ClientKind.GO) {
      // Java puts each piece at the head of its queue.
      Collections.reverse(pieces.lists);
    }
    pieces.endAsAtFullSize();
    return pieces.lists.stream().map(Request::setWatches).collect(toCollection(ArrayDeque::new));
  }

  /** Go cuts before a frame would pass the limit, and Java once its paths have reached it. */
  private final class Pieces {
    private final List<Request.WatchList> lists = new ArrayList<>();
    private int bytes;

    Request.WatchList withRoomFor(String path) {
      boolean isGo = kind == ClientKind.GO;
      int more = path.length() + (isGo ? Integer.BYTES : 0);
      if (lists.isEmpty() || (isGo ? bytes + more > listPieceBytes : bytes >= listPieceBytes)) {
        lists.add(newList());
        bytes = isGo ? PIECE_HEAD_BYTES : 0;
      }
      bytes += more;
      return lists.getLast();
    }

    /**
     * A list that ends just where a piece is full must be waited for until some pings. At 128 kB
     * about one long list in 3,000 does, but at a shrunken size a good part of all lists would.
     */
    void endAsAtFullSize() {
      if (listPieceBytes < Load.STOCK_PIECE_BYTES && !lists.isEmpty()) {
        int frameBytes = kind == ClientKind.GO ? bytes : PIECE_HEAD_BYTES + 2 * bytes;
        if (frameBytes > listPieceBytes / 2 || (kind != ClientKind.GO && lists.size() > 1)) {
          lists.add(newList());
        }
      }
    }
  }

  private Request.WatchList newList() {
    return new Request.WatchList(
        lastZxid, new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  private record Pending(int xid, Request request, Consumer<Reply> onReply) {}

  /** One connection. */
  private final class Attempt implements ClientConnection.Listener {
    private final Deque<Pending> pending = new ArrayDeque<>();
    private final ClientConnection connection;
    private final boolean isEager = kind == ClientKind.NETTY && sessionId != 0;
    private final boolean isFirst = sessionId == 0;
    private boolean welcomed;
    private boolean loggedIn;
    private boolean awaitingPong;
    private boolean arePingsBehindList;
    private long lastSentNanos = loop.nowNanos();
    private long lastReceivedNanos = loop.nowNanos();
    private long lastPingNanos = loop.nowNanos();

    Attempt() {
      connection =
          new ClientConnection(
              own -> network.connect(loop, servers.get(serverIndex), Frames.MAX_BYTES, own),
              new RecordWriter(),
              new ConnectRequest(
                  0, lastZxid, (int) timeout.toMillis(), sessionId, password, isClickHouse),
              !kind.listsLate(),
              this);
    }

    void send(int xid, Request request, Consumer<Reply> onReply) {
      pending.add(new Pending(xid, request, onReply));
      connection.send(xid, Frames.op(request));
      lastSentNanos = loop.nowNanos();
    }

    void keepAlive() {
      long nowNanos = loop.nowNanos();
      long thirdNanos = timeout.toNanos() / 3;
      long idleSinceNanos =
          switch (kind) {
            case GO -> lastPingNanos;
            case NODE -> Math.max(lastSentNanos, lastReceivedNanos);
            default -> lastSentNanos;
          };
      boolean isPingDue = nowNanos - idleSinceNanos >= thirdNanos && !arePingsBehindList;
      long patience = kind == ClientKind.GO && !welcomed ? GO_HANDSHAKE_PATIENCE : 1;
      if ((kind != ClientKind.NODE && nowNanos - lastReceivedNanos >= patience * 2 * thirdNanos)
          || (kind == ClientKind.KAZOO && isPingDue && awaitingPong)) {
        connection.close();
      } else if (welcomed && isPingDue) {
        connection.ping();
        awaitingPong = true;
        lastPingNanos = nowNanos;
        lastSentNanos = nowNanos;
      }
    }

    @Override
    public void onFrame(Frame frame) {
      lastReceivedNanos = loop.nowNanos();
      if (frame.xid() == Frame.EVENT_XID) {
        Event event = Frames.event(frame);
        if (watches.keySet().removeAll(Watch.firedBy(event))) {
          owner.onEvent(event);
        }
      } else if (frame.xid() == Frame.PING_XID) {
        awaitingPong = false;
      } else if (frame.xid() == Frame.AUTH_XID) {
        return;
      } else {
        // Go matches replies by their xids, and the others by their order.
        pending.stream()
            .limit(kind == ClientKind.GO ? Long.MAX_VALUE : 1)
            .filter(call -> call.xid() == frame.xid())
            .findFirst()
            .ifPresentOrElse(call -> onReply(call, frame), connection::close);
      }
    }

    @Override
    public void onClosed() {
      attempt = null;
      if (kind == ClientKind.KAZOO) {
        watches.clear();
      }
      owner.onDisconnected();
      pending.forEach(call -> call.onReply().accept(Reply.LOST));
      if (ended) {
        owner.onEnded();
      } else {
        loop.schedule(
            Duration.ofMillis(random.nextInt(MAX_BACKOFF_MILLIS)), WireClient.this::connect);
      }
    }

    @Override
    public void onHandshake(ConnectResponse welcome) {
      lastReceivedNanos = loop.nowNanos();
      if (welcome.getTimeOut() <= 0) {
        ended = true;
        connection.close();
        return;
      }
      welcomed = true;
      // Go starts its timer for pings only now.
      lastPingNanos = loop.nowNanos();
      sessionId = welcome.getSessionId();
      password = welcome.getPasswd();
      timeout = Duration.ofMillis(welcome.getTimeOut());
      if (!isEager) {
        begin();
      }
    }

    void begin() {
      if (isClickHouse && isFirst) {
        Step probe = Step.read(OpCode.GET_DATA, Frames.KEEPER_FLAGS, false);
        send(nextXid++, Request.of(probe), reply -> hasFlags = reply.isOk());
      }
      Deque<Request> pieces = watchListPieces();
      if (kind.listsLate()) {
        sendAmongOtherRequests(pieces);
      } else {
        pieces.forEach(piece -> send(Frame.SET_WATCHES_XID, piece, _ -> {}));
      }
      owner.onConnected();
    }

    private void sendAmongOtherRequests(Deque<Request> pieces) {
      boolean stalls = !pieces.isEmpty() && random.nextInt(LISTS_PER_STALL) == 0;
      // Either the queue that also holds the pings is slow, or only Go's goroutine for the list.
      arePingsBehindList = stalls && (kind == ClientKind.NODE || random.nextBoolean());
      int stallMillis = (int) timeout.toMillis() * (arePingsBehindList ? 3 : 1) / 2;
      loop.schedule(
          Duration.ofMillis(random.nextInt(stalls ? stallMillis : MAX_LIST_DELAY_MILLIS)),
          () -> {
            if (attempt == this && !pieces.isEmpty()) {
              arePingsBehindList = false;
              send(nextXid++, pieces.remove(), _ -> sendAmongOtherRequests(pieces));
            }
          });
    }

    private void onReply(Pending call, Frame frame) {
      pending.remove(call);
      Reply reply = Frames.reply(call.request(), frame);
      if (reply.zxid() > 0) {
        lastZxid = reply.zxid();
      }
      Watch.setBy(call.request(), reply)
          .ifPresent(watch -> watches.put(watch, Watch.errorOfWatcher(call.request(), reply) == 0));
      PersistentWatch.update(persistent, call.request(), reply);
      if (call.request().op() == OpCode.CLOSE_SESSION && reply.isOk()) {
        ended = true;
        connection.close();
      }
      call.onReply().accept(reply);
    }
  }
}
