package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.LatencyModel;
import io.signalbox.fakes.ModelStore;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.OpCode;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.MemoryShares;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.config.ServerTuning;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.proto.CreateRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a server reads to clear up after the dead is bounded, however much they left. */
class CleanupMemoryTest {
  private static final int BUDGET_BYTES = 3 << 20;

  /** A commit that is held up is sent again, but not so often in the time of a test. */
  private static final int MAX_COPIES = 10;

  private static final String LONG_PATH = "/" + "x".repeat(8000);

  @Test
  void ephemeralsWithLongPathsAreReadAFewAtATime() {
    assertBounded(40, (client, i) -> create(LONG_PATH + client.session + "-" + i, EPHEMERAL));
  }

  @Test
  void ephemeralsWithMuchDataAreReadAFewAtATime() {
    byte[] data = new byte[16_000];
    assertBounded(20, (client, i) -> create("/" + client.session + "-" + i, data, EPHEMERAL));
  }

  @Test
  void ephemeralsWithLongAclsAreReadAFewAtATime() {
    assertBounded(
        budgeted(),
        3,
        100,
        (client, i) -> {
          String path = "/" + client.session + "-" + i;
          List<ACL> acl = List.of(new ACL(1, new Id("digest", "u".repeat(60_000) + ":" + path)));
          return new Op(OpCode.CREATE, new CreateRequest(path, new byte[0], acl, 1));
        });
  }

  @Test
  void aSmallHeapMakesTheBudgetSmall() {
    ServerSettings usual = ServerSettings.DEFAULTS;
    ClientLimits small = usual.limits().withMemory(MemoryShares.ofHeap(16L * BUDGET_BYTES));
    Rig rig = new Rig(1, 1, usual.with(usual.secrets(), small, usual.audit()));

    assertBounded(
        rig, 40, 40, (client, i) -> create(LONG_PATH + client.session + "-" + i, EPHEMERAL));
  }

  @Test
  void watchesWithLongPathsAreReadAFewAtATime() {
    assertBounded(30, (_, i) -> exists(LONG_PATH + i, true));
  }

  @Test
  void longPathsAreReadOnlyAFewTimesEach() {
    Rig rig = new Rig(1);
    Client dead = rig.connect(0);
    for (int first = 0; first < 1000; first += 100) {
      String prefix = LONG_PATH + first + "-";
      dead.must(times(100, i -> create(prefix + i, EPHEMERAL)));
    }
    dead.cut();
    rig.runFor(ofSeconds(10));
    long before = rig.store.scannedBytes();

    rig.runFor(ofSeconds(5));

    assertThat(rig.count("sessions.expired")).isOne();
    assertThat(rig.store.scannedBytes() - before).isLessThan(20L * 1000 * LONG_PATH.length());
  }

  /**
   * The other paths are 1.6 and 24 MB. The rate is about that at which one process of FoundationDB
   * on a busy machine cleared them.
   */
  @ParameterizedTest
  @CsvSource({"200", "3000"})
  void aLockGoesInTimeBehindMegabytesOfPathsOnASlowStore(int nodes) {
    Rig rig = new Rig(1);
    Client dead = rig.connect(0);
    for (int first = 0; first < nodes; first += 100) {
      String prefix = LONG_PATH + first + "-";
      dead.must(times(100, i -> create(prefix + i, EPHEMERAL)));
    }
    dead.must(create("/z-lock", EPHEMERAL));
    dead.cut();
    rig.server(0).handles().getLast().setBandwidth(6_000_000);

    rig.runFor(ofSeconds(15));

    assertThat(rig.keys(key -> key.startsWith("n/z-lock"))).isEmpty();
  }

  @Test
  void longAndShortPathsAllGoHoweverTheyAlternate() {
    Rig rig = new Rig(1);
    Client dead = rig.connect(0);
    for (int first = 0; first < 3000; first += 100) {
      String prefix = "/m" + first + "-";
      dead.must(times(100, i -> create(prefix + i / 20 + "x".repeat(482 + i % 20), EPHEMERAL)));
    }

    dead.must(Client.close());

    assertThat(rig.keys(key -> key.startsWith("n/m"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1000, 20, 500", "400, 100, 5"})
  void anOrdinaryRacksLocksStillGoInTime(int sessions, int locks, int commitMillis) {
    Rig rig =
        new Rig(1, new LatencyModel.Latencies(ofMillis(1), ofMillis(2), ofMillis(commitMillis), 0));
    List<Client> rack =
        IntStream.range(0, sessions).mapToObj(_ -> new Client(rig, 10_000)).toList();
    rack.forEach(client -> client.beginToConnect(0));
    rig.runFor(ofSeconds(3));
    for (Client client : rack) {
      IntStream.range(0, locks)
          .forEach(i -> client.send(create("/" + client.session + "-" + i, EPHEMERAL)));
    }
    rack.forEach(client -> assertThat(client.reply(locks).error()).isEqualTo(ErrorCode.OK));
    rack.forEach(Client::ping);
    Duration due = rig.now().plusSeconds(10);
    rig.runFor(ofMillis(100));
    rack.forEach(Client::cut);
    Client rival = rig.connect(0);
    // One child of the root is built in.
    while (rival.call(exists("/", false)).stat().getNumChildren() > 1) {
      assertThat(rig.now().minus(due)).isLessThan(ofSeconds(5));
      rig.runFor(ofMillis(10));
    }

    assertThat(rig.now().minus(due)).isLessThan(ofSeconds(5));
  }

  private static Rig budgeted() {
    return new Rig(1, 1, Rig.tuned(BUDGET_BYTES, ServerTuning.DEFAULTS.feedRetention()));
  }

  private static void assertBounded(int each, BiFunction<Client, Integer, Op> leftover) {
    assertBounded(budgeted(), 40, each, leftover);
  }

  /** For as long as no cleanup commits, a server holds all that it has read for them. */
  private static void assertBounded(
      Rig rig, int sessions, int each, BiFunction<Client, Integer, Op> leftover) {
    List<Client> rack = IntStream.range(0, sessions).mapToObj(_ -> rig.connect(0)).toList();
    rack.forEach(client -> client.outcomes(times(each, i -> leftover.apply(client, i))));
    rig.runFor(ofSeconds(2));
    rack.forEach(Client::ping);
    rig.runFor(ofMillis(100));
    rack.forEach(Client::cut);
    rig.runFor(ofSeconds(9));
    AtomicBoolean stalled = new AtomicBoolean(true);
    List<ModelStore.Hold> commits =
        rack.stream()
            .flatMap(client -> Collections.nCopies(MAX_COPIES, client).stream())
            .map(client -> rig.store.holdNext(Rig.writesFor(client).and(_ -> stalled.get())))
            .toList();
    long before = rig.store.scannedBytes();
    rig.await(() -> commits.stream().anyMatch(ModelStore.Hold::hasCaught));
    rig.runFor(ofMillis(1900));

    assertThat(rig.store.scannedBytes() - before).isBetween(1L, (long) BUDGET_BYTES);
    stalled.set(false);
    rig.runFor(ofSeconds(10));
    assertThat(rig.count("sessions.expired")).isEqualTo(rack.size());
    assertThat(rig.store.contents().keySet()).noneMatch(key -> key.bytes()[0] == 's');
  }
}
