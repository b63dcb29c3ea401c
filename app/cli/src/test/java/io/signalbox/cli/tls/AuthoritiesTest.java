package io.signalbox.cli.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.tls.CertificateWatcher.Use;
import io.signalbox.netty.TlsFiles;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A renewal neither replaces an authority, nor lets the clients share the cluster's. */
class AuthoritiesTest {
  @TempDir private Path directory;

  @Test
  void aRenewalWithoutTheAuthoritiesIsRefused() throws Exception {
    var certificates = new Certificates(directory.resolve("tls"));
    certificates.issueForCluster();
    Files.move(certificates.authoritiesDirectory(), directory.resolve("safe"));

    assertThatThrownBy(certificates::issueForCluster).isInstanceOf(CommandFailure.class);
    assertThatThrownBy(() -> certificates.issueForClient("ann"))
        .hasMessageContaining("Put it back");
    assertThat(certificates.authoritiesDirectory()).doesNotExist();
  }

  @Test
  void soIsOneWithThoseOfAnotherCluster() throws Exception {
    var certificates = new Certificates(directory.resolve("tls"));
    var others = new Certificates(directory.resolve("other"));
    certificates.issueForServers(List.of("host"));
    others.issueForServers(List.of("host"));
    Files.move(certificates.authoritiesDirectory(), directory.resolve("safe"));
    Files.move(others.authoritiesDirectory(), certificates.authoritiesDirectory());

    assertThatThrownBy(() -> certificates.issueForServers(List.of("host")))
        .hasMessageContaining("Put it back");
  }

  @Test
  void butNotOneOfTheNodesBesideACompanysCertificatesForClients() throws Exception {
    var certificates = new Certificates(directory.resolve("tls"));
    var company = new Certificates(directory.resolve("company"));
    certificates.issueForCluster();
    company.issueForServers(List.of("host"));
    Files.move(company.serverDirectory(), certificates.serverDirectory());
    TlsFiles before = TlsFiles.read(certificates.clusterDirectory());

    certificates.issueForCluster();

    assertThat(TlsFiles.read(certificates.clusterDirectory()).chain()).isNotEqualTo(before.chain());
  }

  @Test
  void aRenewalInAMistypedDirectoryIsRefused() {
    var command = new CertificatesCommand();
    new CommandLine(command).parseArgs("--renew", "--dir", directory.resolve("tsl").toString());

    assertThatThrownBy(command::run).hasMessageContaining("Put them back");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void aRenewalKeepsASecondAuthorityThatIsBeingPhasedIn() throws Exception {
    var certificates = new Certificates(directory.resolve("tls"));
    var next = new Certificates(directory.resolve("next"));
    certificates.issueForCluster();
    next.issueForCluster();
    Files.write(
        certificates.clusterDirectory().resolve(TlsFiles.AUTHORITY),
        Files.readAllBytes(next.clusterDirectory().resolve(TlsFiles.AUTHORITY)),
        StandardOpenOption.APPEND);

    certificates.issueForCluster();

    assertThat(TlsFiles.read(certificates.clusterDirectory()).authorities()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theClientsMayNotTrustARenewedOrAnIntermediateCertificateOfTheClustersAuthority(
      boolean isIntermediate) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    var watcher = new CertificateWatcher();
    var _ =
        watcher.<List<TlsFiles>>watch(
            Use.CLUSTER, signed(keys, keys, 1), _ -> new ArrayList<>(), List::add);
    KeyPair clients = isIntermediate ? KeyPairGenerator.getInstance("EC").generateKeyPair() : keys;
    Path renewed = signed(clients, keys, 2);

    assertThatThrownBy(
            () ->
                watcher.<List<TlsFiles>>watch(
                    Use.SERVER, renewed, _ -> new ArrayList<>(), List::add))
        .hasMessageContaining("the same authority");
  }

  private Path signed(KeyPair keys, KeyPair signer, int serial) throws Exception {
    Path folder = Files.createDirectory(directory.resolve("serial-" + serial));
    var name = new X500Principal("CN=authority");
    Object certificate =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.valueOf(serial),
                Date.from(Instant.EPOCH),
                Date.from(Instant.now().plus(Duration.ofDays(serial))),
                name,
                keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer.getPrivate()));
    for (String file : List.of(TlsFiles.KEY, TlsFiles.CERTIFICATE, TlsFiles.AUTHORITY)) {
      try (var writer = new JcaPEMWriter(Files.newBufferedWriter(folder.resolve(file)))) {
        writer.writeObject(
            file.equals(TlsFiles.KEY)
                ? new JcaPKCS8Generator(keys.getPrivate(), null)
                : certificate);
      }
    }
    return folder;
  }
}
