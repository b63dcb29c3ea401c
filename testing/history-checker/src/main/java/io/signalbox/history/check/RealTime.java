package io.signalbox.history.check;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** Checks that zxids follow real time (<i>fresh</i>), and that service returns (recovery). */
final class RealTime {
  /** Ample for a client to give up on a dead connection, and for the store to elect leaders. */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(30).toNanos();

  private final Transcript transcript;
  private final Timeline timeline;
  private final Verdict verdict;

  RealTime(Transcript transcript, Timeline timeline, Verdict verdict) {
    this.transcript = transcript;
    this.timeline = timeline;
    this.verdict = verdict;
  }

  /** That the answer is right for its zxid is for {@link Replay} to check. */
  void checkFresh(Call call) {
    boolean isRead = !call.request.isWrite() && !call.request.steps().isEmpty();
    if (isRead && timeline.isUnderFault(call.sentNanos)) {
      verdict.exercised(Promise.FRESH);
    }
    if (!call.isPlaced()) {
      return;
    }
    long leastZxid = call.floorZxid + (call.isAcknowledgedWrite() ? 1 : 0);
    if (call.reply.zxid() < leastZxid) {
      verdict.violated(
          Promise.FRESH,
          call.answeredNanos,
          call + " was sent after a client had seen zxid " + call.floorZxid);
    }
  }

  void checkRecovery() {
    long calmNanos = transcript.calmNanos;
    if (calmNanos == Session.NEVER) {
      return;
    }
    Map<Integer, Long> servedNanos = new TreeMap<>();
    for (Connection connection : transcript.connections()) {
      int client = connection.opened.client();
      if (connection.opened.nanos() < calmNanos) {
        servedNanos.putIfAbsent(client, Session.NEVER);
      }
      for (Call call : connection.calls) {
        if (call.sentNanos > calmNanos && call.isAcknowledgedWrite()) {
          servedNanos.merge(client, call.answeredNanos, Math::min);
        }
      }
    }
    servedNanos.forEach(
        (client, nanos) -> {
          verdict.exercised(Promise.RECOVERY);
          if (nanos - calmNanos > RECOVERY_NANOS) {
            verdict.violated(
                Promise.RECOVERY,
                calmNanos,
                "client %d had no write acknowledged within %s of the last fault"
                    .formatted(client, Verdict.seconds(RECOVERY_NANOS)));
          }
        });
  }
}
