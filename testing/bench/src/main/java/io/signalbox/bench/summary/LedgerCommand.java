package io.signalbox.bench.summary;

import static java.util.stream.Collectors.joining;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code signalbox bench ledger}. The run gives the totals, and the profiles divide them. */
@Command(
    name = "ledger",
    description = "Prints where a write's CPU and bytes go, from the nodes' profiles of a run.")
public final class LedgerCommand implements Callable<Integer> {
  private static final int CLASSES_SHOWN = 8;

  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "RESULT",
      converter = Result.Reader.class,
      description = "The --output of a run that had --node.")
  private Result result;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "PROFILE",
      description = "async-profiler's JFR files. A store node's has a name that begins with store.")
  private List<Path> recordings;

  /** A total for a write, and the weights by which it is divided. */
  private record Column(String heading, double total, Map<String, Long> weights) {
    String share(String name) {
      double all = Math.max(1, weights.values().stream().mapToLong(Long::longValue).sum());
      return format(total * weights.getOrDefault(name, 0L) / all);
    }

    Stream<String> heaviestFirst() {
      return weights.entrySet().stream()
          .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
          .map(Map.Entry::getKey);
    }
  }

  @Override
  public Integer call() throws IOException {
    for (String role : List.of("server", "store")) {
      List<JsonObject> stages =
          result.highestStage().map(List::of).orElse(result.stages()).stream()
              .filter(stage -> stage.has(role + "MicrosPerWrite"))
              .toList();
      if (!stages.isEmpty()) {
        print(role, stages, spec.commandLine().getOut());
      }
    }
    return 0;
  }

  /** The CPU is shown for each stage, and the bytes for the last. */
  private void print(String role, List<JsonObject> stages, PrintWriter out) throws IOException {
    List<Column> columns = new ArrayList<>();
    Profile last = null;
    for (JsonObject stage : stages) {
      last = profileOf(role, stage);
      double micros = stage.get(role + "MicrosPerWrite").getAsDouble();
      columns.add(new Column(Result.nameOf(stage), micros, last.samplesByCategory));
    }
    double kilobytes = stages.getLast().get(role + "KilobytesPerWrite").getAsDouble();
    columns.add(new Column("kB", kilobytes, last.bytesByCategory));
    Set<String> categories = new LinkedHashSet<>();
    columns.forEach(column -> column.heaviestFirst().forEach(categories::add));

    Table table = new Table();
    table.add(role + ", us a write", columns.stream().map(Column::heading).toList());
    for (String category : categories) {
      table.add(" " + category, columns.stream().map(column -> column.share(category)).toList());
    }
    table.add(" all", columns.stream().map(column -> format(column.total)).toList());
    table.print(out);
    Column classes = new Column("kB", kilobytes, last.bytesByClass);
    out.println(
        classes
            .heaviestFirst()
            .limit(CLASSES_SHOWN)
            .map(name -> name + " " + classes.share(name))
            .collect(joining(", ", " kB by class: ", "")));
    out.flush();
  }

  private Profile profileOf(String role, JsonObject stage) throws IOException {
    JsonObject measured = stage.getAsJsonObject("measured");
    Profile profile =
        new Profile(
            role, measured.get("fromMillis").getAsLong(), measured.get("toMillis").getAsLong());
    for (Path recording : recordings) {
      if (recording.getFileName().toString().startsWith("store") == role.equals("store")) {
        profile.add(recording);
      }
    }
    return profile;
  }

  private static String format(double number) {
    return String.format(Locale.ROOT, "%.1f", number);
  }
}
