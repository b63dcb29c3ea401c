package io.signalbox.server.session;

import java.time.Duration;

/** How fast a client's calls have been answered since its last frame, leaving out stalls. */
final class BatchPace {
  /** A longer wait for the next answer is a stall, and says nothing of the batch. */
  private static final Duration MAX_GAP = Duration.ofMillis(100);

  /** The first answers after a stall are no measure of the rest. */
  private static final Duration MIN_SAMPLE = Duration.ofMillis(500);

  private long answers;
  private long servedNanos;
  private long lastNanos;

  void restart(long nowNanos) {
    answers = 0;
    servedNanos = 0;
    lastNanos = nowNanos;
  }

  void noteAnswer(long nowNanos) {
    answers++;
    servedNanos += Math.min(nowNanos - lastNanos, MAX_GAP.toNanos());
    lastNanos = nowNanos;
  }

  /** How long that many more calls would take, or zero if it is too soon to tell. */
  long nanosFor(int calls) {
    return servedNanos < MIN_SAMPLE.toNanos() ? 0 : servedNanos / answers * calls;
  }
}
