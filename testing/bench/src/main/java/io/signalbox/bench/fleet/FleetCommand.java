package io.signalbox.bench.fleet;

import io.signalbox.bench.client.Session;
import io.signalbox.bench.job.DataNodes;
import io.signalbox.bench.report.Stage;
import io.signalbox.bench.report.Tally;
import io.signalbox.bench.run.Arrivals;
import io.signalbox.bench.run.EventTimer;
import io.signalbox.bench.run.Meter;
import io.signalbox.bench.run.NodeSet;
import io.signalbox.bench.run.Rates;
import io.signalbox.bench.run.Run;
import io.signalbox.bench.run.Team;
import io.signalbox.bench.run.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The main job. testing/bench/README.md gives the reason for each default. */
@Command(
    name = "fleet",
    description = "The main job: a fleet's locks, discovery and small state updates.")
public final class FleetCommand extends Workload {
  /** The figure of each stage that {@code --of-peak} measures once it knows the peak. */
  public static final String PEAK = "peakPerSecond";

  private static final double TARGET_P99_MILLIS = 25;
  private static final double TARGET_EVENT_P99_MILLIS = 100;

  /** A service that acknowledges less than this part of what is offered is saturated. */
  private static final double SATURATED_BELOW = 0.9;

  /** A generator that is further behind than this is overloaded itself, and spares the service. */
  private static final double MAX_LAG_MILLIS = 1000;

  /** How fast the rate rises past the last one given, in search of the peak. */
  private static final double SEARCH_STEP = 1.25;

  /** How long {@code --of-peak} offers each rate on its way to the peak, and a surge. */
  private static final int BRIEF_SECONDS = 5;

  /** The part of the requests that a p99 lets be late. */
  private static final double LATE_SHARE = 0.01;

  /** The parts of the first rate that a ramp offers. Most of its time is spent at the whole. */
  private static final List<Double> RAMP = List.of(0.3, 0.6, 1.0, 1.0);

  /** How long a search waits for a service to get over a rate that it missed. */
  private static final int MAX_RECOVERY_SECONDS = 10;

  /**
   * Waking for each request and each reply takes cores from a service on the same machine. What a
   * request waits for a beat, at both ends, counts against the service.
   */
  private static final Duration BEAT = Duration.ofNanos(500_000);

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "WRITES",
      defaultValue = "10000",
      description = "Writes offered a second. Several are tried in turn, until one saturates.")
  List<Integer> rates;

  @Option(
      names = "--search",
      description = "From --rate, find the highest that holds a p99 of 25 ms, to within 5%%.")
  boolean search;

  @Option(names = "--past-saturation", description = "Try every rate, even after one saturates.")
  boolean pastSaturation;

  @Option(
      names = "--overload",
      paramLabel = "FACTOR",
      description = "Raise the rate until it saturates, then offer this many times the peak.")
  double overload;

  @Option(
      names = "--of-peak",
      paramLabel = "SHARE",
      description = "Raise the rate until it saturates, then hold this share of the peak.")
  double ofPeak;

  @Option(names = "--peak", paramLabel = "WRITES", description = "Spares --of-peak its search.")
  int knownPeak;

  @Option(
      names = "--fault",
      paramLabel = "NAME=COMMAND",
      description = "After --seconds of --of-peak, run each of these once all is calm again.")
  Map<String, String> faults = new LinkedHashMap<>();

  @Option(
      names = "--surge",
      paramLabel = "FACTOR",
      description = "Before the faults, offer this many times the peak for 5 s.")
  double surge;

  @Option(
      names = "--greedy",
      paramLabel = "REQUESTS",
      description = "Add one session that keeps this many requests in flight.")
  int greedyDepth;

  @Option(names = "--seconds", description = "How long each rate is measured.")
  int seconds = 60;

  @Option(names = "--warmup-seconds", description = "How long each rate runs before that.")
  int warmupSeconds = 10;

  @Option(
      names = "--ramp-seconds",
      description = "How long the load first rises to its first rate, while the JVMs compile.")
  int rampSeconds;

  @Option(names = "--sessions", description = "Sessions, on all machines together.")
  int sessions = 60_000;

  @Option(names = "--nodes", description = "Nodes that hold data.")
  int nodes = 3_000_000;

  @Option(names = "--siblings", description = "How many of those lie in one directory.")
  int siblings;

  @Option(names = "--value-bytes", description = "The median size of a value.")
  int valueBytes = DataNodes.USUAL_MEDIAN_BYTES;

  @Option(names = "--reads-per-write", description = "Besides those of recipes and watches.")
  double readsPerWrite = 1;

  @Option(
      names = "--mix",
      split = ",",
      paramLabel = "PERCENT",
      defaultValue = "45,15,10,20,10",
      description = "Of writes: setData, conditional set, multi, locks, registrations.")
  List<Integer> mix;

  @Option(names = "--skew", description = "Zipf's exponent for setData, multis and reads.")
  double skew = 0.9;

  @Option(names = "--conditional-skew", description = "Zipf's exponent for conditional sets.")
  double conditionalSkew = 0.6;

  @Option(names = "--locks", description = "By default, one for three sessions.")
  Integer locks;

  @Option(names = "--lock-skew", description = "Zipf's exponent for locks.")
  double lockSkew = 0.6;

  @Option(
      names = "--services",
      description = "Directories to register in. By default, one for two sessions.")
  Integer services;

  @Option(names = "--data-watches", description = "Persistent watches on data, a session.")
  int dataWatches = 10;

  @Option(names = "--directory-watches", description = "Persistent watches on services, a session.")
  int directoryWatches = 2;

  @Option(names = "--watch-skew", description = "Zipf's exponent for what is watched.")
  double watchSkew = 0.8;

  private record Load(Team<Fleet> fleet, Optional<Greed> greed) {}

  private record Outcome(Stage stage, int offered, long acknowledged) {
    boolean isSaturated() {
      return acknowledged < offered * SATURATED_BELOW;
    }
  }

  @Override
  protected int plan() {
    locks = locks != null ? locks : Math.ceilDiv(sessions, 3);
    services = services != null ? services : Math.ceilDiv(sessions, 2);
    require(
        sessions > 0 && locks > 0 && seconds > 0,
        "--sessions, --locks and --seconds must be positive");
    require(rates.stream().allMatch(rate -> rate > 0), "--rate must be positive");
    require(
        !search || (rates.size() == 1 && overload == 0),
        "--search takes one --rate, and no --overload");
    require(overload == 0 || overload >= 1, "--overload must be at least 1");
    require(ofPeak >= 0 && ofPeak < 1, "--of-peak must be between 0 and 1");
    require(
        ofPeak == 0 || (!search && overload == 0 && greedyDepth == 0),
        "--of-peak takes no --search, --overload or --greedy");
    require(knownPeak >= 0 && surge >= 0, "--peak and --surge must not be negative");
    require(
        ofPeak > 0 || (knownPeak == 0 && surge == 0 && faults.isEmpty()),
        "--peak, --fault and --surge need --of-peak");
    require(greedyDepth >= 0, "--greedy must not be negative");
    require(nodes >= Math.max(4, dataWatches), "--nodes must be at least 4, and --data-watches");
    require(
        siblings >= 0 && siblings <= nodes && siblings % NodeSet.NODES_A_DIRECTORY == 0,
        "--siblings must be whole thousands, and at most --nodes");
    require(
        services >= Math.max(1, directoryWatches),
        "--services must be at least 1, and --directory-watches");
    require(
        mix.size() == 5
            && mix.stream().allMatch(percent -> percent >= 0)
            && mix.stream().mapToInt(percent -> percent).sum() == 100,
        "--mix takes five percentages that add up to 100");
    return sessions;
  }

  @Override
  protected Duration beat() {
    return BEAT;
  }

  @Override
  protected void script(Run run) {
    run.referee(new EventTimer());
    run.referee(new LockReferee());
    DataNodes data = new DataNodes(run, "data", nodes, siblings, valueBytes);
    NodeSet serviceNodes = run.create("services", services, NodeSet.Contents.EMPTY);
    Locks lockNodes = new Locks(run.create("locks", locks, NodeSet.Contents.EMPTY));
    Team<Fleet> fleet =
        run.team(
            "opening %,d sessions".formatted(sessions),
            shard -> new Fleet(this, shard, data, serviceNodes, lockNodes));
    fleet.step("registering", Fleet::register);
    fleet.step(
        "setting %,d watches".formatted((long) sessions * (dataWatches + directoryWatches)),
        Fleet::watch);
    Optional<Greed> greed =
        greedyDepth == 0 ? Optional.empty() : Optional.of(new Greed(run, greedyDepth, valueBytes));

    Load load = new Load(fleet, greed);
    ramp(run, load);
    if (search) {
      search(run, load);
    } else if (ofPeak > 0) {
      endure(run, load, knownPeak > 0 ? knownPeak : findPeak(run, load));
    } else {
      step(run, load);
    }
    data.audit();
    greed.ifPresent(Greed::audit);
  }

  /** Code that is not yet compiled cannot carry the whole rate, and would leave a backlog. */
  private void ramp(Run run, Load load) {
    for (int part = 0; rampSeconds > 0 && part < RAMP.size(); part++) {
      int rate = (int) Math.ceil(rates.getFirst() * RAMP.get(part));
      load.fleet.tell(member -> member.start(rate));
      run.warmUp(Math.ceilDiv(rampSeconds, RAMP.size()));
      load.fleet.step(null, Fleet::stop);
    }
  }

  private void search(Run run, Load load) {
    RateSearch rates = new RateSearch(this.rates.getFirst());
    boolean goesOn = true;
    while (goesOn) {
      long expired = run.whole().total(Session.EXPIRED);
      Outcome outcome = offer(run, load, rates.rate());
      boolean hasHeld =
          holds(outcome.stage.tally())
              && !outcome.isSaturated()
              && run.whole().total(Session.EXPIRED) == expired;
      goesOn = rates.advance(hasHeld) && run.whole().wrongAnswers() == 0;
      if (goesOn && !hasHeld && rates.highest() > 0) {
        recover(run, load, rates.highest());
      }
    }
    run.stage("search").figure("highestPerSecond", rates.highest());
  }

  /**
   * What an overload set off may outlast its requests: so offers a rate that held, until it does.
   */
  private static void recover(Run run, Load load, int rate) {
    load.fleet.tell(member -> member.start(rate));
    for (int second = 0; second < MAX_RECOVERY_SECONDS; second++) {
      if (holds(run.warmUp(1))) {
        break;
      }
    }
    load.fleet.step(null, Fleet::stop);
  }

  private static boolean holds(Tally seen) {
    return Math.max(seen.latency(Meter.WRITE).p99Ms(), seen.latency(Meter.READ).p99Ms())
        <= TARGET_P99_MILLIS;
  }

  /** Whether so many have been late that the p99 is missed, however good the other seconds are. */
  private boolean isLost(Tally seen, int secondsSoFar) {
    double late =
        Math.max(
            seen.shareOver(Meter.WRITE, TARGET_P99_MILLIS),
            seen.shareOver(Meter.READ, TARGET_P99_MILLIS));
    return late * secondsSoFar > LATE_SHARE * seconds;
  }

  private void step(Run run, Load load) {
    List<Outcome> outcomes = new ArrayList<>();
    for (int rate : rates) {
      outcomes.add(offer(run, load, rate));
      if (outcomes.getLast().isSaturated() && !pastSaturation) {
        break;
      }
    }
    if (overload > 0) {
      overload(run, load, outcomes);
    }
  }

  /**
   * Twice too low a peak would be too kind. So it counts only once some rate has saturated, and not
   * if the overload itself does much better.
   */
  private void overload(Run run, Load load, List<Outcome> outcomes) {
    saturate(run, load, outcomes);
    long peak;
    Outcome overloaded;
    do {
      peak = peakOf(outcomes);
      overloaded = offer(run, load, (int) Math.ceil(peak * overload));
      outcomes.add(overloaded);
    } while (overloaded.acknowledged * SATURATED_BELOW > peak);
    boolean wasOffered = overloaded.stage.tally().latency(Arrivals.LAG).p99Ms() <= MAX_LAG_MILLIS;
    overloaded.stage.figure(
        "shareOfPeak", wasOffered ? (double) overloaded.acknowledged / peak : "not offered");
  }

  private void saturate(Run run, Load load, List<Outcome> outcomes) {
    while (outcomes.stream().noneMatch(Outcome::isSaturated)) {
      int highest = outcomes.stream().mapToInt(Outcome::offered).max().orElseThrow();
      outcomes.add(offer(run, load, (int) Math.ceil(highest * SEARCH_STEP)));
    }
  }

  private static long peakOf(List<Outcome> outcomes) {
    return outcomes.stream().mapToLong(Outcome::acknowledged).reduce(1, Math::max);
  }

  private long findPeak(Run run, Load load) {
    List<Outcome> outcomes = new ArrayList<>(List.of(offer(run, load, rates.getFirst())));
    saturate(run, load, outcomes);
    recover(run, load, (int) Math.ceil(peakOf(outcomes) * ofPeak));
    return peakOf(outcomes);
  }

  /** The load goes on between the stages, so that nothing gives the service a rest. */
  private void endure(Run run, Load load, long peak) {
    int rate = (int) Math.ceil(peak * ofPeak);
    Ordeal ordeal = new Ordeal(run);
    load.fleet.tell(member -> member.start(rate));
    run.warmUp(warmupSeconds);
    Stage usual = run.stage("usual").figure(PEAK, peak);
    describe(run, usual, rate, ordeal.learn(usual, seconds));
    if (surge > 0) {
      int high = (int) Math.ceil(peak * surge);
      load.fleet.tell(member -> member.change(high));
      Stage during = run.stage("surge").figure(PEAK, peak);
      describe(run, during, high, run.measure(during, BRIEF_SECONDS));
      load.fleet.tell(member -> member.change(rate));
      Stage after = run.stage("after it").figure(PEAK, peak);
      describe(run, after, rate, ordeal.recover(after));
    }
    faults.forEach(
        (name, command) -> {
          Stage stage = run.stage(name).figure(PEAK, peak);
          describe(run, stage, rate, ordeal.endure(stage, command));
        });
    load.fleet.step("waiting for the last answers", Fleet::stop);
  }

  private Outcome offer(Run run, Load load, int rate) {
    int length = ofPeak > 0 ? BRIEF_SECONDS : seconds;
    Stage stage = run.stage(String.format(Locale.ROOT, "%,d/s", rate));
    Tally seen = stage.tally();
    run.probeAtRest(stage);
    load.fleet.tell(part -> part.start(rate));
    load.greed.ifPresent(Greed::start);
    run.warmUp(warmupSeconds);
    Rates rates =
        run.measure(stage, second -> second >= length || (search && isLost(seen, second)));
    load.greed.ifPresent(Greed::stop);
    // Requests that are still on their way count towards the latency, but not towards the rate.
    seen.add(load.fleet.step("waiting for the last answers", Fleet::stop));
    run.probeAtRest(stage);
    describe(run, stage, rate, rates);
    load.greed.ifPresent(greed -> greed.describe(stage, rates));
    return new Outcome(stage, rate, rates.perSecond(Meter.ACKNOWLEDGED));
  }

  private static void describe(Run run, Stage stage, int rate, Rates rates) {
    Tally seen = stage.tally();
    double writeP99 = seen.latency(Meter.WRITE).p99Ms();
    double readP99 = seen.latency(Meter.READ).p99Ms();
    double eventP99 = seen.latency(EventTimer.LATENCY).p99Ms();
    stage
        .figure("offeredPerSecond", rate)
        .figure("writesPerSecond", rates.perSecond(Meter.ACKNOWLEDGED))
        .figure("readsPerSecond", rates.perSecond(Meter.READS_ANSWERED))
        .figure("eventsPerSecond", rates.perSecond(EventTimer.EVENTS))
        .figure("writeP50Ms", seen.latency(Meter.WRITE).p50Ms())
        .figure("writeP99Ms", writeP99)
        .figure("readP99Ms", readP99)
        .figure("writeToEventP99Ms", eventP99)
        .figure("staleReads", seen.total(DataNodes.STALE_READS))
        .figure("sessionsExpired", seen.total(Session.EXPIRED))
        .figure("generatorLagP99Ms", seen.latency(Arrivals.LAG).p99Ms())
        .figure(
            "withinTarget",
            holds(seen)
                && eventP99 <= TARGET_EVENT_P99_MILLIS
                && run.whole().total(Session.EXPIRED) + run.whole().wrongAnswers() == 0);
  }
}
