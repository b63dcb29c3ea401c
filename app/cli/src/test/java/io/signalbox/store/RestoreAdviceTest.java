package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.cli.inspect.StoreSummary;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Release;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Report;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What {@code status} advises if the only node that answers has no data. It is in the store's
 * package, since only that can make a {@link StoreStatus}.
 */
class RestoreAdviceTest {
  private static final String ADVICE = "restore a backup";

  private final List<Member> members =
      IntStream.range(0, 3)
          .mapToObj(id -> new Member(id, new Address("node" + id, 1), "", true, false))
          .toList();

  @Test
  void aRestoreIfTheOthersAreDown() {
    assertThat(text(List.of(), Set.of())).contains(ADVICE);
  }

  @Test
  void noneIfItHearsOneOfThem() {
    assertThat(text(List.of(1), Set.of())).contains("Could not ask").doesNotContain(ADVICE);
  }

  @Test
  void noneIfTheyMayServeOutOfReach() {
    assertThat(text(List.of(), Set.of(members.get(1).address(), members.get(2).address())))
        .contains("Could not ask")
        .doesNotContain(ADVICE);
  }

  private String text(List<Integer> hears, Set<Address> unheard) {
    Layout layout = Planner.first(members, 3, 4);
    var order = new Report.Order(1, false, "", 9, Position.START, 0, 0, 5, false);
    var data = new Report.Data("", 0, 0, 0, 0, 0, false, false, List.of(), List.of());
    Report report =
        new Report(
            1,
            members.getFirst(),
            Release.CURRENT,
            0,
            0,
            layout.epoch(),
            "",
            hears,
            0,
            order,
            data);
    return StoreSummary.of(
            new StoreStatus(1, Optional.of(layout), List.of(), List.of(report), List.of(), unheard))
        .text();
  }
}
