package io.signalbox.system.security;

import static io.signalbox.wireclient.RawClient.PATIENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;

/** A session of the stock Java client, and what its default watcher has heard. */
final class Visit {
  final ZooKeeper client;
  private final BlockingQueue<KeeperState> states = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  Visit(String servers, ZKClientConfig settings) throws IOException {
    client = new ZooKeeper(servers, 40_000, this::hear, settings);
  }

  static ZKClientConfig plain() {
    return new ZKClientConfig();
  }

  /**
   * As docs/operate/security.md tells users to. With no directory of its own it shows no
   * certificate.
   */
  static ZKClientConfig tls(Path authority, Path own) {
    var settings = new ZKClientConfig();
    settings.setProperty("zookeeper.client.secure", "true");
    settings.setProperty(
        "zookeeper.clientCnxnSocket", "org.apache.zookeeper.ClientCnxnSocketNetty");
    settings.setProperty("zookeeper.ssl.trustStore.location", authority.toString());
    settings.setProperty("zookeeper.ssl.trustStore.type", "PEM");
    if (own != null) {
      settings.setProperty(
          "zookeeper.ssl.keyStore.location", own.resolve("keystore.pem").toString());
    }
    return settings;
  }

  static ZKClientConfig sasl(String jaasSection) {
    var settings = new ZKClientConfig();
    settings.setProperty("zookeeper.sasl.clientconfig", jaasSection);
    settings.setProperty("zookeeper.fips-mode", "false");
    return settings;
  }

  Visit as(String userAndPassword) {
    client.addAuthInfo("digest", userAndPassword.getBytes(UTF_8));
    return this;
  }

  Visit await(KeeperState wanted) throws InterruptedException {
    for (KeeperState state = next(states); state != wanted; state = next(states)) {
      assertThat(state).as("the state before " + wanted).isEqualTo(KeeperState.SyncConnected);
    }
    return this;
  }

  String nextEvent() throws InterruptedException {
    return next(events);
  }

  List<String> ids() throws InterruptedException {
    return client.whoAmI().stream().map(id -> id.getAuthScheme() + ":" + id.getUser()).toList();
  }

  private void hear(WatchedEvent event) {
    if (event.getType() == EventType.None) {
      states.add(event.getState());
    } else {
      events.add(event.getType() + " " + event.getPath());
    }
  }

  private static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T next = queue.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS);
    if (next == null) {
      throw new AssertionError("the client heard nothing more");
    }
    return next;
  }
}
