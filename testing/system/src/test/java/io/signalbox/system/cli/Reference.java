package io.signalbox.system.cli;

import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes docs/reference/metrics.md, from what real nodes answer to a scrape. */
final class Reference {
  static final String COMMAND =
      "bin/test -pl testing/system -am -Dtest='MetricsTest#theReference*' -Dreference.rewrite";

  private static final Pattern METRIC =
      Pattern.compile("(?m)^# HELP (\\w+) ?(.*)\\n# TYPE \\w+ (\\w+)\\n\\w+(\\{.*})?");
  private static final Pattern LABEL = Pattern.compile("[{,](\\w+)=\"");

  private static final String PAGE =
      """
      # Metrics

      <!-- A test writes this page: %s -->

      Metrics without the prefix `signalbox_` have ZooKeeper's names and meanings. Every node also has
      [Micrometer's JVM metrics](https://docs.micrometer.io/micrometer/reference/reference/jvm.html).
      A name that ends in `_total` is a counter, and the others are gauges unless they are marked.
      [Monitoring](../operate/monitoring.md) says which to watch.

      ## A server's metrics

      %s
      ## A store node's metrics

      %s\
      """;

  private Reference() {}

  static String of(String serverScrape, String storeScrape) {
    return PAGE.formatted(COMMAND, metrics(serverScrape), metrics(storeScrape));
  }

  /** Micrometer puts a gauge of the maximum beside each timer and summary. */
  private static String metrics(String scrape) {
    return METRIC
        .matcher(scrape)
        .results()
        .filter(it -> !it.group(1).matches("(jvm|process|system)_.*|signalbox_.*_max"))
        .map(
            it ->
                "- `%s%s`%s: %s\n"
                    .formatted(it.group(1), labels(it), type(it), sentence(it.group(2))))
        .sorted()
        .collect(Collectors.joining());
  }

  private static String labels(MatchResult metric) {
    String names =
        LABEL
            .matcher(metric.group(4) == null ? "" : metric.group(4))
            .results()
            .map(label -> label.group(1))
            .filter(name -> !name.equals("le"))
            .collect(Collectors.joining(","));
    return names.isEmpty() ? "" : "{" + names + "}";
  }

  private static String type(MatchResult metric) {
    String usual = metric.group(1).endsWith("_total") ? "counter" : "gauge";
    return metric.group(3).equals(usual) ? "" : " (" + metric.group(3) + ")";
  }

  private static String sentence(String help) {
    if (help.isBlank()) {
      throw new IllegalStateException("a metric has no description");
    }
    return help.endsWith(".") ? help : help + ".";
  }
}
