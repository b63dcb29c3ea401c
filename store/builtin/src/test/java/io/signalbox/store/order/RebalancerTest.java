package io.signalbox.store.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Release;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Report;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** When a leader raises the store's format. */
class RebalancerTest {
  private static final Release OLD = Release.CURRENT;
  private static final Release NEW = new Release("new", OLD.newestFormat(), OLD.newestFormat() + 1);

  private final Layout layout = ScriptedVoter.layoutOf(3);
  private final Rebalancer rebalancer = new Rebalancer(0);

  @Test
  void onlyOnceItIsAskedAndEveryMemberHasTheFormat() {
    assertThat(nextHearing(NEW, NEW, NEW)).isEmpty();

    rebalancer.raiseFormat(NEW.newestFormat());

    assertThat(nextHearing(NEW, NEW, NEW)).contains(layout.withFormat(NEW.newestFormat()));
  }

  @Test
  void aRequestThatWasRefusedDoesNotTakeEffectLater() {
    rebalancer.raiseFormat(NEW.newestFormat());
    assertThat(nextHearing(NEW, NEW, OLD)).isEmpty();
    rebalancer.raiseFormat(NEW.newestFormat());
    assertThat(nextHearing(NEW, NEW)).isEmpty();

    assertThat(nextHearing(NEW, NEW, NEW)).isEmpty();
  }

  private Optional<Layout> nextHearing(Release... releases) {
    Map<Integer, Report> reports = new TreeMap<>();
    for (int node = 0; node < releases.length; node++) {
      reports.put(
          node,
          new Report(
              1,
              layout.members().get(node),
              releases[node],
              0,
              0,
              layout.epoch(),
              "",
              List.of(),
              0,
              Report.Order.NONE,
              Report.Data.NONE));
    }
    return rebalancer.next(layout, new GossipView(layout, reports, 0, List.of(), List.of()), 1);
  }
}
