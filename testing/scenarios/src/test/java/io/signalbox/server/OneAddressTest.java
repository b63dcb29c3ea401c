package io.signalbox.server;

import static io.signalbox.server.Client.exists;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.signalbox.fakes.KnownBug;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.MemoryShares;
import io.signalbox.server.config.ServerSettings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the clients of one address can take of a server. */
class OneAddressTest extends WithOperator {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsManySessionsLeaveRoomForAnothersWatches(boolean areAbandoned) {
    startWithLittleRoom();
    flood(areAbandoned);
    Client modest = clientAt("10.0.0.2");
    modest.connect(0);

    var outcomes = modest.outcomes(Client.times(5, i -> exists("/lock-" + i, true)));
    assertThat(outcomes).containsOnly(ErrorCode.NO_NODE);
  }

  @Test
  void theRoomThatTheyHadComesBackWhenTheyExpire() {
    startWithLittleRoom();
    long admitted = flood(true);
    rig.runFor(ofSeconds(60));

    assertThat(admitted).isLessThan(250);
    assertThat(flood(true)).isCloseTo(admitted, withinPercentage(10));
  }

  private void startWithLittleRoom() {
    ServerSettings usual = ServerSettings.DEFAULTS;
    ClientLimits small = usual.limits().withMemory(new MemoryShares(64 << 20, 64 << 10, 64 << 20));
    rig = new Rig(1, 1, usual.with(usual.secrets(), small, usual.audit()));
  }

  /** Tells how many of its sessions got their watch. */
  private long flood(boolean areAbandoned) {
    long admitted = 0;
    for (int i = 0; i < 500; i++) {
      Client greedy = clientAt("10.0.0.1");
      greedy.connect(0);
      admitted += greedy.call(exists("/" + i, true)).error() == ErrorCode.NO_NODE ? 1 : 0;
      if (areAbandoned) {
        greedy.cut();
      }
    }
    return admitted;
  }

  @Test
  @ExpectedToFail(
      value = "No limit counts a login, or a list of watches.",
      withExceptions = KnownBug.class)
  void itsLoginsStayWithinItsLimit() {
    limit(address("10.0.0.0/8"), 10, 10, 1000, 0);
    Client greedy = clientAt("10.0.0.1");
    greedy.connect(0);
    IntStream.range(0, 2000).forEach(_ -> greedy.send(Client.auth("digest", "ann:secret")));
    rig.runFor(ofSeconds(2));

    KnownBug.showsIn(() -> assertThat(greedy.frames.size()).isLessThan(200));
  }
}
