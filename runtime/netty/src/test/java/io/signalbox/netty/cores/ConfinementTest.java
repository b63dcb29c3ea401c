package io.signalbox.netty.cores;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.netty.cores.Confinement.Load;
import org.junit.jupiter.api.Test;

class ConfinementTest {
  private static final Load IDLE = new Load(0.1, 0, 0.9, 0.9);
  private static final Load BUSY = new Load(3, 1, 0.2, 0.5);

  private final Confinement confinement = new Confinement(4);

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
    assertThat(after(Confinement.SECONDS_UNTIL_NEXT_TRY, BUSY)).isFalse();
    assertThat(after(1, BUSY)).isTrue();
  }

  @Test
  void loopsLeaveCoresThatOthersHaveTooOnAFullMachine() {
    after(1, BUSY);
    assertThat(after(Confinement.SECONDS_OF_HARM, new Load(1, 3, 0, 0))).isFalse();
  }

  @Test
  void loopsReturnAtOnceWhenTheMachineHasFilledAndTheyFitTheirCores() {
    after(1, BUSY);
    assertThat(after(Confinement.SECONDS_OF_HARM, new Load(4, 1, 0, 0.6))).isFalse();
    assertThat(after(5, new Load(4.5, 1, 0.1, 0.1))).isFalse();
    assertThat(after(1, new Load(3.5, 1, 0.1, 0.1))).isTrue();
    assertThat(after(5, BUSY)).isTrue();
  }

  @Test
  void loopsDoNotReturnEarlyToCoresThatOthersHaveToo() {
    Load contended = new Load(1, 3, 0, 0);
    after(1, BUSY);
    after(Confinement.SECONDS_OF_HARM, contended);
    for (int second = 0; second < Confinement.SECONDS_UNTIL_NEXT_TRY; second++) {
      assertThat(after(1, contended)).isFalse();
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
