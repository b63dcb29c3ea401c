package io.signalbox.layer;

import static io.signalbox.layer.Client.PERSISTENT;
import static io.signalbox.layer.Client.create;
import static io.signalbox.layer.Client.get;
import static io.signalbox.layer.Client.set;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A loop hears of all its sessions through its feed, and through nothing else. */
class FeedTest {
  private final Rig rig = new Rig(3);
  private final Client writer = rig.connect(0);
  private final Client watcher = new Client(rig, 40_000);

  @BeforeEach
  void watch() {
    writer.must(create("/a", PERSISTENT), create("/b", PERSISTENT));
    assertThat(watcher.connect(1)).isTrue();
    watcher.must(get("/a", true));
  }

  @Test
  void aWatchFollowsItsSessionFromServerToServer() {
    for (int server : new int[] {2, 1, 0, 1}) {
      assertThat(watcher.connect(server)).isTrue();
      watcher.must(watcher.setWatches(List.of("/a"), List.of(), List.of()));
    }
    writer.must(set("/a", "v"));

    rig.await(() -> watcher.events().equals(List.of("DATA_CHANGED /a")));
  }

  @Test
  void aLoopWhoseNewsWasTrimmedHangsUpAndTheLogHasTheEvent() {
    rig.server(1).store().setCut(true);
    writer.must(set("/a", "v"));
    rig.runFor(ofSeconds(15));
    assertThat(rig.keys(key -> key.matches("z\\d+\\\\x00l.*"))).isEmpty();
    assertThat(watcher.isConnected()).isTrue();

    int read = watcher.send(get("/a", false));
    rig.server(1).store().setCut(false);
    rig.await(() -> !watcher.isConnected());
    assertThat(watcher.hasReply(read)).isFalse();

    assertThat(watcher.connect(1)).isTrue();
    watcher.must(watcher.setWatches(List.of("/a"), List.of(), List.of()));
    rig.await(() -> watcher.events().equals(List.of("DATA_CHANGED /a")));
  }

  @Test
  void trimmingDoesNotDisturbALoopThatHasHadNoReasonToRead() {
    writer.must(set("/a", "v"));
    watcher.pinging = false;
    rig.runFor(ofSeconds(30));

    assertThat(rig.keys(key -> key.matches("z\\d+\\\\x00l.*"))).isEmpty();
    assertThat(watcher.call(get("/a", false)).text()).isEqualTo("v");
  }
}
