package io.signalbox.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.SocketFactory;
import javax.net.ssl.SSLException;

/**
 * What one end of TLS needs, from three PEM files that are named as Kubernetes names them.
 *
 * @param chain its own certificate first
 * @param authorities whose certificates it accepts from the other end
 */
public record TlsFiles(
    PrivateKey key, List<X509Certificate> chain, List<X509Certificate> authorities) {
  public static final String KEY = "tls.key";
  public static final String CERTIFICATE = "tls.crt";
  public static final String AUTHORITY = "ca.crt";

  private static final Pattern PEM_KEY =
      Pattern.compile("-----BEGIN (RSA )?PRIVATE KEY-----([^-]*)-----END (RSA )?PRIVATE KEY-----");

  /**
   * What PKCS #8 has between its length and an RSA key's, in DER: its version and the algorithm.
   */
  private static final String RSA_HEADER = "020100" + "300d06092a864886f70d0101010500" + "0482";

  private static final int DIGITAL_SIGNATURE = 0;
  private static final List<String> SERVER_AUTH_OR_ANY =
      List.of("1.3.6.1.5.5.7.3.1", "2.5.29.37.0");

  /**
   * Reads them, and finds the mistakes that would otherwise show only as failed handshakes.
   *
   * @throws UncheckedIOException whose message names the file, and never quotes it
   */
  public static TlsFiles read(Path directory) {
    Path certificate = directory.resolve(CERTIFICATE);
    List<X509Certificate> chain = certificates(certificate);
    Instant end = chain.getFirst().getNotAfter().toInstant();
    if (end.isBefore(Instant.now())) {
      throw unusable(certificate, "it expired at " + end);
    }
    return new TlsFiles(
        key(directory.resolve(KEY), chain.getFirst()), chain, readAuthorities(directory));
  }

  /** Reads those alone, even if the directory's own certificate has expired. */
  public static List<X509Certificate> readAuthorities(Path directory) {
    return certificates(directory.resolve(AUTHORITY));
  }

  /** Whether the uses that the certificate lists, if it lists any, include that of a server. */
  public boolean mayServe() {
    try {
      boolean[] keyUses = chain.getFirst().getKeyUsage();
      List<String> purposes = chain.getFirst().getExtendedKeyUsage();
      return (keyUses == null || keyUses[DIGITAL_SIGNATURE])
          && (purposes == null || !Collections.disjoint(purposes, SERVER_AUTH_OR_ANY));
    } catch (CertificateException _) {
      return false;
    }
  }

  /** For a command that connects once, and has no loop. */
  public SocketFactory blockingSockets() {
    try {
      SslContextBuilder builder =
          SslContextBuilder.forClient().keyManager(key, chain).trustManager(authorities);
      return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build())
          .context()
          .getSocketFactory();
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot use the certificate of " + this + ": " + e, e);
    }
  }

  /** For a port that asks its clients for no certificate. */
  public SslContext serverContext() {
    try {
      return SslContextBuilder.forServer(key, chain).sslProvider(SslProvider.JDK).build();
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot use the certificate of " + this + ": " + e, e);
    }
  }

  @Override
  public String toString() {
    return chain.getFirst().getSubjectX500Principal().getName();
  }

  private static List<X509Certificate> certificates(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      List<X509Certificate> found =
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (found.isEmpty()) {
        throw new CertificateException();
      }
      return found;
    } catch (IOException _) {
      throw unusable(file, "it is missing or unreadable");
    } catch (CertificateException _) {
      throw unusable(file, "it holds no certificate");
    }
  }

  private static PrivateKey key(Path file, X509Certificate certificate) {
    try {
      Matcher pem = PEM_KEY.matcher(new String(Files.readAllBytes(file), UTF_8));
      if (!pem.find()) {
        throw unusable(file, "it must be PKCS #8, as 'openssl pkcs8 -topk8 -nocrypt' writes");
      }
      byte[] der = Base64.getMimeDecoder().decode(pem.group(2));
      var encoded = new PKCS8EncodedKeySpec(pem.group(1) == null ? der : wrapRsaKey(der));
      PrivateKey key =
          KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
              .generatePrivate(encoded);
      if (!belongTogether(key, certificate)) {
        throw new GeneralSecurityException();
      }
      return key;
    } catch (IOException _) {
      throw unusable(file, "it is missing or unreadable");
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      throw unusable(file, "it is not the RSA or EC key of " + CERTIFICATE);
    }
  }

  /** Helm and cert-manager write an RSA key as PKCS #1, which Java reads only inside PKCS #8. */
  private static byte[] wrapRsaKey(byte[] key) {
    HexFormat hex = HexFormat.of();
    String body = RSA_HEADER + hex.toHexDigits((short) key.length) + hex.formatHex(key);
    return hex.parseHex("3082" + hex.toHexDigits((short) (body.length() / 2)) + body);
  }

  private static boolean belongTogether(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    return signature.verify(signed);
  }

  private static UncheckedIOException unusable(Path file, String why) {
    return new UncheckedIOException("cannot use " + file + ": " + why, new IOException(why));
  }
}
