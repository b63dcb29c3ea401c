package io.signalbox.store.client;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.Writer;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** A transaction, for the leader of any lane. */
public final class CommitCall extends Call {
  private final Transaction transaction;
  private final Consumer<Outcome> done;
  private final int costBytes;

  public CommitCall(Transaction transaction, Consumer<Outcome> done) {
    this.transaction = transaction;
    this.done = done;
    long bytes =
        Transaction.sizeBytes(
            transaction.readKeys(), transaction.readRanges(), transaction.mutations());
    this.costBytes = super.costBytes() + (int) bytes;
  }

  /** A key of its largest mutation, or null if it has none. */
  Key heaviestKey() {
    Mutation heaviest = null;
    for (Mutation mutation : transaction.mutations()) {
      if (heaviest == null || mutation.sizeBytes() > heaviest.sizeBytes()) {
        heaviest = mutation;
      }
    }
    return heaviest == null ? null : heaviest.leastKey();
  }

  @Override
  void put(Writer out) {
    Codec.putTransaction(out, transaction);
  }

  @Override
  Runnable answer(byte answer, ByteBuffer in) {
    Outcome outcome =
        switch (answer) {
          case Calls.COMMITTED -> {
            long stamp = in.getLong();
            yield new Outcome.Committed(stamp, Rounds.version(Rounds.ofVersion(stamp)));
          }
          case Calls.CONFLICT -> Outcome.Aborted.CONFLICT;
          case Calls.TOO_OLD -> Outcome.Aborted.TOO_OLD;
          case Calls.UNKNOWN -> new Outcome.Unknown();
          default -> throw new IllegalArgumentException("malformed input: no such outcome");
        };
    return () -> done.accept(outcome);
  }

  @Override
  void refuse() {
    done.accept(Outcome.Aborted.REFUSED);
  }

  @Override
  void giveUp() {
    done.accept(new Outcome.Unknown());
  }

  @Override
  int costBytes() {
    return costBytes;
  }
}
