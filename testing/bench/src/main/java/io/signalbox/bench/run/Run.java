package io.signalbox.bench.run;

import com.sun.management.ThreadMXBean;
import io.signalbox.bench.client.Clients;
import io.signalbox.bench.client.Request;
import io.signalbox.bench.client.Session;
import io.signalbox.bench.report.Latency;
import io.signalbox.bench.report.Report;
import io.signalbox.bench.report.Stage;
import io.signalbox.bench.report.Tally;
import io.signalbox.bench.report.Usage;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Network;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What a workload's script works with. The script has a thread of its own, and blocks here while
 * the shards' loops do the work. Calls that wait do so for every process of the run, and return the
 * sum of what all have seen.
 *
 * <p>A script may branch only on what those calls return, which is the same in every process. One
 * that went its own way would audit while the others still write, and accuse an honest service.
 */
public final class Run {
  private static final String CPU_MILLIS = "load generator cpu ms";
  private static final String ALLOCATED_BYTES = "load generator bytes allocated";
  private static final String UNFINISHED = "unfinished";
  private static final String LEADER_NANOS = "leader nanos";
  private static final String TALLIED_NANOS = "tallied nanos";
  private static final String PLACE = "place in the script";
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(50);

  /** Longer than any failover, and than any session timeout that ZooKeeper grants by default. */
  private static final Duration MAX_SILENCE = Duration.ofSeconds(60);

  private final Testbed testbed;
  private final Party party;
  private final Nodes nodes;

  /** Null but in the leader of a run on real machines. */
  private final HostProbe probe;

  private final RunOptions options;
  private final Report report;
  private final PrintWriter out;
  private final String root;
  private final List<Shard> shards = new ArrayList<>();
  private final List<Shard> asides = new ArrayList<>();
  private final Supplier<Shard> newAside;
  private final List<NodeSet> nodeSets = new ArrayList<>();
  private final Tally whole = new Tally();
  private final long startNanos;
  private Consumer<Tally> referees = _ -> {};
  private long cpuMillis;
  private long allocatedBytes;
  private long unfinished;
  private long talliedNanos;
  private long leaderNanos;

  /** How long the last meeting's tallies had been filling, as a mean over the processes. */
  private double talliedSeconds;

  /** A hash of the kinds of call that the script has made so far. */
  private int place;

  Run(
      Testbed testbed,
      Party party,
      Nodes nodes,
      HostProbe probe,
      RunOptions options,
      Report report,
      PrintWriter out) {
    this.testbed = testbed;
    this.startNanos = testbed.nowNanos();
    this.talliedNanos = startNanos;
    Network network = testbed.network();
    this.party = party;
    this.nodes = nodes;
    this.probe = probe;
    this.options = options;
    this.report = report;
    this.out = out;
    root = "/bench-%08x".formatted((int) party.runId());
    int count = options.machines * options.processes * options.threads;
    SplittableRandom seeds = new SplittableRandom(party.seed());
    for (int index = 0; index < count; index++) {
      SplittableRandom random = seeds.split();
      if (index / options.threads == party.index()) {
        shards.add(
            new Shard(
                index, count, party, testbed.newLoop("bench-" + index), network, options, random));
      }
    }
    newAside =
        () ->
            new Shard(0, 1, party, testbed.newLoop("bench-aside"), network, options, seeds.split());
  }

  /** Everything that the run has seen. */
  public Tally whole() {
    return whole;
  }

  /** Whether the service is held to Signalbox's promises where ZooKeeper's are weaker. */
  public boolean isStrict() {
    return options.strict;
  }

  public List<Address> servers() {
    return options.servers();
  }

  /** Whether it is one process, from which a script may open sockets of its own to the servers. */
  public boolean isOnPlainSockets() {
    return !options.isSimulated()
        && options.tls == null
        && options.machines * options.processes == 1;
  }

  /** Has the leader alone record some findings, and returns them to every process. */
  public Tally judge(Consumer<Tally> judge) {
    return meet(referees.andThen(judge));
  }

  /** Adds a judge of the facts of all processes. It runs in the leader, at every meeting. */
  public void referee(Consumer<Tally> referee) {
    referees = referees.andThen(referee);
  }

  public Stage stage(String name) {
    Stage stage = new Stage(name);
    report.add(stage);
    return stage;
  }

  /** Makes one member for each shard, on its loop, and waits for the work that they start. */
  public <M> Team<M> team(String activity, Function<Shard, M> member) {
    Team<M> team = new Team<>(this, shards, onEach(shards, member));
    settle(activity);
    return team;
  }

  /** As {@link #team}, with one member in the whole run, on a loop that does nothing else. */
  public <M> Team<M> aside(String activity, Function<Shard, M> member) {
    List<Shard> own = party.index() == 0 ? List.of(newAside.get()) : List.of();
    asides.addAll(own);
    Team<M> team = new Team<>(this, own, onEach(own, member));
    settle(activity);
    return team;
  }

  /** Starts work on every shard, and waits until all of it is finished. */
  public Tally step(String activity, Consumer<Shard> work) {
    shards.forEach(shard -> shard.loop().execute(() -> work.accept(shard)));
    return settle(activity);
  }

  /** Creates nodes under the run's root, to be removed at its end. */
  public NodeSet create(String name, int count, NodeSet.Contents contents) {
    return create(name, count, 0, contents);
  }

  /** The same, with so many {@linkplain NodeSet#siblings siblings}. */
  public NodeSet create(String name, int count, int siblings, NodeSet.Contents contents) {
    NodeSet nodes = new NodeSet(root + "/" + name, count, siblings);
    nodeSets.add(nodes);
    createOnce(nodes.base());
    step(
        "creating %,d nodes in /%s".formatted(count, name), shard -> nodes.create(shard, contents));
    return nodes;
  }

  /** Waits until every request is answered and all work has ended. */
  public Tally settle(String activity) {
    return await(activity, _ -> unfinished == 0);
  }

  /** Waits until what has been seen since the call meets the condition. */
  public Tally await(String activity, Predicate<Tally> condition) {
    place = 31 * place + 1;
    Tally seen = new Tally();
    long beganNanos = testbed.nowNanos();
    long answeredNanos = beganNanos;
    long printedNanos = beganNanos;
    while (true) {
      Tally latest = meet();
      if (condition.test(seen.add(latest))) {
        print(activity, "done in %.1f s", (testbed.nowNanos() - beganNanos) / 1e9);
        return seen;
      }
      long nowNanos = testbed.nowNanos();
      if (latest.total(Clients.ANSWERS) > 0) {
        answeredNanos = nowNanos;
      } else if (nowNanos - answeredNanos > MAX_SILENCE.toNanos()) {
        throw new Abandoned(
            "no answer from " + options.servers() + " for " + MAX_SILENCE.toSeconds() + " s");
      }
      if (nowNanos - printedNanos > 5 * SECOND_NANOS) {
        printedNanos = nowNanos;
        print(
            activity, "%,d answers so far, %,d in flight", seen.total(Clients.ANSWERS), unfinished);
      }
      testbed.sleep(Math.min(nowNanos - beganNanos, MAX_POLL_INTERVAL.toNanos()));
    }
  }

  /** Lets time pass unreported, and returns what was seen. Answers are checked all the same. */
  public Tally warmUp(int seconds) {
    Stage stage = new Stage("warming up");
    measure(stage, seconds);
    return stage.tally();
  }

  /** Lets time pass, with less said. */
  public void pass(String activity, Duration time) {
    long endNanos = agreeOnTime(time);
    await(activity, _ -> leaderNanos - endNanos >= 0);
  }

  /** A time on the shared clock, that long after the last meeting: the same in every process. */
  public long agreeOnTime(Duration ahead) {
    return leaderNanos + ahead.toNanos();
  }

  /** Adds all that is seen in that time to the stage. */
  public Rates measure(Stage stage, int seconds) {
    return measure(stage, second -> second >= seconds);
  }

  /** Adds one second after another to the stage, until the count of them is enough. */
  public Rates measure(Stage stage, IntPredicate isEnough) {
    place = 31 * place + 2;
    long beganNanos = talliedNanos;
    double seconds = 0;
    Usage usage = stage.usage();
    Consumer<Usage> used = nodes.begin();
    Runnable probed = probe == null ? () -> {} : probe.begin(usage.host());
    for (int second = 0; !isEnough.test(second); second++) {
      long dueNanos = beganNanos + (second + 1) * SECOND_NANOS;
      while (testbed.nowNanos() - dueNanos < 0) {
        testbed.sleep(dueNanos - testbed.nowNanos());
      }
      Tally seen = meet();
      seconds += talliedSeconds;
      stage.addSecond(seen, talliedSeconds);
      usage.addTime(talliedSeconds, seen.total(Meter.ACKNOWLEDGED));
      usage.add(Usage.GENERATOR, seen.total(CPU_MILLIS) * 1_000_000, seen.total(ALLOCATED_BYTES));
      printSecond(stage.name(), seen);
    }
    probed.run();
    used.accept(usage);
    return new Rates(stage.tally().totals(), seconds);
  }

  /** Times the machine's cores for the stage, at a moment when no load is offered. */
  public void probeAtRest(Stage stage) {
    if (probe != null) {
      probe.sampleAtRest(stage.usage().host());
    }
    if (!options.isSimulated()) {
      // The other processes wait, and the next second is counted from here.
      meet();
    }
  }

  /** Brings the janitors up to date, and starts work that reads through them. */
  public Tally audit(String activity, Consumer<Shard> work) {
    step(null, Shard::syncJanitors);
    return step(activity, work);
  }

  void begin() {
    print(
        "seed " + party.seed(),
        "%d processes of %d threads, under %s",
        options.machines * options.processes,
        options.threads,
        root);
    step("connecting", Shard::openJanitors);
    createOnce(root);
  }

  void end() {
    step("looking for missed events", Shard::auditWatches);
    step(null, Shard::forgetWatches);
    asides.forEach(shard -> shard.loop().execute(shard::closeSessions));
    step("closing sessions", Shard::closeSessions);
    if (whole.total(Session.LEFT_BEHIND) > 0) {
      step(null, Shard::expectLeftovers);
    }
    if (!options.keep && whole.wrongAnswers() == 0) {
      for (NodeSet nodes : nodeSets) {
        audit("removing " + nodes.base(), nodes::remove);
        once(Request.delete(nodes.base()), ErrorCode.NO_NODE);
      }
      once(Request.delete(root), ErrorCode.NO_NODE);
    }
    step(null, Shard::closeJanitors);
  }

  private void createOnce(String path) {
    once(Request.create(path, new byte[0], Request.Mode.PERSISTENT), ErrorCode.NODE_EXISTS);
  }

  private void once(Request write, ErrorCode ifDone) {
    step(
        null,
        shard -> {
          if (shard.isFirst()) {
            shard.ensure(shard.janitor(), write, ifDone, () -> {});
          }
        });
  }

  private Tally meet() {
    return meet(referees);
  }

  private Tally meet(Consumer<Tally> referee) {
    Tally own = new Tally();
    onEach(
            Stream.concat(shards.stream(), asides.stream()).toList(),
            shard -> {
              shard.tally().count(UNFINISHED, shard.unfinished());
              return shard.takeTally();
            })
        .forEach(own::add);
    long nowNanos = testbed.nowNanos();
    own.count(TALLIED_NANOS, nowNanos - talliedNanos);
    talliedNanos = nowNanos;
    own.count(PLACE, place);
    testbed.countService(own);
    long cpuNow =
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
    own.count(CPU_MILLIS, cpuNow - cpuMillis);
    cpuMillis = cpuNow;
    long allocatedNow =
        ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getTotalThreadAllocatedBytes();
    own.count(ALLOCATED_BYTES, allocatedNow - allocatedBytes);
    allocatedBytes = allocatedNow;
    try {
      Tally sum =
          party.meet(own, referee.andThen(all -> all.count(LEADER_NANOS, testbed.nowNanos())));
      int processes = options.machines * options.processes;
      if (sum.takeTotal(PLACE) != (long) place * processes) {
        throw new Abandoned("its processes have taken different turns, which is its own fault");
      }
      talliedSeconds = sum.takeTotal(TALLIED_NANOS) / 1e9 / processes;
      leaderNanos = sum.takeTotal(LEADER_NANOS);
      unfinished = sum.takeTotal(UNFINISHED);
      if (whole.wrongAnswers() == 0 && sum.wrongAnswers() > 0) {
        print("WRONG ANSWER", "%s", sum.examples().getFirst());
      }
      whole.add(sum);
      return sum;
    } catch (IOException lost) {
      throw new Abandoned("another of its processes is gone (" + lost + ")");
    }
  }

  private <T> List<T> onEach(List<Shard> shards, Function<Shard, T> task) {
    List<CompletableFuture<T>> results = new ArrayList<>();
    for (Shard shard : shards) {
      CompletableFuture<T> result = new CompletableFuture<>();
      results.add(result);
      shard.loop().execute(() -> result.complete(task.apply(shard)));
    }
    return results.stream().map(testbed::await).toList();
  }

  private void printSecond(String stage, Tally seen) {
    StringBuilder line = new StringBuilder();
    seen.latencies()
        .forEach(
            (name, latency) -> {
              if (name.endsWith(Meter.WRITE)
                  || name.endsWith(Meter.READ)
                  || name.equals(EventTimer.LATENCY)) {
                line.append(
                    String.format(
                        Locale.ROOT,
                        "%s %,d p99 %s | ",
                        name,
                        latency.count(),
                        Latency.format(latency.p99Ms())));
              }
            });
    print(
        stage,
        "%sin flight %,d, expired %,d, wrong %,d",
        line,
        unfinished,
        whole.total(Session.EXPIRED),
        whole.wrongAnswers());
  }

  private void print(String activity, String format, Object... arguments) {
    if (activity != null && party.index() == 0) {
      double seconds = (testbed.nowNanos() - startNanos) / 1e9;
      out.printf(
          Locale.ROOT,
          "%6.1f s  %s: %s%n",
          seconds,
          activity,
          String.format(Locale.ROOT, format, arguments));
      out.flush();
    }
  }

  /** Ends a script that cannot go on. */
  public static final class Abandoned extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Abandoned(String reason) {
      super(reason);
    }
  }
}
