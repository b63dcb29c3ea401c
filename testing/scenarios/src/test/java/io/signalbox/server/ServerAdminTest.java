package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.server.report.ClientStats;
import io.signalbox.server.report.Latencies;
import io.signalbox.server.report.TreeSizeEstimator;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The figures that a server gives its operator. */
class ServerAdminTest {
  private final Rig rig = new Rig(1);
  private final ServerAdmin admin = rig.server(0).admin();

  @Test
  void clientStatsCountFramesAndWatchesAndRememberClosedConnections() {
    Client watcher = rig.connect(0);
    Client writer = rig.connect(0);
    writer.must(create("/a", PERSISTENT), create("/b", PERSISTENT));
    watcher.must(get("/a", true), get("/b", true));
    writer.must(set("/a", "fires one watch"));
    writer.cut();
    rig.runFor(ofSeconds(1));

    ClientStats clientStats = rig.ask(admin::clientStats);
    assertThat(clientStats.clients())
        .extracting(ClientStats.Client::session)
        .containsExactly(watcher.session);
    assertThat(clientStats.watches()).isEqualTo(1);
    assertThat(clientStats.writes().count()).isEqualTo(3);
    assertThat(clientStats.reads().count()).isEqualTo(2);
    assertThat(clientStats.received()).as("two handshakes, and five requests").isEqualTo(7);
    assertThat(clientStats.sent()).as("their answers, and an event").isEqualTo(8);
  }

  /** Each census costs the serving loops a visit to every connection. */
  @Test
  void aCrowdOfAskersSharesAFewCensuses() {
    IntStream.range(0, 200).forEach(_ -> rig.connect(0));
    List<ClientStats> answers = new ArrayList<>();

    for (int i = 0; i < 1000; i++) {
      admin.clientStats(answers::add);
      rig.runFor(Duration.ofNanos(20_000));
    }
    rig.await(() -> answers.size() == 1000);

    assertThat(answers.stream().map(ClientStats::reads).distinct().count()).isLessThan(10);
  }

  @Test
  void aWalkFindsEveryNodeOfWideDirectoriesAndKeepsToItsPace() {
    TreeSizeEstimator.Size empty = size(0);
    Client client = rig.connect(0);
    client.must(create("/w", PERSISTENT));
    client.must(
        IntStream.range(1000, 4000)
            .mapToObj(
                name -> create("/w/" + name, new byte[3], name % 3 == 0 ? EPHEMERAL : PERSISTENT))
            .toArray(Op[]::new));
    client.must(create("/w/1000/x", PERSISTENT), exists("/w", false));

    var whole =
        new TreeSizeEstimator.Size(empty.nodes() + 3002, 1000, empty.bytes() + 2 + 3000 * 10 + 9);
    assertThat(size(0).bytes()).as("the estimate, from the empty tree").isNotEqualTo(whole.bytes());
    rig.runFor(ofSeconds(1));
    assertThat(size(0).bytes()).isNotEqualTo(whole.bytes());
    rig.runFor(ofSeconds(1));
    assertThat(size(0)).isEqualTo(whole);
  }

  @Test
  void aServerThatHasJustStartedKnowsHowManyNodesThereAre() {
    Client client = rig.connect(0);
    client.must(
        IntStream.range(0, 5000)
            .mapToObj(name -> create("/" + name, name % 5 == 0 ? EPHEMERAL : PERSISTENT))
            .toArray(Op[]::new));

    assertThat(size(rig.startServer()))
        .extracting(TreeSizeEstimator.Size::nodes, TreeSizeEstimator.Size::ephemerals)
        .containsExactly(5004L, 1000L);
  }

  @Test
  void theCountsFollowMultisRefusalsAndExpiries() {
    Client staying = rig.connect(0);
    Client dying = rig.connect(0);
    staying.must(create("/a", PERSISTENT), create("/b", PERSISTENT), create("/c", EPHEMERAL));
    dying.must(create("/d", EPHEMERAL), create("/e", EPHEMERAL));
    staying.must(multi(delete("/a"), create("/a", EPHEMERAL), delete("/b")));
    staying.call(multi(create("/never", PERSISTENT), delete("/absent")));
    assertThat(size(0))
        .extracting(TreeSizeEstimator.Size::nodes, TreeSizeEstimator.Size::ephemerals)
        .containsExactly(8L, 4L);

    dying.cut();
    rig.runFor(ofSeconds(15));
    assertThat(size(0))
        .extracting(TreeSizeEstimator.Size::nodes, TreeSizeEstimator.Size::ephemerals)
        .containsExactly(6L, 2L);
  }

  @Test
  void withoutTheStoreAServerGivesItsLastCountsOrNone() {
    TreeSizeEstimator.Size before = size(0);
    rig.store.setOutage(true);

    assertThat(size(0)).isEqualTo(before);
    assertThat(
            rig.<Optional<TreeSizeEstimator.Size>>ask(
                rig.server(rig.startServer()).admin()::treeSize))
        .isEmpty();
  }

  @Test
  void requestsInABacklogAreOutstandingAndTheirWaitIsInTheirLatency() {
    Client client = rig.connect(0);
    rig.store.setOutage(true);
    IntStream.range(0, 10_000).forEach(_ -> client.send(set("/", "early")));
    rig.runFor(ofSeconds(3));
    int last = client.send(set("/", "late"));
    rig.runFor(Duration.ofMillis(100));
    assertThat(rig.<ClientStats>ask(admin::clientStats).outstanding()).isEqualTo(10_001);

    rig.store.setOutage(false);
    client.reply(last);
    ClientStats clientStats = rig.ask(admin::clientStats);
    assertThat(clientStats.outstanding()).isZero();
    assertThat(Duration.ofNanos(clientStats.writes().meanNanos())).isGreaterThan(ofSeconds(3));
  }

  private TreeSizeEstimator.Size size(int server) {
    return rig.<Optional<TreeSizeEstimator.Size>>ask(rig.server(server).admin()::treeSize)
        .orElseThrow();
  }

  @Test
  void aLatencyOnABoundCountsBelowIt() {
    Latencies latencies = new Latencies();
    for (long nanos : new long[] {0, 25_000_000, 25_000_001, Long.MAX_VALUE / 2}) {
      latencies.record(nanos, 0);
    }
    assertThat(Latencies.boundNanos(6)).isEqualTo(25_000_000);
    assertThat(latencies.buckets()).containsExactly(1, 0, 0, 0, 0, 0, 1, 1, 0, 0, 0, 0, 0, 0, 0, 1);
  }
}
