package io.signalbox.server;

import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only pings tell a list of watches that has stalled from none at all. */
class StalledListTest extends MovingWatcher {
  @Test
  void aListBehindTwoPingsGetsItsEvent() {
    readAndListBehindTwoPings();

    assertThat(watcher.events()).containsExactly("DATA_CHANGED /a");
  }

  @Test
  @ExpectedToFail(value = "Two pings are taken for no list", withExceptions = KnownBug.class)
  void andBeforeTheReadThatShowsTheChange() {
    int read = readAndListBehindTwoPings();

    KnownBug.showsIn(
        () ->
            assertThat(watcher.transcript())
                .containsSubsequence("DATA_CHANGED /a", "reply " + read));
  }

  /** Until the other's list, its server cannot tell it from that one. */
  @Test
  @ExpectedToFail(value = "It waits for two pings", withExceptions = KnownBug.class)
  void aClientThatHasHadItsEventIsAnsweredAtOnce() {
    watchLike(Library.GO);
    int read = readAfterAChangeAndAMove();
    rig.runFor(ofSeconds(2));

    KnownBug.showsIn(() -> assertThat(watcher.hasReply(read)).isTrue());
  }

  @Test
  void nodeWithALockAndNoListIsAnswered() {
    assertThatNodeIsAnswered(Duration.ZERO);
  }

  @Test
  void evenIfItsPingsAreLate() {
    assertThatNodeIsAnswered(Duration.ofMillis(1200));
  }

  /** It pings when its connection has been idle for T/3. */
  private void assertThatNodeIsAnswered(Duration lateness) {
    watchLike(Library.NODE);
    watcher.must(Client.create("/lock", Client.EPHEMERAL));
    watcher.pinging = false;
    int read = readAfterAChangeAndAMove();
    for (int ping = 0; ping < 3 && watcher.isConnected() && !watcher.hasReply(read); ping++) {
      rig.runFor(lateness.plusMillis(3333));
      Duration heard = watcher.lastHeard;
      watcher.ping();
      rig.await(() -> !watcher.lastHeard.equals(heard) || !watcher.isConnected());
    }

    assertThat(watcher.hasReply(read)).isTrue();
  }

  private int readAndListBehindTwoPings() {
    watchLike(Library.GO);
    watcher.stopReading();
    var list = watcher.setWatches(List.of("/a"), NONE, NONE);
    int read = readAfterAChangeAndAMove();
    rig.runFor(ofSeconds(8));
    watcher.must(list, get("/b", false));
    return read;
  }

  private void watchLike(Library library) {
    beginLike(library);
    watcher.must(get("/a", true));
  }

  private int readAfterAChangeAndAMove() {
    writer.must(set("/a", "v"));
    loseTheConnection(false);
    watcher.connect(2);
    return watcher.send(get("/a", false));
  }
}
