package io.signalbox.server;

import static io.signalbox.server.Client.set;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rate holds within a fifth for a session that never stays long on one server. */
class MovingRateTest extends WithOperator {
  private static final int SECONDS = 30;

  @Test
  @ExpectedToFail(
      value = "It leaves each server before its share there has grown.",
      withExceptions = KnownBug.class)
  void thoughItGoesOnAfterFifteenRequests() {
    int servers = 3;
    int rate = 100;
    int requests = 15;
    rig.runFor(Duration.ofSeconds(1));
    limit(path("/"), rate, 0, 0, 0);
    Client client = rig.connect(0);
    int writes = 0;
    for (Duration end = rig.now().plusSeconds(SECONDS); rig.now().compareTo(end) < 0; ) {
      client.must(set("/", ""));
      if (++writes % requests == 0) {
        client.connect(writes / requests % servers);
      }
    }

    double share = (double) writes / SECONDS / rate;
    assertThat(share).isLessThanOrEqualTo(1.2);
    KnownBug.showsIn(() -> assertThat(share).isGreaterThanOrEqualTo(0.8));
  }
}
