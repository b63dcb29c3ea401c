package io.signalbox.bench.net;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Loops, and a network on which they can only connect. One thread makes the loops. */
public final class LeanRuntime implements Network, AutoCloseable {
  private final List<LeanLoop> loops = new ArrayList<>();
  private final InetSocketAddress local;

  /** Its sockets are bound to that address, if there is one. */
  public LeanRuntime(Optional<String> source) {
    local = source.map(host -> new InetSocketAddress(host, 0)).orElse(null);
  }

  public static boolean isAvailable() throws IOException {
    return Poller.isAvailable();
  }

  /** Starts a loop, whose turns are at least a beat apart unless it is behind. */
  public Loop newLoop(String name, Duration beat) {
    try {
      loops.add(new LeanLoop(name, beat));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    loops.getLast().start();
    return loops.getLast();
  }

  @Override
  public Link connect(Loop loop, Address address, int maxFrameBytes, Link.Receiver receiver) {
    LeanLink link = new LeanLink((LeanLoop) loop, address, maxFrameBytes, receiver);
    link.connect(local);
    return link;
  }

  @Override
  public Listener listen(Address address, int maxFrameBytes, List<Acceptor> acceptors) {
    throw new UnsupportedOperationException("the generator only connects");
  }

  @Override
  public void close() {
    try {
      for (LeanLoop loop : loops) {
        loop.stop();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
