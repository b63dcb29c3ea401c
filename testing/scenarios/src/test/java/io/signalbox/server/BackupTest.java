package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Loss;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Restart;
import io.signalbox.data.item.Item;
import io.signalbox.data.item.ItemScan;
import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.runtime.Loop;
import io.signalbox.server.recovery.TransferAccess;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.events.BackupChangeLog;
import io.signalbox.server.schema.keys.ItemId;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup shows one version, and leaves nothing behind, whatever happens meanwhile. */
class BackupTest {
  private static final int DIRECTORIES = 8;
  private static final int NODES_IN_EACH = 40;

  /** A multi, and what it does: a path's new text, or null if it goes. */
  private record Sent(Client client, int xid, Map<String, String> changes) {}

  private Rig rig = new Rig(1);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void itHoldsExactlyTheMultisUpToItsZxidThoughItOutlastsSeveralVersions(long seed) {
    rig = new Rig(seed, 2);
    Map<String, String> expected = plantTree();
    List<Client> writers = IntStream.range(0, 4).mapToObj(i -> rig.connect(i % 2)).toList();
    rig.store.setProbabilityOfEveryFault(seed % 2 * 0.002);
    Copy copy = new Copy(rig);
    List<Sent> sent = new ArrayList<>();
    for (String stage : List.of("Copying", "Catching up, round 1", "Catching up, round 2")) {
      int before = sent.size();
      while (!copy.progress.stage().equals(stage) && !copy.zxid.isDone()) {
        write(writers, sent, Duration.ofMillis(1));
      }
      copy.process.pause();
      while (sent.size() < before + 600) {
        write(writers, sent, Duration.ofMillis(12));
      }
      copy.process.resume();
    }
    while (!copy.zxid.isDone()) {
      write(writers, sent, Duration.ofMillis(1));
    }
    long zxid = copy.finish().zxid.join();

    Map<Long, Sent> committed = new TreeMap<>();
    for (Sent each : sent) {
      Client.Frame reply = each.client.reply(each.xid);
      assertThat(reply.error()).isEqualTo(ErrorCode.OK);
      committed.put(reply.zxid(), each);
    }
    committed.forEach(
        (itsZxid, each) -> {
          if (itsZxid <= zxid) {
            each.changes.forEach((path, text) -> expected.compute(path, (_, _) -> text));
          }
        });
    assertThat(texts(copy)).isEqualTo(expected);
    assertThat(copy.inventory().toString()).contains("5 sessions");
    assertThat(leftovers()).isEmpty();
  }

  @Test
  void itHoldsTheSessionsOfItsVersionWithTheirEphemerals() {
    Client stays = rig.connect(0);
    Client goes = rig.connect(0);
    stays.must(create("/stays", EPHEMERAL));
    goes.must(create("/goes", EPHEMERAL));
    // Each level takes a trip. If the session were the last item, the backup could ask for its
    // version before the pause, and would rightly show nothing that follows.
    stays.must(Client.times(20, i -> create("/deep".repeat(i + 1), PERSISTENT)));
    Copy copy = new Copy(rig);
    rig.await(
        () ->
            copy.items.containsKey(new ItemId.Session(goes.session)) && copy.node("/goes") != null);
    assertThat(copy.node("/deep".repeat(20))).isNull();
    copy.process.pause();
    goes.call(Client.close());
    Client comes = rig.connect(0);
    comes.must(create("/comes", EPHEMERAL));
    copy.process.resume();

    assertThat(copy.finish().items.keySet())
        .contains(new ItemId.Session(stays.session), new ItemId.Session(comes.session))
        .doesNotContain(new ItemId.Session(goes.session), new ItemId.Path("/goes"));
    assertThat(copy.node("/comes").owner()).isEqualTo(comes.session);
  }

  @Test
  @ExpectedToFail(value = "Each round leaves as much to the next", withExceptions = KnownBug.class)
  void oneEndsThoughWritesOutrunItsReads() {
    Client writer = rig.connect(0);
    writer.must(Client.times(300, i -> create("/" + i, new byte[20_000], PERSISTENT)));
    Copy copy = new Copy(rig);
    copy.store.setBandwidth(1_000_000);
    Duration longest = Duration.ZERO;
    for (int next = 0; !copy.zxid.isDone(); next += 15) {
      int first = next % 300;
      Duration sent = rig.now();
      writer.must(Client.times(15, i -> Client.set("/" + (first + i), "x".repeat(20_000))));
      longest = Collections.max(List.of(longest, rig.now().minus(sent)));
      rig.runFor(Duration.ofMillis(200));
    }

    assertThat(longest).isLessThan(Duration.ofSeconds(1));
    if (copy.zxid.isCompletedExceptionally()) {
      assertThat(copy.zxid.exceptionNow()).hasMessageContaining("faster than the backup");
    }
    KnownBug.showsIn(() -> assertThat(copy.zxid).isCompleted());
  }

  enum Sign {
    LOSS,
    ROLLBACK,
    RESTART_THAT_KEPT_ALL
  }

  @ParameterizedTest
  @EnumSource
  void oneThatWakesInAnotherHistoryFails(Sign sign) {
    rig.connect(0).must(Client.times(20, i -> create("/deep".repeat(i + 1), PERSISTENT)));
    var store = ChangeStreamTest.blockingStore(rig, rig.clientLoop);
    rig.server(0).kill();
    Copy copy = new Copy(rig);
    rig.await(() -> rig.store.get(Keyspace.backup()) != null);
    // The backup's start is kept, and the version at which it reads is not.
    long kept = rig.store.newestVersion() - 1;
    rig.await(() -> copy.node("/deep") != null);
    copy.process.pause();
    rig.runFor(Duration.ofSeconds(1));
    Mutation signed =
        switch (sign) {
          case LOSS -> new Mutation.Set(new Loss(kept).key(), new byte[0]);
          case ROLLBACK -> new Restart(kept).sign(1);
          case RESTART_THAT_KEPT_ALL -> new Restart(store.look(ReadView::version)).sign(1);
        };
    Regions.write(store, List.of(signed));
    copy.process.resume();
    rig.await(copy.zxid::isDone);

    if (sign == Sign.RESTART_THAT_KEPT_ALL) {
      assertThat(copy.zxid).isCompleted();
    } else {
      assertThat(copy.zxid).isCompletedExceptionally();
      assertThat(copy.zxid.exceptionNow()).hasMessageContaining("lost writes");
    }
  }

  /** A long copy under load leaves millions of names to its first round. */
  @Test
  void changedNamesAreTakenUpOnlyAsTheyAreRead() {
    int count = 20_000;
    int[] taken = {0};
    List<Integer> ahead = new ArrayList<>();
    Iterator<ItemId> names =
        Stream.<ItemId>generate(() -> new ItemId.Path("/n" + taken[0]++)).limit(count).iterator();
    Loop loop = rig.simulation.newProcess().newLoop();
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    TransferAccess access = new TransferAccess(loop, rig.store.connect(loop), done);
    ItemScan scan = new ItemScan(access, 1, (_, _) -> ahead.add(taken[0] - ahead.size()));
    scan.addAll(names);
    loop.execute(() -> access.refresh(() -> scan.run(() -> done.complete(true))));
    rig.await(done::isDone);

    assertThat(done).isCompleted();
    assertThat(ahead).hasSize(count);
    assertThat(Collections.max(ahead)).isLessThan(count / 4);
  }

  @Test
  void aWriteThatWasDecidedBeforeTheBackupBeganIsNotMissed() {
    Client client = rig.connect(0);
    client.must(create("/a", PERSISTENT), create("/a/copied-later", PERSISTENT));
    var hold = rig.store.holdNext(Rig.touching("/a"));
    int xid = client.send(set("/a", "late"));
    rig.await(hold::hasCaught);
    Copy copy = new Copy(rig);
    rig.await(() -> copy.node("/a") != null);
    copy.process.pause();
    hold.release();
    client.reply(xid);
    copy.process.resume();

    assertThat(copy.finish().node("/a").data()).asString().isEqualTo("late");
  }

  @Test
  void aDirectoryOfManyPagesIsCopiedWhole() {
    Client client = rig.connect(0);
    client.must(create("/d", PERSISTENT));
    for (int i = 0; i < 90; i++) {
      client.must(
          multi(
              IntStream.range(0, 100).mapToObj(_ -> create("/d/", SEQUENTIAL)).toArray(Op[]::new)));
    }

    assertThat(new Copy(rig).finish().inventory().toString()).startsWith("9,005 nodes");
  }

  @Test
  void serversStopTheChangeLogOfABackupThatHasFallenSilentWhichThenFails() {
    Client client = rig.connect(0);
    Copy copy = pausedCopy();
    client.must(create("/a", PERSISTENT));
    assertThat(leftovers()).anyMatch(key -> key.startsWith("B"));

    rig.runFor(BackupChangeLog.MAX_SILENCE.plusSeconds(3));
    client.must(create("/b", PERSISTENT));
    assertThat(leftovers()).isEmpty();
    copy.process.resume();
    rig.await(copy.zxid::isDone);
    assertThat(copy.zxid.exceptionNow()).hasMessageContaining("given up for dead");
  }

  @Test
  void aBackupTakesOverFromADeadOneWithNoServerRunning() {
    rig.server(0).kill();
    pausedCopy().process.kill();

    new Copy(rig).finish();
    assertThat(leftovers()).isEmpty();
  }

  @Test
  void aSlowBackupIsLeftAloneByTheServersAndByAnother() {
    Client client = rig.connect(0);
    for (int depth = 1; depth <= 60; depth++) {
      client.must(create("/deep".repeat(depth), PERSISTENT));
    }
    rig.store.setMaxDelay(Duration.ofMillis(200));
    Copy slow = new Copy(rig);
    rig.await(() -> !slow.items.isEmpty());
    Duration start = rig.now();
    Copy second = new Copy(rig);
    slow.finish();

    assertThat(rig.now().minus(start)).isGreaterThan(BackupChangeLog.MAX_SILENCE.plusSeconds(3));
    assertThat(second.zxid.exceptionNow()).hasMessageContaining("another backup");
  }

  @Test
  void itGivesUpOnAStoreThatDoesNotServe() {
    rig.store.setOutage(true);
    Copy copy = new Copy(rig);
    rig.await(copy.zxid::isDone);

    assertThat(copy.zxid.exceptionNow()).hasMessageContaining("has not served");
  }

  private Copy pausedCopy() {
    Copy copy = new Copy(rig);
    rig.await(() -> !copy.items.isEmpty());
    copy.process.pause();
    return copy;
  }

  private Map<String, String> plantTree() {
    Client client = rig.connect(0);
    Map<String, String> tree = new TreeMap<>();
    for (int directory = 0; directory < DIRECTORIES; directory++) {
      tree.put("/d" + directory, "");
      for (int node = 0; node < NODES_IN_EACH; node++) {
        tree.put("/d" + directory + "/" + node, "");
      }
    }
    tree.keySet().forEach(path -> client.must(create(path, PERSISTENT)));
    return tree;
  }

  /** Sets two nodes far apart, the second at times to big data, and moves the writer's token. */
  private void write(List<Client> writers, List<Sent> sent, Duration pause) {
    RandomGenerator random = rig.simulation.random();
    int number = sent.size();
    Map<String, String> changes = new TreeMap<>();
    changes.put(anyNode(0, random), "write " + number);
    changes.put(
        anyNode(DIRECTORIES / 2, random),
        ("write " + number).repeat(number % 50 == 0 ? 12_000 : 1));
    List<Op> steps = new ArrayList<>();
    changes.forEach((path, text) -> steps.add(set(path, text)));
    steps.add(create(token(number), PERSISTENT));
    changes.put(token(number), "");
    if (number >= writers.size()) {
      steps.add(delete(token(number - writers.size())));
      changes.put(token(number - writers.size()), null);
    }
    Client client = writers.get(number % writers.size());
    sent.add(new Sent(client, client.send(multi(steps.toArray(Op[]::new))), changes));
    rig.runFor(pause);
  }

  private static String anyNode(int firstDirectory, RandomGenerator random) {
    return "/d%d/%d"
        .formatted(firstDirectory + random.nextInt(DIRECTORIES / 2), random.nextInt(NODES_IN_EACH));
  }

  private static String token(int number) {
    return "/d%d/token-%d".formatted(number * 7 / 3 % DIRECTORIES, number);
  }

  private static Map<String, String> texts(Copy copy) {
    Map<String, String> texts = new TreeMap<>();
    for (Item item : copy.items.values()) {
      if (item instanceof Item.Node node && node.path().startsWith("/d")) {
        texts.put(node.path(), new String(node.data(), UTF_8));
      }
    }
    return texts;
  }

  private List<String> leftovers() {
    return rig.keys(key -> key.matches("(b|blease|B\\d+)\\\\x00.*"));
  }
}
