package io.signalbox.netty;

import io.netty.channel.Channel;
import io.signalbox.runtime.Loop;
import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds one port's sockets that have yet to send a frame, and so under TLS to prove who they are.
 * The address with the most of them loses its oldest, so a flood pushes out only its own. It runs
 * on the loop that accepts.
 */
final class Strangers {
  private static final Logger LOG = LoggerFactory.getLogger(Strangers.class);

  /** Other loops do the closing. While they are this far behind, the port accepts nothing. */
  private static final int MAX_CLOSING = 16;

  private final Loop loop;
  private final Channel port;
  private final IntSupplier maxSockets;
  private final LogRateLimiter logLimiter = new LogRateLimiter();

  /** Oldest first, each with what closes it. */
  private final Map<InetAddress, SequencedMap<Channel, Runnable>> waiting = new LinkedHashMap<>();

  private int count;
  private int closing;

  Strangers(Loop loop, Channel port, IntSupplier maxSockets) {
    this.loop = loop;
    this.port = port;
    this.maxSockets = maxSockets;
  }

  /** Counts the socket until it closes, or until the result is run, which any loop may do. */
  Runnable add(Channel socket, InetAddress from, Runnable close) {
    waiting.computeIfAbsent(from, _ -> new LinkedHashMap<>()).put(socket, close);
    count++;
    Runnable forget = () -> loop.execute(() -> remove(socket, from));
    socket.closeFuture().addListener(_ -> forget.run());
    for (int max = maxSockets.getAsInt(); count > max; ) {
      evict();
    }
    return forget;
  }

  private void evict() {
    var most =
        Collections.max(waiting.entrySet(), Comparator.comparingInt(it -> it.getValue().size()));
    InetAddress from = most.getKey();
    Map.Entry<Channel, Runnable> oldest = most.getValue().firstEntry();
    if (logLimiter.isDue()) {
      LOG.warn(
          "Closing connections from {} to {}, where {} have yet to say who they are",
          from.getHostAddress(),
          port.localAddress(),
          count);
    }
    remove(oldest.getKey(), from);
    addClosing(1);
    oldest.getKey().closeFuture().addListener(_ -> loop.execute(() -> addClosing(-1)));
    oldest.getValue().run();
  }

  private void addClosing(int change) {
    closing += change;
    port.config().setAutoRead(closing < MAX_CLOSING);
  }

  private void remove(Channel socket, InetAddress from) {
    Map<Channel, Runnable> sockets = waiting.get(from);
    if (sockets != null && sockets.remove(socket) != null) {
      count--;
      if (sockets.isEmpty()) {
        waiting.remove(from);
      }
    }
  }
}
