package io.signalbox.store.protocol;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Transactions as they lie in a batch, one after another. Each is hashed once, before it enters a
 * log, and laid out so that the resolver can skip its mutations and a partition all but its own. It
 * is terse, since every byte is written three times and sent more often than that.
 *
 * <pre>
 * slots, flags, read round,
 * count, footprint*,
 * (partition, length, group, mutation*)*, END
 * </pre>
 *
 * <p>A <i>footprint</i> is part of the hash of a key or a group, and what was done with it. A key
 * is read or written. A group is read by a range in it, and written by any mutation in it. A group
 * is also <i>swept</i> by a write to keys that cannot be named beforehand (a cleared range or a
 * stamped key), and reading a key depends on there being no such sweep. Ranges wider than a group
 * are flags.
 *
 * <p>Neighbouring mutations of one group form a <i>run</i>, and leave the group out of their keys.
 */
public final class BatchFormat {
  public static final int HASH_BITS = 36;
  public static final int READ = 1;
  public static final int WRITE = 2;
  public static final int DEPENDS_ON_SWEEPS = 4;
  public static final int SWEEP = 8;
  public static final int USE_BITS = 4;

  /** The partition of a run that clears a range wider than a group. */
  public static final int EVERY_PARTITION = -1;

  private static final int END = -2;
  private static final int FOOTPRINT_BYTES = (HASH_BITS + USE_BITS) / Byte.SIZE;
  private static final int BLIND = 1;
  private static final int READS_WIDE = 2;
  private static final int CLEARS_WIDE = 4;
  private static final Key NO_GROUP = new Key(new byte[0]);

  private BatchFormat() {}

  public static void put(Writer out, Transaction transaction, Layout layout) {
    long readRound = transaction.isBlind() ? 0 : Rounds.ofVersion(transaction.readVersion());
    out.putNumber(transaction.slots()).putByte(flags(transaction)).putNumber(readRound);
    putFootprints(out, transaction, layout);
    Writer run = new Writer(256);
    Key group = null;
    for (Mutation mutation : transaction.mutations()) {
      Key next = isWide(mutation) ? NO_GROUP : groupOf(keyOf(mutation), group);
      if (next != group) {
        putRun(out, group, run, layout);
        group = next;
        Codec.putKey(run, group);
      }
      Codec.putMutation(run, mutation, group.length());
    }
    putRun(out, group, run, layout);
    out.putNumber(0);
  }

  /** The same batch with only the mutations that the node has a use for. */
  public static Batch forNode(Batch batch, int node, Layout layout) {
    if (layout.copies() == layout.nodes()) {
      return batch;
    }
    // Its share of the mutations, and about a quarter for everything else.
    int bytes = batch.body().remaining();
    Writer out = new Writer(bytes / layout.nodes() * layout.copies() + bytes / 4);
    for (Cursor cursor = new Cursor(batch); cursor.nextTransaction(); ) {
      cursor.copyPartTo(out);
      while (cursor.nextRun()) {
        if (cursor.partition == EVERY_PARTITION || layout.holdsPartition(node, cursor.partition)) {
          cursor.copyPartTo(out);
        }
      }
      cursor.copyPartTo(out);
    }
    return new Batch(batch.term(), batch.round(), out.finish());
  }

  private static void putFootprints(Writer out, Transaction transaction, Layout layout) {
    int most = 2 * (transaction.readKeys().size() + transaction.mutations().size());
    long[] footprints = new long[most + transaction.readRanges().size()];
    int count = 0;
    // A group's hash is inverted, to tell it from that of a key which is all group.
    for (Key key : transaction.readKeys()) {
      footprints[count++] = footprint(layout.hashOfKey(key), READ);
      footprints[count++] = footprint(~layout.hashOfGroup(key), DEPENDS_ON_SWEEPS);
    }
    for (Range range : transaction.readRanges()) {
      footprints[count++] = footprint(~layout.hashOfGroup(range.begin()), READ);
    }
    for (Mutation mutation : transaction.mutations()) {
      Key key = keyOf(mutation);
      if (mutation instanceof Mutation.ClearRange || mutation instanceof Mutation.SetStampedKey) {
        footprints[count++] = footprint(~layout.hashOfGroup(key), WRITE | SWEEP);
      } else {
        footprints[count++] = footprint(~layout.hashOfGroup(key), WRITE);
        footprints[count++] = footprint(layout.hashOfKey(key), WRITE);
      }
    }
    Arrays.sort(footprints, 0, count);
    int distinct = 0;
    for (int i = 0; i < count; i++) {
      if (distinct > 0 && footprints[distinct - 1] >> USE_BITS == footprints[i] >> USE_BITS) {
        footprints[distinct - 1] |= footprints[i];
      } else {
        footprints[distinct++] = footprints[i];
      }
    }
    out.putNumber(distinct);
    for (int i = 0; i < distinct; i++) {
      out.putInt((int) (footprints[i] >> Byte.SIZE)).putByte((int) footprints[i]);
    }
  }

  private static long footprint(long hash, int use) {
    return hash >>> Long.SIZE - HASH_BITS << USE_BITS | use;
  }

  private static void putRun(Writer out, Key group, Writer run, Layout layout) {
    if (group != null) {
      int partition =
          group == NO_GROUP ? EVERY_PARTITION : layout.partitionOf(layout.hashOfKey(group));
      out.putNumber(partition - END).putNumber(run.size()).put(run.finish());
      run.clear();
    }
  }

  /** The key's group: the very same object as the previous one, if that is equal. */
  private static Key groupOf(Key key, Key previous) {
    Key group = new Key(Arrays.copyOf(key.bytes(), key.groupLength()));
    return previous != NO_GROUP && group.equals(previous) ? previous : group;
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

  /** Walks a batch's transactions, and each one's runs, without decoding what it passes. */
  public static final class Cursor {
    private final ByteBuffer body;

    /** The part that it is at: a transaction's head, a run, or the mark after the last run. */
    private int partStart;

    private int partEnd;
    private int partition = END;
    private int index = -1;
    private int position;
    private int slots;
    private int flags;
    private long readRound;
    private int footprintCount;
    private int footprintsStart;

    public Cursor(Batch batch) {
      body = batch.body().slice();
    }

    public boolean nextTransaction() {
      while (partition != END) {
        nextRun();
      }
      if (partEnd == body.limit()) {
        return false;
      }
      partStart = partEnd;
      index++;
      position += slots;
      slots = (int) Codec.number(body.position(partStart));
      flags = body.get();
      readRound = Codec.number(body);
      footprintCount = (int) Codec.number(body);
      footprintsStart = body.position();
      partEnd = footprintsStart + footprintCount * FOOTPRINT_BYTES;
      partition = EVERY_PARTITION;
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
      return (flags & BLIND) != 0;
    }

    public boolean readsWide() {
      return (flags & READS_WIDE) != 0;
    }

    public boolean clearsWide() {
      return (flags & CLEARS_WIDE) != 0;
    }

    public long readRound() {
      return readRound;
    }

    public int footprintCount() {
      return footprintCount;
    }

    /** The hash, and below it {@link #USE_BITS} for how it was used. */
    public long footprint(int i) {
      int at = footprintsStart + i * FOOTPRINT_BYTES;
      return Integer.toUnsignedLong(body.getInt(at)) << Byte.SIZE
          | Byte.toUnsignedLong(body.get(at + Integer.BYTES));
    }

    public boolean nextRun() {
      partStart = partEnd;
      partition = (int) Codec.number(body.position(partStart)) + END;
      int length = partition == END ? 0 : (int) Codec.number(body);
      partEnd = body.position() + length;
      return partition != END;
    }

    public int partition() {
      return partition;
    }

    /** Reads the name of the run's group, which can be done once. */
    public byte[] group() {
      return Codec.value(body);
    }

    /** Reads the rest of the run, after its group. The keys are without that. */
    public List<Mutation> mutations() {

      List<Mutation> mutations = new ArrayList<>(4);
      while (body.position() < partEnd) {
        mutations.add(Codec.mutation(body));
      }
      return mutations;
    }

    private void copyPartTo(Writer out) {
      out.put(body, partStart, partEnd - partStart);
    }
  }
}
