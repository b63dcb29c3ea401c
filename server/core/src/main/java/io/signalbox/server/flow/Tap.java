package io.signalbox.server.flow;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** One loop's end of a {@link Bucket}: a few tokens in hand, and the connections that wait. */
final class Tap {
  private static final int DRAWS_A_SECOND = 500;

  /** Its bucket's share may have grown meanwhile. */
  private static final Duration MAX_SLEEP = Duration.ofMillis(50);

  /** What is let through without waiting puts others back by no more than this. */
  private static final Duration MAX_WAIVED_DEBT = Duration.ofMillis(500);

  /**
   * Until it has seen a reply, it takes one for so small a part of the rate, or for the largest.
   */
  private static final int FIRST_REPLIES_A_SECOND = 50;

  private static final int MAX_FIRST_REPLY_BYTES = 1 << 20;

  final Bucket bucket;
  final boolean countsBytes;

  /** What the call that its {@link Tariff} billed last costs here. */
  long cost;

  /** The size of the last reply that it counted. */
  long replyBytes;

  private final Loop loop;
  private final SequencedSet<Throttle> waiting = new LinkedHashSet<>();
  private long tokens;
  private long used;
  private double ticket;

  /** Whether its tokens may not be used until the ticket is due. */
  private boolean awaitsTicket;

  private boolean hasQueue;

  Tap(Loop loop, Bucket bucket, Rate rate) {
    this.loop = loop;
    this.bucket = bucket;
    this.countsBytes = rate == Rate.BYTES;
    this.replyBytes = Math.min(MAX_FIRST_REPLY_BYTES, bucket.perSecond() / FIRST_REPLIES_A_SECOND);
  }

  /** Whether a call may pass now, whatever it costs. */
  boolean isOpen() {
    return (!hasQueue || waiting.isEmpty()) && nanosUntilSupplied() == 0;
  }

  /** A negative amount gives back what was overestimated. */
  void charge(long amount) {
    used += amount;
    tokens -= amount;
    if (tokens < 0) {
      draw(-tokens);
    }
  }

  /** For what a request from above its path has reached. */
  void chargeForReached(long amount) {
    charge(amount);
    bucket.noteReached(amount, loop.nowNanos());
  }

  boolean isOwedFromAbove() {
    return bucket.isOwedFromAbove(loop.nowNanos());
  }

  void chargeForWaived(long amount) {
    if (nanosUntilSupplied() < MAX_WAIVED_DEBT.toNanos()) {
      charge(amount);
    } else {
      used += amount;
    }
  }

  boolean mayLend() {
    return bucket.mayLend(loop.nowNanos());
  }

  /** Charges so that nobody is held up for it: see {@link Bucket#mayLend}. */
  void lend(long amount) {
    used += amount;
    bucket.lend(amount);
  }

  void await(Throttle throttle) {
    waiting.add(throttle);
    if (!hasQueue) {
      hasQueue = true;
      loop.execute(this::serveQueue);
    }
  }

  void leave(Throttle throttle) {
    waiting.remove(throttle);
  }

  void reportUse() {
    if (used > 0) {
      bucket.counts.used().increment((double) used);
      used = 0;
    }
  }

  private void serveQueue() {
    while (!waiting.isEmpty()) {
      long nanos = nanosUntilSupplied();
      if (nanos > 0) {
        loop.schedule(Duration.ofNanos(Math.min(nanos, MAX_SLEEP.toNanos())), this::serveQueue);
        return;
      }
      waiting.removeFirst().pass(this);
    }
    hasQueue = false;
  }

  private long nanosUntilSupplied() {
    if (tokens == 0) {
      draw(Math.max(1, bucket.perSecond() / DRAWS_A_SECOND));
    }
    long nanos = awaitsTicket ? bucket.nanosUntil(ticket, loop.nowNanos()) : 0;
    awaitsTicket = nanos > 0;
    return nanos;
  }

  private void draw(long amount) {
    ticket = bucket.reserve(amount, loop.nowNanos());
    tokens += amount;
    awaitsTicket = true;
  }
}
