package io.signalbox.store.layout;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;

/**
 * The plan that moves the least: a node that holds nothing takes all the places of each that
 * leaves, and everything else stays where it is.
 */
final class Succession {
  private Succession() {}

  /** Empty if there is no such plan, or if it is in any way worse than the other. */
  static Optional<List<List<Integer>>> of(Layout layout, List<List<Integer>> other) {
    List<List<Integer>> now = layout.placements().stream().map(Placement::destination).toList();
    List<Member> leavers = new ArrayList<>(layout.members());
    leavers.removeIf(it -> !it.leaving() || share(now, it) == 0);
    List<Member> idle = new ArrayList<>(layout.members());
    idle.removeIf(it -> !isHolder(it) || share(now, it) > 0);
    if (leavers.size() != idle.size()) {
      return Optional.empty();
    }
    Map<Integer, Integer> heirs = heirs(leavers, idle);
    List<List<Integer>> plan =
        now.stream()
            .map(set -> set.stream().map(node -> heirs.getOrDefault(node, node)).sorted().toList())
            .toList();
    return Optional.of(plan).filter(_ -> isAsGood(layout, plan, other));
  }

  /** Within a zone, where that can be. */
  private static Map<Integer, Integer> heirs(List<Member> leavers, List<Member> idle) {
    Map<Integer, Integer> heirs = new HashMap<>();
    while (!leavers.isEmpty()) {
      Member leaver =
          Collections.max(
              leavers,
              Comparator.comparing(one -> idle.stream().anyMatch(it -> areNeighbours(one, it))));
      Member heir = Collections.max(idle, Comparator.comparing(it -> areNeighbours(leaver, it)));
      heirs.put(leaver.id(), heir.id());
      leavers.remove(leaver);
      idle.remove(heir);
    }
    return heirs;
  }

  private static boolean isAsGood(
      Layout layout, List<List<Integer>> plan, List<List<Integer>> other) {
    LongSummaryStatistics shares = shares(layout, plan);
    LongSummaryStatistics otherShares = shares(layout, other);
    return plan.stream().allMatch(set -> set.size() == other.getFirst().size())
        && plan.stream().distinct().count() <= other.stream().distinct().count()
        && crowding(layout, plan) <= crowding(layout, other)
        && shares.getMax() <= otherShares.getMax()
        && shares.getMin() >= otherShares.getMin();
  }

  /** The most replicas of one partition that any zone has. */
  private static int crowding(Layout layout, List<List<Integer>> plan) {
    int most = 0;
    for (List<Integer> set : plan.stream().distinct().toList()) {
      List<String> zones =
          set.stream().map(node -> layout.member(node).orElseThrow().failureDomain()).toList();
      for (String zone : zones) {
        most = Math.max(most, Collections.frequency(zones, zone));
      }
    }
    return most;
  }

  private static LongSummaryStatistics shares(Layout layout, List<List<Integer>> plan) {
    return layout.members().stream()
        .filter(Succession::isHolder)
        .mapToLong(member -> share(plan.subList(0, layout.broadcastPartition()), member))
        .summaryStatistics();
  }

  private static long share(List<List<Integer>> plan, Member member) {
    return plan.stream().filter(set -> set.contains(member.id())).count();
  }

  private static boolean isHolder(Member member) {
    return member.holdsData() && !member.leaving();
  }

  private static boolean areNeighbours(Member one, Member other) {
    return one.zone().equals(other.zone());
  }
}
