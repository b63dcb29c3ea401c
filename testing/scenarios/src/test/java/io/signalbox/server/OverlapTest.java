package io.signalbox.server;

import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.MemoryShares;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session's requests overlap, and still take effect and are answered in order. */
class OverlapTest {
  private final Rig rig = new Rig(2);
  private final Client client = rig.connect(0);
  private final Client other = rig.connect(1);

  @BeforeEach
  void createNodes() {
    client.must(create("/a", PERSISTENT), create("/b", PERSISTENT), create("/c", PERSISTENT));
    rig.runFor(ofMillis(50));
  }

  @Test
  void aWriteIsSentBeforeTheOneAheadHasCommittedAndWaitsForItInTheStore() {
    Pair pair = sendBehindAHeldWrite(set("/a", "1"), set("/b", "2"));
    assertThat(other.call(get("/b", false)).text()).isEmpty();
    pair.hold.release();

    assertHappenedOnceInOrder(pair);
    assertThat(rig.count("commit.pipelined")).isEqualTo(pair.pipelinedBefore + 1);
  }

  @Test
  void aWriteDoesNotOvertakeOneThatIsAborted() {
    Pair pair = sendBehindAHeldWrite(set("/a", "1"), set("/b", "2"));
    other.must(create("/a/child", PERSISTENT));
    pair.hold.release();

    assertHappenedOnceInOrder(pair);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 6, 100})
  void aWriteDoesNotOvertakeOneWhoseOutcomeIsUnknown(int lateMillis) {
    Pair pair = sendBehindAHeldWrite(set("/a", "1"), set("/b", "2"));
    pair.hold.answerUnknown();
    rig.runFor(ofMillis(lateMillis));
    pair.hold.release();

    assertHappenedOnceInOrder(pair);
  }

  /** The second's receipt must not hide the first's. */
  @Test
  void twoWritesThatBothCommitUnheardAreBothAnswered() {
    Pair pair = sendBehindAHeldWrite(set("/a", "1"), set("/b", "2"));
    rig.server(0).store().setCut(true);
    pair.hold.release();
    rig.runFor(ofMillis(100));
    assertThat(other.call(get("/b", false)).text()).isEqualTo("2");
    rig.server(0).store().setCut(false);

    assertHappenedOnceInOrder(pair);
    assertThat(rig.count("replies.recovered")).isEqualTo(2);
  }

  /** No path of the one is a path of the other, so only the conflict shows the dependence. */
  @Test
  void aWriteThatDependsOnTheOneAheadSeesIt() {
    Pair pair = sendBehindAHeldWrite(create("/a/new", PERSISTENT), set("/a/new", "2"));
    pair.hold.release();

    assertThat(client.reply(pair.second).stat().getVersion()).isEqualTo(1);
  }

  @Test
  void anEventOfTheSameVersionWaitsForTheReplyThatComesBeforeIt() {
    client.must(get("/c", true));
    Pair pair = sendBehindAHeldWrite(set("/a", "1"), set("/b", "2"));
    ModelStore.Hold rival = rig.store.holdNext(Rig.touching("/c"));
    other.send(set("/c", "3"));
    rig.await(rival::hasCaught);
    client.frames.clear();
    rig.store.setMaxDelay(Duration.ZERO);
    pair.hold.release();
    rival.release();
    assertHappenedOnceInOrder(pair);
    rig.await(() -> client.frames.size() == 3);

    assertThat(client.frames.stream().map(Client.Frame::zxid).toList()).isSorted();
  }

  /**
   * The read ahead of it came in time to be answered at that write's version. They read no rows,
   * since a page that comes short is read afresh anyway.
   */
  @Test
  void aReadThatComesWhileAWriteIsUnderWayIsAsFreshAsAny() {
    rig.server(0).handles().forEach(it -> it.setExtraDelay(ofMillis(200)));
    Op read = exists("/missing", false);
    client.send(read);
    client.send(read);
    int write = client.send(set("/a", "1"));
    client.send(read);
    Map<Integer, Long> leastZxids = new HashMap<>();
    while (!client.hasReply(write)) {
      long zxid = other.call(set("/b", "")).zxid();
      leastZxids.put(client.send(read), zxid);
      rig.runFor(ofMillis(100));
    }

    leastZxids.forEach(
        (xid, zxid) -> assertThat(client.reply(xid).zxid()).isGreaterThanOrEqualTo(zxid));
  }

  /** Such a batch is not overlapped at all. */
  @Test
  void aWriteWaitsForTheCallsThatTheBatchAheadLeftOver() {
    client.must(set("/c", "v".repeat(300_000)));
    ModelStore.Hold opener = rig.store.holdNext(Rig.touching("/c"));
    client.send(create("/c/child", PERSISTENT));
    rig.await(opener::hasCaught);
    // The read behind it keeps these back, so that they become one batch, which the big reply cuts.
    client.send(exists("/", false));
    rig.runFor(ofMillis(5));
    ModelStore.Hold cutShort = rig.store.holdNext(Rig.touching("/a"));
    client.send(set("/a", "0"));
    client.send(get("/c", false));
    int leftOver = client.send(set("/a", "1"));
    rig.runFor(ofMillis(5));
    opener.release();
    rig.await(cutShort::hasCaught);
    int behind = client.send(set("/b", "2"));
    rig.runFor(ofMillis(50));
    cutShort.release();

    assertThat(client.reply(leftOver).stat().getVersion()).isEqualTo(2);
    assertThat(client.reply(behind).zxid()).isGreaterThan(client.reply(leftOver).zxid());
    assertThat(other.call(exists("/b", false)).stat().getVersion()).isEqualTo(1);
  }

  /** The store's calls overtake each other at random. The client checks that zxids never fall. */
  @Test
  void aReadNeitherSeesTheWriteBehindItNorGoesBackBeforeTheReadAhead() {
    rig.store.setMaxDelay(ofMillis(10));
    for (int round = 0; round < 300; round++) {
      int first = client.send(exists("/a", false));
      rig.runFor(ofMillis(1));
      int second = client.send(exists("/a", false));
      rig.runFor(ofMillis(1));
      int write = client.send(set("/a", "v"));

      assertThat(client.reply(first).stat().getVersion()).isEqualTo(round);
      assertThat(client.reply(second).stat().getVersion()).isEqualTo(round);
      assertThat(client.reply(write).stat().getVersion()).isEqualTo(round + 1);
    }
    assertThat(rig.count("commit.pipelined")).isGreaterThan(100);
  }

  /** The server runs in fits, so that a ping comes in the same turn as the refusal. */
  @Test
  void twoWritesBehindAReadThatIsTooLargeHappenOnceInOrder() {
    MemoryShares small = new MemoryShares(64 << 20, 64 << 20, 64 << 20);
    int server =
        rig.startServer(
            ServerSettings.DEFAULTS.withLimits(ClientLimits.DEFAULTS.withMemory(small)));
    rig.runFor(ofMillis(500));
    client.connect(server);
    client.must(times(3000, i -> create("/c/" + "x".repeat(8000) + i, PERSISTENT)));
    int listing = client.send(list("/c", false));
    Pair pair = new Pair(client.send(set("/a", "1")), client.send(set("/b", "2")), null, 0);
    while (!client.hasReply(listing)) {
      rig.server(server).process().pause();
      rig.runFor(ofMillis(10));
      client.ping();
      rig.runFor(ofMillis(5));
      rig.server(server).process().resume();
      rig.runFor(Duration.ofNanos(1));
    }

    assertThat(client.reply(listing).error()).isEqualTo(ErrorCode.BAD_ARGUMENTS);
    assertHappenedOnceInOrder(pair);
  }

  private record Pair(int first, int second, ModelStore.Hold hold, double pipelinedBefore) {}

  /** Returns once the second write has been sent to the store, behind the first. */
  private Pair sendBehindAHeldWrite(Op first, Op second) {
    double pipelined = rig.count("commit.pipelined");
    ModelStore.Hold hold = rig.store.holdNext(Rig.touching("/a"));
    int firstXid = client.send(first);
    rig.await(hold::hasCaught);
    double attempts = rig.count("commit.attempts");
    int secondXid = client.send(second);
    rig.runFor(ofMillis(50));
    assertThat(rig.count("commit.attempts")).isGreaterThan(attempts);
    return new Pair(firstXid, secondXid, hold, pipelined);
  }

  private void assertHappenedOnceInOrder(Pair pair) {
    Stat first = client.reply(pair.first).stat();
    Stat second = client.reply(pair.second).stat();
    rig.runFor(ofMillis(200));

    assertThat(first.getMzxid()).isLessThan(second.getMzxid());
    assertThat(List.of(first.getVersion(), second.getVersion())).containsOnly(1);
    assertThat(other.call(exists("/a", false)).stat()).isEqualTo(first);
    assertThat(other.call(exists("/b", false)).stat()).isEqualTo(second);
  }
}
