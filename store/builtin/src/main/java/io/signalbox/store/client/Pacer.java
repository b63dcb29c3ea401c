package io.signalbox.store.client;

import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a client sends. A packet costs both its ends far more than the calls in it, so a
 * busy client leaves a gap between sends, in which calls gather. The gap grows with what is under
 * way, so a few callers never wait, and with the time that answers take, so it is never more than
 * half of that. But callers whose loops are {@linkplain Loop#patienceNanos patient} share one send
 * for each beat, which leaves as soon as the last of them has ended its turn.
 */
final class Pacer {
  private static final long GAP_PER_REQUEST_NANOS = Duration.ofNanos(50_000).toNanos();

  private static final int GAPS_PER_ANSWER = 2;

  /** So many requests make no gap, unless their callers are patient. */
  private static final int FEW_REQUESTS = 32;

  /** Past this the packets are too few to matter. Each step of a request may wait this long. */
  private static final long MAX_GAP_NANOS = Duration.ofMillis(4).toNanos();

  /** About how many frames of answers the mean looks back over. */
  private static final int SMOOTHING = 32;

  /** After about so many posts of impatient callers in a row, the gap has shrunk to a third. */
  private static final int IMPATIENT_POSTS = 8;

  private final Loop loop;
  private final Runnable send;

  /** From other loops. It is emptied at least once a gap. */
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();

  /** While it is set, other loops need not wake this one. */
  private volatile boolean scheduled;

  private final AtomicLong patienceNanos = new AtomicLong();

  private final List<Loop> callers = new CopyOnWriteArrayList<>();
  private volatile long gapNanos;
  private Loop.@Nullable Timer timer;
  private long sentNanos;
  private long meanAnswerNanos;

  Pacer(Loop loop, Runnable send) {
    this.loop = loop;
    this.send = send;
    this.sentNanos = loop.nowNanos() - MAX_GAP_NANOS;
  }

  /** What runs one other loop's tasks on this loop, before the next send. Any thread may ask. */
  Executor inboxFor(Loop caller) {
    callers.add(caller);
    return task -> post(task, caller.patienceNanos());
  }

  private void post(Runnable task, long callersPatienceNanos) {
    // A loop without clients, such as an owner, has no patience and must not end that of the rest.
    patienceNanos.updateAndGet(
        it -> Math.max(callersPatienceNanos, it - Math.ceilDiv(it, IMPATIENT_POSTS)));
    inbox.add(task);
    if (callersPatienceNanos > gapNanos && haveAllPosted()) {
      loop.execute(this::sendEarly);
    } else if (!scheduled) {
      loop.handOver(this::emptyInbox);
    }
  }

  private boolean haveAllPosted() {
    return callers.stream().noneMatch(Loop::isGathering);
  }

  /** Notes how long a node took to answer a read. One stall must not widen the gap for long. */
  void onAnswer(long tookNanos) {
    long countedNanos = Math.min(tookNanos, 2 * GAPS_PER_ANSWER * MAX_GAP_NANOS);
    meanAnswerNanos += (countedNanos - meanAnswerNanos) / SMOOTHING;
  }

  /** Sends once the gap has passed, and never inside this call. */
  void sendSoon(int requestsUnderWay) {
    if (scheduled) {
      return;
    }
    scheduled = true;
    long widestNanos = Math.min(MAX_GAP_NANOS, meanAnswerNanos / GAPS_PER_ANSWER);
    boolean areFew = requestsUnderWay <= FEW_REQUESTS && patienceNanos.get() == 0;
    gapNanos =
        areFew ? 0 : Math.clamp((requestsUnderWay - 1) * GAP_PER_REQUEST_NANOS, 0, widestNanos);
    // A turn that ends a little late is still waited for.
    long beatNanos = patienceNanos.get() * 5 / 4;
    long waitNanos = sentNanos + Math.max(gapNanos, beatNanos) - loop.nowNanos();
    if (waitNanos > 0) {
      timer = loop.schedule(Duration.ofNanos(waitNanos), this::sendNow);
    } else {
      loop.execute(this::sendNow);
    }
  }

  /** Loops that are out of step would otherwise have a send each. */
  private void sendEarly() {
    emptyInbox();
    if (timer != null && loop.nowNanos() - sentNanos >= patienceNanos.get() / 2) {
      timer.cancel();
      sendNow();
    }
  }

  private void sendNow() {
    timer = null;
    emptyInbox();
    sentNanos = loop.nowNanos();
    scheduled = false;
    send.run();
    // A task that was posted just before the flag was cleared has not woken this loop.
    emptyInbox();
  }

  private void emptyInbox() {
    for (Runnable task = inbox.poll(); task != null; task = inbox.poll()) {
      task.run();
    }
  }
}
