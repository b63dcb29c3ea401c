package io.signalbox.server;

import static io.signalbox.protocol.ErrorCode.CONNECTION_LOSS;
import static io.signalbox.protocol.ErrorCode.NO_NODE;
import static io.signalbox.protocol.ErrorCode.OK;
import static io.signalbox.protocol.ErrorCode.OPERATION_TIMEOUT;
import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.auth;
import static io.signalbox.server.Client.close;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.multiRead;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.fakes.ModelStore;
import io.signalbox.server.report.ClientStats;
import io.signalbox.server.rules.Rule;
import io.signalbox.server.rules.Rules;
import io.signalbox.server.rules.Subject;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An operator's limits hold for all servers together, however clients try to get round them. */
class TenantLimitsTest extends WithOperator {
  private static final Subject TEAM = path("/team");
  private static final Op SET = set("/team/a", "v");

  private final List<Flood> floods = new ArrayList<>();
  private final Client client = rig.connect(0);

  @BeforeEach
  void plant() {
    client.must(
        create("/team", PERSISTENT),
        create("/team/a", PERSISTENT),
        create("/teammate", PERSISTENT));
  }

  /** So many sessions on each server, each with so many calls outstanding. */
  @ParameterizedTest
  @CsvSource({"500, 1, 0, 0, 100", "500, 4, 4, 4, 20", "500, 9, 1, 0, 10", "20, 2, 1, 1, 2"})
  void aRateHoldsInEverySecondHoweverTheLoadIsSpread(
      int rate, int first, int second, int third, int depth) {
    limit(TEAM, rate, 0, 0, 0);
    int[] sessions = {first, second, third};
    for (int server = 0; server < sessions.length; server++) {
      for (int i = 0; i < sessions[server]; i++) {
        flood(rig.connect(server), SET, depth);
      }
    }

    assertThatEachSecondHas(rate);
  }

  @Test
  void aFloodGetsWhatLightClientsOfItsLimitLeaveAndThenWhatADeadServerHad() {
    flood(rig.connect(1), SET, 20);
    flood(rig.connect(2), SET, 20);
    limit(TEAM, 400, 0, 0, 0);
    flood(client, SET, 1).pause = ofMillis(25);
    rig.runFor(ofSeconds(1));
    assertThatEachSecondHas(400);

    rig.server(2).kill();
    rig.runFor(ofMillis(2500));
    assertThatEachSecondHas(400);
  }

  @Test
  void aRateHoldsOnTwelveServersOverASlowStoreThatLosesOutcomes() {
    IntStream.range(0, 9).forEach(_ -> rig.startServer());
    rig.runFor(ofSeconds(1));
    List<Client> crowd = IntStream.range(0, 24).mapToObj(i -> rig.connect(i % 12)).toList();
    crowd.forEach(it -> it.must(create("/team/" + it.session, PERSISTENT)));
    limit(TEAM, 1200, 0, 0, 0);
    rig.store.setMaxDelay(ofMillis(30));
    rig.store.setProbability(ModelStore.Fault.UNKNOWN_BUT_COMMITTED, 0.05);
    crowd.forEach(it -> flood(it, set("/team/" + it.session, "v"), 30));

    assertThatEachSecondHas(1200);
  }

  @Test
  void everyServerHasAnOrderSoonWheneverItIsGiven() {
    IntStream.range(0, 9).forEach(_ -> rig.startServer());
    rig.runFor(ofSeconds(1));

    List<Integer> told = new ArrayList<>();
    for (int rate = 1; rate <= 20; rate++) {
      audited.clear();
      limit(TEAM, rate, 0, 0, 0);
      told.add(audited.size());
      rig.runFor(ofMillis(2130));
    }

    assertThat(told).containsOnly(12);
  }

  @Test
  void eachStepOfAMultiCounts() {
    limit(TEAM, 500, 200, 0, 0);
    Flood flood = flood(client, multi(times(11, i -> i == 0 ? set("/teammate", "v") : SET)), 10);
    assertThatEachSecondHas(50);

    flood.op = multiRead(times(10, _ -> get("/team/a", false)));
    rig.runFor(ofSeconds(1));
    assertThatEachSecondHas(20);
  }

  @Test
  void bytesCountInRequestsAndInReplies() {
    client.must(set("/team/a", "v".repeat(10_000)));
    limit(TEAM, 0, 0, 500_000, 0);
    Flood flood = flood(client, get("/team/a", false), 50);
    assertThatEachSecondHas(50);

    flood.op = set("/team/a", "v".repeat(5_000));
    rig.runFor(ofSeconds(2));
    assertThatEachSecondHas(100);
  }

  @Test
  void theTightestOfAClientsLimitsHoldsWhateverElseItLogsInAs() {
    limit(user("digest:ann"), 100, 0, 0, 0);
    limit(user("bob"), 110, 0, 0, 0);
    limit(address("10.0.0.0/8"), 120, 0, 0, 0);
    for (int i = 0; i < 6; i++) {
      Client each = clientAt("10.0.0." + i);
      each.connect(i % 2);
      each.must(auth("digest", "eve:x"), auth("digest", "ann:y"), auth("digest", "bob:z"));
      flood(each, SET, 5);
    }

    assertThatEachSecondHas(100);
  }

  @Test
  void goingFromServerToServerGainsNothing() {
    limit(TEAM, 200, 0, 0, 0);
    Duration end = rig.now().plusSeconds(10);
    for (int hop = 0; rig.now().compareTo(end) < 0; hop++) {
      Client each = rig.connect(hop % 3);
      IntStream.range(0, 4).forEach(_ -> each.send(multi(times(50, _ -> SET))));
      rig.runFor(ofMillis(30));
      each.cut();
    }

    assertThat(client.call(exists("/team/a", false)).stat().getVersion()).isBetween(1600, 2400);
  }

  @Test
  void neighboursAndEventsDoNotWait() {
    limit(TEAM, 1, 0, 0, 0);
    Client neighbour = rig.connect(0);
    client.must(get("/teammate", true));
    int last = Arrays.stream(times(3, _ -> SET)).mapToInt(client::send).max().orElseThrow();
    assertThat(timeOf(() -> neighbour.must(times(100, _ -> set("/teammate", "v")))))
        .isLessThan(ofMillis(50));
    neighbour.must(get("/team/a", false));
    rig.runFor(ofMillis(50));

    assertThat(client.events()).hasSize(1);
    assertThat(client.hasReply(last)).isFalse();
    controls.removeLimit(TEAM);
    rig.runFor(SOON);
    assertThat(client.hasReply(last)).isTrue();
  }

  @Test
  void itHangsUpAfterAThirdOfTheTimeoutAndWhatWasNotAnsweredHasHadNoEffect() {
    limit(TEAM, 10, 0, 0, 0);
    int before = client.frames.size();
    IntStream.range(0, 100).forEach(i -> client.send(set("/team/a", "v", i)));

    assertThat(timeOf(() -> rig.await(() -> !client.isConnected())))
        .isBetween(ofMillis(3200), ofMillis(3350));
    int answered = client.frames.size() - before;
    assertThat(client.frames).allMatch(it -> it.error() == OK);
    assertThat(timeOf(() -> client.connect(1))).isLessThan(ofMillis(50));
    assertThat(client.call(exists("/team/a", false)).stat().getVersion()).isEqualTo(answered);
    rig.runFor(SOON);
    assertThat(rig.<ClientStats>ask(rig.server(0).admin()::clientStats).writes().maxNanos())
        .isLessThan(ofMillis(50).toNanos());
    assertThat(count("refused", "writes")).isOne();
    assertThat(count("used", "writes")).isBetween(1.0 * answered, answered + 1.0);
    assertThat(count("delayed", "writes")).isGreaterThan(20);
  }

  /** By the time that one batch is answered, the limit has room for the next call again. */
  @Test
  void aDelayIsCountedThoughEarlierCallsAreStillUnderWay() {
    limit(TEAM, 150, 0, 0, 0);
    rig.store.setSyncTime(ofMillis(30));
    flood(client, SET, 64);
    rig.runFor(ofSeconds(2));
    double before = count("delayed", "writes");
    rig.runFor(ofSeconds(2));

    assertThat(count("delayed", "writes") - before).isGreaterThan(10);
  }

  @Test
  void locksAreReleasedWithoutWaitingButNothingElseIsDeletedSo() {
    client.must(times(50, i -> create("/team/lock" + i, EPHEMERAL)));
    Client stranger = rig.connect(0);
    limit(TEAM, 1, 0, 0, 0);
    client.must(multi(times(20, _ -> SET)));
    int foreign = stranger.send(delete("/team/lock49"));

    assertThat(timeOf(() -> client.must(times(45, i -> delete("/team/lock" + i)))))
        .isLessThan(ofMillis(50));
    assertThat(timeOf(() -> client.must(multi(delete("/team/lock45"), delete("/team/lock46")))))
        .isLessThan(ofMillis(50));
    int disguised = client.send(multi(delete("/team/lock47"), SET));
    rig.runFor(ofSeconds(2));
    assertThat(List.of(stranger.hasReply(foreign), client.hasReply(disguised))).containsOnly(false);
  }

  @Test
  void aReleaseTakesTheCallsAheadOfItAlongAndTheyArePaidOffWithinTheRate() {
    client.must(create("/lock", EPHEMERAL));
    limit(TEAM, 20, 0, 0, 0);
    IntStream.range(0, 60).forEach(i -> client.send(set("/team/a", "v", i)));
    rig.runFor(ofMillis(200));

    assertThat(timeOf(() -> client.must(delete("/lock")))).isLessThan(ofMillis(50));
    assertThat(client.frames).allMatch(it -> it.error() == OK);

    flood(client, SET, 5);
    assertThatEachSecondHas(20);
    rig.runFor(ofSeconds(24));
    assertThat(version()).isBetween(580, 620);
  }

  @Test
  void aReleaseBehindMoreThanCanWaitIsServedAloneBeforeTheHangUp() {
    client.must(create("/team/lock", EPHEMERAL), create("/lock", EPHEMERAL));
    limit(TEAM, 1, 0, 0, 0);
    client.must(multi(times(3, _ -> SET)));
    IntStream.range(0, 10).forEach(_ -> client.send(SET));
    Op later = set("/teammate", "later");
    Duration start = rig.now();

    assertThat(client.outcomes(SET, delete("/team/lock"), later, delete("/lock"), later))
        .containsExactly(OPERATION_TIMEOUT, OK, OPERATION_TIMEOUT, OK, CONNECTION_LOSS);

    assertThat(rig.now().minus(start)).isLessThan(ofMillis(50));
    rig.runFor(ofSeconds(2));
    assertThat(client.isConnected()).isFalse();
    assertThat(client.connect(1)).isTrue();
    assertThat(version()).isEqualTo(3);
    assertThat(client.call(get("/teammate", false)).text()).isEmpty();
    assertThat(count("refused", "writes")).isOne();
  }

  @Test
  void aReleaseIsNotLostToTheHangUpWhenThereIsNoMoreCredit() {
    client.must(create("/first", EPHEMERAL), create("/second", EPHEMERAL));
    limit(TEAM, 5, 0, 0, 0);
    client.must(multi(times(40, _ -> SET)));
    client.must(multi(times(10, _ -> SET)), delete("/first"));

    assertThat(client.outcomes(SET, delete("/second"))).containsExactly(OPERATION_TIMEOUT, OK);
    assertThat(version()).isEqualTo(50);
  }

  @Test
  @ExpectedToFail(
      value = "While a credit is owed, a release keeps its turn.",
      withExceptions = KnownBug.class)
  void norDoesItWaitForMoreThanASecond() {
    client.must(create("/first", EPHEMERAL), create("/second", EPHEMERAL));
    limit(TEAM, 10, 0, 0, 0);
    for (String lock : List.of("/first", "/second")) {
      IntStream.range(0, 25).forEach(_ -> client.send(SET));

      Duration took = timeOf(() -> client.must(delete(lock)));
      KnownBug.showsIn(() -> assertThat(took).isLessThan(ofMillis(1100)));
    }
  }

  @Test
  void aReleaseBehindEachBatchGainsNothing() {
    client.must(times(300, i -> create("/lock" + i, EPHEMERAL)));
    limit(TEAM, 100, 0, 0, 0);

    Duration end = rig.now().plusSeconds(10);
    for (int i = 0; i < 300 && rig.now().compareTo(end) < 0; i++) {
      IntStream.range(0, 50).forEach(_ -> client.send(SET));
      client.must(delete("/lock" + i));
    }

    assertThat(version()).isBetween(800, 1200);
  }

  @Test
  void theDeleteOfAnothersNodeTakesNoCallAlong() {
    rig.connect(1).must(create("/lock", EPHEMERAL));
    limit(TEAM, 10, 0, 0, 0);
    IntStream.range(0, 20).forEach(_ -> client.send(SET));

    assertThat(timeOf(() -> client.must(delete("/lock")))).isGreaterThan(ofMillis(1500));
  }

  @Test
  void aCrowdsFirstReadsOfALargeNodeKeepToTheRate() {
    client.must(set("/team/a", "v".repeat(50_000)));
    List<Client> crowd = IntStream.range(0, 300).mapToObj(i -> rig.connect(i % 3)).toList();
    limit(TEAM, 0, 0, 1_000_000, 0);

    crowd.forEach(it -> flood(it, get("/team/a", false), 1));
    rig.runFor(ofSeconds(3));

    assertThat(replies()).isBetween(48, 72);
  }

  @Test
  void aCloseDoesNotWaitAndTakesNoDelayedCallWithIt() {
    client.must(create("/lock", EPHEMERAL));
    limit(TEAM, 1, 0, 0, 0);
    client.must(SET);
    Duration start = rig.now();

    assertThat(client.outcomes(SET, multi(SET), set("/teammate", "later"), close()))
        .containsExactly(CONNECTION_LOSS, CONNECTION_LOSS, CONNECTION_LOSS, OK);
    assertThat(rig.now().minus(start)).isLessThan(ofMillis(50));
    Client other = rig.connect(1);
    assertThat(other.outcomes(exists("/lock", false))).containsExactly(NO_NODE);
    assertThat(other.call(get("/teammate", false)).text()).isEmpty();
  }

  @Test
  void pingsAndResumptionsPassALimitThatIsUsedUp() {
    client.must(get("/team/a", true));
    limit(path("/"), 1, 1, 1, 0);
    rig.connect(1).must(SET);

    Duration took =
        timeOf(
            () -> {
              client.connect(1);
              client.must(
                  auth("digest", "ann:x"),
                  client.setWatches(List.of("/team/a"), List.of(), List.of()));
              client.ping();
              rig.await(() -> !client.awaitsPong() && !client.events().isEmpty());
            });
    assertThat(took).isLessThan(ofMillis(100));
  }

  /** Its machine goes on taking the replies, which for other calls is a sign of life. */
  @Test
  void delayedCallsKeepNoPausedClientsLock() {
    Client paused = new Client(rig, 30_000);
    paused.pinging = false;
    paused.connect(1);
    paused.must(create("/lock", EPHEMERAL));
    client.must(exists("/lock", true));
    limit(TEAM, 10, 0, 0, 0);
    IntStream.range(0, 95).forEach(_ -> paused.send(SET));

    assertThat(timeOf(() -> rig.await(() -> !client.events().isEmpty())))
        .isBetween(ofSeconds(30), ofSeconds(35));
  }

  @Test
  void sessionsThatComeTogetherAreCountedExactlyAndUntilTheyEnd() {
    limit(address("10.0.0.0/8"), 0, 0, 0, 5);
    List<Client> crowd = IntStream.range(0, 30).mapToObj(i -> clientAt("10.0.0." + i)).toList();
    IntStream.range(0, 30).forEach(i -> crowd.get(i).beginToConnect(i % 3));
    rig.runFor(SOON);
    List<Client> admitted = crowd.stream().filter(Client::wasAnswered).toList();
    assertThat(admitted).hasSize(5);
    assertThat(count("refused", "sessions")).isEqualTo(25);

    admitted.forEach(Client::cut);
    assertThat(isAnswered(clientAt("10.1.1.1"), 0)).isFalse();
    assertThat(admitted).allMatch(it -> it.connect(2));
    rig.runFor(SOON);
    admitted.forEach(it -> it.must(SET));
    admitted.getFirst().must(close());
    assertThat(isAnswered(clientAt("10.1.1.1"), 0)).isTrue();
  }

  @Test
  void aUsersOldSessionsStayAndNoNewOneGetsInByResumingBeforeItsLogin() {
    Op login = auth("digest", "ann:x");
    Client away = resumeOneOfTwoUnderANewLimitOfOne(login);
    away.must(login);

    Client plain = rig.connect(1);
    plain.send(login);
    int refused = plain.send(SET);
    Client sly = rig.connect(1);
    sly.connect(2);
    sly.must(login);
    rig.runFor(SOON);

    assertThat(plain.hasReply(refused)).isFalse();
    assertThat(List.of(plain, sly)).noneMatch(it -> it.connect(0));
    List.of(client, away).forEach(it -> it.must(SET));
  }

  @Test
  void anOldSessionStaysThoughItsFirstConnectionUnderTheLimitBrokeBeforeItsLogin() {
    Op login = auth("digest", "ann:x");
    Client away = resumeOneOfTwoUnderANewLimitOfOne(login);
    away.connect(1);
    away.must(login);
    rig.runFor(SOON);

    away.must(SET);
  }

  private Client resumeOneOfTwoUnderANewLimitOfOne(Op login) {
    Client away = rig.connect(1);
    List.of(client, away).forEach(it -> it.must(login));
    away.cut();
    limit(user("ann"), 0, 0, 0, 1);
    away.connect(2);
    return away;
  }

  @Test
  void soDoThoseThatAddANewPassword() {
    List<Client> old = List.of(client, rig.connect(1));
    old.forEach(it -> it.must(auth("digest", "ann:old")));
    limit(user("ann"), 0, 0, 0, 1);

    for (Client each : old) {
      each.must(auth("digest", "ann:new"), SET);
    }
  }

  @Test
  void soDoesOneThatComesBackFromASubnetWithNoRoom() {
    limit(address("10.0.0.0/8"), 0, 0, 0, 1);
    clientAt("10.0.0.1").connect(0);
    Client roaming = rig.connect(1);
    roaming.host = "10.0.0.2";
    roaming.connect(2);
    rig.runFor(SOON);

    roaming.must(SET);
  }

  @Test
  void aSecondSettingKeepsTheOtherBoundsAndEachIsAuditedOnceThoughItsOutcomeIsLost() {
    rig.store.setProbability(ModelStore.Fault.UNKNOWN_BUT_COMMITTED, 0.5);
    for (int rate = 1; rate <= 8; rate++) {
      limit(TEAM, rate, 0, 0, 0);
    }
    limit(TEAM, 0, 70, 0, 0);
    rig.runFor(ofSeconds(2));

    assertThat(controls.rules().limits())
        .extracting(Rule.Limit::bounds)
        .containsExactly("writes=8 reads=70");
    assertThat(audited)
        .hasSize(3 * 9)
        .contains(
            "operator=ann@desk\toperation=setLimit\ttarget=path /team\tdetail=writes=8 reads=70\tresult=success");
  }

  /** Backups hold these bytes, so they never change. */
  @Test
  void theStoredFormOfTheRulesIsPinned() {
    Rules rules =
        new Rules(List.of(new Rule.Limit(path("/a"), 1, 2, 3, 4, 5), new Rule.Ban(user("b"), 6)));

    assertThat(HexFormat.of().formatHex(rules.encode()))
        .isEqualTo(
            "00045041544800022f614c%016x%016x%016x%016x%016x00045553455200016242%016x",
            1, 2, 3, 4, 5, 6);
  }

  private double count(String name, String of) {
    return rig.meters.get("signalbox.limit." + name).tag("of", of).counter().count();
  }

  private int version() {
    return rig.connect(1).call(exists("/team/a", false)).stat().getVersion();
  }

  private Duration timeOf(Runnable task) {
    Duration start = rig.now();
    task.run();
    return rig.now().minus(start);
  }

  private void assertThatEachSecondHas(int replies) {
    List<Integer> seconds = new ArrayList<>();
    for (int second = 0; second < 6; second++) {
      int before = replies();
      rig.runFor(ofSeconds(1));
      seconds.add(replies() - before);
    }
    assertThat(seconds).allMatch(it -> Math.abs(it - replies) <= replies / 5);
  }

  private int replies() {
    return floods.stream().mapToInt(it -> it.sender.frames.size()).sum();
  }

  private Flood flood(Client sender, Op op, int depth) {
    floods.add(new Flood(sender, op, depth));
    floods.getLast().run();
    return floods.getLast();
  }

  /** Keeps some calls outstanding. */
  private final class Flood implements Runnable {
    private final Client sender;
    private final int depth;
    private Op op;
    private Duration pause = ofMillis(5);

    Flood(Client sender, Op op, int depth) {
      this.sender = sender;
      this.op = op;
      this.depth = depth;
    }

    @Override
    public void run() {
      while (sender.isConnected() && sender.xids - sender.frames.size() < depth) {
        sender.send(op);
      }
      rig.clientLoop.schedule(pause, this);
    }
  }
}
