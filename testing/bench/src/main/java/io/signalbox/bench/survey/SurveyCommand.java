package io.signalbox.bench.survey;

import io.signalbox.bench.run.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Times one row after another, each with new sessions and under a new znode. */
@Command(name = "survey", description = "Times rows such as get:12:100, or groups of rows.")
public final class SurveyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--connect", split = ",", required = true)
  private List<String> servers = new ArrayList<>();

  @Option(names = "--server-pid")
  private List<Long> serverPids = new ArrayList<>();

  @Option(names = "--store-pid")
  private List<Long> storePids = new ArrayList<>();

  @Option(names = "--warmup-seconds", description = "For each row. The default is 1.")
  private double warmupSeconds = 1;

  @Option(names = "--seconds", description = "For each row. The default is 2.")
  private double seconds = 2;

  /** Null for none. */
  @Option(names = "--output")
  private Path output;

  @Parameters(paramLabel = "ROW|GROUP", arity = "1..*")
  private List<String> words = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  static CommandLine commandLine() {
    List<String> footer = new ArrayList<>(List.of("", "In each workload, a client..."));
    for (Kind kind : Kind.values()) {
      footer.add("  %-34s %s".formatted(kind.form(), kind.purpose()));
    }
    footer.addAll(List.of("", "The groups:"));
    footer.addAll(Row.groups());
    CommandLine line = new CommandLine(new SurveyCommand()).setUsageHelpWidth(130);
    line.getCommandSpec().usageMessage().footer(footer.toArray(String[]::new));
    return line;
  }

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    List<Figures> results = new ArrayList<>();
    for (Row row : rows()) {
      Figures figures = measure(row);
      if (row.kind() != Kind.WARM || !figures.isSound()) {
        results.add(figures);
        out.println(figures.line());
        out.flush();
      }
      if (output != null) {
        Figures.write(results, output);
      }
    }
    if (results.stream().anyMatch(figures -> figures.wrong() > 0)) {
      return Workload.WRONG_ANSWER_STATUS;
    }
    return results.stream().allMatch(Figures::isSound) ? 0 : Workload.UNFINISHED_STATUS;
  }

  private List<Row> rows() {
    try {
      return words.stream().flatMap(word -> Row.named(word).stream()).toList();
    } catch (IllegalArgumentException wrong) {
      throw new ParameterException(spec.commandLine(), wrong.getMessage(), wrong);
    }
  }

  private Figures measure(Row row) {
    Crew crew = new Crew(servers);
    try (crew) {
      crew.open(row.clients());
      Load load = row.kind().prepare(crew, row.size(0), row.size(1));
      if (row.kind() == Kind.WARM) {
        return time(row, crew, load, row.size(0));
      }
      time(row, crew, load, warmupSeconds);
      return time(row, crew, load, seconds);
    } catch (Exception failure) {
      Throwable cause = failure instanceof ExecutionException ? failure.getCause() : failure;
      return new Figures(row.toString(), 0, 0, 0, 0, 0, crew.wrongAnswers(), String.valueOf(cause));
    }
  }

  private Figures time(Row row, Crew crew, Load load, double spanSeconds) throws Exception {
    LongAdder operations = new LongAdder();
    Histogram nanos = new ConcurrentHistogram(3);
    Load.Answers answers =
        (count, dueNanos) -> {
          operations.add(count);
          nanos.recordValue(System.nanoTime() - dueNanos);
        };
    NodeCpu serversBefore = NodeCpu.of(serverPids);
    NodeCpu storesBefore = NodeCpu.of(storePids);
    long beganNanos = System.nanoTime();
    crew.each(client -> load.drive(client, beganNanos + (long) (spanSeconds * 1e9), answers));
    double tookSeconds = (System.nanoTime() - beganNanos) / 1e9;
    double count = (double) Math.max(1, operations.sum());
    return new Figures(
        row.toString(),
        operations.doubleValue() / tookSeconds,
        nanos.getValueAtPercentile(50) / 1e6,
        nanos.getValueAtPercentile(99) / 1e6,
        NodeCpu.of(serverPids).microsSince(serversBefore) / count,
        NodeCpu.of(storePids).microsSince(storesBefore) / count,
        crew.wrongAnswers(),
        "");
  }
}
