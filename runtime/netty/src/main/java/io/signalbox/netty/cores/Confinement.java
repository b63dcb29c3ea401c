package io.signalbox.netty.cores;

/**
 * Decides once a second whether a process's loops keep to their share of the cores. That helps only
 * while they are busy, and harms if the share is too small or somebody else has it too.
 */
final class Confinement {
  private static final double BUSY_CORES = 0.75;
  private static final double QUIET_CORES = 0.4;
  private static final double FULL_IDLE = 0.04;
  private static final double ROOMY_IDLE = 0.3;

  /** Well under that, so that a process does not come and go as the machine's load wavers. */
  private static final double TIGHT_IDLE = 0.22;

  /** A herd or a slow spell of the host is over sooner. */
  static final int SECONDS_OF_HARM = 3;

  static final int SECONDS_UNTIL_NEXT_TRY = 60;

  /**
   * One second.
   *
   * @param running how many cores the loops used
   * @param waiting how many of the loops waited for a core, on average
   * @param ownIdle the part of the share that was idle
   * @param otherIdle the same of the other cores
   */
  record Load(double running, double waiting, double ownIdle, double otherIdle) {
    private boolean isCramped() {
      return ownIdle < FULL_IDLE && (otherIdle > ROOMY_IDLE || isContended());
    }

    private boolean isContended() {
      return waiting > 2 * running;
    }
  }

  private final int ownCores;
  private boolean isConfined;
  private boolean hasLeftForIdleCores;
  private int secondsOfHarm;
  private int secondsUntilNextTry;

  Confinement(int ownCores) {
    this.ownCores = ownCores;
  }

  boolean isConfined() {
    return isConfined;
  }

  void after(Load load) {
    if (secondsUntilNextTry > 0 && !gainsNothingOutside(load)) {
      secondsUntilNextTry--;
      return;
    }
    secondsUntilNextTry = 0;
    secondsOfHarm = isConfined && load.isCramped() ? secondsOfHarm + 1 : 0;
    if (secondsOfHarm == SECONDS_OF_HARM) {
      isConfined = false;
      hasLeftForIdleCores = !load.isContended();
      secondsUntilNextTry = SECONDS_UNTIL_NEXT_TRY;
    } else {
      isConfined = load.running >= (isConfined ? QUIET_CORES : BUSY_CORES);
    }
  }

  /**
   * The idle cores are gone, and the loops would fit their share again, as after a cold start or a
   * backlog. Outside it they would now only hold up the other processes' loops.
   */
  private boolean gainsNothingOutside(Load load) {
    return hasLeftForIdleCores && load.otherIdle < TIGHT_IDLE && load.running < ownCores;
  }
}
