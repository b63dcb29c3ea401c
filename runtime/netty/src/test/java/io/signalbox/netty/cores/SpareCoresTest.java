package io.signalbox.netty.cores;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class SpareCoresTest {
  @Test
  void pollingDoesNotEndItselfButOtherWorkEndsIt() {
    assertThat(decisions(4, 0.6, 0.85, 0.6, 0.4, 0.6, 0.9))
        .containsExactly(false, true, true, false, false, true);
  }

  @Test
  void aSmallMachineHasNone() {
    assertThat(decisions(2, 1, 1)).containsOnly(false);
  }

  private static List<Boolean> decisions(int cores, double... idleSeconds) {
    List<Boolean> heard = new ArrayList<>();
    DoubleStream.of(idleSeconds).forEach(new SpareCores(cores, heard::add)::after);
    return heard;
  }
}
