package io.signalbox.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.cli.transfer.BackupFolder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * A prefix in a bucket. Objects travel in parts, each of which the client tries again by itself. S3
 * shows an object only once it is whole, and every write names the object that it may replace.
 */
final class S3Folder implements BackupFolder {
  private static final int PART_BYTES = 16 << 20;

  /** S3's limit. */
  private static final int MAX_PARTS = 10_000;

  private static final int MAX_RACES = 10;

  private static final Set<Integer> PASSING_STATUSES = Set.of(408, 429, 500, 502, 503, 504);

  /** The metadata by which a writer knows its own object, if the answer to its write was lost. */
  private static final String WRITER = "signalbox-upload";

  private final S3Client client;
  private final String bucket;
  private final String prefix;
  private final Path scratch;

  S3Folder(S3Client client, String bucket, String prefix, Path scratch) {
    this.client = client;
    this.bucket = bucket;
    this.prefix = prefix;
    this.scratch = scratch;
  }

  @Override
  public String addressOf(String name) {
    return "s3://" + bucket + "/" + prefix + name;
  }

  @Override
  public Path draftDirectory() {
    return scratch;
  }

  @Override
  public void requireWritable(String name) throws IOException {
    var _ = names();
    if (!name.isEmpty() && isFolder(name)) {
      throw new IOException("it is a folder. For a backup in it, add a slash");
    }
  }

  /** MinIO lists nothing in a folder that has an object's name, which must not pass for empty. */
  @Override
  public List<String> names() throws IOException {
    List<String> names =
        call(
            () ->
                client
                    .listObjectsV2Paginator(it -> it.bucket(bucket).prefix(prefix).delimiter("/"))
                    .contents()
                    .stream()
                    .map(it -> it.key().substring(prefix.length()))
                    .toList());
    for (int end = prefix.indexOf('/');
        names.isEmpty() && end > 0;
        end = prefix.indexOf('/', end + 1)) {
      String key = prefix.substring(0, end);
      if (isSeen(() -> client.headObject(it -> it.bucket(bucket).key(key)) != null)) {
        throw new IOException(
            "the object s3://%s/%s may hide what is in this folder, so move that away"
                .formatted(bucket, key));
      }
    }
    return names;
  }

  private boolean isFolder(String name) throws IOException {
    return isSeen(
        () ->
            !client
                .listObjectsV2(it -> it.bucket(bucket).prefix(prefix + name + "/").maxKeys(1))
                .contents()
                .isEmpty());
  }

  /** For a look outside the folder, which a bucket's policy need not allow. */
  private static boolean isSeen(BooleanSupplier request) throws IOException {
    return call(
        () -> {
          try {
            return request.getAsBoolean();
          } catch (S3Exception refusal) {
            if (refusal.statusCode() == 403 || refusal.statusCode() == 404) {
              return false;
            }
            throw refusal;
          }
        });
  }

  @Override
  public <T> T read(String name, Function<Path, T> use) throws IOException {
    Optional<HeadObjectResponse> head = head(name);
    if (head.isEmpty()) {
      // Only this tells a missing bucket from a missing key.
      var _ = names();
      throw isFolder(name)
          ? new IOException("it is a folder. For its newest backup, add a slash")
          : new NoSuchFileException(addressOf(name));
    }
    Path copy = Files.createTempFile(scratch, "download", ".partial");
    try {
      try (OutputStream out = Files.newOutputStream(copy)) {
        download(name, head.get(), out);
      }
      return use.apply(copy);
    } finally {
      Files.deleteIfExists(copy);
    }
  }

  @Override
  public Optional<String> tagOf(String name) throws IOException {
    return head(name).map(HeadObjectResponse::eTag);
  }

  @Override
  public boolean replace(String name, Optional<String> tag, Path draft) throws IOException {
    try (InputStream in = Files.newInputStream(draft)) {
      return upload(name, tag, in, Files.size(draft));
    }
  }

  @Override
  public void delete(String name) throws IOException {
    var _ = call(() -> client.deleteObject(it -> it.bucket(bucket).key(prefix + name)));
  }

  @Override
  public String readText(String name) throws IOException {
    try {
      return textOf(name, head(name));
    } catch (IOException failure) {
      // A bucket's policy may deny even a look at what is not there.
      if (!(failure instanceof Unavailable) && names().contains(name)) {
        throw new Unavailable(String.valueOf(failure.getMessage()), failure);
      }
      throw failure;
    }
  }

  @Override
  public void updateText(String name, UnaryOperator<String> change) throws IOException {
    for (int races = 0; races < MAX_RACES; races++) {
      Optional<HeadObjectResponse> head = head(name);
      String before = textOf(name, head);
      String after = change.apply(before);
      byte[] bytes = after.getBytes(UTF_8);
      Optional<String> tag = head.map(HeadObjectResponse::eTag);
      if (after.equals(before)
          || upload(name, tag, new ByteArrayInputStream(bytes), bytes.length)) {
        return;
      }
    }
    throw new IOException("others keep changing it");
  }

  @Override
  public void close() {
    client.close();
  }

  private String textOf(String name, Optional<HeadObjectResponse> head) throws IOException {
    var text = new ByteArrayOutputStream();
    if (head.isPresent()) {
      download(name, head.get(), text);
    }
    return text.toString(UTF_8);
  }

  private Optional<HeadObjectResponse> head(String name) throws IOException {
    return call(
        () -> {
          try {
            return Optional.of(client.headObject(it -> it.bucket(bucket).key(prefix + name)));
          } catch (NoSuchKeyException _) {
            return Optional.empty();
          }
        });
  }

  private void download(String name, HeadObjectResponse head, OutputStream out) throws IOException {
    for (long from = 0; from < head.contentLength(); ) {
      String range =
          "bytes=" + from + "-" + (Math.min(from + PART_BYTES, head.contentLength()) - 1);
      byte[] part =
          call(
              () ->
                  client
                      .getObjectAsBytes(
                          it ->
                              it.bucket(bucket)
                                  .key(prefix + name)
                                  .range(range)
                                  .ifMatch(head.eTag()))
                      .asByteArrayUnsafe());
      if (part.length == 0) {
        throw new IOException("S3 has sent none of " + range);
      }
      out.write(part);
      from += part.length;
    }
  }

  /** Gives false if the object no longer has the tag. */
  private boolean upload(String name, Optional<String> tag, InputStream in, long length)
      throws IOException {
    // Some servers pass over the condition of a write.
    if (!tagOf(name).equals(tag)) {
      return false;
    }
    var upload = new Upload(prefix + name, tag, Map.of(WRITER, UUID.randomUUID().toString()));
    try {
      if (length <= PART_BYTES) {
        upload.sendWhole(in.readAllBytes());
      } else {
        upload.sendInParts(in, (int) Math.max(PART_BYTES, Math.ceilDiv(length, MAX_PARTS)));
      }
      return true;
    } catch (SdkException failure) {
      Optional<HeadObjectResponse> now = head(name);
      if (now.filter(upload::hasWritten).isPresent()) {
        return true;
      } else if (!now.map(HeadObjectResponse::eTag).equals(tag)) {
        return false;
      }
      throw explained(failure);
    }
  }

  private final class Upload {
    private final String key;
    private final Optional<String> tag;
    private final Map<String, String> metadata;

    Upload(String key, Optional<String> tag, Map<String, String> metadata) {
      this.key = key;
      this.tag = tag;
      this.metadata = metadata;
    }

    boolean hasWritten(HeadObjectResponse head) {
      return head.metadata().values().containsAll(metadata.values());
    }

    void sendWhole(byte[] bytes) {
      var _ =
          sending(
              () ->
                  client.putObject(
                      it -> {
                        it.bucket(bucket)
                            .key(key)
                            .metadata(metadata)
                            .contentMD5(Md5Utils.md5AsBase64(bytes));
                        tag.ifPresentOrElse(it::ifMatch, () -> it.ifNoneMatch("*"));
                      },
                      RequestBody.fromBytes(bytes)));
    }

    void sendInParts(InputStream in, int partBytes) throws IOException {
      String id =
          client
              .createMultipartUpload(it -> it.bucket(bucket).key(key).metadata(metadata))
              .uploadId();
      try {
        List<CompletedPart> parts = new ArrayList<>();
        for (byte[] part; (part = in.readNBytes(partBytes)).length > 0; ) {
          parts.add(sendPart(id, parts.size() + 1, part));
        }
        client.completeMultipartUpload(
            it -> {
              it.bucket(bucket).key(key).uploadId(id).multipartUpload(all -> all.parts(parts));
              tag.ifPresentOrElse(it::ifMatch, () -> it.ifNoneMatch("*"));
            });
      } catch (SdkException | IOException failure) {
        try {
          client.abortMultipartUpload(it -> it.bucket(bucket).key(key).uploadId(id));
        } catch (SdkException too) {
          failure.addSuppressed(too);
        }
        throw failure;
      }
    }

    private CompletedPart sendPart(String id, int number, byte[] bytes) {
      String md5 = Md5Utils.md5AsBase64(bytes);
      var sent =
          sending(
              () ->
                  client.uploadPart(
                      it ->
                          it.bucket(bucket)
                              .key(key)
                              .uploadId(id)
                              .partNumber(number)
                              .contentMD5(md5),
                      RequestBody.fromBytes(bytes)));
      return CompletedPart.builder().partNumber(number).eTag(sent.eTag()).build();
    }
  }

  /**
   * The client ends an attempt that takes too long by an interrupt, and by closing its socket. A
   * write to a stalled TLS socket holds that close up for ever, and only on a virtual thread does
   * the interrupt end it.
   */
  private static <T> T sending(Supplier<T> request) {
    try {
      return CompletableFuture.supplyAsync(request, Thread::startVirtualThread).join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof SdkException cause ? cause : failure;
    }
  }

  private static <T> T call(Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (SdkException failure) {
      throw explained(failure);
    }
  }

  private static IOException explained(SdkException failure) {
    String why = String.valueOf(failure.getMessage());
    if (failure instanceof S3Exception refusal) {
      why =
          switch (refusal.statusCode()) {
            case 403 ->
                "S3 denies access: check the credentials, the bucket's policy and the clock";
            case 412 -> "another backup has replaced it meanwhile";
            default -> why;
          };
    }
    return mayPass(failure) ? new Unavailable(why, failure) : new IOException(why, failure);
  }

  private static boolean mayPass(SdkException failure) {
    return !(failure instanceof S3Exception refusal)
        || PASSING_STATUSES.contains(refusal.statusCode());
  }
}
