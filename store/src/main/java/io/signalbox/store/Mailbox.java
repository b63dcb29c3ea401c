package io.signalbox.store;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Compression;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Post;
import io.signalbox.store.protocol.RecordCodec;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One loop's links to the other nodes, made when first needed. It only sends. A link that does not
 * drain is closed with whatever it holds, which bounds memory and is safe because every message
 * between nodes may be lost.
 */
final class Mailbox implements Post {
  private static final Duration RECONNECT_PAUSE = Duration.ofMillis(40);

  /** After this long a new connection beats waiting for TCP, whose retries back off for minutes. */
  private static final Duration MAX_STALL = Duration.ofSeconds(1);

  private final Loop loop;
  private final Network network;
  private final List<Address> addresses;
  private final Message.Hello hello;
  private final Consumer<Message> toSelf;
  private final Route[] routes;

  /** A leader sends the same append to both its followers, and packing it is half of its work. */
  private Message lastMessage;

  private ByteBuffer lastFrame;

  Mailbox(
      Loop loop,
      Network network,
      List<Address> addresses,
      Message.Hello hello,
      Consumer<Message> toSelf) {
    this.loop = loop;
    this.network = network;
    this.addresses = addresses;
    this.hello = hello;
    this.toSelf = toSelf;
    this.routes = new Route[addresses.size()];
  }

  @Override
  public void send(int node, Message message) {
    if (node == hello.node()) {
      toSelf.accept(message);
      return;
    }
    Route route = routes[node];
    if (route == null || (route.closed && hasPassed(route.openedNanos, RECONNECT_PAUSE))) {
      route = new Route(addresses.get(node));
      routes[node] = route;
    }
    route.send(message);
  }

  @Override
  public boolean isWritable(int node) {
    return routes[node] == null || routes[node].closed || routes[node].link.isWritable();
  }

  /** Gives up on old links to nodes that have gone quiet. May be called from any loop. */
  void keepOnly(Set<Integer> audibleNodes) {
    loop.execute(
        () -> {
          for (int node = 0; node < routes.length; node++) {
            Route route = routes[node];
            if (route != null
                && !audibleNodes.contains(node)
                && hasPassed(route.openedNanos, MAX_STALL)) {
              route.link.close();
            }
          }
        });
  }

  private ByteBuffer pack(Message message) {
    if (!message.equals(lastMessage)) {
      lastMessage = message;
      lastFrame = Compression.pack(RecordCodec.encode(message));
    }
    return lastFrame;
  }

  private boolean hasPassed(long sinceNanos, Duration duration) {
    return loop.nowNanos() - sinceNanos >= duration.toNanos();
  }

  private final class Route implements Link.Receiver {
    final long openedNanos = loop.nowNanos();
    final Link link;
    final boolean isLocal;
    long writableNanos = openedNanos;
    boolean closed;

    Route(Address address) {
      isLocal = address.host().equals(addresses.get(hello.node()).host());
      link = network.connect(loop, address, Calls.MAX_FRAME_BYTES, this);
      link.send(RecordCodec.encode(hello));
    }

    void send(Message message) {
      if (link.isWritable()) {
        writableNanos = loop.nowNanos();
      } else if (hasPassed(writableNanos, MAX_STALL)) {
        link.close();
      }
      if (!closed) {
        // A feed is mostly hashes and goes to one node, so packing it costs more than it saves.
        link.send(
            isLocal || message instanceof Message.Feed
                ? RecordCodec.encode(message)
                : pack(message));
      }
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      link.close();
    }

    @Override
    public void onClosed() {
      closed = true;
    }
  }
}
