package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.addWatch;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A listener that has reconnected writes while its replay has some twenty seconds to go. */
class WriteInReplayTest extends MovingWatcher {
  private static final String PATH = "/a/" + "x".repeat(2000);

  private int changes;
  private int list;

  /** With nine others the events are in the shared feed. */
  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void itsLocksGoAtOnceAndEachReplyKeepsItsPlaceAmongTheEvents(int others) {
    beginReplay(others);

    watcher.send(delete("/a/lock"));
    watcher.send(set("/b", "v"));
    int last = watcher.send(delete("/a/lock2"));
    change(10);
    assertThat(isThere("/a/lock2")).isFalse();
    assertThat(watcher.hasReply(last)).isFalse();

    change(400);
    assertThat(watcher.hasReply(last)).isTrue();
    assertHasHadAllInOrder(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void aWatchThatItSetsBehindTheWriteGetsItsEvent(int others) {
    beginReplay(others);
    crowd(others, get("/b", true));

    watcher.send(delete("/a/lock"));
    watcher.send(get("/b", true));
    int last = watcher.send(set("/b", "v"));
    change(400);

    assertThat(watcher.transcript()).containsSubsequence("DATA_CHANGED /b", "reply " + last);
    assertHasHadAllInOrder(2);
  }

  @Test
  void aConnectionThatBreaksBeforeTheReplyLosesNoEvent() {
    beginReplay(0);
    watcher.send(delete("/a/lock"));
    change(20);

    watcher.cut();
    watcher.frames.clear();
    watcher.connect(1);
    list = watcher.send(watcher.setPersistentWatches(NONE, List.of("/a")));
    change(400);

    assertHasHadAllInOrder(1);
  }

  @Test
  @ExpectedToFail(
      value = "Calls begin only once those ahead are answered",
      withExceptions = KnownBug.class)
  void aLockGoesAtOnceThoughAReadIsAheadOfItsRelease() {
    beginReplay(0);

    watcher.send(get("/b", false));
    watcher.send(delete("/a/lock"));
    change(20);

    boolean isThere = isThere("/a/lock");
    KnownBug.showsIn(() -> assertThat(isThere).isFalse());
  }

  private void beginReplay(int others) {
    writer.must(create(PATH, PERSISTENT));
    crowd(others, addWatch("/a", true));
    watcher.must(create("/a/lock", EPHEMERAL), create("/a/lock2", EPHEMERAL), addWatch("/a", true));
    watcher.cut();
    watcher.frames.clear();
    for (; changes < 4000; changes += 100) {
      writer.must(multi(times(100, _ -> set(PATH, ""))));
    }
    watcher.connect(2);
    watcher.throttleReplies(500_000);
    list = watcher.send(watcher.setPersistentWatches(NONE, List.of("/a")));
    change(10);
  }

  private void change(int tenths) {
    for (int i = 0; i < tenths; i++, changes += 5) {
      writer.send(multi(times(5, _ -> set(PATH, ""))));
      rig.runFor(ofMillis(100));
    }
  }

  private boolean isThere(String path) {
    return writer.call(exists(path, false)).error() != ErrorCode.NO_NODE;
  }

  /** The answer to a list repeats an old zxid. */
  private void assertHasHadAllInOrder(int otherEvents) {
    rig.runFor(ofSeconds(5));
    watcher.must(exists("/", false));
    assertThat(watcher.events()).hasSize(changes + otherEvents);
    assertThat(
            watcher.frames.stream()
                .filter(it -> it.xid() != list && it.zxid() > 0)
                .map(it -> 2 * it.zxid() + (it.isEvent() ? 0 : 1)))
        .isSorted();
  }
}
