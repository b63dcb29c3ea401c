package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Restart;
import io.signalbox.contract.Row;
import io.signalbox.data.snapshot.BackupReader;
import io.signalbox.data.snapshot.BackupWriter;
import io.signalbox.data.snapshot.Inventory;
import io.signalbox.data.snapshot.WatchScan;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.WatchRows;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** To a session's watches, a planned move is like any reconnect. */
class MovedWatchTest {
  final Regions regions = new Regions(new Rig(1, 2));
  final Rig old = regions.primary;
  final Rig rig = regions.second;
  private final Client owner = old.connect(0);

  MovedWatchTest() {
    rig.startServer();
  }

  @Test
  void aOneShotWatchHearsOfANodeThatCameAndWent() {
    owner.outcomes(exists("/x", true));
    move();
    rig.connect(0).must(create("/x", PERSISTENT), Client.delete("/x"));

    assertThat(eventsOfMissing("/x")).containsExactly("CREATED /x");
  }

  @Test
  void andOfTheFirstChangeToANodeThatWasMadeAnew() {
    owner.must(create("/x", PERSISTENT), create("/y", PERSISTENT));
    owner.must(exists("/x", true), exists("/y", true));
    move();
    Client other = rig.connect(0);
    other.must(Client.delete("/x"), create("/x", PERSISTENT));
    other.must(Client.set("/y", "v"), Client.delete("/y"), create("/y", PERSISTENT));

    Client client = resumed();
    client.connect(1);
    client.must(client.setWatches(List.of("/x", "/y"), List.of(), List.of()));

    assertThat(client.events()).containsExactly("DELETED /x", "DATA_CHANGED /y");
  }

  @Test
  void aPlannedMoveTakesThousandsOfOneSessionAlong() {
    List<String> paths = IntStream.range(0, 3000).mapToObj(i -> "/x" + i).toList();
    owner.outcomes(Client.times(3000, i -> exists(paths.get(i), true)));
    move();
    Client other = rig.connect(0);
    other.must(Client.times(3000, i -> create(paths.get(i), PERSISTENT)));
    other.must(Client.times(3000, i -> Client.delete(paths.get(i))));

    Client client = resumed();
    client.connect(1);
    client.must(client.setWatches(List.of(), paths, List.of()));

    assertThat(client.events().size()).isEqualTo(3000);
  }

  @Test
  void evenOneWhoseNodeCameJustBeforeIt() {
    owner.outcomes(exists("/x", true));
    owner.cut();
    old.connect(0).must(create("/x", PERSISTENT));
    move();
    rig.connect(0).must(Client.delete("/x"));

    Client client = resumed();
    client.connect(1);
    client.must(client.setWatches(List.of(), List.of("/x"), List.of()));

    assertThat(client.events()).containsExactly("CREATED /x");
  }

  /** After 200 s the event is saved. With nine others it is in the shared feed. */
  @ParameterizedTest
  @CsvSource({
    "0,1,true",
    "9,1,true",
    "0,200,true",
    "9,200,true",
    "9,1,false",
    "0,200,false",
    "9,200,false"
  })
  void orWhoseEventWasSentAndNotRead(int others, int seconds, boolean goesBefore) {
    for (int i = 0; i < others; i++) {
      old.connect(0).outcomes(exists("/x", true));
    }
    owner.outcomes(exists("/x", true), exists("/other", true));
    owner.stopReading();
    old.connect(0).must(create("/x", PERSISTENT));
    old.runFor(Duration.ofSeconds(seconds));
    if (goesBefore) {
      old.connect(0).must(Client.delete("/x"));
    }
    move();
    rig.connect(0).outcomes(Client.delete("/x"));

    Client client = resumed();
    client.connect(1);
    client.must(client.setWatches(List.of(), List.of("/x"), List.of()));

    assertThat(client.events()).containsExactly("CREATED /x");
  }

  @Test
  void soDoesOneWhoseOnlyWatchHasLongBeenSpentUnheard() {
    owner.outcomes(exists("/x", true));
    owner.stopReading();
    old.connect(0).must(create("/x", PERSISTENT), Client.delete("/x"));
    old.runFor(Duration.ofSeconds(200));
    move();

    assertThat(eventsOfMissing("/x")).containsExactly("CREATED /x");
  }

  @Test
  void aWatchThatWasSetAgainGetsNoOldEventAndOutlivesASibling() {
    owner.outcomes(exists("/x", true));
    old.connect(0).must(create("/x", PERSISTENT), Client.delete("/x"));
    owner.outcomes(exists("/x", true));
    move();
    rig.connect(0).must(create("/sibling", PERSISTENT), Client.delete("/sibling"));

    Client client = resumed();
    client.connect(1);
    client.must(client.setWatches(List.of(), List.of("/x"), List.of()), exists("/", false));

    assertThat(client.events()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/z/x", "/z/sibling"})
  void othersWatchesCrowdNoneOut(String path) {
    old.connect(0).outcomes(Client.times(16_000, i -> exists("/a" + i, true)));
    owner.outcomes(create("/z", PERSISTENT), exists("/z/x", true));
    move();
    rig.connect(0).must(create(path, PERSISTENT), Client.delete(path));

    assertThat(eventsOfMissing("/z/x"))
        .isEqualTo(path.equals("/z/x") ? List.of("CREATED /z/x") : List.of());
  }

  /** After 200 s the first event is folded. With nine others they are in the shared feed. */
  @ParameterizedTest
  @CsvSource({"0, 1", "9, 1", "0, 200", "9, 200"})
  void aPlannedMoveCostsAListenerNeitherAnEventNorItsSession(int others, int seconds) {
    for (int i = 0; i < others; i++) {
      old.connect(0).must(Client.addWatch("/a", true));
    }
    owner.must(Client.addWatch("/a", true), Client.addWatch("/missing", false));
    owner.stopReading();
    Client writer = old.connect(0);
    writer.must(
        create("/a", PERSISTENT), create("/sibling", PERSISTENT), Client.delete("/sibling"));
    old.runFor(Duration.ofSeconds(seconds));
    writer.must(Client.times(500, _ -> Client.set("/a", "v")));
    move();
    rig.connect(0).must(create("/a/x", PERSISTENT), Client.delete("/a/x"));

    Client client = resumed();
    client.connect(1);
    client.must(
        client.setPersistentWatches(List.of("/missing"), List.of("/a")), Client.delete("/a"));

    assertThat(client.events())
        .hasSize(504)
        .startsWith("CREATED /a")
        .endsWith("DATA_CHANGED /a", "CREATED /a/x", "DELETED /a/x", "DELETED /a");
  }

  @Test
  void howeverMuchRoomItsEventsTake() {
    owner.must(create("/a", PERSISTENT), Client.addWatch("/a", true));
    owner.stopReading();
    Random random = new Random(1);
    old.connect(0)
        .must(Client.times(600, _ -> create("/a/" + new BigInteger(8000, random), PERSISTENT)));
    move();

    assertThat(eventsOfRecursive("/a")).hasSize(600);
  }

  @Test
  void orHoweverLongTheirAclsAre() {
    ACL[] acl = new ACL[40];
    Arrays.setAll(acl, i -> new ACL(31, new Id("ip", "10.0.0." + i)));
    acl[0] = new ACL(31, new Id("world", "anyone"));
    owner.must(create("/a", PERSISTENT), Client.setAcl("/a", acl), Client.addWatch("/a", true));
    owner.stopReading();
    old.connect(0).must(Client.set("/a", "v"), Client.delete("/a"));
    move();

    assertThat(old.keys(it -> it.startsWith("A"))).isNotEmpty();
    assertThat(eventsOfRecursive("/a")).containsExactly("DATA_CHANGED /a", "DELETED /a");
  }

  /** By the new store's clock, the old one's zxids are from long ago. */
  @Test
  void theSharedFeedWaitsForItThoughTheNewClusterHasLongBeenAhead() {
    ChangeStreamTest.blockingStore(rig, rig.clientLoop).skipPast(1L << 50);
    rig.runFor(Duration.ofMinutes(10));
    for (int i = 0; i < 9; i++) {
      old.connect(0).must(Client.addWatch("/a", true));
    }
    owner.must(Client.addWatch("/a", true));
    owner.stopReading();
    old.connect(0).must(create("/a", PERSISTENT), Client.delete("/a"));
    move();
    rig.runFor(Duration.ofSeconds(8));

    // These events are lost on their way too, and no reply follows them for minutes.
    Client deaf = resumed();
    deaf.connect(0);
    deaf.stopReading();
    deaf.send(deaf.setPersistentWatches(List.of(), List.of("/a")));
    rig.runFor(Duration.ofSeconds(100));

    assertThat(eventsOfRecursive("/a")).containsExactly("CREATED /a", "DELETED /a");
  }

  @Test
  void aGapFromBeforeTheMoveStillCostsTheSession() {
    owner.must(Client.addWatch("/a", true));
    long lost = old.connect(0).call(create("/a", PERSISTENT)).zxid();
    var marks = ChangeStreamTest.blockingStore(old, old.clientLoop).tables().unconfirmed();
    old.commit(into -> marks.noteShed(owner.session, lost, into));
    move();

    Client client = resumed();
    client.connect(1);
    int list = client.send(client.setPersistentWatches(List.of(), List.of("/a")));
    rig.await(() -> client.hasReply(list) || !client.isConnected());

    assertThat(client.hasReply(list)).isFalse();
    assertThat(client.connect(0)).as("it is told that it has expired").isFalse();
  }

  @Test
  void aGoClientWithoutWatchesWaitsForNoList() {
    owner.must(exists("/", false));
    move();
    Client client = resumed();
    client.likeGo = true;
    client.connect(1);
    Duration start = rig.now();

    client.must(exists("/", false));

    assertThat(rig.now().minus(start)).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void allGoesOnceItsSessionsHaveEnded() {
    for (int i = 0; i < 10; i++) {
      old.connect(0).outcomes(Client.addWatch("/a", true), exists("/q/x0000000000", true));
    }
    owner.must(Client.addWatch("/b", false), create("/a", PERSISTENT), create("/b", PERSISTENT));
    move();
    Predicate<String> isOfWatches = it -> it.matches("([DCNPRHJKLlov]|~z256.x00l).*");
    assertThat(rig.keys(isOfWatches)).hasSameSizeAs(old.keys(isOfWatches));

    rig.runFor(Duration.ofMinutes(2));

    assertThat(rig.keys(isOfWatches)).isEmpty();
  }

  /** No cluster serves meanwhile, and each round trip takes 80 ms. */
  @ParameterizedTest
  @CsvSource({"10, 1, 20000", "1, 1, 20000", "300, 300, 20"})
  void theWatchesOfAFarStoreAreReadInSeconds(int sessions, int paths, int changesEach) {
    owner.must(Client.times(paths, i -> create("/" + i, PERSISTENT)));
    for (int i = 0; i < sessions; i++) {
      old.connect(0).must(Client.addWatch("/" + i % paths, true));
    }
    owner.must(Client.times(paths * changesEach, i -> Client.set("/" + i % paths, "v")));
    old.runFor(Duration.ofSeconds(sessions == 1 ? 40 : 0));
    killServers(old);
    Duration start = old.now();
    List<Row> rows = new ArrayList<>();

    new WatchScan(regions.far(Duration.ofMillis(80))).forEach(rows::add);

    assertThat(old.now().minus(start)).isLessThan(Duration.ofSeconds(4));
    assertThat(rows.stream().filter(it -> !WatchRows.isPosition(it)))
        .hasSameSizeAs(old.keys(it -> it.matches("([HJKLlo]|~z256.x00[lo]).*")));
  }

  /** The old store may have been started on a snapshot, from before what the client has seen. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAColdStartOnlyAClientThatHasSeenALostHistoryExpires(boolean hasSeenIt) {
    owner.must(create("/lock", Client.EPHEMERAL));
    long kept = startCold();
    owner.lastZxid = hasSeenIt ? kept + 1 : owner.lastZxid;

    move();

    assertThat(resumed().connect(1)).isEqualTo(!hasSeenIt);
  }

  @Test
  void aListenerThatIsAwayForLongKeepsItsSharedEvents() {
    missSharedEvents();
    killServers(old);
    old.runFor(Duration.ofSeconds(1));
    move();

    assertThat(eventsAfterALongAbsence(rig)).containsExactly("CREATED /a", "DELETED /a");
  }

  @Test
  void evenIfItWasAwaySinceAColdStart() {
    missSharedEvents();
    startCold();
    move();

    assertThat(eventsAfterALongAbsence(rig)).containsExactly("CREATED /a", "DELETED /a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orIsMovedTwiceMeanwhile(boolean hadColdStart) {
    missSharedEvents();
    if (hadColdStart) {
      startCold();
    }
    move();

    assertThat(eventsAfterALongAbsence(moveOn())).containsExactly("CREATED /a", "DELETED /a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLimitOfSuchAListenerOutlastsASecondMove(boolean hasSeenMore) {
    missSharedEvents();
    long kept = startCold();
    owner.lastZxid = hasSeenMore ? kept + 1 : kept;
    move();

    assertThat(resumed(moveOn()).connect(1)).isEqualTo(!hasSeenMore);
  }

  /** Its last reply is older than what the old store has rightly trimmed. */
  @Test
  void anIdleListenerThatHadAllBeforeAColdStartKeepsItsSession() {
    listenWithOthers();
    for (int i = 0; i < 10; i++) {
      old.connect(0).must(Client.addWatch("/b", true));
    }
    long lastZxid = owner.lastZxid;
    old.connect(0).must(create("/b", PERSISTENT));
    old.runFor(Duration.ofMinutes(3));
    owner.stopReading();
    owner.lastZxid = lastZxid;
    old.connect(0).must(create("/a", PERSISTENT));
    startCold();
    move();

    assertThat(eventsAfterALongAbsence(rig)).containsExactly("CREATED /a");
  }

  private void listenWithOthers() {
    for (int i = 0; i < 9; i++) {
      old.connect(0).must(Client.addWatch("/a", true));
    }
    owner.must(Client.addWatch("/a", true));
  }

  private void missSharedEvents() {
    listenWithOthers();
    owner.stopReading();
    old.connect(0).must(create("/a", PERSISTENT), Client.delete("/a"));
  }

  /** Returns the last version that the old store has kept. */
  private long startCold() {
    killServers(old);
    old.runFor(Duration.ofSeconds(1));
    long kept = regions.far().look(ReadView::version);
    Regions.write(regions.far(), List.of(new Restart(kept).sign(0)));
    return kept;
  }

  /** To a third cluster. */
  private Rig moveOn() {
    Rig third = rig.neighbour();
    third.startServer();
    Copy.Loading loading = beginToMove(new Regions(rig, third), third);
    third.await(loading.outcome::isDone);
    assertThat(loading.outcome).isCompleted();
    return third;
  }

  /** Its first connection there brings it nothing. */
  private List<String> eventsAfterALongAbsence(Rig target) {
    Client deaf = resumed(target);
    deaf.connect(0);
    deaf.stopReading();
    deaf.send(deaf.setPersistentWatches(List.of(), List.of("/a")));
    target.runFor(Duration.ofSeconds(100));
    return eventsOfRecursive("/a", target);
  }

  void move() {
    Copy.Loading loading = beginToMove(regions, rig);
    rig.await(loading.outcome::isDone);
    assertThat(loading.outcome).isCompleted();
  }

  /** Through the bytes of a backup. */
  static Copy.Loading beginToMove(Regions regions, Rig target) {
    killServers(regions.primary);
    Copy copy = new Copy(regions.primary).finish();
    var file = new ByteArrayOutputStream();
    var writer = new BackupWriter(file, copy.zxid.join(), null, new WatchScan(regions.far()));
    copy.items.values().forEach(writer::add);
    writer.finish();
    Supplier<BackupReader> reader =
        () -> new BackupReader(new ByteArrayInputStream(file.toByteArray()));
    Inventory inventory = Inventory.of(copy.zxid.join(), reader.get());
    return copy.beginToLoad(target, inventory, () -> reader.get().watchRows(), Copy.opening(true));
  }

  private static void killServers(Rig old) {
    old.server(0).kill();
    old.server(1).kill();
  }

  private List<String> eventsOfMissing(String path) {
    Client client = resumed();
    assertThat(client.connect(1)).isTrue();
    client.must(client.setWatches(List.of(), List.of(path), List.of()), exists("/", false));
    return client.events();
  }

  private List<String> eventsOfRecursive(String path) {
    return eventsOfRecursive(path, rig);
  }

  private List<String> eventsOfRecursive(String path, Rig target) {
    Client client = resumed(target);
    client.connect(1);
    client.must(client.setPersistentWatches(List.of(), List.of(path)), exists("/", false));
    return client.events();
  }

  private Client resumed() {
    return resumed(rig);
  }

  private Client resumed(Rig target) {
    Client client = new Client(target, 10_000);
    client.session = owner.session;
    client.password = owner.password.clone();
    client.lastZxid = owner.lastZxid;
    return client;
  }
}
