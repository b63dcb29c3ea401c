package io.signalbox.simulator;

import io.signalbox.history.Frames;
import io.signalbox.history.PersistentWatch;
import io.signalbox.history.Reach;
import io.signalbox.history.Request;
import io.signalbox.history.Step;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.zookeeper.proto.ConnectRequest;

/**
 * Strangers that keep adding a persistent watch above the clients' nodes and closing their session,
 * faster than a cleanup can commit. They are in no history: they only must not starve anybody.
 */
final class WatchChurn {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  /** Longer than it takes a watch to come and go. */
  private static final Duration CLEANUP_TIME = Duration.ofMillis(150);

  private final World world;
  private final Loop loop;
  private final List<ServerMachine> servers;
  private boolean churning;
  private int strangers;

  WatchChurn(World world, List<ServerMachine> servers) {
    this.world = world;
    this.loop = world.simulation().newProcess().newLoop();
    this.servers = servers;
  }

  void begin(Episodes episodes) {
    if (!churning) {
      setChurning(true);
      loop.execute(this::sendStranger);
      Duration duration = world.dice().millis(8000, 16_000);
      episodes.begin(
          "watch churn", "", Reach.NOTHING, 0, duration, Duration.ZERO, () -> setChurning(false));
    }
  }

  private void setChurning(boolean on) {
    churning = on;
    // A built-in store's table of conflicts is shrunk so far that it may abort all that takes so
    // long.
    boolean slow = on && world.shape().storeNodes() == 0;
    servers.forEach(server -> server.cleanupTime = slow ? CLEANUP_TIME : Duration.ZERO);
  }

  private void sendStranger() {
    if (churning) {
      String path = strangers++ % 2 == 0 ? "/" : Run.ROOT;
      new Stranger(world.dice().among(servers).address(), new PersistentWatch(path, true));
      loop.schedule(INTERVAL, this::sendStranger);
    }
  }

  private final class Stranger implements Link.Receiver {
    private final Link link;

    Stranger(Address server, PersistentWatch watch) {
      link = world.network().host(Cluster.CLIENTS).connect(loop, server, Frames.MAX_BYTES, this);
      send(Frames.encode(new ConnectRequest(0, 0, 1000, 0, new byte[16], false), true));
      send(Frames.encode(1, Request.of(Step.addWatch(watch))));
      send(Frames.encode(2, Request.CLOSE));
    }

    private void send(byte[] frame) {
      link.send(ByteBuffer.wrap(frame));
    }

    @Override
    public void onFrame(ByteBuffer frame) {}

    @Override
    public void onClosed() {}
  }
}
