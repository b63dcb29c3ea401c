package io.signalbox.store;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Release;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Report;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** How a store of three nodes may stand. Only this package can make a {@link StoreStatus}. */
public final class Statuses {
  private static final int PARTITIONS = 4;
  private static final Layout LAYOUT =
      Planner.first(
          IntStream.range(0, 3)
              .mapToObj(id -> new Member(id, address(id), "", true, false))
              .toList(),
          3,
          PARTITIONS);

  private Statuses() {}

  public static Address address(int node) {
    return new Address("127.0.0." + (node + 1), 2281);
  }

  /** These nodes run, hear each other and have reached the round. The others are down. */
  public static StoreStatus of(List<Integer> running, long round) {
    List<Report> reports = running.stream().map(it -> report(LAYOUT, it, running, round)).toList();
    Optional<Layout> layout = Optional.of(LAYOUT).filter(_ -> !running.isEmpty());
    return new StoreStatus(1, layout, List.of(), reports, List.of(), Set.of());
  }

  /** A store that has only the first of them. */
  public static StoreStatus ofLoneNode() {
    Layout layout = Planner.first(LAYOUT.members().subList(0, 1), 1, PARTITIONS);
    List<Report> reports = List.of(report(layout, 0, List.of(0), 1));
    return new StoreStatus(1, Optional.of(layout), List.of(), reports, List.of(), Set.of());
  }

  private static Report report(Layout layout, int node, List<Integer> running, long round) {
    boolean leads = running.size() > layout.members().size() / 2 && node == running.getFirst();
    List<Long> loaded = Collections.nCopies(layout.partitions(), 1L);
    return new Report(
        1,
        layout.member(node).orElseThrow(),
        Release.CURRENT,
        0,
        0,
        layout.epoch(),
        "",
        running,
        0,
        new Report.Order(1, leads, "", round, Position.START, 0, 0, 0, false),
        new Report.Data("", round, round, 0, 0, 0, false, false, loaded, loaded));
  }
}
