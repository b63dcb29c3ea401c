package io.signalbox.system.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.zookeeper.CreateMode.EPHEMERAL;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.CreateMode.PERSISTENT_SEQUENTIAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.URIParameter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import javax.security.auth.login.Configuration;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.InvalidACLException;
import org.apache.zookeeper.KeeperException.NoAuthException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooDefs.Perms;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.auth.DigestAuthenticationProvider;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Each scheme admits and refuses the stock Java client, on a cluster whose nodes use TLS. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AccessTest {
  private static final String SUPER = "super:hunter2-super";
  private static final String ANN = "ann:hunter2-ann";
  private static final String JAAS =
      """
      Server { DigestLoginModule required user_sam="hunter2-sam" user_sue="hunter2-sue"; };
      Sam { MODULE required username="sam" password="hunter2-sam"; };
      Sue { MODULE required username="sue" password="hunter2-sue"; };
      Guesser { MODULE required username="sam" password="hunter2-guess"; };
      Nobody { MODULE required username="nobody" password=""; };
      """
          .replace("MODULE", "org.apache.zookeeper.server.auth.DigestLoginModule");

  private final List<Visit> visits = new ArrayList<>();
  private LocalCluster cluster;
  private Path certificates;
  private ZooKeeper root;

  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    Path jaas = Files.writeString(directory.resolve("jaas.conf"), JAAS);
    Configuration.setConfiguration(
        Configuration.getInstance("JavaLoginConfig", new URIParameter(jaas.toUri())));
    cluster =
        LocalCluster.up(
            directory,
            3,
            2,
            "--tls",
            "server.allow-plaintext=true",
            "log.level=debug",
            "server.require-certificate=false",
            "audit.dir=" + directory.resolve("audit"),
            "auth.jaas-file=" + jaas,
            "auth.super-digest=" + digest(SUPER).getId());
    certificates = directory.resolve("tls");
    Launcher.run("certificates", "--dir", certificates, "--client", "xena,yuri").orThrow();
    root = new Visit(cluster.server(1), Visit.plain()).as(SUPER).client;
  }

  @AfterEach
  void leave() throws InterruptedException {
    for (Visit visit : visits) {
      visit.client.close();
    }
    visits.clear();
  }

  @AfterAll
  void stop() throws InterruptedException {
    Configuration.setConfiguration(null);
    root.close();
    cluster.close();
  }

  @Test
  void worldGetsEachPermissionAndNoOther() throws Exception {
    ZooKeeper anyone = visit().client;
    for (int permission :
        List.of(Perms.READ, Perms.WRITE, Perms.CREATE, Perms.DELETE, Perms.ADMIN)) {
      String path = guard("/world-" + permission, permission, Ids.ANYONE_ID_UNSAFE);

      assertThat(permissions(anyone, path)).isEqualTo(permission);
    }
  }

  @Test
  void digestTakesThePassword() throws Exception {
    String path = guard("/digest", Perms.ALL, digest(ANN));

    assertThat(permissions(visit().client, path)).isZero();
    assertThat(permissions(visit().as("ann:hunter2-guess").client, path)).isZero();
    assertThat(permissions(visit().as(ANN).client, path)).isEqualTo(Perms.ALL);
  }

  @Test
  void theSuperDigestPassesEverythingAndItsNameAloneNothing() throws Exception {
    String path = guard("/super", Perms.READ, digest(ANN));

    assertThat(permissions(visit().as("super:hunter2-guess").client, path)).isZero();
    assertThat(permissions(visit().as(SUPER).client, path)).isEqualTo(Perms.ALL);
  }

  @Test
  void authStandsForAllThatTheCreatorHasProved() throws Exception {
    assertThatThrownBy(() -> visit().client.create("/auth", null, Ids.CREATOR_ALL_ACL, PERSISTENT))
        .isInstanceOf(InvalidACLException.class);
    ZooKeeper creator = visit(tls("xena")).as(ANN).client;
    creator.create("/auth", null, Ids.CREATOR_ALL_ACL, PERSISTENT);

    assertThat(creator.getACL("/auth", null))
        .extracting(ACL::getId)
        .containsExactly(new Id("x509", "CN=xena"), digest(ANN));
    assertThat(permissions(visit().client, "/auth")).isZero();
    assertThat(permissions(visit().as(ANN).client, "/auth")).isEqualTo(Perms.ALL);
  }

  @Test
  void ipGoesByTheClientsAddress() throws Exception {
    ZooKeeper local = visit().client;

    assertThat(permissions(local, guard("/ip-1", Perms.ALL, new Id("ip", "127.0.0.2")))).isZero();
    assertThat(permissions(local, guard("/ip-2", Perms.ALL, new Id("ip", "10.0.0.0/8")))).isZero();
    assertThat(permissions(local, guard("/ip-3", Perms.ALL, new Id("ip", "127.0.0.0/24"))))
        .isEqualTo(Perms.ALL);
  }

  @Test
  void x509GoesByTheCertificate() throws Exception {
    String path = guard("/x509", Perms.ALL, new Id("x509", "CN=xena"));

    assertThat(permissions(visit().client, path)).isZero();
    assertThat(permissions(visit(tls(null)).client, path)).isZero();
    assertThat(permissions(visit(tls("yuri")).client, path)).isZero();
    assertThat(permissions(visit(tls("xena")).client, path)).isEqualTo(Perms.ALL);
  }

  @Test
  void saslGoesByTheUserThatLoggedIn() throws Exception {
    String path = guard("/sasl", Perms.ALL, new Id("sasl", "sam"));

    assertThat(permissions(visit().client, path)).isZero();
    assertThat(permissions(sasl("Sue").client, path)).isZero();
    assertThat(permissions(sasl("Sam").client, path)).isEqualTo(Perms.ALL);
  }

  @Test
  void aWrongSaslPasswordOrAnUnknownSchemeIsTurnedAway() throws Exception {
    Visit inventor = visit();
    inventor.client.addAuthInfo("invented", new byte[1]);

    for (Visit refused :
        List.of(inventor, visit(Visit.sasl("Guesser")), visit(Visit.sasl("Nobody")))) {
      refused.await(KeeperState.AuthFailed);
      assertThatThrownBy(() -> refused.client.exists("/", false))
          .isInstanceOf(KeeperException.class);
    }
  }

  @Test
  void whoAmIListsEveryIdAndNoSecret() throws Exception {
    assertThat(visit().ids()).containsExactly("ip:127.0.0.1");
    assertThat(sasl("Sam").as(ANN).ids()).containsExactly("ip:127.0.0.1", "sasl:sam", "digest:ann");
    assertThat(visit(tls("xena")).ids()).containsExactly("ip:127.0.0.1", "x509:CN=xena");
  }

  @Test
  void oneRefusedStepUndoesAMulti() throws Exception {
    String path = guard("/multi", Perms.READ, Ids.ANYONE_ID_UNSAFE);
    var steps =
        List.of(
            Op.create("/half", null, Ids.OPEN_ACL_UNSAFE, PERSISTENT), Op.setData(path, null, -1));

    assertThatThrownBy(() -> visit().client.multi(steps)).isInstanceOf(NoAuthException.class);
    assertThat(root.exists("/half", false)).isNull();
  }

  @Test
  void aLockEndsWithItsSessionWhateverTheAcl() throws Exception {
    String locks = guard("/locks", Perms.CREATE, Ids.ANYONE_ID_UNSAFE);
    ZooKeeper holder = visit().client;
    holder.create(locks + "/mine", null, Ids.READ_ACL_UNSAFE, EPHEMERAL);
    holder.close();

    assertThat(root.exists(locks + "/mine", false)).isNull();
  }

  @Test
  void idsAndTheEventsThatNeedThemSurviveAReconnect() throws Exception {
    String bySasl = guard("/kept-sasl", Perms.READ, new Id("sasl", "sam"));
    String byDigest = guard("/kept-digest", Perms.READ, digest(ANN));
    Visit watcher = sasl("Sam").as(ANN);
    watcher.client.getData(bySasl, true, null);
    watcher.client.getData(byDigest, true, null);
    watcher.client.exists("/kept-from-it", true);
    watcher.client.exists("/kept-last", true);
    watcher.client.getTestable().closeSocket();

    root.setData(bySasl, null, -1);
    root.setData(byDigest, null, -1);
    guard("/kept-from-it", Perms.READ, new Id("sasl", "sue"));
    guard("/kept-last", Perms.READ, Ids.ANYONE_ID_UNSAFE);
    // The client notices its loss only when it next has something to send.
    watcher.client.sync("/", (_, _, _) -> {}, null);

    assertThat(List.of(watcher.nextEvent(), watcher.nextEvent(), watcher.nextEvent()))
        .containsExactly(
            "NodeDataChanged " + bySasl, "NodeDataChanged " + byDigest, "NodeCreated /kept-last");
  }

  @Test
  void theAuditLogSaysWhoChangedWhatAndWhoTriedTo() throws Exception {
    ZooKeeper sam = sasl("Sam").client;
    sam.create("/audited", null, Ids.CREATOR_ALL_ACL, PERSISTENT);
    long zxid = sam.setData("/audited", null, -1).getMzxid();
    ZooKeeper sue = sasl("Sue").client;
    assertThatThrownBy(() -> sue.setData("/audited", null, -1)).isInstanceOf(NoAuthException.class);
    String line =
        "session=0x%x\tuser=sasl:%s\tip=127.0.0.1\toperation=setData\tznode=/audited\t%s\n";

    Eventually.holds(
        () ->
            assertThat(auditLogs())
                .contains(
                    line.formatted(
                        sam.getSessionId(), "sam", "zxid=0x%x\tresult=success".formatted(zxid)),
                    line.formatted(sue.getSessionId(), "sue", "error=no_auth\tresult=failure")));
  }

  private String auditLogs() throws IOException {
    var logs = new StringBuilder();
    for (int server = 1; server <= 2; server++) {
      String name = "audit/audit-" + cluster.address(server).getPort() + ".log";
      logs.append(Files.readString(cluster.directory().resolve(name)));
    }
    return logs.toString();
  }

  @Test
  void noSecretIsLoggedOrShown() throws Exception {
    ZooKeeper client = sasl("Sam").as(ANN).client;
    client.create("/logged", null, Ids.CREATOR_ALL_ACL, EPHEMERAL);
    visit(Visit.sasl("Guesser")).await(KeeperState.AuthFailed);
    var shown = new StringBuilder(cluster.status()).append(auditLogs());
    shown.append(Launcher.run("config", "--config", cluster.configuration()).orThrow());
    shown.append(Launcher.run("status", "--dir", cluster.directory()).output());
    for (String node : List.of("server-1", "server-2", "store-1", "store-2", "store-3")) {
      shown.append(cluster.log(node));
    }
    for (String word : List.of("conf", "envi", "stat", "srvr", "mntr")) {
      try (var socket = new Socket("127.0.0.1", cluster.address(2).getPort())) {
        socket.getOutputStream().write(word.getBytes(UTF_8));
        shown.append(new String(socket.getInputStream().readAllBytes(), UTF_8));
      }
    }

    assertThat(shown)
        .contains("auth.super-digest=(hidden)")
        .doesNotContain(
            "hunter2",
            "PRIVATE KEY",
            digest(SUPER).getId().split(":")[1],
            digest(ANN).getId().split(":")[1],
            HexFormat.of().formatHex(client.getSessionPasswd()),
            Arrays.toString(client.getSessionPasswd()),
            Base64.getEncoder().encodeToString(client.getSessionPasswd()));
  }

  /** Tries one operation for each permission, and returns those that were admitted. */
  private int permissions(ZooKeeper client, String path) throws Exception {
    List<ACL> acl = root.getACL(path, null);
    String child = root.create(path + "/old-", null, Ids.OPEN_ACL_UNSAFE, PERSISTENT_SEQUENTIAL);
    return admitted(Perms.READ, () -> client.getData(path, false, null))
        | admitted(Perms.WRITE, () -> client.setData(path, null, -1))
        | admitted(Perms.CREATE, () -> client.create(child + "-new", null, acl, PERSISTENT))
        | admitted(Perms.DELETE, () -> client.delete(child, -1))
        | admitted(Perms.ADMIN, () -> client.setACL(path, acl, -1));
  }

  private static int admitted(int permission, ThrowingCallable operation) {
    Throwable refusal = catchThrowable(operation);
    if (refusal == null) {
      return permission;
    }
    assertThat(refusal).isInstanceOf(NoAuthException.class);
    return 0;
  }

  private String guard(String path, int permissions, Id id) throws Exception {
    return root.create(path, null, Arrays.asList(new ACL(permissions, id)), PERSISTENT);
  }

  private Visit visit() throws Exception {
    return visit(Visit.plain());
  }

  private Visit sasl(String section) throws Exception {
    return visit(Visit.sasl(section)).await(KeeperState.SaslAuthenticated);
  }

  private Visit visit(ZKClientConfig settings) throws Exception {
    visits.add(new Visit(cluster.server(2), settings));
    return visits.getLast();
  }

  private ZKClientConfig tls(String name) {
    Path own = name == null ? null : certificates.resolve("client-" + name);
    return Visit.tls(certificates.resolve("client-local/ca.crt"), own);
  }

  private static Id digest(String userAndPassword) throws Exception {
    return new Id("digest", DigestAuthenticationProvider.generateDigest(userAndPassword));
  }
}
