package io.signalbox.simulator;

import static java.util.stream.Collectors.joining;

import io.signalbox.history.Recorder;
import io.signalbox.history.check.Checker;
import io.signalbox.history.check.Excused;
import io.signalbox.history.check.Promise;
import io.signalbox.history.check.Verdict;
import io.signalbox.history.load.Load;
import io.signalbox.history.load.Workload;
import io.signalbox.runtime.Loop;
import io.signalbox.simulator.Result.Failure;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * One seed's run. The cluster starts, clients work while faults strike, the faults end, and the
 * cluster must recover. Then all that the clients saw is checked against each promise.
 *
 * <p>Everything is a function of the seed and the code, and happens in the caller's thread.
 */
public final class Run {
  /** The name under which a run fails if a node, or the simulator itself, throws. */
  static final String NO_CRASH = "no-crash";

  /** Where the recorded clients work. */
  static final String ROOT = "/run";

  /** Far more than any phase needs of a cluster that works. */
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  /** Some twenty times what the busiest seeds take. A loop that spins in no time ends here. */
  private static final long MAX_TASKS = 30_000_000;

  private final long seed;
  private final boolean withPileups;
  private final boolean withReaders;
  private final Set<Extra> extras;
  private String options;
  private final World world;
  private final Cluster cluster;
  private final Loop loop;
  private final Trace trace = new Trace();
  private final Episodes episodes;
  private final Workload workload;
  private final List<Failure> failures = new ArrayList<>();
  private StreamReaders readers;
  private Limiter limiter;
  private CutOver.Way way;
  private CutOver cutOver;
  private boolean losesTwoDisks;
  private boolean hasSlowOwners;
  private boolean started;
  private boolean striking;
  private int round;
  private boolean finished;

  private Run(long seed, boolean withPileups, boolean withNetty, boolean withReaders, Seams seams) {
    this(seed, withPileups, withNetty, withReaders, seams, Set.of());
  }

  private Run(
      long seed,
      boolean withPileups,
      boolean withNetty,
      boolean withReaders,
      Seams seams,
      Set<Extra> extras) {
    this.extras = extras;
    options =
        (withPileups ? " --pile-ups" : "")
            + (withNetty ? " --netty-clients" : "")
            + (withReaders ? " --readers" : "");
    this.withReaders = withReaders;
    this.withPileups = withPileups;
    this.seed = seed;
    world = World.of(seed, Duration.ofSeconds(withPileups ? 20 : 6));
    cluster = new Cluster(world, seams, extras);
    loop = world.simulation().newProcess().newLoop();
    Recorder recorder = new Recorder(loop, trace);
    recorder.undisturbed();
    episodes = new Episodes(world, recorder);
    if (cluster.hasCombinedNodes()) {
      episodes.widenEveryReach();
    }
    if (extras.contains(Extra.LIMITS)) {
      recorder.limited();
    }
    Shape shape = world.shape();
    Load load =
        new Load(
            cluster.servers(),
            ROOT,
            shape.clients(),
            shape.movesPerSecond(),
            shape.sessionTimeout(),
            shape.meanTimeBetweenCuts(),
            shape.layer().tuning().listPieceBytes());
    workload =
        new Workload(
            loop,
            seams.wire().apply(world.network().host(Cluster.CLIENTS)),
            recorder,
            load,
            world.dice().random());
    if (withNetty) {
      workload.includeNettyClients();
    }
    if (extras.contains(Extra.SLOW_LISTENER)) {
      workload.includeSlowListener(1);
    }
  }

  public static Result of(long seed) {
    return of(seed, false, false, false);
  }

  /** Each option makes another run of the seed. */
  static Result of(long seed, boolean withPileups, boolean withNetty, boolean withReaders) {
    return new Run(seed, withPileups, withNetty, withReaders, Seams.SOUND).run();
  }

  /** The same, with clients that also send ClickHouse Keeper's requests. */
  static Result withKeeperClients(
      long seed, boolean withPileups, boolean withNetty, boolean withReaders) {
    Run run = new Run(seed, withPileups, withNetty, withReaders, Seams.SOUND);
    run.options += " --keeper-clients";
    run.workload.includeKeeperClients();
    return run.run();
  }

  static Result of(long seed, Seams seams) {
    return new Run(seed, false, false, false, seams).run();
  }

  /** Another run than the plain one of that seed. */
  static Result with(long seed, Set<Extra> extras) {
    Run run = new Run(seed, false, false, false, Seams.SOUND, extras);
    run.options = extras.stream().sorted().map(Extra::name).collect(joining(",", " --with ", ""));
    return run.run();
  }

  /** The seed's run with its faults twice, and a change of stores between them. */
  static Result withCutOver(long seed, CutOver.Way way) {
    Run run = new Run(seed, false, false, false, Seams.SOUND);
    run.way = way;
    run.options = " --cut-over " + way;
    return run.run();
  }

  /** The seed's run, but two disks are lost under load first. Its store must have five copies. */
  static Result withTwoLostDisks(long seed) {
    Run run = new Run(seed, false, false, false, Seams.SOUND);
    run.losesTwoDisks = true;
    return run.run();
  }

  /** Beside the seed's faults, one server after another is a {@link SlowOwner}. */
  static Result withSlowOwners(long seed) {
    Run run = new Run(seed, false, false, false, Seams.SOUND);
    run.hasSlowOwners = true;
    run.options = " --slow-owners";
    return run.run();
  }

  /** Another run than the plain one of that seed: see {@link Pileups}. Timeouts are longer too. */
  public static Result withPileups(long seed) {
    return of(seed, true, false, false);
  }

  private Result run() {
    try {
      play();
    } catch (Stuck stuck) {
      fail(stuck.promise.toString(), stuck.getMessage());
    } catch (RuntimeException | StackOverflowError thrown) {
      Machine culprit = cluster.lastToRun();
      fail(NO_CRASH, (culprit == null ? "the simulator" : culprit.name) + " threw " + text(thrown));
    } finally {
      if (readers != null) {
        readers.stop();
      }
      if (limiter != null) {
        limiter.stop();
      }
      if (cutOver != null) {
        cutOver.stop();
      }
    }
    try {
      check();
    } catch (RuntimeException thrown) {
      fail(NO_CRASH, "the checker threw " + text(thrown));
    }
    cluster.collectMeters();
    if (world.counters().toMap().getOrDefault("layer: signalbox.requests.crashed", 0L) > 0) {
      fail(NO_CRASH, "a request met an exception, which its server has logged");
    }
    world.counters().add("simulated tasks", world.simulation().taskCount());
    world.counters().add("simulated seconds", world.simulation().nowNanos() / 1_000_000_000);
    failures.sort(Comparator.comparingLong(Failure::nanos));
    return new Result(
        seed, options, world.shape().toString(), failures, world.counters().toMap(), trace);
  }

  private void play() {
    await(cluster.backend()::isWhole, "the store did not start");
    workload.start(() -> started = true);
    await(() -> started, "the first client was not served");

    var impatient =
        new ImpatientClient(
            world, cluster.servers(), evidence -> fail(Promise.ORDERED.toString(), evidence));
    if (withReaders) {
      readers =
          new StreamReaders(
              world, cluster.backend(), evidence -> fail(StreamReaders.SAME_COPIES, evidence));
    }
    if (extras.contains(Extra.LIMITS)) {
      limiter = new Limiter(world, cluster.backend());
    }
    if (losesTwoDisks && cluster.backend() instanceof BuiltInBackend store) {
      runUntil(() -> false, world.shape().sessionTimeout());
      store.loseTwoDisks(episodes);
    }
    if (way != null) {
      strike();
      await(cluster.backend()::isWhole, "not every store node caught up before the cut-over");
      if (way == CutOver.Way.IMPORT) {
        // ZooKeeper's files do not say which connection had a session last.
        impatient.stop();
      }
      cutOver = new CutOver(world, cluster, episodes, way);
      await(cutOver::isOver, "the cut-over did not end");
      runUntil(() -> false, world.shape().sessionTimeout().multipliedBy(2));
    }
    strike();
    finish(impatient);
  }

  /** Returns once the last fault is over. */
  private void strike() {
    striking = true;
    strikeLater(chooseFaults(), ++round);
    if (withPileups) {
      pileUpLater(new Pileups(world, episodes, cluster, workload, loop));
    }
    if (hasSlowOwners) {
      slowAnOwnerLater(new SlowOwner(world, episodes, this::rush));
    }
    runUntil(() -> false, world.shape().timeUnderFaults());
    striking = false;
    if (withPileups) {
      runUntil(() -> false, Pileups.ONSET);
    }
    await(() -> episodes.areOver() && cluster.isLeftAlone(), "a node stopped taking steps");
  }

  private void finish(ImpatientClient impatient) {
    if (limiter != null) {
      await(limiter::finish, "the limits could not be removed once the faults had ended");
    }
    impatient.stop();
    workload.finish(() -> finished = true);
    await(() -> finished, "not every client was served once the faults had ended");
    await(cluster.backend()::isWhole, "not every store node caught up once the faults had ended");
    var leftovers =
        new Leftovers(loop, cluster.backend().connect("auditor", loop), trace.sessions());
    if (!runUntil(leftovers::areGone, PATIENCE)) {
      throw new Stuck(Promise.PROMPT_CLEANUP, "long after every session ended, " + leftovers);
    }
    if (leftovers.miscountedNodes() != 0) {
      throw new Stuck(
          Promise.ATOMIC, "the count of nodes is off by " + leftovers.miscountedNodes());
    }
    if (withReaders) {
      cluster.serverMachines().forEach(server -> server.process().kill());
      await(readers.finish()::hasEnded, "the standby or the archiver did not catch up");
    }
  }

  /** Each seed leaves some kinds out, since one kind of fault can hide what another would show. */
  private List<Fault> chooseFaults() {
    List<Fault> faults = new ArrayList<>(cluster.faults(episodes));
    Fault kept = world.dice().among(faults);
    faults.add(new Fault("lost rack", this::loseRack));
    faults.add(new Fault("last words", this::loseRackAtAPausedServer));
    faults.add(new Fault("rush", this::rush));
    int keptOdds = world.dice().from(1, 4);
    faults.removeIf(fault -> fault != kept && !world.dice().oneIn(keptOdds));
    return faults;
  }

  private void loseRack() {
    if (striking) {
      world.counters().count("fault: lost rack");
      workload.loseRack();
    }
  }

  /** The server wakes to find the last frames of clients that died long before. */
  private void loseRackAtAPausedServer() {
    cluster.pauseAServerForATimeout(episodes);
    loop.schedule(Duration.ofMillis(300), this::loseRack);
  }

  private void rush() {
    world.counters().count("fault: rush");
    workload.rush();
  }

  private void slowAnOwnerLater(SlowOwner fault) {
    loop.schedule(
        world.dice().millis(1000, 8000),
        () -> {
          if (striking) {
            fault.strike(world.dice().among(cluster.serverMachines()));
            slowAnOwnerLater(fault);
          }
        });
  }

  private void strikeLater(List<Fault> faults, int itsRound) {
    long meanNanos = world.shape().meanTimeBetweenFaults().toNanos();
    loop.schedule(
        Duration.ofNanos(world.dice().random().nextLong(2 * meanNanos)),
        () -> {
          if (striking && round == itsRound) {
            world.dice().among(faults).strike().run();
            if (world.dice().oneIn(4)) {
              // A fault can put off a cleanup only if somebody dies while it lasts.
              loop.schedule(world.dice().millis(100, 1500), this::loseRack);
            }
            strikeLater(faults, itsRound);
          }
        });
  }

  private void pileUpLater(Pileups pileups) {
    loop.schedule(
        world.dice().millis(1000, 20_000),
        () -> {
          if (striking) {
            pileups.strike();
            pileUpLater(pileups);
          }
        });
  }

  private void await(BooleanSupplier condition, String otherwise) {
    if (!runUntil(condition, PATIENCE)) {
      throw new Stuck(Promise.RECOVERY, otherwise);
    }
  }

  private boolean runUntil(BooleanSupplier condition, Duration limit) {
    return cluster.runUntil(
        () -> {
          if (world.simulation().taskCount() > MAX_TASKS) {
            throw new Stuck(Promise.RECOVERY, "the cluster is spinning");
          }
          return condition.getAsBoolean();
        },
        limit);
  }

  private void check() {
    Checker checker = new Checker();
    if (cutOver != null) {
      cutOver.declareTo(checker);
    }
    trace.entries().forEach(checker);
    episodes.outages().forEach(checker::noteOutage);
    Verdict verdict = checker.verdict();
    for (Verdict.Violation violation : verdict.violations()) {
      // A run that was cut short has had no chance to recover.
      if (finished || violation.promise() != Promise.RECOVERY) {
        failures.add(
            new Failure(violation.promise().toString(), violation.nanos(), violation.evidence()));
      }
    }
    for (Promise promise : Promise.values()) {
      world.counters().add("promise: " + promise, verdict.cases(promise));
    }
    Excused excused = verdict.excused();
    world.counters().add("excused: ms during faults", excused.faultNanos() / 1_000_000);
    world.counters().add("excused: ms of recovery", excused.recoveryNanos() / 1_000_000);
    verdict.situations().forEach((name, count) -> world.counters().add("clients: " + name, count));
  }

  private void fail(String invariant, String evidence) {
    failures.add(new Failure(invariant, world.simulation().nowNanos(), evidence));
  }

  private static String text(Throwable thrown) {
    StringWriter text = new StringWriter();
    thrown.printStackTrace(new PrintWriter(text));
    return text.toString().lines().limit(16).reduce((a, b) -> a + "\n" + b).orElseThrow();
  }

  /** Something that had to happen never did. */
  private static final class Stuck extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Promise promise;

    Stuck(Promise promise, String message) {
      super(message);
      this.promise = promise;
    }
  }
}
