package io.signalbox.server;

import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.SlowSender;
import io.signalbox.server.Client.Frame;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.sessions.ServerLoad;
import io.signalbox.server.schema.sessions.ServerMember;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow server slows only its own clients. All times are virtual. */
class SlowOwnerTest {
  private static final int QUEUES = 12;
  private static final Duration USUAL_TRIP = ofMillis(3);

  enum Slowness {
    LINK(150, 150, 0, 0),
    SLIGHT_LINK(20, 20, 0, 0),
    AWFUL_LINK(600, 600, 0, 0),
    TO_THE_STORE(150, 0, 0, 0),
    TO_PEERS(0, 150, 0, 0),
    STARVED_CORE(0, 0, 40, 5),
    SHORT_PAUSES(0, 0, 100, 270),
    LONG_PAUSES(0, 0, 300, 700),
    RARE_PAUSES(0, 0, 500, 9000),
    NONE(0, 0, 0, 1);

    private final int storeMillis;
    private final int peerMillis;
    private final int pausedMillis;
    private final int awakeMillis;

    Slowness(int storeMillis, int peerMillis, int pausedMillis, int awakeMillis) {
      this.storeMillis = storeMillis;
      this.peerMillis = peerMillis;
      this.pausedMillis = pausedMillis;
      this.awakeMillis = awakeMillis;
    }
  }

  private final List<Hammer> hammers = new ArrayList<>();
  private final Map<Integer, Slowness> slowness = new HashMap<>();
  private Rig rig;

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "AWFUL_LINK", "RARE_PAUSES"})
  void theOthersAreRidOfItInTwoSecondsAndItsOwnClientsGoOn(Slowness kind) {
    start(3, QUEUES, 36);
    Duration usual = p99Over(ofSeconds(2), _ -> true);

    slow(2, kind);
    run(ofSeconds(2));

    assertThat(p99Over(ofSeconds(8), server -> server != 2)).isLessThan(usual.multipliedBy(2));
    assertThat(hammers).allMatch(hammer -> hammer.client.isConnected());
    assertThat(hammers.stream().map(it -> it.waits))
        .allSatisfy(waits -> assertThat(waits).isNotEmpty().allMatch(it -> it.toSeconds() < 2));
    assertChanges(1, 0);
    assertEachTookEffectOnce();
  }

  @Test
  void aServerThatPausesRarelyButLongWithdrawsAtItsSecondPauseAndReturnsOnceTheyEnd() {
    start(3, QUEUES, 12);
    slow(2, Slowness.RARE_PAUSES);
    run(ofSeconds(12));
    var _ = p99Over(ofSeconds(20), _ -> true);

    assertThat(hammers)
        .filteredOn(hammer -> hammer.server != 2)
        .allMatch(hammer -> hammer.longestWait.compareTo(ofMillis(100)) < 0);
    assertChanges(1, 0);
    slow(2, Slowness.NONE);
    assertEachTookEffectOnce();
    rig.runFor(ofSeconds(60));
    assertChanges(1, 1);
  }

  /** To it every peer seems silent, and as its own owner it would lose every conflict. */
  @Test
  void aServerWithAnAwfulLinkStillForwardsItsClientsWrites() {
    start(3, QUEUES, 36);
    slow(2, Slowness.AWFUL_LINK);
    run(ofSeconds(14));

    assertThat(p99Over(ofSeconds(6), server -> server == 2)).isLessThan(ofSeconds(3));
    assertChanges(1, 0);
    assertEachTookEffectOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void soAreTheyOfTwoThatTurnSlowOneAfterTheOther(int servers) {
    start(servers, QUEUES, 12 * servers);
    Duration usual = p99Over(ofSeconds(2), _ -> true);

    slow(0, Slowness.LINK);
    run(ofMillis(1500));
    slow(1, Slowness.LINK);
    run(ofMillis(2500));

    assertThat(p99Over(ofSeconds(8), server -> server > 1)).isLessThan(usual.multipliedBy(2));
    assertChanges(2, 0);
    assertEachTookEffectOnce();
  }

  @ParameterizedTest
  @CsvSource({"2, 9", "3, 2"})
  void theSlownessMayMoveToAnotherServer(int servers, int secondsAllowed) {
    start(servers, QUEUES, 12 * servers);
    Duration usual = p99Over(ofSeconds(2), _ -> true);
    slow(0, Slowness.LINK);
    run(ofSeconds(5));

    slow(0, Slowness.NONE);
    slow(1, Slowness.LINK);
    run(ofSeconds(secondsAllowed));

    assertThat(p99Over(ofSeconds(3), server -> server != 1)).isLessThan(usual.multipliedBy(2));
    assertEachTookEffectOnce();
  }

  /** The old owner's batches lose to the new owner's, and must not be left to try for seconds. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aStormGoesOnThroughAWithdrawalAndAReturn(int victim) {
    start(3, 1, 150);
    slow(victim, Slowness.SLIGHT_LINK);
    run(ofSeconds(4));
    slow(victim, Slowness.NONE);
    Hammer.settle(rig, hammers);
    rig.runFor(ofSeconds(12));
    assertChanges(1, 0);
    run(ofSeconds(4));

    assertChanges(1, 1);
    assertThat(hammers).allMatch(hammer -> hammer.longestWait.compareTo(ofMillis(500)) < 0);
    assertEachTookEffectOnce();
  }

  @Test
  void nobodyWithdrawsWhenAllAreSlowOrOneHasStalledOnce() {
    start(4, QUEUES, 24);
    rig.server(1).pause();
    run(ofMillis(350));
    rig.server(1).resume();
    run(ofSeconds(7));
    for (Slowness kind : List.of(Slowness.TO_THE_STORE, Slowness.NONE, Slowness.TO_PEERS)) {
      IntStream.range(0, 4).forEach(server -> slow(server, kind));
      run(ofSeconds(8));
    }

    assertChanges(0, 0);
  }

  /** That one would go on sending its batches to the slow server, and the others would not. */
  @Test
  void besideAServerOfTheLastReleaseAllChooseAsThatDoes() {
    start(3, QUEUES, 36);
    Duration usual = p99Over(ofSeconds(2), _ -> true);
    slow(2, Slowness.TO_THE_STORE);
    run(ofSeconds(2));
    assertChanges(1, 0);

    var expiry = Tables.of(rig.store.connect(rig.clientLoop).versionstamps()).expiry();
    var older = new ServerMember(7, new Address("older", 2182));
    for (int i = 0; i < 4; i++) {
      rig.commit(into -> expiry.tick(older, new ServerLoad(0, 1, 0, 0, false), into));
      var _ = p99Over(ofMillis(900), server -> server != 2);
    }
    assertThat(hammers)
        .anyMatch(it -> it.server != 2 && it.longestWait.compareTo(ofMillis(150)) > 0);
    run(ofSeconds(3));

    assertThat(p99Over(ofSeconds(1), server -> server != 2)).isLessThan(usual.multipliedBy(2));
    assertEachTookEffectOnce();
  }

  /** Every queue has clients on every server. */
  private void start(int servers, int queues, int clients) {
    rig = new Rig(servers);
    rig.store.setMaxDelay(Duration.ofNanos(200_000));
    IntStream.range(0, servers).forEach(server -> slow(server, Slowness.NONE));
    Client admin = rig.connect(0);
    IntStream.range(0, queues).forEach(queue -> admin.must(create("/q" + queue, 0)));
    for (int i = 0; i < clients; i++) {
      String prefix = "/q" + i / servers % queues + "/";
      hammers.add(new Hammer(rig, i % servers, _ -> create(prefix, SEQUENTIAL)));
    }
    run(ofSeconds(1));
  }

  private void slow(int server, Slowness kind) {
    slowness.put(server, kind);
    Duration trip = USUAL_TRIP.plusMillis(kind.storeMillis);
    rig.server(server).handles().forEach(it -> it.setExtraDelay(trip));
    rig.network.setSlowSender(
        Rig.address(server).host(), new SlowSender(ofMillis(kind.peerMillis), 0));
    if (kind.pausedMillis > 0) {
      stutter(server, kind);
    }
  }

  private void stutter(int server, Slowness kind) {
    if (slowness.get(server) == kind) {
      rig.server(server).pause();
      rig.clientLoop.schedule(ofMillis(kind.pausedMillis), rig.server(server)::resume);
      rig.clientLoop.schedule(
          ofMillis(kind.pausedMillis + kind.awakeMillis), () -> stutter(server, kind));
    }
  }

  private void run(Duration duration) {
    Hammer.run(rig, hammers, duration);
  }

  /** That of the client which fares worst, since one that waits long also sends little. */
  private Duration p99Over(Duration duration, IntPredicate servers) {
    for (Hammer hammer : hammers) {
      hammer.waits.clear();
      hammer.longestWait = Duration.ZERO;
    }
    run(duration);
    return hammers.stream()
        .filter(hammer -> servers.test(hammer.server))
        .map(hammer -> hammer.waits.stream().sorted().toList())
        .map(waits -> waits.isEmpty() ? duration : waits.get(waits.size() * 99 / 100))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  private void assertChanges(int withdrawals, int returns) {
    assertThat(rig.count("owner.withdrawals")).isEqualTo(withdrawals);
    assertThat(rig.count("owner.returns")).isEqualTo(returns);
  }

  /** A create that took effect twice would leave a gap in the numbers that clients were given. */
  private void assertEachTookEffectOnce() {
    Hammer.settle(rig, hammers);
    hammers.stream()
        .flatMap(hammer -> hammer.replies.stream())
        .sorted(Comparator.comparingLong(Frame::zxid))
        .map(Frame::path)
        .collect(groupingBy(path -> path.substring(0, path.lastIndexOf('/') + 1)))
        .forEach(
            (prefix, paths) -> {
              for (int i = 0; i < paths.size(); i++) {
                assertThat(paths.get(i)).isEqualTo(prefix + "%010d".formatted(i));
              }
            });
  }
}
