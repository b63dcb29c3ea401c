package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.Simulation.SimulatedLoop;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.StoreTuning;
import io.signalbox.storechecker.Client;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the nodes do for each entry of the order log, counted in virtual time. */
class CostOfARoundTest {
  private static final StoreTuning LARGE_FILES =
      StoreTuning.small(1 << 10, 1 << 20, 0).withCheckpointBytes(1L << 40);
  private static final Duration SYNC = Duration.ofNanos(200_000);

  private final Map<String, Integer> counts = new TreeMap<>();
  private int written;

  @ParameterizedTest
  @CsvSource({"3,4,0", "3,20,0", "6,20,0", "12,40,0", "3,4,1", "3,24,1", "6,24,1", "12,24,1"})
  void syncsAndMessagesBetweenNodesDoNotGrowWithTheClients(
      int nodes, int clients, int patienceMillis) {
    Story story = storyWithDisks(nodes);
    for (int i = 0; i < clients; i++) {
      Client client = story.cluster.connect();
      ((SimulatedLoop) client.loop()).setPatience(Duration.ofMillis(patienceMillis));
      keepWriting(story, client);
    }
    story.letPass(300);
    for (int node = 0; node < nodes; node++) {
      story.cluster.disks[node].onSync(() -> count("sync"));
    }
    story.cluster.onSent(
        frame -> {
          Message message = Message.CODEC.decode(frame);
          count(
              (message instanceof Message.Stamped it ? it.message() : message)
                  .getClass()
                  .getSimpleName());
        });
    story.letPass(300);

    double rounds = (counts.get("Append") + counts.getOrDefault("AppendEarly", 0)) / (nodes - 1.0);

    // Callers in a hurry get a round for each sync, however many they are.
    assertThat(rounds)
        .as("rounds in 300 ms")
        .isBetween(patienceMillis > 0 ? 135.0 : 900.0, patienceMillis > 0 ? 225.0 : 1300.0);
    assertThat(counts.get("Synced") / rounds).isLessThan(3.1 * (nodes - 1));
    // Patience doubles the gap between rounds, but not that between the syncs of sections.
    // On three nodes those keep step with the early entries.
    double sectionSyncs = patienceMillis > 0 && nodes > 3 ? 2.6 : 1.3;
    assertThat(counts.get("Held") / rounds).isLessThan(sectionSyncs * (nodes - 1));
    assertThat(counts.get("sync") / rounds).isLessThan(3 + sectionSyncs * nodes);
  }

  @Test
  void aClientThatIsAloneWaitsForTwoSyncsAndNoGap() {
    Story story = storyWithDisks(3);
    story.cluster.network.setDelay(Duration.ofNanos(10_000), Duration.ofNanos(11_000));
    story.write(1);

    assertThat(story.time(() -> story.write(100))).isLessThan(SYNC.multipliedBy(300));
  }

  @Test
  void norDoesItWaitWhereItMakesThousandsOfCommitsASecond() {
    Story story = new Story(1, LARGE_FILES);
    story.cluster.disks[0].setSyncTime(story.cluster.simulation, SYNC.dividedBy(10));
    story.cluster.network.setDelay(Duration.ofNanos(10_000), Duration.ofNanos(11_000));
    story.write(1);

    assertThat(story.time(() -> story.write(1000))).isLessThan(SYNC.multipliedBy(1000));
  }

  @Test
  void aDozenClientsThatEachWaitAreHeldUpOnlyByTheSyncBeforeTheirs() {
    Story story = storyWithDisks(3);
    story.cluster.network.setDelay(Duration.ofNanos(10_000), Duration.ofNanos(11_000));
    for (int i = 0; i < 3; i++) {
      Client client = story.cluster.connect();
      for (int caller = 0; caller < 4; caller++) {
        client.loop().execute(() -> writeInTurn(client));
      }
    }
    story.letPass(300);
    int before = written;
    story.letPass(100);

    assertThat(Duration.ofMillis(100).multipliedBy(12).dividedBy(written - before))
        .isLessThan(SYNC.multipliedBy(3));
  }

  @Test
  void aReadDoesNotWaitForTheSyncOfALoneChangeToItsKey() {
    Story story = storyWithDisks(3);
    story.cluster.network.setDelay(Duration.ofNanos(10_000), Duration.ofNanos(11_000));
    story.write(1);
    story.letPass(20);
    var change = Transaction.blind(List.of(new Mutation.Set(Story.key(0), new byte[1])));
    story.client.loop().execute(() -> story.client.store().commit(change, _ -> {}));
    story.cluster.simulation.runFor(SYNC.dividedBy(4));
    List<Query> get = List.of(new Query.Get(Story.key(0)));

    assertThat(
            story.time(() -> story.<ReadResult>call((store, done) -> store.readFresh(get, done))))
        .isLessThan(SYNC.dividedBy(4));
  }

  @Test
  void aVoterThatIsStillReadingItsSectionsVotesAlready() {
    Story story = storyWithDisks(3);
    int node = (story.leader() + 1) % 3;
    story.write(5);
    story.cluster.losePower(node);
    story.cluster.start(node);
    var loops = story.cluster.loops(node);
    story.cluster.simulation.runUntil(
        () -> loops.containsKey("store-sync-sections"), Duration.ofSeconds(2));
    loops.get("store-sync-sections").stall(Duration.ofSeconds(5));
    story.letPass(2000);

    assertThat(story.view().order(node).isJoined()).isTrue();
    assertThat(story.status().describe(node)).isEqualTo("catching up: loading its checkpoint");
  }

  private static Story storyWithDisks(int nodes) {
    Story story = new Story(nodes, LARGE_FILES);
    for (int node = 0; node < nodes; node++) {
      story.cluster.disks[node].setSyncTime(story.cluster.simulation, SYNC);
    }
    return story;
  }

  private void writeInTurn(Client client) {
    Mutation set = new Mutation.Set(Story.key(written++), new byte[1]);
    client.store().commit(Transaction.blind(List.of(set)), _ -> writeInTurn(client));
  }

  private void count(String what) {
    counts.merge(what, 1, Integer::sum);
  }

  private void keepWriting(Story story, Client client) {
    client
        .loop()
        .schedule(
            Duration.ofNanos(story.cluster.simulation.random().nextLong(500_000, 1_500_000)),
            () -> {
              List<Mutation> sets =
                  List.of(
                      new Mutation.Set(Story.key(written++), new byte[1]),
                      new Mutation.Set(Story.key(written++), new byte[1]));
              client
                  .store()
                  .commit(
                      Transaction.blind(sets),
                      outcome -> assertThat(outcome).isInstanceOf(Outcome.Committed.class));
              keepWriting(story, client);
            });
  }
}
