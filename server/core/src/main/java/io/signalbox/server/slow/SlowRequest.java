package io.signalbox.server.slow;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;

/**
 * A request that was slow, and why.
 *
 * @param atMillis when it ended, by its server's wall clock
 * @param path as its client wrote it, and so perhaps no valid one. That of a multi is its first.
 * @param result "ok", the name of a refusal, or "unanswered" if its connection closed first
 * @param stages the microseconds of each in which it spent any
 * @param reason a sentence that backs the cause. It has no text that a client chose.
 * @param others how many slow requests like it were left out, for which it stands
 */
public record SlowRequest(
    long atMillis,
    long micros,
    long session,
    String client,
    List<String> users,
    String operation,
    String path,
    String result,
    Map<Stage, Long> stages,
    Cause cause,
    String reason,
    long others) {
  public SlowRequest {
    // JSON reads a constant that this version lacks as null.
    requireNonNull(cause);
  }

  SlowRequest standingForMore(long more) {
    return new SlowRequest(
        atMillis,
        micros,
        session,
        client,
        users,
        operation,
        path,
        result,
        stages,
        cause,
        reason,
        others + more);
  }
}
