package io.signalbox.foundationdb;

import io.signalbox.contract.Transaction;
import java.util.List;

/**
 * Puts one handle's clients' writes under FoundationDB's throttle. That only withholds fresh
 * versions, and a busy writer needs none. So after every so many bytes, one write waits for a
 * version of the lowest priority. FoundationDB withholds those first, and so need not withhold the
 * ticks' and the handshakes'.
 */
final class Brake {
  private static final int BYTES_A_VERSION = 100_000;

  private final Context context;
  private long bytes;

  Brake(Context context) {
    this.context = context;
  }

  /** Only a client's set has counts. What else is essential keeps sessions alive, or ends them. */
  static boolean isUrgent(Transaction transaction) {
    return transaction.essential() && !transaction.hasCounts();
  }

  void admit(Transaction transaction, Runnable admitted, Runnable refused) {
    if (!isUrgent(transaction)) {
      bytes += Transaction.sizeBytes(List.of(), List.of(), transaction.mutations());
    }
    if (bytes < BYTES_A_VERSION) {
      admitted.run();
      return;
    }
    bytes = 0;
    com.apple.foundationdb.Transaction asking = context.begin();
    asking.options().setPriorityBatch();
    context.when(
        asking.getReadVersion().whenComplete((_, _) -> asking.close()),
        _ -> admitted.run(),
        _ -> context.afterPause(refused));
  }
}
