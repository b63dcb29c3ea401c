package io.signalbox.chaos;

import io.signalbox.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** What a chaos run is to do: its cluster, its load and its faults. */
final class ChaosOptions {
  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Where the cluster and the file 'history' go. Default: a new temporary one.")
  Path directory;

  @Option(names = "--seconds", description = "How long faults go on.")
  int seconds = 60;

  @Option(names = "--stores", description = "Store nodes.")
  int stores = 3;

  @Option(
      names = "--foundationdb",
      description = "The store nodes are FoundationDB's: fdbserver and fdbcli must be on the PATH.")
  boolean onFoundationDb;

  @Option(names = "--zones", description = "Deals the nodes out to so many zones.")
  int zones;

  @Option(names = "--copies", description = "How many copies the store keeps: 3 or 5.")
  int copies = 3;

  @Option(names = "--servers", description = "Servers.")
  int servers = 3;

  @Option(names = "--port", description = "The first of the cluster's 100 ports.")
  int port = 2381;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for the cluster.")
  List<String> settings;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "What is done to nodes. Disks are lost only if there are 3 stores or more.")
  List<Fault> faults = new ArrayList<>(Stream.of(Fault.values()).filter(Fault::isUsual).toList());

  @Option(
      names = "--all-faults",
      description =
          "Also drain-server and drain-store (SIGTERM), stall-server (over 11 s), slow-disks,"
              + " slow-server-link, slow-store-link, lossy-server-link, lossy-store-link,"
              + " resize-store, replace-store, restart-second-store, lose-zone (with --zones 3) and"
              + " kill-two-stores (with --copies 5).")
  boolean withAllFaults;

  @Option(
      names = "--keeper-clients",
      description = "Let some clients also send ClickHouse Keeper's requests, and ask for pages.")
  boolean withKeeperClients;

  @Option(
      names = "--pile-ups",
      description =
          "Beside the faults, unequal slow disks, lost packets, a backlog, reconnects and a lost"
              + " rack come together.")
  boolean withPileups;

  @Option(names = "--limits", description = "Keeps changing limits on the clients' rates.")
  boolean withLimits;

  @Option(
      names = "--slow-listener",
      description =
          "One client stays seconds behind its events. It adds 3 MB a second to the history.")
  boolean withSlowListener;

  @Option(
      names = "--combined",
      description = "Each store node is a server too, and there are no others. The layout stays.")
  boolean isCombined;

  @Option(
      names = "--undisturbed",
      arity = "0..1",
      fallbackValue = "true",
      description =
          "A stall that no fault explains excuses nothing. Give =false on a busy machine.")
  boolean isUndisturbed = true;

  @Option(names = "--tls", description = "Nodes use TLS between themselves.")
  boolean withTls;

  @Option(
      names = "--fleet",
      paramLabel = "OPTIONS",
      description = "Runs 'bench fleet --strict OPTIONS' beside the recorded clients.")
  String fleetOptions;

  @Option(names = "--backups", description = "Takes backups, and checks each against the history.")
  boolean withBackups;

  @Option(
      names = "--upgrade-to",
      paramLabel = "LAUNCHER",
      description =
          "The next release's bin/signalbox. Between the faults, every node is upgraded, rolled"
              + " back and upgraded again, and that is confirmed. It may outlast the faults.")
  Path nextRelease;

  @Option(names = "--clients", description = "Sessions at a time. One in five is the official's.")
  int clients = 50;

  @Option(names = "--rate", description = "Moves a second, of about three requests each.")
  int movesPerSecond = 400;

  @Option(names = "--session-seconds", description = "The session timeout that clients ask for.")
  int sessionSeconds = 6;

  @Option(names = "--cut-seconds", description = "Mean time between harms to one client.")
  int cutSeconds = 6;

  @Option(names = "--seed", description = "Chooses faults and requests, but not their timing.")
  Long seed;

  @Option(
      names = "--connect",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Records against these servers and starts none. Harm the nodes yourself, and stop"
              + " when the time is up.")
  List<Address> outsideServers;

  @Option(
      names = "--longest-freeze-seconds",
      description = "With --connect: the longest that you will pause a node or cut it off.")
  int longestFreezeSeconds = 10;

  @Option(
      names = "--fault-file",
      paramLabel = "FILE",
      description =
          "With --connect: only the time in which this file exists counts as a fault. Create it a"
              + " second before each, and delete it when that is undone.")
  Path faultFile;

  @Option(
      names = "--stop-file",
      paramLabel = "FILE",
      description = "With --connect: the time is up as soon as this file exists.")
  Path stopFile;

  /** Checks them, and fills in what was left open. */
  void settle() throws IOException {
    if (seconds < 1 || clients < 1 || movesPerSecond < 1 || sessionSeconds < 1 || cutSeconds < 1) {
      throw new ChaosFailure("times, clients and the rate must be at least 1");
    }
    if (stopFile != null && outsideServers == null) {
      throw new ChaosFailure("--stop-file needs --connect");
    }
    if (isCombined && (onFoundationDb || withPileups || nextRelease != null)) {
      throw new ChaosFailure("--combined takes no --foundationdb, --pile-ups or --upgrade-to");
    }
    directory =
        directory == null ? Files.createTempDirectory("chaos") : Files.createDirectories(directory);
    seed = seed == null ? new SplittableRandom().nextInt(1_000_000) : seed;
    if (withAllFaults) {
      faults = new ArrayList<>(List.of(Fault.values()));
    }
    if (onFoundationDb) {
      faults.removeIf(Fault::needsBuiltInStore);
    }
    if (isCombined) {
      servers = 0;
      faults.removeIf(fault -> fault.hitsServers() || fault.concernsLayout());
    }
    faults.removeIf(fault -> !isSurvivable(fault));
  }

  private boolean isSurvivable(Fault fault) {
    return switch (fault) {
      case LOSE_ZONE -> stores >= 3 && zones >= 3;
      case KILL_TWO_STORES -> stores >= 5 && copies == 5;
      default -> stores >= 3 || !(fault.losesDisk() || fault.concernsLayout());
    };
  }
}
