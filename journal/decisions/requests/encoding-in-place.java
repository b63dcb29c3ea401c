// What could a transaction that is built straight as bytes save? See encoding-in-place.md. From a built clone:
//   javac -d /tmp/bytes -cp 'dist/build-N/*' journal/decisions/requests/encoding-in-place.java
//   java -XX:+UseZGC -XX:+UseCompactObjectHeaders -Xms256m -XX:+AlwaysPreTouch -cp '/tmp/bytes:dist/build-N/*' io.signalbox.store.protocol.AsBytes
package io.signalbox.store.protocol;

import static io.signalbox.store.protocol.TransactionHeaders.*;

import io.signalbox.contract.*;
import io.signalbox.runtime.Address;
import io.signalbox.server.schema.keys.*;
import io.signalbox.store.layout.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.function.Function;

/** Makes the bytes of transactions of sets both ways, and checks that they are the same. */
class AsBytes {
  /** What a server has when it has decided a set. Every other one has a watcher. */
  record Set(Key node, Range subscribers, long session, byte[] data, byte[] event) {}

  static final Layout LAYOUT = Planner.first(List.of(new Member(0, new Address("host", 1), "a", true, false)), 3, 64);
  static final KeyHasher HASHER = new KeyHasher(1, LAYOUT);
  static final Scratch SCRATCH = new Scratch();
  static final Key FEED = Keyspace.feed(17, Keyspace.LOG);
  static final byte[] ORDINAL = new byte[4], SUFFIX = new byte[13];
  static Object sink;

  static EncodedTransaction asObjects(List<Set> sets) {
    var into = new TransactionBuilder(false);
    into.expect(sets.size());
    for (int slot = 0; slot < sets.size(); slot++) {
      Set set = sets.get(slot);
      into.dependOn(Keyspace.session(set.session, 'o'));
      into.dependOn(set.node);
      into.dependOn(set.node.withLastByte('e'));
      into.dependOn(set.subscribers);
      into.add(new Mutation.Count(set.node.withLastByte('g'), 1));
      byte[] value = new byte[12 + set.data.length];
      System.arraycopy(set.data, 0, value, 12, set.data.length);
      into.add(new Mutation.SetVersionstampedValue(set.node.withLastByte('b'), slot, value));
      if (set.event != null) {
        into.add(new Mutation.SetVersionstampedKey(Keyspace.log(set.session), slot, ORDINAL, set.event));
        into.add(new Mutation.SetVersionstampedKey(FEED, slot, SUFFIX, set.event));
      }
    }
    Transaction made = into.toTransaction(1L << 40, sets.size());
    sink = Transaction.sizeBytes(made.readKeys(), made.readRanges(), made.mutations()) > 0;
    return new EncodedTransaction(made, HASHER, SCRATCH);
  }

  static final byte[] KEY = new byte[256];
  static final long[] COUNTS = new long[256];
  static final com.dynatrace.hash4j.hashing.Hasher64 SHORT = com.dynatrace.hash4j.hashing.Hashing.komihash5_0(1);
  static final com.dynatrace.hash4j.hashing.Hasher128 LONG = com.dynatrace.hash4j.hashing.Hashing.xxh3_128(1);

  /** The best case: it checks no limit, can take nothing back, and knows each key's shape. */
  static byte[] asBytes(List<Set> sets) {
    ByteWriter out = SCRATCH.begin(0);
    Footprints prints = SCRATCH.footprints(16 * sets.size());
    int[] runs = new int[6 * sets.size()];
    int run = 0;
    for (int slot = 0; slot < sets.size(); slot++) {
      Set set = sets.get(slot);
      int length = set.node.length();
      System.arraycopy(set.node.bytes(), 0, KEY, 0, length);
      long group = HASHER.hashOfGroup(KEY, 0, length - 2);
      prints.add(group, DEPENDS_ON_SWEEPS | WRITE);
      prints.add(HASHER.hashOfGroup(set.subscribers.begin()), READ);
      prints.add(hash('a', length), READ);
      prints.add(hash('e', length), READ);
      prints.add(hash('b', length), WRITE);
      prints.add(hash('g', length), WRITE);
      var count = LONG.hashBytesTo128Bits(KEY, 0, length);
      COUNTS[2 * slot] = count.getLeastSignificantBits();
      COUNTS[2 * slot + 1] = count.getMostSignificantBits();
      int start = out.putByte(0).putNumber(length - 2).put(KEY, 0, length - 2).size();
      out.putInt(Codec.ADD << 24 | 2 << 16 | 'g').putNumber(1);
      out.putInt(Codec.SET_VERSIONSTAMPED_VALUE << 24 | 2 << 16 | 'b').putNumber(slot);
      out.putNumber(12 + set.data.length).putLong(0).putInt(0).put(set.data).insertLength(start);
      runs[run++] = HASHER.partitionOf(group, false);
      runs[run++] = out.size();
      KEY[0] = 's';
      for (int at = 16; at > 0; at--) {
        KEY[at] = (byte) Character.forDigit((int) (set.session >>> 4 * (16 - at)) & 15, 16);
      }
      KEY[17] = 0;
      prints.add(hash('o', 19), READ);
      prints.add(HASHER.hashOfGroup(KEY, 0, 17), DEPENDS_ON_SWEEPS);
      if (set.event != null) {
        KEY[0] = 'l';
        runs[run++] = append(KEY, 17, 'a', slot, ORDINAL, set.event, prints, out);
        runs[run++] = out.size();
        runs[run++] = append(FEED.bytes(), 3, 'l', slot, SUFFIX, set.event, prints, out);
        runs[run++] = out.size();
      }
    }
    prints.writeTo(out);
    out.putNumber(sets.size());
    for (int slot = 0; slot < sets.size(); slot++) {
      out.putLong(COUNTS[2 * slot]).putLong(COUNTS[2 * slot + 1]).putLong(1);
    }
    sink = runs;
    return SCRATCH.finish(out);
  }

  static long hash(char item, int length) {
    KEY[length - 1] = (byte) item;
    return SHORT.hashBytesToLong(KEY, 0, length);
  }

  static int append(byte[] key, int groupLength, char item, int slot, byte[] suffix, byte[] value, Footprints prints, ByteWriter out) {
    long group = HASHER.hashOfGroup(key, 0, groupLength);
    prints.add(group, WRITE | SWEEP);
    int start = out.putByte(0).putNumber(groupLength).put(key, 0, groupLength).size();
    Codec.putValue(out.putInt(Codec.SET_VERSIONSTAMPED_KEY << 24 | 2 << 16 | item).putNumber(slot), suffix);
    Codec.putValue(out, value);
    out.insertLength(start);
    return HASHER.partitionOf(group, false);
  }

  public static void main(String[] args) {
    var random = new Random(1);
    var all = new ArrayList<List<Set>>();
    for (int i = 0; i < 300; i++) {
      var sets = new ArrayList<Set>();
      for (int left = 1 + random.nextInt(random.nextBoolean() ? 1 : 12); left > 0; left--) {
        Key node = Keyspace.node("/bench-569c2ae0/data/" + random.nextInt(1000) + "/" + random.nextInt(3000), 'a');
        sets.add(new Set(node, Range.startingWith(node.withFirstByte('D')), random.nextLong(),
            new byte[50 + random.nextInt(300)], random.nextBoolean() ? new byte[32] : null));
      }
      all.add(sets);
      EncodedTransaction usual = asObjects(sets);
      var bytes = new ByteWriter(0);
      for (int run = 0; run < usual.runCount; run++) {
        usual.putRun(bytes, run);
      }
      usual.putFootprintsAndCounts(bytes);
      if (!Arrays.equals(bytes.toArray(), asBytes(sets))) {
        throw new AssertionError("the two ways differ");
      }
    }
    for (int turn = 0; turn < 5; turn++) {
      System.out.println("objects: " + time(all, AsBytes::asObjects) + "; bytes: " + time(all, AsBytes::asBytes));
    }
  }

  static String time(List<List<Set>> all, Function<List<Set>, Object> way) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long nanos = threads.getCurrentThreadCpuTime(), bytes = threads.getCurrentThreadAllocatedBytes(), sets = 0;
    for (int i = 0; i < 1000; i++) {
      for (List<Set> each : all) {
        sink = way.apply(each);
        sets += each.size();
      }
    }
    return "%d ns and %d bytes a set".formatted(
        (threads.getCurrentThreadCpuTime() - nanos) / sets, (threads.getCurrentThreadAllocatedBytes() - bytes) / sets);
  }
}
