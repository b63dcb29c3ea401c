package io.signalbox.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.ClientConnection;
import io.signalbox.wireclient.Frame;
import io.signalbox.wireclient.Op;
import io.signalbox.wireclient.RecordReader;
import io.signalbox.wireclient.RecordWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.zookeeper.proto.ConnectRequest;
import org.apache.zookeeper.proto.ConnectResponse;
import org.apache.zookeeper.proto.SetWatches;
import org.apache.zookeeper.proto.SetWatches2;
import org.apache.zookeeper.proto.WatcherEvent;

/**
 * A client with three watches that lists them as a stock library does, and records what it hears.
 * They are on a node's data, on a missing node, and on a node's children.
 */
final class ModelWatcher {
  static final int TIMEOUT_MILLIS = 6000;

  /** Stands for the 128 kB at which clients cut their lists. */
  static final int PIECE_BYTES = 1000;

  /** See journal/decisions/watches/where-a-list-of-watches-ends.md. */
  enum Library {
    JAVA(1, false),
    C(1 << 30, false),
    C_3_4(1 << 30, true),
    KAZOO(1, false),
    GO(1, true),
    NODE(0, true);

    private final int firstXid;
    private final boolean hasShortHandshake;

    Library(int firstXid, boolean hasShortHandshake) {
      this.firstXid = firstXid;
      this.hasShortHandshake = hasShortHandshake;
    }

    boolean mayListLate() {
      return this == GO || this == NODE;
    }

    boolean isC() {
      return this == C || this == C_3_4;
    }
  }

  /** With long paths, Java and Go cut a list of three watches after the second. */
  record Kind(
      Library library, boolean hasLongPaths, boolean readsFirst, boolean isLastPersistent) {}

  sealed interface Heard {}

  record Welcome() implements Heard {}

  record Answer(long zxid) implements Heard {}

  record Event(int watch, EventType type, long zxid) implements Heard {}

  final Kind kind;
  final List<String> paths = new ArrayList<>();
  final List<Heard> heard = new ArrayList<>();

  /** It ignores any further frames of this connection, as if they were lost on the way. */
  int framesToRead;

  private final Rig rig;
  private final List<Integer> held = new ArrayList<>(List.of(0, 1, 2));
  private final Deque<Op> unsent = new ArrayDeque<>();
  private final List<Integer> unanswered = new ArrayList<>();
  private ClientConnection connection;
  private boolean isUp;
  private long session;
  private byte[] password = new byte[16];
  private long lastZxid;
  private int xids;

  /** Go's second piece waits for the answer to its first. A break just then leaves it over. */
  private Op furtherPiece;

  private int firstPieceXid;
  private Op leftOver;

  ModelWatcher(Rig rig, Kind kind, int number) {
    this.rig = rig;
    this.kind = kind;
    this.xids = kind.library.firstXid;
    for (int watch : held) {
      int length = !kind.hasLongPaths || watch == 2 ? 60 : kind.library == Library.JAVA ? 500 : 480;
      paths.add(("/%0" + (length - 1) + "d").formatted(10 * number + watch));
    }
  }

  boolean isPersistent(int watch) {
    return watch == 2 && kind.isLastPersistent;
  }

  boolean isUp() {
    return isUp;
  }

  boolean isAnswered() {
    return isUp && unsent.isEmpty() && unanswered.isEmpty();
  }

  void connect(int server) {
    framesToRead = Integer.MAX_VALUE;
    unanswered.clear();
    unsent.clear();
    furtherPiece = null;
    connection =
        new ClientConnection(
            receiver ->
                rig.network
                    .host("client" + paths.getFirst().hashCode())
                    .connect(rig.clientLoop, Rig.address(server), Integer.MAX_VALUE, receiver),
            new RecordWriter(),
            new ConnectRequest(0, lastZxid, TIMEOUT_MILLIS, session, password, false),
            !kind.library.hasShortHandshake,
            new Listener());
  }

  void cut() {
    rig.network.reset(connection.link());
    connection = null;
    isUp = false;
    if (kind.library == Library.KAZOO) {
      held.clear();
    }
  }

  void watch() {
    send(Client.get(paths.get(0), true));
    send(Client.exists(paths.get(1), true));
    send(isPersistent(2) ? Client.addWatch(paths.get(2), false) : Client.list(paths.get(2), true));
  }

  void read() {
    send(Client.exists("/", false));
  }

  /** Queues its list and one read, in its library's order. */
  void makeList() {
    boolean isCut = kind.hasLongPaths && held.size() == 3;
    if (leftOver != null) {
      unsent.add(leftOver);
      leftOver = null;
    }
    if (isCut && kind.library == Library.JAVA) {
      unsent.addAll(List.of(piece(held.subList(2, 3)), piece(held.subList(0, 2))));
    } else if (isCut && kind.library == Library.GO) {
      unsent.add(piece(held.subList(0, 2)));
      furtherPiece = piece(held.subList(2, 3));
    } else if (!held.isEmpty()) {
      unsent.add(piece(held));
    }
    firstPieceXid = xids + unsent.size() - (kind.readsFirst ? 0 : 1);
    if (kind.readsFirst) {
      unsent.addFirst(Client.exists("/", false));
    } else {
      unsent.addLast(Client.exists("/", false));
    }
  }

  void sendQueued(int most) {
    for (int i = 0; i < most && !unsent.isEmpty(); i++) {
      send(unsent.remove());
    }
  }

  private Op piece(List<Integer> watches) {
    List<List<String>> named =
        List.of(0, 1, 2).stream()
            .map(it -> watches.contains(it) ? List.of(paths.get(it)) : List.<String>of())
            .toList();
    return watches.contains(2) && isPersistent(2)
        ? new Op(
            OpCode.SET_WATCHES2,
            new SetWatches2(
                lastZxid, named.get(0), named.get(1), List.of(), named.get(2), List.of()))
        : new Op(
            OpCode.SET_WATCHES, new SetWatches(lastZxid, named.get(0), named.get(1), named.get(2)));
  }

  private void send(Op op) {
    int xid = OpCode.isWatchList(op.code()) && !kind.library.mayListLate() ? -8 : xids++;
    unanswered.add(xid);
    connection.send(xid, op);
  }

  private final class Listener implements ClientConnection.Listener {
    private ClientConnection own;

    @Override
    public void onHandshake(ConnectResponse response) {
      assertThat(response.getTimeOut()).as("its session lives").isPositive();
      own = connection;
      isUp = true;
      session = response.getSessionId();
      password = response.getPasswd();
      heard.add(new Welcome());
      pingSoon();
    }

    private void pingSoon() {
      rig.clientLoop.schedule(
          Duration.ofMillis(TIMEOUT_MILLIS / 3),
          () -> {
            if (own == connection) {
              boolean owesList = !unsent.isEmpty() && !kind.library.mayListLate();
              if (!owesList && (!kind.library.isC() || unanswered.isEmpty())) {
                own.ping();
              }
              pingSoon();
            }
          });
    }

    @Override
    public void onFrame(Frame frame) {
      if (own != connection || frame.xid() == Client.PING_XID || framesToRead == 0) {
        return;
      }
      framesToRead--;
      if (frame.xid() == -1) {
        WatcherEvent event = new RecordReader().next(frame.body(), new WatcherEvent());
        int watch = paths.indexOf(event.getPath());
        heard.add(new Event(watch, EventType.ofCode(event.getType()), frame.zxid()));
        held.removeIf(it -> it == watch && !isPersistent(it));
        return;
      }
      int place = unanswered.indexOf(frame.xid());
      assertThat(place)
          .as("only Go bears a reply out of turn")
          .isBetween(0, kind.library == Library.GO ? 9 : 0);
      unanswered.remove(/* index */ place);
      heard.add(new Answer(frame.zxid()));
      lastZxid = kind.library.isC() && frame.xid() == -8 ? lastZxid : frame.zxid();
      if (furtherPiece != null && frame.xid() == firstPieceXid) {
        if (framesToRead == 0) {
          leftOver = furtherPiece;
        } else {
          send(furtherPiece);
        }
        furtherPiece = null;
      }
    }

    @Override
    public void onClosed() {
      isUp &= own != connection;
    }
  }
}
