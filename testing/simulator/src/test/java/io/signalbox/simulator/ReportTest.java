package io.signalbox.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import picocli.CommandLine;

/** What the simulator prints. That it can fail at all is shown by SeamDefectsTest. */
@Isolated("The command sets up the logging, which another thread may still be starting")
class ReportTest {
  @Test
  void aFailureShowsItsSeedItsPromiseAndWhatItsClientSaw() {
    Result run = Run.of(3);
    var failure = new Result.Failure("fresh", Long.MAX_VALUE, "client 2 was wronged");
    String text =
        new Result(3, "", run.shape(), List.of(failure), run.counters(), run.trace()).explanation();

    assertThat(text)
        .startsWith("seed 3 BROKE fresh")
        .contains("client 2 was wronged", "client 2, connection", "close: ok at zxid")
        .doesNotContain("client 1, connection")
        .endsWith("bin/signalbox simulate --trace --seed 3");
  }

  @Test
  void aRangeOfSeedsEndsWithItsCountersAndItsResult() {
    StringWriter out = new StringWriter();
    CommandLine command = new CommandLine(new SimulateCommand()).setOut(new PrintWriter(out));

    assertThat(command.execute("--seed", "1..3", "--threads", "2")).isZero();
    assertThat(out.toString()).contains("promise: durable", "3 of 3 seeds passed");
  }
}
