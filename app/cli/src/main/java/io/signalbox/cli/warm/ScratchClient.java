package io.signalbox.cli.warm;

import static io.signalbox.protocol.Request.ANY_VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.protocol.Frames;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.Jute;
import io.signalbox.protocol.OpCode;
import io.signalbox.protocol.Request;
import io.signalbox.protocol.RequestWriter;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import org.apache.jute.Record;
import org.apache.zookeeper.proto.ConnectRequest;
import org.apache.zookeeper.proto.RequestHeader;
import org.apache.zookeeper.proto.SetWatches;

/**
 * A client of a scratch cluster, which does a little of all that ZooKeeper's recipes do: state,
 * locks, discovery, queues, pings, moving to another server, and dying. The compiler leaves out
 * what it has not seen happen, so variety counts for more here than a true mix.
 */
public final class ScratchClient {
  private static final int PERSISTENT = 0;
  private static final int EPHEMERAL = 1;
  private static final int SEQUENTIAL = 2;
  private static final int STATE_NODES = 2_000;
  private static final int PARENTS = 100;
  private static final int MAX_DATA_BYTES = 1 << 10;
  private static final int SURGE_BYTES = 2 << 10;
  private static final int SURGE_CALLS = 100;
  private static final long SURGE_INTERVAL_NANOS = Duration.ofMillis(700).toNanos();

  private final Crowd crowd;
  private final int number;
  private final SplittableRandom random;
  private final byte[] password = new byte[Handshake.PASSWORD_BYTES];
  private long sessionId;
  private long lastZxid;
  private long lastSurge;
  private String watched = "/";

  /**
   * What the clients share.
   *
   * @param successes counts the requests that were answered without an error
   */
  public record Crowd(Loop loop, Network network, List<Address> servers, LongAdder successes) {
    /** They go on until their loop ends. */
    public void start(int clients) {
      for (int number = 0; number < clients; number++) {
        loop.execute(new ScratchClient(this, number)::connect);
      }
    }
  }

  private ScratchClient(Crowd crowd, int number) {
    this.crowd = crowd;
    this.number = number;
    this.random = new SplittableRandom(number);
  }

  private void connect() {
    int timeoutMillis = number % 4 == 0 ? 1_000 : 18_000;
    new Visit().send(new ConnectRequest(0, lastZxid, timeoutMillis, sessionId, password, false));
  }

  private boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  /** A few are far busier than the rest. */
  private int skewed(int bound) {
    return random.nextInt(oneIn(8) ? 2 : bound);
  }

  private static String parent(String kind, int index) {
    return "/warm-up/" + kind + "/group-" + index % PARENTS;
  }

  private String stateNode() {
    int index = skewed(STATE_NODES);
    return parent("state", index) + "/node-" + index;
  }

  private byte[] data() {
    return new byte[random.nextInt(oneIn(16) ? MAX_DATA_BYTES : 200)];
  }

  private Request.Create create(String path, int flags) {
    var form = oneIn(2) ? Request.Create.Form.PLAIN : Request.Create.Form.WITH_STAT;
    return new Request.Create(
        path, oneIn(4) ? new byte[0] : data(), Request.OPEN_ACL, flags, form, 0);
  }

  private Request.SetData set() {
    return new Request.SetData(stateNode(), data(), oneIn(4) ? random.nextInt(8) : ANY_VERSION);
  }

  private Request anyRequest() {
    String service = parent("services", skewed(PARENTS));
    return switch (random.nextInt(oneIn(16) ? 20 : 14)) {
      case 0, 1, 2, 3, 4 -> set();
      case 5, 6, 7, 8 -> new Request.GetData(stateNode(), false);
      case 9 -> new Request.Exists(stateNode(), false);
      case 10 -> {
        watched = oneIn(8) ? stateNode() : watched;
        yield new Request.GetData(watched, true);
      }
      case 11 -> create(parent("locks", skewed(PARENTS)) + "/lock-", EPHEMERAL + SEQUENTIAL);
      case 12 -> new Request.GetChildren(parent("services", number), true, oneIn(2));
      case 13 ->
          new Request.Multi(List.of(new Request.Check(stateNode(), ANY_VERSION), set(), set()));
      case 14, 15 -> create(service + "/member-" + number + "-", EPHEMERAL);
      case 16 -> create(service + "/item-", SEQUENTIAL);
      case 17 -> new Request.Delete(stateNode(), ANY_VERSION);
      case 18 -> oneIn(2) ? new Request.Sync(service) : new Request.GetAcl(service);
      default ->
          number % 32 == 0
              ? new Request.AddWatch(parent("state", number + 2), number % 64 == 0)
              : new Request.Exists(service + "/absent", true);
    };
  }

  /** One connection. */
  private final class Visit implements Link.Receiver {
    private final Queue<Request> awaited = new ArrayDeque<>();
    private final Link link =
        crowd.network.connect(
            crowd.loop, crowd.servers.get(random.nextInt(crowd.servers.size())), 1 << 20, this);
    private boolean isWelcome;
    private int xid;

    void send(Record... records) {
      link.send(ByteBuffer.wrap(Jute.bytes(records)));
    }

    private void ask(Request request) {
      ByteBuffer frame = ByteBuffer.allocate(3 * MAX_DATA_BYTES).putInt(++xid);
      RequestWriter.write(request, frame);
      awaited.add(request);
      link.send(frame.flip());
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      if (!isWelcome) {
        onWelcome(frame);
        return;
      }
      int answered = frame.getInt();
      if (answered == Frames.EVENT_XID || answered == Frames.PING_XID) {
        return;
      }
      lastZxid = Math.max(lastZxid, frame.getLong());
      if (frame.getInt() == 0) {
        crowd.successes.increment();
        onSuccess(awaited.remove(), frame);
      } else if (awaited.remove() instanceof Request.GetData missing) {
        ask(create(missing.path(), PERSISTENT));
      }
      if (awaited.isEmpty()) {
        crowd.loop.schedule(Duration.ofMillis(oneIn(4) ? 0 : random.nextInt(80)), this::goOn);
      }
    }

    private void onWelcome(ByteBuffer frame) {
      isWelcome = true;
      sessionId = frame.position(frame.position() + 2 * Integer.BYTES).getLong();
      frame.position(frame.position() + Integer.BYTES).get(password);
      List<String> none = List.of();
      send(
          new RequestHeader(++xid, OpCode.SET_WATCHES),
          new SetWatches(lastZxid, List.of(watched), none, none));
      awaited.add(new Request.Ping());
      if (lastZxid == 0 && number < PARENTS) {
        ask(create("/warm-up", PERSISTENT));
        for (String kind : List.of("state", "locks", "services")) {
          ask(create("/warm-up/" + kind, PERSISTENT));
          ask(create(parent(kind, number), PERSISTENT));
        }
      }
      ask(create(parent("services", random.nextInt(PARENTS)) + "/" + sessionId, EPHEMERAL));
    }

    /** A node whose name was given with a last hyphen is deleted again at once. */
    private void onSuccess(Request request, ByteBuffer body) {
      if (request instanceof Request.Create create && create.path().endsWith("-")) {
        byte[] name = new byte[body.getInt()];
        body.get(name);
        String path = new String(name, UTF_8);
        ask(new Request.GetChildren(path.substring(0, path.lastIndexOf('/')), false, oneIn(2)));
        if (oneIn(4)) {
          ask(new Request.Exists(path, true));
        }
        ask(new Request.Delete(path, ANY_VERSION));
      } else if (request instanceof Request.Close) {
        sessionId = 0;
        link.close();
      }
    }

    private void goOn() {
      if (oneIn(100)) {
        sessionId = oneIn(3) ? 0 : sessionId;
        link.close();
      } else if (oneIn(800)) {
        awaited.add(new Request.Close());
        send(new RequestHeader(++xid, OpCode.CLOSE_SESSION));
      } else {
        if (oneIn(20)) {
          send(new RequestHeader(Frames.PING_XID, OpCode.PING));
        }
        for (int calls = oneIn(32) ? 4 : 1; calls > 0; calls--) {
          ask(anyRequest());
        }
        if (number % 32 == 1 && crowd.loop.nowNanos() / SURGE_INTERVAL_NANOS != lastSurge) {
          surge();
        }
      }
    }

    /** Together these make a backlog, of writes and of reads in turn. */
    private void surge() {
      lastSurge = crowd.loop.nowNanos() / SURGE_INTERVAL_NANOS;
      String path = parent("state", number) + "/large-" + number;
      ask(new Request.GetData(path, false));
      for (int calls = 0; calls < SURGE_CALLS; calls++) {
        ask(
            lastSurge % 2 == 0
                ? new Request.SetData(path, new byte[SURGE_BYTES], ANY_VERSION)
                : new Request.GetData(path, false));
      }
    }

    @Override
    public void onClosed() {
      crowd.loop.schedule(Duration.ofMillis(20), ScratchClient.this::connect);
    }
  }
}
