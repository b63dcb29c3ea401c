package io.signalbox.server.lifecycle;

import io.micrometer.core.instrument.Counter;
import io.signalbox.runtime.Loop;
import io.signalbox.server.flow.RecentDelays;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.serve.Connection;
import io.signalbox.server.serve.Ending;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Measures one loop's load, and sends its clients on to other servers when it is told to.
 *
 * <p>The loop's <i>lag</i> is how late its timer runs, plus the time of one trip to the store. A
 * machine that is short of CPU delays its packets long before its threads run late. Measuring costs
 * ten read versions a second.
 */
public final class LoadShedder {
  private static final Duration INTERVAL = Duration.ofMillis(100);

  /** Lag and latency are moving averages, in which each sample has one part in so many. */
  private static final int SMOOTHING = 5;

  /** So one pause, however long, is forgotten in under two seconds. */
  private static final Duration MAX_SAMPLE = Duration.ofSeconds(1);

  /** A session with this many ephemerals is taken to have a lock among them. */
  private static final int MAX_EPHEMERALS = 32;

  /** How many sessions are looked at to find one that can be shed. */
  private static final int MAX_LOOKS = 4;

  /** A minute after the last shedding, closed candidates are left to the collector. */
  private static final int IDLE_REPORTS = 600;

  /**
   * One loop's load, and how its shedding goes.
   *
   * @param delayNanos what the loop's worse waits, and two such trips to the store, add to a write
   * @param retired how many it has told to leave since the loop's start
   * @param shed how many of those have left
   * @param sparesAll whether it has lately looked at every session, and found none to shed
   */
  public record Report(
      int sessions,
      int lagMillis,
      int latencyMillis,
      long delayNanos,
      long retired,
      long shed,
      boolean sparesAll) {
    public static final Report NONE = new Report(0, 0, 0, 0, 0, 0, false);
  }

  private final StoreContext context;
  private final ConnectionRegistry registry;
  private final Counter shedCounter;

  /**
   * Those that have not been looked at yet, oldest first, so that nobody is moved twice running.
   */
  private final Deque<Connection> candidates = new ArrayDeque<>(0);

  /** Those that will close once they have been answered. */
  private final List<Connection> retiring = new ArrayList<>(0);

  private final RecentDelays waits = RecentDelays.ofOwnStalls();
  private final RecentDelays trips = new RecentDelays();

  private boolean isOnTrip;
  private long tripNanos;
  private long lagNanos;
  private long latencyNanos;
  private long shed;
  private int sparedInARow;
  private long idleReports;

  LoadShedder(StoreContext context, ConnectionRegistry registry) {
    this.context = context;
    this.registry = registry;
    this.shedCounter = context.meters().counter("signalbox.connections.shed");
  }

  public Loop loop() {
    return context.loop();
  }

  /** Reports ten times a second, for as long as the loop runs. */
  public void keepReporting(Consumer<Report> listener) {
    long dueNanos = loop().nowNanos() + INTERVAL.toNanos();
    loop()
        .schedule(
            INTERVAL,
            () -> {
              long nowNanos = loop().nowNanos();
              waits.add(nowNanos - dueNanos, nowNanos);
              lagNanos = smooth(lagNanos, nowNanos - dueNanos + tripNanos);
              latencyNanos = smooth(latencyNanos, registry.serving().takeMeanLatencyNanos());
              if (!isOnTrip) {
                timeTripToStore();
              }
              if (++idleReports == IDLE_REPORTS) {
                lookAnew();
              }
              shed += retiring.stream().filter(it -> !it.isOpen()).count();
              retiring.removeIf(it -> !it.isOpen());
              int sessions = registry.greeted() - retiring.size();
              listener.accept(
                  new Report(
                      sessions,
                      (int) (lagNanos / 1_000_000),
                      (int) (latencyNanos / 1_000_000),
                      waits.nanos(nowNanos) + 2 * trips.nanos(nowNanos),
                      shed + retiring.size(),
                      shed,
                      sparedInARow > 0 && sparedInARow >= sessions));
              keepReporting(listener);
            });
  }

  /**
   * Closes one connection, once its requests have been answered, however long that takes: a move is
   * not worth a write whose outcome is unknown. It spares sessions with a sequential ephemeral:
   * they hold or await a lock, and Curator suspends a lock at each disconnect.
   */
  public void shedOne() {
    idleReports = 0;
    look(MAX_LOOKS);
  }

  /** Forgets which sessions it has looked at. */
  public void lookAnew() {
    candidates.clear();
    sparedInARow = 0;
  }

  private static long smooth(long meanNanos, long sampleNanos) {
    return meanNanos + (Math.clamp(sampleNanos, 0, MAX_SAMPLE.toNanos()) - meanNanos) / SMOOTHING;
  }

  /**
   * Only an answer counts. To have lost the store is another trouble, which shedding can't cure.
   */
  private void timeTripToStore() {
    long beganNanos = loop().nowNanos();
    isOnTrip = true;
    context
        .store()
        .freshVersion(
            version -> {
              tripNanos = version.isPresent() ? loop().nowNanos() - beganNanos : 0;
              trips.add(tripNanos, loop().nowNanos());
              isOnTrip = false;
            });
  }

  private void look(int looksLeft) {
    if (candidates.isEmpty()) {
      registry.greetedConnections().stream()
          .filter(Connection::takesCalls)
          .forEach(candidates::add);
    }
    if (looksLeft == 0 || candidates.isEmpty()) {
      return;
    }
    Connection candidate = candidates.remove();
    var owned =
        context.tables().nodes().ephemerals(candidate.lease().session(), "", MAX_EPHEMERALS);
    context
        .readRunner()
        .read(
            ReadRunner.FRESH,
            candidate::takesCalls,
            view -> view.get(owned),
            paths -> {
              if (paths.size() == MAX_EPHEMERALS || paths.stream().anyMatch(Paths::looksNumbered)) {
                sparedInARow++;
                look(looksLeft - 1);
              } else {
                sparedInARow = 0;
                retiring.add(candidate);
                shedCounter.increment();
                candidate.end(Ending.MOVE);
              }
            });
  }
}
