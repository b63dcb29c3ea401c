package io.signalbox.bench.fleet;

import io.signalbox.bench.client.Session;
import io.signalbox.bench.job.DataNodes;
import io.signalbox.bench.report.Latency;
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
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * An open loop in which many writes are contended, and some sessions are far busier than others.
 */
@Command(name = "queues", description = "Uneven sessions share busy queues and locks.")
public final class QueuesCommand extends Workload {
  /** How long a service has to get used to a fault. */
  private static final int ONSET_SECONDS = 2;

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "WRITES",
      defaultValue = "10000",
      description = "Writes offered a second. Several follow each other with no rest between.")
  List<Integer> rates;

  @Option(
      names = "--fault",
      paramLabel = "COMMAND",
      description = "Slows the last server. It prints a line then, and mends it as its input ends.")
  String fault;

  @Option(names = "--seconds", description = "How long each stage is measured.")
  int seconds = 20;

  @Option(names = "--warmup-seconds", description = "How long the first rate runs before that.")
  int warmupSeconds = 20;

  @Option(names = "--sessions", description = "Sessions, on all machines together.")
  int sessions = 6000;

  @Option(
      names = "--session-skew",
      description =
          "Zipf's exponent for sessions. At 0.35 the busiest 1%% send about 5%% of calls.")
  double sessionSkew = 0.35;

  @Option(
      names = "--mix",
      split = ",",
      paramLabel = "PERCENT",
      defaultValue = "50,30,20",
      description = "Of writes: setData, queues, locks.")
  List<Integer> mix;

  @Option(names = "--nodes", description = "Nodes that hold data.")
  int nodes = 100_000;

  @Option(names = "--queues", description = "Parents of jobs.")
  int queues = 16;

  @Option(names = "--locks", description = "Parents of contenders.")
  int locks = 1000;

  @Override
  protected int plan() {
    require(
        sessions > 0 && nodes > 0 && queues > 0 && locks > 0 && seconds > 0,
        "--sessions, --nodes, --queues, --locks and --seconds must be positive");
    require(rates.stream().allMatch(rate -> rate > 0), "--rate must be positive");
    require(sessionSkew > 0, "--session-skew must be positive");
    require(
        mix.size() == 3
            && mix.stream().allMatch(percent -> percent >= 0)
            && mix.stream().mapToInt(percent -> percent).sum() == 100,
        "--mix takes three percentages that add up to 100");
    return sessions;
  }

  @Override
  protected void script(Run run) {
    run.referee(new EventTimer());
    run.referee(new LockReferee());
    DataNodes data = new DataNodes(run, "data", nodes, DataNodes.USUAL_MEDIAN_BYTES);
    Queues jobs = new Queues(run.create("queues", queues, NodeSet.Contents.EMPTY));
    Locks lockNodes = new Locks(run.create("locks", locks, NodeSet.Contents.EMPTY));
    int lastServer = fault == null ? -1 : run.servers().size() - 1;
    Team<Workers> team =
        run.team(
            "opening %,d sessions".formatted(sessions),
            shard -> new Workers(this, shard, lastServer, data, jobs, lockNodes));

    team.tell(workers -> workers.offer(rates.getFirst()));
    run.warmUp(warmupSeconds);
    for (int i = 0; i < rates.size(); i++) {
      int rate = rates.get(i);
      team.tell(workers -> workers.offer(rate));
      measure(run, String.format(Locale.ROOT, "%d: %,d/s", i + 1, rate), seconds);
    }
    if (fault != null) {
      LastingFault slowness = new LastingFault(run, fault);
      slowness.cause();
      measure(run, "onset", ONSET_SECONDS);
      measure(run, "slow", seconds);
      slowness.mend();
      measure(run, "mended", seconds);
    }
    team.step("waiting for the last answers", Workers::stop);
    long lost = run.whole().total(Session.DISCONNECTED);
    run.audit("auditing the queues", shard -> jobs.audit(shard, lost));
    data.audit();
  }

  private void measure(Run run, String name, int length) {
    Stage stage = run.stage(name);
    Rates counted = run.measure(stage, length);
    Tally seen = stage.tally();
    Latency writes = seen.latency(Meter.WRITE);
    stage
        .figure("writesPerSecond", counted.perSecond(Meter.ACKNOWLEDGED))
        .figure("writeP50Ms", writes.p50Ms())
        .figure("writeP99Ms", writes.p99Ms())
        .figure("writeMaxMs", writes.maxMs())
        .figure("readP99Ms", seen.latency(Meter.READ).p99Ms());
    if (fault != null) {
      Latency own = seen.latency(Workers.LAST_SERVER + Meter.WRITE);
      stage
          .figure(
              "lastServerPerSecond", counted.perSecond(Workers.LAST_SERVER + Meter.ACKNOWLEDGED))
          .figure("lastServerP99Ms", own.p99Ms())
          .figure("lastServerMaxMs", own.maxMs());
    }
    stage
        .figure("connectionsLost", seen.total(Session.DISCONNECTED))
        .figure("sessionsExpired", seen.total(Session.EXPIRED))
        .figure("generatorLagP99Ms", seen.latency(Arrivals.LAG).p99Ms());
  }
}
