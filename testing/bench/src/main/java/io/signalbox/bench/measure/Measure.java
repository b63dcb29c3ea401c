package io.signalbox.bench.measure;

import io.signalbox.bench.run.Workload;
import io.signalbox.bench.summary.SummaryCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import picocli.CommandLine.ParameterException;

/** Where {@code bin/measure} begins. */
public final class Measure {
  private static final int USAGE_STATUS = 2;
  private static final List<String> OTHERS = List.of("zookeeper", "floor");

  /** A system, and how to measure it. */
  record Side(String system, Options options) {
    /** A side of a comparison. Its own options come after the shared ones, and before the runs. */
    static Side of(String text, List<String> shared) {
      List<String> own = new ArrayList<>(Options.wordsOf(text));
      String system = OTHERS.contains(own.getFirst()) ? own.removeFirst() : "signalbox";
      if (system.equals("signalbox")) {
        own.addFirst("--checkout");
      }
      List<String> all = new ArrayList<>(shared);
      all.addAll(shared.size() - Options.parse(shared).runsGiven(), own);
      return new Side(system, Options.parse(all));
    }

    Cluster cluster(Path dir) throws IOException {
      boolean isSurvey = options.runs().stream().allMatch(Survey::is) && !system.equals("floor");
      if (options.tls && OTHERS.contains(system) && !isSurvey) {
        throw new Failure("--tls is only for Signalbox, or for a survey of ZooKeeper.");
      }
      if (options.sasl && !isSurvey) {
        throw new Failure("--sasl is only for a survey of Signalbox or ZooKeeper.");
      }
      return switch (system) {
        case "zookeeper" -> new ZooKeeperCluster(dir, options);
        case "floor" -> new FloorCluster(dir, options);
        default -> new SignalboxCluster(dir, Checkouts.launcherOf(options.checkout), options);
      };
    }
  }

  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private volatile boolean isInterrupted;

  private Measure() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Measure measure = new Measure();
    Runtime.getRuntime().addShutdownHook(new Thread(measure::interrupt));
    int status;
    try {
      status = measure.run(List.of(arguments));
    } catch (ParameterException wrong) {
      System.err.println("measure: " + wrong.getMessage());
      status = usage();
    } catch (Failure failure) {
      System.err.println("measure: " + failure.getMessage());
      status = USAGE_STATUS;
    } finally {
      measure.finished.complete(null);
    }
    System.exit(status);
  }

  /** A signal ends what runs, and then waits until the cluster is down. */
  private void interrupt() {
    isInterrupted = true;
    Program.stopAll();
    finished.join();
  }

  private int run(List<String> arguments) throws IOException, InterruptedException {
    String system = arguments.isEmpty() ? "" : arguments.getFirst();
    boolean isComparison = system.equals("compare") && arguments.size() >= 3;
    if (!isComparison && !system.equals("signalbox") && !OTHERS.contains(system)) {
      return usage();
    }
    List<String> rest = arguments.subList(isComparison ? 3 : 1, arguments.size());
    Options options = Options.parse(rest);
    List<String> labels = isComparison ? arguments.subList(1, 3) : List.of();
    List<Side> sides =
        isComparison
            ? labels.stream().map(label -> Side.of(label, rest)).toList()
            : List.of(new Side(system, options));
    for (Side side : sides) {
      // So that a mistake in the second side is told before the first has run.
      side.cluster(Path.of(""));
    }
    // Not /tmp, which is often memory: fsync would cost nothing there.
    Path dir =
        options.dir != null
            ? options.dir.toAbsolutePath().normalize()
            : Files.createTempDirectory(Path.of("/var/tmp"), "signalbox-measure.");
    int worst = isComparison ? compare(labels, sides, options, dir) : tryOut(sides.getFirst(), dir);
    if (options.dir == null && (worst == 0 || isInterrupted)) {
      delete(dir);
    } else if (options.dir == null) {
      System.err.println(
          "measure: a run failed, so its output, the nodes' logs and their data stay in " + dir);
    }
    return worst;
  }

  /** Makes the runs on a fresh cluster, and gives their worst status. */
  private int tryOut(Side side, Path dir) throws IOException, InterruptedException {
    Cluster cluster = side.cluster(dir.resolve("cluster"));
    if (Files.exists(cluster.dir())) {
      throw new Failure(dir + " holds a cluster already.");
    }
    Files.createDirectories(dir);
    Summary summary = new Summary();
    try {
      cluster.up();
      return new Trial(side.system, cluster, side.options, dir, summary)
          .runAll(() -> isInterrupted);
    } catch (Failure failure) {
      summary.add("measure: " + failure.getMessage());
      return Workload.UNFINISHED_STATUS;
    } finally {
      try {
        cluster.down();
      } catch (Failure failure) {
        summary.add("measure: " + failure.getMessage());
      }
      summary.print(dir);
    }
  }

  /** Tries the sides in turn, and then sets each run's results side by side. */
  private int compare(List<String> labels, List<Side> sides, Options options, Path dir)
      throws IOException, InterruptedException {
    int worst = 0;
    Files.createDirectories(dir);
    for (int turn = 1; turn <= options.turns; turn++) {
      for (int side = 0; side < sides.size() && !isInterrupted; side++) {
        Path own = dir.resolve(side + "-" + turn);
        int status = tryOut(sides.get(side), own);
        if (status == 0) {
          delete(own.resolve("cluster"));
        }
        worst = Math.max(worst, status);
      }
    }
    Summary summary = new Summary();
    for (int run = 1; run <= options.runs().size(); run++) {
      if (Survey.is(options.runs().get(run - 1))) {
        Survey.compare(resultsOf(dir, 0, run, options), resultsOf(dir, 1, run, options))
            .forEach(summary::add);
        continue;
      }
      List<String> results = new ArrayList<>();
      for (int side = 0; side < sides.size(); side++) {
        for (Path result : resultsOf(dir, side, run, options)) {
          results.add("%d: %s=%s".formatted(side + 1, labels.get(side).replace('=', ' '), result));
        }
      }
      if (!results.isEmpty()) {
        summary.add(new SummaryCommand(), results);
      }
    }
    summary.print(dir);
    return worst;
  }

  private static List<Path> resultsOf(Path dir, int side, int run, Options options) {
    return IntStream.rangeClosed(1, options.turns)
        .mapToObj(turn -> Trial.resultOf(dir.resolve(side + "-" + turn), run))
        .filter(Files::exists)
        .toList();
  }

  private static void delete(Path dir) throws IOException {
    try (var paths = Files.walk(dir)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  private static int usage() throws IOException {
    try (var text = Measure.class.getResourceAsStream("usage.txt")) {
      text.transferTo(System.err);
    }
    return USAGE_STATUS;
  }
}
