package io.signalbox.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyPaceTest {
  private static final int MOST_BYTES = 512 << 10;

  private final CopyPace pace = new CopyPace(MOST_BYTES);

  /** The node that copies is often the one that is short of cores. */
  @ParameterizedTest
  @CsvSource({"0, 300", "200, 201", "100, 400"})
  void delaysThatNoSizeWouldCureLeaveThePiecesLarge(int leastMillis, int mostMillis) {
    SplittableRandom random = new SplittableRandom(1);
    meanOf(20, _ -> 1);

    assertThat(meanOf(500, _ -> random.nextInt(leastMillis, mostMillis)))
        .isGreaterThan(MOST_BYTES / 4);
  }

  @Test
  void aLinkThatTurnsNarrowGetsOneMoreLargePiece() {
    meanOf(20, _ -> 1);

    meanOf(1, bytes -> bytes / 300);

    assertThat(meanOf(500, bytes -> bytes / 300)).isBetween(15_000L, 35_000L);
  }

  @Test
  void aPeerThatTellsOfNoArrivalGetsWholePieces() {
    pace.onAsked();

    assertThat(pace.pieceBytes()).isEqualTo(MOST_BYTES);
  }

  private long meanOf(int pieces, IntToLongFunction millisForBytes) {
    long total = 0;
    for (int i = 0; i < pieces; i++) {
      int bytes = pace.pieceBytes();
      total += bytes;
      pace.onArrived(bytes, false, 0, 1_000_000 * millisForBytes.applyAsLong(bytes));
    }
    return total / pieces;
  }
}
