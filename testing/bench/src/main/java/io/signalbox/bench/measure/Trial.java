package io.signalbox.bench.measure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.signalbox.bench.summary.LedgerCommand;
import io.signalbox.bench.summary.RecoveryCommand;
import io.signalbox.bench.summary.SummaryCommand;
import io.signalbox.bench.survey.Figures;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The runs on one cluster, one after another. */
final class Trial {
  private static final List<String> ALL_FAULTS =
      Options.wordsOf(
          "surge kill-leader freeze-leader kill-follower freeze-store slow-link kill-store"
              + " kill-server kill-servers restart-all");

  /** By then a store has forgotten the versions from before the stage. */
  private static final int WEIGHING_SECOND = 12;

  private static final int FAULT_SECOND = 2;

  private static final String READERS = "readers:";

  /** How the faults' names begin that last until a workload ends them. */
  private static final String SLOW_SERVER = "slow-server-";

  private final String system;
  private final Cluster cluster;
  private final Options options;
  private final Path dir;
  private final Summary summary;
  private List<Cluster.Node> nodes;

  Trial(String system, Cluster cluster, Options options, Path dir, Summary summary) {
    this.system = system;
    this.cluster = cluster;
    this.options = options;
    this.dir = dir;
    this.summary = summary;
  }

  /** Where the run with that number, from one, leaves its JSON. */
  static Path resultOf(Path dir, int number) {
    return dir.resolve("run-" + number + ".json");
  }

  /** Gives the worst exit status. The cluster must be up. */
  int runAll(BooleanSupplier isInterrupted) throws IOException {
    int worst = 0;
    nodes = cluster.nodes();
    for (int number = 1;
        number <= options.runs().size() && !isInterrupted.getAsBoolean();
        number++) {
      String run = options.runs().get(number - 1);
      if (run.equals("restart")) {
        restart(isInterrupted);
      } else if (run.startsWith(READERS)) {
        worst = Math.max(worst, measureReaders(number, run.substring(READERS.length()).strip()));
      } else if (Survey.is(run)) {
        worst = Math.max(worst, survey(number, Options.wordsOf(run)));
      } else if (Options.wordsOf(run).getFirst().equals("commands")) {
        worst = Math.max(worst, timeCommands(Options.wordsOf(run)));
      } else if (run.equals("backup")) {
        worst = Math.max(worst, backUp());
      } else {
        worst = Math.max(worst, measure(number, run, new Progress()));
      }
    }
    return worst;
  }

  private void restart(BooleanSupplier isInterrupted) throws IOException {
    Program start = cluster.killForRestart();
    long beganNanos = System.nanoTime();
    String said = start.text();
    // A start says so if it gives up waiting, as it does for a node with much data.
    long limitNanos = beganNanos + Duration.ofSeconds(options.limitSeconds).toNanos();
    while (cluster instanceof SignalboxCluster signalbox
        && !said.isEmpty()
        && !signalbox.isWell()) {
      if (isInterrupted.getAsBoolean() || System.nanoTime() - limitNanos > 0) {
        throw new Failure("The node has not come back.");
      }
    }
    double seconds = (System.nanoTime() - beganNanos) / 1e9;
    summary.add(String.format(Locale.ROOT, "== %s: restart: %.1f s %s", system, seconds, said));
    nodes = cluster.nodes();
    summary.add(ResidentMemory.of(nodes));
  }

  /** Gives an exit status. The file is not kept. */
  private int backUp() throws IOException {
    if (!(cluster instanceof SignalboxCluster signalbox)) {
      throw new Failure("The run 'backup' is only for Signalbox.");
    }
    Path file = dir.resolve("backup");
    long beganNanos = System.nanoTime();
    List<String> said = new ArrayList<>(List.of(""));
    int status = signalbox.backup(file).follow(said::add);
    long seconds = Duration.ofNanos(System.nanoTime() - beganNanos).toSeconds();
    summary.add(
        "== %s: backup: exit %d after %d s: %s".formatted(system, status, seconds, said.getLast()));
    Files.deleteIfExists(file);
    return status;
  }

  /** With --ledger it leaves each node's stacks, in the collapsed form of flame graphs. */
  private int survey(int number, List<String> run) throws IOException {
    Path result = resultOf(dir, number);
    Profiler profiler =
        new Profiler(options.ledger ? nodes : List.of(), dir.resolve("run-" + number));
    profiler.startStacks();
    int status =
        Survey.program(cluster, options, nodes, run.subList(1, run.size()))
            .with(List.of("--output", result))
            .follow(System.out::println);
    profiler.stopStacks();
    summary.add("== %s: exit %d: %s".formatted(system, status, Figures.HEADING));
    if (Files.exists(result)) {
      Figures.read(result).forEach(figures -> summary.add(figures.line()));
    }
    return status;
  }

  private int timeCommands(List<String> run) throws IOException {
    if (!(cluster instanceof SignalboxCluster signalbox)) {
      throw new Failure("The run 'commands' is only for Signalbox.");
    }
    return new Commands(signalbox, dir, summary).run(run.subList(1, run.size()));
  }

  private int measureReaders(int number, String run) throws IOException {
    if (!(cluster instanceof SignalboxCluster signalbox)
        || options.tls
        || number < options.runs().size()) {
      throw new Failure("'readers:' needs Signalbox without --tls, and must be the last run.");
    }
    try (var readers = new StreamReaders(signalbox, cluster.dir().resolve("readers"))) {
      readers.start();
      Progress progress = new Progress();
      progress.onceAfter(1, readers::freeze);
      int status = measure(number, run, progress);
      readers.catchUp().forEach(summary::add);
      return status;
    }
  }

  private int measure(int number, String run, Progress progress) throws IOException {
    long beganNanos = System.nanoTime();
    Path result = resultOf(dir, number);
    Path log = dir.resolve("run-" + number + ".log");
    Path marks = Files.writeString(cluster.dir().resolve("marks"), "");
    Profiler profiler =
        new Profiler(options.ledger ? nodes : List.of(), dir.resolve("run-" + number));
    if (options.ledger) {
      profiler.start();
    }
    CommitCounts commits = commitCounts();
    ThreadTimes times = new ThreadTimes(nodes);
    Heaps heaps = new Heaps();

    int status = load(Options.wordsOf(run), result, log, heaps, progress);

    long seconds = Duration.ofNanos(System.nanoTime() - beganNanos).toSeconds();
    summary.add("== %s: %s: exit %d after %d s".formatted(system, run, status, seconds));
    summary.add(new ThreadTimes(nodes).since(times));
    summary.add(ResidentMemory.of(nodes));
    commitCounts().since(commits).ifPresent(summary::add);
    heaps.lines().forEach(summary::add);
    List<String> recordings = profiler.stop();
    if (!Files.exists(result)) {
      summary.addEndOf(log);
    } else {
      if (options.ledger) {
        summary.add(
            new LedgerCommand(), Stream.concat(Stream.of(result), recordings.stream()).toList());
      }
      summary.add(new SummaryCommand(), List.of(result));
      if (run.startsWith("faults")) {
        summary.add(new RecoveryCommand(), List.of(result, marks));
      }
    }
    if (Files.size(marks) > 0) {
      nodes = cluster.nodes();
    }
    return status;
  }

  /** Runs a workload, and beside it the weighing or the fault that its first word asks for. */
  private int load(List<String> run, Path result, Path log, Heaps heaps, Progress progress)
      throws IOException {
    String first = run.getFirst();
    List<String> rest = run.subList(1, run.size());
    try (ExecutorService aside = Executors.newSingleThreadExecutor();
        PrintWriter copy = new PrintWriter(Files.newBufferedWriter(log, UTF_8), true)) {
      List<String> workload = run;
      if (first.equals("heap:")) {
        workload = rest;
        progress.atSecond(
            WEIGHING_SECOND, stage -> aside.execute(() -> weigh(stage, progress, heaps)));
      } else if (cluster instanceof SignalboxCluster signalbox && first.startsWith(SLOW_SERVER)) {
        workload = new ArrayList<>(rest);
        workload.addAll(List.of("--fault", commandOf(signalbox, first.replace(":", ""))));
      } else if (cluster instanceof SignalboxCluster signalbox && first.endsWith(":")) {
        workload = rest;
        Program fault = new Program().with(signalbox.fault(first.replace(":", "")));
        progress.onceAfter(FAULT_SECOND, () -> aside.execute(() -> strike(fault)));
      } else if (cluster instanceof SignalboxCluster signalbox && first.equals("faults")) {
        workload = withFaults(signalbox, rest.isEmpty() ? ALL_FAULTS : rest);
      }
      return bench(workload, result)
          .follow(
              line -> {
                System.out.println(line);
                copy.println(line);
                progress.accept(line);
              });
    }
  }

  private Program bench(List<String> workload, Path result) throws IOException {
    Program bench =
        new Program("timeout", options.limitSeconds, Program.ROOT.resolve("bin/signalbox"), "bench")
            .with(workload)
            .with(cluster.workloadOptions());
    for (Cluster.Node node : nodes) {
      bench.with(
          List.of("--node", node.pid() + (node.kind().equals("store") ? "=store" : "=server")));
    }
    return bench.with(List.of("--connect", connect(), "--disk", dir, "--output", result));
  }

  private List<String> withFaults(SignalboxCluster signalbox, List<String> faults) {
    List<String> words = new ArrayList<>(Options.wordsOf(options.mainJob("--of-peak 0.7")));
    for (String name : faults) {
      words.addAll(
          name.equals("surge")
              ? List.of("--surge", "2")
              : List.of("--fault", name + "=" + commandOf(signalbox, name)));
    }
    return words;
  }

  private static String commandOf(SignalboxCluster signalbox, String fault) {
    return signalbox.fault(fault).stream().map(Trial::quoted).collect(joining(" "));
  }

  private void weigh(String stage, Progress progress, Heaps heaps) {
    try {
      heaps.weigh(stage, nodes, dir);
      if (!progress.isIn(stage)) {
        heaps.noteTooLate(stage);
      }
    } catch (IOException | Failure failure) {
      summary.add("'" + stage + "' could not be weighed: " + failure.getMessage());
    }
  }

  private void strike(Program fault) {
    try {
      fault.run();
    } catch (Failure failure) {
      summary.add("the fault failed: " + failure.getMessage());
    }
  }

  private CommitCounts commitCounts() throws IOException {
    return new CommitCounts(
        cluster instanceof SignalboxCluster && !options.tls
            ? Stream.of(connect().split(",", -1)).map(Address::parse).toList()
            : List.of());
  }

  private String connect() throws IOException {
    return Files.readString(cluster.dir().resolve("connect")).strip();
  }

  private static String quoted(String word) {
    return "'" + word.replace("'", "'\\''") + "'";
  }
}
