package io.signalbox.server.schema;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Every committed {@link NodeChange}, kept in the store until its one reader has it. A transaction
 * appends its changes to one of a few logs, whose entries the reader merges by versionstamp.
 *
 * <p>Changes that have no room in their transaction are a <i>parcel</i>, which is committed ahead
 * of it. Its entry then only names that (journal/changes-written-ahead.md).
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

  /** Each is under its transaction's read version and a digest. */
  private static final Key PARCELS = Keyspace.stream(0, 'c');

  /** In place of a chunk's number, ends the key of an entry that names a parcel. */
  private static final byte[] NAMES_A_PARCEL = {-1, -1};

  private static final Key PARCEL_FENCE = Keyspace.turn("parcels");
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

  public static long weightBytes(List<Row> entries) {
    long bytes = 0;
    for (Row entry : entries) {
      bytes += ENTRY_OVERHEAD_BYTES + entry.value().length;
    }
    return bytes;
  }

  /** Completes a transaction with its changes, of which there is at least one. */
  public static void append(List<NodeChange> changes, long readVersion, TransactionBuilder into) {
    byte[] encoded = NodeChangeFormat.encode(changes);
    int stripe = Math.floorMod(changes.getFirst().path().hashCode(), STRIPES);
    List<Row> entries =
        into.sizeBytes() + encoded.length <= MAX_BYTES_WITH_BIG_DATA
            ? Chunks.split(new Key(Keyspace.PRESENT), encoded)
            : List.of(new Row(new Key(NAMES_A_PARCEL), sendAhead(encoded, readVersion, into)));
    for (Row entry : entries) {
      into.add(
          new Mutation.SetVersionstampedKey(
              LOGS.get(stripe), 0, entry.key().bytes(), entry.value()));
    }
    into.add(new Mutation.Add(TOTALS.get(stripe), weightBytes(entries)));
  }

  /** Gives the parcel's name. */
  private static byte[] sendAhead(byte[] encoded, long readVersion, TransactionBuilder of) {
    if (encoded.length > MAX_BYTES_WITH_BIG_DATA) {
      of.markOversized();
    }
    long digest = UUID.nameUUIDFromBytes(encoded).getLeastSignificantBits();
    Key name = Keyspace.withId(Keyspace.withId(PARCELS, readVersion), digest);
    List<Row> chunks = Chunks.split(name, encoded);
    TransactionBuilder parcel = new TransactionBuilder();
    parcel.dependOn(Keyspace.backup());
    chunks.forEach(chunk -> parcel.add(new Mutation.Set(chunk.key(), chunk.value())));
    parcel.add(new Mutation.Add(TOTALS.getFirst(), weightBytes(chunks)));
    of.follow(parcel);
    of.dependOn(PARCEL_FENCE);
    return name.bytes();
  }

  /** The rows that stand in for this entry, if it names a parcel. */
  public static Optional<RangeRead<List<Row>>> parcelOf(Row entry) {
    byte[] key = entry.key().bytes();
    return key[key.length - NAMES_A_PARCEL.length] == NAMES_A_PARCEL[0]
        ? Optional.of(
            new RangeRead<>(Range.startingWith(new Key(entry.value())), RangeRead.ALL, it -> it))
        : Optional.empty();
  }

  /** Aborts each transaction under way that names a parcel. */
  public static void fenceParcels(TransactionBuilder into) {
    into.add(new Mutation.Clear(PARCEL_FENCE));
  }

  /** Takes a version from before a fence, through which the reader has all changes. */
  public static void dropParcels(long version, TransactionBuilder into) {
    into.add(new Mutation.ClearRange(new Range(PARCELS, Keyspace.withId(PARCELS, version))));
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
  public static void decode(List<Row> entries, long versionstamp, List<NodeChange> into) {
    NodeChangeFormat.decode(Chunks.join(entries), versionstamp, into);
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
