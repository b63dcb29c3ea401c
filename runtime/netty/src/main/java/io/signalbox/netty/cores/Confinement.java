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

  /** A herd or a slow spell of the host is over sooner. */
  static final int SECONDS_OF_HARM = 3;

  /** A cold start or a backlog is soon over, and outside their share the loops hold up others. */
  static final int FIRST_SECONDS_AWAY = 4;

  static final int MAX_SECONDS_AWAY = 60;

  /** So soon after a return, one second of harm sends the loops away again, and for longer. */
  static final int SECONDS_OF_A_TRIAL = 10;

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
      return ownIdle < FULL_IDLE && (otherIdle > ROOMY_IDLE || waiting > 2 * running);
    }
  }

  private boolean isConfined;
  private int secondsOfHarm;
  private int secondsAway;
  private int secondsUntilNextTry;
  private int secondsOnTrial;

  boolean isConfined() {
    return isConfined;
  }

  void after(Load load) {
    if (secondsUntilNextTry > 0) {
      secondsUntilNextTry--;
      return;
    }
    boolean isOnTrial = secondsOnTrial > 0;
    secondsOfHarm = isConfined && load.isCramped() ? secondsOfHarm + 1 : 0;
    if (secondsOfHarm >= (isOnTrial ? 1 : SECONDS_OF_HARM)) {
      isConfined = false;
      secondsAway = Math.min(MAX_SECONDS_AWAY, FIRST_SECONDS_AWAY * (isOnTrial ? secondsAway : 1));
      secondsUntilNextTry = secondsAway;
      secondsOnTrial = SECONDS_OF_A_TRIAL;
    } else {
      secondsOnTrial = Math.max(0, secondsOnTrial - 1);
      isConfined = load.running >= (isConfined ? QUIET_CORES : BUSY_CORES);
    }
  }
}
