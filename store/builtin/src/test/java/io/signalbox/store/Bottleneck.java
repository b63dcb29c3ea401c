package io.signalbox.store;

import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.Message;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * A narrow link to one node, at which all the data that its peers send it waits in one queue. The
 * other messages are small, and have connections of their own.
 */
final class Bottleneck {
  private final Simulation simulation;
  private String host = "";
  private long bytesPerSecond;
  private long freeNanos;
  private long carriedBytes;

  Bottleneck(Simulation simulation) {
    this.simulation = simulation;
  }

  void narrow(int node, long newBytesPerSecond) {
    host = SimulatedCluster.host(node);
    bytesPerSecond = newBytesPerSecond;
  }

  /** Of all that has been sent, whether or not it has come through. */
  long carriedBytes() {
    return carriedBytes;
  }

  Consumer<ByteBuffer> before(Loop loop, Link link, Consumer<ByteBuffer> sender) {
    return frame -> {
      if (!link.peer().host().equals(host)
          || !(Message.CODEC.decode(frame) instanceof Message.ToData)) {
        sender.accept(frame);
        return;
      }
      carriedBytes += frame.remaining();
      long nowNanos = simulation.nowNanos();
      freeNanos =
          Math.max(freeNanos, nowNanos) + frame.remaining() * 1_000_000_000L / bytesPerSecond;
      loop.schedule(Duration.ofNanos(freeNanos - nowNanos), () -> sender.accept(frame));
    };
  }
}
