package io.signalbox.server.limits;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DetourTest {
  private static final long SECOND = 1_000_000_000;
  private static final Detour.Order ORDER = new Detour.Order(7, 6000);

  private final Detour detour = new Detour();

  @Test
  void aSessionIsPassedOnOnceInEachStep() {
    detour.obey(ORDER, 0);
    assertThat(detour.passesOn(1, 10_000, 0)).isTrue();
    detour.obey(ORDER, SECOND);
    assertThat(detour.passesOn(1, 10_000, SECOND)).isFalse();

    detour.obey(new Detour.Order(8, 6000), SECOND);
    assertThat(detour.passesOn(1, 10_000, SECOND)).isTrue();
  }

  @Test
  void aNewSessionOrOneWithLittleTimeIsTaken() {
    detour.obey(ORDER, 0);

    assertThat(detour.passesOn(0, 10_000, 0)).isFalse();
    assertThat(detour.passesOn(1, 5999, 0)).isFalse();
  }

  @Test
  void itEndsWhenItIsCalledOffOrTheCommandHasGone() {
    assertThat(detour.passesOn(1, Integer.MAX_VALUE, -SECOND)).isFalse();
    detour.obey(ORDER, 0);
    assertThat(detour.passesOn(1, 10_000, 4 * SECOND)).isFalse();

    detour.obey(ORDER, 5 * SECOND);
    detour.obey(Detour.Order.NONE, 5 * SECOND);
    assertThat(detour.passesOn(1, 10_000, 5 * SECOND)).isFalse();
  }
}
