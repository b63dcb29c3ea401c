package io.signalbox.simulator;

import io.signalbox.history.Entry;
import io.signalbox.history.Reach;
import io.signalbox.history.Recorder;
import io.signalbox.runtime.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Records each fault in the history from its beginning to its end, and knows when all are over. */
final class Episodes {
  /** For a fault that keeps messages on their way for as long as it lasts. */
  static final long HOLDS_MESSAGES = Entry.FaultBegan.UNTIL_IT_ENDS;

  /** TCP notices that a fault is over only when it next retransmits. */
  private static final Duration RETRANSMISSION = Duration.ofMillis(200);

  private final World world;
  private final Recorder recorder;
  private final List<String> outages = new ArrayList<>();
  private int begun;
  private int open;
  private boolean isWide;

  Episodes(World world, Recorder recorder) {
    this.world = world;
    this.recorder = recorder;
  }

  /** For combined nodes, where what befalls one part befalls the other, whichever it names. */
  void widenEveryReach() {
    isWide = true;
  }

  /** What a fault of these hosts, or of the links between them, touches. */
  static Reach reachOf(List<String> hosts) {
    return new Reach(
        hosts.stream().anyMatch(host -> host.startsWith("store-")),
        hosts.stream()
            .filter(host -> host.startsWith("server-"))
            .map(host -> new Address(host, ServerMachine.CLIENT_PORT).toString())
            .toList(),
        hosts.contains(Cluster.CLIENTS));
  }

  /** Records a fault that begins now and lasts from a moment to longer than any session. */
  void begin(String kind, String victim, Reach reach, long maxHoldNanos, Runnable undo) {
    begin(kind, victim, reach, maxHoldNanos, world.dice().millis(10, 12_000), RETRANSMISSION, undo);
  }

  /**
   * Records a fault that begins now.
   *
   * @param aftermath how long after the undoing the fault can still hold a message
   * @return its name in the history
   */
  String begin(
      String kind,
      String victim,
      Reach reach,
      long maxHoldNanos,
      Duration duration,
      Duration aftermath,
      Runnable undo) {
    String what = "#" + ++begun + " " + kind + " " + victim;
    world.counters().count("fault: " + kind);
    recorder.faultBegan(what, maxHoldNanos, isWide ? reach.withEveryNode() : reach);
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

  /** Records a fault that begins now and holds no message. The result is its name. */
  String beginOpen(String kind, Reach reach) {
    String what = "#" + ++begun + " " + kind;
    world.counters().count("fault: " + kind);
    recorder.faultBegan(what, 0, reach);
    return what;
  }

  /** Ends one that was {@linkplain #beginOpen open}. */
  void end(String what) {
    recorder.faultEnded(what);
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
