package io.signalbox.cli.tls;

import io.signalbox.cli.common.PrivateFiles;
import io.signalbox.netty.TlsFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A certificate authority that lives in a directory. All its keys are on the curve P-256. */
final class Authority {
  /** Holds a key and its certificate together, as ZooKeeper's Java client wants them. */
  private static final String KEY_STORE = "keystore.pem";

  private static final Duration LIFETIME = Duration.ofDays(20 * 365);

  /** A certificate is good from a little before it was made, for clocks that are behind. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  private final PrivateKey key;
  private final X509Certificate certificate;

  private Authority(PrivateKey key, X509Certificate certificate) {
    this.key = key;
    this.certificate = certificate;
  }

  /** The one in the directory, which is made if there is none. */
  static Authority open(Path directory, String name) throws IOException, GeneralSecurityException {
    if (Files.exists(directory)) {
      TlsFiles files = TlsFiles.read(directory);
      return new Authority(files.key(), files.chain().getFirst());
    }
    KeyPair keys = newKeys();
    String unique = HexFormat.of().toHexDigits(new SecureRandom().nextInt());
    X500Principal self = new X500Principal("CN=" + name + " " + unique);
    X509v3CertificateBuilder txn =
        txn(self, self, keys.getPublic(), LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    Authority authority = new Authority(keys.getPrivate(), sign(txn, keys.getPrivate()));
    authority.write(directory, authority.key, authority.certificate);
    return authority;
  }

  /** Whether the first directory has an authority, and the second trusts it. */
  static boolean isTrustedBy(Path authority, Path holder) {
    return Files.exists(authority) && trusts(holder, TlsFiles.read(authority).chain().getFirst());
  }

  private static boolean trusts(Path holder, X509Certificate authority) {
    return Files.exists(holder.resolve(TlsFiles.AUTHORITY))
        && TlsFiles.readAuthorities(holder).contains(authority);
  }

  /**
   * Fills the directory with a new key and its certificate.
   *
   * @param hosts the names and addresses under which it may serve. With none it can only connect.
   */
  void issue(Path directory, String name, List<String> hosts, Duration lifetime)
      throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    X500Principal subject = new X500Principal("CN=" + name);
    KeyPurposeId[] purposes =
        hosts.isEmpty()
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
    X509v3CertificateBuilder txn =
        txn(certificate.getSubjectX500Principal(), subject, keys.getPublic(), lifetime)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()));
    if (!hosts.isEmpty()) {
      GeneralName[] names = hosts.stream().map(Authority::nameOf).toArray(GeneralName[]::new);
      txn.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    X509Certificate issued = sign(txn, key);
    write(directory, keys.getPrivate(), issued);
    if (hosts.isEmpty()) {
      PrivateFiles.write(directory.resolve(KEY_STORE), pem(keys.getPrivate()) + pem(issued));
    }
  }

  private void write(Path directory, PrivateKey holder, X509Certificate issued) throws IOException {
    Files.createDirectories(directory);
    PrivateFiles.write(directory.resolve(TlsFiles.KEY), pem(holder));
    Files.writeString(directory.resolve(TlsFiles.CERTIFICATE), pem(issued));
    // While an authority is being replaced, the file has both.
    if (!trusts(directory, certificate)) {
      Files.writeString(directory.resolve(TlsFiles.AUTHORITY), pem(certificate));
    }
  }

  private static GeneralName nameOf(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder txn(
      X500Principal issuer, X500Principal subject, PublicKey key, Duration lifetime)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(128, new SecureRandom()),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(lifetime)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate sign(X509v3CertificateBuilder txn, PrivateKey signer)
      throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(txn.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static String pem(Object item) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(
          item instanceof PrivateKey secret
              ? new JcaPKCS8Generator(secret, null).generate()
              : item);
    }
    return text.toString();
  }
}
