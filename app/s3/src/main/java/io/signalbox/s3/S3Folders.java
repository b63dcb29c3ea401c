package io.signalbox.s3;

import io.signalbox.cli.transfer.BackupFolder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Sets the client up from the environment, as AWS's own command does. */
public final class S3Folders implements BackupFolder.S3 {
  /** For one part, which then needs about 140 kB a second. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** The service loader calls it. */
  public S3Folders() {}

  @Override
  public BackupFolder open(String bucket, String prefix, Path scratch) throws IOException {
    String name = variable("AWS_PROFILE", "AWS_DEFAULT_PROFILE").orElse("default");
    Optional<Profile> profile = profileNamed(name);
    var transport = UrlConnectionHttpClient.builder();
    if (setting(profile, "ca_bundle", "AWS_CA_BUNDLE").orElse(null) instanceof String bundle) {
      TrustManager[] authorities = authoritiesIn(Path.of(bundle));
      transport.tlsTrustManagersProvider(() -> authorities);
    }
    // Not all of S3's imitations know its newer checksums, so each part has an MD5 instead.
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(transport)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(it -> it.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                it -> it.apiCallAttemptTimeout(PATIENCE).defaultProfileName(name));
    Optional<String> endpoint =
        setting(profile, "endpoint_url", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    if (endpoint.isPresent()) {
      // The client's own search for a region ends at AWS's metadata service, which is slow to fail.
      builder
          .endpointOverride(endpoint(endpoint.get()))
          .forcePathStyle(true)
          .region(Region.US_EAST_1);
    }
    setting(profile, "region", "AWS_REGION", "AWS_DEFAULT_REGION")
        .map(Region::of)
        .ifPresent(builder::region);
    try {
      return new S3Folder(builder.build(), bucket, prefix, scratch);
    } catch (SdkException failure) {
      throw new IOException("set AWS_REGION: " + failure.getMessage(), failure);
    }
  }

  private static Optional<Profile> profileNamed(String name) throws IOException {
    try {
      return ProfileFile.defaultProfileFile().profile(name);
    } catch (IllegalArgumentException | IllegalStateException | UncheckedIOException failure) {
      throw new IOException("cannot read AWS's profiles: " + failure.getMessage(), failure);
    }
  }

  /** They take the place of the usual ones. */
  private static TrustManager[] authoritiesIn(Path bundle) throws IOException {
    try (InputStream in = Files.newInputStream(bundle)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        store.setCertificateEntry("authority-" + store.size(), each);
      }
      if (store.size() == 0) {
        throw new CertificateException("it is empty");
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return factory.getTrustManagers();
    } catch (IOException | GeneralSecurityException failure) {
      throw new IOException(
          "AWS_CA_BUNDLE or ca_bundle names %s, which is no readable file of certificates"
              .formatted(bundle),
          failure);
    }
  }

  private static Optional<String> setting(
      Optional<Profile> profile, String property, String... variables) {
    return variable(variables)
        .or(() -> profile.flatMap(it -> it.property(property)).filter(it -> !it.isEmpty()));
  }

  private static URI endpoint(String url) throws IOException {
    try {
      URI uri = new URI(url);
      if (url.matches("https?://.*") && uri.getHost() != null) {
        return uri;
      }
    } catch (URISyntaxException _) {
      // It gets the same advice.
    }
    throw new IOException("AWS_ENDPOINT_URL must have the form https://HOST:PORT");
  }

  private static Optional<String> variable(String... names) {
    return Stream.of(names)
        .map(System::getenv)
        .filter(Objects::nonNull)
        .map(String::strip)
        .filter(it -> !it.isEmpty())
        .findFirst();
  }
}
