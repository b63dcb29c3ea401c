package io.signalbox.chaos;

import io.signalbox.history.Reach;
import io.signalbox.history.load.Load;
import io.signalbox.localfdb.LocalFoundationDb;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * One run: starts a cluster, records a load while it is harmed, and stops it. It judges nothing.
 */
final class ChaosRun {
  private static final Duration FIRST_RACK_LOSS = Duration.ofSeconds(3);
  private static final Duration TIME_BETWEEN_RACK_LOSSES = Duration.ofSeconds(60);
  private static final Duration TIME_BETWEEN_BACKUPS = Duration.ofSeconds(45);
  private static final Duration FAULT_FILE_PAUSE = Duration.ofMillis(50);

  private final ChaosOptions options;
  private final Path history;
  private final List<String> complaints = new ArrayList<>();

  /** The loss of a zone takes servers too, and so waits for their other faults. */
  private final Lock serverFaults = new ReentrantLock(true);

  private final Lock storeFaults = new ReentrantLock(true);

  private long startNanos;

  /** Null on the built-in store. */
  private LocalFoundationDb foundationDb;

  ChaosRun(ChaosOptions options, Path history) {
    this.options = options;
    this.history = history;
  }

  /** Returns what went wrong that the history cannot show. */
  List<String> perform() throws IOException, InterruptedException {
    if (options.outsideServers != null) {
      record(options.outsideServers, null);
    } else if (options.onFoundationDb) {
      // The servers have the first ports, three each.
      try (var running =
          LocalFoundationDb.up(
              options.directory.resolve("foundationdb"),
              options.port + 3 * options.servers,
              options.stores)) {
        foundationDb = running;
        recordOnOwnCluster();
      }
    } else {
      recordOnOwnCluster();
    }
    return complaints;
  }

  private void recordOnOwnCluster() throws IOException, InterruptedException {
    try (Cluster cluster = Cluster.up(options.directory, clusterFlags())) {
      record(cluster.servers(), cluster);
    }
  }

  private List<String> clusterFlags() {
    List<String> flags =
        new ArrayList<>(List.of("--servers=" + options.servers, "--port=" + options.port));
    if (foundationDb == null) {
      flags.addAll(
          List.of(
              "--stores=" + options.stores,
              "--zones=" + options.zones,
              "--set=store.copies=" + options.copies));
    } else {
      flags.add("--foundationdb=" + foundationDb.clusterFile());
      // A server may be restarted in the middle of an outage.
      flags.add("--set=foundationdb.connect-timeout=2m");
    }
    if (options.isCombined) {
      flags.add("--combined");
    }
    if (options.withTls) {
      flags.addAll(List.of("--tls", "--set=server.allow-plaintext=true"));
    }
    if (options.settings != null) {
      options.settings.forEach(setting -> flags.add("--set=" + setting));
    }
    return flags;
  }

  /** The cluster is null if it is not ours to harm. */
  private void record(List<Address> addresses, Cluster cluster)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(options.seed);
    Load load =
        new Load(
            addresses,
            "/chaos-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX),
            options.clients,
            options.movesPerSecond,
            Duration.ofSeconds(options.sessionSeconds),
            Duration.ofSeconds(options.cutSeconds));
    try (Fleet fleet =
            options.fleetOptions == null
                ? null
                : Fleet.start(options.directory, addresses, options.seconds, options.fleetOptions);
        Recording recording = new Recording(history, load, random.split())) {
      if (options.withKeeperClients) {
        recording.includeKeeperClients();
      }
      if (options.withSlowListener) {
        recording.includeSlowListener();
      }
      if (options.isCombined) {
        recording.widenEveryReach();
      }
      startNanos = System.nanoTime();
      if (options.isUndisturbed) {
        recording.declareUndisturbed();
      }
      if (!recording.start()) {
        throw new ChaosFailure("nothing serves at " + addresses);
      }
      progress("the clients have started");
      harm(recording, cluster, random);
      // Outages stop the expiry clock, so until now it may be that no session has expired.
      progress("no more faults of nodes, and a last quarter of the clients vanish");
      Thread.sleep(recording.loseRack());
      progress("waiting for every client to be served");
      if (!recording.finish()) {
        complaints.add("the cluster did not recover, so the final tree was not read");
      }
      if (fleet != null) {
        fleet.awaitComplaint().ifPresent(complaints::add);
      }
    }
  }

  private void harm(Recording recording, Cluster cluster, SplittableRandom random)
      throws InterruptedException {
    List<LongFunction<Callable<List<String>>>> nemeses = new ArrayList<>();
    if (cluster != null) {
      nemeses.add(nemesis(cluster, recording, true, random.split()));
      nemeses.add(nemesis(cluster, recording, false, random.split()));
    }
    // They have asked which nodes there are, which on a busy machine can take all of a short run.
    long endNanos = System.nanoTime() + Duration.ofSeconds(options.seconds).toNanos();
    List<Callable<List<String>>> tasks = new ArrayList<>();
    if (cluster == null) {
      tasks.add(() -> awaitOutsideFaults(recording, endNanos));
    } else {
      nemeses.forEach(nemesis -> tasks.add(nemesis.apply(endNanos)));
      if (options.nextRelease != null) {
        List<Lock> turns = List.of(storeFaults, serverFaults);
        tasks.add(
            new RollingUpgrade(
                cluster, recording, options.nextRelease, turns, random.split(), this::progress));
      }
      if (options.withPileups) {
        tasks.add(new Pileups(cluster, recording, random.split(), endNanos, this::progress));
      }
      if (options.withLimits) {
        tasks.add(
            new Limiter(
                cluster,
                recording,
                options.movesPerSecond,
                random.split(),
                endNanos,
                this::progress));
      }
      if (options.withBackups) {
        tasks.add(() -> takeBackups(cluster, recording, endNanos));
      }
    }
    tasks.add(() -> loseRacks(recording, endNanos));
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<List<String>> outcome : threads.invokeAll(tasks)) {
        try {
          complaints.addAll(outcome.get());
        } catch (ExecutionException e) {
          // What has been recorded is still worth checking.
          complaints.add(e.getCause().getMessage());
        }
      }
    }
  }

  /** Gives a task that harms until the time that it is given. */
  private LongFunction<Callable<List<String>>> nemesis(
      Cluster cluster, Recording recording, boolean onServers, SplittableRandom random) {
    boolean ours = onServers || foundationDb == null;
    Processes processes = ours ? cluster : new FoundationDbProcesses(foundationDb);
    Supplier<List<String>> nodes =
        !ours ? foundationDb::names : onServers ? cluster::serverNodes : cluster::storeNodes;
    List<Fault> own =
        options.faults.stream().filter(fault -> fault.hitsServers() == onServers).toList();
    Duration maxLength = Duration.ofSeconds(2L * options.sessionSeconds);
    var layoutFaults =
        new LayoutFaults(cluster, recording, options.stores, serverFaults, random, this::progress);
    Nemesis nemesis =
        new Nemesis(
            cluster, processes, recording, nodes, layoutFaults, maxLength, random, this::progress);
    return endNanos -> () -> nemesis.run(own, endNanos, onServers ? serverFaults : storeFaults);
  }

  private List<String> awaitOutsideFaults(Recording recording, long endNanos)
      throws InterruptedException {
    String what = "whatever was done from outside";
    long maxHoldNanos = Duration.ofSeconds(options.longestFreezeSeconds).toNanos();
    BooleanSupplier isFault = () -> options.faultFile == null || Files.exists(options.faultFile);
    while (comesTrueBy(isFault, endNanos)) {
      recording.faultBegan(what, maxHoldNanos, Reach.EVERYTHING);
      comesTrueBy(() -> !isFault.getAsBoolean(), endNanos);
      recording.faultEnded(what);
    }
    return List.of();
  }

  private boolean comesTrueBy(BooleanSupplier condition, long endNanos)
      throws InterruptedException {
    while (isBefore(endNanos) && !condition.getAsBoolean()) {
      Thread.sleep(FAULT_FILE_PAUSE);
    }
    return isBefore(endNanos);
  }

  private boolean isBefore(long endNanos) {
    return System.nanoTime() < endNanos
        && (options.stopFile == null || !Files.exists(options.stopFile));
  }

  private List<String> loseRacks(Recording recording, long endNanos) throws InterruptedException {
    for (Duration gap = FIRST_RACK_LOSS;
        System.nanoTime() + gap.toNanos() < endNanos;
        gap = TIME_BETWEEN_RACK_LOSSES) {
      long dueNanos = System.nanoTime() + gap.toNanos();
      if (!comesTrueBy(() -> System.nanoTime() >= dueNanos, endNanos)) {
        break;
      }
      progress("a quarter of the clients vanish");
      recording.loseRack();
    }
    return List.of();
  }

  private List<String> takeBackups(Cluster cluster, Recording recording, long endNanos)
      throws InterruptedException, IOException {
    for (int number = 1; System.nanoTime() + TIME_BETWEEN_BACKUPS.toNanos() < endNanos; number++) {
      Thread.sleep(TIME_BETWEEN_BACKUPS);
      Path file = BackupsAsReads.file(options.directory, number);
      Files.deleteIfExists(file);
      recording.aroundBackup(number, () -> progress("backup: " + cluster.backUp(file)));
    }
    return List.of();
  }

  private void progress(String news) {
    System.out.printf(Locale.ROOT, "%8.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, news);
  }
}
