package io.signalbox.store.protocol;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Transactions as they lie in a batch. Each is hashed once, before it enters a log. Every node
 * needs every head, but only the sections of its own partitions, and finds both without looking at
 * the rest. It is terse, since every byte is written three times and sent more often than that.
 *
 * <pre>
 * head     slots, flags, read round, count, footprint*
 * run      partition, length, group, mutation*
 * bundle   (head, run*, END)*
 * batch    nothing, or: slots, length, head*, section*
 * section  partition, length, (position, run)*
 * </pre>
 *
 * <p>A <i>footprint</i> is part of the hash of a key or a group, and what was done with it. A key
 * is read or written. A group is read by a range in it, and written by any mutation in it. A group
 * is also <i>swept</i> by a write to keys that cannot be named beforehand (a cleared range or a
 * stamped key), and reading a key depends on there being no such sweep. Ranges wider than a group
 * are flags.
 *
 * <p>Neighbouring mutations of one group form a <i>run</i>, and leave the group out of their keys.
 * A section holds one partition's runs, in order. But a run for every partition must keep its place
 * among all the others, so a batch that has one has only one section.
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
      Key next = isWide(mutation) ? NO_GROUP : groupOf(mutation.leastKey(), group);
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

  /** The body of a batch that holds the bundles' transactions, in order. */
  public static ByteBuffer join(List<ByteBuffer> bundles) {
    int bytes = bundles.stream().mapToInt(ByteBuffer::remaining).sum();
    if (bytes == 0) {
      return ByteBuffer.allocate(0);
    }
    // Positions and sections take a little more room than the ends did.
    Writer out = new Writer(bytes + bytes / 16 + 64);
    int slotsAt = out.reserveInt();
    int lengthAt = out.reserveInt();
    List<Placed> runs = new ArrayList<>();
    int position = 0;
    for (ByteBuffer bundle : bundles) {
      for (ByteBuffer in = bundle.slice(); in.hasRemaining(); ) {
        int start = in.position();
        int slots = (int) Codec.number(in);
        in.get();
        Codec.number(in);
        skip(in, (int) Codec.number(in) * FOOTPRINT_BYTES);
        out.put(in, start, in.position() - start);
        start = in.position();
        for (int partition; (partition = partition(in)) != END; start = in.position()) {
          skip(in, (int) Codec.number(in));
          runs.add(new Placed(partition, position, in, start, in.position()));
        }
        position += slots;
      }
    }
    out.fillInt(slotsAt, position);
    fillLength(out, lengthAt);
    if (runs.stream().anyMatch(run -> run.partition == EVERY_PARTITION)) {
      putSection(out, EVERY_PARTITION, runs);
    } else {
      runs.stream()
          .collect(Collectors.groupingBy(Placed::partition))
          .forEach((partition, own) -> putSection(out, partition, own));
    }
    return out.finish();
  }

  private static void putSection(Writer out, int partition, List<Placed> runs) {
    int lengthAt = out.putNumber(partition - END).reserveInt();
    runs.forEach(run -> out.putShort(run.position).put(run.bundle, run.start, run.end - run.start));
    fillLength(out, lengthAt);
  }

  /** Where a run lies in its bundle, and the position of its transaction in the batch. */
  private record Placed(int partition, int position, ByteBuffer bundle, int start, int end) {}

  /** The same batch with only the sections that the node has a use for. */
  public static Batch forNode(Batch batch, int node, Layout layout) {
    if (!batch.body().hasRemaining() || layout.copies() == layout.nodes()) {
      return batch;
    }
    ByteBuffer in = afterHeads(batch);
    List<ByteBuffer> parts = new ArrayList<>(List.of(in.slice(0, in.position())));
    while (in.hasRemaining()) {
      int start = in.position();
      int partition = partition(in);
      skip(in, in.getInt());
      if (partition == EVERY_PARTITION || layout.holdsPartition(node, partition)) {
        parts.add(in.slice(start, in.position() - start));
      }
    }
    Writer out = new Writer(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(out::put);
    return new Batch(batch.term(), batch.round(), out.finish());
  }

  private static ByteBuffer afterHeads(Batch batch) {
    ByteBuffer in = batch.body().slice();
    if (in.hasRemaining()) {
      skip(in, in.position(Integer.BYTES).getInt());
    }
    return in;
  }

  private static int partition(ByteBuffer in) {
    return (int) Codec.number(in) + END;
  }

  private static void skip(ByteBuffer in, int bytes) {
    in.position(in.position() + bytes);
  }

  private static void fillLength(Writer out, int lengthAt) {
    out.fillInt(lengthAt, out.size() - lengthAt - Integer.BYTES);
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
      Key key = mutation.leastKey();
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

  /** Walks the heads of a batch's transactions. */
  public static final class Heads {
    private final ByteBuffer body;
    private final int batchSlots;
    private int position;
    private int slots;
    private int flags;
    private long readRound;
    private int footprintCount;
    private int footprintsStart;

    public Heads(Batch batch) {
      body = batch.body().slice();
      batchSlots = body.hasRemaining() ? body.getInt(0) : 0;
      footprintsStart = 2 * Integer.BYTES;
    }

    /** How many slots all the transactions take. Each takes at least one. */
    public int batchSlots() {
      return batchSlots;
    }

    public boolean next() {
      if (position + slots == batchSlots) {
        return false;
      }
      position += slots;
      slots = (int) Codec.number(body.position(footprintsStart + footprintCount * FOOTPRINT_BYTES));
      flags = body.get();
      readRound = Codec.number(body);
      footprintCount = (int) Codec.number(body);
      footprintsStart = body.position();
      return true;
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
      int end = footprintsStart + (i + 1) * FOOTPRINT_BYTES;
      return body.getLong(end - Long.BYTES) & (1L << HASH_BITS + USE_BITS) - 1;
    }
  }

  /** Walks the runs of some partitions, each one's in order. It may show others' too. */
  public static final class Runs {
    private final ByteBuffer body;
    private final IntPredicate isWanted;
    private int sectionEnd;
    private int runEnd;
    private int position;
    private int partition;

    public Runs(Batch batch, IntPredicate isWanted) {
      this.isWanted = isWanted;
      body = afterHeads(batch);
      runEnd = body.position();
      sectionEnd = runEnd;
    }

    public boolean next() {
      body.position(runEnd);
      while (body.position() == sectionEnd) {
        if (!body.hasRemaining()) {
          return false;
        }
        int section = BatchFormat.partition(body);
        sectionEnd = body.getInt() + body.position();
        if (section != EVERY_PARTITION && !isWanted.test(section)) {
          body.position(sectionEnd);
        }
      }
      position = body.getShort();
      partition = BatchFormat.partition(body);
      runEnd = (int) Codec.number(body) + body.position();
      return true;
    }

    /** The position of the run's transaction. */
    public int position() {
      return position;
    }

    public int partition() {
      return partition;
    }

    /** Reads the name of the run's group, which can be done once. */
    public byte[] group() {
      return Codec.value(body);
    }

    /** The rest of the run, after its group. The keys are without that. */
    public ByteBuffer mutations() {
      return body.slice(body.position(), runEnd - body.position());
    }
  }
}
