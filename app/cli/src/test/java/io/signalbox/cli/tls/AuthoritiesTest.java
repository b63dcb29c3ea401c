package io.signalbox.cli.tls;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.tls.CertificateWatcher.Use;
import io.signalbox.netty.TlsFiles;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** A renewal neither replaces an authority, nor lets the clients share the cluster's. */
class AuthoritiesTest {
  @TempDir private Path directory;

  @Test
  @ExpectedToFail("An authority is made whenever its folder is missing.")
  void aRenewalWithoutTheAuthoritiesIsRefused() throws Exception {
    var certificates = new Certificates(directory.resolve("tls"));
    certificates.issueForCluster();
    Files.move(certificates.authoritiesDirectory(), directory.resolve("safe"));

    assertThatThrownBy(certificates::issueForCluster).isInstanceOf(CommandFailure.class);
  }

  @Test
  @ExpectedToFail("The guard compares certificates, and not keys.")
  void theClientsMayNotTrustARenewedCertificateOfTheClustersAuthority() throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    var watcher = new CertificateWatcher();
    var _ =
        watcher.<List<TlsFiles>>watch(
            Use.CLUSTER, selfSigned(keys, 1), _ -> new ArrayList<>(), List::add);
    Path renewed = selfSigned(keys, 2);

    assertThatThrownBy(
            () ->
                watcher.<List<TlsFiles>>watch(
                    Use.SERVER, renewed, _ -> new ArrayList<>(), List::add))
        .hasMessageContaining("the same authority");
  }

  private Path selfSigned(KeyPair keys, int serial) throws Exception {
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
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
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
