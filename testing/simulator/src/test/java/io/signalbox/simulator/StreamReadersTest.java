package io.signalbox.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby and an archive end with the store's tree, whatever has befallen them and it. */
class StreamReadersTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void allThreeTreesAreTheSame(long seed) {
    Result result = Run.of(seed, false, false, true);

    assertThat(result.passed()).as(result::explanation).isTrue();
    assertThat(result.counters().get("readers: nodes compared")).isGreaterThan(4);
  }

  @Test
  void theirThreadsLeaveARunAFunctionOfItsSeed() {
    assertThat(Run.of(1, false, false, true).counters())
        .isEqualTo(Run.of(1, false, false, true).counters());
  }
}
