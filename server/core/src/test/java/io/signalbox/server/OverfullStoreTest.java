package io.signalbox.server;

import static io.signalbox.protocol.ErrorCode.NO_NODE;
import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.close;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.setAcl;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.fakes.ModelStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.data.ACL;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Past its second mark a store takes only what leaves little more than it frees. Any client that
 * may create can bring it there, and must then neither keep others' locks nor exhaust its heap.
 */
class OverfullStoreTest {
  private static final Duration PROMISED = ofSeconds(15);
  private static final String PARENT = "/dispatch/production/region-1/routes/42/locks";
  private static final String LOCK =
      PARENT + "/_c_6f1c2e0a-5b1d-4c8e-9a37-0d2f4b6a8c10-lock-0000000001";

  private final Rig rig = new Rig(1);
  private final Client holder = rig.connect(0);
  private final Client stranger = rig.connect(0);

  @BeforeEach
  void takeTheLock() {
    ancestors().skip(1).forEach(path -> holder.must(create(path, PERSISTENT)));
    holder.must(create(LOCK, EPHEMERAL));
  }

  @ParameterizedTest
  @ValueSource(strings = {"released", "closed", "expired"})
  void aStrangersWatchesKeepNoLockAlive(String how) {
    ancestors().forEach(path -> stranger.must(addWatch(path, true)));
    stranger.must(list(PARENT, true), addWatch(PARENT, false), get(LOCK, true), list(LOCK, true));
    stranger.must(addWatch(LOCK, false), addWatch(LOCK, true));
    overfill();

    switch (how) {
      case "released" -> holder.send(delete(LOCK));
      case "closed" -> holder.send(close());
      default -> holder.cut();
    }

    assertThatTheLockGoes();
    assertThat(stranger.events()).contains("DELETED " + LOCK, "CHILDREN_CHANGED " + PARENT);
  }

  @Test
  void aWatcherThatWasAwayIsStillToldWhichNodeHasGone() {
    ancestors().forEach(path -> stranger.must(addWatch(path, true)));
    stranger.must(exists("/", false));
    overfill();
    stranger.cut();
    holder.must(delete(LOCK));

    stranger.connect(0);
    stranger.must(stranger.setPersistentWatches(List.of(), List.of("/")), exists("/", false));

    assertThat(stranger.events()).containsExactly("DELETED " + LOCK);
  }

  @Test
  void aWatchThatComesAndGoesKeepsNoLockAlive() {
    overfill();
    holder.cut();

    Duration end = holder.lastSent.plus(PROMISED);
    while (rig.now().compareTo(end) < 0) {
      ModelStore.Hold cleanup = rig.store.holdNext(Rig.touching(LOCK));
      if (rig.simulation.runUntil(cleanup::hasCaught, end.minus(rig.now()))) {
        rig.connect(0).must(list(PARENT, true), close());
        rig.runFor(ofMillis(10));
        cleanup.release();
      }
    }

    assertThat(stranger.outcomes(exists(LOCK, false))).containsExactly(NO_NODE);
  }

  @Test
  void aDeadClientsLockGoesUnderAnAclOfDozensOfEntries() {
    dieUnder(Arrays.copyOfRange(LargeAclTest.LARGE, 2360, 2400));

    assertThatTheLockGoes();
  }

  @Test
  @ExpectedToFail("The parent's event needs a copy of its ACL, for which the store has no room")
  void aDeadClientsLockGoesUnderTheLongestAcl() {
    dieUnder(LargeAclTest.LARGE);

    assertThatTheLockGoes();
  }

  /** The holder's other nodes come before its lock, and are more than a step takes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesThatMustWaitHoldUpNoOthers(boolean areTheHolders) {
    Client owner = areTheHolders ? holder : rig.connect(0);
    owner.must(create("/costly", PERSISTENT));
    owner.must(times(2500, i -> create("/costly/" + i, EPHEMERAL)));
    makeCostly();
    overfill();
    owner.cut();
    rig.runFor(areTheHolders ? Duration.ZERO : ofSeconds(5));
    holder.cut();

    assertThatTheLockGoes();
    assertThatWaitingCostsLittle();
    assertThatTheyGoOnceThereIsRoom();
  }

  @Test
  void aContainerThatMustWaitIsNotTriedWithoutPause() {
    holder.must(create("/costly", PERSISTENT), Client.withTtl("/costly/brief", ofSeconds(1)));
    makeCostly();
    overfill();
    rig.runFor(ofSeconds(5));

    assertThatWaitingCostsLittle();
    assertThatTheyGoOnceThereIsRoom();
  }

  /** A store keeps such a path once for the node, and once for each of the delete's two events. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 8000})
  void deletesOfNodesWithLongPathsAddLittle(int chars) {
    String parent = "/" + "p".repeat(chars);
    holder.must(create(parent, PERSISTENT));
    holder.must(times(200, i -> create(parent + "/" + i, PERSISTENT)));
    stranger.must(addWatch(parent, false), addWatch("/", true));
    overfill();
    long before = heapBytes();

    holder.outcomes(times(200, i -> delete(parent + "/" + i)));

    assertThat(heapBytes()).isLessThan(before * 5 / 4);
  }

  /** The lock's, from the root down. */
  private static Stream<String> ancestors() {
    return IntStream.range(0, LOCK.length())
        .filter(end -> LOCK.charAt(end) == '/')
        .mapToObj(end -> LOCK.substring(0, Math.max(1, end)));
  }

  private void dieUnder(ACL[] acl) {
    holder.must(setAcl(PARENT, acl));
    stranger.must(list(PARENT, true));
    overfill();
    holder.cut();
  }

  private void makeCostly() {
    stranger.must(setAcl("/costly", LargeAclTest.LARGE), list("/costly", true));
    stranger.must(addWatch("/costly", false));
  }

  private void overfill() {
    rig.store.setFull(true);
    rig.store.setOverfull(true);
  }

  private void assertThatTheLockGoes() {
    rig.runFor(holder.lastSent.plus(PROMISED).minus(rig.now()));
    assertThat(stranger.outcomes(exists(LOCK, false))).containsExactly(NO_NODE);
  }

  private void assertThatWaitingCostsLittle() {
    double before = rig.count("commit.attempts");
    rig.runFor(ofSeconds(2));
    assertThat(rig.count("commit.attempts") - before).isLessThan(200);
  }

  private void assertThatTheyGoOnceThereIsRoom() {
    assertThat(stranger.call(list("/costly", false)).children()).isNotEmpty();
    rig.store.setOverfull(false);
    rig.runFor(ofSeconds(5));
    assertThat(rig.connect(0).call(list("/costly", false)).children()).isEmpty();
  }

  /** As the built-in store counts, which keeps a group's name once for all its rows. */
  private long heapBytes() {
    Set<String> groups = new HashSet<>();
    long bytes = 0;
    for (Map.Entry<Key, byte[]> row : rig.store.contents().entrySet()) {
      Key key = row.getKey();
      boolean isFirst = groups.add(Arrays.toString(Arrays.copyOf(key.bytes(), key.groupLength())));
      bytes += isFirst ? 104 + key.groupLength() : 0;
      bytes += Integer.BYTES + key.length() - key.groupLength() + row.getValue().length;
    }
    return bytes;
  }
}
