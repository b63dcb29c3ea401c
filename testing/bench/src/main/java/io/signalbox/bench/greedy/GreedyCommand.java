package io.signalbox.bench.greedy;

import io.signalbox.bench.client.Session;
import io.signalbox.bench.report.Stage;
import io.signalbox.bench.run.CommonOptions.ToAddress;
import io.signalbox.bench.run.NodeSet;
import io.signalbox.bench.run.Rates;
import io.signalbox.bench.run.Run;
import io.signalbox.bench.run.Team;
import io.signalbox.bench.run.Workload;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/**
 * Lets each kind of greedy client loose in turn, and then all of them at once. It counts as a wrong
 * answer if an honest session expires or loses its connection, or an honest request waits over 3 s.
 */
@Command(
    name = "greedy",
    description = "Clients that take all they can, beside honest ones that must not suffer.")
public final class GreedyCommand extends Workload {
  static final String RULE = "isolation";

  private static final int HONEST_SESSIONS = 200;

  /** For sessions to expire, and for their watches and ephemerals to be cleaned up. */
  private static final int CLEANUP_SECONDS = (int) RawSession.TIMEOUT.toSeconds() + 10;

  private static final int MAX_CLEARING_SECONDS = 60;

  @Option(
      names = "--kinds",
      split = ",",
      converter = ToKind.class,
      description = "Such as deaf-readers,long-acls. By default, all.")
  private List<Greed.Kind> kinds = List.of(Greed.Kind.values());

  @Option(names = "--only-together", description = "Leave out the stages of single kinds.")
  private boolean onlyTogether;

  @Option(names = "--only-apart", description = "Leave out the stage of all kinds together.")
  private boolean onlyApart;

  @Option(
      names = "--other-ports",
      split = ",",
      paramLabel = "HOST:PORT",
      converter = ToAddress.class,
      description = "Ports for nodes and for HTTP, which idle-connections floods too.")
  private List<Address> otherPorts = List.of();

  @Option(names = "--max-wait-seconds", description = "The most that an honest request may wait.")
  private int maxWaitSeconds = 3;

  @Option(names = "--seconds", description = "How long each kind goes on.")
  private int seconds = 15;

  @Option(names = "--children", description = "In the directory of huge-listings.")
  private int children = 1_000_000;

  @Option(names = "--fill-mb", description = "The most that fill creates.")
  private int fillMegabytes = 2000;

  @Override
  protected int plan() {
    require(seconds > 0 && children > 0 && fillMegabytes > 0, "Sizes must be positive");
    require(!onlyApart || !onlyTogether, "Give --only-apart or --only-together, and not both");
    return 1;
  }

  @Override
  protected void script(Run run) {
    require(run.isOnPlainSockets(), "Greedy clients take no --tls, --simulate or --machines");
    NodeSet own = run.create("honest", HONEST_SESSIONS, NodeSet.Contents.EMPTY);
    NodeSet large = run.create("large", 1, (_, _) -> new byte[HonestClients.LARGE_NODE_BYTES]);
    Pantry pantry =
        new Pantry(
            run.servers().getFirst(), run.create("greedy", 1, NodeSet.Contents.EMPTY).path(0));
    Team<HonestClients> honest =
        run.aside(
            "opening honest sessions",
            shard ->
                new HonestClients(shard, own, large.path(0), Duration.ofSeconds(maxWaitSeconds)));
    honest.tell(HonestClients::start);
    try {
      perform(run, "alone", List.of(), pantry);
      // Beside a full store the others could not make their nodes, so that comes last, and alone.
      List<Greed.Kind> others = kinds.stream().filter(kind -> kind != Greed.Kind.FILL).toList();
      for (Greed.Kind kind : onlyTogether ? List.<Greed.Kind>of() : others) {
        perform(run, kind.name().toLowerCase(Locale.ROOT).replace('_', '-'), List.of(kind), pantry);
      }
      if ((others.size() > 1 && !onlyApart) || onlyTogether) {
        perform(run, "together", others, pantry);
      }
      if (kinds.contains(Greed.Kind.FILL)) {
        perform(run, "fill", List.of(Greed.Kind.FILL), pantry);
        awaitRoom(run);
      }
    } catch (IOException failure) {
      run.judge(tally -> tally.wrong(RULE, "making or removing nodes failed: " + failure));
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException("nobody interrupts a script", interrupted);
    }
    honest.step("waiting for the last answers", HonestClients::stop);
  }

  /** Once its nodes are gone, a store that was full must take writes again by itself. */
  private static void awaitRoom(Run run) {
    Stage stage = run.stage("emptied");
    int seconds = 0;
    boolean hasRoom = false;
    while (!hasRoom && seconds < MAX_CLEARING_SECONDS) {
      long refused = stage.tally().total(HonestClients.REFUSED);
      run.measure(stage, 1);
      seconds++;
      hasRoom = stage.tally().total(HonestClients.REFUSED) == refused;
    }
    stage.figure("secondsUntilRoom", seconds);
    if (!hasRoom) {
      run.judge(tally -> tally.wrong(RULE, "the store stayed full after it had been emptied"));
    }
  }

  private void perform(Run run, String name, List<Greed.Kind> present, Pantry pantry)
      throws IOException, InterruptedException {
    Mob mob = new Mob(run.servers(), otherPorts);
    Stage stage = run.stage(name);
    Rates rates;
    try {
      Greed greed = new Greed(pantry, mob, children, fillMegabytes);
      for (Greed.Kind kind : present) {
        greed.prepare(kind);
      }
      run.judge(_ -> {});
      mob.letLoose();
      rates = run.measure(stage, seconds);
    } finally {
      mob.disperse();
    }
    if (present.stream().anyMatch(Greed.Kind::leavesMuch)) {
      run.measure(stage, CLEANUP_SECONDS);
    }
    pantry.empty();
    if (mob.wronged.sum() > 0) {
      run.judge(tally -> tally.wrong(RULE, mob.wronged + " huge listings were lost or wrong"));
    }
    stage
        .figure("honestP99Ms", stage.tally().latency(HonestClients.SMALL).p99Ms())
        .figure("honestMaxMs", stage.tally().latency(HonestClients.SMALL).maxMs())
        .figure("honestLargeReadMaxMs", stage.tally().latency(HonestClients.LARGE).maxMs())
        .figure("honestPipelinedPerSecond", rates.perSecond(HonestClients.PIPELINED))
        .figure("honestWritesRefused", stage.tally().total(HonestClients.REFUSED))
        .figure("honestSessionsExpired", stage.tally().total(Session.EXPIRED))
        .figure("greedyAnswered", mob.answers.sum())
        .figure("greedyRefused", mob.refusals.sum())
        .figure("greedyHungUpOn", mob.hangUps.sum());
  }

  static final class ToKind implements ITypeConverter<Greed.Kind> {
    @Override
    public Greed.Kind convert(String name) {
      return Greed.Kind.valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
    }
  }
}
