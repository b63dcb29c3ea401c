package io.signalbox.server;

import static io.signalbox.server.AclTest.ANN_ALL;
import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.KnownBug;
import io.signalbox.fakes.ModelStore;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.MemoryShares;
import io.signalbox.server.config.ServerSettings;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Servers whose listeners may keep 128 kB each in the store, and a writer that makes 12 kB/s. */
class EventBudgetTest extends MovingWatcher {
  private static final ServerSettings SMALL =
      ServerSettings.DEFAULTS.withLimits(
          ClientLimits.DEFAULTS.withMemory(new MemoryShares(64 << 20, 1 << 20, 64 << 20)));

  private final Random random = new Random(1);

  /** Each makes a request a second while nodes change, and so is never sent on. */
  private final List<Client> caches = new ArrayList<>();

  /** What the watcher lists beside its recursive watch. */
  private List<String> alsoListed = NONE;

  EventBudgetTest() {
    super(new Rig(1, 3, SMALL));
  }

  /** With nine others the events are in the shared feed, which is kept for 83 s anyway. */
  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void aListenerThatIsBehindWithEventsThatHadNoRoomIsToldThatItHasExpired(int others) {
    listen(others, "/a");
    watcher.must(create("/lock", EPHEMERAL), addWatch("/a", true));
    watcher.fallBehind();

    churn(220);

    assertThat(storedBytes(rig)).as("of 2.6 MB").isLessThan(others == 0 ? 600_000 : 1_500_000);
    assertExpiresAt(watcher.setPersistentWatches(NONE, List.of("/a")));
  }

  @Test
  void notIfAReplyHasFollowedThem() {
    watcher.must(addWatch("/a", true));
    watcher.fallBehind();
    churn(100);
    watcher.resumeReading();
    watcher.must(exists("/", false));

    assertGetsTheNextEvent("/a");
  }

  @Test
  @ExpectedToFail(value = "Only a reconnect confirms its events", withExceptions = KnownBug.class)
  void oneThatKeepsUpKeepsItsConnection() {
    watcher.must(addWatch("/a", true));
    churn(100);
    KnownBug.showsIn(() -> assertThat(watcher.isConnected()).isTrue());
    watcher.must(exists("/", false));

    assertGetsTheNextEvent("/a");
  }

  @Test
  @ExpectedToFail(value = "No reply has confirmed them", withExceptions = KnownBug.class)
  void oneThatHasCaughtUpKeepsItsSession() {
    watcher.must(addWatch("/a", true));
    watcher.fallBehind();
    churn(100);
    watcher.resumeReading();
    rig.runFor(ofSeconds(40));

    assertGetsTheNextEvent("/a");
  }

  @Test
  @ExpectedToFail(value = "Likewise", withExceptions = KnownBug.class)
  void soItDoesAfterTheEventsOfOneRequest() {
    fallBehindByOneRequest();
    watcher.resumeReading();
    rig.runFor(ofSeconds(40));

    assertGetsTheNextEvent("/a");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void aListenerThatKeepsUpIsSentOnAndLosesNeitherAnEventNorItsSession(int others) {
    List<String> paths = createLongPaths(writer);
    List<Client> all = new ArrayList<>(List.of(watcher));
    IntStream.range(0, others).forEach(i -> all.add(rig.connect(i % 3)));
    all.forEach(it -> it.must(addWatch("/a", true)));

    for (int second = 0; second < 220; second++) {
      churn(writer, rig, 1, paths.subList(second % 20 * 3, paths.size()));
      for (int i = 0; i < all.size(); i++) {
        if (!all.get(i).isConnected()) {
          assertThat(all.get(i).connect(i % 3)).isTrue();
          all.get(i).must(all.get(i).setPersistentWatches(NONE, List.of("/a")));
        }
      }
      // Its room and three rounds, or the shared feed and the rooms of three servers.
      assertThat(storedBytes(rig)).as("of 2.6 MB").isLessThan(others == 0 ? 950_000 : 1_800_000);
    }

    assertGetsTheNextEvent("/a");
    assertThat(distinctEvents(watcher)).isEqualTo(661);
    assertThat(storedBytes(rig)).isLessThan(others == 0 ? 600_000 : 1_500_000);
  }

  /** The first client stands for the proxy. */
  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void butThatItsMachineOrAProxyHasTakenThemShowsNothing(int others) {
    listen(others, "/a");
    List<String> paths = createLongPaths(writer);
    watcher.must(addWatch("/a", true));
    int seconds = 0;
    for (; seconds < 220 && watcher.isConnected(); seconds++) {
      churn(writer, rig, 1, paths.subList(seconds % 20 * 3, paths.size()));
    }

    Client behind = watcher.sameSession(watcher.lastZxid);
    behind.connect(2);
    behind.must(behind.setPersistentWatches(NONE, List.of("/a")));

    assertThat(behind.events()).hasSize(3 * seconds);
    caches.add(behind);
    churn(writer, rig, 220 - seconds, paths);
    assertThat(storedBytes(rig)).as("of 2.6 MB").isLessThan(others == 0 ? 600_000 : 1_500_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyAreMissedUntilAReplyHasFollowedThem(boolean isTaken) {
    watcher.must(create("/lock", EPHEMERAL), addWatch("/a", true));
    watcher.fallBehind();
    churn(100);
    rig.runFor(ofSeconds(280));
    if (isTaken) {
      watcher.resumeReading();
      rig.runFor(ofSeconds(40));
    }

    assertExpiresAt(watcher.setPersistentWatches(NONE, List.of("/a")));
  }

  private void fallBehindByOneRequest() {
    List<String> paths = new ArrayList<>(createLongPaths(writer));
    paths.addAll(createLongPaths(writer));
    watcher.must(create("/lock", EPHEMERAL), addWatch("/a", true));
    watcher.fallBehind();

    writer.must(Client.multi(times(paths.size(), i -> set(paths.get(i), "v"))));
    rig.runFor(ofSeconds(300));

    assertThat(storedBytes(rig)).isLessThan(50_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEventsOfOneRequestNeedRoomTooAndAreNotLostInSilence(boolean catchesUp) {
    fallBehindByOneRequest();
    if (catchesUp) {
      watcher.resumeReading();
      watcher.must(exists("/", false));
      assertGetsTheNextEvent("/a");
    } else {
      assertExpiresAt(watcher.setPersistentWatches(NONE, List.of("/a")));
    }
  }

  /** Only a subscription can find its events in the shared feed, to fold them. */
  @Test
  void norAreThoseOfAWatchWhoseRemovalItsClientNeverHeardOf() {
    listen(9, "/a", "/b");
    watcher.must(create("/lock", EPHEMERAL), addWatch("/b", true), addWatch("/c", false));
    watcher.fallBehind();
    writer.must(times(500, i -> create("/b/" + i, PERSISTENT)));
    watcher.send(Client.removeWatches("/b"));

    churn(150);

    assertExpiresAt(watcher.setPersistentWatches(List.of("/c"), List.of("/b")));
  }

  /** It cannot read a history. The shared feed must not wait for it, nor its events go unsaid. */
  @Test
  void aFoldThatTakesAWholeRoundIsGivenUp() {
    listen(9, "/a");
    crowd(9, addWatch("/b", true));
    watcher.must(create("/lock", EPHEMERAL), addWatch("/b", true));
    watcher.fallBehind();
    writer.must(times(500, i -> create("/b/" + i, PERSISTENT)));
    rig.store.setPartialOutage(key -> key.toString().matches("(?s)[KL]/b.*"), _ -> false);

    churn(200);

    assertThat(storedBytes(rig)).as("of 2.4 MB").isLessThan(1_500_000);
    rig.store.setPartialOutage(_ -> false, _ -> false);
    assertExpiresAt(watcher.setPersistentWatches(NONE, List.of("/b")));
  }

  @Test
  void whichCostsAListenerThatKeepsUpOnlyItsConnection() {
    crowd(9, addWatch("/b", true));
    watcher.must(addWatch("/b", true));
    writer.must(times(500, i -> create("/b/" + i, PERSISTENT)));
    rig.store.setPartialOutage(key -> key.toString().matches("(?s)[KL]/b.*"), _ -> false);
    for (int second = 0; second < 200 && watcher.isConnected(); second++) {
      rig.runFor(ofSeconds(1));
    }
    rig.store.setPartialOutage(_ -> false, _ -> false);

    assertGetsTheNextEvent("/b");
    assertThat(distinctEvents(watcher)).isEqualTo(501);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void aSessionThatKeepsReconnectingIsToldIfItsEventsHadNoRoom(int others) {
    listen(others, "/a");
    watcher.must(create("/lock", EPHEMERAL), addWatch("/a", true));
    watcher.cut();
    List<String> paths = createLongPaths(writer);
    flap(ofSeconds(400), () -> churn(writer, rig, 1, paths.subList(random.nextInt(57), 60)));
    flap(ofSeconds(400), () -> {});

    assertThat(storedBytes(rig)).as("of 1 MB").isLessThan(300_000);
    assertExpiresAt(watcher.setPersistentWatches(NONE, List.of("/a")));
  }

  @Test
  void hiddenChangesAreCountedAndCostTheListenerNothing() {
    List<String> paths = createLongPaths(writer);
    paths.forEach(path -> writer.must(setAcl(path, ANN_ALL)));
    watcher.must(addWatch("/a", true));
    watcher.stopReading();
    writer.must(set("/a", "v"));

    churn(writer, rig, 200, paths);

    assertThat(storedBytes(rig)).isLessThan(600_000);
    moveWith(watcher.setPersistentWatches(NONE, List.of("/a")));
    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  /**
   * It has more than its last events could hold, and the others have one log or the shared feed.
   */
  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void aModestListenerGivesWayToNoGreedyOne(int others) {
    listen(others, "/a");
    watcher.must(addWatch("/b", true));
    watcher.stopReading();
    writer.must(times(500, i -> create("/b/" + i, PERSISTENT)));

    churn(200);

    assertThat(storedBytes(rig)).isLessThan(1_800_000);
    moveWith(watcher.setPersistentWatches(NONE, List.of("/b")));
    assertThat(watcher.events()).hasSize(500);
  }

  @Test
  void evenIfItsOwnWatchIsShared() {
    listen(9, "/b");

    aModestListenerGivesWayToNoGreedyOne(9);
  }

  /** Copies count only as far as the log is trimmed, so the shared feed must stay until it is. */
  @Test
  void evenIfItsServerDiesBeforeItHasTrimmedTheLog() {
    List<Client> others = IntStream.range(0, 9).mapToObj(_ -> rig.connect(0)).toList();
    others.forEach(it -> it.must(addWatch("/a", true), addWatch("/b", true)));
    watcher.must(addWatch("/b", true));
    watcher.stopReading();
    writer.must(times(500, i -> create("/b/" + i, PERSISTENT)));
    List<String> paths = createLongPaths(writer);
    for (int i = 0; i < 10; i++) {
      others.forEach(it -> it.must(exists("/", false)));
      rig.runFor(ofSeconds(10));
    }
    AtomicBoolean hasDied = new AtomicBoolean();
    Predicate<Transaction> trims =
        txn ->
            !hasDied.get()
                && txn.mutations().stream()
                    .anyMatch(
                        it ->
                            it instanceof Mutation.Set
                                && it.leastKey()
                                    .toString()
                                    .startsWith("l%016x\\x00a\\xfc".formatted(watcher.session)));
    List<ModelStore.Hold> attempts =
        IntStream.range(0, 9).mapToObj(_ -> rig.store.holdNext(trims)).toList();
    while (attempts.stream().noneMatch(ModelStore.Hold::hasCaught)) {
      churn(writer, rig, 1, paths);
    }
    churn(writer, rig, 3, paths);
    watcher.cut();
    rig.server(1).kill();
    hasDied.set(true);
    watcher.frames.clear();
    churn(writer, rig, 3, paths);

    moveWith(watcher.setPersistentWatches(NONE, List.of("/b")));

    assertThat(watcher.events()).hasSize(500);
  }

  /** The second connection sends the copies again, and is then crowded out in its turn. */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "150, false"})
  void aModestListenerOfASharedWatchGetsEveryEventInOrder(int busySeconds, boolean asks) {
    listen(9, "/a", "/b");
    watcher.must(addWatch("/b", true), addWatch("/b/0", false));
    alsoListed = List.of("/b/0");
    watcher.stopReading();
    List<String> paths = createLongPaths(writer);
    for (int batch = 0; batch < 15; batch++) {
      int first = 30 * batch;
      writer.must(times(30, i -> create("/b/" + (first + i), PERSISTENT)));
      churn(writer, rig, 10, paths);
    }
    connectInVain(
        asks,
        () -> {
          churn(writer, rig, busySeconds, paths);
          rig.runFor(ofSeconds(40));
        });

    moveWith(watcher.setPersistentWatches(alsoListed, List.of("/b")));

    assertThat(watcher.events())
        .isEqualTo(IntStream.range(0, 450).mapToObj(i -> "CREATED /b/" + i).toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesGoOnceAReplyHasLongFollowedThem(boolean moves) {
    copyEvents();
    if (moves) {
      listenElsewhereForFiveMinutes();
    } else {
      watcher.must(exists("/", false));
      rig.runFor(ofSeconds(300));
    }

    assertThat(copies()).isEmpty();
  }

  @Test
  void andNotInSilenceIfTheNextConnectionReadsNothing() {
    watcher.must(create("/lock", EPHEMERAL));
    copyEvents();
    connectInVain(300, false);

    assertThat(copies()).isEmpty();
    assertExpiresAt(watcher.setPersistentWatches(NONE, List.of("/b")));
  }

  /** The next connection inherits none, so no budget would count them. */
  @Test
  void andAtOnceIfItsClientComesBackWithALaterZxid() {
    copyEvents();
    watcher.must(exists("/", false));

    moveWith(watcher.setPersistentWatches(NONE, List.of("/b")));

    assertThat(copies()).isEmpty();
  }

  @Test
  void soTheyDoIfTheWatchIsNotListedAgain() {
    copyEvents();
    moveWith(watcher.setWatches(NONE, NONE, NONE));
    rig.runFor(ofSeconds(1));
    moveWith(watcher.setWatches(NONE, NONE, NONE));
    rig.runFor(ofSeconds(50));

    assertThat(copies()).isEmpty();
  }

  /** Once the shared feed has moved on, nothing has room for its oldest events. */
  @Test
  void aListenerWhoseInheritedCopiesHadNoRoomIsToldThatItHasExpired() {
    watcher.must(create("/lock", EPHEMERAL));
    inheritCopiesAndTwoMegabytes(() -> churn(80));
    assertExpiresAt(watcher.setPersistentWatches(NONE, List.of("/b")));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void untilThenItGetsThemAll(int busySeconds) {
    inheritCopiesAndTwoMegabytes(
        () -> {
          churn(busySeconds);
          rig.runFor(ofSeconds(25));
        });
    watcher.frames.clear();
    moveWith(watcher.setPersistentWatches(NONE, List.of("/b")));
    assertThat(watcher.events()).hasSize(1000).startsWith("CREATED /b/0").doesNotHaveDuplicates();
  }

  private void inheritCopiesAndTwoMegabytes(Runnable afterwards) {
    copyEvents();
    connectInVain(
        false,
        () -> {
          String prefix = "/b/" + "x".repeat(4000);
          writer.must(times(500, i -> create(prefix + i, PERSISTENT)));
          afterwards.run();
        });
  }

  private void copyEvents() {
    listen(9, "/a", "/b");
    watcher.must(addWatch("/b", true));
    writer.must(times(500, i -> create("/b/" + i, PERSISTENT)));
    churn(150);
    assertThat(copies()).isNotEmpty();
  }

  private List<String> copies() {
    return logOf(watcher).stream().filter(key -> key.contains("a\\xfc\\x")).toList();
  }

  @ParameterizedTest
  @CsvSource({"500, 1, 1, false", "500, 3, 40, false", "0, 1, 40, true"})
  void eventsThatHadNoRoomAreNotLostInSilenceOverTwoReconnects(
      int later, int links, int seconds, boolean asks) {
    listen(9, "/a", "/b");
    watcher.must(addWatch("/b", true));
    watcher.stopReading();
    writer.must(create("/b/first", PERSISTENT));
    churn(150);
    watcher.cut();
    writer.must(times(later, i -> create("/b/" + i, PERSISTENT)));
    for (int link = 0; link < links; link++) {
      connectInVain(seconds, asks);
    }

    moveWith(watcher.setPersistentWatches(NONE, List.of("/b")));

    assertThat(watcher.events()).startsWith("CREATED /b/first").hasSize(1 + later);
  }

  @Test
  void replayedLastEventsGoWithTheLog() {
    listen(9, "/a", "/b");
    watcher.must(addWatch("/b", true));
    writer.must(create("/b/first", PERSISTENT));
    churn(150);
    listenElsewhereForFiveMinutes();
    watcher.frames.clear();

    moveWith(watcher.setPersistentWatches(NONE, List.of("/b")));

    assertThat(watcher.events()).isEmpty();
  }

  private void listenElsewhereForFiveMinutes() {
    watcher.cut();
    watcher.connect(2);
    watcher.must(watcher.setPersistentWatches(NONE, List.of("/b")));
    rig.runFor(ofSeconds(300));
  }

  private void connectInVain(int seconds, boolean asks) {
    connectInVain(asks, () -> rig.runFor(ofSeconds(seconds)));
  }

  /** The watcher lists its watch on a connection from which it has nothing but its password. */
  private void connectInVain(boolean asks, Runnable meanwhile) {
    watcher.cut();
    Client brief = watcher.sameSession(watcher.lastZxid);
    brief.pinging = true;
    brief.connect(2);
    brief.must(brief.setPersistentWatches(alsoListed, List.of("/b")));
    if (asks) {
      brief.must(exists("/", false));
    }
    brief.fallBehind();
    meanwhile.run();
    brief.cut();
    watcher.password = brief.password;
  }

  @Test
  void logsAreBoundedBeforeAnUpgradeIsConfirmedToo() {
    Rig old = Rig.ofOldFormat(1, SMALL);
    Client owner = old.connect(0);
    owner.must(create("/a", PERSISTENT));
    old.connect(0).must(addWatch("/a", true));

    churn(owner, old, 200, createLongPaths(owner));

    assertThat(storedBytes(old)).isLessThan(600_000);
  }

  private void assertGetsTheNextEvent(String path) {
    watcher.cut();
    writer.must(set(path, "v"));
    KnownBug.showsIn(() -> moveWith(watcher.setPersistentWatches(NONE, List.of(path))));
    assertThat(watcher.events()).last().isEqualTo("DATA_CHANGED " + path);
  }

  private List<String> createLongPaths(Client client) {
    List<String> paths = new ArrayList<>();
    while (paths.size() < 60) {
      byte[] name = new byte[2000];
      random.nextBytes(name);
      paths.add("/a/" + HexFormat.of().formatHex(name));
      client.must(create(paths.getLast(), PERSISTENT));
    }
    return paths;
  }

  private void churn(int seconds) {
    churn(writer, rig, seconds, createLongPaths(writer));
  }

  private void churn(Client client, Rig cluster, int seconds, List<String> paths) {
    for (int second = 0; second < seconds; second++) {
      int first = 3 * second;
      client.must(times(3, i -> set(paths.get((first + i) % paths.size()), "v")));
      cluster.runFor(ofSeconds(1));
      caches.forEach(it -> it.send(exists("/", false)));
    }
  }

  private void listen(int count, String... paths) {
    for (int i = 0; i < count; i++) {
      Client listener = rig.connect(i % 3);
      listener.must(times(paths.length, path -> addWatch(paths[path], true)));
      caches.add(listener);
    }
  }

  /** Of the sessions' logs and the shared feed. */
  private static int storedBytes(Rig cluster) {
    return cluster.store.contents().entrySet().stream()
        .filter(row -> row.getKey().toString().matches("[l~].*"))
        .mapToInt(row -> row.getValue().length)
        .sum();
  }
}
