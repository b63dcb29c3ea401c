package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.data.load.BulkLoad;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.snapshot.BackupReader;
import io.signalbox.data.snapshot.Inventory;
import io.signalbox.data.snapshot.Listeners;
import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.OpCode;
import io.signalbox.wireclient.Op;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.zookeeper.proto.CreateRequest;
import org.apache.zookeeper.proto.SetWatches2;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An import brings no subscriptions, so nothing is logged until a watch is listed. */
class LoadedWatchTest {
  private final Rig old = new Rig(1, 1);
  private final Rig rig = new Rig(2, 2);
  private final Client owner = old.connect(0);

  @ParameterizedTest
  @ValueSource(strings = {"create", "set", "delete", "elsewhere"})
  void aPersistentWatchGoesOnAsInZooKeeperWhateverChangedBeforeItsClientWasBack(String change) {
    owner.must(create("/a", PERSISTENT), create("/a/wide", PERSISTENT));
    owner.must(Client.times(1200, i -> create("/a/wide/" + i, PERSISTENT)));
    owner.must(create("/a/wide/999/x", PERSISTENT), Client.addWatch("/a", true));
    assertThat(new Copy(old).finish().load(rig)).isCompleted();
    Client other = rig.connect(0);
    other.must(
        switch (change) {
          case "create" -> create("/a/new", PERSISTENT);
          case "set" -> Client.set("/a/wide/999/x", "v");
          case "delete" -> Client.delete("/a/wide/999/x");
          default -> create("/elsewhere", PERSISTENT);
        });

    Client client = resumed();
    client.connect(1);
    int list = client.send(client.setPersistentWatches(List.of(), List.of("/a")));
    rig.await(() -> client.hasReply(list) || !client.isConnected());
    other.must(create("/a/later", PERSISTENT));

    client.cut();
    assertThat(client.connect(0)).isTrue();
    client.must(client.setPersistentWatches(List.of(), List.of("/a")), exists("/", false));
    assertThat(client.events()).containsOnly("CREATED /a/later");
  }

  @Test
  @ExpectedToFail(
      value = "Nothing logs a change for an unknown watch",
      withExceptions = KnownBug.class)
  void betterStillItIsToldOfThoseChanges() {
    owner.must(create("/a", PERSISTENT), Client.addWatch("/a", true));
    new Copy(old).finish().load(rig).join();
    rig.connect(0).must(create("/a/x", PERSISTENT), Client.delete("/a/x"));

    Client client = resumed();
    client.connect(1);
    client.must(client.setPersistentWatches(List.of(), List.of("/a")), exists("/", false));

    KnownBug.showsIn(
        () -> assertThat(client.events()).containsExactly("CREATED /a/x", "DELETED /a/x"));
  }

  /** The others have made a crowd for its creation, but no longer for its deletion. */
  @Test
  void itIsNotToldOfAPartOfThoseChanges() {
    owner.must(Client.addWatch("/a", false));
    new Copy(old).finish().load(rig).join();
    List<Client> crowd = IntStream.range(0, 10).mapToObj(_ -> rig.connect(0)).toList();
    crowd.forEach(it -> it.must(Client.addWatch("/a", false)));
    rig.connect(0).must(create("/a", PERSISTENT));
    crowd.forEach(it -> it.must(Client.close()));
    rig.await(() -> rig.keys(it -> it.startsWith("P/a")).isEmpty());
    rig.connect(0).must(Client.delete("/a"));

    Client client = resumed();
    for (int server = 0; server < 2; server++) {
      client.connect(server);
      client.must(client.setPersistentWatches(List.of("/a"), List.of()));
      rig.runFor(Duration.ofMillis(100));
      client.cut();
    }

    assertThat(client.events()).isEmpty();
  }

  /** ZooKeeper would say that its data or its children have changed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatWasMadeAnewIsSaidToHaveBeenDeleted(boolean ofChildren) {
    owner.must(create("/x", PERSISTENT), create("/y", PERSISTENT));
    new Copy(old).finish().load(rig).join();
    rig.connect(0).must(Client.delete("/x"), create("/x", PERSISTENT), Client.set("/y", "v"));

    Client client = resumed();
    client.connect(1);
    client.must(
        ofChildren
            ? client.setWatches(List.of("/y"), List.of(), List.of("/x"))
            : client.setWatches(List.of("/x", "/y"), List.of(), List.of()));

    assertThat(client.events()).containsExactly("DELETED /x", "DATA_CHANGED /y");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "5000, false", "5000, true"})
  void aRequestAheadOfTheListFollowsItsEvent(int pauseMillis, boolean breaksOnce) {
    owner.outcomes(exists("/x", true));
    new Copy(old).finish().load(rig).join();
    rig.connect(0).must(create("/x", PERSISTENT));

    Client client = resumed();
    client.likeGo = true;
    if (breaksOnce) {
      client.connect(0);
      client.cut();
    }
    client.connect(1);
    Op list = client.setWatches(List.of(), List.of("/x"), List.of());
    int read = client.send(exists("/x", false));
    rig.runFor(Duration.ofMillis(pauseMillis));
    client.must(list);

    assertThat(client.events()).containsExactly("CREATED /x");
    KnownBug.showsIn(
        () ->
            assertThat(client.transcript())
                .containsExactly("CREATED /x", "reply " + read, "reply " + (read + 1)));
  }

  @Test
  @ExpectedToFail(value = "No server knows of its watch", withExceptions = KnownBug.class)
  void howeverLateThatListIs() {
    aRequestAheadOfTheListFollowsItsEvent(30_000, false);
  }

  /** The failed read drops the subscription, which alone knew that the watch had fired. */
  @Test
  void aListThatLateRepeatsNoEvent() {
    owner.must(create("/x", PERSISTENT), Client.get("/x", true));
    new Copy(old).finish().load(rig).join();
    Client client = resumed();
    client.likeGo = true;
    client.connect(1);
    Op list = client.setWatches(List.of("/x"), List.of(), List.of());

    client.must(Client.get("/x", true), Client.delete("/x"));
    client.call(Client.get("/x", true));
    client.must(list, exists("/", false));

    assertThat(client.events()).containsExactly("DELETED /x");
  }

  @Test
  void withoutAListItIsAnsweredAtTheSecondPingAndWaitsOnlyOnce() {
    owner.must(exists("/", false));
    new Copy(old).finish().load(rig).join();
    Client client = resumed();
    client.likeGo = true;

    for (Duration allowed : List.of(Duration.ofSeconds(7), Duration.ofMillis(100))) {
      client.connect(1);
      Duration start = rig.now();
      client.must(exists("/", false));
      assertThat(rig.now().minus(start)).isLessThan(allowed);
      client.cut();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/a", "/b/missing"})
  void neitherAHiddenSetNorAFirstSiblingIsAGap(String watched) {
    var hidden = new CreateRequest("/a/hidden", new byte[0], List.of(AclTest.ANN_ALL), PERSISTENT);
    owner.must(create("/a", PERSISTENT), new Op(OpCode.CREATE, hidden), create("/b", PERSISTENT));
    owner.must(Client.addWatch(watched, true));
    new Copy(old).finish().load(rig).join();
    rig.connect(0)
        .must(AclTest.AS_ANN, Client.set("/a/hidden", "v"), create("/b/sibling", PERSISTENT));

    Client client = resumed();
    client.connect(1);
    client.must(client.setPersistentWatches(List.of(), List.of(watched)), exists("/", false));

    assertThat(client.events()).isEmpty();
  }

  @Test
  void norIsASiblingThatCameAndWent() {
    owner.must(Client.addWatch("/missing", true));
    old.connect(0).must(create("/sibling", PERSISTENT), Client.delete("/sibling"));
    new Copy(old).finish().load(rig).join();

    Client client = resumed();
    client.connect(1);
    client.must(client.setPersistentWatches(List.of(), List.of("/missing")), exists("/", false));

    assertThat(client.events()).isEmpty();
  }

  /** Release 0.5 wrote it, after /a/old had come and gone unheard. */
  @Test
  void anOlderPlannedMoveBringsTheWatchesThatItHadRoomFor() throws IOException {
    byte[] file = Files.readAllBytes(Path.of("src/test/resources/move-of-0.5.bak"));
    var backup = new BackupReader(new ByteArrayInputStream(file));
    Inventory inventory = Inventory.of(backup.zxid(), backup);
    Listeners listeners = backup.note().flatMap(BackupNote::source).orElseThrow().listeners();
    var load =
        new BulkLoad(rig.clientLoop, rig.store.connect(rig.clientLoop), 1, inventory, _ -> {});
    ChangeStreamTest.await(
        rig,
        load.fill(new BackupReader(new ByteArrayInputStream(file)), 0)
            .thenCompose(_ -> load.startSessions(listeners, List.of()))
            .thenCompose(_ -> load.open(Copy.opening(true))));
    rig.connect(0).must(create("/x", PERSISTENT), Client.delete("/x"));

    Client client = new Client(rig, 10_000);
    client.session = 0x3e7109ff474ee3ccL;
    client.password = HexFormat.of().parseHex("3580fc95ce599e18e78e27a5331e3c7a");
    client.lastZxid = 0x27ffff;
    client.connect(1);
    List<String> none = List.of();
    var list = new SetWatches2(client.lastZxid, none, List.of("/x"), none, none, List.of("/a"));
    client.must(new Op(OpCode.SET_WATCHES2, list), exists("/", false));

    assertThat(backup.hasWatchRows()).isFalse();
    assertThat(client.events()).containsExactly("CREATED /a/old", "DELETED /a/old", "CREATED /x");
  }

  private Client resumed() {
    Client client = new Client(rig, 10_000);
    client.session = owner.session;
    client.password = owner.password.clone();
    client.lastZxid = owner.lastZxid;
    return client;
  }
}
