package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Mutation;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.SlowSender;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy leaves a narrow link's queue short, and is no slower for that on a wide one. */
class PacedCopyTest {
  private static final int DATA_BYTES = 6_000_000;
  private static final int PIECE_BYTES = 256 << 10;

  private final Story story =
      new Story(
          3,
          new StoreTuning(3, 1 << 10, 64 << 10, 128 << 10, 0, 64 << 10, PIECE_BYTES, 1L << 40, 0));
  private final int empty = (story.leader() + 1) % 3;

  /** A row is never cut, and one of 90 kB takes 300 ms. */
  @ParameterizedTest
  @CsvSource({"2000, 200", "90000, 400"})
  void nothingWaitsLongBehindIt(int valueBytes, int mostMillis) {
    int bytesPerSecond = 300_000;
    fillAndWipe(valueBytes);
    story.cluster.bottleneck().narrow(empty, bytesPerSecond);
    story.cluster.start(empty);
    story.letPass((int) (3000L * DATA_BYTES / bytesPerSecond));

    assertThat(story.status().describe(empty)).isEqualTo("serving");
    assertThat(story.cluster.bottleneck().longestWait()).isLessThan(Duration.ofMillis(mostMillis));
    assertThat(story.cluster.bottleneck().carriedBytes()).isLessThan(DATA_BYTES * 5L / 4);
  }

  @Test
  void aDistantPeerGetsWholePieces() {
    fillAndWipe(2000);
    story.cluster.network.setSlowSender(
        SimulatedCluster.host(empty), new SlowSender(Duration.ofMillis(130), 0));
    int[] largest = {0};
    story.cluster.onSent(
        frame -> {
          if (Message.CODEC.decode(frame) instanceof Message.Piece) {
            largest[0] = Math.max(largest[0], frame.remaining());
          }
        });
    story.cluster.start(empty);
    story.letPass(15_000);

    assertThat(story.status().describe(empty)).isEqualTo("serving");
    assertThat(largest[0]).isGreaterThan(PIECE_BYTES);
  }

  /** Its peers have trimmed their logs, so it must copy. */
  private void fillAndWipe(int valueBytes) {
    int keys = DATA_BYTES / valueBytes;
    for (int i = 0; i < 2 * keys; i++) {
      var set = new Mutation.Set(Story.key(i % keys), new byte[valueBytes]);
      story.commit(Transaction.blind(List.of(set)));
    }
    story.letPass(10_000);
    story.cluster.losePower(empty);
    story.cluster.wipe(empty);
  }
}
