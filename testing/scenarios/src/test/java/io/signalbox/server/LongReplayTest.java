package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.OpCode;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.MemoryShares;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.wireclient.Op;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.proto.SetWatches2;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replay that takes many minutes, since new events need most of its link. */
class LongReplayTest extends MovingWatcher {
  private static final String PATH = "/a/" + "x".repeat(4000);

  private final List<Client> caches = new ArrayList<>();
  private int changes;

  /** With nine others the events are in the shared feed. */
  @ParameterizedTest
  @CsvSource({"0, 10, 60000", "9, 10, 60000", "0, 2, 12000"})
  void itEndsOnOneConnectionWithEveryEventInOrder(int others, int perSecond, int linkBytes) {
    writer.must(create(PATH, PERSISTENT));
    while (caches.size() < others) {
      caches.add(rig.connect(0));
      caches.getLast().must(addWatch("/a", true));
    }
    watcher.must(addWatch("/a", true), get("/b", true));
    for (int second = 0; second < 400; second++) {
      changeForASecond(perSecond);
    }
    watcher.cut();
    watcher.frames.clear();
    watcher.connect(2);
    watcher.throttleReplies(linkBytes);
    var both = new SetWatches2(watcher.lastZxid, List.of("/b"), NONE, NONE, NONE, List.of("/a"));
    int list = watcher.send(new Op(OpCode.SET_WATCHES2, both));

    for (int second = 0; second < 1000 && !watcher.hasReply(list); second++) {
      changeForASecond(perSecond);
      assertThat(watcher.isConnected()).as("after %d s", second).isTrue();
      if (second == 100) {
        writer.must(set("/b", "v"));
        assertThat(logOf(watcher).size()).as("rows, once packed").isLessThan(70 * perSecond);
      }
    }

    assertThat(watcher.hasReply(list)).isTrue();
    watcher.must(exists("/", false));
    assertThat(watcher.frames.stream().filter(Client.Frame::isEvent).map(Client.Frame::zxid))
        .isSorted()
        .doesNotHaveDuplicates()
        .hasSize(changes + 1);
    rig.runFor(ofSeconds(300));
    assertThat(logOf(watcher)).hasSizeLessThan(10);
    moveWith(watcher.setPersistentWatches(NONE, List.of("/a")));
  }

  /** A page is nearly always on its way, and the changes that come meanwhile stay in the log. */
  @Test
  void oneThatWaitsForTheStoreEndsOnOneConnectionToo() {
    var memory = new MemoryShares(32 << 20, 1 << 30, 64 << 20);
    Rig small =
        new Rig(1, 2, ServerSettings.DEFAULTS.withLimits(ClientLimits.DEFAULTS.withMemory(memory)));
    Client setter = small.connect(0);
    Client listener = small.connect(0);
    setter.must(create("/a", PERSISTENT), create(PATH, PERSISTENT));
    listener.must(addWatch("/a", true));
    for (int second = 0; second < 250; second++) {
      if (second == 100) {
        listener.cut();
        listener.frames.clear();
        listener.connect(1);
        small.server(1).store().setExtraDelay(ofMillis(75));
        listener.send(listener.setPersistentWatches(NONE, List.of("/a")));
      }
      setter.must(times(200, _ -> set(PATH, "v")));
      small.runFor(ofSeconds(1));
      assertThat(listener.isConnected()).as("after %d s", second).isTrue();
    }

    listener.must(exists("/", false));
    assertThat(distinctEvents(listener)).isEqualTo(50_000);
  }

  @Test
  void aDrainEndsItAndTheNextConnectionGoesOnFromThere() {
    writer.must(create(PATH, PERSISTENT));
    watcher.must(addWatch("/a", true));
    watcher.cut();
    changeForASecond(2000);
    watcher.connect(2);
    watcher.throttleReplies(400_000);
    watcher.send(watcher.setPersistentWatches(NONE, List.of("/a")));
    rig.runFor(ofSeconds(8));

    assertThat(rig.<Boolean>ask(done -> rig.server(2).admin().drain(ofSeconds(8), done))).isTrue();

    watcher.connect(1);
    watcher.must(watcher.setPersistentWatches(NONE, List.of("/a")));
    assertThat(distinctEvents(watcher)).isEqualTo(2000);
    assertThat(watcher.events().size()).isLessThan(2200);
  }

  @Test
  @ExpectedToFail(value = "No server hears it meanwhile", withExceptions = KnownBug.class)
  void aListenerOutlivesADrainWhoseCloseWaitsBehindATimeoutOfEvents() {
    writer.must(create(PATH, PERSISTENT));
    watcher.must(addWatch("/a", true));
    watcher.fallBehind();
    changeForASecond(30);

    var _ = rig.<Boolean>ask(done -> rig.server(1).admin().drain(ofSeconds(5), done));
    rig.server(1).kill();
    rig.runFor(ofSeconds(20));
    watcher.resumeReading();
    rig.await(() -> !watcher.isConnected());

    KnownBug.showsIn(() -> assertThat(watcher.connect(2)).as("its session lives").isTrue());
  }

  private void changeForASecond(int count) {
    writer.must(times(count, _ -> set(PATH, "v")));
    changes += count;
    rig.runFor(ofSeconds(1));
    for (Client cache : caches) {
      cache.frames.clear();
      cache.send(exists("/", false));
    }
  }
}
