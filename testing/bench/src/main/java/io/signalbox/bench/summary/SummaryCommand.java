package io.signalbox.bench.summary;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import io.signalbox.bench.report.Host;
import io.signalbox.bench.report.Latency;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code signalbox bench summary}. */
@Command(
    name = "summary",
    description = "Prints one run's main figures, or those of several runs side by side.")
public final class SummaryCommand implements Runnable {
  /** A figure of the main job, under a heading of two lines. */
  private record Column(String figure, String group, String heading) {}

  private static final List<Column> FLEET =
      List.of(
          new Column("writesPerSecond", "a second", "writes"),
          new Column("readsPerSecond", "", "reads"),
          new Column("writeP50Ms", "p50", "write"),
          new Column("writeP99Ms", "p99", "write"),
          new Column("readP99Ms", "", "read"),
          new Column("writeToEventP99Ms", "", "event"),
          new Column("generatorLagP99Ms", "", "lag"),
          new Column("serverMicrosPerWrite", "us", "server"),
          new Column("storeMicrosPerWrite", "", "store"),
          new Column("generatorMicrosPerWrite", "", "gen"),
          new Column("serverKilobytesPerWrite", "kB", "server"),
          new Column("storeKilobytesPerWrite", "", "store"),
          new Column("generatorKilobytesPerWrite", "", "gen"),
          new Column("idleCores", "cores", "idle"),
          new Column("stolenCores", "", "stolen"),
          new Column("probeMicros", "us", "probe"),
          new Column("coreSlowdown", "", "slow"),
          new Column("coreSlowdownAtRest", "", "rest"),
          new Column("syncP50Ms", "ms", "sync"),
          new Column(Host.QUIET, "", "quiet"));

  @Spec private CommandSpec spec;

  @Parameters(
      arity = "1..*",
      paramLabel = "[LABEL=]RESULT",
      converter = Result.Reader.class,
      description = "A file that a run's --output wrote. Give repeats of a run the same label.")
  private List<Result> results;

  @Override
  public void run() {
    PrintWriter out = spec.commandLine().getOut();
    Result first = results.getFirst();
    if (results.size() > 1) {
      sideBySide().print(out);
    } else if (isFleet(first)) {
      steps(first).print(out);
    } else {
      stages(first).print(out);
    }
    out.println("wrong answers: " + results.stream().mapToLong(Result::wrongAnswers).sum());
    if (results.size() == 1) {
      first.json().getAsJsonArray("examples").asList().stream()
          .limit(3)
          .forEach(example -> out.println("  " + example.getAsString()));
      first.highestRate().ifPresent(rate -> out.println("highest rate: " + rate + " writes/s"));
    }
    out.flush();
  }

  /** A row for each rate. */
  private static Table steps(Result result) {
    Table table = new Table();
    table.add("", FLEET.stream().map(Column::group).toList());
    table.add("offered", FLEET.stream().map(Column::heading).toList());
    for (JsonObject stage : result.stages()) {
      table.add(
          Result.nameOf(stage),
          FLEET.stream().map(column -> format(column.figure, stage.get(column.figure))).toList());
    }
    return table;
  }

  /** A column for each stage. */
  private static Table stages(Result result) {
    Table table = new Table();
    table.add(result.workload(), result.stages().stream().map(Result::nameOf).toList());
    for (String figure : figuresOf(result.stages())) {
      table.add(
          "  " + figure,
          result.stages().stream().map(stage -> format(figure, stage.get(figure))).toList());
    }
    return table;
  }

  /** A column for each label, for the highest rate and for each stage that all runs have. */
  private Table sideBySide() {
    Map<String, List<Result>> sides =
        results.stream().collect(groupingBy(Result::label, LinkedHashMap::new, toList()));
    Table table = new Table();
    List<String> headings = new ArrayList<>(sides.keySet());
    if (sides.size() == 2) {
      headings.add("ratio of medians");
    }
    table.add(results.getFirst().workload(), headings);
    results.getFirst().stages().stream()
        .map(Result::nameOf)
        .distinct()
        .filter(name -> results.stream().allMatch(result -> result.stage(name).isPresent()))
        .forEach(name -> compareStage(table, name, sides, result -> result.stage(name)));
    if (results.stream().anyMatch(result -> result.highestRate().isPresent())) {
      compareStage(table, "at each one's highest rate", sides, Result::highestStage);
      compareFigure(
          table,
          Result.HIGHEST,
          sides,
          result -> result.highestRate().map(JsonPrimitive::new).orElse(null));
    }
    return table;
  }

  private void compareStage(
      Table table,
      String name,
      Map<String, List<Result>> sides,
      Function<Result, Optional<JsonObject>> stageOf) {
    table.add(name, List.of());
    List<String> present =
        figuresOf(results.stream().flatMap(result -> stageOf.apply(result).stream()).toList());
    List<String> figures =
        isFleet(results.getFirst())
            ? FLEET.stream().map(Column::figure).filter(present::contains).toList()
            : present;
    for (String figure : figures) {
      compareFigure(
          table,
          "  " + figure,
          sides,
          result -> stageOf.apply(result).map(stage -> stage.get(figure)).orElse(null));
    }
  }

  private static void compareFigure(
      Table table,
      String figure,
      Map<String, List<Result>> sides,
      Function<Result, JsonElement> valueOf) {
    List<String> cells = new ArrayList<>();
    List<Double> medians = new ArrayList<>();
    for (List<Result> repeats : sides.values()) {
      List<JsonElement> values = repeats.stream().map(valueOf).toList();
      cells.add(" " + values.stream().map(value -> format(figure, value)).collect(joining(" / ")));
      medians.add(median(values));
    }
    if (medians.size() == 2 && Double.isFinite(medians.get(1) / medians.get(0))) {
      cells.add(String.format(Locale.ROOT, "%.2f", medians.get(1) / medians.get(0)));
    }
    table.add(figure, cells);
  }

  /** Not a number, unless all of them are. */
  private static double median(List<JsonElement> values) {
    if (!values.stream().allMatch(SummaryCommand::isNumber)) {
      return Double.NaN;
    }
    double[] sorted = values.stream().mapToDouble(JsonElement::getAsDouble).sorted().toArray();
    return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }

  private static List<String> figuresOf(List<JsonObject> stages) {
    return stages.stream()
        .flatMap(stage -> stage.entrySet().stream())
        .filter(field -> field.getValue().isJsonPrimitive() && !field.getKey().equals("name"))
        .map(Map.Entry::getKey)
        .distinct()
        .toList();
  }

  private static boolean isFleet(Result result) {
    return result.workload().equals("fleet");
  }

  private static boolean isNumber(JsonElement value) {
    return value instanceof JsonPrimitive primitive && primitive.isNumber();
  }

  private static String format(String figure, JsonElement value) {
    if (!isNumber(value)) {
      return value == null ? "-" : value.getAsString();
    }
    double number = value.getAsDouble();
    if (figure.endsWith("Ms")) {
      return Latency.format(number);
    }
    boolean isWhole = number >= 100 || !value.getAsString().contains(".");
    return String.format(Locale.ROOT, isWhole ? "%.0f" : number < 2 ? "%.2f" : "%.1f", number);
  }
}
