package io.signalbox.server.session;

import io.signalbox.runtime.Loop;
import io.signalbox.server.limits.ProbeAllowance;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives {@link Liveness}'s probes their turns on one loop, earliest due first. A probe is of use
 * only if it ends soon, and those that run together slow each other down. So only a few run at
 * once, the next begins as soon as one has ended, and a long queue begins before anybody is due.
 */
final class ProbeQueue {
  /** Half of them are kept for connections that have changed something. Others may be anybody's. */
  private static final int MAX_RUNNING = 4;

  /** Each probe that waits brings the first one forward by this much, its time on a busy loop. */
  private static final Duration TURN = Duration.ofMillis(250);

  record Ticket(long dueNanos, long number, Runnable begin) {}

  private static final Comparator<Ticket> EARLIEST_FIRST =
      Comparator.<Ticket, Long>comparing(Ticket::dueNanos, (one, other) -> Long.signum(one - other))
          .thenComparingLong(Ticket::number);

  private final Loop loop;
  private final ProbeAllowance onDemand;
  private final NavigableSet<Ticket> writers = new TreeSet<>(EARLIEST_FIRST);
  private final NavigableSet<Ticket> others = new TreeSet<>(EARLIEST_FIRST);
  private long tickets;
  private int running;

  ProbeQueue(Loop loop, ProbeAllowance onDemand) {
    this.loop = loop;
    this.onDemand = onDemand;
  }

  /** The task runs in its turn, from {@link #advance}, and must be followed by {@link #end}. */
  Ticket add(long dueNanos, boolean hasWritten, Runnable begin) {
    Ticket ticket = new Ticket(dueNanos, tickets++, begin);
    (hasWritten ? writers : others).add(ticket);
    return ticket;
  }

  void remove(Ticket ticket) {
    writers.remove(ticket);
    others.remove(ticket);
  }

  /** Begins the probes whose turn has come. Whoever waits calls this now and then. */
  void advance() {
    for (Ticket next = next(); next != null; next = next()) {
      long aheadNanos = (writers.size() + others.size() - 1) * TURN.toNanos();
      if (next.dueNanos - loop.nowNanos() > aheadNanos) {
        return;
      }
      remove(next);
      running++;
      next.begin.run();
    }
  }

  private @Nullable Ticket next() {
    Ticket writer = hasRoom(true) && !writers.isEmpty() ? writers.first() : null;
    Ticket other = hasRoom(false) && !others.isEmpty() ? others.first() : null;
    return writer == null || (other != null && EARLIEST_FIRST.compare(other, writer) < 0)
        ? other
        : writer;
  }

  /**
   * Counts a probe that a client drew by a suspect handshake, which costs it nothing, if there is
   * room for it now.
   */
  boolean beginOnDemand(boolean hasWritten) {
    boolean begins = hasRoom(hasWritten) && onDemand.take(loop.nowNanos());
    running += begins ? 1 : 0;
    return begins;
  }

  /** No stranger can make it so. */
  boolean isCrowded() {
    return !hasRoom(true) && !writers.isEmpty();
  }

  void end() {
    running--;
    loop.execute(this::advance);
  }

  private boolean hasRoom(boolean hasWritten) {
    return running < (hasWritten ? MAX_RUNNING : MAX_RUNNING / 2);
  }
}
