package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.ModelStore;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
