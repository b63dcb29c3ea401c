package io.signalbox.store.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CadenceTest {
  private final Cadence cadence = new Cadence(6);

  @Test
  void aLoneClientNeverWaitsHoweverSlowTheStore() {
    judge(100, Duration.ofMillis(60));
    cadence.onAppended(1);
    assertThat(cadence.leastNanos(true, false)).isZero();
  }

  @Test
  void aCrowdWaitsAThirdOfWhatItsVerdictsTakeUnlessItsBatchIsFull() {
    judge(100, Duration.ofMillis(60));
    cadence.onAppended(1000);
    assertThat(Duration.ofNanos(cadence.leastNanos(true, false)))
        .isBetween(Duration.ofMillis(19), Duration.ofMillis(20));
    assertThat(cadence.leastNanos(true, true)).isZero();
  }

  @Test
  void aStallIsSoonForgotten() {
    judge(8, Duration.ofHours(1));
    judge(30, Duration.ofMillis(1));
    cadence.onAppended(1000);
    assertThat(Duration.ofNanos(cadence.leastNanos(true, false))).isEqualTo(Duration.ofMillis(1));
  }

  private void judge(int batches, Duration took) {
    for (int i = 0; i < batches; i++) {
      cadence.onJudged(took.toNanos());
    }
  }
}
