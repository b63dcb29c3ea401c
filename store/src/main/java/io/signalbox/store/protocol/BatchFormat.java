package io.signalbox.store.protocol;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Transaction;
import java.nio.ByteBuffer;

/**
 * Transactions as they lie in a batch, one after another. Each is hashed once, before it enters a
 * log, and laid out so that the resolver can skip its mutations and a partition all but its own.
 *
 * <pre>
 * slots, flags, read round,
 * length, read hash*,
 * length, write hash*,
 * length, (partition, length, mutation)*
 * </pre>
 *
 * <p>Three kinds of hash name what can conflict: a write to one key, any write in a group, and a
 * <i>sweep</i> of a group, which is a write to keys that cannot be named beforehand (a cleared
 * range or a stamped key). Reading a key conflicts with a write to it and with a sweep; reading a
 * range conflicts with any write in its group. Ranges wider than a group are flags.
 */
public final class BatchFormat {
  /** The partition of a mutation that clears a range wider than a group. */
  public static final int EVERY_PARTITION = -1;

  private static final int BLIND = 1;
  private static final int READS_WIDE = 2;
  private static final int CLEARS_WIDE = 4;
  private static final int HEADER_BYTES = Short.BYTES + Byte.BYTES + Long.BYTES;

  // Arbitrary, to derive a group's two hashes from one.
  private static final long ANY_WRITE = 0x9e3779b97f4a7c15L;
  private static final long SWEEP = 0xc2b2ae3d27d4eb4fL;

  private BatchFormat() {}

  public static void put(Writer out, Transaction transaction, Layout layout) {
    out.putShort(transaction.slots())
        .putByte(flags(transaction))
        .putLong(Rounds.ofVersion(transaction.readVersion()));

    int reads = out.reserveInt();
    long lastSweep = 0;
    for (Key key : transaction.readKeys()) {
      out.putLong(layout.hashOfKey(key));
      lastSweep = putUnlessRepeated(out, layout.hashOfGroup(key) ^ SWEEP, lastSweep);
    }
    for (Range range : transaction.readRanges()) {
      out.putLong(layout.hashOfGroup(range.begin()) ^ ANY_WRITE);
    }
    out.fillLength(reads);

    long[] groups = new long[transaction.mutations().size()];
    int writes = out.reserveInt();
    long lastWrite = 0;
    int index = 0;
    for (Mutation mutation : transaction.mutations()) {
      Key key = keyOf(mutation);
      long group = layout.hashOfGroup(key);
      groups[index++] = group;
      boolean sweeps =
          mutation instanceof Mutation.ClearRange || mutation instanceof Mutation.SetStampedKey;
      out.putLong(sweeps ? group ^ SWEEP : layout.hashOfKey(key));
      lastWrite = putUnlessRepeated(out, group ^ ANY_WRITE, lastWrite);
    }
    out.fillLength(writes);

    int mutations = out.reserveInt();
    index = 0;
    for (Mutation mutation : transaction.mutations()) {
      int partition = layout.partitionOf(groups[index++]);
      int length = out.putShort(isWide(mutation) ? EVERY_PARTITION : partition).reserveInt();
      Codec.putMutation(out, mutation);
      out.fillLength(length);
    }
    out.fillLength(mutations);
  }

  /** The same batch with only the mutations that the node has a use for. */
  public static Batch forNode(Batch batch, int node, Layout layout) {
    if (layout.copies() == layout.nodes()) {
      return batch;
    }
    Writer out = new Writer(batch.body().remaining());
    for (Cursor cursor = new Cursor(batch); cursor.nextTransaction(); ) {
      out.put(cursor.body, cursor.start, cursor.writesEnd - cursor.start);
      int mutations = out.reserveInt();
      while (cursor.nextMutation()) {
        if (cursor.partition() == EVERY_PARTITION
            || layout.holdsPartition(node, cursor.partition())) {
          out.put(cursor.body, cursor.mutationStart, cursor.mutationEnd - cursor.mutationStart);
        }
      }
      out.fillLength(mutations);
    }
    return new Batch(batch.term(), batch.round(), out.finish());
  }

  /** A key in the group that the mutation changes. */
  public static Key keyOf(Mutation mutation) {
    return switch (mutation) {
      case Mutation.Set set -> set.key();
      case Mutation.Clear clear -> clear.key();
      case Mutation.ClearRange clear -> clear.range().begin();
      case Mutation.Add add -> add.key();
      case Mutation.SetStampedKey set -> set.prefix();
      case Mutation.SetStampedValue set -> set.key();
    };
  }

  private static int flags(Transaction transaction) {
    int flags = transaction.isBlind() ? BLIND : 0;
    for (Range range : transaction.readRanges()) {
      flags |= range.isWithinGroup() ? 0 : READS_WIDE;
    }
    for (Mutation mutation : transaction.mutations()) {
      flags |= isWide(mutation) ? CLEARS_WIDE : 0;
    }
    return flags;
  }

  private static boolean isWide(Mutation mutation) {
    return mutation instanceof Mutation.ClearRange clear && !clear.range().isWithinGroup();
  }

  private static long putUnlessRepeated(Writer out, long hash, long previous) {
    if (hash != previous || hash == 0) {
      out.putLong(hash);
    }
    return hash;
  }

  /** Walks a batch's transactions, and each one's mutations, without decoding what it passes. */
  public static final class Cursor {
    private final ByteBuffer body;
    private int start;
    private int readsEnd;
    private int writesEnd;
    private int end;
    private int mutationStart;
    private int mutationEnd;
    private int index = -1;
    private int position;
    private int nextPosition;

    public Cursor(Batch batch) {
      body = batch.body().slice();
    }

    public boolean nextTransaction() {
      if (end == body.limit()) {
        return false;
      }
      start = end;
      readsEnd = endOfSection(start + HEADER_BYTES);
      writesEnd = endOfSection(readsEnd);
      end = endOfSection(writesEnd);
      mutationEnd = writesEnd + Integer.BYTES;
      index++;
      position = nextPosition;
      nextPosition += body.getShort(start);
      return true;
    }

    /** How many transactions come before this one. */
    public int index() {
      return index;
    }

    /** How many slots come before this transaction's first. */
    public int position() {
      return position;
    }

    public boolean isBlind() {
      return has(BLIND);
    }

    public boolean readsWide() {
      return has(READS_WIDE);
    }

    public boolean clearsWide() {
      return has(CLEARS_WIDE);
    }

    public long readRound() {
      return body.getLong(start + HEADER_BYTES - Long.BYTES);
    }

    public int readCount() {
      return body.getInt(start + HEADER_BYTES) / Long.BYTES;
    }

    public long readHash(int i) {
      return body.getLong(start + HEADER_BYTES + Integer.BYTES + i * Long.BYTES);
    }

    public int writeCount() {
      return body.getInt(readsEnd) / Long.BYTES;
    }

    public long writeHash(int i) {
      return body.getLong(readsEnd + Integer.BYTES + i * Long.BYTES);
    }

    public boolean nextMutation() {
      if (mutationEnd == end) {
        return false;
      }
      mutationStart = mutationEnd;
      mutationEnd = endOfSection(mutationStart + Short.BYTES);
      return true;
    }

    public int partition() {
      return body.getShort(mutationStart);
    }

    public Mutation mutation() {
      return Codec.mutation(body.position(mutationStart + Short.BYTES + Integer.BYTES));
    }

    private boolean has(int flag) {
      return (body.get(start + Short.BYTES) & flag) != 0;
    }

    private int endOfSection(int lengthOffset) {
      return lengthOffset + Integer.BYTES + body.getInt(lengthOffset);
    }
  }
}
