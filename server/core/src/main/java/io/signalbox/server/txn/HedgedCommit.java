package io.signalbox.server.txn;

import io.signalbox.contract.Outcome;
import io.signalbox.runtime.Loop;
import java.time.Duration;

/**
 * The commit of a cleanup, which is sent again whenever later commits have passed it. The store
 * takes seconds to give up on one that hangs. A store that is slow or out lets nothing pass, and so
 * gets no copies. A {@link UnitOfWork} conflicts with its own attempts, so it takes effect once.
 */
final class HedgedCommit {
  /** It has been passed if one has succeeded that was sent this and a commit's time later. */
  private static final Duration HEAD_START = Duration.ofMillis(300);

  private static final Duration CHECK = Duration.ofMillis(100);

  /**
   * Of a runner. The store may only be slow with large commits, and then must not get many more.
   */
  private static final int MAX_COPIES_UNDER_WAY = 16;

  private final TransactionRunner runner;
  private final GroupCommit group;
  private final UnitOfWork work;
  private Loop.Timer timer = () -> {};
  private long sentNanos;
  private int copies;
  private boolean hasEnded;

  /** For a decided attempt that has no other work. */
  HedgedCommit(TransactionRunner runner, GroupCommit group) {
    this.runner = runner;
    this.group = group;
    this.work = group.works().getFirst();
  }

  void send() {
    noteSent();
    group.commit(work.follows(), this::end);
  }

  private void noteSent() {
    copies++;
    sentNanos = runner.loop.nowNanos();
    timer = runner.loop.schedule(HEAD_START, this::check);
  }

  private void check() {
    long headStartNanos = HEAD_START.toNanos() + runner.commitTime().nanos();
    if (runner.copiesUnderWay >= MAX_COPIES_UNDER_WAY
        || !runner.commitTime().hasSucceededSince(sentNanos + headStartNanos)) {
      timer = runner.loop.schedule(CHECK, this::check);
      return;
    }
    noteSent();
    runner.copiesUnderWay++;
    var _ =
        group.sendCopy(
            work.follows(),
            outcome -> {
              runner.copiesUnderWay--;
              end(outcome);
            });
  }

  /**
   * One may have been aborted by another that has committed, or be followed by one that does, so
   * the work hears of a doubt. The abort still counts, or the next attempt would fail the same way.
   */
  private void end(Outcome outcome) {
    if (!hasEnded) {
      hasEnded = true;
      timer.cancel();
      if (copies > 1 && outcome instanceof Outcome.Aborted) {
        work.failed(new Outcome.Unknown());
      }
      group.end(outcome);
    }
  }
}
