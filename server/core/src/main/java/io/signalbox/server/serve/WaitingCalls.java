package io.signalbox.server.serve;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.Call;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The decoded and unanswered calls of all one loop's connections. Each has a numbered <i>place</i>,
 * which leads to that of its connection's next call. A connection keeps only such numbers. So it
 * needs no queue of its own, which would be cold whenever a call came, and the collector need not
 * search old connections for young calls (journal/decisions/requests/a-flat-connection.md).
 */
final class WaitingCalls {
  /** In place of a place. */
  static final int NONE = -1;

  private @Nullable Call[] calls = {};
  private @Nullable Step[] steps = {};
  private long[] heardNanos = {};
  private long[] arrivedNanos = {};

  /** For a free place, the next that is free. The last one freed is the first to be used. */
  private int[] next = {};

  private int free = NONE;

  final StageMarks marks = new StageMarks();

  /**
   * Puts a call behind another or {@link #NONE}, and returns its place.
   *
   * @param heard when its client had last been heard from, which is no earlier than it arrived
   */
  int add(int last, Call call, long heard, long arrived) {
    if (free == NONE) {
      grow();
    }
    int place = free;
    free = next[place];
    next[place] = NONE;
    calls[place] = call;
    heardNanos[place] = heard;
    arrivedNanos[place] = arrived;
    if (last != NONE) {
      next[last] = place;
    }
    return place;
  }

  /** Frees the place of a connection's oldest call, and returns that of its next. */
  int remove(int place) {
    int following = next[place];
    if (following != NONE) {
      marks.passOn(place, following);
    }
    calls[place] = null;
    steps[place] = null;
    next[place] = free;
    free = place;
    return following;
  }

  private void grow() {
    free = next.length;
    int places = Math.max(64, 2 * free);
    calls = Arrays.copyOf(calls, places);
    steps = Arrays.copyOf(steps, places);
    heardNanos = Arrays.copyOf(heardNanos, places);
    arrivedNanos = Arrays.copyOf(arrivedNanos, places);
    next = Arrays.copyOf(next, places);
    marks.grow(places);
    for (int place = free; place < places; place++) {
      next[place] = place + 1 < places ? place + 1 : NONE;
    }
  }

  Call call(int place) {
    return requireNonNull(calls[place], "the place is free");
  }

  int next(int place) {
    return next[place];
  }

  long heardNanos(int place) {
    return heardNanos[place];
  }

  long arrivedNanos(int place) {
    return arrivedNanos[place];
  }

  /** The step that serves this call alone, if there is one. */
  @Nullable Step step(int place) {
    return steps[place];
  }

  void setStep(int place, @Nullable Step step) {
    steps[place] = step;
  }

  /** A connection's calls from this place on, none of which may be removed meanwhile. */
  Iterator<Call> from(int first) {
    return new Iterator<>() {
      private int place = first;

      @Override
      public boolean hasNext() {
        return place != NONE;
      }

      @Override
      public Call next() {
        Call call = call(place);
        place = next[place];
        return call;
      }
    };
  }
}
