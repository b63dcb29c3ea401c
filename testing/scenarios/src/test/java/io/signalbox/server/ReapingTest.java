package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.container;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.withTtl;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.config.ServerSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Containers and TTL nodes, with three servers that all reap. */
class ReapingTest {
  private final Rig rig = new Rig(3);
  private final Client client = rig.connect(0);

  @Test
  void aContainerGoesOnlyOnceItHasHadAChildAndHasNone() {
    client.must(container("/unused"), container("/used"), container("/busy"));
    client.must(create("/used/a", PERSISTENT), delete("/used/a"));
    client.must(create("/busy/a", PERSISTENT), create("/busy/b", PERSISTENT), delete("/busy/a"));
    client.must(exists("/used", true), list("/", true));

    rig.runFor(ofMillis(2900));
    assertThat(client.events()).isEmpty();
    rig.runFor(ofSeconds(2));

    assertThat(client.events()).containsExactly("DELETED /used", "CHILDREN_CHANGED /");
    assertThat(client.call(list("/", false)).children())
        .containsExactlyInAnyOrder("zookeeper", "unused", "busy");
    assertThat(candidates()).isEmpty();
  }

  @Test
  void aContainerWhoseOldGraceEndsAsItsLastChildIsReapedGetsANewOne() {
    client.must(Client.addWatch("/", true));
    rig.server(1).kill();
    rig.server(2).kill();
    // On slow disks all slices that are due are read at one version.
    rig.store.setSyncTime(ofMillis(150));
    Map<String, String> leases = new HashMap<>();
    Map<String, Duration> gone = new HashMap<>();
    for (int tick = 0; tick < 400; tick++) {
      if (tick < 240) {
        String path = "/c" + tick;
        leases.put(path, path + "/lease-" + tick * tick % 97);
        client.send(
            Client.multi(
                container(path),
                Client.withTtl(leases.get(path), ofSeconds(3)),
                create(path + "/note", PERSISTENT),
                delete(path + "/note")));
      }
      // A busy loop takes the pages of several slices in one turn, and so in one transaction.
      rig.server(0).process().pause();
      rig.runFor(ofMillis(100));
      rig.server(0).process().resume();
      rig.runFor(Duration.ofNanos(50_000));
      client.events().forEach(it -> gone.putIfAbsent(it, rig.now()));
    }

    leases.forEach(
        (path, lease) ->
            assertThat(gone.get("DELETED " + path).minus(gone.get("DELETED " + lease)))
                .isGreaterThan(ofSeconds(2)));
    assertThat(candidates()).isEmpty();
  }

  @Test
  void onSlowDisksThreeCommitsComeOnTopOfItsGrace() {
    client.must(container("/used"), create("/used/a", PERSISTENT), exists("/used", true));
    rig.store.setSyncTime(ofMillis(500));
    client.must(delete("/used/a"));

    rig.runFor(ofSeconds(3 + 3));

    assertThat(client.events()).containsExactly("DELETED /used");
  }

  @Test
  void itDoesSoAsSoonOnSlowDisks() {
    // At some moments it is just in time.
    for (int waitMillis = 0; waitMillis < 10_000; waitMillis += 250) {
      new ReapingTest().assertThatItGoesAsSoonOnSlowDisksAfter(waitMillis);
    }
  }

  private void assertThatItGoesAsSoonOnSlowDisksAfter(int waitMillis) {
    client.must(container("/used"), create("/used/a", PERSISTENT), exists("/used", true));
    rig.store.setSyncTime(ofMillis(500));
    rig.runFor(ofMillis(waitMillis));
    client.must(delete("/used/a"));

    rig.runFor(ofSeconds(5));

    assertThat(client.events()).containsExactly("DELETED /used");
  }

  @Test
  void aChainOfContainersFollowsAnExpiredLock() {
    Client owner = rig.connect(1);
    owner.must(container("/a"), container("/a/b"), container("/a/b/c"));
    owner.must(create("/a/b/c/lock", EPHEMERAL));
    owner.cut();
    rig.await(() -> rig.count("sessions.expired") == 1);

    rig.runFor(ofSeconds(8));

    assertThat(isThere("/a")).isFalse();
    assertThat(candidates()).isEmpty();
  }

  @Test
  void aContainerWhoseLastChildRanOutHasItsGrace() {
    client.must(container("/c"), withTtl("/c/lease", ofSeconds(1)), exists("/c/lease", true));
    rig.await(() -> !client.events().isEmpty());

    checkItsGraceBeginsNow("/c");
  }

  @Test
  void aChainDoesNotCutShortTheGraceOfAClientsDelete() {
    client.must(container("/c"), create("/c/plain", PERSISTENT), container("/c/inner"));
    client.must(create("/c/inner/a", PERSISTENT), delete("/c/inner/a"));
    rig.runFor(ofMillis(2900));
    client.must(delete("/c/plain"));

    checkItsGraceBeginsNow("/c");
  }

  /** One transaction then drops the container's candidate, and deletes its last child. */
  @Test
  void aContainerGoesThoughItsLastChildRunsOutJustAsAnEarlierGraceEnds() {
    for (int i = 0; i < 200; i++) {
      String path = "/c" + i;
      client.must(container(path), create(path + "/a", PERSISTENT));
      client.must(Client.multi(delete(path + "/a"), withTtl(path + "/" + i, ofSeconds(3))));
    }

    rig.runFor(ofSeconds(12));

    assertThat(client.call(Client.list("/", false)).children()).containsExactly("zookeeper");
  }

  @Test
  void aChainDoesNotCutShortTheGraceOfALeaseThatGoesWithIt() {
    for (int i = 0; i < 200; i++) {
      String path = "/c" + i;
      client.must(
          container(path), container(path + "/inner"), create(path + "/inner/a", PERSISTENT));
    }
    client.must(
        Client.times(
            200,
            i ->
                Client.multi(
                    delete("/c" + i + "/inner/a"), withTtl("/c" + i + "/" + i, ofSeconds(3)))));

    rig.runFor(ofMillis(5500));

    assertThat(client.call(Client.list("/", false)).children().size()).isEqualTo(201);
  }

  private void checkItsGraceBeginsNow(String container) {
    rig.runFor(ofMillis(2900));
    assertThat(isThere(container)).isTrue();
    rig.runFor(ofSeconds(3));
    assertThat(isThere(container)).isFalse();
  }

  @Test
  void twoLastChildrenThatGoAtOnceDoNotHideEachOther() {
    Client other = rig.connect(1);
    client.must(container("/c"), create("/c/a", PERSISTENT), create("/c/b", PERSISTENT));
    client.send(delete("/c/a"));
    other.send(delete("/c/b"));

    rig.runFor(ofSeconds(5));

    assertThat(isThere("/c")).isFalse();
  }

  @Test
  void aReaperWhoseCommitIsLateSparesAContainerThatHasANewChild() {
    client.must(container("/c"), create("/c/a", PERSISTENT), delete("/c/a"));
    ModelStore.Hold reaping = rig.store.holdNext(Rig.touching("/c"));
    rig.await(reaping::hasCaught);
    client.must(create("/c/b", PERSISTENT));

    reaping.release();
    rig.runFor(ofSeconds(10));

    assertThat(client.call(list("/c", false)).children()).containsExactly("b");
  }

  @Test
  void aReaperWhoseCommitIsLateSparesATtlNodeThatHasBeenSet() {
    client.must(withTtl("/t", ofSeconds(5)));
    ModelStore.Hold reaping = rig.store.holdNext(Rig.touching("/t"));
    rig.await(reaping::hasCaught);
    client.must(set("/t", "alive"));

    reaping.release();
    rig.runFor(ofMillis(4900));
    assertThat(isThere("/t")).isTrue();
    rig.runFor(ofSeconds(2));

    assertThat(isThere("/t")).isFalse();
  }

  @Test
  void aPlainNodeThatTakesAContainersNameStays() {
    client.must(container("/c"), create("/c/a", PERSISTENT), delete("/c/a"));
    client.must(multi(delete("/c"), create("/c", PERSISTENT)));
    client.must(create("/c/a", PERSISTENT), delete("/c/a"));

    rig.runFor(ofSeconds(10));

    assertThat(isThere("/c")).isTrue();
    assertThat(candidates()).isEmpty();
  }

  @Test
  void aTimeToLiveStartsAgainWithEachSet() {
    client.must(withTtl("/t", ofSeconds(2)));
    for (int i = 0; i < 5; i++) {
      rig.runFor(ofMillis(1900));
      client.must(set("/t", "alive"));
    }

    rig.runFor(ofMillis(3600));

    assertThat(isThere("/t")).isFalse();
    assertThat(candidates()).isEmpty();
  }

  @Test
  void aTtlNodeWaitsForItsChildren() {
    client.must(withTtl("/t", ofSeconds(20)), create("/t/a", PERSISTENT));
    rig.runFor(ofSeconds(30));
    client.must(delete("/t/a"));

    rig.runFor(ofSeconds(5));

    assertThat(isThere("/t")).isFalse();
  }

  @Test
  void aLongTimeToLiveEndsOnTimeToo() {
    client.must(withTtl("/t", ofMinutes(4)));

    rig.runFor(ofMinutes(4).minusMillis(100));
    assertThat(isThere("/t")).isTrue();
    rig.runFor(ofSeconds(2));

    assertThat(isThere("/t")).isFalse();
    assertThat(candidates()).isEmpty();
  }

  @Test
  void oneServersFastClockDoesNotEndItEarly() {
    rig.startServer(ServerSettings.DEFAULTS, Duration.ofDays(1));
    client.must(withTtl("/t", ofMinutes(4)));

    rig.runFor(ofMinutes(4).minusMillis(100));
    assertThat(isThere("/t")).isTrue();
    rig.runFor(ofSeconds(2));

    assertThat(isThere("/t")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 86_400})
  void norDoesTheSlowClockOfTheServerThatTookIt(int seconds) {
    rig.startServer();
    Client atSlow = rig.connect(rig.startServer(ServerSettings.DEFAULTS, ofSeconds(-seconds)));
    atSlow.must(withTtl("/t", ofMinutes(4)));

    rig.runFor(ofMinutes(4).minusMillis(100));
    assertThat(isThere("/t")).isTrue();
    rig.runFor(ofSeconds(10));

    assertThat(isThere("/t")).isFalse();
  }

  @Test
  void norAJumpOfTheOnlyServersClockThoughAnotherThenTakesItsPlace() {
    Rig alone = new Rig(1, 0);
    var ahead = new AtomicReference<>(Duration.ZERO);
    alone.startServer(ServerSettings.DEFAULTS, ahead::get);
    alone.runFor(ofSeconds(1));
    alone.connect(0).must(withTtl("/t", ofMinutes(20)));
    alone.runFor(ofMinutes(1));
    ahead.set(Duration.ofDays(1));
    alone.runFor(ofMinutes(14));
    alone.server(0).kill();
    alone.startServer(ServerSettings.DEFAULTS, ahead::get);

    alone.runFor(ofMinutes(5).minusSeconds(1));
    Client late = alone.connect(1);
    late.must(exists("/t", false));
    alone.runFor(ofSeconds(30));

    assertThat(late.call(exists("/t", false)).error()).isEqualTo(ErrorCode.NO_NODE);
  }

  /** So old a versionstamp's age is known only to within several seconds. */
  @Test
  void norAJumpOfAFewSeconds() {
    Rig alone = new Rig(1, 0);
    var ahead = new AtomicReference<>(Duration.ZERO);
    alone.startServer(ServerSettings.DEFAULTS, ahead::get);
    alone.runFor(ofSeconds(1));
    Client owner = alone.connect(0);
    for (int i = 0; i < 20; i++) {
      owner.must(withTtl("/t" + i, ofMinutes(10).minusSeconds(i)));
      alone.runFor(ofSeconds(1));
    }
    ahead.set(ofSeconds(3));

    alone.runFor(ofMinutes(10).minusSeconds(21));

    assertThat(owner.call(list("/", false)).children()).hasSize(21);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 86_400})
  void aClockThatWasAheadForAWhileDoesNotMakeItLate(int seconds) {
    Rig alone = new Rig(1, 0);
    var ahead = new AtomicReference<>(Duration.ZERO);
    alone.startServer(ServerSettings.DEFAULTS, ahead::get);
    alone.runFor(ofSeconds(1));
    Client owner = alone.connect(0);
    owner.must(withTtl("/t", ofMinutes(6)));
    alone.runFor(ofSeconds(110));
    ahead.set(ofSeconds(seconds));
    alone.runFor(ofSeconds(20));
    ahead.set(Duration.ZERO);

    alone.runFor(ofSeconds(230).minusMillis(100));
    owner.must(exists("/t", false));
    alone.runFor(ofSeconds(3));

    assertThat(owner.call(exists("/t", false)).error()).isEqualTo(ErrorCode.NO_NODE);
  }

  /** The versionstamps' ages alone would make some of them half a minute late. */
  @Test
  void setsThroughASlowServerThatHasGoneCountFromWhenTheyCame() {
    Rig pair = new Rig(1, 1);
    Client owner = pair.connect(pair.startServer(ServerSettings.DEFAULTS, ofSeconds(-8)));
    owner.must(Client.times(10, i -> withTtl("/t" + i, ofMinutes(25))));
    owner.must(create("/t0/child", PERSISTENT));
    pair.runFor(ofMinutes(3));
    Duration first = pair.now();
    for (int i = 0; i < 10; i++) {
      owner.must(set("/t" + i, "alive"));
      pair.runFor(ofSeconds(4));
    }
    pair.server(1).kill();
    pair.runFor(ofMinutes(15));
    pair.server(0).kill();
    Client late = pair.connect(pair.startServer());
    late.must(delete("/t0/child"));

    for (int i = 0; i < 10; i++) {
      pair.runFor(first.plusMinutes(25).plusSeconds(4L * i).minusMillis(100).minus(pair.now()));
      late.must(exists("/t" + i, false));
      pair.runFor(ofSeconds(3));
      assertThat(late.call(exists("/t" + i, false)).error()).isEqualTo(ErrorCode.NO_NODE);
    }
    assertThat(pair.keys(key -> key.startsWith("n/t") || key.startsWith("r"))).isEmpty();
  }

  @Test
  void aTimeToLiveMustBePositiveAndBounded() {
    for (Duration ttl : List.of(Duration.ZERO, ofMillis(-1), ofMillis(1L << 40))) {
      assertThat(client.call(withTtl("/t", ttl)).error()).isEqualTo(ErrorCode.BAD_ARGUMENTS);
    }
    assertThat(client.call(create("/t", 5)).error()).isEqualTo(ErrorCode.BAD_ARGUMENTS);
  }

  @Test
  void thousandsGoWithinSecondsThoughAServerDies() {
    for (int i = 0; i < 6000; i++) {
      client.send(withTtl("/t" + i, ofSeconds(2)));
    }
    client.must(exists("/t5999", false));
    rig.await(() -> rig.count("nodes.reaped") > 0);
    rig.server(1).kill();

    rig.runFor(ofSeconds(5));

    assertThat(client.call(list("/", false)).children()).containsExactly("zookeeper");
    assertThat(client.call(exists("/", false)).stat().getNumChildren()).isEqualTo(1);
  }

  private boolean isThere(String path) {
    return client.call(exists(path, false)).error() == ErrorCode.OK;
  }

  private List<String> candidates() {
    return rig.keys(key -> key.startsWith("r"));
  }
}
