package io.signalbox.history.load;

import io.signalbox.history.ClientKind;
import io.signalbox.history.Event;
import io.signalbox.history.Frames;
import io.signalbox.history.PersistentWatch;
import io.signalbox.history.Reply;
import io.signalbox.history.Request;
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
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.zookeeper.proto.ConnectRequest;
import org.apache.zookeeper.proto.ConnectResponse;

/**
 * A session that pings, gives up and reconnects as the Java, kazoo or Go client does. Unlike the
 * Java client it never declares itself expired, so the history always has the server's word.
 */
public final class WireClient implements Client {
  private static final int MAX_BACKOFF_MILLIS = 500;
  private static final int TICKS_PER_TIMEOUT = 12;

  /** Real clients split a watch list at 128 KiB. Small pieces reach the same code more often. */
  public static final int SHORT_PIECE_CHARACTERS = 100;

  private static final List<Integer> PIECE_CHARACTERS =
      List.of(128 * 1024, 128 * 1024, SHORT_PIECE_CHARACTERS);

  private static final int MAX_GO_LIST_DELAY_MILLIS = 10;

  private final Loop loop;
  private final Network network;
  private final List<Address> servers;
  private final ClientKind kind;
  private final RandomGenerator random;
  private final Owner owner;

  /** Each watch, and whether its node was there when it was set. */
  private final Map<Watch, Boolean> watches = new LinkedHashMap<>();

  private final Set<PersistentWatch> persistent = new LinkedHashSet<>();
  private Duration timeout;
  private long sessionId;
  private byte[] password = new byte[16];
  private long lastZxid;
  private int serverIndex;
  private int nextXid = 1;
  private Attempt attempt;
  private boolean dozing;
  private boolean ended;

  /** Starts to connect in a later task. */
  public WireClient(
      Loop loop, Network network, Load load, ClientKind kind, RandomGenerator random, Owner owner) {
    this.loop = loop;
    this.network = network;
    this.kind = kind;
    this.random = random;
    this.owner = owner;
    servers = load.servers();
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
    int budget = PIECE_CHARACTERS.get(random.nextInt(PIECE_CHARACTERS.size()));
    Deque<Request> pieces = new ArrayDeque<>();
    int characters = budget;
    for (Map.Entry<Watch, Boolean> entry : watches.entrySet()) {
      if (characters >= budget) {
        characters = 0;
        pieces.addFirst(Request.setWatches(newList()));
      }
      Watch watch = entry.getKey();
      Request.WatchList list = pieces.getFirst().watches();
      (watch.onChildren() ? list.children() : entry.getValue() ? list.data() : list.exist())
          .add(watch.path());
      characters += watch.path().length();
    }
    for (PersistentWatch watch : persistent) {
      Request.WatchList list = characters >= budget ? newList() : pieces.removeFirst().watches();
      characters = (characters >= budget ? 0 : characters) + watch.path().length();
      list.persistent().add(watch);
      pieces.addFirst(Request.setWatches(list));
    }
    return pieces;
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
    private boolean welcomed;
    private boolean loggedIn;
    private boolean awaitingPong;
    private long lastSentNanos = loop.nowNanos();
    private long lastReceivedNanos = loop.nowNanos();
    private long lastPingNanos = loop.nowNanos();

    Attempt() {
      connection =
          new ClientConnection(
              own -> network.connect(loop, servers.get(serverIndex), Frames.MAX_BYTES, own),
              new RecordWriter(),
              new ConnectRequest(0, lastZxid, (int) timeout.toMillis(), sessionId, password, false),
              kind != ClientKind.GO,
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
      boolean isPingDue =
          nowNanos - (kind == ClientKind.GO ? lastPingNanos : lastSentNanos) >= thirdNanos;
      if (nowNanos - lastReceivedNanos >= 2 * thirdNanos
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
      } else if (pending.isEmpty() || pending.peek().xid() != frame.xid()) {
        connection.close();
      } else {
        onReply(pending.remove(), frame);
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
      Deque<Request> pieces = watchListPieces();
      if (kind == ClientKind.GO) {
        sendAmongOtherRequests(pieces);
      } else {
        pieces.forEach(piece -> send(Frame.SET_WATCHES_XID, piece, _ -> {}));
      }
      owner.onConnected();
    }

    private void sendAmongOtherRequests(Deque<Request> pieces) {
      loop.schedule(
          Duration.ofMillis(random.nextInt(MAX_GO_LIST_DELAY_MILLIS)),
          () -> {
            if (attempt == this && !pieces.isEmpty()) {
              send(nextXid++, pieces.remove(), _ -> sendAmongOtherRequests(pieces));
            }
          });
    }

    private void onReply(Pending call, Frame frame) {
      Reply reply = Frames.reply(call.request(), frame);
      if (reply.zxid() > 0) {
        lastZxid = reply.zxid();
      }
      Watch.setBy(call.request(), reply).ifPresent(watch -> watches.put(watch, reply.isOk()));
      PersistentWatch.update(persistent, call.request(), reply);
      if (call.request().op() == OpCode.CLOSE_SESSION && reply.isOk()) {
        ended = true;
        connection.close();
      }
      call.onReply().accept(reply);
    }
  }
}
