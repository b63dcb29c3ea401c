package io.signalbox.server.txn;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Invariant;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A weighted semaphore over what one loop's work holds of the store's rows.
 *
 * <p>A read is limited in rows, and clients choose how long rows are. So work reserves the most
 * that it may read, and gives back the difference once it has seen the rows. Ordinary rows thus
 * take up much room only while they are read, and not for the much longer time of their commit.
 *
 * <p>Work waits here by its {@link Urgency}, so a lock goes before large cleanups and leftovers.
 *
 * <p>Work that can be cut short never waits here, but {@linkplain #borrow borrows} what can be
 * spared. Most of the budget is never lent, and so is left for the work that must wait.
 */
public final class ReadBudget {
  /** This part can be lent. More would only lengthen the queue on links that all clients share. */
  private static final int LENDABLE_DIVISOR = 4;

  /**
   * What a step of a cleanup asks for.
   *
   * @param items how large the cleanup, or its crowd, is known to be. Of equally urgent ones the
   *     smaller goes first
   */
  public record Need(Urgency urgency, long items, long maxBytes) {}

  private record Waiter(Need need, long number, Consumer<Reservation> admitted) {}

  /** The work of one urgency. */
  private static final class Line {
    /** Bounded by those who submit work. */
    private final Queue<Waiter> waiting =
        new PriorityQueue<>(
            Comparator.comparingLong((Waiter waiter) -> waiter.need.items)
                .thenComparingLong(Waiter::number));

    private int admitted;
  }

  private final Map<Urgency, Line> lines = new EnumMap<>(Urgency.class);
  private long arrivals;
  private int waiters;

  private final long capacityBytes;
  private long freeBytes;

  ReadBudget(long bytes) {
    this.capacityBytes = bytes;
    this.freeBytes = bytes;
  }

  /**
   * A request waits for half of the budget at most, and overdraws it if it needs more. Otherwise it
   * would wait for every commit that is under way, however little those hold.
   */
  void reserve(Need need, Consumer<Reservation> admitted) {
    lines
        .computeIfAbsent(need.urgency, _ -> new Line())
        .waiting
        .add(new Waiter(need, arrivals++, admitted));
    waiters++;
    admit();
  }

  /**
   * Reserves at once up to so many bytes, and perhaps none. A loan takes at most half of what can
   * be spared, so those who keep borrowing come to have equal shares.
   */
  public Reservation borrow(long maxBytes) {
    return new Reservation(Math.min(maxBytes, spareBytes() / 2), null);
  }

  /** Whether more has been taken than any two loans can take. */
  public boolean isScarce() {
    return spareBytes() < capacityBytes / LENDABLE_DIVISOR / 4;
  }

  private long spareBytes() {
    long takenBytes = capacityBytes - freeBytes;
    return waiters == 0 ? Math.max(0, capacityBytes / LENDABLE_DIVISOR - takenBytes) : 0;
  }

  private void admit() {
    while (waiters > 0) {
      Line line = nextLine();
      Need need = line.waiting.element().need;
      long takenBytes = capacityBytes - freeBytes;
      long ceilingBytes =
          line.admitted == 0 ? capacityBytes : need.urgency.ceilingBytes(capacityBytes);
      long awaitedBytes = Math.min(need.maxBytes, capacityBytes / 2);
      if (takenBytes > 0 && takenBytes + awaitedBytes > ceilingBytes) {
        return;
      }
      waiters--;
      line.admitted++;
      line.waiting.remove().admitted.accept(new Reservation(need.maxBytes, line));
    }
  }

  /** The most urgent. But one that has nothing under way goes first, so that none starves. */
  private Line nextLine() {
    Line next = null;
    for (Line line : lines.values()) {
      if (!line.waiting.isEmpty() && (next == null || (next.admitted > 0 && line.admitted == 0))) {
        next = line;
      }
    }
    return requireNonNull(next);
  }

  /** Some of the budget, which must be released. */
  public final class Reservation {
    /** Null for a loan. */
    private final @Nullable Line line;

    private long bytes;
    private boolean isReleased;

    private Reservation(long bytes, @Nullable Line line) {
      this.line = line;
      this.bytes = bytes;
      freeBytes -= bytes;
    }

    public long bytes() {
      return bytes;
    }

    /** It never waits, so the budget is overdrawn if the rows are more than was reserved. */
    void resize(long heldBytes) {
      freeBytes += bytes - heldBytes;
      bytes = heldBytes;
      admit();
    }

    public void release() {
      Invariant.check(!isReleased, "a reservation is released once");
      isReleased = true;
      if (line != null) {
        line.admitted--;
      }
      resize(0);
    }
  }
}
