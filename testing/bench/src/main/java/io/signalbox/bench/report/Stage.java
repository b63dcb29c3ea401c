package io.signalbox.bench.report;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One measured part of a run, such as one offered rate: its headline figures and all it saw. */
public final class Stage {
  final String name;
  private final Map<String, Object> figures = new LinkedHashMap<>();
  final List<Map<String, Object>> timeline = new ArrayList<>();
  private final Tally tally = new Tally();
  private final Usage usage = new Usage();
  private Tally lastSecond = new Tally();

  public Stage(String name) {
    this.name = name;
  }

  public String name() {
    return name;
  }

  public Tally tally() {
    return tally;
  }

  public Usage usage() {
    return usage;
  }

  /** The results that were named, and then what they cost. */
  Map<String, Object> figures() {
    Map<String, Object> all = new LinkedHashMap<>(figures);
    all.putAll(usage.figures());
    return all;
  }

  /** Adds about a second's worth to the tally, and a point to the timeline. */
  public void addSecond(Tally second, double seconds) {
    timeline.add(
        Map.of(
            "endMillis",
            System.currentTimeMillis(),
            "seconds",
            seconds,
            "counts",
            second.totals(),
            "latencies",
            second.latencies()));
    tally.add(second);
    lastSecond = second;
  }

  public Tally lastSecond() {
    return lastSecond;
  }

  /** Adds a later stage's tally and timeline to this one's. */
  public void append(Stage later) {
    timeline.addAll(later.timeline);
    tally.add(later.tally);
    usage.add(later.usage);
  }

  /** Names a result. The name ends in its unit, and one that ends in "Ms" is a latency. */
  public Stage figure(String figure, Object value) {
    figures.put(figure, value);
    return this;
  }
}
