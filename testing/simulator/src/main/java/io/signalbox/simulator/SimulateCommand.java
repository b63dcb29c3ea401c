package io.signalbox.simulator;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs seeds, one to a thread. It exits with 1 if any of them breaks an invariant. */
@Command(
    name = "simulate",
    description = "Runs a whole cluster under faults in virtual time, and checks each promise.")
public final class SimulateCommand implements Callable<Integer> {
  private static final int PROGRESS_SEEDS = 1000;

  @Option(
      names = "--seed",
      required = true,
      paramLabel = "N[..M]",
      description = "One seed, or a range with both ends included.")
  private String seeds;

  @Option(names = "--threads", description = "How many seeds run at once. Default: one a core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print every fault and frame, and the nodes' logs.")
  private boolean tracing;

  @Option(names = "--keep-going", description = "Go on after a seed has failed.")
  private boolean keepGoing;

  @Option(
      names = "--pile-ups",
      description =
          "Also let unequal slow disks, stuck and narrow connections, backlogs, reconnects and lost"
              + " racks come together.")
  private boolean withPileups;

  @Option(
      names = "--netty-clients",
      description = "Let one client in five send its watches and requests behind its handshakes.")
  private boolean withNetty;

  @Option(
      names = "--keeper-clients",
      description = "Let some clients also send ClickHouse Keeper's requests, and ask for pages.")
  private boolean withKeeperClients;

  @Option(
      names = "--readers",
      description = "Run a standby and an archiver too, and compare their trees with the store's.")
  private boolean withReaders;

  @Option(
      names = "--cut-over",
      paramLabel = "WAY",
      description =
          "Change stores in the middle of the run, by IMPORT, MOVE or PROMOTION. It replaces the four options above.")
  private CutOver.Way way;

  @Option(
      names = "--slow-owners",
      description =
          "Also slow servers until they give up their contended nodes. It replaces the five options above.")
  private boolean withSlowOwners;

  @Option(
      names = "--with",
      split = ",",
      paramLabel = "EXTRA",
      description =
          "Add any of LIMITS, SLOW_LOG, SLOW_LISTENER and COMBINED. It replaces the six options above.")
  private Set<Extra> extras;

  @Spec private CommandSpec spec;

  private final Coverage coverage = new Coverage();
  private long passed;
  private long failed;

  @Override
  public Integer call() throws InterruptedException {
    if (!seeds.matches("\\d{1,18}(\\.\\.\\d{1,18})?") || threads < 1) {
      throw new ParameterException(spec.commandLine(), "try --seed 7, or --seed 1..1000");
    }
    String[] ends = seeds.split("\\.\\.");
    AtomicLong next = new AtomicLong(Long.parseLong(ends[0]));
    long last = Long.parseLong(ends[ends.length - 1]);
    long count = last - next.get() + 1;
    if (count < 1) {
      throw new ParameterException(spec.commandLine(), "the range " + seeds + " is backwards");
    }
    if (!tracing) {
      ((Logger) LoggerFactory.getLogger("io.signalbox")).setLevel(Level.OFF);
    }
    List<Thread> workers = new ArrayList<>();
    while (workers.size() < Math.min(threads, count)) {
      workers.add(Thread.ofPlatform().start(() -> work(next, last, count == 1)));
    }
    for (Thread worker : workers) {
      worker.join();
    }
    if (failed == 0 || keepGoing) {
      out().print(coverage);
    }
    out().printf("%d of %d seeds passed, and %d failed.%n", passed, count, failed);
    return passed == count ? 0 : 1;
  }

  private void work(AtomicLong next, long last, boolean isOnlySeed) {
    for (long seed; !shouldStop() && (seed = next.getAndIncrement()) <= last; ) {
      // So that a thread dump, or an error that ends the thread, names the seed.
      Thread.currentThread().setName("seed " + seed);
      report(run(seed), isOnlySeed);
    }
  }

  private Result run(long seed) {
    if (extras != null) {
      return Run.with(seed, extras);
    } else if (withSlowOwners) {
      return Run.withSlowOwners(seed);
    } else if (way != null) {
      return Run.withCutOver(seed, way);
    }
    return withKeeperClients
        ? Run.withKeeperClients(seed, withPileups, withNetty, withReaders)
        : Run.of(seed, withPileups, withNetty, withReaders);
  }

  private synchronized boolean shouldStop() {
    return failed > 0 && !keepGoing;
  }

  private synchronized void report(Result result, boolean isOnlySeed) {
    coverage.add(result);
    if (tracing) {
      out().println(result.shape());
      result.trace().lines().forEach(out()::println);
    }
    if (!result.passed()) {
      out()
          .println(
              failed++ == 0
                  ? result.explanation()
                  : result.headline() + "\n  " + result.failures().getFirst());
    } else if (++passed % PROGRESS_SEEDS == 0) {
      out().println(passed + " seeds have passed");
    } else if (isOnlySeed) {
      out().println(result.headline());
    }
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
