package io.signalbox.server.serve;

import io.signalbox.server.slow.Stage;
import io.signalbox.server.slow.Stopwatch;
import java.util.Arrays;
import java.util.List;

/**
 * When the step of a connection's oldest call entered each {@link Stage}, by that call's place
 * among the {@link WaitingCalls}. A loop keeps them in one array, so that a request allocates
 * nothing for them, and touches nothing that has left the processor's caches.
 */
final class StageMarks {
  /** Those that a step can be in, in their order. */
  private static final List<Stage> STAGES =
      List.of(Stage.ADMISSION, Stage.CONTENTION, Stage.READ, Stage.COMMIT, Stage.EVENTS);

  static final int ADMISSION = 0;
  static final int CONTENTION = 1;
  static final int READ = 2;
  static final int COMMIT = 3;
  static final int EVENTS = 4;

  /** Behind a place's marks is the number of the stage that it is in. */
  private static final int CURRENT = 5;

  private static final int WIDTH = 6;

  private long[] marks = {};

  void grow(int places) {
    marks = Arrays.copyOf(marks, places * WIDTH);
  }

  /** A step begins to serve the call, and reads unless it says otherwise. */
  void begin(int place, long nowNanos) {
    int at = place * WIDTH;
    marks[at + ADMISSION] = nowNanos;
    marks[at + CONTENTION] = nowNanos;
    marks[at + READ] = nowNanos;
    marks[at + CURRENT] = READ;
  }

  /** It goes on to a later stage. If it has been there, nothing changes. */
  void enter(int place, int stage, long nowNanos) {
    int at = place * WIDTH;
    for (int next = (int) marks[at + CURRENT] + 1; next <= stage; next++) {
      marks[at + next] = nowNanos;
      marks[at + CURRENT] = next;
    }
  }

  /** All since it entered this stage turns out to have been spent there, and it now reads. */
  void charge(int place, int stage, long nowNanos) {
    marks[place * WIDTH + CURRENT] = stage;
    enter(place, READ, nowNanos);
  }

  /** The next call may be of the same step. */
  void passOn(int place, int next) {
    System.arraycopy(marks, place * WIDTH, marks, next * WIDTH, WIDTH);
  }

  /** Gives a stopwatch the laps of a call that a step is serving. */
  void replay(int place, Stopwatch times, long nowNanos) {
    int at = place * WIDTH;
    int current = (int) marks[at + CURRENT];
    times.lap(Stage.QUEUE, marks[at + ADMISSION]);
    for (int stage = 0; stage <= current; stage++) {
      times.lap(STAGES.get(stage), stage == current ? nowNanos : marks[at + stage + 1]);
    }
  }
}
