package io.signalbox.server;

import static io.signalbox.protocol.ErrorCode.NO_AUTH;
import static io.signalbox.protocol.ErrorCode.OK;
import static io.signalbox.protocol.ErrorCode.QUOTA_EXCEEDED;
import static io.signalbox.protocol.ErrorCode.SYSTEM_ERROR;
import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.container;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static io.signalbox.server.Client.times;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.limits.Growers;
import io.signalbox.wireclient.Op;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One application has filled the store, and the others still coordinate. */
class ReserveTest {
  private final Rig rig = new Rig(2);
  private final Client hog = rig.connect(0);
  private final Client neighbour = rig.connect(1);

  @BeforeEach
  void plant() {
    Stream.of("/apps", "/apps/hog", "/apps/hog/blobs", "/apps/good", "/apps/old")
        .forEach(it -> hog.must(create(it, PERSISTENT)));
  }

  @Test
  void theSubtreeThatGrewIsNamedAndRefusedOnEveryServerAndNotOneThatIsOnlyLarge() {
    grow(neighbour, "/apps/old/", 600);
    rig.runFor(ofSeconds(60));
    fill();

    assertThat(growers()).containsExactly("/apps/hog/blobs");
    assertThat(
            neighbour.outcomes(
                small("/apps/hog/blobs/x"),
                small("/apps/old/x"),
                set("/apps/good", "v"),
                create("/apps/good/big", new byte[5000], PERSISTENT)))
        .containsExactly(SYSTEM_ERROR, OK, OK, SYSTEM_ERROR);
    rig.store.setFull(false);
    rig.runFor(ofSeconds(1));
    assertThat(growers()).isEmpty();
  }

  @Test
  void aSessionWithAllTheEphemeralsThatItMayHaveSwapsOneInAPipeline() {
    neighbour.must(Client.times(128, i -> create("/apps/good/" + i, Client.EPHEMERAL)));
    fill();

    assertThat(
            neighbour.outcomes(
                create("/apps/good/more", Client.EPHEMERAL),
                Client.delete("/apps/good/0"),
                create("/apps/good/new", Client.EPHEMERAL),
                Client.delete("/apps/good/1"),
                create("/apps/good/newer", Client.EPHEMERAL),
                create("/apps/good/more", Client.EPHEMERAL)))
        .containsExactly(SYSTEM_ERROR, OK, OK, OK, OK, SYSTEM_ERROR);
  }

  @Test
  void theServerThatSawTheFloodTakesOthersWritesFromTheFirstMoment() {
    grow(hog, "/apps/hog/blobs/", 200);
    rig.store.setFull(true);

    assertThat(hog.outcomes(set("/apps/good", "v"), small("/apps/hog/blobs/x")))
        .containsExactly(OK, SYSTEM_ERROR);
  }

  @Test
  void twoThatGrewTogetherAreBothNamedEvenAfterTheirServerHasDied() {
    grow(hog, "/apps/old/", 150);
    fill();
    rig.server(0).kill();
    rig.runFor(ofSeconds(5));

    assertThat(growers()).containsExactly("/apps/hog/blobs", "/apps/old");
  }

  @Test
  void aSlowLeakIsNamedAndNotABusyQueue() {
    for (int round = 0; round < 300; round++) {
      grow(hog, "/apps/good/", 5);
      hog.must(times(5, i -> delete("/apps/good/" + i)));
      hog.must(create("/apps/hog/" + round, new byte[10_000], PERSISTENT));
      rig.runFor(ofSeconds(1));
    }
    rig.store.setFull(true);
    rig.runFor(ofSeconds(1));

    assertThat(growers()).containsExactly("/apps/hog");
  }

  /** Curator makes containers for a lock's parents, and kazoo empty nodes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void locksGoOnAndTheOffenderCanBeFenced(boolean isPastSecondMark) {
    hog.must(addWatch("/apps/good", true));
    fill();
    rig.store.setOverfull(isPastSecondMark);

    neighbour.must(container("/apps/good/mutex"), create("/apps/good/lock", PERSISTENT));
    for (int round = 0; round < 200; round++) {
      neighbour.must(delete(neighbour.call(create("/apps/good/mutex/n-", new byte[20], 3)).path()));
      rig.runFor(ofMillis(10));
    }
    for (String path : List.of("/apps", "/apps/hog", "/apps/hog/zookeeper_stats")) {
      neighbour.must(create("/zookeeper/quota" + path, PERSISTENT));
    }
    neighbour.must(
        create(
            "/zookeeper/quota/apps/hog/zookeeper_limits",
            "count=-1,bytes=-1=;byteHardLimit=-1;countHardLimit=10".getBytes(UTF_8),
            PERSISTENT));
    neighbour.must(setAcl("/apps/hog/blobs", AclTest.ANN_ALL));

    rig.store.setOverfull(false);
    rig.store.setFull(false);
    assertThat(hog.outcomes(small("/apps/hog/x"), small("/apps/hog/blobs/x")))
        .containsExactly(QUOTA_EXCEEDED, NO_AUTH);
  }

  @Test
  void whoeverGoesOnToFloodTheReserveGetsLittleAndStopsNoLockAndNoRemedy() {
    fill();
    List<ErrorCode> ephemerals =
        hog.outcomes(times(500, i -> create("/apps/old/e" + i, new byte[1000], EPHEMERAL)));
    List<ErrorCode> others =
        hog.outcomes(times(3000, i -> create("/apps/old/p" + i, new byte[1000], PERSISTENT)));

    assertThat(ephemerals).filteredOn(OK::equals).hasSize(128);
    assertThat(others).filteredOn(OK::equals).hasSizeBetween(500, 1000);
    neighbour.must(
        container("/apps/good/mutex"),
        create("/apps/good/mutex/n-", 3),
        create("/apps/good/lock", PERSISTENT),
        setAcl("/apps/old", AclTest.ANN_ALL));
  }

  /** Each turn leaves a spent watch, whose subscription stays for a timeout or more. */
  @Test
  void aClientWithManyWatchesWaitsForALockAgainAndAgain() {
    neighbour.outcomes(times(100, i -> exists("/apps/good/service" + i, true)));
    fill();

    for (int turn = 0; turn < 2000; turn++) {
      String node = hog.call(create("/apps/good/n-", 3)).path();
      neighbour.must(get(node, true));
      hog.must(delete(node));
    }
    assertThat(neighbour.outcomes(times(100, i -> exists("/more" + i, true))))
        .contains(SYSTEM_ERROR);
  }

  @Test
  void watchesThatAreSetAndRemovedDoNotPileUp() {
    fill();

    assertThat(
            hog.outcomes(
                times(
                    4000,
                    i ->
                        i % 2 == 0
                            ? exists("/w" + i, true)
                            : Client.removeWatches("/w" + (i - 1)))))
        .filteredOn(ErrorCode.NO_NODE::equals)
        .hasSizeLessThan(1100);
  }

  @Test
  void pastTheSecondMarkNoOrdinaryWriteIsTaken() {
    fill();
    rig.store.setOverfull(true);

    assertThat(neighbour.outcomes(small("/apps/good/x"), set("/apps/good", "v")))
        .containsOnly(SYSTEM_ERROR);
  }

  @Test
  void pastTheSecondMarkOnlyAnEphemeralLikeALocksIsTaken() {
    fill();
    rig.store.setOverfull(true);

    assertThat(
            neighbour.outcomes(
                create("/apps/good/service", new byte[1900], EPHEMERAL),
                create("/apps/good/lock", new byte[200], EPHEMERAL)))
        .containsExactly(SYSTEM_ERROR, OK);
  }

  @Test
  void aCrowdsEphemeralsAreBoundedPastTheSecondMarkAndStopNoLock() {
    List<Client> crowd = IntStream.range(0, 500).mapToObj(i -> rig.connect(i % 2)).toList();
    neighbour.must(times(3, i -> create("/apps/good/held" + i, EPHEMERAL)));
    fill();
    rig.store.setOverfull(true);

    assertThat(flood(crowd.subList(0, 200), "/apps/hog/blobs/")).isBetween(2000L, 2048L + 2 * 200);
    neighbour.must(create("/apps/good/fourth", EPHEMERAL));
    assertThat(flood(crowd.subList(200, 500), "/apps/old/")).isBetween(1500L, 2048L + 2 * 300);
    rig.connect(1).must(create("/apps/good/member", EPHEMERAL), create("/apps/good/lock-", 3));
    assertThat(neighbour.outcomes(create("/apps/good/fifth", EPHEMERAL)))
        .containsOnly(SYSTEM_ERROR);

    rig.store.setOverfull(false);
    neighbour.must(create("/apps/good/fifth", EPHEMERAL));
    rig.store.setOverfull(true);
    neighbour.must(create("/apps/good/sixth", EPHEMERAL));
  }

  /** Each asks for 16 small ephemerals, within its server's rate. Tells how many were made. */
  private long flood(List<Client> clients, String directory) {
    long made = 0;
    for (Client client : clients) {
      made +=
          client.outcomes(times(16, _ -> create(directory, new byte[100], 3))).stream()
              .filter(OK::equals)
              .count();
      rig.runFor(ofMillis(50));
    }
    return made;
  }

  private void fill() {
    grow(hog, "/apps/hog/blobs/", 200);
    rig.store.setFull(true);
    rig.runFor(ofSeconds(1));
  }

  private static void grow(Client by, String prefix, int nodes) {
    by.must(times(nodes, i -> create(prefix + i, new byte[10_000], PERSISTENT)));
  }

  private static Op small(String path) {
    return create(path, new byte[10], PERSISTENT);
  }

  private List<String> growers() {
    return ChangeStreamTest.blockingStore(rig, rig.clientLoop).look(Growers::in);
  }
}
