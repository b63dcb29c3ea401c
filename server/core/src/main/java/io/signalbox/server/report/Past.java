package io.signalbox.server.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * A whole cluster's last day, of which every server has a copy. Both lists are oldest first
 * (journal/decisions/operations/a-day-in-the-console.md).
 */
public record Past(List<Point> points, List<Event> events) {
  public static final Past NONE = new Past(List.of(), List.of());

  private static final long MINUTE_MILLIS = 60_000;
  private static final long HOUR_MILLIS = 60 * MINUTE_MILLIS;
  private static final long DAY_MILLIS = 24 * HOUR_MILLIS;
  private static final int MAX_EVENTS = 1000;

  /** Requests a second and their latencies in milliseconds, in the span that ends at this time. */
  public record Point(
      long atMillis,
      float writes,
      float reads,
      float writeP50,
      float writeP99,
      float readP50,
      float readP99) {}

  /**
   * Something has come into another state. No text in it is a client's.
   *
   * @param tone good, warn, bad or plain
   * @param state is only compared with the subject's last
   */
  public record Event(long atMillis, String subject, String state, String tone, String text) {}

  /** The time of its last point, or zero. */
  public long endMillis() {
    return points.isEmpty() ? 0 : points.getLast().atMillis;
  }

  public Past after(long millis) {
    return new Past(
        points.stream().filter(it -> it.atMillis > millis).toList(),
        events.stream().filter(it -> it.atMillis > millis).toList());
  }

  /** Leaves out what a clock that has since been set back has dated in the future. */
  public Past through(long millis) {
    return new Past(
        points.stream().filter(it -> it.atMillis <= millis).toList(),
        events.stream().filter(it -> it.atMillis <= millis).toList());
  }

  /**
   * With all that the other has, since either may have seen what the other missed. Past an hour, a
   * minute keeps only one point.
   */
  public Past with(Past more) {
    long end = Math.max(endMillis(), more.endMillis());
    List<Point> thinned =
        Stream.concat(points.stream(), more.points.stream())
            .distinct()
            .sorted(Comparator.comparingLong(Point::atMillis))
            .collect(groupingBy(it -> it.atMillis / MINUTE_MILLIS, TreeMap::new, toList()))
            .values()
            .stream()
            .flatMap(
                minute ->
                    end - minute.getLast().atMillis > HOUR_MILLIS
                        ? Stream.of(merged(minute))
                        : minute.stream())
            .toList();
    List<Event> all =
        Stream.concat(events.stream(), more.events.stream())
            .distinct()
            .sorted(Comparator.comparingLong(Event::atMillis))
            .toList();
    return new Past(thinned, all.subList(Math.max(0, all.size() - MAX_EVENTS), all.size()))
        .after(end - DAY_MILLIS);
  }

  /** The mean rates and the worst latencies, so that a short fault stays in sight. */
  private static Point merged(List<Point> all) {
    return new Point(
        all.getLast().atMillis,
        mean(all, Point::writes),
        mean(all, Point::reads),
        worst(all, Point::writeP50),
        worst(all, Point::writeP99),
        worst(all, Point::readP50),
        worst(all, Point::readP99));
  }

  private static float mean(List<Point> all, ToDoubleFunction<Point> figure) {
    return (float) all.stream().mapToDouble(figure).average().orElseThrow();
  }

  private static float worst(List<Point> all, ToDoubleFunction<Point> figure) {
    return (float) all.stream().mapToDouble(figure).max().orElseThrow();
  }
}
