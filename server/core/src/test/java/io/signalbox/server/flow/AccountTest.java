package io.signalbox.server.flow;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Accounts over a store that has a latency, and takes one call after another. */
class AccountTest {
  private static final int MEGABYTE = 1 << 20;
  private static final int CALL_BYTES = 400;

  private final Simulation simulation = new Simulation(1);
  private final Loop loop = simulation.newProcess().newLoop();
  private final Scheduler scheduler = newScheduler();
  private final Accounts accounts = accountsOf(scheduler);
  private Duration latency = ofMillis(2);
  private long nanosACall;
  private int nodesACall = 1;
  private long busyUntilNanos = loop.nowNanos();
  private int underWay;
  private long served;
  private long longestNanos;

  @Test
  void aFloodOfUnfinishedFramesIsBackpressureLongBeforeThePoolIsFull() {
    writers(100).forEach(account -> account.hold(MEGABYTE, 0, 0, 0));

    assertThat(scheduler.timesHeldBack()).isPositive();
  }

  @Test
  void framesThatEndOrWhoseConnectionsCloseAreNoBackpressure() {
    for (Account account : writers(50)) {
      account.hold(MEGABYTE, 0, 0, 0);
      account.hold(0, MEGABYTE, 0, 0);
    }
    for (Account account : writers(50)) {
      account.hold(MEGABYTE, 0, 0, 0);
      account.closeAccount();
    }

    assertThat(scheduler.timesHeldBack()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void callsAreRefusedOnlyIfCallsHaveFilledThePool(boolean areCalls) {
    for (Account account : writers(1000)) {
      account.hold(areCalls ? 0 : MEGABYTE, areCalls ? MEGABYTE : 0, 0, 0);
    }
    Account pipeline = writers(1).getFirst();
    pipeline.hold(0, MEGABYTE, 0, 0);

    assertThat(pipeline.isCrowdedOut(MEGABYTE)).isEqualTo(areCalls);
  }

  @Test
  void theRoomSettlesWhereTheStoreKeepsTheTarget() {
    latency = Duration.ZERO;
    nanosACall = 500_000;
    flood(1000, 1);

    assertThat(settled()).isBetween(195, 210);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 90, 100, 110, 150, 300})
  void aStoreThatGetsSlowKeepsItsRate(int millis) {
    nanosACall = 20_000;
    offer(9000);
    simulation.runFor(ofSeconds(5));
    latency = ofMillis(millis);
    simulation.runFor(ofSeconds(20));
    longestNanos = 0;

    assertThat(rateOver(20)).isGreaterThan(8900);
    assertThat(ofNanos(longestNanos)).isLessThan(latency.multipliedBy(4));
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 300})
  void andSoDoPipelinesBesideAModestClient(int millis) {
    latency = ofMillis(millis);
    nanosACall = 20_000;
    flood(1, 1);
    flood(1000, 1024);
    simulation.runFor(ofSeconds(5));

    assertThat(rateOver(18)).isGreaterThan(20_000);
  }

  /**
   * Each loop has thousands of clients that always ask, and the store takes 10,000 writes a second.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 30, 100, 300})
  void loopsKeepAnOverloadedStoreBusyAndItsQueueShort(int millis) {
    latency = ofMillis(millis);
    nanosACall = 100_000;
    for (int number = 0; number < 8; number++) {
      Accounts its = accountsOf(newScheduler());
      Stream.generate(() -> new Writer(its)).limit(3000).forEach(it -> it.keepWriting(1));
      simulation.runFor(ofMillis(700));
    }
    simulation.runFor(ofSeconds(16));

    assertThat(rateOver(27)).isGreaterThan(9000);
    assertThat(underWay).isLessThan(10 * Math.max(130, 5 * millis / 2));
  }

  @Test
  void aStoreThatIsQuickAgainHasNoMoreUnderWayThanAtFirst() {
    latency = ofMillis(200);
    flood(5000, 1);
    assertThat(settled()).isBetween(3000, 3500);

    latency = ofMillis(5);
    assertThat(settled()).isBetween(500, 512);
  }

  @Test
  void writesThatMayEachReadManyNodesGetNoMoreRoomOverASlowStore() {
    latency = ofMillis(200);
    nodesACall = 10;
    flood(5000, 1);

    assertThat(settled()).isBetween(500, 512);
  }

  /** Two syncs take as long however little is asked. */
  @ParameterizedTest
  @ValueSource(ints = {400, 600, 1000, 2000})
  void allWritesShareTheSyncsOfVerySlowDisks(int millis) {
    latency = ofMillis(millis);
    flood(400, 1);
    simulation.runFor(ofSeconds(5));

    assertThat(settled()).isEqualTo(400);
  }

  @Test
  void aQueueThatIsAsLongStillNarrowsTheRoom() {
    latency = Duration.ZERO;
    nanosACall = 1_200_000;
    flood(1000, 1);

    assertThat(settled()).isBetween(80, 90);
  }

  @Test
  void anOutageDoesNotNarrowTheRoom() {
    latency = ofMillis(5);
    busyUntilNanos += ofSeconds(5).toNanos();
    flood(1000, 1);
    simulation.runFor(ofMillis(5006));

    assertThat(underWay).isGreaterThanOrEqualTo(500);
  }

  /** A probe comes with some second, and must not take the outage for a round trip. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400, 500, 600, 700, 800, 900})
  void theBacklogOfAnOutageKeepsAFarStoreBusy(int phaseMillis) {
    latency = ofMillis(110);
    nanosACall = 250_000;
    Duration outage = ofSeconds(8).plusMillis(phaseMillis);
    busyUntilNanos += outage.toNanos();
    flood(3000, 1);
    simulation.runFor(outage);

    assertThat(rateOver(5)).isGreaterThan(3400);
  }

  @Test
  void aFloodLeavesAModestClientQuickAndTheStoreBusy() {
    nanosACall = 30_000;
    flood(1000, 1024);
    Writer modest = new Writer();
    for (int request = 0; request < 20; request++) {
      modest.timeOfAWrite();
    }
    long servedBefore = served;
    long beganNanos = loop.nowNanos();

    for (int request = 0; request < 200; request++) {
      assertThat(modest.timeOfAWrite()).isLessThan(ofMillis(25));
    }
    assertThat((served - servedBefore) * nanosACall)
        .isGreaterThan((loop.nowNanos() - beganNanos) * 9 / 10);
  }

  @Test
  void modestClientsDoNotStarveABacklogOverAStoreThatIsFarAway() {
    latency = ofMillis(30);
    nanosACall = 20_000;
    flood(100, 1);
    simulation.runFor(ofSeconds(10));
    flood(1000, 1024);
    simulation.runFor(ofSeconds(1));
    long servedBefore = served;

    simulation.runFor(ofSeconds(1));

    assertThat(served - servedBefore).isGreaterThan(45_000);
  }

  @Test
  void norDoTheyOnAServerThatHasHadABacklogSinceItsStart() {
    latency = ofMillis(30);
    nanosACall = 20_000;

    flood(1000, 1024);
    flood(100, 1);
    simulation.runFor(ofSeconds(4));
    long servedBefore = served;
    simulation.runFor(ofSeconds(6));

    assertThat((served - servedBefore) / 6).isGreaterThan(45_000);
  }

  @Test
  void aFloodIsNotJudgedForLongByTheSlowTimesBeforeIt() {
    latency = ofMillis(30);
    nanosACall = 30_000;
    flood(20, 1);
    simulation.runFor(ofSeconds(30));
    flood(1000, 1024);
    latency = ofMillis(2);
    simulation.runFor(ofSeconds(4));
    Writer modest = new Writer();

    for (int request = 0; request < 400; request++) {
      assertThat(modest.timeOfAWrite()).isLessThan(ofMillis(25));
    }
  }

  @Test
  void loopsThatShareAStoreDoNotTakeEachOthersQueuesForItsNature() {
    latency = ofMillis(15);
    nanosACall = 5_000;
    Writer modest = new Writer();
    flood(100, 1024);
    for (int other = 0; other < 7; other++) {
      Accounts its = accountsOf(newScheduler());
      new Writer(its).keepWriting(1);
      Stream.generate(() -> new Writer(its)).limit(100).forEach(it -> it.keepWriting(1024));
      simulation.runFor(ofMillis(700));
    }
    for (int request = 0; request < 300; request++) {
      modest.timeOfAWrite();
    }

    for (int request = 0; request < 500; request++) {
      assertThat(modest.timeOfAWrite()).isLessThan(latency.multipliedBy(3));
    }
  }

  @Test
  void aClientThatAsksSeldomWaitsBehindNoneOfThoseThatAskAllTheTime() {
    nanosACall = 30_000;
    flood(20_000, 1);
    Writer modest = new Writer();

    for (int request = 0; request < 5; request++) {
      simulation.runFor(ofMillis(1300));
      assertThat(modest.timeOfAWrite()).isLessThan(ofMillis(25));
    }
  }

  @Test
  void theWriteOfAConnectionThatHasGoneIsNotStarted() {
    List<Writer> writers = flood(2000, 1);
    int started = underWay;
    writers.forEach(Account::closeAccount);
    simulation.runFor(ofSeconds(1));

    assertThat(served).isEqualTo(started).isLessThan(600);
    assertThat(scheduler.isSlack()).isTrue();
  }

  /** Each stands for a loop. */
  private Scheduler newScheduler() {
    return new Scheduler(
        loop, () -> Instant.EPOCH.plusNanos(simulation.nowNanos()), new CommitTime(), 128 << 20);
  }

  private static Accounts accountsOf(Scheduler scheduler) {
    return new Accounts(scheduler, scheduler, 1 << 30, new SimpleMeterRegistry());
  }

  private int settled() {
    simulation.runFor(ofSeconds(10).plusNanos(250_000));
    return underWay;
  }

  private long rateOver(int seconds) {
    long servedBefore = served;
    simulation.runFor(ofSeconds(seconds));
    return (served - servedBefore) / seconds;
  }

  /** Each write is a new client's, and comes whether or not the others have been answered. */
  private void offer(int perSecond) {
    long sentNanos = loop.nowNanos();
    new Writer().write(1, () -> longestNanos = Math.max(longestNanos, loop.nowNanos() - sentNanos));
    loop.schedule(ofNanos(1_000_000_000 / perSecond), () -> offer(perSecond));
  }

  private List<Writer> flood(int count, int depth) {
    List<Writer> writers = writers(count);
    writers.forEach(writer -> writer.keepWriting(depth));
    return writers;
  }

  private List<Writer> writers(int count) {
    return Stream.generate(Writer::new).limit(count).toList();
  }

  private final class Writer extends Account {
    private boolean isAnswered;
    private Duration patience = ofSeconds(60);

    Writer() {
      this(AccountTest.this.accounts);
    }

    Writer(Accounts accounts) {
      super(accounts);
    }

    void keepWriting(int depth) {
      if (!isAccountClosed()) {
        write(Math.min(depth, maxBatchBytes() / CALL_BYTES), () -> keepWriting(depth));
      }
    }

    Duration timeOfAWrite() {
      long sentNanos = loop.nowNanos();
      isAnswered = false;
      write(1, () -> isAnswered = true);
      assertThat(simulation.runUntil(() -> isAnswered, ofSeconds(10))).isTrue();
      return ofNanos(loop.nowNanos() - sentNanos);
    }

    @Override
    public long deadlineNanos() {
      return loop.nowNanos() + patience.toNanos();
    }

    private void write(int calls, Runnable done) {
      if (tryWrite(calls, calls * nodesACall, calls * CALL_BYTES)) {
        commit(calls, done);
      } else {
        awaitWrite(calls, calls * nodesACall, calls * CALL_BYTES, count -> commit(count, done));
      }
    }

    private void commit(int calls, Runnable done) {
      underWay++;
      busyUntilNanos = Math.max(busyUntilNanos, loop.nowNanos()) + calls * nanosACall;
      loop.schedule(
          latency.plusNanos(busyUntilNanos - loop.nowNanos()),
          () -> {
            underWay--;
            served += calls;
            finishWrite();
            done.run();
          });
    }

    @Override
    protected void evict() {}

    @Override
    protected void resume() {}
  }
}
