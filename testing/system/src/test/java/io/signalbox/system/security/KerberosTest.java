package io.signalbox.system.security;

import static org.apache.zookeeper.CreateMode.EPHEMERAL;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.system.PortBlock;
import io.signalbox.system.Transcript;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.URIParameter;
import java.util.ArrayList;
import java.util.List;
import javax.security.auth.login.Configuration;
import org.apache.kerby.kerberos.kerb.server.KdcConfigKey;
import org.apache.kerby.kerberos.kerb.server.SimpleKdcServer;
import org.apache.zookeeper.KeeperException.NoAuthException;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooDefs.Perms;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The stock Java client logs in with tickets from a real KDC, Apache Kerby. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KerberosTest {
  private static final String REALM = "EXAMPLE.COM";
  private static final String SERVER = "zookeeper/localhost@" + REALM;
  private static final String OTHER_SERVER = "zookeeper/elsewhere@" + REALM;
  private static final String PYTHON = "/usr/bin/python3";
  private static final String DIGEST_MODULE = "org.apache.zookeeper.server.auth.DigestLoginModule";

  private final List<Visit> visits = new ArrayList<>();
  private final PortBlock ports = PortBlock.reserve();
  private Path directory;
  private SimpleKdcServer kdc;
  private LocalCluster cluster;

  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    this.directory = directory;
    kdc = new SimpleKdcServer();
    kdc.setWorkDir(directory.toFile());
    kdc.setKdcRealm(REALM);
    kdc.setKdcHost("127.0.0.1");
    kdc.setKdcTcpPort(ports.first());
    kdc.setAllowUdp(false);
    // MIT's client and Kerby do not agree on it, and a server has no part in it.
    kdc.getKdcConfig().setBoolean(KdcConfigKey.PREAUTH_REQUIRED, false);
    kdc.init();
    kdc.start();
    kdc.createPrincipal(OTHER_SERVER);
    Path jaas =
        Files.writeString(
            directory.resolve("jaas.conf"),
            """
            Server { %s %s required user_sam="secret"; };
            Ann { %s };
            Broker { %s };
            Admin { %s };
            Sam { %2$s required username="sam" password="secret"; };
            """
                .formatted(
                    newLogin(SERVER),
                    DIGEST_MODULE,
                    newLogin("ann@" + REALM),
                    newLogin("kafka/broker-1@" + REALM),
                    newLogin("admin@" + REALM)));
    Configuration.setConfiguration(
        Configuration.getInstance("JavaLoginConfig", new URIParameter(jaas.toUri())));
    cluster =
        LocalCluster.up(
            directory.resolve("cluster"),
            1,
            2,
            "auth.jaas-file=" + jaas,
            "auth.kerberos.remove-host=true",
            "auth.super-users=admin@" + REALM);
  }

  @AfterEach
  void leave() throws InterruptedException {
    for (Visit visit : visits) {
      visit.client.close();
    }
    visits.clear();
  }

  @AfterAll
  void stop() throws Exception {
    Configuration.setConfiguration(null);
    cluster.close();
    kdc.stop();
    ports.close();
  }

  @Test
  void anAclAdmitsThePrincipalThatItNamesAndASuperUser() throws Exception {
    ZooKeeper ann = loggedIn("Ann").client;
    ann.create("/anns", new byte[] {7}, Ids.CREATOR_ALL_ACL, PERSISTENT);

    assertThat(ann.getACL("/anns", null))
        .containsExactly(new ACL(Perms.ALL, new Id("sasl", "ann@" + REALM)));
    assertThatThrownBy(() -> loggedIn("Broker").client.getData("/anns", false, null))
        .isInstanceOf(NoAuthException.class);
    assertThat(loggedIn("Admin").client.getData("/anns", false, null)).containsExactly(7);
  }

  @Test
  void kerberosAndPasswordsWorkSideBySide() throws Exception {
    assertThat(loggedIn("Broker").ids()).containsExactly("ip:127.0.0.1", "sasl:kafka@" + REALM);
    assertThat(loggedIn("Sam").ids()).containsExactly("ip:127.0.0.1", "sasl:sam");
  }

  /** It uses MIT's Kerberos, where the Java client shares the JDK's with the server. */
  @Test
  void kazooLogsInToo() throws Exception {
    assumeTrue(
        new ProcessBuilder(PYTHON, "-c", "import kazoo, kerberos, puresasl").start().waitFor() == 0,
        "needs the packages python3-kazoo, python3-kerberos and python3-pure-sasl");
    String script =
        """
        import sys, kazoo.client, kazoo.security
        client = kazoo.client.KazooClient(sys.argv[1], sasl_options={"mechanism": "GSSAPI"})
        client.start()
        client.create("/kazoos", acl=kazoo.security.CREATOR_ALL_ACL)
        print("owned by", client.get_acls("/kazoos")[0][0].id.id)
        """;
    var kazoo =
        new ProcessBuilder(PYTHON, "-c", script, "localhost:" + cluster.address(2).getPort());
    kazoo.environment().put("KRB5_CONFIG", directory.resolve("krb5.conf").toString());
    kazoo.environment().put("KRB5_CLIENT_KTNAME", keytab("ann@" + REALM).toString());
    kazoo.environment().put("KRB5CCNAME", "MEMORY:");

    assertThat(Transcript.of(kazoo.redirectErrorStream(true).start()))
        .contains("owned by ann@" + REALM);
  }

  @Test
  void aTicketForAnotherServerIsRefusedAndTheLogSaysWhy() throws Exception {
    visit(cluster.server(1), "Ann", OTHER_SERVER).await(KeeperState.AuthFailed);

    assertThat(cluster.log("server-1")).contains("Refused a Kerberos login");
  }

  @Test
  void aSessionLogsInAgainAtItsNextServerAndKeepsItsLockAndItsWatch() throws Exception {
    Visit ann = loggedIn("Ann");
    ann.client.create("/lock", null, Ids.CREATOR_ALL_ACL, EPHEMERAL);
    ann.client.getData("/lock", true, null);

    cluster.kill("server-1");
    ann.client.updateServerList(cluster.server(2));
    Visit admin = visit(cluster.server(2), "Admin", SERVER).await(KeeperState.SaslAuthenticated);
    admin.client.setData("/lock", null, -1);
    cluster.start("server-1");

    assertThat(ann.nextEvent()).isEqualTo("NodeDataChanged /lock");
    Eventually.holds(() -> assertThat(ann.client.getState().isConnected()).isTrue());
    assertThat(ann.client.setData("/lock", null, 1).getEphemeralOwner())
        .isEqualTo(ann.client.getSessionId());
  }

  @Test
  void aNewKeyIsTakenUpWithoutARestart() throws Exception {
    loggedIn("Ann");

    kdc.getKadmin().updateKeys(SERVER);
    visit(cluster.server(1), "Ann", SERVER).await(KeeperState.AuthFailed);
    kdc.exportPrincipal(SERVER, keytab(SERVER).toFile());

    assertThat(loggedIn("Ann").ids()).contains("sasl:ann@" + REALM);
  }

  @Test
  void aKeytabThatIsEmptyOrMissingLeavesTheOldKeysInUse() throws Exception {
    loggedIn("Ann");
    byte[] keys = Files.readAllBytes(keytab(SERVER));
    try {
      Files.write(keytab(SERVER), new byte[0]);
      assertThat(loggedIn("Ann").ids()).contains("sasl:ann@" + REALM);
      Files.delete(keytab(SERVER));
      assertThat(loggedIn("Ann").ids()).contains("sasl:ann@" + REALM);
    } finally {
      Files.write(keytab(SERVER), keys);
    }
  }

  @Test
  void aServerWhoseKeytabLacksItsKeyDoesNotStart() throws Exception {
    Path jaas =
        Files.writeString(
            directory.resolve("wrong.conf"),
            "Server { %s };".formatted(login(SERVER, keytab("ann@" + REALM))));

    Launcher.Result result =
        Launcher.run("server", "--set", "server.port=0", "--set", "auth.jaas-file=" + jaas);

    assertThat(result.status()).isNotZero();
    assertThat(result.output()).contains("cannot read a key for " + SERVER);
  }

  private Visit loggedIn(String section) throws Exception {
    return visit(cluster.server(1), section, SERVER).await(KeeperState.SaslAuthenticated);
  }

  private Visit visit(String server, String section, String serverPrincipal) throws Exception {
    ZKClientConfig settings = Visit.sasl(section);
    settings.setProperty("zookeeper.server.principal", serverPrincipal);
    visits.add(new Visit(server, settings));
    return visits.getLast();
  }

  /** Makes the principal and its keytab, and returns a JAAS module that uses them. */
  private String newLogin(String principal) throws Exception {
    kdc.createPrincipal(principal);
    kdc.exportPrincipal(principal, keytab(principal).toFile());
    return login(principal, keytab(principal));
  }

  private Path keytab(String principal) {
    return directory.resolve(principal.replace('/', '-') + ".keytab");
  }

  private static String login(String principal, Path keytab) {
    return """
        com.sun.security.auth.module.Krb5LoginModule required
        useKeyTab=true storeKey=true refreshKrb5Config=true keyTab="%s" principal="%s";
        """
        .formatted(keytab, principal);
  }
}
