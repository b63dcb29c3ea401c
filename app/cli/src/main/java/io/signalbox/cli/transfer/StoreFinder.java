package io.signalbox.cli.transfer;

import static io.signalbox.cli.config.ExternalStoreSettings.FOUNDATIONDB_CLUSTER_FILE;
import static io.signalbox.cli.config.ExternalStoreSettings.FOUNDATIONDB_CONNECT_TIMEOUT;
import static io.signalbox.cli.config.ExternalStoreSettings.FOUNDATIONDB_LIBRARY;
import static io.signalbox.cli.config.ExternalStoreSettings.FOUNDATIONDB_PREFIX;
import static io.signalbox.cli.config.SecuritySettings.CLUSTER_TLS_DIR;
import static io.signalbox.cli.config.Settings.CLUSTER_NAME;
import static io.signalbox.cli.config.Settings.STORE_NODES;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Setting;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.access.Report;
import io.signalbox.data.cutover.OldStore;
import io.signalbox.data.snapshot.BackupReader;
import io.signalbox.foundationdb.FoundationDbException;
import io.signalbox.foundationdb.FoundationDbSettings;
import io.signalbox.runtime.Address;
import io.signalbox.server.recovery.TransferFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the store from which a backup was taken, and keeps its links open until it is closed. */
public final class StoreFinder implements AutoCloseable {
  /** All that a backup says of where its store is. None of them is a secret. */
  private static final List<Setting<?>> LOCATION =
      List.of(
          STORE_NODES,
          CLUSTER_NAME,
          CLUSTER_TLS_DIR,
          FOUNDATIONDB_CLUSTER_FILE,
          FOUNDATIONDB_PREFIX);

  /** It has often been taken down by now, and clients are waiting. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private static final int CONNECT_MILLIS = 1000;

  private final Configuration own;
  private final boolean isKnownToBeStopped;
  private @Nullable Target found;

  /** For a command that has this configuration and these options. */
  public StoreFinder(Configuration own, Recovery options) {
    this.own = own;
    this.isKnownToBeStopped = options.isOldStoreStopped();
  }

  static String locationOf(Configuration configuration) {
    Configuration absolute =
        configuration
            .with(
                CLUSTER_TLS_DIR,
                configuration
                    .get(CLUSTER_TLS_DIR)
                    .map(it -> Path.of(it).toAbsolutePath())
                    .orElse(null))
            .with(
                FOUNDATIONDB_CLUSTER_FILE,
                configuration
                    .get(FOUNDATIONDB_CLUSTER_FILE)
                    .map(Path::toAbsolutePath)
                    .orElse(null));
    return LOCATION.stream()
        .filter(absolute::isGiven)
        .map(it -> it.key() + "=" + absolute.shown(it))
        .collect(joining("\n"));
  }

  /** What a planned move from that backup must fence. */
  public OldStore sourceOf(Supplier<BackupReader> backup, Report report) {
    return new OldStore(backup.get().note(), backup::get, this::reach, new SecureRandom(), report);
  }

  @Override
  public void close() {
    if (found != null) {
      found.close();
    }
  }

  private Optional<BlockingStore> reach(String location) {
    Configuration configuration =
        new Configuration(
                location
                    .lines()
                    .map(line -> line.split("=", 2))
                    .filter(pair -> LOCATION.stream().anyMatch(it -> it.key().equals(pair[0])))
                    .collect(toMap(pair -> pair[0], pair -> pair[1])))
            .with(FOUNDATIONDB_LIBRARY, own.get(FOUNDATIONDB_LIBRARY).orElse(null))
            .with(FOUNDATIONDB_CONNECT_TIMEOUT, PATIENCE.toSeconds() + "s");
    try {
      found = new Target(configuration, FoundationDbSettings.EXISTING_TREE);
      found.blocking().requireAnswer(PATIENCE);
      return Optional.of(found.blocking());
    } catch (TransferFailure | FoundationDbException | CommandFailure | UncheckedIOException _) {
      if (configuration.usesFoundationDb()) {
        List<Address> coordinators = coordinators(configuration);
        if (coordinators.isEmpty() || coordinators.stream().anyMatch(this::accepts)) {
          requireWord("its FoundationDB may only be silent");
        }
      } else {
        requireTakenDown(configuration.get(STORE_NODES), location);
      }
      return Optional.empty();
    }
  }

  /** A store that is only slow serves again, beside its copy. */
  private void requireTakenDown(List<Address> nodes, String location) {
    // The new store may have taken the addresses over, under another name.
    List<Address> taken =
        own.usesFoundationDb() || locationOf(own).equals(location)
            ? List.of()
            : own.get(STORE_NODES);
    for (Address node : nodes) {
      if (!taken.contains(node) && accepts(node)) {
        throw new TransferFailure(
            ("the old store does not answer, but %s takes connections, so it may only be paused."
                    + " Run this again once it answers, or end its nodes for good."
                    + " If it has TLS, its cluster.tls-dir must be here too")
                .formatted(node));
      }
    }
  }

  /** None if its cluster file is not here, or cannot be understood. */
  private static List<Address> coordinators(Configuration configuration) {
    try {
      return Files.readAllLines(configuration.get(FOUNDATIONDB_CLUSTER_FILE).orElseThrow()).stream()
          .filter(line -> !line.startsWith("#") && line.contains("@"))
          .flatMap(line -> Arrays.stream(line.substring(line.indexOf('@') + 1).split(",")))
          .map(it -> Address.parse(it.strip().replace(":tls", "")))
          .toList();
    } catch (IOException | IllegalArgumentException _) {
      return List.of();
    }
  }

  private void requireWord(String doubt) {
    if (!isKnownToBeStopped) {
      throw new TransferFailure(
          ("the old store does not answer, and %s, so both clusters could serve. Run this where it"
                  + " answers. Or make sure that it has served nobody since the backup and never"
                  + " will, and give --old-store-is-stopped")
              .formatted(doubt));
    }
  }

  /** Only a refusal shows that nothing runs there. */
  private boolean accepts(Address node) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(node.host(), node.port()), CONNECT_MILLIS);
      return true;
    } catch (ConnectException _) {
      return false;
    } catch (IOException _) {
      requireWord(node + " may only be cut off");
      return false;
    }
  }
}
