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
    List<Report> reports = running.stream().map(it -> report(it, running, round)).toList();
    Optional<Layout> layout = Optional.of(LAYOUT).filter(_ -> !running.isEmpty());
    return new StoreStatus(1, layout, List.of(), reports, List.of(), Set.of());
  }

  private static Report report(int node, List<Integer> running, long round) {
    boolean leads = running.size() > 1 && node == running.getFirst();
    List<Long> loaded = Collections.nCopies(LAYOUT.partitions(), 1L);
    return new Report(
        1,
        LAYOUT.member(node).orElseThrow(),
        Release.CURRENT,
        0,
        0,
        LAYOUT.epoch(),
        "",
        running,
        0,
        new Report.Order(1, leads, "", round, Position.START, 0, 0, 0, false),
        new Report.Data("", round, round, 0, 0, 0, false, false, loaded, loaded));
  }
}
