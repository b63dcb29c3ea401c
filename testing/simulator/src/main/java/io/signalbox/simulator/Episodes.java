package io.signalbox.simulator;

import io.signalbox.history.Entry;
import io.signalbox.history.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Records each fault in the history from its beginning to its end, and knows when all are over. */
final class Episodes {
  /** For a fault that keeps heartbeats on their way to the store, which puts off an expiry. */
  static final long HOLDS_HEARTBEATS = Entry.FaultBegan.UNTIL_IT_ENDS;

  /** TCP notices that a fault is over only when it next retransmits. */
  private static final Duration RETRANSMISSION = Duration.ofMillis(200);

  private final World world;
  private final Recorder recorder;
  private final List<String> outages = new ArrayList<>();
  private int begun;
  private int open;

  Episodes(World world, Recorder recorder) {
    this.world = world;
    this.recorder = recorder;
  }

  /** Records a fault that begins now and lasts from a moment to longer than any session. */
  void begin(String kind, String victim, long maxHoldNanos, Runnable undo) {
    begin(kind, victim, maxHoldNanos, world.dice().millis(10, 12_000), RETRANSMISSION, undo);
  }

  /**
   * Records a fault that begins now.
   *
   * @param aftermath how long after the undoing the fault can still hold a heartbeat
   * @return its name in the history
   */
  String begin(
      String kind,
      String victim,
      long maxHoldNanos,
      Duration duration,
      Duration aftermath,
      Runnable undo) {
    String what = "#" + ++begun + " " + kind + " " + victim;
    world.counters().count("fault: " + kind);
    recorder.faultBegan(what, maxHoldNanos);
    open++;
    world
        .simulation()
        .after(
            duration,
            () -> {
              undo.run();
              open--;
              world.simulation().after(aftermath, () -> recorder.faultEnded(what));
            });
    return what;
  }

  /** Notes that sessions must not age during the fault of this name. */
  void noteOutage(String what) {
    outages.add(what);
  }

  List<String> outages() {
    return outages;
  }

  boolean areOver() {
    return open == 0;
  }
}
