package io.signalbox.store;

import io.signalbox.runtime.Address;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.Report;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides which peers an operator's {@code force-rejoin} gives up: those that had been silent for
 * {@link #SILENCE} when it came, and still are. A peer that is only paused, cut off or restarting
 * may have the only copy of acknowledged writes. It belongs to the control loop, and counts ticks,
 * so a pause of this process is nobody's silence.
 */
final class Force {
  static final Duration SILENCE = Duration.ofSeconds(10);

  private static final long SILENT_TICKS = SILENCE.dividedBy(NodeContext.TICK);

  /** A force that changes nothing in this time must not take effect later, unasked. */
  private static final long VALID_TICKS = Duration.ofMillis(2500).dividedBy(NodeContext.TICK);

  /** When each peer was last heard, unless that is so long ago that it may be given up. */
  private final Map<Member, Long> heardTicks = new HashMap<>();

  private long ticks;
  private long validUntilTicks;

  void tick(Collection<Report> peers) {
    ticks++;
    peers.forEach(peer -> heardTicks.put(peer.self(), ticks));
    if (!isGiven()) {
      forgetTheSilent();
    }
  }

  /** A node that has only just started keeps it until it has listened for long enough. */
  void give() {
    forgetTheSilent();
    validUntilTicks = Math.max(ticks, SILENT_TICKS) + VALID_TICKS;
  }

  /** This tick does not count towards its time, since what it would change cannot be told yet. */
  void hold() {
    validUntilTicks += isGiven() ? 1 : 0;
  }

  boolean isGiven() {
    return ticks < validUntilTicks;
  }

  void drop() {
    validUntilTicks = 0;
  }

  boolean givesUp(Address address) {
    return isGiven() && ticks >= SILENT_TICKS && !hasHeard(it -> it.address().equals(address));
  }

  /** Uses the force up, and tells which members it gives up. Empty while that cannot be told. */
  Optional<Set<Integer>> take(Layout layout, int self) {
    if (!isGiven()) {
      return Optional.empty();
    }
    Set<Integer> silent =
        layout.members().stream()
            .filter(member -> member.id() != self)
            .filter(
                member ->
                    !hasHeard(
                        it -> it.id() == member.id() || it.address().equals(member.address())))
            .map(Member::id)
            .collect(Collectors.toUnmodifiableSet());
    if (!silent.isEmpty() && ticks < SILENT_TICKS) {
      return Optional.empty();
    }
    drop();
    return Optional.of(silent);
  }

  private boolean hasHeard(Predicate<Member> peer) {
    return heardTicks.keySet().stream().anyMatch(peer);
  }

  private void forgetTheSilent() {
    heardTicks.values().removeIf(heard -> ticks - heard >= SILENT_TICKS);
  }
}
