package io.signalbox.server.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LatenciesTest {
  /** Requests wait side by side, so a busy server adds up centuries within a year. */
  @Test
  void theMeanSurvivesCenturiesOfWaiting() {
    long nanos = Duration.ofMillis(50).toNanos();
    Latencies latencies = new Latencies();
    latencies.record(nanos, 0);
    for (int doublings = 0; doublings < 38; doublings++) {
      latencies.add(new Latencies().add(latencies));
    }

    assertThat(latencies.meanNanos()).isEqualTo(nanos);
  }
}
