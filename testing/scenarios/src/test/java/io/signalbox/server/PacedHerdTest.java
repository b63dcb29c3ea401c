package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A crowded loop spreads a herd's events over its next turns. */
class PacedHerdTest {
  private final Rig rig = new Rig(2);
  private final Client writer = rig.connect(1);
  private List<Client> herd;

  @Test
  void aQuietLoopTellsAHerdAtOnce() {
    assertThat(timeToTell(400, Duration.ZERO)).isLessThan(ofMillis(5));
  }

  @Test
  void aCrowdedLoopTakesItsTime() {
    assertThat(timeToTell(400, ofMillis(2))).isBetween(ofMillis(28), ofMillis(40));
  }

  @Test
  void aSmallerHerdIsSpreadAlmostAsFar() {
    assertThat(timeToTell(200, ofMillis(2))).isBetween(ofMillis(28), ofMillis(40));
  }

  @Test
  void aLargerHerdTakesLittleLonger() {
    assertThat(timeToTell(2000, ofMillis(2))).isBetween(ofMillis(28), ofMillis(45));
  }

  @Test
  void aLoneWatcherDoesNotWaitForTheHerd() {
    gather(400, ofMillis(2));
    Client lone = rig.connect(0);
    writer.must(create("/lock", PERSISTENT));
    lone.must(get("/lock", true));

    writer.must(set("/a", "new"), set("/lock", "free"));
    rig.await(() -> !lone.events().isEmpty());

    assertThat(told()).isLessThan(200);
  }

  @Test
  void oneThatAsksBeforeItsTurnGetsItsEventFirst() {
    gather(400, ofMillis(2));
    writer.must(set("/a", "new"));
    rig.await(() -> told() > 0);
    Client late = herd.stream().filter(it -> it.events().isEmpty()).findFirst().orElseThrow();

    late.must(get("/a", false));

    assertThat(late.events()).containsExactly("DATA_CHANGED /a");
    assertThat(told()).isLessThan(200);
    rig.await(() -> told() == herd.size());
    assertThat(herd).allMatch(client -> client.events().size() == 1);
  }

  private Duration timeToTell(int size, Duration patience) {
    gather(size, patience);
    writer.send(set("/a", "new"));
    rig.await(() -> told() > 0);
    Duration first = rig.now();
    rig.await(() -> told() == size);
    return rig.now().minus(first);
  }

  private void gather(int size, Duration patience) {
    writer.must(create("/a", PERSISTENT));
    herd = Stream.generate(() -> rig.connect(0)).limit(size).toList();
    herd.forEach(client -> client.must(get("/a", true)));
    rig.server(0).process().afterEachStep(loop -> loop.setPatience(patience));
  }

  private long told() {
    return herd.stream().filter(client -> !client.events().isEmpty()).count();
  }
}
