package io.signalbox.store;

import io.signalbox.runtime.Address;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Message.LaneReport;
import io.signalbox.store.protocol.Message.Report;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.View;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** How a cluster stands, from one report of each node that answers. */
public final class StoreStatus {
  /** The obstacle of a node that has been asked to stop. */
  static final String STOPPING = "stopping";

  private final List<Address> addresses;
  private final Map<Integer, Report> reports;
  private final View view;

  /** What an operator most needs to know. */
  public enum Health {
    /** It serves, and would go on serving if any one node failed. */
    REDUNDANT,
    /** It serves, but some failure of one node would stop it. */
    FRAGILE,
    UNAVAILABLE
  }

  StoreStatus(List<Address> addresses, Map<Integer, Report> reports) {
    this.addresses = addresses;
    this.reports = reports;
    Map<Long, List<Report>> clusters =
        reports.values().stream().collect(Collectors.groupingBy(Report::clusterId));
    Layout layout =
        clusters.values().stream()
            .max(Comparator.comparingInt(List::size))
            .map(List::getFirst)
            .map(it -> new Layout(it.clusterId(), addresses.size(), it.leadership().size()))
            .orElse(new Layout(0, addresses.size(), 0));
    Map<Integer, Report> members = new TreeMap<>(reports);
    members.values().removeIf(report -> report.clusterId() != layout.clusterId());
    this.view = new View(layout, members, 0);
  }

  /** The reports of this cluster's nodes. */
  public View view() {
    return view;
  }

  public Health health() {
    if (view.reports().isEmpty()
        || view.layout().lanes() == 0
        || lanes().anyMatch(lane -> view.leader(lane).isEmpty())
        || fewestCopies() < view.layout().majority()) {
      return Health.UNAVAILABLE;
    }
    return fewestCopies() > view.layout().majority() ? Health.REDUNDANT : Health.FRAGILE;
  }

  /** Whether the node, counted from zero, serves its partitions and takes part in its lanes. */
  public boolean hasCaughtUp(int node) {
    return isServing(node)
        && lanes()
            .filter(lane -> view.layout().laneReplicas(lane).contains(node))
            .allMatch(lane -> takesPart(node, lane));
  }

  public boolean allHaveCaughtUp() {
    return IntStream.range(0, addresses.size()).allMatch(this::hasCaughtUp);
  }

  /** Tables for a terminal. Nodes count from one. */
  public String render() {
    StringBuilder text = new StringBuilder();
    String nodeRow = "%-5s %-22s %-10s %s%n";
    text.append(nodeRow.formatted("node", "address", "lag", "state"));
    for (int node = 0; node < addresses.size(); node++) {
      text.append(nodeRow.formatted(node + 1, addresses.get(node), lag(node), state(node)));
    }
    String laneRow = "%-5s %-5s %-5s %-9s %-9s %s%n";
    text.append("\n").append(laneRow.formatted("lane", "node", "term", "log", "fsync", "state"));
    for (int lane : lanes().toArray()) {
      for (int node : view.layout().laneReplicas(lane)) {
        LaneReport it = view.replica(node, lane).orElse(null);
        text.append(
            it == null
                ? laneRow.formatted(lane, node + 1, "", "", "", "absent")
                : laneRow.formatted(
                    lane,
                    node + 1,
                    it.term(),
                    (it.logBytes() >> 20) + " MB",
                    "%.1f ms".formatted(it.syncMicros() / 1000.0),
                    state(node, it)));
      }
    }
    return text.append(
            switch (health()) {
              case REDUNDANT ->
                  "\nThe store is serving, and can survive the failure of any one node.\n";
              case FRAGILE -> "\nThe store is serving, but CANNOT survive one more failure.\n";
              case UNAVAILABLE -> "\nThe store is NOT serving.\n";
            })
        .toString();
  }

  private IntStream lanes() {
    return IntStream.range(0, view.layout().lanes());
  }

  /** The working replicas of the lane or partition that has the fewest. */
  private long fewestCopies() {
    Layout layout = view.layout();
    return IntStream.concat(
            lanes().map(lane -> count(layout.laneReplicas(lane), node -> takesPart(node, lane))),
            IntStream.range(0, layout.partitions())
                .map(partition -> count(layout.partitionReplicas(partition), this::isServing)))
        .min()
        .orElseThrow();
  }

  private static int count(List<Integer> nodes, IntPredicate test) {
    return (int) nodes.stream().filter(test::test).count();
  }

  private boolean takesPart(int node, int lane) {
    return view.replica(node, lane)
        .filter(it -> it.isJoined() && periodsBehind(it.lastRound()) <= 1)
        .isPresent();
  }

  private boolean isServing(int node) {
    Report report = view.reports().get(node);
    return report != null
        && report.obstacle().isEmpty()
        && periodsBehind(report.appliedRound()) <= 1;
  }

  /** Reports are not made at one instant, so one period's difference proves nothing. */
  private long periodsBehind(long round) {
    return Rounds.period(view.highestRound()) - Rounds.period(round);
  }

  private String lag(int node) {
    Report report = view.reports().get(node);
    if (report == null || report.appliedRound() == 0) {
      return "";
    }
    long periods = periodsBehind(report.appliedRound());
    return periods == 0
        ? view.highestRound() - report.appliedRound() + " rounds"
        : "~" + Rounds.PERIOD.multipliedBy(periods).toSeconds() + " s";
  }

  /** In a few words, the first thing that keeps a node from taking part, or else "serving". */
  public String describe(int node) {
    return lanes()
        .boxed()
        .flatMap(lane -> view.replica(node, lane).stream())
        .filter(replica -> !replica.isJoined())
        .map(replica -> "rejoining lane " + replica.lane() + ": " + replica.obstacle())
        .findFirst()
        .orElse(isServing(node) && !hasCaughtUp(node) ? "behind in a lane" : state(node));
  }

  /** How far a round is behind the newest. It is told in whole periods, so less reads as zero. */
  public Duration lagOf(long round) {
    return Rounds.PERIOD.multipliedBy(Math.max(0, periodsBehind(round) - 1));
  }

  private String state(int node) {
    Report report = reports.get(node);
    if (report == null) {
      return "no answer";
    } else if (report.obstacle().equals(STOPPING)) {
      return STOPPING;
    } else if (!report.obstacle().isEmpty()) {
      return "catching up: " + report.obstacle();
    } else if (!view.reports().containsKey(node)) {
      return "belongs to another cluster";
    }
    return isServing(node) ? "serving" : "behind: catching up, or cut off";
  }

  private String state(int node, LaneReport replica) {
    if (!replica.isJoined()) {
      return "rejoining: " + replica.obstacle();
    }
    String role = view.leader(replica.lane()).orElse(-1) == node ? "leader" : "follower";
    return role
        + (takesPart(node, replica.lane()) ? "" : ", behind")
        + (view.isSound(node, replica.lane()) ? "" : ", slow disk");
  }
}
