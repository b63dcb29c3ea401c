package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskShareTest {
  /** Thousands of small calls weigh too little to count as a flood, and take long to read. */
  @ParameterizedTest
  @CsvSource({"1, false, 0", "20, false, 40", "200, false, 60", "1, true, 2", "400, true, 500"})
  void tasksGetTimeInProportionToWhatTheSocketsTook(long took, boolean isFlooded, long millis) {
    assertThat(TaskShare.nanosAfter(took * 1_000_000, isFlooded)).isEqualTo(millis * 1_000_000);
  }
}
