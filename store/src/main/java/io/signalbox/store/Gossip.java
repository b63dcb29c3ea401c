package io.signalbox.store;

import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.Context;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Message.Report;
import io.signalbox.store.protocol.Pace;
import io.signalbox.store.protocol.View;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The latest report of each peer. A report is dropped when its link closes or its sender goes
 * quiet, so it dies with the process that made it: a node that comes back with an old disk is never
 * credited with the checkpoint that it once had.
 */
final class Gossip {
  private static final Duration MAX_SILENCE = Duration.ofMillis(500);
  private static final Duration MAX_LAG = Duration.ofMillis(500);

  private final Loop loop;
  private final Map<Integer, Heard> heard = new TreeMap<>();
  private final Pace pace = new Pace((int) MAX_LAG.dividedBy(Context.TICK));

  private record Heard(Report report, Object link, long atNanos) {}

  Gossip(Loop loop) {
    this.loop = loop;
  }

  /** Tells whether the report changes who leads, which should not wait for a tick. */
  boolean hear(int node, Object link, Report report) {
    Heard before = heard.put(node, new Heard(report, link, loop.nowNanos()));
    return before == null || !before.report.leadership().equals(report.leadership());
  }

  void forget(Object link) {
    heard.values().removeIf(each -> each.link == link);
  }

  void tick(Report own) {
    heard.values().removeIf(each -> loop.nowNanos() - each.atNanos > MAX_SILENCE.toNanos());
    long highest = own.appliedRound();
    for (Heard each : heard.values()) {
      if (each.report.clusterId() == own.clusterId()) {
        highest = Math.max(highest, each.report.appliedRound());
      }
    }
    pace.tick(highest);
  }

  Set<Integer> audibleNodes() {
    return Set.copyOf(heard.keySet());
  }

  List<Long> clusterIds() {
    return heard.values().stream().map(each -> each.report.clusterId()).toList();
  }

  View view(Layout layout, int self, Report own) {
    Map<Integer, Report> reports = new TreeMap<>(Map.of(self, own));
    heard.forEach(
        (node, each) -> {
          if (each.report.clusterId() == layout.clusterId()) {
            reports.put(node, each.report);
          }
        });
    return new View(layout, Collections.unmodifiableMap(reports), pace.requiredRound());
  }
}
