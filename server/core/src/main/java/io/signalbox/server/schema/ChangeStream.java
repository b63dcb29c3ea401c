package io.signalbox.server.schema;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.protocol.Call;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Every committed {@link NodeChange}, kept in the store until its one reader has it. A transaction
 * appends its changes to one of a few logs, whose entries the reader merges by versionstamp.
 *
 * <p>While it is off it costs nothing. Writers learn its {@link Mode} from a marker that comes with
 * their tail, and a change of mode aborts them through the key on which they already depend for the
 * {@link BackupChangeLog}.
 */
public final class ChangeStream {
  /** So that no one group of the store takes a write from every transaction. */
  public static final int STRIPES = 16;

  /** What an entry takes in a store besides its value. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** Leaves room under the limit on a transaction for what a store adds to each key. */
  private static final int MAX_BYTES_WITH_BIG_DATA = Limits.MAX_TRANSACTION_BYTES / 10 * 9;

  private static final List<Key> LOGS = stripes(Keyspace.LOG);
  private static final List<Key> TOTALS = stripes(Keyspace.BYTES_USED);
  private static final Key MARKER = Keyspace.registrations(Keyspace.STREAMING);

  private final Versionstamps versionstamps;

  ChangeStream(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
  }

  public enum Mode {
    OFF,
    ON,
    /** Its reader was too far behind. Nothing is recorded, but the reader is still missed. */
    DROPPED
  }

  /**
   * How far the reader has come.
   *
   * @param stream differs after every break in the stream
   * @param reader differs for every process that has read it
   * @param zxid through which the changes are safe with the reader, and gone from the store
   * @param millis the time of that zxid
   * @param bytes of all that was ever appended, those through that zxid
   * @param maxBacklogBytes servers drop the stream once it holds more
   */
  public record Cursor(
      long stream, long reader, long zxid, long millis, long bytes, long maxBacklogBytes) {}

  /** What the markers of the {@link PersistentWatchRegistry#log} say. */
  public static Mode mode(List<Row> markers) {
    for (Row marker : markers) {
      if (marker.key().equals(MARKER)) {
        return marker.value().length == 0 ? Mode.ON : Mode.DROPPED;
      }
    }
    return Mode.OFF;
  }

  /** Those markers, for whoever has no tail. */
  public static RangeRead<List<Row>> markers() {
    return new RangeRead<>(PersistentWatchRegistry.log().markers(), RangeRead.ALL, rows -> rows);
  }

  /** Empty if the stream is off. */
  public static RangeRead<Optional<Cursor>> cursor() {
    return new RangeRead<>(
        Range.startingWith(Keyspace.streamCursor()),
        1,
        rows -> rows.stream().findFirst().map(ChangeStream::decodeCursor));
  }

  /** The {@linkplain #weightBytes weight} of all entries since the start. It may miss. */
  public static long appendedBytes(ReadView view) {
    long sum = 0;
    for (Key total : TOTALS) {
      for (Row row : view.get(new RangeRead<>(Range.startingWith(total), 1, rows -> rows))) {
        sum += row.valueBuffer().order(LITTLE_ENDIAN).getLong();
      }
    }
    return sum;
  }

  public static int weightBytes(Row entry) {
    return ENTRY_OVERHEAD_BYTES + entry.value().length;
  }

  /** Completes a transaction with its changes, of which there is at least one. */
  public static void append(List<NodeChange> changes, TransactionBuilder into) {
    boolean hasRoom =
        into.sizeBytes() + NodeChangeFormat.maxBytes(changes) <= MAX_BYTES_WITH_BIG_DATA;
    byte[] encoded = NodeChangeFormat.encode(hasRoom ? changes : withoutHugeRequestsData(changes));
    int stripe = Math.floorMod(changes.getFirst().path().hashCode(), STRIPES);
    long bytes = 0;
    for (Row chunk : Chunks.split(new Key(Keyspace.PRESENT), encoded)) {
      into.add(
          new Mutation.SetVersionstampedKey(
              LOGS.get(stripe), 0, chunk.key().bytes(), chunk.value()));
      bytes += weightBytes(chunk);
    }
    into.add(new Mutation.Add(TOTALS.get(stripe), bytes));
  }

  /** Starts a new stream, in place of any other. That aborts each write under way, once. */
  public static void start(Cursor cursor, TransactionBuilder into) {
    discardEntries(into);
    into.add(new Mutation.Set(MARKER, Keyspace.PRESENT));
    write(cursor, into);
  }

  /** Moves the cursor, and removes the entries through it. */
  public void advance(Cursor cursor, TransactionBuilder into) {
    into.dependOn(Keyspace.streamCursor());
    write(cursor, into);
    for (Key log : LOGS) {
      into.add(new Mutation.ClearRange(new Range(log, versionstamps.after(log, cursor.zxid))));
    }
  }

  /** Gives up on the reader, unless it has moved the cursor meanwhile. */
  public static void drop(Cursor cursor, TransactionBuilder into) {
    discardEntries(into);
    into.add(new Mutation.Set(MARKER, new byte[] {1}));
    write(cursor, into);
  }

  public static void turnOff(TransactionBuilder into) {
    discardEntries(into);
    into.add(new Mutation.Clear(MARKER));
    into.add(new Mutation.Clear(Keyspace.streamCursor()));
  }

  /** A stripe's entries after a zxid that lies inside no transaction. */
  public Range entriesAfter(int stripe, long zxid) {
    Key log = LOGS.get(stripe);
    return new Range(versionstamps.after(log, zxid), Range.startingWith(log).end());
  }

  /** The first of the transaction that wrote the entry. */
  public long versionstampOf(Row entry) {
    return versionstamps.get(Keyspace.afterItem(entry.key()));
  }

  /** Adds to a list the changes in all the entries of one transaction. */
  public void decode(List<Row> entries, List<NodeChange> into) {
    NodeChangeFormat.decode(Chunks.join(entries), versionstampOf(entries.getFirst()), into);
  }

  /** A request that a server takes by default is recorded whole, or else is too large. */
  private static List<NodeChange> withoutHugeRequestsData(List<NodeChange> changes) {
    Map<Long, Integer> bytesByZxid = new HashMap<>();
    for (NodeChange change : changes) {
      bytesByZxid.merge(
          change.zxid(), change.data().map(NodeChange.Data::length).orElse(0), Integer::sum);
    }
    return changes.stream()
        .map(
            it ->
                bytesByZxid.getOrDefault(it.zxid(), 0) > Call.DEFAULT_MAX_FRAME_BYTES
                    ? withoutBigData(it)
                    : it)
        .toList();
  }

  private static NodeChange withoutBigData(NodeChange change) {
    return change
        .data()
        .filter(data -> Nodes.isBig(data.length()))
        .map(data -> change.with(new NodeChange.Data(data.length(), null)))
        .orElse(change);
  }

  private static void discardEntries(TransactionBuilder into) {
    into.dependOn(Keyspace.streamCursor());
    // Aborts whoever decided under the old mode, and leaves a running backup's id as it is.
    into.add(new Mutation.Add(Keyspace.backup(), 0));
    TOTALS.forEach(it -> into.add(new Mutation.ClearRange(Keyspace.through(it, Keyspace.LOG))));
  }

  private static void write(Cursor cursor, TransactionBuilder into) {
    ByteBuffer value = ByteBuffer.allocate(6 * Long.BYTES);
    value.putLong(cursor.stream).putLong(cursor.reader).putLong(cursor.zxid);
    value.putLong(cursor.millis).putLong(cursor.bytes).putLong(cursor.maxBacklogBytes);
    into.add(new Mutation.Set(Keyspace.streamCursor(), value.array()));
  }

  private static Cursor decodeCursor(Row row) {
    ByteBuffer in = row.valueBuffer();
    return new Cursor(
        in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong());
  }

  private static List<Key> stripes(char item) {
    return IntStream.range(0, STRIPES).mapToObj(stripe -> Keyspace.stream(stripe, item)).toList();
  }
}
