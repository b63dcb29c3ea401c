package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.exists;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Transaction;
import io.signalbox.fakes.ModelStore;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One commit in the middle of a cleanup is held up, while all three servers tick as usual. */
class HeldCleanupTest {
  @Test
  void theRestOfItsNodesGoInTime() {
    assertThatTheyGoInTime(1);
  }

  @Test
  void evenIfThreeAttemptsAtItAreHeldUp() {
    assertThatTheyGoInTime(3);
  }

  /** From 400 ms on, each attempt has been sent again by the time that it meets its conflict. */
  @ParameterizedTest
  @CsvSource({"sets, 200", "sets, 600", "watches, 200", "watches, 600"})
  void aLockGoesInTimeThoughEveryAttemptIsHeldUpAndRaced(String rivals, int heldMillis) {
    Rig rig = new Rig(3);
    Client setter = rig.connect(0);
    Client owner = rig.connect(0);
    owner.must(create("/q", PERSISTENT), create("/q/lock", EPHEMERAL));
    owner.must(QuotaTest.quotaOn("/q", "count=100"));
    owner.cut();
    rig.runFor(ofSeconds(10));
    Predicate<Transaction> deletes = Rig.touching("/q/lock").and(Rig.writesFor(setter).negate());
    ModelStore.Hold next = rig.store.holdNext(deletes);

    Duration end = owner.lastSent.plusSeconds(40);
    while (rig.now().compareTo(end) < 0 && !rig.keys(it -> it.startsWith("c/q\\x00")).isEmpty()) {
      if (next.hasCaught()) {
        rig.simulation.after(ofMillis(heldMillis), next::release);
        next = rig.store.holdNext(deletes);
        if (rivals.equals("sets")) {
          setter.send(set("/q/lock", "x"));
        } else {
          rig.connect(0).send(exists("/q/lock", true));
        }
      }
      rig.runFor(ofMillis(50));
    }

    assertThat(rig.now().minus(owner.lastSent)).isLessThan(ofSeconds(15));
    rig.runFor(ofSeconds(3));
    assertThat(rig.count("sessions.expired")).isPositive();
  }

  private static void assertThatTheyGoInTime(int heldAttempts) {
    Rig rig = new Rig(3);
    Client owner = rig.connect(0);
    owner.must(times(3000, i -> create("/e-%04d".formatted(i), EPHEMERAL)));
    List<ModelStore.Hold> held =
        Stream.generate(() -> rig.store.holdNext(Rig.touching("/e-2000")))
            .limit(heldAttempts)
            .toList();
    owner.cut();

    rig.runFor(ofSeconds(15));

    assertThat(held.getFirst().hasCaught()).isTrue();
    assertThat(rig.keys(key -> key.startsWith("n/e-")).size()).isZero();
  }
}
