package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.archive.Subtree;
import io.signalbox.data.archive.When;
import io.signalbox.data.cutover.CounterNote;
import io.signalbox.data.cutover.LastRestore;
import io.signalbox.data.cutover.Notes;
import io.signalbox.data.item.Item;
import io.signalbox.data.tree.Copy;
import io.signalbox.data.tree.Diff;
import io.signalbox.data.tree.Editor;
import io.signalbox.data.tree.PlainDirectory;
import io.signalbox.data.tree.Removal;
import io.signalbox.data.tree.StoreTree;
import io.signalbox.data.tree.Subtrees;
import io.signalbox.data.tree.TreeSource;
import io.signalbox.data.tree.Walk;
import io.signalbox.data.undo.Deletions;
import io.signalbox.data.undo.Undo;
import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.tree.Edit;
import io.signalbox.server.tree.Edit.Result;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.Spliterators;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator walks, copies, compares and deletes subtrees of a store that serves. */
class TreeCommandsTest extends WithOperator {
  private static final long RUN = 0x77;

  private Client client = rig.connect(0);
  private BlockingStore store = ChangeStreamTest.blockingStore(rig, rig.clientLoop);
  private BiConsumer<String, Result> listener = (_, _) -> {};
  private final List<String> said = new ArrayList<>();
  private Runnable onClock = () -> {};
  private Instant epoch = Instant.EPOCH;
  private int rate;
  private int runs;

  @Test
  void aWalkIsInOrderWhateverTheShapeAndTheSizes() {
    List<String> paths = plant("/t", 1500, 1);
    client.makeDirectory("/t/wide", TreeSource.PAGE_NAMES + 5);
    client.make("/t/a", "/t/a/x", "/t/a b", "/t/a.b", "/t/a0");
    byte[] big = new byte[300_000];
    big[299_999] = 7;
    client.must(create("/t/big", big, PERSISTENT));

    List<Item.Node> nodes = nodes("/t").toList();

    assertThat(nodes).extracting(Item.Node::path).containsAll(paths).isEqualTo(clientsWalk("/t"));
    assertThat(nodes)
        .filteredOn(it -> it.path().equals("/t/big"))
        .singleElement()
        .extracting(Item.Node::data)
        .isEqualTo(big);
    assertThat(nodes("/")).noneMatch(it -> Subtrees.isSystem(it.path()));
    assertThat(nodes("/zookeeper")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aCopyAndARemovalThatAreKilledAndRunAgainUnderFaultsLeaveWhatWasAsked(long seed) {
    start(seed);
    client = rig.connect(0);
    store = ChangeStreamTest.blockingStore(rig, rig.clientLoop);
    List<String> paths = plant("/t", 6000, seed);
    rig.store.setProbabilityOfEveryFault(0.03);

    killAfter(2500, () -> copy("/t", "/u", false));
    assertThat(copy("/t", "/u", false).count(Result.CREATED)).isBetween(1L, 3500L);
    assertThat(differences("/t", "/u")).isEmpty();
    killAfter(2500, () -> remove("/t", false, false));
    assertThat(remove("/t", false, false).count(Result.HAS_CHILDREN)).isZero();

    rig.store.setProbabilityOfEveryFault(0);
    client = rig.connect(1);
    assertThat(client.call(list("/", false)).children()).containsOnly("zookeeper", "u");
    assertThat(clientsWalk("/u")).hasSameSizeAs(paths);
    assertThat(rig.keys(it -> it.startsWith("n/t") || it.startsWith("c/t"))).isEmpty();
  }

  @Test
  void everyKindOfWatchHearsOfEachChangeThoughItIsAddedMidway() {
    List<String> paths = plant("/t", 1200, 1);
    client.must(Client.addWatch("/u", true));
    copy("/t", "/u", false);
    rig.runFor(SOON);
    assertThat(client.events())
        .hasSameSizeAs(paths)
        .doesNotHaveDuplicates()
        .allMatch(it -> it.startsWith("CREATED /u"));

    Client late = rig.connect(1);
    Client once = rig.connect(2);
    once.must(get(paths.getLast(), true), list("/", true));
    List<String> left = new ArrayList<>();
    rate = 1000;
    listener =
        (_, _) -> {
          if (left.isEmpty()) {
            late.must(Client.addWatch("/t", true));
            left.addAll(clientsWalk("/t"));
          }
        };
    remove("/t", false, false);
    rig.runFor(SOON);

    assertThat(left).hasSizeGreaterThan(500);
    assertThat(late.events()).containsAll(left.stream().map(it -> "DELETED " + it).toList());
    assertThat(once.events()).containsExactly("DELETED " + paths.getLast(), "CHILDREN_CHANGED /");
  }

  @Test
  void ephemeralsAreNeitherCopiedNorDeletedUnlessAsked() {
    client.make("/t", "/t/locks", "/t/other");
    client.must(create("/t/locks/held", EPHEMERAL));

    assertThat(copy("/t", "/u", false).count(Result.EPHEMERAL)).isOne();
    assertThat(clientsWalk("/u")).containsExactly("/u", "/u/locks", "/u/other");
    for (boolean isDry : List.of(true, false)) {
      Editor editor = remove("/t", false, isDry);
      assertThat(
              Stream.of(Result.DELETED, Result.EPHEMERAL, Result.HAS_CHILDREN).map(editor::count))
          .containsExactly(1L, 1L, 2L);
      assertThat(clientsWalk("/t")).hasSize(isDry ? 4 : 3).contains("/t/locks/held");
    }
    assertThat(remove("/t", true, false).count(Result.DELETED)).isEqualTo(3);
  }

  @Test
  void aCopiedQueueGoesOnWithTheOriginalsNextName() {
    client.make("/q");
    client.must(Client.times(5, _ -> create("/q/job-", SEQUENTIAL)));
    client.must(Client.delete("/q/job-0000000000"), Client.delete("/q/job-0000000004"));

    copy("/q", "/r", false);
    copy("/q", "/r", false);

    assertThat(client.call(create("/r/job-", SEQUENTIAL)).path()).isEqualTo("/r/job-0000000005");
  }

  @Test
  void aQueueThatGrowsWhileItIsCopiedGoesOnAfterItsLastChild() {
    client.make("/q", "/q/named-0000000004");
    client.must(Client.times(2, _ -> create("/q/job-", SEQUENTIAL)));
    Walk walk = Walk.withinCounters(new StoreTree(store, true), "/q");
    TreeSource.Found queue = walk.next();
    client.must(Client.times(3, _ -> create("/q/job-", SEQUENTIAL)));
    client.must(Client.delete("/q/job-0000000001"));
    Stream<Item.Node> read =
        Stream.concat(Stream.of(queue), stream(walk)).map(TreeSource.Found::withCounter);

    Copy.run(
        read.iterator(),
        "/q",
        it -> Subtrees.moved(it, "/q", "/r"),
        Map.of(),
        false,
        editor(false));

    assertThat(clientsWalk("/r")).containsExactly("/r", "/r/job-0000000002", "/r/named-0000000004");
    assertThat(client.call(create("/r/job-", SEQUENTIAL)).path()).isEqualTo("/r/job-0000000003");
  }

  @Test
  void namesThatEndInTimesOrIdsDoNotMoveTheCounterOfACopy() {
    client.make("/q");
    client.make("/q/at-1799553600");
    client.must(
        Client.times(
            1500, i -> create("/q/id-%010d".formatted(5000 + i * 6_000_000L), PERSISTENT)));

    copy("/q", "/r", false);

    assertThat(client.call(Client.exists("/r", false)).stat().getCversion()).isEqualTo(1501);
    assertThat(client.call(create("/r/job-", SEQUENTIAL)).path()).isEqualTo("/r/job-0000001501");
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "container", "made anew"})
  void aProducerBesideACopyNeverGetsTheNameOfAJobThatIsToCome(String queue) {
    client.must(queue.equals("container") ? Client.container("/q") : create("/q", PERSISTENT));
    client.must(Client.times(3000, _ -> create("/q/job-", SEQUENTIAL)));
    if (queue.equals("made anew")) {
      client.make("/r");
    }
    List<String> names = new ArrayList<>();
    int[] done = {0};
    listener =
        (_, _) -> {
          if (done[0]++ % 100 == 0) {
            names.add(client.call(create("/r/job-", SEQUENTIAL)).path());
          }
        };

    assertThat(copy("/q", "/r", false).count(Result.DIFFERS)).isZero();

    assertThat(names).hasSize(31).isSorted().allMatch(it -> it.compareTo("/r/job-0000003000") >= 0);
    assertThat(names.getLast()).isLessThanOrEqualTo("/r/job-0000006031");
    assertThat(clientsWalk("/r")).hasSize(3032);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatIsKilledHasItsCounterAndAnArchiveReplaysThat(boolean isContainer)
      throws IOException {
    client.must(isContainer ? Client.container("/q") : create("/q", PERSISTENT));
    client.must(Client.times(6000, _ -> create("/q/job-", SEQUENTIAL)));
    Archiving archiving = new Archiving(rig).start().awaitBase();

    killAfter(300, () -> copy("/q", "/r", false));
    assertThat(Subtrees.nextName(nodes("/r").findFirst().orElseThrow()))
        .isGreaterThanOrEqualTo(6000);
    copy("/q", "/r", false);

    When end = archiving.catchUp();
    Subtree replayed = new Subtree("/r");
    archiving.archive().replay(archiving.archive().zxidOf(end), List.of(replayed));
    assertThat(replayed.nodes().get("/r").state().stat())
        .isEqualTo(client.call(Client.exists("/r", false)).stat());
    assertThat(client.call(create("/r/job-", SEQUENTIAL)).path())
        .isBetween("/r/job-0000006000", "/r/job-0000012000");
  }

  @Test
  void jobsThatComeWithoutTheirQueueRaiseItOnce() {
    client.make("/q", "/r");
    client.must(Client.times(2000, _ -> create("/q/job-", SEQUENTIAL)));

    Copy.run(
        nodes("/q").skip(1500).iterator(),
        "/q",
        it -> Subtrees.moved(it, "/q", "/r"),
        Map.of("/r", 2000L),
        false,
        editor(false));

    assertThat(client.call(create("/r/job-", SEQUENTIAL)).path())
        .isBetween("/r/job-0000002000", "/r/job-0000002501");
  }

  @Test
  void aQueueThatGetsItsOwnJobsBackHasARisingCversion() {
    client.make("/q");
    client.must(Client.times(3, _ -> create("/q/job-", SEQUENTIAL)));
    List<Item.Node> dump = nodes("/q").toList();
    client.must(Client.delete("/q/job-0000000001"));

    Copy.run(dump.iterator(), "/q", it -> it, Map.of(), false, editor(false));

    assertThat(client.call(Client.exists("/q", false)).stat().getCversion()).isEqualTo(5);
  }

  @Test
  void aDrainedQueueThatDiffersStillGetsItsCounter() {
    client.make("/q");
    client.must(create("/q/job-", SEQUENTIAL), Client.delete("/q/job-0000000000"));
    client.must(Client.container("/r"));

    assertThat(copy("/q", "/r", false).count(Result.DIFFERS)).isOne();

    assertThat(client.call(create("/r/job-", SEQUENTIAL)).path()).isEqualTo("/r/job-0000000001");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCversionOfACopyNeverFalls(boolean exists) {
    client.make("/q");
    client.must(Client.times(600, _ -> create("/q/job-", SEQUENTIAL)));
    if (exists) {
      client.make("/r");
    }
    List<Integer> seen = new ArrayList<>();
    rate = 200;
    listener = (_, _) -> seen.add(client.call(Client.exists("/r", false)).stat().getCversion());

    copy("/q", "/r", false);

    assertThat(seen).hasSize(601).isSorted();
  }

  @Test
  void theJobsOfAQueueThatWasMadeAnewAreNeverOverwritten() {
    String job = "/q/job-0000000000";
    client.make("/q");
    client.must(create("/q/job-", SEQUENTIAL), create(job + "/part", PERSISTENT));
    List<Item.Node> dump = nodes("/q").toList();
    remove("/q", false, false);
    rig.runFor(SOON);
    client.make("/q");
    client.must(create("/q/job-", SEQUENTIAL), create(job + "/part", PERSISTENT));
    client.must(set(job, "new"), set(job + "/part", "new"));
    Editor editor = editor(false);

    Copy.run(dump.iterator(), "/q", it -> it, Map.of(), true, editor);

    assertThat(editor.count(Result.ANOTHER_JOB)).isEqualTo(2);
    assertThat(client.call(get(job, false)).text()).isEqualTo("new");
    assertThat(client.call(get(job + "/part", false)).text()).isEqualTo("new");
  }

  @Test
  void butTheJobItselfIs() {
    String job = "/q/job-0000000000";
    client.make("/q");
    client.must(create("/q/job-", SEQUENTIAL));
    List<Item.Node> dump = nodes("/q").toList();
    rig.runFor(SOON);
    client.must(set(job, "changed"));

    Editor editor = editor(false);
    Copy.run(dump.iterator(), "/q", it -> it, Map.of(), true, editor);
    assertThat(editor.count(Result.SET)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobOfAnotherQueueIsNeverOverwritten(boolean isAsOld) {
    client.make("/q", "/r");
    if (isAsOld) {
      client.must(Client.multi(create("/q/job-", SEQUENTIAL), create("/r/job-", SEQUENTIAL)));
    } else {
      client.must(create("/q/job-", SEQUENTIAL));
      rig.runFor(SOON);
      client.must(create("/r/job-", SEQUENTIAL));
    }
    rig.runFor(SOON);
    client.must(set("/r/job-0000000000", "theirs"), set("/q/job-0000000000", "ours"));

    assertThat(copy("/q", "/r", true).count(Result.ANOTHER_JOB)).isOne();

    assertThat(client.call(get("/r/job-0000000000", false)).text()).isEqualTo("theirs");
  }

  @ParameterizedTest
  @EnumSource(names = {"UNKNOWN_BUT_COMMITTED", "UNKNOWN_AND_LOST", "UNKNOWN_AND_LATE"})
  void eachJobIsCreatedOnceThoughItIsConsumedWhileAnOutcomeIsUnknown(ModelStore.Fault fault) {
    client.make("/q", "/r");
    client.must(Client.times(200, _ -> create("/q/job-", SEQUENTIAL)));
    List<String> consumed = new ArrayList<>();
    Runnable consume =
        () -> {
          for (String job : client.call(list("/r", false)).children()) {
            client.must(Client.delete("/r/" + job));
            consumed.add(job);
          }
        };
    listener = (_, _) -> consume.run();
    // The clock is read before each attempt.
    onClock = consume;
    rate = 100;
    rig.store.setProbability(fault, 0.2);

    Editor editor = copy("/q", "/r", false);

    rig.store.setProbability(fault, 0);
    rig.runFor(Duration.ofSeconds(11));
    consume.run();
    assertThat(consumed).doesNotHaveDuplicates().hasSize(200);
    assertThat(editor.count(Result.CREATED)).isEqualTo(200);
    assertThat(rig.keys(it -> it.startsWith("T"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"500000, false", "100000000, true", "1200000000, false"})
  void aCopyTellsLaterRestoresOfACounterThatTheyCanAffordToClear(long counter, boolean isTold) {
    client.make("/q");
    rig.runFor(Duration.ofSeconds(2));
    List<Long> noted = new ArrayList<>();
    List<Long> notedAtCommit = new ArrayList<>();
    listener = (_, _) -> notedAtCommit.addAll(noted);
    Editor editor = editor(false);
    Notes notes =
        new Notes() {
          @Override
          public void leave(LastRestore note, Timeline tree) {
            noted.add(note.namesSkipped());
          }
        };
    editor.tellOfCounters(new CounterNote(store, notes, () -> epoch).ofCopy());

    Copy.run(nodes("/q").iterator(), "/q", it -> it, Map.of("/q", counter), false, editor);

    assertThat(noted).hasSize(isTold ? 1 : 0).allMatch(it -> it >= counter);
    assertThat(notedAtCommit).hasSize(isTold ? 1 : 0);
  }

  @Test
  void whatAKilledRunLeavesGoesWithARunAWeekLater() {
    client.make("/q");
    listener =
        (_, _) -> {
          throw new AssertionError("killed");
        };
    assertThatThrownBy(() -> copy("/q", "/r", false)).hasMessage("killed");
    listener = (_, _) -> {};
    copy("/q", "/s", false);
    assertThat(rig.keys(it -> it.startsWith("T"))).hasSize(1);

    epoch = epoch.plus(Duration.ofDays(8));
    copy("/q", "/t", false);

    assertThat(rig.keys(it -> it.startsWith("T"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesThatAClusterHasSkippedCountInACopyAndInAStatAsForAClient(boolean hasLostVersions) {
    client.make("/old", "/old/child");
    if (hasLostVersions) {
      LostNumbersTest.noteALoss(rig, 5000);
    }
    LostNumbersTest.skipNames(rig, 70_000);
    client.make("/q");
    client.must(create("/q/job-", SEQUENTIAL));

    for (String path : List.of("/old", "/q")) {
      TreeSource.Found found = new StoreTree(store, true).node(path).orElseThrow();
      assertThat(found.nextName()).isEqualTo(70_001);
      assertThat(Subtrees.childVersion(found.node()))
          .isEqualTo(client.call(Client.exists(path, false)).stat().getCversion());
    }
    copy("/q", "/r", false);
    assertThat(client.call(create("/r/job-", SEQUENTIAL)).path()).isEqualTo("/r/job-0000070001");
  }

  @Test
  void aRemovalWhoseOutcomeIsUnknownSparesANodeThatWasMadeAnew() {
    client.make("/a");
    ModelStore.Hold hold = rig.store.holdNext(Rig.touching("/a"));
    rig.clientLoop.schedule(
        Duration.ofMillis(300),
        () -> {
          hold.release();
          hold.answerUnknown();
          client.send(create("/a", PERSISTENT));
        });

    assertThat(remove("/a", false, false).count(Result.DELETED)).isOne();

    assertThat(client.call(Client.exists("/a", false)).error()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void anOverwriteThatAQuotaRefusesLeavesTheAclToo() {
    client.make("/t", "/u", "/zookeeper/quota/u");
    client.must(set("/t", "more than ten bytes"), Client.restrict("/t", 1));
    byte[] limits = "byteHardLimit=10".getBytes(UTF_8);
    client.must(create("/zookeeper/quota/u/zookeeper_limits", limits, PERSISTENT));

    assertThatThrownBy(() -> copy("/t", "/u", true)).hasMessageContaining("a hard quota");

    assertThat(client.call(Client.exists("/u", false)).stat().getAversion()).isZero();
  }

  @Test
  void aCounterIsKeptThoughTheLevelBelowItIsNotCopied() {
    client.make("/q", "/q/a", "/q/a/1", "/q/a/2", "/q/b", "/r", "/r/a");
    Stream<Item.Node> read = nodes("/q").filter(it -> !it.path().equals("/q/a"));
    client.must(Client.delete("/q/b"));

    Copy.run(
        read.iterator(),
        "/q",
        it -> Subtrees.moved(it, "/q", "/r"),
        Map.of(),
        false,
        editor(false));

    assertThat(client.call(create("/r/job-", SEQUENTIAL)).path()).isEqualTo("/r/job-0000000002");
  }

  @Test
  void aCopiedNodeDoesNotExpireBeforeItsChildrenHaveCome() {
    client.make("/t");
    for (int i = 0; i < 200; i++) {
      client.must(
          Client.withTtl("/t/" + i, Duration.ofMillis(200)),
          create("/t/" + i + "/a", PERSISTENT),
          create("/t/" + i + "/b", PERSISTENT));
    }
    rate = 100;

    copy("/t", "/u", false);

    assertThat(differences("/t", "/u")).isEmpty();
  }

  @Test
  void norIsItsLastChildLostIfTheFirstHasExpired() {
    List<Item.Node> read = new ArrayList<>();
    client.must(Client.container("/t"), Client.withTtl("/t/q", Duration.ofMillis(200)));
    client.must(Client.withTtl("/t/q/job-0000000000", Duration.ofMillis(200)));
    client.must(create("/t/q/job-", SEQUENTIAL));
    nodes("/t").forEach(read::add);
    rate = 1;
    listener = (path, _) -> rig.runFor(Duration.ofSeconds(path.endsWith("00") ? 90 : 0));

    Copy.run(
        read.iterator(),
        "/t",
        it -> Subtrees.moved(it, "/t", "/u"),
        Map.of(),
        false,
        editor(false));

    assertThat(clientsWalk("/u")).containsExactly("/u", "/u/q", "/u/q/job-0000000001");
    assertThat(client.call(create("/u/q/job-", SEQUENTIAL)).path()).endsWith("0002");
  }

  @Test
  void aDryRunForeseesWhatAnEphemeralKeepsOut() {
    client.make("/t", "/u");
    plant("/t/a", 600, 1);
    plant("/t/b", 700, 2);
    client.must(create("/u/a", Client.EPHEMERAL));

    for (Editor run : List.of(copy("/t", "/u", false, true), copy("/t", "/u", false))) {
      assertThat(run.count(Result.CREATED)).isEqualTo(700);
      assertThat(run.count(Result.NO_PARENT)).isEqualTo(599);
    }
  }

  @Test
  void aCopyKeepsTypesAndAclsAndOverwritesOnlyIfAsked() {
    client.must(Client.container("/t"), Client.withTtl("/t/lease", Duration.ofHours(1)));
    client.must(create("/t/a", PERSISTENT), create("/t/b", PERSISTENT), Client.restrict("/t/b", 1));
    copy("/t", "/u", false);
    assertThat(differences("/t", "/u")).isEmpty();

    client.must(
        set("/u/a", "mine"),
        Client.restrict("/u/lease", 1),
        create("/u/c", PERSISTENT),
        create("/t/0", PERSISTENT));
    assertThat(differences("/t", "/u"))
        .containsExactly("/t/0 []", "/u/a [DATA]", "/u/c []", "/u/lease [ACL]");
    assertThat(copy("/t", "/u", false).count(Result.DIFFERS)).isEqualTo(2);
    assertThat(client.call(get("/u/a", false)).text()).isEqualTo("mine");
    assertThat(copy("/t", "/u", true).count(Result.SET)).isEqualTo(2);
    assertThat(differences("/t", "/u")).containsExactly("/u/c []");
  }

  @Test
  void aNodeThatIsCreatedMeanwhileStaysWithItsAncestors() {
    client.makeDirectory("/t", 1000);
    listener = (_, _) -> client.send(create("/t/!new", PERSISTENT));

    assertThat(remove("/t", false, false).count(Result.HAS_CHILDREN)).isOne();

    assertThat(clientsWalk("/t")).containsExactly("/t", "/t/!new");
  }

  @Test
  void aSetWhoseOutcomeIsUnknownIsMadeAndLoggedOnce() {
    client.make("/a");
    ModelStore.Hold hold = rig.store.holdNext(Rig.touching("/a"));
    rig.clientLoop.schedule(
        Duration.ofMillis(300),
        () -> {
          hold.answerUnknown();
          hold.release();
        });

    assertThat(editor(false).apply(Edit.set("/a", new byte[1], 0), "1 byte")).isEqualTo(Result.SET);
    assertThat(editor(false).apply(Edit.set("/a", new byte[1], 0), "2 bytes"))
        .isEqualTo(Result.BAD_VERSION);
    assertThat(editor(true).apply(Edit.set("/a", new byte[1], 1), "3 bytes")).isEqualTo(Result.SET);

    rig.runFor(Duration.ofSeconds(2));
    assertThat(client.call(Client.exists("/a", false)).stat().getVersion()).isOne();
    assertThat(audited)
        .isNotEmpty()
        .allMatch(it -> it.contains("ann@desk") && it.contains("1 byte"));
  }

  @Test
  void aFullStoreRefusesACopyAndTakesARemoval() {
    plant("/t", 600, 1);
    client.must(Client.addWatch("/t", true));
    rig.store.setFull(true);
    rig.store.setOverfull(true);

    assertThatThrownBy(() -> copy("/t", "/u", false)).hasMessage("the store is full");
    assertThat(remove("/t", false, false).count(Result.DELETED)).isEqualTo(600);

    rig.runFor(Duration.ofSeconds(2));
    assertThat(client.events()).hasSize(600);
    assertThat(audited).anyMatch(it -> it.contains("ended, 600 deleted"));
  }

  @Test
  void aHardQuotaStopsACopyAtItsLimit() {
    plant("/t", 600, 1);
    client.make("/u", "/zookeeper/quota/u");
    client.must(
        create(
            "/zookeeper/quota/u/zookeeper_limits",
            "count=-1,bytes=-1=;byteHardLimit=-1;countHardLimit=100".getBytes(UTF_8),
            PERSISTENT));

    assertThatThrownBy(() -> copy("/t", "/u", true))
        .hasMessageContaining("a hard quota has no room");

    assertThat(clientsWalk("/u")).hasSizeLessThanOrEqualTo(100);
    rig.runFor(Duration.ofSeconds(2));
    assertThat(audited.getLast())
        .contains("failed, %d created".formatted(clientsWalk("/u").size() - 1), "a hard quota");
  }

  @ParameterizedTest
  @ValueSource(ints = {1999, 2000})
  void aDryRunForeseesThatThoughNoBatchWouldFillIt(int limit) {
    plant("/t", 2000, 1);
    client.make("/u", "/zookeeper/quota/u");
    byte[] limits = ("countHardLimit=" + limit).getBytes(UTF_8);
    client.must(create("/zookeeper/quota/u/zookeeper_limits", limits, PERSISTENT));

    if (limit < 2000) {
      assertThatThrownBy(() -> copy("/t", "/u", false, true)).hasMessageContaining("a hard quota");
    } else {
      assertThat(copy("/t", "/u", false, true).count(Result.CREATED)).isEqualTo(1999);
    }
  }

  @Test
  void theNodesThatServersMakeUpAreThereAsForAClient() {
    assertThat(nodes("/keeper").map(Item.Node::path)).hasSize(3).isEqualTo(clientsWalk("/keeper"));
  }

  @Test
  void aRemovalCanBeUndoneFromAnArchive() throws IOException {
    List<String> paths = plant("/t", 600, 1);
    Archiving archiving = new Archiving(rig).start().awaitBase();
    When before = archiving.catchUp();
    remove("/t", false, false);
    archiving.catchUp();

    var choice = new Deletions.Choice(Set.of(RUN), Optional.empty());
    var request =
        new Undo.Request("/t", "/t", archiving.archive().zxidOf(before), choice, false, false);
    new Undo(archiving.store, archiving.archive(), request, archiving.clock)
        .run(new Author(Author.Kind.RESTORE, 0, "ann", "desk"), Notes.NONE, _ -> {});

    assertThat(clientsWalk("/t")).containsExactlyInAnyOrderElementsOf(paths);
  }

  @Test
  void aCopyLeavesClientsHalfTheBacklogOfAnArchiverThatIsDown() throws IOException {
    plant("/t", 6000, 1);
    Archiving archiving = new Archiving(rig);
    archiving.maxBacklogBytes = 400_000;
    archiving.start().awaitBase().catchUp();

    assertThatThrownBy(() -> copy("/t", "/u", false)).hasMessageContaining("has not shrunk");

    assertThat(said).hasSize(2).last().asString().startsWith("Waiting");
    assertThat(said.getFirst()).startsWith("This is run ");
    assertThat(rig.connect(0).call(create("/mine", PERSISTENT)).error()).isEqualTo(ErrorCode.OK);
  }

  /** A random tree with long chains and wide directories. Parents come first. */
  private List<String> plant(String top, int count, long seed) {
    Random random = new Random(seed);
    List<String> paths = new ArrayList<>(List.of(top));
    for (int i = 1; i < count; i++) {
      int parent =
          switch (random.nextInt(3)) {
            case 0 -> i - 1;
            case 1 -> random.nextInt(i);
            default -> random.nextInt(Math.min(i, 4));
          };
      paths.add(paths.get(parent) + "/n" + i);
    }
    client.must(Client.times(count, i -> create(paths.get(i), new byte[i % 100], PERSISTENT)));
    return paths;
  }

  private List<String> clientsWalk(String path) {
    List<String> paths = new ArrayList<>(List.of(path));
    client.call(list(path, false)).children().stream()
        .sorted()
        .forEach(it -> paths.addAll(clientsWalk(path + "/" + it)));
    return paths;
  }

  /** What it has sent still arrives. */
  private void killAfter(int nodes, Runnable command) {
    int[] left = {nodes};
    listener =
        (_, _) -> {
          if (--left[0] == 0) {
            throw new IllegalStateException("killed");
          }
        };
    assertThatThrownBy(command::run).hasMessage("killed");
    listener = (_, _) -> {};
  }

  private Stream<Item.Node> nodes(String path) {
    TreeSource source = new StoreTree(store, true);
    return stream(Walk.withinCounters(source, path)).map(it -> PlainDirectory.toCopy(source, it));
  }

  private static Stream<TreeSource.Found> stream(Walk walk) {
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(walk, 0), false);
  }

  private List<String> differences(String first, String second) {
    List<String> found = new ArrayList<>();
    Diff.run(
        new Diff.Side(first, nodes(first).iterator()),
        new Diff.Side(second, nodes(second).iterator()),
        EnumSet.of(Diff.Aspect.DATA, Diff.Aspect.ACL, Diff.Aspect.TYPE),
        it ->
            found.add(
                (it.second() == null ? it.first() : it.second()).path() + " " + it.aspects()));
    return found;
  }

  private Editor copy(String from, String to, boolean overwrites) {
    return copy(from, to, overwrites, false);
  }

  private Editor copy(String from, String to, boolean overwrites, boolean isDry) {
    Editor editor = editor(isDry);
    Copy.run(
        nodes(from).iterator(),
        from,
        it -> Subtrees.moved(it, from, to),
        Map.of(),
        overwrites,
        editor);
    return editor;
  }

  private Editor remove(String path, boolean takesEphemerals, boolean isDry) {
    Editor editor = editor(isDry);
    Removal.run(nodes(path).iterator(), takesEphemerals, editor);
    return editor;
  }

  private Editor editor(boolean isDry) {
    return new Editor(
        store,
        new Editor.Run(RUN + 100L * runs++, "ann", "desk", "tree", "/t", isDry, rate),
        () -> {
          onClock.run();
          return epoch.plus(rig.now());
        },
        said::add,
        listener);
  }
}
