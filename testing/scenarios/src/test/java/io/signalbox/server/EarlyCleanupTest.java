package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.ModelStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cleanup does ahead of its turn saves time, and takes nothing from a live session. */
class EarlyCleanupTest {
  private static final Duration TIMEOUT = ofSeconds(10);

  private final Rig rig = new Rig(1);

  @ParameterizedTest
  @CsvSource({"20000, 1", "1000, 2000"})
  void aLargeSessionGoesInOneRoundOfSlowCommits(int nodes, int pathLength) {
    List<Client> owner = owners(1, nodes, "x".repeat(pathLength));
    rig.store.setSyncTime(ofMillis(750));
    rig.store.letFreshVersionsAwaitSyncs();
    die(owner);

    rig.runFor(TIMEOUT.plusSeconds(4));

    assertThat(nodes()).isZero();
  }

  @Test
  void noneOfItsStepsCommitsIfAHeartbeatSavesIt() {
    Client owner = owners(1, 5000, "").getFirst();
    die(List.of(owner));
    rig.runFor(TIMEOUT);
    ModelStore.Hold ending = rig.store.holdNext(Rig.writesFor(owner));
    rig.await(ending::hasCaught);
    rig.runFor(ofMillis(100));
    assertThat(rig.count("sessions.termination.steps")).isPositive();

    assertThat(owner.connect(0)).isTrue();
    ending.release();
    rig.runFor(ofSeconds(5));

    assertThat(nodes()).isEqualTo(5000);
  }

  @Test
  void aRackIsReadBeforeItIsDueThoughCommitsAreQuick() {
    List<Client> rack = owners(350, 20, "");
    die(rack);
    rig.runFor(TIMEOUT.minusMillis(500));
    long before = rig.store.scannedBytes();

    rig.runFor(ofMillis(1700));
    long early = rig.store.scannedBytes() - before;
    assertThat(nodes()).isEqualTo(7000);
    rig.runFor(ofSeconds(2));
    assertThat(nodes()).isZero();

    assertThat(early).isGreaterThan((rig.store.scannedBytes() - before) / 2);
  }

  @Test
  void oneOfThatRackMayStillComeBack() {
    List<Client> rack = owners(350, 2, "");
    die(rack);
    rig.runFor(TIMEOUT.plusMillis(1000));

    assertThat(rack.getFirst().connect(0)).isTrue();
    rig.runFor(ofSeconds(4));

    assertThat(nodes()).isEqualTo(2);
  }

  @Test
  void oneAttemptAfterAnotherMayHangWhileItsOtherStepsWait() {
    List<Client> owner = owners(1, 5000, "");
    die(owner);
    List<ModelStore.Hold> held =
        Stream.generate(() -> rig.store.holdNext(Rig.writesFor(owner.getFirst())))
            .limit(4)
            .toList();

    rig.runFor(TIMEOUT.plusSeconds(5));

    assertThat(held).allMatch(ModelStore.Hold::hasCaught);
    assertThat(nodes()).isZero();
  }

  /** There is time to lose one race, and the recount mends what the next set does to the quota. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400})
  void aLockUnderAQuotaGoesInTimeOnSlowDisksThoughItIsBeingSet(int startMillis) {
    rig.runFor(ofMillis(startMillis));
    Client setter = rig.connect(0);
    Client owner = rig.connect(0);
    owner.must(create("/q", PERSISTENT), create("/q/lock", EPHEMERAL));
    setter.must(QuotaTest.quotaOn("/q", "count=100"));
    rig.store.setSyncTime(ofMillis(500));
    rig.store.letFreshVersionsAwaitSyncs();
    die(List.of(owner));

    for (int size = 1;
        size < 1000 && !rig.keys(it -> it.startsWith("c/q\\x00")).isEmpty();
        size++) {
      setter.send(set("/q/lock", "x".repeat(size)));
      rig.runFor(ofMillis(20));
    }

    assertThat(rig.now().minus(owner.lastSent)).isBetween(TIMEOUT, TIMEOUT.plusSeconds(5));
    rig.runFor(ofSeconds(30));
    assertThat(QuotaTest.usageOf("/q", setter)).isEqualTo("count=1,bytes=0");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400})
  void soDoesOneWhoseQuotaIsBeingSet(int startMillis) {
    rig.runFor(ofMillis(startMillis));
    Client setter = rig.connect(0);
    Client owner = rig.connect(0);
    owner.must(create("/q", PERSISTENT), create("/q/lock", EPHEMERAL));
    setter.must(QuotaTest.quotaOn("/q", "count=100"));
    rig.store.setSyncTime(ofMillis(500));
    rig.store.letFreshVersionsAwaitSyncs();
    die(List.of(owner));

    for (int limit = 101;
        limit < 1100 && !rig.keys(it -> it.startsWith("c/q\\x00")).isEmpty();
        limit++) {
      setter.send(set("/zookeeper/quota/q/zookeeper_limits", "count=" + limit));
      rig.runFor(ofMillis(20));
    }

    assertThat(rig.now().minus(owner.lastSent)).isBetween(TIMEOUT, TIMEOUT.plusSeconds(5));
    rig.runFor(ofSeconds(30));
    assertThat(QuotaTest.usageOf("/q", rig.connect(0))).isEqualTo("count=1,bytes=0");
  }

  private List<Client> owners(int count, int each, String name) {
    List<Client> owners = IntStream.range(0, count).mapToObj(_ -> rig.connect(0)).toList();
    for (Client owner : owners) {
      for (int from = 0; from < each; from += 250) {
        String prefix = "/e" + name + owner.session + "-" + from + "-";
        owner.must(times(Math.min(250, each - from), i -> create(prefix + i, EPHEMERAL)));
      }
    }
    return owners;
  }

  /** The store has their last heartbeats when it returns. */
  private void die(List<Client> clients) {
    clients.forEach(client -> client.pinging = false);
    rig.runFor(ofMillis(1600));
    Duration sent = rig.now();
    clients.forEach(Client::ping);
    clients.forEach(client -> rig.await(() -> client.lastHeard.compareTo(sent) > 0));
    clients.forEach(Client::cut);
  }

  private int nodes() {
    return rig.keys(key -> key.startsWith("c/\\x00ae")).size();
  }
}
