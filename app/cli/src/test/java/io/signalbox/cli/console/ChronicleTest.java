package io.signalbox.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.server.inspect.Overview;
import io.signalbox.server.inspect.Overview.Traffic;
import io.signalbox.server.peers.ServerReport;
import io.signalbox.server.report.Past;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ChronicleTest {
  private static final Traffic NONE = new Traffic(0, 0, 0);
  private static final int LOOKS_AN_HOUR = 360;

  private Past past = Past.NONE;
  private long nowMillis = 1_800_000_000_000L;

  @Test
  void aChangeIsOneEventAndAServerThatIsWellIsNone() {
    look(3, 5, false);
    look(3, 5, true);
    look(3, 5, false);

    assertThat(past.events())
        .extracting(Past.Event::text)
        .containsExactly("The server a:2181 is missing.", "The server a:2181 is serving.");
  }

  @Test
  void oneSlowLookStaysForADayInBoundedSpace() {
    look(1, 993, true);
    look(23 * LOOKS_AN_HOUR, 5, false);
    assertThat(past.points()).hasSizeLessThan(1440 + LOOKS_AN_HOUR);
    assertThat(past.points().getFirst().writeP99()).isEqualTo(993);
    assertThat(past.points()).allMatch(it -> it.writes() == 100);

    look(2 * LOOKS_AN_HOUR, 5, false);
    assertThat(past.points()).allMatch(it -> it.writeP99() == 5);
    assertThat(past.events()).isEmpty();
  }

  @Test
  void toCopyWhatIsKnownChangesNothing() {
    look(2 * LOOKS_AN_HOUR, 5, true);

    assertThat(past.with(past)).isEqualTo(past);
    assertThat(Past.NONE.with(past)).isEqualTo(past);
  }

  @Test
  void aKeeperThatWasAwayTakesInWhatAnotherSawAndEndsIt() {
    look(2 * LOOKS_AN_HOUR, 5, false);
    Past keepers = past;
    look(3, 5, true);
    Past others = past;
    past = keepers;
    look(1, 5, false);

    past = past.with(others.after(keepers.endMillis()));
    look(1, 5, false);

    assertThat(past.events())
        .extracting(Past.Event::text)
        .containsExactly("The server a:2181 is missing.", "The server a:2181 is serving.");
    assertThat(others.with(past.after(keepers.endMillis()))).isEqualTo(past);
  }

  private void look(int times, double p99Millis, boolean isMissing) {
    var writes = new Traffic(100, 1, p99Millis);
    var server =
        new Overview.Server(
            "a:2181", "7", ServerReport.State.SERVING, 99_000, 0, 0, 0, NONE, writes);
    var overview =
        new Overview(
            isMissing ? List.of() : List.of(server),
            List.of(),
            isMissing ? List.of(server.name()) : List.of(),
            Optional.empty(),
            NONE,
            writes,
            NONE,
            List.of());
    for (int i = 0; i < times; i++) {
      nowMillis += 10_000;
      Chronicle chronicle = new Chronicle(past, nowMillis);
      chronicle.noteServers(overview, 10_000);
      past = past.with(chronicle.with(overview));
    }
  }
}
