package io.signalbox.server.session;

import io.signalbox.protocol.Call;
import io.signalbox.runtime.Loop;
import io.signalbox.server.limits.Backpressure;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Has one loop's huge frames take turns at being decoded. A megabyte of short paths takes tens of
 * milliseconds, and any number may end together. So each is followed by a rest, in which the loop
 * serves everybody else. The frames wait in their {@link Backlog}s, where they are counted, and
 * their clients' pings are still heard.
 */
final class DecodingTurns {
  /** Twice the pieces into which stock clients cut a list of watches, so those never wait. */
  private static final int MIN_HUGE_BYTES = 256 * 1024;

  /** Leaves a loop 250 MB a second, which is more than a store takes. */
  private static final long MIN_REST_NANOS_A_BYTE = 4;

  /** A longer decoding met a pause of the process. */
  private static final Duration MAX_REST = Duration.ofMillis(250);

  private final Loop loop;
  private final Backpressure backpressure;
  private final SequencedSet<Inbox> waiting = new LinkedHashSet<>();
  private boolean isResting;

  DecodingTurns(Loop loop, Backpressure backpressure) {
    this.backpressure = backpressure;
    this.loop = loop;
  }

  /** Tells whether a frame may be decoded now. If not, its connection is flushed when it may. */
  boolean admits(Inbox connection, int frameBytes) {
    boolean mustWait = frameBytes >= MIN_HUGE_BYTES && isResting;
    if (mustWait) {
      waiting.add(connection);
      backpressure.note();
    }
    return !mustWait;
  }

  /** As {@link Call#decode}, for a frame that has been admitted. */
  Call decode(byte[] bytes, int offset, int length) {
    if (length < MIN_HUGE_BYTES) {
      return Call.decode(bytes, offset, length);
    }
    isResting = true;
    long beganNanos = loop.nowNanos();
    Call call = Call.decode(bytes, offset, length);
    long restNanos = Math.max(loop.nowNanos() - beganNanos, MIN_REST_NANOS_A_BYTE * length);
    loop.schedule(Duration.ofNanos(Math.min(restNanos, MAX_REST.toNanos())), this::endRest);
    return call;
  }

  void leave(Inbox connection) {
    waiting.remove(connection);
  }

  private void endRest() {
    isResting = false;
    while (!isResting && !waiting.isEmpty()) {
      waiting.removeFirst().flush();
    }
  }
}
