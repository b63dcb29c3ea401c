package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A load brings no subscriptions, so nothing is logged until a watch is listed. */
class LoadedWatchTest {
  private final Rig old = new Rig(1, 1);
  private final Rig rig = new Rig(2, 2);
  private final Client owner = old.connect(0);

  @ParameterizedTest
  @ValueSource(strings = {"create", "set", "delete", "elsewhere"})
  void aPersistentWatchIsNotServedAcrossAChangeFromBeforeItsClientWasBack(String change) {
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

    if (change.equals("elsewhere")) {
      client.cut();
      client.connect(0);
      client.must(client.setPersistentWatches(List.of(), List.of("/a")), exists("/", false));
      assertThat(client.events()).containsOnly("CREATED /a/later");
    } else {
      assertThat(client.hasReply(list)).isFalse();
      assertThat(client.connect(0)).as("it is told that it has expired").isFalse();
    }
  }

  @Test
  @ExpectedToFail(value = "A missing node shows nothing", withExceptions = AssertionError.class)
  void aOneShotWatchHearsOfANodeThatCameAndWent() {
    owner.outcomes(exists("/x", true));
    new Copy(old).finish().load(rig).join();
    rig.connect(0).must(create("/x", PERSISTENT), Client.delete("/x"));

    Client client = resumed();
    client.connect(1);
    client.must(client.setWatches(List.of(), List.of("/x"), List.of()));

    assertThat(client.events()).containsExactly("CREATED /x");
  }

  @Test
  @ExpectedToFail(
      value = "No subscription makes it wait for the list",
      withExceptions = AssertionError.class)
  void aRequestAheadOfTheListFollowsItsEvent() {
    owner.outcomes(exists("/x", true));
    new Copy(old).finish().load(rig).join();
    rig.connect(0).must(create("/x", PERSISTENT));

    Client client = resumed();
    client.likeGo = true;
    client.connect(1);
    client.must(exists("/x", false), client.setWatches(List.of(), List.of("/x"), List.of()));

    assertThat(client.transcript()).startsWith("CREATED /x");
  }

  private Client resumed() {
    Client client = new Client(rig, 10_000);
    client.session = owner.session;
    client.password = owner.password.clone();
    client.lastZxid = owner.lastZxid;
    return client;
  }
}
