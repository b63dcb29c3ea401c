package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.contract.Loss;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.contract.Transaction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that may have given commits up says so, before anything can be read from it. */
class LossSignTest {
  private final Story story = new Story(3, Story.NO_CHECKPOINTS);
  private final SimulatedCluster cluster = story.cluster;

  /** One that was only cut off is never forced itself, and yet becomes the leader. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstVersionAfterAForceShowsWhatWasKept(boolean survivorRestarts) {
    long kept = loseTwoDisksBesideALaggard(survivorRestarts);
    story.endClient();
    story.client = cluster.connect();

    story.storeOperator().forceRejoin(_ -> {});

    assertThat(losses()).singleElement().matches(loss -> loss.keptVersion() >= kept);
  }

  @Test
  void aClientThatHasSeenWhatWasLostEnds() {
    loseTwoDisksBesideALaggard(true);

    story.storeOperator().forceRejoin(_ -> {});

    assertThatThrownBy(story::tryFreshVersion).hasMessage(Loss.OUTLIVED);
  }

  @Test
  void writesThatReplicasDoWithoutCountAsLostThoughTheOrderLogIsWhole() {
    story.write(1);
    long written = story.tryFreshVersion().orElseThrow();
    story.write(30);
    cluster.crash();
    for (int node = 0; node < 3; node++) {
      var disk = cluster.disks[node];
      disk.list().stream().filter(name -> name.startsWith("sections")).forEach(disk::delete);
    }
    cluster.restart();
    story.letPass(5000);

    story.forceRejoin();
    story.awaitCaughtUp();

    assertThat(losses()).first().matches(loss -> loss.keptVersion() < written);
  }

  @Test
  void nothingThatWasDecidedBeforeTheSignCommitsAfterIt() {
    loseTwoDisksBesideALaggard(true);
    story.endClient();
    story.client = cluster.connect();
    story.storeOperator().forceRejoin(_ -> {});
    long kept = losses().getFirst().keptVersion();

    List<Mutation> clear = List.of(new Mutation.Clear(Story.key(0)));
    assertThat(story.commit(new Transaction(kept, List.of(Story.key(1)), List.of(), clear, 1)))
        .isEqualTo(Outcome.Aborted.TOO_OLD);
  }

  @Test
  void aForceThatWasNotNeededIsNoLoss() {
    story.write(5);
    cluster.losePower(2);
    story.awaitTheirLoss();
    story.forceRejoin();
    story.letPass(5000);
    cluster.crash();
    cluster.restart();
    story.awaitCaughtUp();

    assertThat(losses()).isEmpty();
  }

  /** Gives a version that node 2 has. */
  private long loseTwoDisksBesideALaggard(boolean itRestarts) {
    story.write(10);
    long kept = story.tryFreshVersion().orElseThrow();
    story.letPass(500);
    cluster.cut(2);
    story.letPass(30_000);
    story.write(10);
    for (int node = 0; node < 2; node++) {
      cluster.losePower(node);
      cluster.wipe(node);
      cluster.start(node);
    }
    if (itRestarts) {
      cluster.losePower(2);
      cluster.start(2);
    }
    cluster.network.healAll();
    story.letPass(3000);
    return kept;
  }

  private List<Loss> losses() {
    long version = story.tryFreshVersion().orElseThrow();
    List<Query> scan = List.of(new Query.Scan(Loss.KEYS, 100));
    ReadResult result = story.call((store, done) -> store.read(version, scan, done));
    return ((ReadResult.Found) result)
        .pages().getFirst().rows().stream()
            .flatMap(row -> Loss.namedBy(row.key()).stream())
            .toList();
  }
}
