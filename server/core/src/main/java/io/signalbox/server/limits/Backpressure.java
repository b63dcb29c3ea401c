package io.signalbox.server.limits;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the times that a server's clients asked for more than it allows: a connection was evicted,
 * a reply waited for room, unfinished frames flooded a loop, a handshake was far too long, a large
 * request found its queue's turns all taken, huge requests crowded a loop's inboxes, or a heavy
 * pipeline found little left to borrow. Any loop may use it.
 */
public final class Backpressure {
  private final AtomicLong count = new AtomicLong();

  public void note() {
    count.incrementAndGet();
  }

  /** From the server's start. */
  public long count() {
    return count.get();
  }
}
