package io.signalbox.s3;

import io.signalbox.cli.transfer.BackupFolder;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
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
    // Not all of S3's imitations know its newer checksums, so each part has an MD5 instead.
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(it -> it.chunkedEncodingEnabled(false))
            .overrideConfiguration(it -> it.apiCallAttemptTimeout(PATIENCE));
    if (variable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL").orElse(null) instanceof String url) {
      builder.endpointOverride(endpoint(url)).forcePathStyle(true).region(Region.US_EAST_1);
    }
    variable("AWS_REGION", "AWS_DEFAULT_REGION").map(Region::of).ifPresent(builder::region);
    try {
      return new S3Folder(builder.build(), bucket, prefix, scratch);
    } catch (SdkException failure) {
      throw new IOException("set AWS_REGION: " + failure.getMessage(), failure);
    }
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
