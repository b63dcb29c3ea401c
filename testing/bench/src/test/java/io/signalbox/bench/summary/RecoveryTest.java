package io.signalbox.bench.summary;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.Gson;
import io.signalbox.bench.report.Latency;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runs here offer 700 writes a second to a peak of 1,000. Second N ends at time N. */
class RecoveryTest {
  @TempDir private Path folder;
  private final List<Object> timeline = new ArrayList<>();

  @Test
  void aBacklogIsCountedFromTheFaultAndTheTimeFromEachStep() throws IOException {
    pass(10, 700, 10, Map.of());
    pass(3, 0, 0, Map.of());
    pass(7, 1000, 2000, Map.of());
    pass(5, 700, 19, Map.of());

    assertThat(recovery(0, "10.1 frozen\n\n13.5 woken\r\n"))
        .contains("frozen - 7.0 3 failed 0.0 0 0", "woken 6.5 7.0 7 2,000.0 0.0 0 0");
  }

  @Test
  void aLullIsNoRecoveryAndARelapseIsCountedApart() throws IOException {
    pass(11, 700, 10, Map.of());
    pass(1, 700, 20, Map.of());
    pass(2, 700, 10, Map.of());
    pass(1, 700, 50, Map.of());
    pass(3, 700, 10, Map.of());
    pass(1, 700, 90, Map.of());

    assertThat(recovery(0, "10.1 killed")).contains("killed 4.9 0.0 3 90.0 0.0 0 0");
  }

  @Test
  void onlyConnectionsToUnharmedServersCount() throws IOException {
    pass(10, 700, 10, Map.of());
    pass(
        1,
        700,
        10,
        Map.of("connections lost", 50, "connections lost to a:1", 47, "sessions expired", 2));

    assertThat(recovery(0, "10.1 killed: a:1, b:1")).contains("killed 0.0 0.0 0 10.0 0.0 2 3");
  }

  @Test
  void aMarkWithoutATimeIsNamed() throws IOException {
    pass(10, 700, 10, Map.of());

    assertThat(recovery(2, "12:00:03 killed").getFirst()).endsWith("not: 12:00:03 killed");
  }

  private void pass(int seconds, int writes, double p99Ms, Map<String, Integer> more) {
    Map<String, Integer> counts = new HashMap<>(more);
    counts.put("writes acknowledged", writes);
    var latencies = Map.of("write", new Latency(writes, 0, 0, p99Ms, 0, 0));
    for (int second = 0; second < seconds; second++) {
      long end = 1000L * (timeline.size() + 1);
      timeline.add(
          Map.of("endMillis", end, "seconds", 1, "counts", counts, "latencies", latencies));
    }
  }

  private List<String> recovery(int status, String marks) throws IOException {
    var stage = Map.of("offeredPerSecond", 700, "peakPerSecond", 1000, "timeline", timeline);
    var run = Map.of("workload", "fleet", "wrongAnswers", 0, "stages", List.of(stage));
    return SummaryTest.summary(
        status,
        "recovery",
        Files.writeString(folder.resolve("run.json"), new Gson().toJson(run)).toString(),
        Files.writeString(folder.resolve("marks"), marks).toString());
  }
}
