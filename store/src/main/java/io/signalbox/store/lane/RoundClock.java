package io.signalbox.store.lane;

import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.Rounds;

/**
 * Chooses the round of a lane's next batch. This is the one place where time enters the log: a
 * wrong clock changes how long versions live, but every node still reaches the same verdicts.
 */
final class RoundClock {
  private final Loop loop;
  private long highestRound;
  private long periodSinceNanos;

  RoundClock(Loop loop) {
    this.loop = loop;
    this.periodSinceNanos = loop.nowNanos();
  }

  /** The highest round that any lane is known to have used. */
  long highestRound() {
    return highestRound;
  }

  void hear(long round) {
    if (Rounds.period(round) > Rounds.period(highestRound)) {
      periodSinceNanos = loop.nowNanos();
    }
    highestRound = Math.max(highestRound, round);
  }

  /** Joins a round that other lanes have begun, if there is one, since that completes soonest. */
  long roundAfter(long lastRound) {
    hear(lastRound);
    if (loop.nowNanos() - periodSinceNanos >= Rounds.PERIOD.toNanos()) {
      return Rounds.firstOfPeriod(Rounds.period(highestRound) + 1);
    }
    return Math.max(lastRound + 1, highestRound);
  }
}
