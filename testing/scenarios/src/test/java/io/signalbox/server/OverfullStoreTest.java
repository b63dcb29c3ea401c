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
import io.signalbox.protocol.ErrorCode;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Past its second mark a store takes only what leaves little more than it frees. Any client that
 * may create can bring it there, and must then neither keep others' locks nor exhaust its heap.
 */
class OverfullStoreTest {
  private static final Duration PROMISED = ofSeconds(15);
  private static final String PARENT = "/dispatch/production/region-1/routes/42/locks";
  private static final String LOCK =
      PARENT + "/_c_6f1c2e0a-5b1d-4c8e-9a37-0d2f4b6a8c10-lock-0000000001";

  private Rig rig;
  private Client holder;
  private Client stranger;

  @BeforeEach
  void takeTheLock() {
    takeTheLockIn(new Rig(1));
  }

  private void takeTheLockIn(Rig chosen) {
    rig = chosen;
    holder = rig.connect(0);
    stranger = rig.connect(0);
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
  void aDeadClientsLockGoesUnderTheLongestAcl() {
    dieUnder(LargeAclTest.LARGE);

    assertThatTheLockGoes();
  }

  /** Each parent has an ACL of its own, and watchers at every level. Its children go one by one. */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 1",
    "30, 1, 1",
    "1, 8000, 1",
    "1, 1, 4",
    "1, 1, 15",
    "1, 1, 2400",
    "30, 250, 100"
  })
  void everyDeleteIsTakenAndLeavesLessThanItFrees(int depth, int chars, int entries) {
    String path = "";
    for (int level = 0; level < depth; level++) {
      path += "/" + "p".repeat(chars);
      holder.must(create(path, PERSISTENT));
      stranger.must(addWatch(path, true));
    }
    String top = path;
    for (int i = 0; i < 10; i++) {
      String parent = top + "/" + i;
      holder.must(create(parent, PERSISTENT), setAcl(parent, aclOf(entries, i, AclTest.ALL)));
      holder.must(times(3, child -> create(parent + "/" + child, PERSISTENT)));
      stranger.must(addWatch(parent, false), list(parent, true));
    }
    overfill();
    long before = heapBytes();

    IntStream.range(0, 30).forEach(i -> holder.must(delete(top + "/" + i / 3 + "/" + i % 3)));
    long withParents = heapBytes();
    IntStream.range(0, 10).forEach(i -> holder.must(delete(top + "/" + i)));

    assertThat(withParents).isLessThan(before + 1000);
    assertThat(heapBytes()).isLessThan(before + 1000);
    stranger.must(exists("/", false));
    assertThat(stranger.events()).filteredOn(it -> !it.startsWith("CREATED")).hasSize(70);
  }

  /** Each node has a watched parent to itself, so that no event serves two deletes. */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 1, false",
    "30, 1, 1, false",
    "30, 1, 4, true",
    "1, 8000, 1, false",
    "1, 1, 4, false",
    "1, 1, 15, true",
    "1, 1, 2400, true",
    "30, 250, 100, false"
  })
  void soIsEveryStepOfACleanup(int depth, int chars, int entries, boolean isOldFormat) {
    takeTheLockIn(isOldFormat ? Rig.ofOldFormat(1) : new Rig(1));
    holder.must(times(2500, i -> create("/" + i, EPHEMERAL)));
    String path = "";
    for (int level = 0; level < depth; level++) {
      path += "/" + "p".repeat(chars);
      holder.must(create(path, PERSISTENT));
      stranger.must(addWatch(path, true));
    }
    int count = chars * entries > 100 ? 20 : 1100;
    for (int i = 0; i < count; i++) {
      String parent = path + "/" + i;
      holder.must(create(parent, PERSISTENT), create(parent + "/e", EPHEMERAL));
      holder.must(setAcl(parent, aclOf(entries, i % 250, AclTest.ALL)));
      stranger.must(addWatch(parent, false), list(parent, true));
    }
    overfill();
    holder.cut();

    assertThatTheLockGoes();
    assertThat(stranger.events()).filteredOn(it -> it.startsWith("DELETED")).hasSize(count);
  }

  @Test
  void aDeadClientsManyNodesGoUnderALongAcl() {
    holder.must(create("/costly", PERSISTENT));
    holder.must(times(2500, i -> create("/costly/" + i, EPHEMERAL)));
    stranger.must(setAcl("/costly", aclOf(100, 0, AclTest.ALL)), addWatch("/costly", false));
    overfill();
    holder.cut();

    assertThatTheLockGoes();
    assertThat(stranger.call(list("/costly", false)).children()).isEmpty();
    assertThat(stranger.events()).hasSize(2500);
  }

  /** The parent's event goes by the ACL that it had then, wherever that is by now. */
  @ParameterizedTest
  @CsvSource({
    "stays, true",
    "stays, false",
    "replaced, true",
    "replaced, false",
    "deleted, true",
    "deleted, false"
  })
  void aLentAclStillJudgesAWatcherThatWasAway(String fate, boolean mayRead) {
    int closed = AclTest.ALL & ~AclTest.READ;
    stranger.must(addWatch(PARENT, false), exists("/", false));
    holder.must(setAcl(PARENT, aclOf(100, 0, mayRead ? AclTest.ALL : closed)));
    stranger.cut();
    overfill();
    holder.must(delete(LOCK));
    if (fate.equals("replaced")) {
      rig.store.setFull(false);
      rig.store.setOverfull(false);
      holder.must(setAcl(PARENT, aclOf(100, 1, mayRead ? closed : AclTest.ALL)));
    } else if (fate.equals("deleted")) {
      holder.must(delete(PARENT));
    }

    stranger.connect(0);
    stranger.must(stranger.setPersistentWatches(List.of(PARENT), List.of()), exists("/", false));

    assertThat(stranger.events().contains("CHILDREN_CHANGED " + PARENT)).isEqualTo(mayRead);
    rig.runFor(ofSeconds(330));
    assertThat(rig.keys(key -> key.startsWith("A"))).isEmpty();
  }

  @Test
  void aOneShotEventThatIsInNoHistoryOutlastsTheFeed() {
    holder.must(setAcl(PARENT, aclOf(10, 0, AclTest.ALL)));
    stranger.must(list(PARENT, true));
    stranger.stopReading();
    overfill();
    holder.must(delete(LOCK), delete(PARENT));
    rig.runFor(ofSeconds(450));
    stranger.cut();

    stranger.connect(0);
    stranger.must(stranger.setWatches(List.of(), List.of(), List.of(PARENT)), exists("/", false));

    assertThat(stranger.events()).containsExactly("CHILDREN_CHANGED " + PARENT);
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

  /** The watchers keep the node's own copy of its path, so its deposit pays for the event. */
  @ParameterizedTest
  @CsvSource({
    "1, true",
    "4, true",
    "43, true",
    "60, true",
    "200, true",
    "8000, true",
    "8000, false"
  })
  void soDoThoseThatHaveAWatcherEach(int chars, boolean isPastThirdMark) {
    String parent = "/" + "p".repeat(chars);
    holder.must(create(parent, PERSISTENT));
    holder.must(times(200, i -> create(parent + "/" + i, PERSISTENT)));
    stranger.must(times(200, i -> exists(parent + "/" + i, true)));
    stranger.must(addWatch(parent, false), addWatch("/", true));
    overfill();
    rig.store.setExhausted(isPastThirdMark);
    long before = heapBytes();

    holder.must(times(200, i -> delete(parent + "/" + i)));

    // From the third mark, that stays below what a node that has lost its disk may copy.
    assertThat(heapBytes()).isLessThan(before * 136 / 130);
    stranger.must(exists("/", false));
    assertThat(stranger.events()).filteredOn(it -> it.startsWith("DELETED")).hasSize(200);
  }

  @ParameterizedTest
  @CsvSource({"released, 1", "released, 8000", "expired, 1", "expired, 8000"})
  void aWatchedLockGoesEvenThere(String how, int chars) {
    String lock = PARENT + "/" + "l".repeat(chars);
    holder.must(create(lock, EPHEMERAL));
    stranger.must(get(lock, true), list(PARENT, true), addWatch("/", true));
    exhaust();

    if (how.equals("released")) {
      holder.must(delete(lock), delete(LOCK));
    } else {
      holder.cut();
    }

    assertThatTheLockGoes();
    assertThat(stranger.events()).contains("DELETED " + lock);
  }

  @Test
  void noSessionOrEphemeralIsAddedThereButOldSessionsGoOn() {
    exhaust();
    stranger.cut();
    List<Client> crowd = Stream.generate(() -> new Client(rig, 10_000)).limit(20).toList();
    crowd.forEach(it -> it.beginToConnect(0));
    stranger.beginToConnect(0);
    rig.runFor(ofSeconds(1));

    assertThat(crowd).noneMatch(it -> it.wasAnswered() || it.isConnected());
    assertThat(stranger.outcomes(create("/e", EPHEMERAL), exists(LOCK, false), delete(LOCK)))
        .containsExactly(ErrorCode.SYSTEM_ERROR, ErrorCode.OK, ErrorCode.OK);
    rig.store.setExhausted(false);
    rig.connect(0).must(create("/e", EPHEMERAL));
  }

  /** The lock's, from the root down. */
  private static Stream<String> ancestors() {
    return IntStream.range(0, LOCK.length())
        .filter(end -> LOCK.charAt(end) == '/')
        .mapToObj(end -> LOCK.substring(0, Math.max(1, end)));
  }

  /** Only the last entry names our clients. */
  private static ACL[] aclOf(int entries, int variant, int permissions) {
    ACL[] acl = Arrays.copyOf(LargeAclTest.LARGE, entries + 1);
    acl[entries - 1] = new ACL(AclTest.ALL, new Id("ip", "192.168.0." + variant));
    acl[entries] = AclTest.anyone(permissions);
    return acl;
  }

  private void dieUnder(ACL[] acl) {
    holder.must(setAcl(PARENT, acl));
    stranger.must(list(PARENT, true));
    overfill();
    holder.cut();
  }

  private void overfill() {
    rig.store.setFull(true);
    rig.store.setOverfull(true);
  }

  private void exhaust() {
    overfill();
    rig.store.setExhausted(true);
  }

  private void assertThatTheLockGoes() {
    rig.runFor(holder.lastSent.plus(PROMISED).minus(rig.now()));
    assertThat(stranger.outcomes(exists(LOCK, false))).containsExactly(NO_NODE);
  }

  /** As the built-in store counts, which keeps a group's name once for all its rows. */
  private long heapBytes() {
    Set<String> groups = new HashSet<>();
    long bytes = 0;
    for (Map.Entry<Key, byte[]> row : rig.store.contents().entrySet()) {
      Key key = row.getKey();
      boolean isFirst = groups.add(key.group().toString());
      bytes += isFirst ? 104 + key.groupLength() : 0;
      bytes += Integer.BYTES + key.length() - key.groupLength() + row.getValue().length;
    }
    return bytes;
  }
}
