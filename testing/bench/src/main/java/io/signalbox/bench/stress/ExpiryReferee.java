package io.signalbox.bench.stress;

import io.signalbox.bench.report.Tally;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Times each deletion from its owner's last heartbeat plus the timeout. The heartbeat is taken to
 * be when it was sent and the deletion when its event arrived, so one that looks early surely was.
 * One that looks late was late for the client that waited for it.
 */
final class ExpiryReferee implements Consumer<Tally> {
  /** What <i>prompt-cleanup</i> allows after the timeout. */
  static final int PROMISED_SECONDS = 5;

  static final String LATENCY = "deletion after timeout";
  static final String EARLY = "deletions before timeout";

  private static final String SILENCE_FACT = "silence";
  private static final String DELETION_FACT = "deletion";

  /** Null while the session lives. */
  private final Long[] deadlineNanos;

  ExpiryReferee(int sessions) {
    deadlineNanos = new Long[sessions];
  }

  static void onSilence(Tally tally, int session, long deadlineNanos) {
    tally.fact(SILENCE_FACT, session, deadlineNanos);
  }

  static void onDeletion(Tally tally, int owner, long seenNanos) {
    tally.fact(DELETION_FACT, owner, seenNanos);
  }

  @Override
  public void accept(Tally tally) {
    long[] silences = tally.takeFacts(SILENCE_FACT);
    for (int row = 0; row < silences.length; row += 2) {
      deadlineNanos[(int) silences[row]] = silences[row + 1];
    }
    long[] deletions = tally.takeFacts(DELETION_FACT);
    for (int row = 0; row < deletions.length; row += 2) {
      Long deadline = deadlineNanos[(int) deletions[row]];
      long afterNanos = deadline == null ? -1 : deletions[row + 1] - deadline;
      tally.time(LATENCY, afterNanos);
      if (afterNanos < 0) {
        tally.count(EARLY);
        tally.wrong(
            "no-early-expiry", "a node of session " + deletions[row] + " went before its timeout");
      } else if (afterNanos > TimeUnit.SECONDS.toNanos(PROMISED_SECONDS)) {
        tally.wrong(
            "prompt-cleanup",
            "a node of session %d went %d ms after its timeout"
                .formatted(deletions[row], TimeUnit.NANOSECONDS.toMillis(afterNanos)));
      }
    }
  }
}
