package io.signalbox.system.security;

import static org.apache.zookeeper.CreateMode.EPHEMERAL;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.clients.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.URIParameter;
import javax.security.auth.login.Configuration;
import org.apache.zookeeper.KeeperException.SessionClosedRequireAuthException;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Stock clients on a cluster that requires a login, and has no certificates. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LoginRequiredTest {
  private static final String JAAS =
      """
      Server { DigestLoginModule required user_sam="secret"; };
      Sam { org.apache.zookeeper.server.auth.DigestLoginModule required
        username="sam" password="secret"; };
      """;

  private static final String KAZOO =
      """
      import sys
      from kazoo.client import KazooClient
      login = {"mechanism": "DIGEST-MD5", "username": "sam", "password": "secret"}
      member = KazooClient(sys.argv[1], sasl_options=login)
      member.start()
      print("member:", member.create("/kazoo", ephemeral=True))
      stranger = KazooClient(sys.argv[1])
      stranger.start()
      try:
          print("stranger read", stranger.get_async("/kazoo").get(timeout=5))
      except Exception as refusal:
          print("stranger:", repr(refusal))
      """;

  private LocalCluster cluster;

  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    Path jaas = Files.writeString(directory.resolve("jaas.conf"), JAAS);
    Configuration.setConfiguration(
        Configuration.getInstance("JavaLoginConfig", new URIParameter(jaas.toUri())));
    cluster = LocalCluster.up(directory, 1, 1, "auth.jaas-file=" + jaas, "auth.require-login=true");
  }

  @AfterAll
  void stop() {
    Configuration.setConfiguration(null);
    cluster.close();
  }

  @Test
  void aJavaClientKeepsItsSessionAndItsWatchThroughARestart() throws Exception {
    Visit sam = new Visit(cluster.server(1), Visit.sasl("Sam"));
    sam.await(KeeperState.SaslAuthenticated);
    sam.client.create("/sam", null, OPEN_ACL_UNSAFE, EPHEMERAL);
    sam.client.exists("/sam", true);

    cluster.kill("server-1");
    cluster.start("server-1");
    sam.await(KeeperState.Disconnected).await(KeeperState.SaslAuthenticated);
    sam.client.setData("/sam", new byte[1], -1);

    assertThat(sam.nextEvent()).isEqualTo("NodeDataChanged /sam");
    sam.client.close();
  }

  @Test
  void aJavaClientWithoutALoginGetsZooKeepersException() throws Exception {
    Visit stranger = new Visit(cluster.server(1), Visit.plain()).as("any:password");

    assertThatThrownBy(() -> stranger.client.getChildren("/", false))
        .isInstanceOf(SessionClosedRequireAuthException.class);
    stranger.client.close();
  }

  @Test
  void kazooIsServedOnlyWithALogin() throws Exception {
    Programs.needKazoo();
    Programs.need("python3-pure-sasl", "/usr/lib/python3/dist-packages/puresasl");

    String output = Programs.run(Programs.command(Programs.PYTHON, "-c", KAZOO, cluster.server(1)));

    assertThat(output).contains("member: /kazoo", "stranger: ").doesNotContain("stranger read");
  }

  @Test
  void aServerThatNobodyCouldLogInToDoesNotStart() {
    var result = Launcher.run("dev", "--set", "auth.require-login=true");

    assertThat(result.status()).isOne();
    assertThat(result.output()).contains("cannot take effect without auth.jaas-file");
  }
}
