package io.signalbox.server.archive;

import io.signalbox.server.schema.ExpiryIndex.LastTick;
import io.signalbox.server.schema.NodeChange;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Gives an archive's changes times that never go back, so that a time names one zxid. A time that
 * is too high would move every later change with it. So it keeps none that either the archiver's
 * clock or half of the servers' have yet to reach
 * (journal/bug-a-wrong-clock-ruined-the-archive.md).
 */
final class ArchiveClock {
  /** Clocks that are no further apart agree. */
  private static final Duration MAX_SKEW = Duration.ofSeconds(5);

  /** If no server has ticked in so many looks, none runs. */
  private static final int QUIET_LOOKS = 5;

  /** Just after an outage of the store, ticks are old though no clock is wrong. */
  private static final int SKEWED_LOOKS = 3;

  private final Consumer<String> warn;

  /** No later change is earlier. */
  private long floorMillis;

  /** A time that two clocks had reached at the last look. */
  private long agreedMillis;

  private long askedMillis;
  private long latestMillis;
  private long lastTick;

  /** The ticks through this are from before a time in which no server ran. */
  private long staleThrough;

  private int quietLooks;
  private int skewedLooks;
  private boolean hasWarned;

  /**
   * @param floorMillis the latest time that the archive has given a change or a file
   */
  ArchiveClock(long floorMillis, Consumer<String> warn) {
    this.floorMillis = floorMillis;
    this.warn = warn;
  }

  /** Takes the servers' clocks from a look that lay between two times of the archiver's. */
  void note(long asked, long answered, List<LastTick> ticks) {
    long servers =
        reachedByMost(ticks.stream().filter(this::counts).toList())
            .or(() -> reachedByMost(ticks))
            .orElse(asked);
    boolean agrees = Math.abs(asked - servers) <= MAX_SKEW.toMillis();
    long tick = ticks.stream().mapToLong(LastTick::versionstamp).max().orElse(0);
    skewedLooks = agrees ? 0 : skewedLooks + (lastTick != 0 && tick != lastTick ? 1 : 0);
    if (skewedLooks == SKEWED_LOOKS && !hasWarned) {
      hasWarned = true;
      warn.accept(
          "this machine's clock is %,d s from the servers', so the archive's times may be too early: set them right"
              .formatted(Math.abs(asked - servers) / 1000));
    }
    quietLooks = tick == lastTick ? Math.min(QUIET_LOOKS, quietLooks + 1) : 0;
    staleThrough = quietLooks == QUIET_LOOKS ? tick : staleThrough;
    lastTick = tick;
    askedMillis = asked;
    agreedMillis = agrees ? asked : Math.min(asked, servers);
    latestMillis = agrees ? answered : Math.min(answered, servers);
  }

  /** A clock that is behind what two others have shown is wrong. */
  private boolean counts(LastTick tick) {
    return tick.versionstamp() > staleThrough
        && tick.wallMillis().orElse(0) >= floorMillis - MAX_SKEW.toMillis();
  }

  private static Optional<Long> reachedByMost(List<LastTick> ticks) {
    long[] times = ticks.stream().flatMapToLong(it -> it.wallMillis().stream()).sorted().toArray();
    return times.length == 0 ? Optional.empty() : Optional.of(times[(times.length - 1) / 2]);
  }

  long agreedMillis() {
    return agreedMillis;
  }

  long floorMillis() {
    return floorMillis;
  }

  /** The changes that are yet to come were made after this time. */
  void pass(long millis) {
    floorMillis = Math.max(floorMillis, Math.min(millis, agreedMillis));
  }

  /** Moves the next change to no earlier than the last, and no later than the look that had it. */
  NodeChange putInOrder(NodeChange change) {
    floorMillis = Math.max(floorMillis, Math.min(change.millis(), latestMillis));
    return change.at(floorMillis);
  }

  /** The time of an archive that has all changes through the last look. It binds no later one. */
  long caughtUp() {
    pass(agreedMillis);
    return Math.max(floorMillis, quietLooks == QUIET_LOOKS ? askedMillis : 0);
  }
}
