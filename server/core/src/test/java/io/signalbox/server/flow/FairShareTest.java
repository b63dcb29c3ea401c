package io.signalbox.server.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairShareTest {
  private static final long POOL = 1 << 20;

  @Test
  void aClientThatIsAloneGetsHalf() {
    assertThat(takeAll(0)).isBetween(POOL / 2, POOL * 9 / 16);
  }

  @Test
  void aThousandGreedyClientsThatNeverGiveBackLeaveRoomForAModestOne() {
    long used = 0;
    for (int greedy = 0; greedy < 1000; greedy++) {
      used += takeAll(used);
    }

    assertThat(takeAll(used)).isGreaterThanOrEqualTo(POOL / 20_000);
  }

  @Test
  void aFullPoolAdmitsNobody() {
    assertThat(FairShare.admits(1, POOL, POOL)).isFalse();
  }

  private static long takeAll(long usedByOthers) {
    long own = 0;
    while (FairShare.admits(own + 1, usedByOthers + own + 1, POOL)) {
      own++;
    }
    return own;
  }
}
