package io.signalbox.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class ScratchClusterTest {
  @Test
  @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void itServesItsClientsHoweverSlowTheMachine() {
    assertThat(WarmUp.run(soFar -> soFar < 1_000)).isGreaterThanOrEqualTo(1_000);
  }
}
