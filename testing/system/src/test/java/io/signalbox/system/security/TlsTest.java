package io.signalbox.system.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.apache.zookeeper.CreateMode.EPHEMERAL_SEQUENTIAL;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.netty.TlsFiles;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import io.signalbox.wireclient.RawClient;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import javax.net.SocketFactory;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.proto.ExistsRequest;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with every port behind TLS, and those whom its ports must keep out. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TlsTest {
  private static final int SERVERS = 2;

  private LocalCluster cluster;
  private Path ours;
  private Path theirs;

  @BeforeAll
  void start(@TempDir Path directory) {
    cluster = LocalCluster.up(directory, 3, SERVERS, "--tls");
    ours = directory.resolve("tls");
    theirs = directory.resolve("another-cluster");
    Launcher.run("certificates", "--dir", theirs, "--client", "local").orThrow();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void theStockClientIsServedAcrossARestartOfAStoreNode() throws Exception {
    Path own = ours.resolve("client-local");
    ZooKeeper writer = new Visit(cluster.server(1), Visit.tls(own.resolve("ca.crt"), own)).client;
    ZooKeeper reader = new Visit(cluster.server(2), Visit.tls(own.resolve("ca.crt"), own)).client;
    byte[] large = new byte[1_000_000];
    new Random(1).nextBytes(large);
    writer.create("/large", large, OPEN_ACL_UNSAFE, PERSISTENT);
    cluster.kill("store-1");
    cluster.start("store-1");
    String lock = writer.create("/large/lock-", null, OPEN_ACL_UNSAFE, EPHEMERAL_SEQUENTIAL);
    writer.close();

    assertThat(reader.getData("/large", false, null)).isEqualTo(large);
    assertThat(reader.exists(lock, false)).isNull();
    reader.close();
  }

  @Test
  void thePortForClientsTakesOnlyItsOwnAuthoritysCertificates() throws IOException {
    assertThat(grantsSession(showing(ours.resolve("client-local"), "server"))).isTrue();
    assertThat(grantsSession(SocketFactory.getDefault())).isFalse();
    assertThat(grantsSession(showing(theirs.resolve("client-local"), "server"))).isFalse();
    assertThat(cluster.log("server-1")).contains("No TLS with 127.0.0.1");
  }

  /** kazoo and the C library read one frame, and then wait for the socket and not for TLS. */
  @Test
  void noRecordForAClientGoesOnAfterTheEndOfAFrame() throws IOException {
    SocketFactory sockets = showing(ours.resolve("client-local"), "server");
    try (var socket = sockets.createSocket("127.0.0.1", cluster.address(1).getPort())) {
      var out = socket.getOutputStream();
      var in = new DataInputStream(socket.getInputStream());
      out.write(RawClient.framed(RawClient.encode(RawClient.newSession(Duration.ofSeconds(40)))));
      in.skipNBytes(in.readInt());
      byte[][] calls = new byte[200][];
      byte[] exists = RawClient.encode(new ExistsRequest("/", false));
      Arrays.setAll(calls, i -> RawClient.request(i + 1, OpCode.exists, exists));

      out.write(RawClient.concatenate(calls));

      for (int i = 0; i < calls.length; i++) {
        in.skipNBytes(in.readInt());
        assertThat(in.available()).as("bytes that are decrypted and unread").isZero();
      }
    }
  }

  @Test
  void aWordOfFourLettersIsAnsweredOverTls() throws IOException {
    SocketFactory sockets = showing(ours.resolve("client-local"), "server");
    try (var socket = sockets.createSocket("127.0.0.1", cluster.address(1).getPort())) {
      socket.getOutputStream().write("ruok".getBytes(US_ASCII));

      assertThat(socket.getInputStream()).hasContent("imok");
    }
  }

  @Test
  void thePortsForNodesTakeNeitherAClientNorAnotherCluster() throws IOException {
    int firstPort = cluster.address(1).getPort();
    int peerPort = firstPort + SERVERS;
    int storePort = firstPort + 2 * SERVERS + 1;
    for (int port : List.of(peerPort, storePort)) {
      assertThat(passesHandshake(port, showing(ours.resolve("cluster"), "cluster"))).isTrue();
      assertThat(passesHandshake(port, showing(ours.resolve("client-local"), "cluster"))).isFalse();
      assertThat(passesHandshake(port, showing(ours.resolve("server"), "cluster"))).isFalse();
      assertThat(passesHandshake(port, showing(theirs.resolve("cluster"), "cluster"))).isFalse();
    }
  }

  @Test
  void theStoreAnswersNoCommandWithoutTheClustersCertificate() {
    assertThat(status().status()).isZero();
    assertThat(status("--set=cluster.tls-dir=").status()).isNotZero();
    assertThat(status("--set=cluster.tls-dir=" + theirs.resolve("cluster")).status()).isNotZero();
  }

  @Test
  void aServerRefusesToTrustClientsAndNodesAlike() {
    Launcher.Result refused =
        Launcher.run(
            "server",
            "--port=0",
            "--set=cluster.tls-dir=" + theirs.resolve("cluster"),
            "--set=server.tls-dir=" + theirs.resolve("cluster"));

    assertThat(refused.output()).contains("any client could pass for a node");
    assertThat(refused.status()).isEqualTo(1);
  }

  @Test
  void onlyTheirOwnerCanReadKeys() throws IOException {
    for (String file :
        List.of(
            "cluster/tls.key",
            "authorities/cluster/tls.key",
            "client-local/keystore.pem",
            "../signalbox.properties")) {
      assertThat(Files.getPosixFilePermissions(ours.resolve(file)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  private Launcher.Result status(String... options) {
    var command = new ArrayList<Object>(List.of("status", "--dir", cluster.directory()));
    command.addAll(List.of(options));
    return Launcher.run(command.toArray());
  }

  /** Trusts the port, so that any refusal is the port's. */
  private SocketFactory showing(Path own, String trusted) {
    TlsFiles files = TlsFiles.read(own);
    return new TlsFiles(
            files.key(), files.chain(), TlsFiles.read(ours.resolve(trusted)).authorities())
        .blockingSockets();
  }

  private boolean grantsSession(SocketFactory sockets) throws IOException {
    try (var client = RawClient.connect(cluster.address(1), sockets)) {
      return client.handshake(RawClient.newSession(Duration.ofSeconds(4))).isPresent();
    } catch (SSLException | SocketException _) {
      return false;
    }
  }

  /** In TLS 1.2 a client's handshake ends only once its certificate has been accepted. */
  private static boolean passesHandshake(int port, SocketFactory sockets) throws IOException {
    try (var socket = (SSLSocket) sockets.createSocket()) {
      socket.connect(new InetSocketAddress("127.0.0.1", port));
      socket.setEnabledProtocols(new String[] {"TLSv1.2"});
      socket.startHandshake();
      return true;
    } catch (SSLException | SocketException _) {
      return false;
    }
  }
}
