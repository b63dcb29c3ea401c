package io.signalbox.store.protocol;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Release;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Placement;
import io.signalbox.store.layout.Planner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * What one node has lately heard of the cluster. It is immutable, and may be out of date: it steers
 * traffic, leadership, moves and trimming, but no answer to a client rests on it.
 *
 * @param layout the newest that is known to be committed
 * @param reports by id, of this node and the members that it can hear now
 * @param requiredRound a node that has not applied this round is lagging: see {@link LagDetector}
 * @param applicants nodes that ask to be admitted
 * @param seeds those that this node will have at its next start
 * @param capacities of the nodes in {@code reports}
 * @param outOfReach the voters that far fewer clients can use than can use another
 * @param leastOrderBytes the least room for the order log that another node has told of
 * @param distanceMicros by voter, its quickest round trip to a majority of them, if it has told
 */
public record GossipView(
    Layout layout,
    Map<Integer, Report> reports,
    long requiredRound,
    List<Member> applicants,
    List<Address> seeds,
    Capacities capacities,
    List<Integer> outOfReach,
    long leastOrderBytes,
    Map<Integer, Long> distanceMicros) {
  /** A disk or a link is slow if it takes this many times as long as others, plus a margin. */
  private static final int SLOW_FACTOR = 3;

  private static final int SLOW_DISK_MARGIN_MICROS = 3_000;
  private static final int SLOW_LINK_MARGIN_MICROS = 10_000;

  /** A view in which no node has told its capacity, or counted its clients. */
  public GossipView(
      Layout layout,
      Map<Integer, Report> reports,
      long requiredRound,
      List<Member> applicants,
      List<Address> seeds) {
    this(
        layout,
        reports,
        requiredRound,
        applicants,
        seeds,
        Capacities.UNKNOWN,
        List.of(),
        Long.MAX_VALUE,
        Map.of());
  }

  public Optional<Report> report(int node) {
    return Optional.ofNullable(reports.get(node));
  }

  public Report.Data data(int node) {
    return reports.get(node) instanceof Report report ? report.data() : Report.Data.NONE;
  }

  public Report.Order order(int node) {
    return report(node).map(Report::order).orElse(Report.Order.NONE);
  }

  public Optional<Integer> leader() {
    return reports.keySet().stream()
        .filter(node -> order(node).leading())
        .max(Comparator.comparingInt(node -> order(node).term()));
  }

  /** What the leader says of the order log, if one is heard. */
  public Report.Order leadersLog() {
    return leader().map(this::order).orElse(Report.Order.NONE);
  }

  public boolean isSilent(int node) {
    return !reports.containsKey(node);
  }

  /** Who should vote, if the silent members are dead. */
  public List<Integer> wantedVoters() {
    return Planner.voters(layout, this::isSilent);
  }

  /** Whether those vote, and no others. A pair that is coming cannot yet stand in for the rest. */
  public boolean hasWantedVoters() {
    return layout.electorate().voterSets().equals(List.of(wantedVoters()));
  }

  /** Who should hold each partition, if the silent members are dead. */
  public List<List<Integer>> wantedReplicas() {
    return Planner.replicas(layout, this::isSilent);
  }

  /** Why the partitions are not moving to those, if that is for want of room. */
  public Optional<String> objectionToMoving() {
    return capacities.objectionTo(layout, wantedReplicas());
  }

  /** Why the store may not change to so many copies, in the operator's words. Empty if it may. */
  public Optional<String> objectionToCopies(int copies) {
    return Planner.objectionToCopies(layout, copies, this::isSilent)
        .or(
            () ->
                capacities.objectionTo(
                    layout, Planner.replicas(layout.withCopies(copies), this::isSilent)));
  }

  public boolean hearsAll() {
    return reports.size() == layout.members().size();
  }

  public boolean isKeepingUp(int node) {
    return report(node).filter(it -> it.obstacle().isEmpty()).isPresent()
        && data(node).obstacle().isEmpty()
        && data(node).appliedRound() >= requiredRound;
  }

  /** Whether a voter could be elected and would stay, however badly it might lead. */
  public boolean couldLead(int voter) {
    return report(voter).filter(it -> it.obstacle().isEmpty() && it.order().isJoined()).isPresent();
  }

  /** Whether a node logs what it is sent, clients reach it, and there is a leader that hears it. */
  public boolean helpsToCommit(int node) {
    return couldLead(node)
        && !hasStuckDisk(node)
        && !outOfReach.contains(node)
        && leader().flatMap(this::report).filter(it -> it.hears().contains(node)).isPresent();
  }

  /** The room for the order log that every node has. */
  public long orderRoomBytes(StoreTuning own) {
    return Math.min(leastOrderBytes, own.maxOrderBytes());
  }

  /** Reports are not made at one instant, so one period's difference proves nothing. */
  public long periodsBehind(long round) {
    return Rounds.period(highestRound()) - Rounds.period(round);
  }

  /**
   * A node whose disk keeps it from applying counts as dead. One that is only behind, or only has
   * such a disk, may hold what has been deleted. It is as full as the others' copies would make it.
   */
  public boolean hasFullMemory(int node) {
    if (!data(node).memoryIsFull() || (hasStuckDisk(node) && isBehind(node))) {
      return false;
    }
    return isCurrent(node) || !capacities.wouldHaveRoom(layout, node, 0, this::isWitness);
  }

  /**
   * How much less a node would hold with its partitions as the others have them, if it would have
   * room for those, and otherwise zero.
   *
   * @param roomBytes what it could hold, if that is more than the capacity that it has told
   * @param logBytes what it could then trim
   */
  public long bytesThatCopiesWouldFree(int node, long roomBytes, long logBytes) {
    return capacities.wouldHaveRoom(layout, node, roomBytes + logBytes, this::isWitness)
        ? capacities.bytesAboveOthers(layout, node, this::isWitness) + logBytes
        : 0;
  }

  private boolean isWitness(int node) {
    return isCurrent(node) && data(node).obstacle().isEmpty();
  }

  private boolean isCurrent(int node) {
    return !hasStuckDisk(node) && !isBehind(node);
  }

  /** Whether one of the node's two logs takes nothing. */
  public boolean hasStuckDisk(int node) {
    return order(node).hangs() || data(node).cannotLog();
  }

  private boolean isBehind(int node) {
    return periodsBehind(data(node).appliedRound()) > 1;
  }

  /** Whether a voter syncs the order log much more slowly than the best of them. */
  public boolean hasSlowDisk(int voter) {
    return isSlow(voter, report -> report.order().syncMicros(), 1, SLOW_DISK_MARGIN_MICROS);
  }

  /** The same beside a majority of them. If most disks are slow, every commit waits for one. */
  public boolean hasSlowerDiskThanMost(int voter) {
    int majority = Layout.majority(layout.voters());
    return isSlow(voter, report -> report.order().syncMicros(), majority, SLOW_DISK_MARGIN_MICROS);
  }

  /** Whether a voter reaches the others much more slowly than the best of them that knows. */
  public boolean hasSlowLinks(int voter) {
    return report(voter).filter(it -> it.roundTripMicros() > 0).isPresent()
        && isSlow(
            voter,
            it -> it.roundTripMicros() > 0 ? it.roundTripMicros() : Integer.MAX_VALUE,
            1,
            SLOW_LINK_MARGIN_MICROS);
  }

  /** Whether every member is heard, and none has ever had an entry. */
  public boolean showsNewStore() {
    return hearsAll() && reports.values().stream().allMatch(GossipView::hasNothing);
  }

  /**
   * Whether no order log reaches as far as the data. The store would then begin empty, or part from
   * its only copies. A lone node gets that far only if its operator has deleted the file that says
   * so.
   */
  public boolean hasOnlyUnorderedData() {
    long end = highestRound();
    return layout.members().size() > 1
        && (end == 0
            ? !reports.values().stream().allMatch(GossipView::hasNothing)
            : withNoCopyBefore(end + 1)
                .anyMatch(
                    it ->
                        reports.keySet().stream()
                            .anyMatch(node -> data(node).fileRound(it) > end)));
  }

  /** Whether some node has yet to say what its disk holds. */
  public boolean isLoading() {
    return reports.values().stream()
        .filter(it -> it.obstacle().isEmpty())
        .anyMatch(it -> it.order().equals(Report.Order.NONE) || it.data().equals(Report.Data.NONE));
  }

  /** Whether most replicas of some partition are away or behind. */
  public boolean lacksAReplicaSet() {
    return layout.placements().stream()
        .map(Placement::replicas)
        .distinct()
        .anyMatch(nodes -> Planner.losesMajority(nodes, node -> !isKeepingUp(node)));
  }

  /** What keeps the store from using a format: a line for each member that lacks it, or may. */
  public List<String> obstaclesTo(int format) {
    List<String> obstacles = new ArrayList<>();
    for (Member member : layout.members()) {
      String name = "store node %d (%s)".formatted(member.id() + 1, member.address());
      Optional<Release> release = report(member.id()).map(Report::release);
      if (release.isEmpty()) {
        obstacles.add(name + " does not answer");
      } else if (!release.get().supports(format)) {
        obstacles.add(name + " runs " + release.get());
      }
    }
    return obstacles;
  }

  /** The highest round that anyone is known to have used. */
  public long highestRound() {
    return reports.values().stream().mapToLong(it -> it.order().lastRound()).max().orElse(0);
  }

  /** The round through which every partition could do without the order log after a failure. */
  public long checkpointedByMajority() {
    long round = Long.MAX_VALUE;
    for (int partition = 0; partition < layout.partitions(); partition++) {
      Placement placement = layout.placements().get(partition);
      round = Math.min(round, checkpointedByMajority(placement.replicas(), partition));
      if (!placement.outgoing().isEmpty()) {
        round = Math.min(round, checkpointedByMajority(placement.outgoing(), partition));
      }
    }
    return round;
  }

  public long checkpointedByMajority(List<Integer> nodes, int partition) {
    return Layout.reachedByMajority(nodes, node -> data(node).fileRound(partition));
  }

  /** How many partitions no node could take back to just before this round. */
  public long partitionsWithNoCopyBefore(long round) {
    return withNoCopyBefore(round).count();
  }

  private IntStream withNoCopyBefore(long round) {
    return IntStream.range(0, layout.partitions())
        .filter(
            it -> reports.values().stream().noneMatch(report -> hasCopyBefore(report, it, round)));
  }

  /** A partition that has had no checkpoint begins with the log. */
  private static boolean hasCopyBefore(Report report, int partition, long round) {
    Report.Data data = report.data();
    long fileRound = data.fileRound(partition);
    return fileRound < round
        && fileRound >= report.order().baseRound()
        && (fileRound > 0
            || (data.roundOf(partition) != Report.Data.ABSENT
                && data.loadedRounds().get(partition) == 0));
  }

  /** The oldest checkpoint of any replica of these partitions: zero if one is not heard. */
  public long checkpointedByAll(IntPredicate partitions) {
    long round = Long.MAX_VALUE;
    for (int partition = 0; partition < layout.partitions(); partition++) {
      if (partitions.test(partition)) {
        for (int node : layout.replicas(partition)) {
          round = Math.min(round, data(node).fileRound(partition));
        }
      }
    }
    return round;
  }

  /**
   * Whether growth must be refused. One node's memory is enough for that, since it could not start
   * again with more. A node whose disk fills merely falls behind, which matters once too many
   * would.
   */
  public boolean isFull() {
    boolean hasFullDisk = false;
    for (int node : reports.keySet()) {
      if (hasFullMemory(node)) {
        return true;
      }
      hasFullDisk |= data(node).diskIsFull();
    }
    return hasFullDisk
        && layout.placements().stream()
            .map(Placement::replicas)
            .filter(nodes -> nodes.stream().anyMatch(node -> data(node).diskIsFull()))
            .anyMatch(
                nodes ->
                    Planner.losesMajority(
                        nodes, node -> data(node).diskIsFull() || !reports.containsKey(node)));
  }

  private static boolean hasNothing(Report report) {
    return !report.order().equals(Report.Order.NONE)
        && report.order().lastRound() == 0
        && report.data().logBytes() == 0
        && report.data().hasNoCheckpoint();
  }

  /** Compares the voter with the slowest among so many of the quickest. */
  private boolean isSlow(
      int voter, ToLongFunction<Report> micros, int quickest, long marginMicros) {
    long others =
        layout.voters().stream()
            .flatMap(node -> report(node).stream())
            .filter(report -> report.order().isJoined())
            .mapToLong(micros)
            .sorted()
            .limit(quickest)
            .max()
            .orElse(0);
    return report(voter)
        .filter(report -> micros.applyAsLong(report) > SLOW_FACTOR * others + marginMicros)
        .isPresent();
  }
}
