package io.signalbox.store;

import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.OrderMessage;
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
  private long longestWaitNanos;
  private boolean hasOrderLog;

  Bottleneck(Simulation simulation) {
    this.simulation = simulation;
  }

  void narrow(int node, long newBytesPerSecond) {
    host = SimulatedCluster.host(node);
    bytesPerSecond = newBytesPerSecond;
  }

  /** The order log waits in the queue too, which matters if its entries carry sections. */
  void includeOrderLog() {
    hasOrderLog = true;
  }

  /** Of all that has been sent, whether or not it has come through. */
  long carriedBytes() {
    return carriedBytes;
  }

  /** For which any frame has been in the queue, as a heartbeat behind it would have been. */
  Duration longestWait() {
    return Duration.ofNanos(longestWaitNanos);
  }

  Consumer<ByteBuffer> before(Loop loop, Link link, Consumer<ByteBuffer> sender) {
    return frame -> {
      if (!link.peer().host().equals(host) || !isQueued(Message.CODEC.decode(frame))) {
        sender.accept(frame);
        return;
      }
      carriedBytes += frame.remaining();
      long nowNanos = simulation.nowNanos();
      freeNanos =
          Math.max(freeNanos, nowNanos) + frame.remaining() * 1_000_000_000L / bytesPerSecond;
      longestWaitNanos = Math.max(longestWaitNanos, freeNanos - nowNanos);
      loop.schedule(Duration.ofNanos(freeNanos - nowNanos), () -> sender.accept(frame));
    };
  }

  private boolean isQueued(Message message) {
    return message instanceof Message.ToData
        || (hasOrderLog
            && message instanceof Message.Stamped stamped
            && stamped.message() instanceof OrderMessage.Replicating);
  }
}
