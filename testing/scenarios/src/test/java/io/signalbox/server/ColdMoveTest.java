package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Restart;
import io.signalbox.server.schema.ReadView;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A session that is moved with a limit keeps what any other moved session does. */
class ColdMoveTest {
  /** The cluster that serves. */
  private Rig rig = new Rig(1, 2);

  private final Client owner = rig.connect(0);

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 2", "true, 3"})
  void aWriteBehindAHandshakeFromBeforeNeverLands(boolean hadColdStart, int moves) {
    owner.must(create("/route", PERSISTENT));
    byte[] password = owner.password.clone();
    long lastZxid = owner.lastZxid;
    owner.connect(1);
    owner.must(set("/route", "new"));
    for (int i = 0; i < moves; i++) {
      move(hadColdStart && i == 0);
    }
    Client abandoned = resumed();
    abandoned.password = password;
    abandoned.lastZxid = lastZxid;

    abandoned.beginToConnect(0);
    abandoned.send(set("/route", "old"));
    rig.runFor(ofSeconds(3));

    assertThat(rig.connect(0).call(get("/route", false)).text()).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListThatComesAfterItsSubscriptionHasGoneStillCostsTheSession(boolean hadColdStart) {
    owner.must(create("/a", PERSISTENT), Client.addWatch("/a", false));
    move(hadColdStart);
    Client client = resumed();
    client.likeGo = true;
    client.connect(0);
    client.must(client.setPersistentWatches(List.of("/a"), List.of()), exists("/", false));
    client.cut();
    client.connect(1);
    rig.await(() -> rig.keys(it -> it.startsWith("P/a")).isEmpty());
    rig.connect(0).must(Client.delete("/a"));

    int list = client.send(client.setPersistentWatches(List.of("/a"), List.of()));
    rig.await(() -> client.hasReply(list) || !client.isConnected());

    assertThat(client.hasReply(list)).isFalse();
  }

  private void move(boolean afterColdStart) {
    Rig old = rig;
    Regions regions = new Regions(old);
    rig = regions.second;
    rig.startServer();
    old.server(0).kill();
    old.server(1).kill();
    old.runFor(ofSeconds(1));
    if (afterColdStart) {
      long kept = regions.far().look(ReadView::version);
      Regions.write(regions.far(), List.of(new Restart(kept).sign(0)));
    }
    Copy.Loading loading = MovedWatchTest.beginToMove(regions, rig);
    rig.await(loading.outcome::isDone);
    assertThat(loading.outcome).isCompleted();
    rig.runFor(ofSeconds(3));
  }

  private Client resumed() {
    Client client = new Client(rig, 10_000);
    client.session = owner.session;
    client.password = owner.password.clone();
    client.lastZxid = owner.lastZxid;
    return client;
  }
}
