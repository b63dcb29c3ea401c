package io.signalbox.chaos;

import io.signalbox.foundationdb.FoundationDbException;
import io.signalbox.foundationdb.LocalFoundationDb;
import io.signalbox.history.Entry;
import io.signalbox.history.HistoryFile;
import io.signalbox.history.Trace;
import io.signalbox.history.check.Checker;
import io.signalbox.history.check.Verdict;
import io.signalbox.history.load.Load;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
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
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code signalbox chaos}: records a load while nodes fail, and checks it against each promise. */
@Command(
    name = "signalbox chaos",
    description = {
      "Starts a cluster and harms its nodes and its clients' connections under load. Records all"
          + " that the clients send and receive, and checks the record against each promise."
    },
    sortOptions = false,
    showDefaultValues = true,
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:every promise was put to the test, and held",
      "1:a promise was broken, a node stopped by itself, or the run failed",
      "3:nothing was broken, but some promise was never put to the test"
    })
public final class ChaosCommand implements Callable<Integer> {
  private static final int BROKEN = 1;
  private static final int INCOMPLETE = 3;
  private static final Duration FIRST_RACK_LOSS = Duration.ofSeconds(3);
  private static final Duration TIME_BETWEEN_RACK_LOSSES = Duration.ofSeconds(60);
  private static final Duration TIME_BETWEEN_BACKUPS = Duration.ofSeconds(45);

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Where the cluster and the file 'history' go. Default: a new temporary one.")
  private Path directory;

  @Option(names = "--seconds", description = "How long faults go on.")
  private int seconds = 60;

  @Option(names = "--stores", description = "Store nodes.")
  private int stores = 3;

  @Option(
      names = "--foundationdb",
      description = "The store nodes are FoundationDB's: fdbserver and fdbcli must be on the PATH.")
  private boolean onFoundationDb;

  @Option(names = "--servers", description = "Servers.")
  private int servers = 3;

  @Option(names = "--port", description = "The first of the cluster's 100 ports.")
  private int port = 2381;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for the cluster.")
  private List<String> settings;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "What is done to nodes. Disks are lost only if there are 3 stores or more.")
  private List<Fault> faults =
      new ArrayList<>(Stream.of(Fault.values()).filter(Fault::isUsual).toList());

  @Option(
      names = "--all-faults",
      description = "Also drain-server and drain-store (SIGTERM), and stall-server (over 11 s).")
  private boolean withAllFaults;

  @Option(names = "--tls", description = "Nodes use TLS between themselves.")
  private boolean withTls;

  @Option(
      names = "--fleet",
      paramLabel = "OPTIONS",
      description = "Runs 'bench fleet --strict OPTIONS' beside the recorded clients.")
  private String fleetOptions;

  @Option(names = "--backups", description = "Takes backups, and checks each against the history.")
  private boolean withBackups;

  @Option(names = "--clients", description = "Sessions at a time. One in five is the official's.")
  private int clients = 50;

  @Option(names = "--rate", description = "Moves a second, of about three requests each.")
  private int movesPerSecond = 400;

  @Option(names = "--session-seconds", description = "The session timeout that clients ask for.")
  private int sessionSeconds = 6;

  @Option(names = "--cut-seconds", description = "Mean time between harms to one client.")
  private int cutSeconds = 6;

  @Option(names = "--seed", description = "Chooses faults and requests, but not their timing.")
  private Long seed;

  @Option(
      names = "--connect",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Records against these servers and starts none. Harm the nodes yourself, and stop"
              + " when the time is up.")
  private List<Address> outsideServers;

  @Option(
      names = "--longest-freeze-seconds",
      description = "With --connect: the longest that you will pause a node or cut it off.")
  private int longestFreezeSeconds = 10;

  @Option(names = "--check", paramLabel = "FILE", description = "Only checks a saved history.")
  private Path savedHistory;

  @Option(
      names = "--trace",
      paramLabel = "CLIENT",
      description = "With --check: prints all that one client sent and received instead.")
  private Integer tracedClient;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  private boolean help;

  private final List<String> complaints = new ArrayList<>();
  private long startNanos;

  /** Null on the built-in store. */
  private LocalFoundationDb foundationDb;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new ChaosCommand())
            .registerConverter(Address.class, Address::parse)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler((failure, _, _) -> report(failure))
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (savedHistory != null && tracedClient != null) {
      read(savedHistory, new Trace(tracedClient, System.out::println));
      return 0;
    }
    if (savedHistory != null) {
      return check(savedHistory);
    }
    if (seconds < 1 || clients < 1 || movesPerSecond < 1 || sessionSeconds < 1 || cutSeconds < 1) {
      throw new ChaosFailure("times, clients and the rate must be at least 1");
    }
    directory =
        directory == null ? Files.createTempDirectory("chaos") : Files.createDirectories(directory);
    seed = seed == null ? new SplittableRandom().nextInt(1_000_000) : seed;
    if (withAllFaults) {
      faults = new ArrayList<>(List.of(Fault.values()));
    }
    Path history = directory.resolve("history");
    System.out.println("Seed " + seed + ", recording to " + history);
    if (outsideServers != null) {
      record(history, outsideServers, null);
    } else if (onFoundationDb) {
      faults.removeIf(Fault::needsBuiltInStore);
      // The servers have the first ports, three each.
      try (var running =
          LocalFoundationDb.up(directory.resolve("foundationdb"), port + 3 * servers, stores)) {
        foundationDb = running;
        recordOnOwnCluster(history);
      }
    } else {
      recordOnOwnCluster(history);
    }
    return check(history);
  }

  private void recordOnOwnCluster(Path history) throws IOException, InterruptedException {
    try (Cluster cluster = Cluster.up(directory, clusterOptions())) {
      record(history, cluster.servers(), cluster);
    }
  }

  private List<String> clusterOptions() {
    List<String> options = new ArrayList<>(List.of("--servers=" + servers, "--port=" + port));
    if (foundationDb == null) {
      options.add("--stores=" + stores);
    } else {
      options.add("--foundationdb=" + foundationDb.clusterFile());
      // A server may be restarted in the middle of an outage.
      options.add("--set=foundationdb.connect-timeout=2m");
    }
    if (withTls) {
      options.add("--tls");
    }
    if (settings != null) {
      settings.forEach(setting -> options.add("--set=" + setting));
    }
    return options;
  }

  /** The cluster is null if it is not ours to harm. */
  private void record(Path history, List<Address> addresses, Cluster cluster)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    Load load =
        new Load(
            addresses,
            "/chaos-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX),
            clients,
            movesPerSecond,
            Duration.ofSeconds(sessionSeconds),
            Duration.ofSeconds(cutSeconds));
    try (Fleet fleet =
            fleetOptions == null ? null : Fleet.start(directory, addresses, seconds, fleetOptions);
        Recording recording = new Recording(history, load, random.split())) {
      startNanos = System.nanoTime();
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
    long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    List<Callable<List<String>>> tasks = new ArrayList<>();
    if (cluster == null) {
      tasks.add(() -> awaitOutsideFaults(recording));
    } else {
      tasks.add(nemesis(cluster, recording, true, random.split(), endNanos));
      tasks.add(nemesis(cluster, recording, false, random.split(), endNanos));
      if (withBackups) {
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

  private Callable<List<String>> nemesis(
      Cluster cluster,
      Recording recording,
      boolean onServers,
      SplittableRandom random,
      long endNanos) {
    boolean ours = onServers || foundationDb == null;
    Processes processes = ours ? cluster : new FoundationDbProcesses(foundationDb);
    List<String> nodes =
        !ours
            ? foundationDb.names()
            : IntStream.rangeClosed(1, onServers ? servers : stores)
                .mapToObj(number -> (onServers ? "server-" : "store-") + number)
                .toList();
    List<Fault> own =
        faults.stream()
            .filter(
                fault -> fault.hitsServers() == onServers && (stores >= 3 || !fault.losesDisk()))
            .toList();
    Duration maxLength = Duration.ofSeconds(2L * sessionSeconds);
    Nemesis nemesis =
        new Nemesis(cluster, processes, recording, nodes, maxLength, random, this::progress);
    return () -> nemesis.run(own, endNanos);
  }

  private List<String> awaitOutsideFaults(Recording recording) throws InterruptedException {
    String what = "whatever was done from outside";
    recording.faultBegan(what, Duration.ofSeconds(longestFreezeSeconds).toNanos());
    Thread.sleep(Duration.ofSeconds(seconds));
    recording.faultEnded(what);
    return List.of();
  }

  private List<String> loseRacks(Recording recording, long endNanos) throws InterruptedException {
    for (Duration gap = FIRST_RACK_LOSS;
        System.nanoTime() + gap.toNanos() < endNanos;
        gap = TIME_BETWEEN_RACK_LOSSES) {
      Thread.sleep(gap);
      progress("a quarter of the clients vanish");
      recording.loseRack();
    }
    return List.of();
  }

  private List<String> takeBackups(Cluster cluster, Recording recording, long endNanos)
      throws InterruptedException, IOException {
    for (int number = 1; System.nanoTime() + TIME_BETWEEN_BACKUPS.toNanos() < endNanos; number++) {
      Thread.sleep(TIME_BETWEEN_BACKUPS);
      Path file = BackupsAsReads.file(directory, number);
      Files.deleteIfExists(file);
      recording.aroundBackup(number, () -> progress("backup: " + cluster.backUp(file)));
    }
    return List.of();
  }

  private int check(Path history) throws IOException {
    Checker checker = new Checker();
    BackupsAsReads backups = new BackupsAsReads(history.toAbsolutePath().getParent(), checker);
    read(history, backups);
    Verdict verdict = checker.verdict();
    System.out.println("\n" + verdict.render() + "\n");
    if (withBackups || backups.count() > 0) {
      System.out.println("Backups checked as reads: " + backups.count());
    }
    if (withBackups && backups.count() == 0) {
      complaints.add("no backup was finished");
    }
    complaints.forEach(complaint -> System.out.println("FAILED: " + complaint));
    if (!verdict.broken().isEmpty()) {
      System.out.println("BROKEN: " + verdict.broken());
    }
    if (!complaints.isEmpty() || !verdict.broken().isEmpty()) {
      return BROKEN;
    }
    if (!verdict.unexercised().isEmpty()) {
      System.out.println("Nothing was broken, but never tested: " + verdict.unexercised());
      return INCOMPLETE;
    }
    System.out.println("Every promise held.");
    return 0;
  }

  private static void read(Path history, Consumer<Entry> sink) throws IOException {
    try (InputStream in = Files.newInputStream(history)) {
      HistoryFile.read(in, sink);
    }
  }

  private void progress(String news) {
    System.out.printf(Locale.ROOT, "%8.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, news);
  }

  private static int report(Exception failure) throws Exception {
    if (!(failure instanceof ChaosFailure
        || failure instanceof FoundationDbException
        || failure instanceof IOException
        || failure instanceof UncheckedIOException)) {
      throw failure;
    }
    boolean isExplained =
        failure instanceof ChaosFailure || failure instanceof FoundationDbException;
    System.err.println("signalbox: " + (isExplained ? failure.getMessage() : failure));
    return BROKEN;
  }
}
