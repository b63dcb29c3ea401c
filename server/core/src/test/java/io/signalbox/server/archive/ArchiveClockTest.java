package io.signalbox.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import io.signalbox.server.schema.ExpiryIndex.LastTick;
import io.signalbox.server.schema.Member;
import io.signalbox.server.schema.ServerLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** When the archiver says that a clock is wrong. */
class ArchiveClockTest {
  private final List<String> warnings = new ArrayList<>();
  private final ArchiveClock clock = new ArchiveClock(0, warnings::add);
  private long nowMillis = 1_000_000;

  @Test
  void notForTicksThatAnOutageHasHeldUp() {
    seeTicksThatAreSoOld(0, 0, 7000, 0, 7000, 7000, 0);

    assertThat(warnings).isEmpty();
  }

  @Test
  void butOnceIfTheyAreAllBehind() {
    seeTicksThatAreSoOld(7000, 7000, 7000, 7000, 7000, 7000);

    assertThat(warnings).singleElement().asString().contains("7 s from the servers");
  }

  private void seeTicksThatAreSoOld(int... ageMillis) {
    var server = new Member(1, new Address("server", 1));
    for (int age : ageMillis) {
      nowMillis += 200;
      var tick =
          new LastTick(
              server,
              nowMillis,
              new ServerLoad(0, 0, 0, 0, false),
              OptionalLong.of(nowMillis - age));
      clock.note(nowMillis, nowMillis, List.of(tick));
    }
  }
}
