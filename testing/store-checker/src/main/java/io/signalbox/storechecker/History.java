package io.signalbox.storechecker;

import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The calls of many clients, which may run on many threads. Its lock is what orders them in real
 * time: a call is noted before it is made, and an answer before its caller sees it.
 */
final class History {
  private final LongSupplier clockNanos;
  private final long originNanos;
  private final List<Call<?>> calls = new ArrayList<>();
  private final List<TailRecord> tails = new ArrayList<>();
  private Call.Commit lastCount;
  private int transactionCount;
  private long highestVersion;

  /** A simulation asks for it after every task, so it is read without the lock. */
  private final AtomicLong acknowledgedCount = new AtomicLong();

  private int waitingCount;
  private boolean closed;

  History(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    originNanos = clockNanos.getAsLong();
  }

  synchronized Call.Commit newCommit(Transaction transaction, Call.Commit predecessor) {
    return new Call.Commit(transactionCount++, transaction, predecessor);
  }

  synchronized void sent(int client, Call<?> call) {
    call.client = client;
    call.sentNanos = nowNanos();
    call.versionSeenBefore = highestVersion;
    if (!closed) {
      calls.add(call);
      waitingCount++;
    }
  }

  synchronized <A> void answered(Call<A> call, A answer, boolean insideCall) {
    if (closed || call.answerCount++ > 0) {
      return;
    }
    call.answer = answer;
    call.answeredNanos = nowNanos();
    call.answeredInsideCall = insideCall;
    highestVersion = Math.max(highestVersion, call.versionGiven());
    if (call instanceof Call.Watch watch) {
      watch.firedAfterCancel = watch.cancelled;
      waitingCount -= watch.cancelled ? 0 : 1;
    } else {
      acknowledgedCount.addAndGet(answer instanceof Outcome.Committed ? 1 : 0);
      waitingCount--;
    }
    if (call instanceof Call.Commit commit
        && answer instanceof Outcome.Committed
        && commit.transaction.hasCounts()) {
      lastCount = commit;
    }
  }

  synchronized void cancelled(Call.Watch watch) {
    waitingCount -= watch.cancelled || watch.answer != null ? 0 : 1;
    watch.cancelled = true;
  }

  synchronized void opened(TailRecord tail) {
    if (!closed) {
      tails.add(tail);
    }
  }

  synchronized void wanted(TailRecord tail, long version) {
    tail.owed = Math.max(tail.owed, version);
  }

  synchronized void told(TailRecord tail, TailRecord.Event event, boolean insideCall) {
    if (closed) {
      return;
    }
    tail.events.add(event);
    tail.calledAfterClose |= tail.closed;
    tail.calledInsideCall |= insideCall;
    if (event instanceof TailRecord.Watermark(long version)) {
      tail.watermark = version;
      highestVersion = Math.max(highestVersion, version);
    }
  }

  synchronized void closed(TailRecord tail) {
    tail.closed = true;
  }

  /** Every log's signal changed at this versionstamp, so every open tail has to get that far. */
  synchronized void signalledAll(long versionstamp) {
    tails.forEach(tail -> wanted(tail, versionstamp));
  }

  /** Notes which tails are still behind, now that they have had their time. */
  synchronized void stopWaitingForTails() {
    tails.forEach(tail -> tail.stalled = tail.isBehind());
  }

  synchronized List<TailRecord> tails() {
    return tails;
  }

  /** The commit with counts that was acknowledged last, to any client, or null. */
  synchronized Call.Commit lastCount() {
    return lastCount;
  }

  /** Whether any call is still owed an answer, or any tail a watermark. */
  synchronized boolean isWaiting() {
    return waitingCount > 0 || tails.stream().anyMatch(TailRecord::isBehind);
  }

  /** The highest version that any client has been given, or zero. */
  synchronized long highestVersion() {
    return highestVersion;
  }

  long acknowledgedCount() {
    return acknowledgedCount.get();
  }

  synchronized long acknowledgedCountOfThoseSentAfter(long nanos) {
    return calls.reversed().stream()
        .takeWhile(call -> call.sentNanos > nanos)
        .filter(call -> call.answer instanceof Outcome.Committed)
        .count();
  }

  long nowNanos() {
    return clockNanos.getAsLong() - originNanos;
  }

  /** Stops recording, and returns the calls in the order in which they were made. */
  synchronized List<Call<?>> close() {
    closed = true;
    return calls;
  }
}
