package io.signalbox.data.archive;

import io.signalbox.server.schema.events.NodeChange;
import io.signalbox.server.schema.sessions.ExpiryIndex.LastTick;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Gives an archive's changes times that go back only at a {@link ClockJump}. A time that is too
 * high would move every later change with it. So it keeps none that either the archiver's clock or
 * half of the servers' have yet to reach
 * (journal/bugs/recovery/bug-a-wrong-clock-ruined-the-archive.md). Once those have agreed, it goes
 * by the steady clock whenever they do not.
 */
final class ArchiveClock {
  /** Clocks that are no further apart agree. */
  private static final Duration MAX_SKEW = Duration.ofSeconds(5);

  /** If no server has ticked in so many looks, none runs. */
  private static final int QUIET_LOOKS = 5;

  /** Just after an outage of the store, ticks are old though no clock is wrong. */
  private static final int SKEWED_LOOKS = 3;

  /** An archiver that keeps up reads a change within this time. */
  private static final Duration LOOK = Duration.ofSeconds(1);

  /** By then every server that runs has ticked. */
  private static final int FIRST_LOOKS = 10;

  /** The archiver's two clocks at one moment. Nobody sets the steady one. */
  record Reading(long wallMillis, long steadyMillis) {}

  private final Consumer<String> warn;

  /** No later change is earlier. */
  private long floorMillis;

  /** A time that two clocks had reached at the last look. */
  private long agreedMillis;

  private long askedMillis;
  private long latestMillis;
  private long lastTick;

  /**
   * The ticks through this are from before the first look, or before a time in which no server ran.
   */
  private long staleThrough;

  /** The wall clock less the steady one, when the servers last agreed with it. */
  private OptionalLong offsetMillis = OptionalLong.empty();

  /** By how much that has jumped, and the floor has not. */
  private long jumpMillis;

  private int firstLooks;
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
  void note(Reading before, Reading after, List<LastTick> ticks) {
    long asked = before.wallMillis;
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
    staleThrough = quietLooks == QUIET_LOOKS || firstLooks == 0 ? tick : staleThrough;
    firstLooks = Math.min(FIRST_LOOKS, firstLooks + 1);
    lastTick = tick;
    askedMillis = asked;
    if (agrees) {
      long offset = asked - before.steadyMillis;
      long change = offset - offsetMillis.orElse(offset);
      jumpMillis += Math.abs(change) > MAX_SKEW.toMillis() ? change : 0;
      offsetMillis = OptionalLong.of(offset);
    }
    if (offsetMillis.isPresent()) {
      agreedMillis = before.steadyMillis + offsetMillis.getAsLong();
      // The two clocks' milliseconds do not begin together.
      latestMillis = after.steadyMillis + offsetMillis.getAsLong() + 1;
    } else {
      agreedMillis = Math.min(asked, servers);
      latestMillis = Math.min(after.wallMillis, servers);
    }
  }

  /** False while the servers' clocks may only seem to be behind, since their ticks are old. */
  boolean canDate() {
    return offsetMillis.isPresent() || firstLooks == FIRST_LOOKS;
  }

  /** Moves the floor if the clocks have been set, and tells whether they have. */
  boolean followJump(List<NodeChange> next, boolean areAll) {
    long before = floorMillis;
    long after = before + jumpMillis;
    // The steady clock stands still on a suspended machine, while the cluster's changes go on.
    boolean hasSlept =
        jumpMillis > 0
            && (!areAll
                || next.stream()
                    .anyMatch(
                        it ->
                            Math.min(it.millis() - before, after - it.millis()) > LOOK.toMillis()));
    floorMillis = hasSlept ? before : after;
    jumpMillis = 0;
    if (offsetMillis.isPresent() && floorMillis > agreedMillis + MAX_SKEW.toMillis()) {
      // They went back while no archiver ran.
      floorMillis = next.stream().mapToLong(NodeChange::millis).reduce(agreedMillis, Math::min);
    }
    return floorMillis != before;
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
    // A time that is plainly wrong must not lift the rest of a backlog to the present.
    if (change.millis() <= latestMillis + MAX_SKEW.toMillis()
        || floorMillis >= latestMillis - MAX_SKEW.toMillis()) {
      floorMillis = Math.max(floorMillis, Math.min(change.millis(), latestMillis));
    }
    return change.at(floorMillis);
  }

  /** The time of an archive that has all changes through the last look. It binds no later one. */
  long caughtUp() {
    pass(agreedMillis);
    return Math.max(floorMillis, quietLooks == QUIET_LOOKS ? askedMillis : 0);
  }
}
