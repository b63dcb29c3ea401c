package io.signalbox.bench.summary;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.bench.BenchCommand;
import io.signalbox.bench.report.Report;
import io.signalbox.bench.report.Stage;
import io.signalbox.bench.report.Tally;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SummaryTest {
  @TempDir private Path folder;

  @Test
  void oneSearchHasARowForEachRateAndEndsWithTheHighest() throws IOException {
    assertThat(summary(0, "summary", search(2000, 50)))
        .endsWith(
            "1000/s - - - - - - - 50.0 - - 4.0 - - - - - - - - -",
            "2000/s - - - - - - - 25.0 - - 4.0 - - - - - - - - -",
            "wrong answers: 0",
            "highest rate: 2000 writes/s");
  }

  @Test
  void sidesAreComparedAtTheirCommonRateAndAtTheirOwnHighest() throws IOException {
    assertThat(
            summary(
                0,
                "summary",
                "old=" + search(2000, 200),
                "old=" + search(1500, 210),
                "old=" + search(2500, 900),
                "new=" + search(6000, 105)))
        .containsSubsequence(
            "1000/s",
            "serverMicrosPerWrite 200 / 210 / 900 105 0.50",
            "at each one's highest rate",
            "serverMicrosPerWrite 100 / 105 / 450 52.5 0.50",
            "highestPerSecond 2000 / 1500 / 2500 6000 3.00");
  }

  @Test
  void aFileThatNoRunWroteIsNamed() throws IOException {
    Path file = Files.writeString(folder.resolve("notes.txt"), "{ not json");

    assertThat(summary(2, "summary", file.toString()).getFirst())
        .endsWith("notes.txt is not the --output of a run");
  }

  /** A write takes that long at the first rate, and half of it at the highest. */
  private String search(int highest, long micros) throws IOException {
    Report report = new Report("fleet", Map.of());
    report.add(step(1000, micros * 1000));
    report.add(step(highest, micros * 500));
    report.add(new Stage("search").figure(Result.HIGHEST, highest));
    Path file = Files.createTempFile(folder, "run", ".json");
    return Files.writeString(file, report.json(new Tally(), false)).toString();
  }

  private static Stage step(int rate, long nanosPerWrite) {
    Stage stage = new Stage(rate + "/s").figure(Result.OFFERED, rate);
    stage.usage().addTime(1, rate);
    stage.usage().add("server", rate * nanosPerWrite, rate * 4000L);
    return stage;
  }

  static List<String> summary(int status, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter out = new PrintWriter(output);
    assertThat(new CommandLine(new BenchCommand()).setOut(out).setErr(out).execute(arguments))
        .isEqualTo(status);
    return output.toString().lines().map(line -> line.strip().replaceAll(" +", " ")).toList();
  }
}
