package io.signalbox.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.history.check.Promise;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The fixed set of seeds. */
@Execution(ExecutionMode.CONCURRENT)
class SeedsTest {
  private static final int FIRST_SEEDS = 150;
  private static final int PILE_UP_SEEDS = 12;
  private static final int KEEPER_SEEDS = 24;
  private static final int TWO_DISK_SEEDS = 4;
  private static final int SLOW_OWNER_SEEDS = 16;
  private static final int EXTRA_SEEDS = 24;

  /**
   * Every seed that ever failed: journal/decisions/testing/simulator.md says why. Any change to the
   * code changes what a seed does, so each bug has a scripted test of its own as well.
   */
  private static final long[] ONCE_FAILED = {
    6,
    61,
    72,
    372,
    385,
    839,
    1565,
    2521,
    3750,
    6932,
    8034,
    12652,
    13400,
    29620,
    3011029,
    3640640,
    4100235,
    4100499,
    4100736,
    4200668,
    4300295,
    7100324,
    20824001245L,
    20824001493L
  };

  private static final List<String> RARE_PATHS =
      List.of(
          "fault: blackout",
          "fault: clean stop",
          "fault: clock jump",
          "fault: crash",
          "fault: delay",
          "fault: deposal",
          "fault: empty disk",
          "fault: grow",
          "fault: held commits",
          "fault: held reads",
          "fault: hung loop",
          "fault: island",
          "fault: lost zone",
          "fault: old disk",
          "fault: overload",
          "fault: one-way partition",
          "fault: packet loss",
          "fault: partial outage",
          "fault: partition",
          "fault: pause",
          "fault: power loss",
          "fault: repeated batches",
          "fault: replace",
          "fault: shrink",
          "fault: slow disks",
          "fault: slow link",
          "fault: slow syncs",
          "fault: torn step",
          "fault: unknown and late",
          "fault: unknown but committed",
          "fault: watch churn",
          "layer: signalbox.absences",
          "layer: signalbox.changes.replayed",
          "layer: signalbox.commit.ahead",
          "layer: signalbox.commit.grouped",
          "layer: signalbox.commit.pipelined",
          "layer: signalbox.reads.large",
          "layer: signalbox.replies.recovered",
          "layer: signalbox.writes.large",
          "contract: commit PREDECESSOR_FAILED",
          "layer: signalbox.connections.shed",
          "layer: signalbox.contention.reroutes",
          "layer: signalbox.batches.abandoned",
          "layer: signalbox.batches.forwarded",
          "layer: signalbox.batches.redirected",
          "layer: signalbox.sessions.termination.steps",
          "layer: signalbox.sessions.garbage.collections",
          "layer: signalbox.sessions.watch.removals",
          "layer: signalbox.feeds.missed",
          "layer: signalbox.feeds.trimmed",
          "contract: commit CONFLICT",
          "contract: commit UNKNOWN",
          "contract: read TOO_OLD",
          "store: began with five voters and three copies",
          "store: lost two disks at once",
          "store: removed a node that was out",
          "store: removed a running node",
          "store: sealed its log",
          "store: changed to 5 copies",
          "store: changed to 3 copies",
          "store message: AskSections",
          "store message: Sections",
          "store message: Piece",
          "store message: TakeOver",
          "store message: BeginAfter",
          "clients: connections lost while catching up",
          "clients: containers reaped",
          "clients: handshakes abandoned with a write behind them",
          "clients: TTL nodes reaped",
          "clients: events for persistent watches",
          "clients: events repeated to persistent watches",
          "clients: events that only one user may have",
          "clients: create-then-delete while away",
          "clients: delete-then-create while away",
          "clients: unanswered writes found committed",
          "clients: unanswered writes found lost",
          "clients: watch lists in several packets");

  @Test
  void theFirstSeedsKeepEveryPromiseAndReachEveryRarePath() {
    Coverage coverage = passAll(LongStream.rangeClosed(1, FIRST_SEEDS), Run::of);

    Stream<String> promises = Stream.of(Promise.values()).map(promise -> "promise: " + promise);
    assertThat(Stream.concat(promises, RARE_PATHS.stream()))
        .allSatisfy(name -> assertThat(coverage.times(name)).as(name).isPositive());
  }

  /** Few seeds draw that, and any change of timing changes which. */
  @Test
  void fiveCopiesOutlastTheLossOfTwoDisksAtOnce() {
    LongStream seeds =
        LongStream.iterate(1, seed -> seed + 1)
            .filter(seed -> World.of(seed, Duration.ofSeconds(6)).shape().copies() == 5)
            .limit(TWO_DISK_SEEDS);

    Coverage coverage = passAll(LongStream.of(seeds.toArray()), Run::withTwoLostDisks);

    assertThat(coverage.times("store: lost two disks at once"))
        .isGreaterThanOrEqualTo(TWO_DISK_SEEDS);
  }

  @Test
  void everyPromiseIsKeptWhenTroublesPileUp() {
    Coverage coverage = passAll(LongStream.rangeClosed(1, PILE_UP_SEEDS), Run::withPileups);

    assertThat(
            List.of(
                "unequal disks", "stuck connection", "narrow connection", "backlog", "reconnects"))
        .allSatisfy(name -> assertThat(coverage.times("fault: " + name)).as(name).isPositive());
  }

  @Test
  void everyPromiseIsKeptWhileOwnersWithdrawAndReturn() {
    LongStream seeds =
        LongStream.iterate(1, seed -> seed + 1)
            .filter(seed -> World.of(seed, Duration.ofSeconds(6)).shape().servers() > 1)
            .limit(SLOW_OWNER_SEEDS);

    Coverage coverage = passAll(LongStream.of(seeds.toArray()), Run::withSlowOwners);

    assertThat(coverage.times("layer: signalbox.owner.withdrawals")).isPositive();
    assertThat(coverage.times("layer: signalbox.owner.returns")).isPositive();
  }

  /** A standby and an archive must end with the same tree too. */
  @Test
  void everyPromiseIsKeptToKeepersClients() {
    Coverage coverage =
        passAll(
            LongStream.rangeClosed(1, KEEPER_SEEDS),
            seed -> Run.withKeeperClients(seed, false, false, seed % 2 == 0));

    assertThat(coverage.times("clients: steps that may have done nothing")).isPositive();
    assertThat(coverage.times("clients: Stats that had changed")).isPositive();
    assertThat(coverage.times("clients: refusals for too many nodes")).isPositive();
  }

  @Test
  void everyPromiseIsKeptUnderLimitsToASlowListenerAndOnCombinedNodes() {
    Set<Extra> all = EnumSet.allOf(Extra.class);
    Set<Extra> apart = EnumSet.complementOf(EnumSet.of(Extra.COMBINED));

    Coverage coverage =
        passAll(
            LongStream.rangeClosed(1, EXTRA_SEEDS),
            seed -> Run.with(seed, seed % 2 == 0 ? all : apart));

    assertThat(List.of("operator: set a limit", "slow log: STORE", "combined nodes"))
        .allSatisfy(name -> assertThat(coverage.times(name)).as(name).isPositive());
  }

  @Test
  void everySeedThatEverFailedPasses() {
    passAll(LongStream.of(ONCE_FAILED), Run::of);
  }

  /** The operator ends the wait of the new nodes, by naming them to that voter. */
  @Test
  void aStoreThatIsLeftWithOneVoterGrowsAgain() {
    pass(20824001134L);
  }

  /** A parallel stream runs in the pool of its caller, which is JUnit's. */
  private static Coverage passAll(LongStream seeds, LongFunction<Result> run) {
    Coverage coverage = new Coverage();
    seeds
        .parallel()
        .forEach(
            seed -> {
              Result result = pass(run.apply(seed));
              synchronized (coverage) {
                coverage.add(result);
              }
            });
    return coverage;
  }

  private static Result pass(long seed) {
    return pass(Run.of(seed));
  }

  private static Result pass(Result result) {
    assertThat(result.passed()).withFailMessage(result::explanation).isTrue();
    return result;
  }
}
