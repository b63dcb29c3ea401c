package io.signalbox.bench.summary;

import io.signalbox.bench.client.Session;
import io.signalbox.bench.fleet.FleetCommand;
import io.signalbox.bench.report.Calm;
import io.signalbox.bench.report.Latency;
import io.signalbox.bench.run.Meter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code signalbox bench recovery}. testing/bench/README.md explains its columns. */
@Command(name = "recovery", description = "Prints what each fault cost a run of 'fleet --of-peak'.")
public final class RecoveryCommand implements Runnable {
  private static final Pattern MARK = Pattern.compile("\\s*(\\d+(?:\\.\\d+)?)\\s(.+?)(?:: +(.*))?");

  /** One good second may be a lull. */
  private static final int CALM_SECONDS = 3;

  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "RESULT",
      converter = Result.Reader.class,
      description = "The file that the run's --output wrote.")
  private Result result;

  @Parameters(
      index = "1..*",
      paramLabel = "MARKS",
      description =
          "Files with a line for each step of a fault: its time in seconds since 1970, its name,"
              + " and after a colon the servers that it harms, as --connect names them.")
  private List<Path> files = List.of();

  private record Mark(double time, String name, List<String> harmed) {}

  @Override
  public void run() {
    var stages = result.stages().stream().filter(stage -> stage.has(FleetCommand.PEAK)).toList();
    List<Second> seconds = stages.stream().flatMap(Second::allOf).toList();
    require(!seconds.isEmpty(), "That run had no --of-peak");
    List<Mark> marks = marks(seconds);
    List<Second> usual = between(seconds, 0, marks.getFirst().time);
    require(!usual.isEmpty(), "The first mark is from before the steady load's first second ended");

    Calm calm = Calm.of(usual.stream().map(Second::p99Ms).toList());
    int peak = stages.getFirst().get(FleetCommand.PEAK).getAsInt();
    double spare =
        peak - sum(usual, it -> it.count(Meter.ACKNOWLEDGED)) / sum(usual, Second::length);
    // A job may end without all of its writes, as when a contender gives up.
    double made = sum(usual, Second::writesEnded) / sum(usual, Second::writesDue);

    Table table = new Table();
    table.add("", List.of("back s", "sum s", "bad s", "worst ms", "away s", "expired", "cut off"));
    double backlog = 0;
    for (int index = 0; index + 1 < marks.size(); index++) {
      Mark mark = marks.get(index);
      List<Second> after = between(seconds, mark.time, marks.get(index + 1).time);
      double most = backlog;
      for (Second second : after) {
        backlog += made * second.writesDue() - second.writesEnded();
        backlog = calm.holdsAt(second.p99Ms()) ? 0 : Math.max(0, backlog);
        most = Math.max(most, backlog);
      }
      table.add(
          mark.name,
          List.of(
              timeBack(mark, after, calm),
              format("%.1f", most / spare),
              format("%.0f", sum(after, it -> calm.holdsAt(it.p99Ms()) ? 0 : 1)),
              Latency.format(most(after, Second::p99Ms)),
              format("%.1f", most(after, it -> it.latency(Session.AWAY).maxMs()) / 1000),
              format("%.0f", sum(after, it -> it.count(Session.EXPIRED))),
              format("%.0f", sum(after, it -> cutOff(it, mark)))));
    }
    PrintWriter out = spec.commandLine().getOut();
    table.print(out);
    out.printf(
        "peak %d/s, offered %d/s, usual p99 %s ms, wrong answers: %d%n",
        peak, usual.getFirst().offered(), Latency.format(calm.usualP99Ms()), result.wrongAnswers());
    out.flush();
  }

  /** Until the first of several calm seconds. A fault takes up to a second to show. */
  private static String timeBack(Mark mark, List<Second> after, Calm calm) {
    double back = mark.time;
    int calmSeconds = 0;
    for (int index = 0; index < after.size() && calmSeconds < CALM_SECONDS; index++) {
      if (calm.holdsAt(after.get(index).p99Ms())) {
        calmSeconds++;
      } else {
        calmSeconds = 0;
        back = after.get(index).end();
      }
    }
    return calmSeconds == 0 ? "-" : format("%.1f", back - mark.time);
  }

  private static long cutOff(Second second, Mark mark) {
    return second.count(Session.DISCONNECTED)
        - mark.harmed.stream().map(Session::disconnectedFrom).mapToLong(second::count).sum();
  }

  /** Those of the files, one for each change of the rate, and one for the end. */
  private List<Mark> marks(List<Second> seconds) {
    List<Mark> marks = new ArrayList<>();
    files.forEach(file -> marks.addAll(read(file)));
    for (int index = 1; index < seconds.size(); index++) {
      Second before = seconds.get(index - 1);
      int offered = seconds.get(index).offered();
      if (offered != before.offered()) {
        marks.add(
            new Mark(before.end(), offered > before.offered() ? "surge" : "  over", List.of()));
      }
    }
    marks.add(new Mark(Double.POSITIVE_INFINITY, "end", List.of()));
    marks.sort(Comparator.comparingDouble(Mark::time));
    return marks;
  }

  private List<Mark> read(Path file) {
    try {
      return Files.readAllLines(file).stream()
          .filter(it -> !it.isBlank())
          .map(this::parse)
          .toList();
    } catch (IOException failure) {
      throw new ParameterException(spec.commandLine(), "Cannot read " + file + ": " + failure);
    }
  }

  private Mark parse(String line) {
    Matcher parts = MARK.matcher(line.stripTrailing());
    require(parts.matches(), "A mark is a time in seconds since 1970 and a name, not: " + line);
    List<String> harmed =
        parts.group(3) == null ? List.of() : List.of(parts.group(3).split("[ ,]+"));
    return new Mark(Double.parseDouble(parts.group(1)), parts.group(2), harmed);
  }

  private static List<Second> between(List<Second> seconds, double from, double to) {
    return seconds.stream().filter(it -> it.end() > from && it.end() <= to).toList();
  }

  private static double sum(List<Second> seconds, ToDoubleFunction<Second> value) {
    return seconds.stream().mapToDouble(value).sum();
  }

  private static double most(List<Second> seconds, ToDoubleFunction<Second> value) {
    return seconds.stream().mapToDouble(value).max().orElse(0);
  }

  private static String format(String pattern, double value) {
    return String.format(Locale.ROOT, pattern, value);
  }

  private void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), otherwise);
    }
  }
}
