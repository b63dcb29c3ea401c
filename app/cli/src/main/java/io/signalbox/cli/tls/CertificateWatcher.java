package io.signalbox.cli.tls;

import static java.util.Objects.requireNonNullElse;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.netty.Tls;
import io.signalbox.netty.TlsFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process's certificates as they are on its disk. New connections get the new ones, and
 * those that are open carry on. Files that would not work are refused, and the old stay in use.
 *
 * <p>It compares contents, not times, so it also follows a Kubernetes secret's links. One thread
 * uses it, but any may read its metrics.
 */
public final class CertificateWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateWatcher.class);

  private static final String NOT_FOR_A_SERVER =
      "the key usages of tls.crt lack serverAuth or digitalSignature";

  /** What a directory is for. Its setting is this word and {@code .tls-dir}. */
  enum Use {
    CLUSTER,
    SERVER,
    HTTP;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Map<Use, Directory> directories = new EnumMap<>(Use.class);

  /** Reads a directory, and makes of it something that can be given its later contents. */
  <T> T watch(Use use, Path path, Function<TlsFiles, T> start, BiConsumer<T, TlsFiles> reload) {
    List<ByteBuffer> contents = contents(path);
    TlsFiles files = TlsFiles.read(path);
    checkApart(use, files);
    T user = start.apply(files);
    directories.put(
        use, new Directory(use, path, contents, files, next -> reload.accept(user, next)));
    return user;
  }

  /** A store node is of no use unless others can connect to it. A server or a command is. */
  public void requireFitForAStoreNode() {
    if (directories.get(Use.CLUSTER) instanceof Directory directory
        && !directory.files.mayServe()
        && Tls.tryAgainstItself(directory.files).isPresent()) {
      throw new CommandFailure(directory.whyUnreachable());
    }
  }

  /** For the ports that a node can do without. Call it once all directories are being watched. */
  public void warnOfUnreachablePorts() {
    directories.values().stream()
        .filter(directory -> !directory.files.mayServe())
        .forEach(directory -> LOG.warn("{}", directory.whyUnreachable()));
  }

  /** Looks at every directory once. Call it about once a second. */
  public void reloadChanged() {
    directories.values().forEach(Directory::reloadIfChanged);
  }

  /** Call it once all the directories are being watched. */
  public void bindTo(MeterRegistry meters) {
    for (Directory directory : directories.values()) {
      Tags tags = Tags.of("use", directory.use.toString());
      Map<String, Function<TlsFiles, List<X509Certificate>>> parts =
          Map.of(TlsFiles.CERTIFICATE, TlsFiles::chain, TlsFiles.AUTHORITY, TlsFiles::authorities);
      parts.forEach(
          (file, part) ->
              Gauge.builder(
                      "signalbox.certificate.expiry.timestamp.seconds",
                      () -> firstExpiry(part.apply(directory.files)).getEpochSecond())
                  .description("When the first of the certificates in use from that file expires.")
                  .tags(tags.and("file", file))
                  .register(meters));
      Gauge.builder(
              "signalbox.certificate.reload.failing", () -> directory.complaint.isEmpty() ? 0 : 1)
          .description("1 while the files on disk cannot be used, so that older ones still are.")
          .tags(tags)
          .register(meters);
    }
  }

  private void checkApart(Use use, TlsFiles files) {
    Directory other = directories.get(use == Use.CLUSTER ? Use.SERVER : Use.CLUSTER);
    if (use != Use.HTTP
        && other != null
        && (use == Use.CLUSTER ? vouchesFor(files, other.files) : vouchesFor(other.files, files))) {
      throw new CommandFailure(
          "cluster.tls-dir and server.tls-dir trust the same authority, or the cluster's has signed"
              + " the clients', so any client could pass for a node: give the cluster one of its own");
    }
  }

  /** A renewed certificate has the same key, and an intermediate one is signed with it. */
  private static boolean vouchesFor(TlsFiles cluster, TlsFiles clients) {
    return cluster.authorities().stream()
        .map(X509Certificate::getPublicKey)
        .anyMatch(
            key ->
                clients.authorities().stream()
                    .anyMatch(it -> it.getPublicKey().equals(key) || isSignedWith(it, key)));
  }

  private static boolean isSignedWith(X509Certificate certificate, PublicKey key) {
    try {
      certificate.verify(key);
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private static Instant firstExpiry(List<X509Certificate> certificates) {
    return Collections.min(certificates.stream().map(it -> it.getNotAfter().toInstant()).toList());
  }

  private static List<ByteBuffer> contents(Path directory) {
    return Stream.of(TlsFiles.CERTIFICATE, TlsFiles.KEY, TlsFiles.AUTHORITY)
        .map(file -> contentOrNothing(directory.resolve(file)))
        .toList();
  }

  private static ByteBuffer contentOrNothing(Path file) {
    try {
      return ByteBuffer.wrap(Files.readAllBytes(file));
    } catch (IOException _) {
      return ByteBuffer.allocate(0);
    }
  }

  private final class Directory {
    private final Use use;
    private final Path path;
    private final Consumer<TlsFiles> user;
    private List<ByteBuffer> loaded;
    private List<ByteBuffer> lastSeen;
    private volatile TlsFiles files;
    private volatile Optional<String> complaint = Optional.empty();

    Directory(
        Use use, Path path, List<ByteBuffer> contents, TlsFiles files, Consumer<TlsFiles> user) {
      this.use = use;
      this.path = path;
      this.loaded = contents;
      this.lastSeen = contents;
      this.files = files;
      this.user = user;
    }

    String whyUnreachable() {
      return "whoever checks certificates strictly cannot connect to the port of %s.tls-dir (%s): %s"
          .formatted(use, path, NOT_FOR_A_SERVER);
    }

    /** The files are replaced one at a time, so they must look the same twice before they count. */
    void reloadIfChanged() {
      List<ByteBuffer> before = lastSeen;
      lastSeen = contents(path);
      if (lastSeen.equals(loaded)) {
        complaint = Optional.empty();
      } else if (lastSeen.equals(before)) {
        try {
          reload();
        } catch (UncheckedIOException | CommandFailure failure) {
          complain(requireNonNullElse(failure.getMessage(), failure.toString()));
        }
      }
    }

    private void reload() {
      TlsFiles next = TlsFiles.read(path);
      Instant start = next.chain().getFirst().getNotBefore().toInstant();
      if (start.isAfter(Instant.now())) {
        throw new CommandFailure(TlsFiles.CERTIFICATE + " is not valid before " + start);
      }
      if (use == Use.CLUSTER && Tls.tryAgainstItself(next).orElse(null) instanceof String why) {
        throw new CommandFailure("no node with this ca.crt would accept this tls.crt: " + why);
      }
      if (files.mayServe() && !next.mayServe()) {
        throw new CommandFailure(NOT_FOR_A_SERVER);
      }
      checkApart(use, next);
      user.accept(next);
      files = next;
      loaded = lastSeen;
      complaint = Optional.empty();
      LOG.info("Reloaded {}: its certificate expires at {}", path, firstExpiry(next.chain()));
    }

    private void complain(String reason) {
      if (!complaint.equals(Optional.of(reason))) {
        LOG.warn("Going on with the earlier certificates of {}.tls-dir: {}", use, reason);
      }
      complaint = Optional.of(reason);
    }
  }
}
