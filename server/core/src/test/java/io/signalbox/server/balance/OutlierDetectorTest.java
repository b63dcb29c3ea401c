package io.signalbox.server.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.server.flow.RecentDelays;
import io.signalbox.server.schema.sessions.Pace;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters of detectors, whose delays depend on who has withdrawn. */
class OutlierDetectorTest {
  private final List<OutlierDetector> detectors = new ArrayList<>();
  private final List<RecentDelays> delays = new ArrayList<>();
  private long nowNanos;
  private int withdrawals;
  private int deaf = -1;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 15})
  void aNodeThatSlowsAnyOwnerGoesBackToItsFirst(int servers) {
    start(servers);
    IntUnaryOperator hot = server -> server == firstOwner() ? 80 : 3;
    run(10, hot);

    assertThat(firstOwner()).isZero();
    for (int second = 0; second < 100; second++) {
      run(1, hot);
      assertThat(firstOwner()).isZero();
    }
  }

  @Test
  void butThatExcusesNoOwnerThatGetsFarSlowerStill() {
    start(4);
    run(20, server -> server == firstOwner() ? 80 : 3);
    run(2, server -> server == 0 ? 400 : 3);

    assertThat(isWithdrawn(0)).isTrue();
  }

  /** As at a cold start, where each owner is slow until it has compiled an owner's code. */
  @Test
  void norOneThatHasBeenQuickSince() {
    start(4);
    run(10, server -> server == firstOwner() ? 80 : 3);
    run(25, _ -> 3);
    run(2, server -> server == 0 ? 100 : 3);

    assertThat(isWithdrawn(0)).isTrue();
  }

  @Test
  void aServerThatIsSlowOnlyWhenItHasWorkIsTriedLessAndLessOften() {
    start(4);
    int secondsAsOwner = 0;
    for (int second = 0; second < 1200; second++) {
      run(1, server -> server == 0 && !isWithdrawn(0) ? 200 : 3);
      secondsAsOwner += isWithdrawn(0) ? 0 : 1;
    }

    assertThat(secondsAsOwner).isBetween(1, 8);
  }

  @Test
  void aDelayAroundTheLimitDoesNotFlap() {
    start(4);
    run(2, server -> server == 0 ? 14 : 3);
    for (int turn = 0; turn < 20; turn++) {
      int millis = turn % 2 == 0 ? 11 : 14;
      run(15, server -> server == 0 ? millis : 3);
      assertThat(isWithdrawn(0)).isTrue();
    }
    run(15, _ -> 3);

    assertThat(isWithdrawn(0)).isFalse();
  }

  @Test
  void stallsOfTheWholeStoreBringNoSlowServerBack() {
    start(4);
    IntUnaryOperator slow = server -> server == 0 ? 200 : 3;
    run(10, slow);
    run(1, _ -> 1000);
    for (int second = 0; second < 20; second++) {
      run(1, slow);
      assertThat(isWithdrawn(0)).isTrue();
    }
  }

  @Test
  void norDoStallsOfEveryServer() {
    start(4);
    delays.replaceAll(_ -> RecentDelays.ofOwnStalls());
    IntUnaryOperator slow = server -> server == 0 ? 90 : 3;
    run(10, slow);
    run(1, _ -> 500);
    for (int second = 0; second < 60; second++) {
      run(1, slow);
      assertThat(isWithdrawn(0)).isTrue();
    }
  }

  @Test
  void aServerThatTurnsSlowSoonAfterSuchStallsWithdraws() {
    start(4);
    delays.replaceAll(_ -> RecentDelays.ofOwnStalls());
    run(1, _ -> 500);
    run(10, _ -> 3);
    run(2, server -> server == 0 ? 90 : 3);

    assertThat(isWithdrawn(0)).isTrue();
  }

  /** How long each finds a stall depends on where its probe fell. */
  @Test
  void noSoundServerWithdrawsAfterStallsThatEachMeasuredDifferently() {
    start(4);
    delays.replaceAll(_ -> RecentDelays.ofOwnStalls());
    for (int round = 0; round < 4; round++) {
      run(1, server -> 400 + 30 * server);
      run(12 * round + 2, _ -> 3);
    }

    assertThat(withdrawals).isZero();
  }

  @Test
  void halfTheServersStayOwnersAndTheSlowestIsNotAmongThem() {
    start(4);
    run(2, server -> server == 0 ? 30 : 3);
    run(10, server -> server <= 1 ? 30 : 3);
    run(4, server -> server <= 1 ? 30 : server == 2 ? 500 : 3);

    assertThat(isWithdrawn(2)).isTrue();
    assertThat(IntStream.range(0, 4).filter(this::isWithdrawn)).hasSize(2);
  }

  @Test
  void noiseThatAllServersShareMakesNoneWithdraw() {
    start(15);
    var random = new SplittableRandom(1);
    for (int second = 0; second < 300; second++) {
      run(1, _ -> (int) (10 + 5 * random.nextExponential()));
      assertThat(IntStream.range(0, 15).filter(this::isWithdrawn)).isEmpty();
    }
  }

  /** Shared hosts gave 15 servers about these delays, and each a worse spell now and then. */
  @Test
  void amongUnevenServersOnlyTheSlowestWithdrawAndFewComeAndGo() {
    int[] usual = {26, 30, 32, 32, 36, 38, 40, 50, 50, 62, 74, 82, 92, 114, 280};
    start(usual.length);
    var random = new SplittableRandom(1);
    for (int spell = 0; spell < 60; spell++) {
      double[] factors = random.doubles(usual.length, 0.7, 1.6).toArray();
      run(10, server -> (int) (usual[server] * factors[server]));
      assertThat(isWithdrawn(14)).isTrue();
      assertThat(IntStream.range(0, 7).filter(this::isWithdrawn)).isEmpty();
    }

    assertThat(withdrawals).isLessThan(2 * usual.length);
  }

  @Test
  void aServerThatMadeRoomForASlowerOneDoesNotTakeItAgain() {
    start(4);
    run(12, server -> server <= 1 ? 30 : 3);
    // The third hears of the room late, as a slow server does.
    detectors.set(2, new OutlierDetector(nowNanos));
    detectors.get(2).step(MILLISECONDS.toNanos(500), List.of(), nowNanos, nowNanos);
    deaf = 2;
    run(30, server -> server <= 1 ? 30 : 3);

    assertThat(withdrawals).isEqualTo(2);
  }

  private void start(int servers) {
    for (int server = 0; server < servers; server++) {
      detectors.add(new OutlierDetector(nowNanos));
      delays.add(new RecentDelays());
    }
  }

  private boolean isWithdrawn(int server) {
    return detectors.get(server).pace().isWithdrawn();
  }

  private int firstOwner() {
    return IntStream.range(0, detectors.size())
        .filter(server -> !isWithdrawn(server))
        .findFirst()
        .orElse(0);
  }

  private void run(int seconds, IntUnaryOperator millisOfServer) {
    for (int tick = 0; tick < 10 * seconds; tick++) {
      nowNanos += MILLISECONDS.toNanos(100);
      for (int server = 0; server < detectors.size(); server++) {
        if (server == deaf) {
          continue;
        }
        boolean wasWithdrawn = isWithdrawn(server);
        List<Pace> others = new ArrayList<>(detectors.stream().map(it -> it.pace()).toList());
        others.remove(server);
        RecentDelays own = delays.get(server);
        own.add(MILLISECONDS.toNanos(millisOfServer.applyAsInt(server)), nowNanos);
        detectors.get(server).step(own.nanos(nowNanos), others, nowNanos, nowNanos);
        withdrawals += isWithdrawn(server) && !wasWithdrawn ? 1 : 0;
      }
    }
  }
}
