package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.setAcl;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.contract.Store;
import io.signalbox.data.item.Item;
import io.signalbox.data.item.ItemChange;
import io.signalbox.data.load.BulkLoad;
import io.signalbox.data.snapshot.Inventory;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.runtime.Loop;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.report.TreeSizeEstimator;
import io.signalbox.server.schema.keys.ItemId;
import io.signalbox.server.schema.nodes.Lifespan;
import io.signalbox.server.schema.nodes.NodeCounts;
import io.signalbox.server.schema.nodes.Quotas;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loading one store's items into another, whose versionstamps are far lower. */
class LoadTest {
  private static final List<String> PATHS =
      List.of("/", "/zookeeper", "/a", "/big", "/null", "/queue", "/lock", "/box", "/many");

  private final Rig old = new Rig(1, 1);
  private Rig rig = new Rig(2, 2);
  private Client owner;
  private Copy copy;

  @BeforeEach
  void fillTheOldStore() {
    Store store = old.store.connect(old.clientLoop);
    store.skipPast(1L << 60, _ -> {});
    old.runFor(Duration.ofSeconds(1));
    owner = old.connect(0);
    owner.must(
        create("/a", PERSISTENT),
        set("/a", "one"),
        set("/a", "two"),
        setAcl("/a"),
        set("/", "root"),
        create("/big", new byte[300_000], PERSISTENT),
        create("/null", null, PERSISTENT),
        create("/queue", PERSISTENT),
        create("/queue/", SEQUENTIAL),
        create("/queue/", SEQUENTIAL),
        delete("/queue/0000000001"),
        Client.container("/box"),
        create("/box/only", PERSISTENT),
        create("/many", PERSISTENT));
    for (int i = 0; i < 20; i++) {
      owner.must(
          multi(
              IntStream.range(0, 100)
                  .mapToObj(_ -> create("/many/", SEQUENTIAL))
                  .toArray(Op[]::new)));
    }
    owner.must(create("/lock", EPHEMERAL));
    copy = new Copy(old).finish();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void everyStatAndCounterCarriesOverWhateverGoesWrongInTheStore(long seed) {
    rig = new Rig(seed, 2);
    rig.store.setProbabilityOfEveryFault(0.03);
    assertThat(copy.load(rig)).isCompleted();
    rig.store.setProbabilityOfEveryFault(0);
    Client client = resume(owner);
    assertThat(client.connect(1)).isTrue();
    // Long enough for every commit that was late.
    rig.runFor(Duration.ofSeconds(12));

    assertThat(stats(client)).isEqualTo(stats(owner));
    assertThat(client.call(get("/big", false)).text()).hasSize(300_000);
    Client.Frame created = client.call(create("/queue/", SEQUENTIAL));
    assertThat(created.path()).isEqualTo("/queue/0000000002");
    assertThat(created.zxid()).isGreaterThan(copy.zxid.join());
    assertThat(client.call(set("/a", "three", 2)).stat().getVersion()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchWhoseOutcomeIsUnknownIsAppliedOnce(boolean overtakenByItsRetry) {
    var first = rig.store.holdNext(Rig.touching("/a"));
    var retry = rig.store.holdNext(Rig.touching("/a"));
    Copy.Loading loading = copy.beginToLoad(rig);
    rig.await(first::hasCaught);
    if (overtakenByItsRetry) {
      first.answerUnknown();
      rig.await(retry::hasCaught);
      retry.release();
    }
    first.answerUnknown();
    first.release();
    rig.await(loading.outcome::isDone);

    assertThat(loading.outcome).isCompleted();
    assertThat(rig.connect(0).call(exists("/a", false)).stat().getVersion()).isEqualTo(2);
    assertThat(nodeCounts(rig)).isEqualTo(nodeCounts(old));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void updatesBeforeTheOpeningLeaveWhatALoadOfTheLastCopyWouldHave(long seed) {
    rig = new Rig(seed, 2);
    rig.store.setProbabilityOfEveryFault(0.03);
    Loop loop = rig.simulation.newProcess().newLoop();
    BulkLoad load = new BulkLoad(loop, rig.store.connect(loop), 1, copy.inventory(), _ -> {});
    complete(load.fill(copy.items.values().iterator(), 0));
    Client visitor = old.connect(0);
    visitor.must(create("/visitor", EPHEMERAL));
    owner.must(set("/big", "small now"), set("/a", "x".repeat(200_000)), delete("/null"));
    updateToNow(load);
    visitor.must(Client.close());
    owner.must(delete("/a"), create("/a", PERSISTENT), create("/null", EPHEMERAL), setAcl("/big"));
    owner.must(create("/queue/", SEQUENTIAL), delete("/queue/0000000000"), set("/", "again"));
    old.store.connect(old.clientLoop).skipPast(1L << 61, _ -> {});
    old.runFor(Duration.ofSeconds(1));
    updateToNow(load);
    Client early = resume(owner);
    early.beginToConnect(0);
    rig.await(() -> !early.isConnected());
    assertThat(early.wasAnswered()).isFalse();

    complete(Copy.open(load));
    rig.store.setProbabilityOfEveryFault(0);
    Client client = resume(owner);
    assertThat(client.connect(1)).isTrue();
    rig.runFor(Duration.ofSeconds(12));

    assertThat(stats(client)).isEqualTo(stats(owner));
    assertThat(new Copy(rig).finish().items.keySet()).isEqualTo(copy.items.keySet());
    assertThat(nodeCounts(rig)).isEqualTo(nodeCounts(old));
    assertThat(resume(visitor).connect(0)).isFalse();
    assertThat(client.call(create("/queue/", SEQUENTIAL)).zxid()).isGreaterThan(1L << 61);
    client.must(Client.close());
    assertThat(rig.connect(0).call(exists("/null", false)).error()).isEqualTo(ErrorCode.NO_NODE);
  }

  @Test
  void updatesCountAgainstOldQuotasAndNewOnes() {
    owner.must(create("/x", PERSISTENT), create("/x/old", new byte[7], PERSISTENT));
    owner.must(QuotaTest.quotaOn("/x", "count=9"));
    copy = new Copy(old).finish();
    Loop loop = rig.simulation.newProcess().newLoop();
    BulkLoad load = new BulkLoad(loop, rig.store.connect(loop), 1, copy.inventory(), _ -> {});
    complete(load.fill(copy.items.values().iterator(), 0));
    owner.must(set("/x", "abc"), delete("/x/old"), create("/x/y", new byte[2], PERSISTENT));
    owner.must(QuotaTest.quotaOn("/x/y", "count=9"));
    updateToNow(load);
    owner.must(create("/x/y/z", new byte[10], PERSISTENT));
    updateToNow(load);
    complete(Copy.open(load));

    Client first = rig.connect(0);
    assertThat(QuotaTest.usageOf("/x", first)).isEqualTo("count=3,bytes=15");
    assertThat(QuotaTest.usageOf("/x/y", first)).isEqualTo("count=2,bytes=12");
  }

  @Test
  void anUpdateOfSomethingElseThanTheStoreHoldsIsNeverServed() {
    Loop loop = rig.simulation.newProcess().newLoop();
    BulkLoad load = new BulkLoad(loop, rig.store.connect(loop), 1, copy.inventory(), _ -> {});
    complete(load.fill(copy.items.values().iterator(), 0));
    owner.must(create("/queue/", SEQUENTIAL));
    Item skipped = new Copy(old).finish().node("/queue");
    owner.must(create("/queue/", SEQUENTIAL));
    Copy later = new Copy(old).finish();

    var change = new ItemChange(Optional.of(skipped), Optional.of(later.node("/queue")));
    CompletableFuture<Void> update = load.update(List.of(change), later.zxid.join());
    rig.await(update::isDone);

    assertThat(update.exceptionNow()).hasMessageContaining("does not hold what was written");
  }

  @Test
  void aLoadThatWasTakenOverWritesNothingMore() {
    var hold = rig.store.holdNext(Rig.touching("/many/0000001999"));
    Copy.Loading first = copy.beginToLoad(rig);
    rig.await(hold::hasCaught);
    assertThat(new Copy(new Rig(1)).finish().load(rig)).isCompleted();
    hold.release();
    rig.await(first.outcome::isDone);

    assertThat(first.outcome.exceptionNow()).hasMessageContaining("taken this store over");
    assertThat(rig.keys(key -> key.contains("/many"))).isEmpty();
  }

  @Test
  void watchesWorkAgainOnceTheClientHasListedThem() {
    assertThat(copy.load(rig)).isCompleted();
    Client writer = rig.connect(1);
    writer.must(set("/a", "while it was away"));
    Client client = resume(owner);
    assertThat(client.connect(0)).isTrue();
    client.must(client.setWatches(List.of("/a", "/big"), List.of("/new"), List.of("/queue")));
    writer.must(create("/new", PERSISTENT), delete("/queue/0000000000"));
    client.must(list("/", false));

    assertThat(client.events())
        .containsExactly("DATA_CHANGED /a", "CREATED /new", "CHILDREN_CHANGED /queue");
  }

  @Test
  void aSessionHasItsWholeTimeoutFromTheEndOfTheLoadAndThenLosesItsLock() {
    Copy.Loading loading = pausedAt("Verifying");
    rig.runFor(Duration.ofSeconds(20));
    loading.process.resume();
    rig.await(loading.outcome::isDone);
    Client other = rig.connect(0);

    rig.runFor(Duration.ofSeconds(10));
    assertThat(other.call(exists("/lock", false)).stat().getEphemeralOwner())
        .isEqualTo(owner.session);
    rig.runFor(Duration.ofSeconds(5));
    assertThat(other.call(exists("/lock", false)).error()).isEqualTo(ErrorCode.NO_NODE);
    assertThat(resume(owner).connect(0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20})
  void evenIfTheLoadIsPausedJustBeforeItsEnd(int seconds) {
    Copy.Loading loading = copy.beginToLoad(rig);
    String slice = "x" + Math.floorMod(owner.session, ExpiryIndex.SLICES) + "\\x00";
    rig.await(() -> loading.stage.equals("Starting sessions"));
    int keysBefore = rig.keys(key -> key.startsWith(slice)).size();
    rig.await(() -> rig.keys(key -> key.startsWith(slice)).size() > keysBefore);
    loading.process.pause();
    rig.runFor(Duration.ofSeconds(seconds));
    loading.process.resume();
    complete(loading.outcome);

    rig.runFor(Duration.ofSeconds(10));
    assertThat(rig.count("sessions.expired")).isZero();
    rig.runFor(Duration.ofSeconds(3));
    assertThat(rig.count("sessions.expired")).isPositive();
  }

  @Test
  void aClientThatHasSeenMoreThanTheCopyHoldsIsToldThatItHasExpired() {
    owner.must(create("/another-lock", EPHEMERAL));
    assertThat(copy.load(rig)).isCompleted();
    rig.store.connect(rig.clientLoop).skipPast(owner.lastZxid, _ -> {});
    rig.runFor(Duration.ofSeconds(1));

    assertThat(resume(owner).connect(0)).isFalse();
  }

  @Test
  void aContainerIsLeftAloneDuringTheLoadAndReapedAfterIt() {
    owner.must(delete("/box/only"));
    copy = new Copy(old).finish();
    Copy.Loading loading = pausedAt("Verifying");
    rig.runFor(Duration.ofSeconds(10));
    assertThat(rig.count("nodes.reaped")).isZero();
    loading.process.resume();
    rig.await(loading.outcome::isDone);
    rig.runFor(Duration.ofSeconds(3));

    assertThat(rig.connect(0).call(exists("/box", false)).error()).isEqualTo(ErrorCode.NO_NODE);
  }

  @Test
  void aTtlNodeThatIsSetDuringALongLoadHasItsWholeTimeFromThen() {
    owner.must(Client.withTtl("/t", Duration.ofSeconds(20)));
    copy = new Copy(old).finish();
    BulkLoad load = fillLongRunningStore();
    rig.runFor(Duration.ofSeconds(30));
    owner.must(set("/t", "still here"));
    updateToNow(load);
    complete(Copy.open(load));

    checkIsReapedAfterTwentySeconds("/t");
  }

  @Test
  void theTimeThatALoadTakesDoesNotCountAgainstATtl() {
    owner.must(Client.withTtl("/t", Duration.ofSeconds(20)));
    copy = new Copy(old).finish();
    BulkLoad load = fillLongRunningStore();
    rig.runFor(Duration.ofSeconds(15));
    complete(Copy.open(load));

    checkIsReapedAfterTwentySeconds("/t");
  }

  @Test
  void aLoadedTtlNodeDoesNotGoEarlyWhenTheWallClockJumps() {
    owner.must(Client.withTtl("/t", Duration.ofMinutes(10)));
    Rig next = new Rig(1, 0);
    var ahead = new AtomicReference<>(Duration.ZERO);
    next.startServer(ServerSettings.DEFAULTS, ahead::get);
    assertThat(new Copy(old).finish().load(next)).isCompleted();
    ahead.set(Duration.ofDays(1));
    next.runFor(Duration.ofMinutes(5));

    next.connect(0).must(Client.exists("/t", false));
  }

  @Test
  void aLoadedTtlNodeDoesNotGoEarlyWithItsLastChild() {
    owner.must(Client.withTtl("/t", Duration.ofSeconds(20)), create("/t/child", PERSISTENT));
    copy = new Copy(old).finish();
    complete(Copy.open(fillLongRunningStore()));
    rig.connect(0).must(delete("/t/child"));

    checkIsReapedAfterTwentySeconds("/t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Writing", "Verifying", "Starting sessions"})
  void whatAnInterruptedLoadLeavesIsNeverServedAndTheNextReplacesIt(String stage) {
    Copy.Loading first = pausedAt(stage);
    rig.runFor(Duration.ofSeconds(1));
    for (Client client : List.of(resume(owner), new Client(rig, 10_000))) {
      client.beginToConnect(0);
      rig.await(() -> !client.isConnected());
      assertThat(client.wasAnswered()).as("it is told neither yes nor expired").isFalse();
    }
    Copy ofHalf = new Copy(rig);
    rig.await(ofHalf.zxid::isDone);
    assertThat(ofHalf.zxid.exceptionNow()).hasMessageContaining("has not finished");

    owner.must(delete("/big"), delete("/many/0000000007"));
    assertThat(new Copy(old).finish().load(rig)).isCompleted();
    first.process.resume();
    rig.await(first.outcome::isDone);

    assertThat(first.outcome).isCompletedExceptionally();
    assertThat(new Copy(rig).finish().items.keySet())
        .hasSize(copy.items.size() - 2)
        .doesNotContain(new ItemId.Path("/big"));
  }

  @Test
  void aLoadThatDoesNotMatchItsInventoryIsNeverServed() {
    owner.must(set("/many/0000001234", "different"));
    Item changed = new Copy(old).finish().node("/many/0000001234");
    Inventory expected = Inventory.of(old.store.newestVersion(), copy.items.values().iterator());
    copy.items.put(changed.itemId(), changed);
    Copy.Loading loading = copy.beginToLoad(rig, expected);
    rig.await(loading.outcome::isDone);

    assertThat(loading.outcome.exceptionNow())
        .hasMessageContaining("does not hold what was written");
    Client client = new Client(rig, 10_000);
    client.beginToConnect(0);
    rig.await(() -> !client.isConnected());
    assertThat(client.wasAnswered()).isFalse();
  }

  @Test
  void aStoreWithANodeOrASessionIsRefusedButNotOneThatOnlyHadThem() {
    Client client = rig.connect(0);
    assertThat(copy.load(rig).exceptionNow()).hasMessageContaining("1 sessions");
    client.must(create("/mine", PERSISTENT), Client.close());
    assertThat(copy.load(rig).exceptionNow()).hasMessageContaining("not empty");
    rig.connect(0).must(delete("/mine"), Client.close());

    assertThat(copy.load(rig)).isCompleted();
    assertThat(stats(rig.connect(0))).isEqualTo(stats(owner));
  }

  @Test
  void aSessionThatOpensAsTheImportLockIsTakenIsNotWipedAway() {
    var hold = rig.store.holdNext(transaction -> !transaction.readRanges().isEmpty());
    Copy.Loading loading = copy.beginToLoad(rig);
    rig.await(hold::hasCaught);
    Client client = rig.connect(0);
    hold.release();
    rig.await(loading.outcome::isDone);

    assertThat(loading.outcome.exceptionNow()).hasMessageContaining("not empty");
    client.must(create("/mine", PERSISTENT));
  }

  private static NodeCounts nodeCounts(Rig of) {
    TreeSizeEstimator.Size size = of.ask(of.server(0).admin()::treeSize).orElseThrow();
    return new NodeCounts(size.nodes(), size.ephemerals());
  }

  @Test
  void aLoadWhoseStoreHasLostABatchIsNotOpened() {
    Copy copy = new Copy(old).finish();
    Loop loop = rig.clientLoop;
    BulkLoad load = new BulkLoad(loop, rig.store.connect(loop), 1, copy.inventory(), _ -> {});
    complete(load.fill(copy.items.values().iterator(), 0));
    var importLock = ChangeStreamTest.blockingStore(rig, loop).tables().importLock();
    rig.commit(into -> importLock.writeBatches(0, 0, into));

    var opened = Copy.open(load);
    rig.await(opened::isDone);

    assertThat(opened.exceptionNow()).hasMessageContaining("has lost writes");
  }

  @Test
  void aQuotaThatWouldBindNothingIsNamed() {
    String path = "/" + "x".repeat(300);
    Inventory inventory = new Copy(old).finish().inventory();
    inventory.requireQuotasWithinLimits();
    inventory.add(
        new Item.Node(
            Quotas.limitsNodeOf(path),
            null,
            Item.Node.builtIn("/").acl(),
            0,
            Lifespan.UNLIMITED,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0));

    assertThatThrownBy(inventory::requireQuotasWithinLimits).hasMessageContaining(path);
  }

  private void updateToNow(BulkLoad load) {
    Copy later = new Copy(old).finish();
    List<ItemChange> changes =
        Stream.concat(copy.items.keySet().stream(), later.items.keySet().stream())
            .distinct()
            .map(
                itemId ->
                    new ItemChange(
                        Optional.ofNullable(copy.items.get(itemId)),
                        Optional.ofNullable(later.items.get(itemId))))
            .toList();
    complete(load.update(changes, later.zxid.join()));
    copy = later;
  }

  /** Its versionstamps have long been above all the copy's zxids, as they are above ZooKeeper's. */
  private BulkLoad fillLongRunningStore() {
    rig.store.connect(rig.clientLoop).skipPast(1L << 61, _ -> {});
    rig.runFor(Duration.ofSeconds(30));
    Loop loop = rig.simulation.newProcess().newLoop();
    BulkLoad load = new BulkLoad(loop, rig.store.connect(loop), 1, copy.inventory(), _ -> {});
    complete(load.fill(copy.items.values().iterator(), 0));
    return load;
  }

  private void checkIsReapedAfterTwentySeconds(String path) {
    Client client = rig.connect(0);
    rig.runFor(Duration.ofSeconds(18));
    assertThat(client.call(exists(path, false)).error()).isEqualTo(ErrorCode.OK);
    rig.runFor(Duration.ofSeconds(6));
    assertThat(client.call(exists(path, false)).error()).isEqualTo(ErrorCode.NO_NODE);
  }

  private void complete(CompletableFuture<Void> step) {
    rig.await(step::isDone);
    assertThat(step).isCompleted();
  }

  private Copy.Loading pausedAt(String stage) {
    Copy.Loading loading = copy.beginToLoad(rig);
    rig.await(() -> loading.stage.equals(stage));
    rig.runFor(Duration.ofMillis(stage.equals("Writing") ? 8 : 0));
    loading.process.pause();
    return loading;
  }

  /** The old store's client, about to connect to the new one. */
  private Client resume(Client before) {
    Client client = new Client(rig, 10_000);
    client.session = before.session;
    client.password = before.password.clone();
    client.lastZxid = before.lastZxid;
    return client;
  }

  private static Map<String, Stat> stats(Client client) {
    return PATHS.stream()
        .collect(Collectors.toMap(path -> path, path -> client.call(exists(path, false)).stat()));
  }
}
