package io.signalbox.system.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.netty.TlsFiles;
import io.signalbox.runtime.Address;
import io.signalbox.system.Eventually;
import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Certificates are replaced under running nodes, on every kind of port. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CertificateReloadTest {
  private static final String HOSTS = "--host=localhost,127.0.0.1";
  private static final int ADDRESS_COLUMN = 3;
  private static final int HTTP_COLUMN = 5;

  @TempDir private Path directory;
  private Path tls;
  private List<String> status;

  @Test
  void newOnesAreTakenUpWithoutARestartAndBadOnesAreNot() throws Exception {
    tls = directory.resolve("tls");
    try (LocalCluster cluster =
        LocalCluster.up(
            directory,
            1,
            1,
            "--tls",
            "server.allow-plaintext=false",
            "http.tls-dir=" + tls.resolve("server"))) {
      status = cluster.status().lines().toList();
      X509Certificate first = certificate("cluster");
      assertThat(http("/api/hello")).as("clients need certificates").contains("log in first");

      Launcher.run("certificates", "--dir", tls, "--renew", HOSTS, "--days=30").orThrow();
      X509Certificate renewed = certificate("cluster");
      assertThat(renewed).isNotEqualTo(first);
      Eventually.holds(
          () -> {
            assertThat(shownBy("store-1", ADDRESS_COLUMN, "cluster")).isEqualTo(renewed);
            assertThat(shownBy("server-1", ADDRESS_COLUMN, "server"))
                .isEqualTo(certificate("server"));
            assertThat(shownBy("server-1", HTTP_COLUMN, "server")).isEqualTo(certificate("server"));
            assertThat(metric("expiry_timestamp_seconds{file=\"tls.crt\",use=\"cluster\"}"))
                .isEqualTo(renewed.getNotAfter().toInstant().getEpochSecond());
          });

      // Each is sound, but one is from an authority that no node trusts, and one only for a client.
      checkIsRefused(cluster, "server", "cluster", "would accept this tls.crt");
      assertThat(shownBy("store-1", ADDRESS_COLUMN, "cluster")).isEqualTo(renewed);
      checkIsRefused(cluster, "client-local", "server", "lack serverAuth");

      // This takes new links to the store and to the server's peer port.
      assertThat(Launcher.run("inspect", "cluster", "--dir", directory).orThrow())
          .contains("serving");
      assertThat(cluster.status().lines()).as("the same processes").isEqualTo(status);
    }
  }

  /** A server's clients may not check its certificate, but a store node's peers do. */
  @Test
  void aServerOnlyWarnsOfAClientsCertificateWithWhichAStoreNodeDoesNotStart() throws Exception {
    tls = directory.resolve("tls");
    try (LocalCluster cluster =
        LocalCluster.up(directory, 1, 1, "--tls", "server.allow-plaintext=false")) {
      cluster.kill("store-1");
      cluster.kill("server-1");
      for (String use : List.of("server", "cluster")) {
        for (String file : List.of(TlsFiles.CERTIFICATE, TlsFiles.KEY)) {
          Files.copy(tls.resolve("client-local", file), tls.resolve(use, file), REPLACE_EXISTING);
        }
      }

      assertThat(cluster.local("start", "store-1").status()).isOne();
      assertThat(cluster.log("store-1")).contains("cluster.tls-dir", "lack serverAuth");
      cluster.start("server-1");
      Eventually.holds(
          () -> assertThat(cluster.log("server-1")).contains("to the port of server.tls-dir"));
    }
  }

  /** Lends the one directory's certificate and key to the other for a while. */
  private void checkIsRefused(LocalCluster cluster, String from, String use, String reason)
      throws Exception {
    String failing = "reload_failing{use=\"" + use + "\"}";
    for (String file : List.of(TlsFiles.CERTIFICATE, TlsFiles.KEY)) {
      Files.move(tls.resolve(use, file), directory.resolve(file));
      Files.copy(tls.resolve(from, file), tls.resolve(use, file));
    }
    Eventually.holds(
        () -> {
          assertThat(metric(failing)).isOne();
          assertThat(cluster.log(use.equals("cluster") ? "store-1" : "server-1")).contains(reason);
        });
    for (String file : List.of(TlsFiles.CERTIFICATE, TlsFiles.KEY)) {
      Files.move(directory.resolve(file), tls.resolve(use, file), REPLACE_EXISTING);
    }
    Eventually.holds(() -> assertThat(metric(failing)).isZero());
  }

  private X509Certificate certificate(String use) {
    return TlsFiles.read(tls.resolve(use)).chain().getFirst();
  }

  private Certificate shownBy(String node, int column, String use) throws IOException {
    try (SSLSocket socket = connect(node, column, use)) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  private long metric(String name) throws IOException {
    String prefix = "signalbox_certificate_" + name + " ";
    String line =
        http("/metrics").lines().filter(it -> it.startsWith(prefix)).findAny().orElseThrow();
    return (long) Double.parseDouble(line.substring(prefix.length()));
  }

  private String http(String path) throws IOException {
    try (SSLSocket socket = connect("server-1", HTTP_COLUMN, "server")) {
      String request = "GET %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.formatted(path).getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private SSLSocket connect(String node, int column, String use) throws IOException {
    String row = status.stream().filter(line -> line.startsWith(node)).findAny().orElseThrow();
    Address address = Address.parse(row.split(" +")[column]);
    return (SSLSocket)
        TlsFiles.read(tls.resolve(use))
            .blockingSockets()
            .createSocket(address.host(), address.port());
  }
}
