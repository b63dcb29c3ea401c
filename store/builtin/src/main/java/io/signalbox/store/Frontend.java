package io.signalbox.store;

import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Release;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.order.OrderNode;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Message;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A loop of a store node that owns some of the links that come in to a node, from clients, peers
 * and operators. A link that sends anything malformed, or comes from another cluster, is closed,
 * with no other effect.
 */
final class Frontend {
  private static final Logger LOG = LoggerFactory.getLogger(Frontend.class);

  private static final Duration HELLO_TIMEOUT = Duration.ofSeconds(10);

  /** A misconfigured peer connects many times a second. */
  private static final Duration WARNING_PAUSE = Duration.ofSeconds(10);

  private final Loop loop;
  private final ClientLink.Shared shared;
  private final Control control;
  private final String cluster;
  private final RandomGenerator random;
  private final Set<ClientLink> clients = new LinkedHashSet<>();

  /** Clients that came before the node was ready for them. */
  private final Set<Incoming> early = new LinkedHashSet<>();

  private Optional<Published> published = Optional.empty();
  private long nextWarningNanos;
  private volatile int workingClients;

  /** The node's control loop, which takes calls from any loop. */
  interface Control {
    void onGossip(Object link, int node, Message.Gossip message);

    void onPeerClosed(Object link);

    /** A client has called that has none of this release's formats. */
    void onOutdatedClient(Release release);

    /** Calls back on the control loop with each answer, of which the last is the status. */
    void onOperator(Message.FromOperator request, Consumer<Message> done);
  }

  private record Published(NodeComponents components, Layout layout, ByteBuffer news) {}

  Frontend(
      Loop loop,
      Control control,
      StoreSettings settings,
      BundleBudget budget,
      RandomGenerator random) {
    this.loop = loop;
    this.control = control;
    this.cluster = settings.cluster();
    this.shared = new ClientLink.Shared(settings.tuning(), budget);
    this.random = random;
    this.nextWarningNanos = loop.nowNanos();
  }

  Loop loop() {
    return loop;
  }

  /** How many clients' links worked at the last news. Any loop may ask. */
  int workingClients() {
    return workingClients;
  }

  Link.Receiver accept(Link link) {
    return new Incoming(link);
  }

  /**
   * Tells every client how the node stands, once in a tick and seldom besides. May be called from
   * any loop.
   */
  void publish(
      NodeComponents components, Layout layout, Message.News news, Optional<Message.Gap> gap) {
    loop.execute(
        () -> {
          boolean isNewLayout = published.filter(it -> it.layout == layout).isEmpty();
          published = Optional.of(new Published(components, layout, news.encode()));
          clients.forEach(client -> tell(client, isNewLayout));
          gap.map(Message::encode).ifPresent(it -> clients.forEach(client -> client.write(it)));
          clients.forEach(ClientLink::tick);
          workingClients = (int) clients.stream().filter(ClientLink::isWorking).count();
          if (isReady()) {
            early.forEach(Incoming::welcome);
            early.clear();
          }
        });
  }

  /**
   * Clients are shown no format that this release does not write: they take it for an older node's.
   */
  private boolean isReady() {
    return published.filter(it -> !it.layout.awaitsMigration()).isPresent();
  }

  private void tell(ClientLink client, boolean withLayout) {
    Published now = published.orElseThrow();
    if (withLayout) {
      long id = random.nextLong(1, Long.MAX_VALUE);
      client.write(
          new Message.Welcome(now.components.clusterId(), now.components.self(), id, now.layout)
              .encode());
    }
    client.write(now.news);
  }

  private final class Incoming implements Link.Receiver {
    private final Link link;
    private final Loop.Timer helloTimer;
    private Optional<Message.Hello> hello = Optional.empty();
    private Optional<ClientLink> client = Optional.empty();
    private boolean carriesOrderLog;

    Incoming(Link link) {
      this.link = link;
      this.helloTimer = loop.schedule(HELLO_TIMEOUT, link::close);
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      try {
        if (client.isPresent()) {
          client.get().onFrame(frame);
        } else if (hello.isEmpty()) {
          onHello(Message.CODEC.decode(frame));
        } else if (hello.get().role() == Message.Role.OPERATOR) {
          onOperator(Message.CODEC.decode(frame));
        } else {
          Codec.require(hello.get().role() == Message.Role.PEER, "no frame yet");
          onPeerMessage(hello.get(), Message.CODEC.decode(frame));
        }
      } catch (IllegalArgumentException | BufferUnderflowException malformed) {
        refuse(malformed.toString());
      }
    }

    @Override
    public void onWritable() {
      client.ifPresent(ClientLink::onWritable);
    }

    @Override
    public void onClosed() {
      helloTimer.cancel();
      early.remove(this);
      client.ifPresent(
          it -> {
            clients.remove(it);
            it.onClosed();
          });
      if (carriesOrderLog) {
        published.orElseThrow().components.order().onLinkClosed(hello.orElseThrow().node());
      } else if (hello.filter(it -> it.role() == Message.Role.PEER).isPresent()) {
        control.onPeerClosed(this);
      }
    }

    private void onHello(Message message) {
      Codec.require(message instanceof Message.Hello, "a hello");
      Message.Hello first = (Message.Hello) message;
      int oldest = Release.CURRENT.oldestFormat();
      // A node that has opened its logs has begun to migrate them.
      int format = published.map(it -> Math.max(it.layout.format(), oldest)).orElse(0);
      if (!first.cluster().equals(cluster)) {
        refuse("it is configured for another cluster than '" + cluster + "'");
      } else if (first.release().newestFormat() < format) {
        // A release that is too new must see that for itself: this node's layout may be stale.
        long clusterId = published.orElseThrow().components.clusterId();
        link.send(new Message.Incompatible(clusterId, format).encode());
        refuse(first.release().objectionTo("the store", format).orElseThrow());
      } else if (first.role() == Message.Role.CLIENT && first.release().newestFormat() < oldest) {
        control.onOutdatedClient(first.release());
        link.close();
      } else {
        hello = Optional.of(first);
        if (first.role() != Message.Role.OPERATOR) {
          helloTimer.cancel();
        }
        if (first.role() == Message.Role.CLIENT) {
          if (isReady()) {
            welcome();
          } else {
            early.add(this);
          }
        }
      }
    }

    private void welcome() {
      client = Optional.of(new ClientLink(loop, shared, link, published.orElseThrow().components));
      clients.add(client.get());
      tell(client.get(), true);
    }

    private void onOperator(Message message) {
      Codec.require(message instanceof Message.FromOperator, "an operator's request");
      link.setReading(false);
      control.onOperator(
          (Message.FromOperator) message,
          answer ->
              loop.execute(
                  () -> {
                    link.send(answer.encode());
                    if (answer instanceof Message.Status) {
                      link.close();
                    }
                  }));
    }

    /** A node that does not know its store yet needs every report, and nothing else. */
    private void onPeerMessage(Message.Hello sender, Message message) {
      Optional<NodeComponents> parts = published.map(Published::components);
      if (message instanceof Message.Gossip gossip) {
        boolean isOwn = parts.filter(it -> it.clusterId() == sender.clusterId()).isPresent();
        control.onGossip(this, isOwn ? sender.node() : Member.NO_ID, gossip);
      } else if (parts.filter(it -> it.clusterId() != sender.clusterId()).isPresent()) {
        refuse("it is a node of another cluster");
      } else if (published.filter(it -> it.layout.members().size() == 1).isPresent()) {
        // It may be running from an old disk, whose log must not meet the store's: see Identity.
        refuse("this node knows of no other member");
      } else if (message instanceof Message.Stamped stamped) {
        orderNodeFor(sender).ifPresent(it -> it.receive(sender.node(), stamped));
      } else {
        Codec.require(message instanceof Message.ToData, "a message between nodes");
        parts.ifPresent(it -> it.data().receive(sender.node(), (Message.ToData) message));
      }
    }

    private Optional<OrderNode> orderNodeFor(Message.Hello sender) {
      Optional<NodeComponents> parts = published.map(Published::components);
      Codec.require(
          sender.node() >= 0 && parts.filter(it -> it.self() == sender.node()).isEmpty(), "a peer");
      carriesOrderLog = parts.isPresent();
      return parts.map(NodeComponents::order);
    }

    private void refuse(String reason) {
      link.close();
      if (loop.nowNanos() - nextWarningNanos >= 0) {
        nextWarningNanos = loop.nowNanos() + WARNING_PAUSE.toNanos();
        LOG.warn("Closing the link from {}: {}", link.peer(), reason);
      }
    }
  }
}
