package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Eventually;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.NeedsFoundationDb;
import io.signalbox.system.PortBlock;
import io.signalbox.system.cli.PlacedShards.Shard;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** FoundationDB goes on committing while the only holders of some shards are down. */
@NeedsFoundationDb
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
class FoundationDbPartialOutageTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final int HOLDERS = 40;
  private static final List<String> SERVERS = List.of("server-1", "server-2");

  /** Each list of shards has a storage process of its own. */
  enum Outage {
    SESSIONS_AND_FEEDS(
        List.of(List.of(new Shard("s", "t")), List.of(new Shard("z", "{"), new Shard("~z", "~{")))),
    AN_EIGHTH_OF_THE_SESSIONS(List.of(List.of(new Shard("s2", "s3")))),
    /** A busy log is split into shards, and the key by which it wakes its readers may be apart. */
    THE_END_OF_A_LOG_THAT_ALL_SERVERS_TAIL(List.of(List.of(new Shard("~w\0l", "~w\0m")))),
    /** So is a slice of the heartbeats, whose first key is then apart from most of its sessions. */
    THE_INSIDES_OF_HEARTBEAT_SLICES(
        List.of(
            IntStream.range(0, 8)
                .mapToObj(slice -> new Shard("x" + slice + "\0a\1", "x" + slice + "\0b"))
                .toList()));

    private final List<List<Shard>> shards;

    Outage(List<List<Shard>> shards) {
      this.shards = shards;
    }
  }

  @TempDir Path directory;
  private final List<LockHolder> holders = new ArrayList<>();

  @ParameterizedTest
  @EnumSource
  void noLiveSessionExpiresAndNoServerIsReady(Outage outage) throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        var store = new PlacedShards(directory.resolve("store"), ports.first())) {
      store.place(outage.shards);
      String option = "--foundationdb=" + store.cluster().clusterFile();
      try (var cluster = LocalCluster.up(directory.resolve("servers"), 0, 2, option)) {
        check(store, cluster);
      } finally {
        for (LockHolder holder : holders) {
          holder.die();
        }
      }
    }
  }

  @Test
  void aServerIsNotReadyUntilANodeThatItWasAskedForCanBeRead() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        var store = new PlacedShards(directory.resolve("store"), ports.first())) {
      store.place(List.of(List.of(new Shard("n/far", "n/fas"))));
      String option = "--foundationdb=" + store.cluster().clusterFile();
      try (var cluster = LocalCluster.up(directory.resolve("servers"), 0, 1, option);
          ZooKeeper client = Clients.connect(cluster.connectString())) {
        Probes probes = new Probes(cluster);
        store.killHolders();

        client.exists("/far", false, (_, _, _, _) -> {}, null);

        Eventually.holds(
            () ->
                assertThat(probes.get("server-1", "/ready").body())
                    .contains("a part of the store is out"));
        store.startHolders();
        Eventually.holds(
            () -> assertThat(probes.get("server-1", "/ready").statusCode()).isEqualTo(200));
      }
    }
  }

  private void check(PlacedShards store, LocalCluster cluster) throws Exception {
    Probes probes = new Probes(cluster);
    Clients.create(cluster.connectString(), "/locks");
    List<InetSocketAddress> servers = List.of(cluster.address(1), cluster.address(2));
    for (int i = 0; i < HOLDERS; i++) {
      holders.add(new LockHolder(servers, i % 2, "/locks/" + i, TIMEOUT));
    }
    var dead = new LockHolder(servers, 0, "/locks/dead", TIMEOUT);

    store.killHolders();
    dead.die();
    List<Integer> readiness = new ArrayList<>();
    for (int timeouts = 0; timeouts < 3; timeouts++) {
      Thread.sleep(TIMEOUT);
      assertThat(store.cluster().command("writemode on; set other 1")).contains("Committed");
      readiness.addAll(readiness(probes));
    }
    store.startHolders();
    long backNanos = System.nanoTime();

    Eventually.holds(
        () ->
            assertThat(holders)
                .allMatch(holder -> holder.wasToldExpired() || holder.wasAnsweredAfter(backNanos)));
    assertThat(holders).filteredOn(LockHolder::wasToldExpired).size().as("expired").isZero();
    assertThat(readiness).as("/ready during the outage").containsOnly(503);
    Eventually.holds(() -> assertThat(readiness(probes)).containsOnly(200));
    try (ZooKeeper client = Clients.connect(cluster.connectString())) {
      Eventually.holds(() -> assertThat(client.exists("/locks/dead", false)).isNull());
      assertThat(client.getChildren("/locks", false)).hasSize(HOLDERS);
    }
  }

  private static List<Integer> readiness(Probes probes) throws Exception {
    List<Integer> codes = new ArrayList<>();
    for (String server : SERVERS) {
      codes.add(probes.get(server, "/ready").statusCode());
    }
    return codes;
  }
}
