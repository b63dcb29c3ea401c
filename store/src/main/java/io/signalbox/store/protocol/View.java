package io.signalbox.store.protocol;

import io.signalbox.store.protocol.Message.LaneReport;
import io.signalbox.store.protocol.Message.Report;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * What one node has lately heard of the cluster. It is immutable, and may be out of date: it steers
 * traffic, leadership and trimming, but no answer to a client rests on it.
 *
 * @param reports by node, for this node and those that it can hear now
 * @param requiredRound a node that has not applied this round is lagging: see {@link Pace}
 */
public record View(Layout layout, Map<Integer, Report> reports, long requiredRound) {
  /** A disk is slow if it takes this many times as long as the lane's best one, plus the margin. */
  private static final int SLOW_DISK_FACTOR = 3;

  private static final int SLOW_DISK_MARGIN_MICROS = 1000;

  public Optional<LaneReport> replica(int node, int lane) {
    return Optional.ofNullable(reports.get(node))
        .flatMap(report -> report.lanes().stream().filter(each -> each.lane() == lane).findAny());
  }

  public Optional<Integer> leader(int lane) {
    return layout.laneReplicas(lane).stream()
        .filter(node -> replica(node, lane).filter(LaneReport::leading).isPresent())
        .max(Comparator.comparingInt(node -> replica(node, lane).orElseThrow().term()));
  }

  public boolean isKeepingUp(int node) {
    Report report = reports.get(node);
    return report != null && report.obstacle().isEmpty() && report.appliedRound() >= requiredRound;
  }

  /** Whether the replica takes part in its lane, and has a disk about as good as its peers'. */
  public boolean isSound(int node, int lane) {
    long bestMicros =
        layout.laneReplicas(lane).stream()
            .flatMap(each -> replica(each, lane).stream())
            .filter(LaneReport::isJoined)
            .mapToLong(LaneReport::syncMicros)
            .min()
            .orElse(0);
    return replica(node, lane)
        .filter(LaneReport::isJoined)
        .filter(it -> it.syncMicros() <= SLOW_DISK_FACTOR * bestMicros + SLOW_DISK_MARGIN_MICROS)
        .isPresent();
  }

  /** Whether every node is heard, and none has ever applied a round. */
  public boolean showsNewStore() {
    return reports.size() == layout.nodes()
        && reports.values().stream()
            .allMatch(report -> report.appliedRound() == 0 && report.checkpointRound() == 0);
  }

  /** The highest round that anyone is known to have used. */
  public long highestRound() {
    long highest = 0;
    for (Report report : reports.values()) {
      highest = Math.max(highest, report.appliedRound());
      for (LaneReport lane : report.lanes()) {
        highest = Math.max(highest, lane.lastRound());
      }
    }
    return highest;
  }

  /** The highest round that a majority of every partition's replicas report having reached. */
  public long reachedByMajority(ToLongFunction<Report> round) {
    // Partitions that start at the same node have the same replicas.
    return IntStream.range(0, layout.nodes())
        .mapToLong(partition -> reachedByMajority(layout.partitionReplicas(partition), round))
        .min()
        .orElseThrow();
  }

  private long reachedByMajority(List<Integer> nodes, ToLongFunction<Report> round) {
    return nodes.stream()
        .mapToLong(node -> reports.containsKey(node) ? round.applyAsLong(reports.get(node)) : 0)
        .sorted()
        .toArray()[nodes.size() - layout.majority()];
  }
}
