package io.signalbox.server.txn;

import io.signalbox.runtime.Invariant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * A weighted semaphore over what one loop's work holds of the store's rows.
 *
 * <p>A read is limited in rows, and clients choose how long rows are. So work reserves the most
 * that it may read, and gives back the difference once it has seen the rows. Ordinary rows thus
 * take up much room only while they are read, and not for the much longer time of their commit.
 *
 * <p>Work that can be cut short never waits here, but {@linkplain #borrow borrows} what can be
 * spared. Most of the budget is never lent, and so is left for the work that must wait.
 */
public final class ReadBudget {
  /** This part can be lent. More would only lengthen the queue on links that all clients share. */
  private static final int LENDABLE_DIVISOR = 4;

  private record Waiter(long bytes, Consumer<Reservation> admitted) {}

  /** Bounded by those who submit work. */
  private final Deque<Waiter> waiting = new ArrayDeque<>();

  private final long capacityBytes;
  private long freeBytes;

  ReadBudget(long bytes) {
    this.capacityBytes = bytes;
    this.freeBytes = bytes;
  }

  /** First come, first served. A request for more than the whole budget is admitted alone. */
  void reserve(long bytes, Consumer<Reservation> admitted) {
    waiting.add(new Waiter(bytes, admitted));
    admit();
  }

  /**
   * Reserves at once up to so many bytes, and perhaps none. A loan takes at most half of what can
   * be spared, so those who keep borrowing come to have equal shares.
   */
  public Reservation borrow(long maxBytes) {
    return new Reservation(Math.min(maxBytes, spareBytes() / 2));
  }

  /** Whether more has been taken than any two loans can take. */
  public boolean isScarce() {
    return spareBytes() < capacityBytes / LENDABLE_DIVISOR / 4;
  }

  private long spareBytes() {
    long takenBytes = capacityBytes - freeBytes;
    return waiting.isEmpty() ? Math.max(0, capacityBytes / LENDABLE_DIVISOR - takenBytes) : 0;
  }

  private void admit() {
    while (!waiting.isEmpty()
        && (freeBytes == capacityBytes || waiting.peek().bytes <= freeBytes)) {
      Waiter next = waiting.remove();
      next.admitted.accept(new Reservation(next.bytes));
    }
  }

  /** Some of the budget, which must be released. */
  public final class Reservation {
    private long bytes;
    private boolean isReleased;

    private Reservation(long bytes) {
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
      resize(0);
    }
  }
}
