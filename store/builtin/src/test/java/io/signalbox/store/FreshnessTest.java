package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Transaction;
import io.signalbox.storechecker.Client;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A fresh read sends its queries with its poll, so they may reach a replica that has not applied
 * the last commit. Each node is a zone, and the reader is in that of a follower, the straggler.
 */
class FreshnessTest {
  private static final String WRITERS_HOST = "client-1";

  private final Story story = new Story(new Shape(3, 3, 3, 0), Story.NO_CHECKPOINTS);
  private final Client writer = story.client;
  private final int leader = story.leader();
  private final int straggler = (leader + 1) % 3;
  private Client reader;

  @BeforeEach
  void connectTheReaderAndWriteOnce() {
    // Clients are dealt out to the zones in turn, and the writer was the first.
    for (int number = 2; number <= 3 + straggler; number++) {
      reader = story.cluster.connect();
    }
    write(1);
    story.letPass(200);
    assertThat(readFresh()).isEqualTo(1);
  }

  @Test
  void aReplicaThatHasNotHeardOfTheCommitIsNotBelieved() {
    story.cluster.cut(straggler);
    write(2);

    assertThat(readFresh()).isEqualTo(2);
  }

  @Test
  void aReplicaThatHasTheEntryButNotItsCommitDoesNotCallTheKeyUnchanged() {
    story.cluster.network.cut(
        SimulatedCluster.host(straggler), SimulatedCluster.host((leader + 2) % 3));
    story.cluster.loops(straggler).get("store-sync-order").stall(Duration.ofMillis(100));
    write(2);

    assertThat(readFresh()).isEqualTo(2);
  }

  @Test
  void aReplicaThatLacksTheSectionDoesNotCallTheKeyUnchanged() {
    story.cluster.network.cut(WRITERS_HOST, SimulatedCluster.host(straggler));
    write(2);

    assertThat(readFresh()).isEqualTo(2);
  }

  /** The group's last change is never committed yet, and takes longer than a replica waits. */
  @ParameterizedTest
  @CsvSource({"120, 110, 130", "250, 233, 215", "500, 465, 430", "500, 70, 250", "2, 500, 480"})
  void aKeyThatIsSetAllTheTimeCanBeReadWhileTheDisksAreSlow(int first, int second, int third) {
    int[] syncMillis = {first, second, third};
    for (int node = 0; node < 3; node++) {
      story.cluster.disks[node].setSyncTime(
          story.cluster.simulation, Duration.ofMillis(syncMillis[node]));
    }
    int[] acknowledged = {1};
    writer.loop().execute(() -> keepSetting(2, acknowledged));
    story.letPass(2000);

    for (int i = 0; i < 20; i++) {
      int least = acknowledged[0];
      assertThat(story.time(() -> assertThat(readFresh()).isGreaterThanOrEqualTo(least)))
          .isLessThan(Duration.ofMillis(300));
      story.letPass(37);
    }
    assertThat(acknowledged[0]).isGreaterThan(10);
  }

  private void keepSetting(int value, int[] acknowledged) {
    Mutation set = new Mutation.Set(Story.key(0), new byte[] {(byte) value});
    writer
        .store()
        .commit(
            Transaction.blind(List.of(set)),
            outcome -> acknowledged[0] = outcome instanceof Outcome.Committed ? value : 1);
    writer.loop().schedule(Duration.ofMillis(80), () -> keepSetting(value + 1, acknowledged));
  }

  private void write(int value) {
    story.client = writer;
    Mutation set = new Mutation.Set(Story.key(0), new byte[] {(byte) value});
    assertThat(story.commit(Transaction.blind(List.of(set)))).isInstanceOf(Outcome.Committed.class);
  }

  private int readFresh() {
    story.client = reader;
    ReadResult result =
        story.call((store, done) -> store.readFresh(List.of(new Query.Get(Story.key(0))), done));
    return ((ReadResult.Found) result).pages().getFirst().value()[0];
  }
}
