package io.signalbox.cli.tls;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.tls.CertificateWatcher.Use;
import io.signalbox.netty.NettyRuntime;
import io.signalbox.netty.TlsFiles;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateWatcherTest {
  @TempDir private Path directory;

  /** The JDK accepts a key on P-521, but BoringSSL makes no handshake with it. */
  @ParameterizedTest
  @EnabledOnOs(OS.LINUX)
  @CsvSource({"secp384r1, 1", "secp521r1, 0"})
  void aNodeTakesUpOnlyWhatItsEngineCanUse(String curve, int reloads) throws Exception {
    writeSelfSigned("secp256r1");
    var watcher = new CertificateWatcher();
    List<TlsFiles> taken = watcher.watch(Use.CLUSTER, directory, _ -> new ArrayList<>(), List::add);

    writeSelfSigned(curve);
    watcher.reloadChanged();
    watcher.reloadChanged();

    assertThat(taken).hasSize(reloads);
  }

  /** Some clients take what the standard forbids, and the certificate in use shows that they do. */
  @ParameterizedTest
  @CsvSource({"true, 1", "false, 0"})
  void aRenewalMayLackWhatTheOneBeforeLacked(boolean lacked, int reloads) throws Exception {
    int unfit = KeyUsage.keyAgreement;
    writeSelfSigned("secp256r1", lacked ? unfit : KeyUsage.digitalSignature);
    var watcher = new CertificateWatcher();
    List<TlsFiles> taken = watcher.watch(Use.SERVER, directory, _ -> new ArrayList<>(), List::add);

    writeSelfSigned("secp256r1", unfit);
    watcher.reloadChanged();
    watcher.reloadChanged();

    assertThat(taken).hasSize(reloads);
  }

  /** The authority changes too, so the node takes only a command that has the new files. */
  @Test
  void aCommandThatRunsOnTakesUpARenewal() throws Exception {
    var configuration = new Configuration(Map.of("cluster.tls-dir", directory.toString()));
    try (NettyRuntime host = new NettyRuntime()) {
      Loop loop = host.newLoop("test");
      writeSelfSigned("secp256r1");
      Network command = Networks.betweenNodes(host, configuration);
      writeSelfSigned("secp256r1");
      CountDownLatch heard = new CountDownLatch(1);
      Link.Receiver receiver =
          new Link.Receiver() {
            @Override
            public void onFrame(ByteBuffer frame) {
              heard.countDown();
            }

            @Override
            public void onClosed() {}
          };
      Address node =
          Networks.betweenNodes(host, configuration)
              .listen(
                  new Address("127.0.0.1", 0),
                  10,
                  List.of(new Network.Acceptor(loop, _ -> receiver)))
              .address();

      for (int attempt = 0; !heard.await(1, TimeUnit.SECONDS); attempt++) {
        assertThat(attempt).as("attempts to connect").isLessThan(60);
        loop.execute(() -> command.connect(loop, node, 10, receiver).send(ByteBuffer.allocate(1)));
      }
    }
  }

  private void writeSelfSigned(String curve) throws Exception {
    writeSelfSigned(curve, KeyUsage.digitalSignature | KeyUsage.keyCertSign);
  }

  private void writeSelfSigned(String curve, int keyUsages) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec(curve));
    KeyPair keys = generator.generateKeyPair();
    var name = new X500Principal("CN=node");
    Date end = Date.from(Instant.now().plus(Duration.ofDays(1)));
    Object certificate =
        new JcaX509v3CertificateBuilder(
                name, BigInteger.ONE, Date.from(Instant.EPOCH), end, name, keys.getPublic())
            .addExtension(Extension.keyUsage, false, new KeyUsage(keyUsages))
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
    write(TlsFiles.KEY, new JcaPKCS8Generator(keys.getPrivate(), null));
    write(TlsFiles.CERTIFICATE, certificate);
    write(TlsFiles.AUTHORITY, certificate);
  }

  private void write(String file, Object item) throws Exception {
    try (var writer = new JcaPEMWriter(Files.newBufferedWriter(directory.resolve(file)))) {
      writer.writeObject(item);
    }
  }
}
