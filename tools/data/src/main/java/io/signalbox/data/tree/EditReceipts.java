package io.signalbox.data.tree;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.TransactionBuilder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;

/**
 * Tells whether an attempt of an {@link Editor} has committed, if its outcome is unknown. The tree
 * cannot, since clients may have undone its edits by then
 * (journal/bugs/operations/bug-a-copy-brought-back-consumed-jobs.md).
 *
 * <p>Each attempt that is under way has a key to itself, which it sets to its number.
 */
final class EditReceipts {
  /** The keys of a run that was killed go with a later one. */
  private static final int KEPT_DAYS = 7;

  record Receipt(int slot, long number) {}

  private final BlockingStore store;
  private final long day;
  private final long run;
  private final BitSet inUse = new BitSet();
  private int slots;
  private long attempts;

  EditReceipts(BlockingStore store, long run, Instant now) {
    this.store = store;
    this.run = run;
    this.day = Duration.between(Instant.EPOCH, now).toDays();
  }

  Receipt take() {
    int slot = inUse.nextClearBit(0);
    inUse.set(slot);
    slots = Math.max(slots, slot + 1);
    return new Receipt(slot, ++attempts);
  }

  /** Any thread may call it. */
  void write(Receipt receipt, TransactionBuilder into) {
    set(receipt.slot, receipt.number, into);
  }

  /** If it has not, it never will. */
  boolean hasCommitted(Receipt receipt) {
    var read =
        new RangeRead<>(
            Range.startingWith(key(receipt.slot)),
            1,
            rows -> rows.isEmpty() ? 0L : rows.getFirst().valueBuffer().getLong());
    long[] found = {0};
    store.transact(
        view -> view.get(read),
        (number, into) -> {
          found[0] = number;
          if (Math.abs(number) != receipt.number) {
            set(receipt.slot, -receipt.number, into);
          }
        });
    return found[0] == receipt.number;
  }

  /** Call it once the attempt's outcome is known. */
  void release(Receipt receipt) {
    inUse.clear(receipt.slot);
  }

  /** It also aborts any attempt that is still on its way. */
  void clear(TransactionBuilder into) {
    for (int slot = 0; slot < slots; slot++) {
      into.add(new Mutation.Clear(key(slot)));
    }
    if (slots > 0 && day > KEPT_DAYS) {
      into.add(new Mutation.ClearRange(new Range(key(0, 0, 0), key(day - KEPT_DAYS, 0, 0))));
    }
  }

  private void set(int slot, long number, TransactionBuilder into) {
    into.dependOn(key(slot));
    into.add(new Mutation.Set(key(slot), ByteBuffer.allocate(Long.BYTES).putLong(number).array()));
  }

  private Key key(int slot) {
    return key(day, run, slot);
  }

  private static Key key(long day, long run, int slot) {
    return Keyspace.turn("edit %08x %016x %x".formatted(day, run, slot));
  }
}
