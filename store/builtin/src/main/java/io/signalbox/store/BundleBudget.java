package io.signalbox.store;

import io.signalbox.runtime.Release;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.Pace;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps the bundles of all clients together within a rate. A busy client's bundle touches every
 * replica set, so each costs every node a packet, and more nodes make that no cheaper. The leader
 * therefore asks its patient clients for a {@link Message.Gap}, which it widens while it gets too
 * many bundles. See journal/decisions/store/a-budget-of-bundles.md.
 *
 * <p>It belongs to the control loop, but any loop may tell it what has come.
 */
final class BundleBudget {
  private static final double BUNDLES_PER_SECOND = 11_000;

  /** So few are never asked to wait. */
  private static final int FEW_CLIENTS = 8;

  /** No patient client sends more often in any case. */
  private static final double MIN_GAP_NANOS = Duration.ofNanos(500_000).toNanos();

  private static final long PATIENT_TICKS = Pace.PATIENT_NANOS / NodeContext.TICK.toNanos();

  private final AtomicInteger bundles = new AtomicInteger();

  /** The tick in which each last said so. Only a leader is told. */
  private final Map<Object, Long> patientClients = new ConcurrentHashMap<>();

  private volatile long ticks;
  private double gapNanos = MIN_GAP_NANOS;

  void onBundle() {
    bundles.incrementAndGet();
  }

  void onPatient(Object client) {
    patientClients.put(client, ticks);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this loop writes it.
  void tick() {
    ticks++;
    patientClients.values().removeIf(tick -> ticks - tick > PATIENT_TICKS);
    double excess = bundles.getAndSet(0) * 1e9 / NodeContext.TICK.toNanos() / BUNDLES_PER_SECOND;
    // With this they have only half of the budget. The rest comes from callers that do not wait.
    double widestNanos = 2e9 * patientClients.size() / BUNDLES_PER_SECOND;
    // A gap shows in the count a tick or two later, so a full step would overshoot.
    double wantedNanos = Math.min(widestNanos, gapNanos * StrictMath.cbrt(Math.max(excess, 0.5)));
    gapNanos = Math.clamp(wantedNanos, MIN_GAP_NANOS, (double) Message.Gap.MAX_NANOS);
  }

  /** What to tell the clients, if anything. */
  Optional<Message.Gap> gap(Layout layout) {
    return gapNanos > MIN_GAP_NANOS
            && patientClients.size() > FEW_CLIENTS
            && layout.format() >= Release.FORMAT_0_6
        ? Optional.of(new Message.Gap((long) gapNanos))
        : Optional.empty();
  }
}
