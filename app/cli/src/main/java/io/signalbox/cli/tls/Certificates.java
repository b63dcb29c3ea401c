package io.signalbox.cli.tls;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.netty.TlsFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;

/**
 * One cluster's certificates, in a directory. There are two authorities, because whoever holds a
 * node's certificate can do anything, and no client's must be mistaken for one.
 */
public final class Certificates {
  static final int DEFAULT_DAYS = 825;

  private static final String CLUSTER = "cluster";
  private static final String CLIENTS = "clients";

  private final Path directory;
  private final Duration lifetime;

  public Certificates(Path directory) {
    this(directory, Duration.ofDays(DEFAULT_DAYS));
  }

  Certificates(Path directory, Duration lifetime) {
    this.directory = directory;
    this.lifetime = lifetime;
  }

  public boolean exist() {
    return Files.exists(clusterDirectory());
  }

  public Path clusterDirectory() {
    return directory.resolve("cluster");
  }

  public Path serverDirectory() {
    return directory.resolve("server");
  }

  Path authoritiesDirectory() {
    return directory.resolve("authorities");
  }

  /** Whether the nodes have an authority here, as they must for a renewal. */
  boolean hasClusterAuthority() {
    return Files.exists(authoritiesDirectory().resolve(CLUSTER));
  }

  /**
   * Refuses unless the authority is the one that its certificates here trust. Nobody would trust
   * what another had signed, and that would show only at the next connection.
   */
  private void requireOwn(String wanted) throws IOException {
    if (!Files.exists(directory)) {
      return;
    }
    try (DirectoryStream<Path> issued =
        Files.newDirectoryStream(directory, "{cluster,server,client-*}")) {
      for (Path each : issued) {
        Path authority =
            authoritiesDirectory().resolve(each.equals(clusterDirectory()) ? CLUSTER : CLIENTS);
        // The other kind may be a company's own, unless all the authorities have been put away.
        if ((authority.endsWith(wanted) || !Files.exists(authoritiesDirectory()))
            && Files.exists(each.resolve(TlsFiles.AUTHORITY))
            && !Authority.isTrustedBy(authority, each)) {
          throw new CommandFailure(
              "the authority of %s is not in %s. Put it back, or give another --dir to begin anew"
                  .formatted(each, authority));
        }
      }
    }
  }

  public void issueForCluster() {
    issue(CLUSTER, clusterDirectory(), "signalbox-node", List.of("signalbox-node"));
  }

  public void issueForServers(List<String> hosts) {
    issue(CLIENTS, serverDirectory(), "signalbox-server", hosts);
  }

  /** Returns the client's directory. ACLs know the client as {@code x509:CN=name}. */
  public Path issueForClient(String name) {
    if (!name.matches("[\\w.@-]{1,64}")) {
      throw new CommandFailure("a client's name has up to 64 letters, digits and . _ @ -: " + name);
    }
    Path own = directory.resolve("client-" + name);
    issue(CLIENTS, own, name, List.of());
    return own;
  }

  private void issue(String authority, Path into, String name, List<String> hosts) {
    try {
      requireOwn(authority);
      Authority.open(authoritiesDirectory().resolve(authority), "Signalbox " + authority)
          .issue(into, name, hosts, lifetime);
    } catch (IOException failure) {
      throw new CommandFailure("cannot write to " + directory, failure);
    } catch (GeneralSecurityException failure) {
      throw new CommandFailure("cannot make a certificate: " + failure.getMessage());
    }
  }
}
