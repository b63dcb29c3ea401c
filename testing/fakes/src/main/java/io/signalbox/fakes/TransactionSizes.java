package io.signalbox.fakes;

import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;

/** How large a transaction is to a {@link ModelStore}. */
final class TransactionSizes {
  /** See {@link Outcome.Aborted#TOO_LARGE}. */
  private static final int NEVER_TOO_MANY_ITEMS = 10_000;

  private static final int NEVER_TOO_MANY_BYTES = 1_000_000;

  private TransactionSizes() {}

  static boolean mayBeTooLarge(Transaction transaction) {
    int reads = transaction.readKeys().size() + transaction.readRanges().size();
    return reads + transaction.mutations().size() > NEVER_TOO_MANY_ITEMS
        || sizeBytes(transaction) > NEVER_TOO_MANY_BYTES;
  }

  static long sizeBytes(Transaction transaction) {
    return Transaction.sizeBytes(
        transaction.readKeys(), transaction.readRanges(), transaction.mutations());
  }
}
