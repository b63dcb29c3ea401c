package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.Transaction;
import io.signalbox.store.protocol.StoreTuning;
import io.signalbox.storechecker.Client;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Where a client sends its calls, which the contract leaves open. */
class ClientTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, StoreTuning.DEFAULT);
  private int answers;

  /** The node goes on sending news, so its link is kept for three seconds. */
  @Test
  void aReadThatOneNodeNeverGetsGoesToAnotherThatWasNotReadyAtFirst() {
    Story story = new Story(3, Story.NO_CHECKPOINTS);
    SimulatedCluster cluster = story.cluster;
    story.write(1);
    long version = story.tryFreshVersion().orElseThrow();
    story.letPass(100);
    List.of(1, 2).forEach(node -> cluster.process(node).pause());
    story.letPass(500);
    cluster.network.cutOneWay("client-1", SimulatedCluster.host(0));
    cluster.simulation.after(Duration.ofMillis(200), cluster.process(1)::resume);

    Duration took = story.time(() -> story.readAll(version));

    assertThat(took).isBetween(Duration.ofMillis(200), Duration.ofMillis(500));
  }

  @Test
  void loopsThatShareAClientHaveOneLinkToEachNode() {
    cluster.sharingLinks();
    for (int loop = 0; loop < 4; loop++) {
      freshVersion(cluster.connect());
    }
    assertThat(cluster.network.linksOf("clients")).hasSize(3);
  }

  @Test
  void aStalledReplicaHoldsUpNoReadForLong() {
    cluster.network.setDelay(Duration.ofNanos(100_000), Duration.ofNanos(200_000));
    Client client = cluster.connect();
    cluster.simulation.runFor(Duration.ofSeconds(2));
    long version = freshVersion(client);
    cluster.simulation.runFor(Duration.ofMillis(100));
    cluster.process(2).pause();
    List<Query> query = List.of(new Query.Get(new Key(new byte[] {'k'})));
    for (int read = 0; read < 60; read++) {
      client.loop().execute(() -> client.store().read(version, query, _ -> answers++));
      cluster.simulation.runFor(Duration.ofMillis(4));
    }
    assertThat(answers).isEqualTo(60);
  }

  @Test
  void twoWavesOfCommitsToSeveralReplicaSetsAllCommit() {
    Story story = new Story(6, StoreTuning.DEFAULT);
    story.write(1);
    story.letPass(100);
    Client client = story.client;
    for (int wave = 0; wave < 2; wave++) {
      for (int i = 0; i < 1000; i++) {
        Transaction clear = Transaction.blind(List.of(new Mutation.Clear(Story.key(i))));
        Consumer<Outcome> count =
            outcome -> answers += outcome instanceof Outcome.Committed ? 1 : 0;
        client.loop().execute(() -> client.store().commit(clear, count));
      }
      story.cluster.simulation.runFor(Duration.ofNanos(100_000));
    }
    story.letPass(200);
    assertThat(answers).isEqualTo(2000);
  }

  private long freshVersion(Client client) {
    CompletableFuture<OptionalLong> version = new CompletableFuture<>();
    client.loop().execute(() -> client.store().freshVersion(version::complete));
    cluster.runUntil(version, Duration.ofSeconds(10));
    return version.getNow(OptionalLong.empty()).orElseThrow();
  }
}
