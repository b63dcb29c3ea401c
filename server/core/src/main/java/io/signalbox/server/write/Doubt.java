package io.signalbox.server.write;

import static java.util.Objects.requireNonNull;

import io.signalbox.server.schema.BatchId;
import io.signalbox.server.schema.Sessions;
import io.signalbox.server.schema.SharedReceipt;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import io.signalbox.server.txn.UnitOfWork;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a transaction has committed whose outcome the store could not tell, and whose
 * batches have a {@link SharedReceipt}. If the receipt is not there, it makes sure that it never
 * will be. The holder waits with the others, since its next attempt would write the same key.
 */
final class Doubt implements UnitOfWork {
  sealed interface Answer {
    record Committed(long version, long firstVersionstamp) implements Answer {}

    record Aborted() implements Answer {}

    /** The holder's session has since ended, or written from elsewhere. It will not commit now. */
    record Erased() implements Answer {}
  }

  private final SharedReceipt receipt;
  private final Runnable onEnd;
  private final List<FirstExecution> members = new ArrayList<>();
  private @Nullable Answer answer;

  Doubt(SharedReceipt receipt, Runnable onEnd) {
    this.receipt = receipt;
    this.onEnd = onEnd;
  }

  void add(FirstExecution member) {
    members.add(member);
  }

  @Override
  public long minVersion() {
    return receipt.readVersion();
  }

  @Override
  public void prefetch(Wants wants) {
    wants.view().want(wants.tables().sessions().entry(receipt.holder().session()));
  }

  @Override
  public void apply(TreeTransaction txn) {
    BatchId holder = receipt.holder();
    Sessions sessions = txn.tables().sessions();
    Sessions.Entry entry = txn.view().get(sessions.entry(holder.session()));
    if (entry.receiptOf(holder).orElse(null) instanceof Sessions.Versionstamped found) {
      answer = new Answer.Committed(txn.view().version(), found.firstVersionstamp());
    } else if (entry.mayHaveLostReceiptOf(holder)) {
      answer = new Answer.Erased();
    } else {
      answer = new Answer.Aborted();
      if (entry.state().admits(holder.epoch())) {
        sessions.abortAttempts(holder, txn.builder());
      }
    }
  }

  @Override
  public void done(long version) {
    onEnd.run();
    members.forEach(member -> member.settle(requireNonNull(answer)));
  }

  @Override
  public void shrink() {
    throw new IllegalStateException("it writes one small key");
  }

  @Override
  public boolean shouldRetry() {
    return members.stream().anyMatch(FirstExecution::isAwaited);
  }

  @Override
  public void dropped() {
    onEnd.run();
  }
}
