package io.signalbox.netty.cores;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.netty.cores.Confinement.Load;
import org.junit.jupiter.api.Test;

class ConfinementTest {
  private static final Load IDLE = new Load(0.1, 0, 0.9, 0.9);
  private static final Load BUSY = new Load(3, 1, 0.2, 0.5);

  private final Confinement confinement = new Confinement();

  @Test
  void loopsKeepToTheirCoresOnlyWhileTheyAreBusy() {
    assertThat(after(5, IDLE)).isFalse();
    assertThat(after(1, BUSY)).isTrue();
    assertThat(after(1, IDLE)).isFalse();
  }

  @Test
  void loopsLeaveFullCoresWhileOthersIdleAndTryAgainLater() {
    Load cramped = new Load(4, 1, 0, 0.6);
    after(1, BUSY);
    assertThat(after(Confinement.SECONDS_OF_HARM - 1, cramped)).isTrue();
    assertThat(after(1, cramped)).isFalse();
    assertThat(after(Confinement.FIRST_SECONDS_AWAY, BUSY)).isFalse();
    assertThat(after(1, BUSY)).isTrue();
  }

  @Test
  void loopsLeaveCoresThatOthersHaveTooOnAFullMachine() {
    after(1, BUSY);
    assertThat(after(Confinement.SECONDS_OF_HARM, new Load(1, 3, 0, 0))).isFalse();
  }

  @Test
  void loopsThatNeverFitTheirCoresSpendLittleTimeThere() {
    int confined = 0;
    for (int second = 0; second < 600; second++) {
      confined += after(1, new Load(1, 3, 0, 0)) ? 1 : 0;
    }
    assertThat(confined).isBetween(10, 15);
  }

  @Test
  void eachOfManyShortBacklogsCostsOnlyAFewSecondsAway() {
    after(1, BUSY);
    for (int backlog = 0; backlog < 5; backlog++) {
      assertThat(after(Confinement.SECONDS_OF_HARM, new Load(4, 1, 0, 0.6))).isFalse();
      assertThat(after(Confinement.FIRST_SECONDS_AWAY + 1, BUSY)).isTrue();
      after(Confinement.SECONDS_OF_A_TRIAL, BUSY);
    }
  }

  @Test
  void loopsStayThroughTheirOwnClustersOverload() {
    assertThat(after(100, new Load(4, 2, 0, 0.1))).isTrue();
  }

  private boolean after(int seconds, Load load) {
    for (int second = 0; second < seconds; second++) {
      confinement.after(load);
    }
    return confinement.isConfined();
  }
}
