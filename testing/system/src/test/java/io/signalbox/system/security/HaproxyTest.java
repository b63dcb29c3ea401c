package io.signalbox.system.security;

import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.PortBlock;
import io.signalbox.system.clients.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.KeeperException.ConnectionLossException;
import org.apache.zookeeper.KeeperException.NoAuthException;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooDefs.Perms;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The stock client behind HAProxy, which connects from 127.0.0.2. The client cannot choose its own
 * address, so each of HAProxy's ports gives it another.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HaproxyTest {
  private static final String SETTINGS =
      """
      defaults
        mode tcp
        timeout connect 5s
        timeout client 60s
        timeout server 60s
      """;

  private static final String PORT =
      """
      listen port-%s
        bind 127.0.0.1:%<s
        tcp-request connection set-src %s
        server one %s source 127.0.0.2 %s
      """;

  private final PortBlock ports = PortBlock.reserve();
  private final List<Visit> visits = new ArrayList<>();
  private LocalCluster cluster;
  private Path certificates;
  private Process balancer;

  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    Path haproxy = Programs.find("haproxy");
    cluster =
        LocalCluster.up(
            directory,
            1,
            1,
            "--tls",
            "server.allow-plaintext=true",
            "server.require-certificate=false",
            "server.max-connections-per-address=3",
            "server.proxy-protocol-from=10.0.0.0/24, 127.0.0.2");
    certificates = directory.resolve("tls");
    String settings =
        SETTINGS
            + port(0, "src", "send-proxy check")
            + port(1, "ipv4(192.0.2.1)", "send-proxy")
            + port(2, "ipv4(192.0.2.2)", "send-proxy-v2 proxy-v2-options crc32c check")
            + port(3, "ipv6(2001:db8::3)", "send-proxy-v2")
            + port(4, "ipv4(192.0.2.4)", "send-proxy-v2")
            + port(5, "ipv4(192.0.2.5)", "send-proxy-v2")
            + port(6, "src", "");
    Path file = Files.writeString(directory.resolve("haproxy.cfg"), settings);
    balancer =
        Programs.command(haproxy, "-db", "-n", 100, "-f", file)
            .redirectOutput(directory.resolve("haproxy.log").toFile())
            .start();
  }

  private String port(int number, String source, String options) {
    return PORT.formatted(ports.first() + number, source, cluster.server(1), options);
  }

  @AfterEach
  void leave() throws InterruptedException {
    for (Visit visit : visits) {
      visit.client.close();
    }
    visits.clear();
  }

  @AfterAll
  void stop() {
    if (balancer != null) {
      balancer.destroyForcibly();
    }
    if (cluster != null) {
      cluster.close();
    }
    ports.close();
  }

  @ParameterizedTest
  @CsvSource({"0, 127.0.0.1", "1, 192.0.2.1", "2, 192.0.2.2", "3, 2001:db8:0:0:0:0:0:3"})
  void aServerSeesTheClientsAddressWithAndWithoutTls(int port, String address) throws Exception {
    assertThat(served(port, Visit.plain()).ids()).containsExactly("ip:" + address);
    assertThat(served(port, Visit.tls(certificates.resolve("client-local/ca.crt"), null)).ids())
        .containsExactly("ip:" + address);
  }

  @Test
  void anAclTellsClientsApart() throws Exception {
    Visit named = served(1, Visit.plain());
    Visit other = served(2, Visit.plain());
    var acl = new ArrayList<>(List.of(new ACL(Perms.ALL, new Id("ip", "192.0.2.1"))));
    named.client.create("/mine", new byte[500_000], acl, PERSISTENT);

    assertThat(named.client.getData("/mine", false, null)).hasSize(500_000);
    assertThatThrownBy(() -> other.client.getData("/mine", false, null))
        .isInstanceOf(NoAuthException.class);
  }

  @Test
  void eachClientHasItsOwnLimitOnConnections() throws Exception {
    for (int i = 0; i < 3; i++) {
      served(4, Visit.plain());
    }
    served(1, Visit.plain());

    assertIsTurnedAway(visit(4, Visit.plain()));
    visits.getFirst().client.close();
    visits.getLast().await(KeeperState.SyncConnected);
  }

  @Test
  void aBanHitsOneClientAndNotTheBalancer() throws Exception {
    Visit banned = served(5, Visit.plain());
    Visit other = served(1, Visit.plain());

    Launcher.run("ban", "--dir", cluster.directory(), "--address=192.0.2.5", "--for=1h").orThrow();

    banned.await(KeeperState.Disconnected);
    assertIsTurnedAway(banned);
    assertThat(other.client.exists("/", false)).isNotNull();
  }

  @Test
  void aBalancerThatSendsNoHeaderIsRefusedAndNamedInTheLog() throws Exception {
    Visit visit = visit(6, Visit.plain());

    assertIsTurnedAway(visit);
    Eventually.holds(
        () ->
            assertThat(cluster.log("server-1"))
                .contains("from 127.0.0.2, which is in server.proxy-protocol-from"));
  }

  private static void assertIsTurnedAway(Visit visit) {
    assertThatThrownBy(() -> visit.client.exists("/", false))
        .isInstanceOf(ConnectionLossException.class);
  }

  private Visit served(int port, ZKClientConfig settings) throws Exception {
    return visit(port, settings).await(KeeperState.SyncConnected);
  }

  private Visit visit(int port, ZKClientConfig settings) throws Exception {
    visits.add(new Visit("127.0.0.1:" + (ports.first() + port), settings));
    return visits.getLast();
  }
}
