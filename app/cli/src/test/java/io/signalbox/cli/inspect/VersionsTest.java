package io.signalbox.cli.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Release;
import io.signalbox.server.inspect.ServerUpgrade;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Report;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code upgrade} says of the way back. */
class VersionsTest {
  @ParameterizedTest
  @CsvSource({
    "3, 353, only with -Xmx1765m",
    "3, 10, can still be rolled back",
    "4, 353, can still be rolled back"
  })
  void itNamesTheHeapThatAnOlderStoreNodeWouldNeed(int format, long megabytes, String expected) {
    var member = new Member(0, new Address("host", 2281), "", true, false);
    Layout layout = Planner.first(List.of(member), 3, 2);
    var data = new Report.Data("", 1, 1, 0, 0, megabytes << 20, false, false, List.of(), List.of());
    var report =
        new Report(1, member, Release.CURRENT, 0, 0, 1, "", List.of(0), 0, Report.Order.NONE, data);
    var view = new GossipView(layout, Map.of(0, report), 0, List.of(), List.of());
    var servers = new ServerUpgrade.Survey(OptionalInt.of(format), Map.of(), List.of());

    assertThat(new Versions(Release.CURRENT, Optional.of(view), servers).text()).contains(expected);
  }
}
