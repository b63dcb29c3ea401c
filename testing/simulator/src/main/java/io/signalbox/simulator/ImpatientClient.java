package io.signalbox.simulator;

import io.signalbox.history.Frames;
import io.signalbox.history.Reply;
import io.signalbox.history.Request;
import io.signalbox.history.Step;
import io.signalbox.protocol.OpCode;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.wireclient.ClientConnection;
import io.signalbox.wireclient.Frame;
import io.signalbox.wireclient.RecordWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.apache.zookeeper.proto.ConnectRequest;
import org.apache.zookeeper.proto.ConnectResponse;

/**
 * A client that sends a write behind each handshake, as the Java client does on its Netty socket.
 * When a server is slow to answer it moves on, and its close is lost. It writes rising numbers to a
 * node of its own, so it checks <i>ordered</i> by itself: it must never read a lower number than
 * one that was acknowledged.
 */
final class ImpatientClient {
  private static final String PATH = "/impatient";

  /** Longer than the network ever delays one frame behind another. */
  private static final Duration PATIENCE = Duration.ofMillis(800);

  private final World world;
  private final Loop loop;
  private final List<Address> servers;
  private final Consumer<String> violations;
  private long session;
  private byte[] password = new byte[16];
  private long lastZxid;
  private long written;
  private long acknowledged;
  private boolean stopped;
  private Attempt current;

  ImpatientClient(World world, List<Address> servers, Consumer<String> violations) {
    this.world = world;
    this.loop = world.simulation().newProcess().newLoop();
    this.servers = servers;
    this.violations = violations;
    loop.execute(this::moveOn);
  }

  void stop() {
    stopped = true;
  }

  private void moveOn() {
    if (current != null && !current.welcomed && !current.closed && !current.pending.isEmpty()) {
      world.counters().count("clients: handshakes abandoned with a write behind them");
    } else if (current != null) {
      current.connection.close();
    }
    current = stopped ? null : new Attempt(world.dice().among(servers));
    if (!stopped) {
      loop.schedule(PATIENCE, this::moveOn);
    }
  }

  private final class Attempt implements ClientConnection.Listener {
    private final ClientConnection connection;
    private final Deque<Request> pending = new ArrayDeque<>();
    private boolean welcomed;
    private boolean closed;
    private int xids;

    Attempt(Address server) {
      var handshake = new ConnectRequest(0, lastZxid, Integer.MAX_VALUE, session, password, false);
      connection =
          new ClientConnection(
              own ->
                  world
                      .network()
                      .host(Cluster.CLIENTS)
                      .connect(loop, server, Frames.MAX_BYTES, own),
              new RecordWriter(),
              handshake,
              true,
              this);
      if (session != 0) {
        readAndWrite();
      }
    }

    private void readAndWrite() {
      send(Step.read(OpCode.GET_DATA, PATH, false));
      send(Step.setData(PATH, Long.toString(++written), Step.ANY_VERSION));
    }

    private void send(Step step) {
      pending.add(Request.of(step));
      connection.send(++xids, Frames.op(pending.getLast()));
    }

    @Override
    public void onFrame(Frame frame) {
      if (this != current) {
        closeSoon();
        return;
      }
      Request request = pending.remove();
      onReply(request.steps().getFirst(), Frames.reply(request, frame));
    }

    /** Its machine answers with a reset, by when the server has begun to serve it. */
    private void closeSoon() {
      loop.schedule(PATIENCE, connection::close);
    }

    @Override
    public void onHandshake(ConnectResponse welcome) {
      if (this != current) {
        closeSoon();
        return;
      }
      welcomed = true;
      session = welcome.getTimeOut() > 0 ? welcome.getSessionId() : 0;
      password = welcome.getPasswd();
      if (session != 0 && pending.isEmpty()) {
        send(Step.create(PATH, "0", Step.PERSISTENT));
        readAndWrite();
      }
    }

    private void onReply(Step step, Reply reply) {
      lastZxid = Math.max(lastZxid, reply.zxid());
      if (reply.isOk() && step.op() == OpCode.SET_DATA) {
        acknowledged = Long.parseLong(step.data());
      } else if (reply.isOk()
          && step.op() == OpCode.GET_DATA
          && Long.parseLong(reply.first().data()) < acknowledged) {
        violations.accept(
            "a client that writes behind its handshakes read %s after %d was acknowledged"
                .formatted(reply.first().data(), acknowledged));
      }
    }

    @Override
    public void onClosed() {
      closed = true;
    }
  }
}
