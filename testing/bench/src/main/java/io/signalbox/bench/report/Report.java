package io.signalbox.bench.report;

import com.google.gson.Gson;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The results of a run: tables for people, then one line of JSON for programs. */
public final class Report {
  private final String workload;
  private final Map<String, ?> settings;
  private final List<Stage> stages = new ArrayList<>();

  public Report(String workload, Map<String, ?> settings) {
    this.workload = workload;
    this.settings = settings;
  }

  public void add(Stage stage) {
    stages.add(stage);
  }

  /**
   * Prints the tables and the JSON line.
   *
   * @param whole everything that the run saw, in its stages or between them
   */
  public void print(PrintWriter out, Tally whole) {
    stages.forEach(stage -> printDetails(out, stage));
    out.println();
    printFigures(out);
    out.printf(Locale.ROOT, "%nwrong answers: %,d%n", whole.wrongAnswers());
    whole.examples().forEach(example -> out.println("  " + example));
    out.println(json(whole, false));
    out.flush();
  }

  /** The results as one line of JSON, with or without each stage's second-by-second timeline. */
  public String json(Tally whole, boolean timelines) {
    List<Object> described = new ArrayList<>();
    for (Stage stage : stages) {
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put("name", stage.name);
      fields.putAll(stage.figures());
      fields.put("measured", stage.usage().span());
      fields.put("latencies", stage.tally().latencies());
      fields.put("counts", stage.tally().totals());
      if (timelines) {
        fields.put("timeline", stage.timeline);
      }
      described.add(fields);
    }
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("workload", workload);
    json.put("wrongAnswers", whole.wrongAnswers());
    json.put("examples", whole.examples());
    json.put("stages", described);
    json.put("counts", whole.totals());
    json.put("settings", settings);
    return new Gson().toJson(json);
  }

  private static void printDetails(PrintWriter out, Stage stage) {
    String row = "  %-28s %13s %9s %9s %9s %9s %9s%n";
    out.printf("%n%s%n", stage.name);
    out.printf(row, "latency, ms", "count", "p50", "p90", "p99", "p99.9", "max");
    for (var entry : stage.tally().latencies().entrySet()) {
      Latency latency = entry.getValue();
      out.printf(
          row,
          entry.getKey(),
          format("count", latency.count()),
          Latency.format(latency.p50Ms()),
          Latency.format(latency.p90Ms()),
          Latency.format(latency.p99Ms()),
          Latency.format(latency.p999Ms()),
          Latency.format(latency.maxMs()));
    }
    stage
        .tally()
        .totals()
        .forEach((name, total) -> out.printf("  %-28s %13s%n", name, format(name, total)));
  }

  /** One row for each figure and one column for each stage. */
  private void printFigures(PrintWriter out) {
    out.printf("%-30s", workload);
    stages.forEach(stage -> out.printf(" %13s", stage.name));
    out.println();
    for (String figure :
        stages.stream().flatMap(stage -> stage.figures().keySet().stream()).distinct().toList()) {
      out.printf("  %-28s", figure);
      stages.forEach(stage -> out.printf(" %13s", format(figure, stage.figures().get(figure))));
      out.println();
    }
  }

  private static String format(String name, Object value) {
    return switch (value) {
      case null -> "";
      case Double millis when name.endsWith("Ms") -> Latency.format(millis);
      case Double number -> String.format(Locale.ROOT, "%,.2f", number);
      case Number number -> String.format(Locale.ROOT, "%,d", number.longValue());
      default -> value.toString();
    };
  }
}
