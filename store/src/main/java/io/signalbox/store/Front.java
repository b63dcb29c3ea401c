package io.signalbox.store;

import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Compression;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Message.Hello;
import io.signalbox.store.protocol.RecordCodec;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A loop that owns some of the links that come in to a node, from clients and from peers. A link
 * that sends anything malformed, or comes from another cluster, is closed, and that is all.
 */
final class Front {
  private static final Logger LOG = LoggerFactory.getLogger(Front.class);
  private static final Duration HELLO_TIMEOUT = Duration.ofSeconds(10);

  /** A misconfigured peer connects many times a second. */
  private static final Duration WARNING_PAUSE = Duration.ofSeconds(10);

  private final Loop loop;
  private final StoreNode node;
  private final Hello own;
  private final int nodes;
  private final Set<ClientLink> clients = new LinkedHashSet<>();

  /** Clients that came before the node was ready for them. */
  private final Set<Incoming> early = new LinkedHashSet<>();

  private Parts parts;
  private long round;
  private List<Integer> leaderTerms;
  private long nextWarningNanos;

  Front(Loop loop, StoreNode node, Hello own, int nodes) {
    this.loop = loop;
    this.node = node;
    this.own = own;
    this.nodes = nodes;
    this.nextWarningNanos = loop.nowNanos();
  }

  Loop loop() {
    return loop;
  }

  Link.Receiver accept(Link link) {
    return new Incoming(link);
  }

  /** Tells every client how the node stands. May be called from any loop. */
  void publish(Parts newParts, long newRound, List<Integer> newLeaderTerms) {
    loop.execute(
        () -> {
          parts = newParts;
          round = newRound;
          leaderTerms = newLeaderTerms;
          clients.forEach(client -> client.sendNews(round, leaderTerms));
          early.forEach(Incoming::welcome);
          early.clear();
        });
  }

  private final class Incoming implements Link.Receiver {
    private final Link link;
    private final Loop.Timer helloTimer;
    private Hello hello;
    private ClientLink client;

    Incoming(Link link) {
      this.link = link;
      this.helloTimer = loop.schedule(HELLO_TIMEOUT, link::close);
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      try {
        if (client != null) {
          client.onFrame(frame);
        } else if (hello == null) {
          onHello(RecordCodec.decode(frame));
        } else {
          Codec.require(hello.role() == Message.Role.PEER, "no frame yet");
          onPeerMessage(RecordCodec.decode(Compression.unpack(frame)));
        }
      } catch (IllegalArgumentException | BufferUnderflowException malformed) {
        refuse(malformed.toString());
      }
    }

    @Override
    public void onWritable() {
      if (client != null) {
        client.onWritable();
      }
    }

    @Override
    public void onClosed() {
      helloTimer.cancel();
      early.remove(this);
      if (client != null) {
        clients.remove(client);
        client.onClosed();
      } else if (hello != null && hello.role() == Message.Role.PEER) {
        node.onPeerClosed(this);
      }
    }

    private void onHello(Message message) {
      if (!(message instanceof Hello first) || first.protocol() != Hello.PROTOCOL) {
        refuse("it speaks another protocol");
        return;
      }
      boolean isPeer = first.node() >= 0 && first.node() < nodes && first.node() != own.node();
      if (!first.cluster().equals(own.cluster())
          || (first.role() == Message.Role.PEER
              && !(isPeer && first.shape().equals(own.shape())))) {
        refuse("its configuration differs from that of " + Identity.describe(own));
        return;
      }
      hello = first;
      helloTimer.cancel();
      switch (hello.role()) {
        case PEER -> {}
        case CLIENT -> {
          if (parts == null) {
            early.add(this);
          } else {
            welcome();
          }
        }
        case STATUS -> sendReport();
        case FORCE_REJOIN -> {
          if (parts != null) {
            parts.lanes().values().forEach(lane -> lane.forceRejoin());
          }
          sendReport();
        }
      }
    }

    private void welcome() {
      client = new ClientLink(loop, link, parts);
      clients.add(client);
      client.sendNews(round, leaderTerms);
    }

    private void sendReport() {
      node.report(
          report ->
              loop.execute(
                  () -> {
                    link.send(RecordCodec.encode(report));
                    link.close();
                  }));
    }

    /** A node that does not know its cluster yet needs every report, and nothing else. */
    private void onPeerMessage(Message message) {
      long clusterId = message instanceof Message.Report it ? it.clusterId() : hello.clusterId();
      if (parts != null && clusterId != parts.layout().clusterId()) {
        if (clusterId != 0) {
          refuse("it is a node of another cluster");
        }
      } else if (message instanceof Message.Report report) {
        node.onReport(hello.node(), this, report);
      } else if (parts != null) {
        parts.deliver(hello.node(), message);
      }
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
