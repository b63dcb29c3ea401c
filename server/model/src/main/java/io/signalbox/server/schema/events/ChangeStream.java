package io.signalbox.server.schema.events;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.server.schema.keys.Chunks;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.Snapshot;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Versionstamps;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Every committed {@link NodeChange}, kept in the store until each reader has it. A transaction
 * appends its changes to one of a few logs, whose entries a reader merges by versionstamp.
 *
 * <p>Changes that have no room in their transaction are a <i>parcel</i>, which is committed ahead
 * of it. Its entry then only names that (journal/decisions/recovery/changes-written-ahead.md).
 *
 * <p>While it is off it costs nothing. Writers learn its {@link Mode} from a marker that comes with
 * their tail, and a change of mode aborts them through the key on which they already depend for the
 * {@link BackupChangeLog}.
 */
public final class ChangeStream {
  /** A reader gets one page of each in a round trip, so this bounds its rate from afar. */
  public static final int STRIPES = 64;

  /** So that no one group of the store takes a write from every transaction. */
  private static final int TOTAL_STRIPES = 16;

  /** What an entry takes in a store besides its value. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** Leaves room under the limit on a transaction for what a store adds to each key. */
  private static final int MAX_BYTES_WITH_BIG_DATA = Limits.MAX_TRANSACTION_BYTES / 10 * 9;

  private static final List<Key> LOGS = stripes(Keyspace.LOG);
  private static final List<Key> TOTALS = stripes(Keyspace.BYTES_USED).subList(0, TOTAL_STRIPES);

  /** Each is under its transaction's read version and a digest. */
  private static final Key PARCELS = Keyspace.stream(0, 'c');

  /** In place of a chunk's number, ends the key of an entry that names a parcel. */
  private static final byte[] NAMES_A_PARCEL = {-1, -1};

  private static final Key PARCEL_FENCE = Keyspace.ofStream("parcels");

  /** How often parcels are cleared out. A write that has one under way then is tried again. */
  private static final Duration PARCEL_PERIOD = Duration.ofSeconds(10);

  /** Whoever changes who reads the stream takes a turn here. Moving a cursor does not. */
  public static final Key READERS = Keyspace.turn("readers");

  private static final Key MARKER = Keyspace.registrations(Keyspace.STREAMING);

  private final Versionstamps versionstamps;

  public ChangeStream(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
  }

  public enum Mode {
    OFF,
    ON,
    /** Its readers were too far behind. Nothing is recorded, but they are still missed. */
    DROPPED
  }

  /** The stream has at most one reader of each kind, and neither waits for the other. */
  public enum Role {
    ARCHIVER,
    STANDBY;

    private Key key() {
      return Keyspace.ofStream(this == ARCHIVER ? "" : "standby");
    }
  }

  /**
   * How far a reader has come.
   *
   * @param stream differs after every break in what it was given
   * @param reader differs for every process that has read it
   * @param position through which the changes are safe with the reader
   * @param millis the time of that
   * @param bytes of all that was ever appended, those through there. Until the reader has caught
   *     up, it may be off by some seconds of writes.
   * @param maxBacklogBytes once the stream holds more for it, servers drop a standby, and refuse
   *     growth for an archiver that has claimed it
   * @param isDropped whether nothing is kept for it. Release 0.4 dropped archivers too.
   */
  public record Cursor(
      Role role,
      long stream,
      long reader,
      StreamPosition position,
      long millis,
      long bytes,
      long maxBacklogBytes,
      boolean isDropped) {
    /** The reader of a cursor that a store has got from the one whose place it takes. */
    public static final long UNCLAIMED = 1;

    /** That of a reader which has nothing yet. */
    public static Cursor first(
        Role role, long stream, long reader, long millis, long maxBacklogBytes) {
      return new Cursor(
          role, stream, reader, StreamPosition.START, millis, 0, maxBacklogBytes, false);
    }

    public long zxid() {
      return position.zxid();
    }

    /** Whether no archiver has come since a move or a promotion, and perhaps none will. */
    public boolean isUnclaimed() {
      return reader == UNCLAIMED;
    }

    public Cursor moved(
        long byReader, StreamPosition to, long toMillis, long toBytes, long maxBytes) {
      return new Cursor(role, stream, byReader, to, toMillis, toBytes, maxBytes, isDropped);
    }

    public Cursor renamed(long newStream, long newReader) {
      return new Cursor(
          role, newStream, newReader, position, millis, bytes, maxBacklogBytes, isDropped);
    }

    private Cursor dropped() {
      return new Cursor(role, stream, reader, position, millis, bytes, maxBacklogBytes, true);
    }

    public byte[] encode() {
      ByteBuffer value = ByteBuffer.allocate(6 * Long.BYTES + 1);
      value.putLong(stream).putLong(reader).putLong(zxid());
      value.putLong(millis).putLong(bytes).putLong(maxBacklogBytes);
      return value.put((byte) (isDropped ? 1 : 0)).array();
    }

    public static Cursor decode(Role role, ByteBuffer in) {
      return new Cursor(
          role,
          in.getLong(),
          in.getLong(),
          new StreamPosition(in.getLong()),
          in.getLong(),
          in.getLong(),
          in.getLong(),
          in.get() != 0);
    }
  }

  /** No transaction after the versionstamp names a parcel from before the version. */
  public record ParcelFence(long versionstamp, long version, long millis) {}

  /**
   * Who reads the stream at one version.
   *
   * @param appendedBytes the {@linkplain #weightBytes weight} of all entries since its start
   */
  public record Readers(long version, List<Cursor> cursors, long appendedBytes, ParcelFence fence) {
    /** The end of the stream at that version. */
    public StreamPosition end() {
      return new StreamPosition(version);
    }

    public Optional<Cursor> of(Role role) {
      return cursors.stream().filter(it -> it.role == role).findAny();
    }

    /** How much the store keeps for that reader. */
    public long backlogBytes(Role role) {
      return of(role).filter(it -> !it.isDropped).map(it -> appendedBytes - it.bytes).orElse(0L);
    }

    private Optional<Cursor> besides(Role role) {
      return cursors.stream().filter(it -> it.role != role).findAny();
    }

    private Optional<Cursor> servedBesides(Role role) {
      return besides(role).filter(it -> !it.isDropped);
    }
  }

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

  /** It may miss. */
  public Readers readers(Snapshot view) {
    List<Cursor> cursors = new ArrayList<>();
    for (Role role : Role.values()) {
      view.get(RangeRead.valueOf(role.key()))
          .ifPresent(it -> cursors.add(Cursor.decode(role, ByteBuffer.wrap(it))));
    }
    ParcelFence fence =
        view.get(RangeRead.valueOf(PARCEL_FENCE))
            .map(ByteBuffer::wrap)
            .map(in -> new ParcelFence(versionstamps.get(in), in.getLong(), in.getLong()))
            .orElse(new ParcelFence(0, 0, 0));
    return new Readers(view.version(), cursors, appendedBytes(view), fence);
  }

  private static long appendedBytes(Snapshot view) {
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
      bytes += ENTRY_OVERHEAD_BYTES + entry.valueLength();
    }
    return bytes;
  }

  /** Completes a transaction with its changes, of which there is at least one. */
  public static void append(List<NodeChange> changes, long readVersion, TransactionBuilder into) {
    byte[] encoded = NodeChangeFormat.encode(changes);
    // By the time too, or a busy node would fill one stripe.
    NodeChange first = changes.getFirst();
    int stripe = Math.floorMod(first.path().hashCode() + first.millis(), STRIPES);
    List<Row> entries =
        into.sizeBytes() + encoded.length <= MAX_BYTES_WITH_BIG_DATA
            ? Chunks.split(new Key(Keyspace.PRESENT), encoded)
            : List.of(new Row(new Key(NAMES_A_PARCEL), sendAhead(encoded, readVersion, into)));
    for (Row entry : entries) {
      into.add(
          new Mutation.SetVersionstampedKey(
              LOGS.get(stripe), 0, entry.key().bytes(), entry.value()));
    }
    into.add(new Mutation.Add(TOTALS.get(stripe % TOTAL_STRIPES), weightBytes(entries)));
  }

  /** For a command's transaction that writes the rules. It may miss. */
  public static void appendRules(
      byte[] rules, long nowMillis, Snapshot view, TransactionBuilder into) {
    into.dependOn(Keyspace.backup());
    if (mode(view.get(markers())) == Mode.ON) {
      var change =
          new NodeChange(
              Versionstamps.pending(0),
              nowMillis,
              Author.REAPER,
              Paths.ROOT,
              new NodeChange.RulesSet(rules));
      append(List.of(change), view.version(), into);
    }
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

  /** Starts a new stream, in place of any other. That aborts each write under way, once. */
  public static void start(Cursor cursor, TransactionBuilder into) {
    discardEntries(into);
    into.add(new Mutation.Set(MARKER, Keyspace.PRESENT));
    write(cursor, into);
  }

  /** Keeps every later change for a new reader, in place of any other of its kind. */
  public static void join(Cursor first, Readers readers, TransactionBuilder into) {
    if (readers.servedBesides(first.role).isEmpty()) {
      start(first, into);
    } else {
      into.takeTurn(READERS);
      write(
          first.moved(
              first.reader,
              first.position,
              first.millis,
              readers.appendedBytes,
              first.maxBacklogBytes),
          into);
    }
  }

  /** Moves a cursor, and removes what every reader has. */
  public void advance(Cursor cursor, Readers readers, TransactionBuilder into) {
    write(cursor, into);
    if (cursor.isDropped) {
      return;
    }
    // The other only moves on, and one that joins meanwhile needs nothing from before that.
    Optional<Cursor> other = readers.servedBesides(cursor.role);
    StreamPosition through =
        other
            .map(Cursor::position)
            .filter(it -> it.isBefore(cursor.position))
            .orElse(cursor.position);
    trim(through, into);
    ParcelFence fence = readers.fence;
    // Only one of them keeps this time, since their clocks may differ.
    if ((other.isEmpty() || cursor.role == Role.ARCHIVER)
        && through.zxid() >= fence.versionstamp
        && Math.abs(cursor.millis - fence.millis) >= PARCEL_PERIOD.toMillis()) {
      into.add(
          new Mutation.ClearRange(new Range(PARCELS, Keyspace.withId(PARCELS, fence.version))));
      ByteBuffer next =
          ByteBuffer.allocate(2 * Long.BYTES).putLong(readers.version).putLong(cursor.millis);
      into.add(new Mutation.SetVersionstampedValue(PARCEL_FENCE, 0, next.array()));
    }
  }

  /** Gives up on a reader, unless it has moved its cursor meanwhile. */
  public void drop(Cursor cursor, Readers readers, TransactionBuilder into) {
    release(cursor.role, readers, into);
    write(cursor.dropped(), into);
  }

  /** Forgets a reader. Without any, the stream is off. */
  public void leave(Role role, Readers readers, TransactionBuilder into) {
    if (readers.besides(role).isEmpty()) {
      turnOff(into);
    } else {
      release(role, readers, into);
      into.add(new Mutation.Clear(role.key()));
    }
  }

  public static void turnOff(TransactionBuilder into) {
    discardEntries(into);
    into.add(new Mutation.Clear(MARKER));
    for (Role role : Role.values()) {
      into.add(new Mutation.Clear(role.key()));
    }
  }

  private void release(Role role, Readers readers, TransactionBuilder into) {
    if (readers.servedBesides(role).orElse(null) instanceof Cursor other) {
      into.takeTurn(READERS);
      trim(other.position, into);
    } else {
      discardEntries(into);
      into.add(new Mutation.Set(MARKER, new byte[] {1}));
    }
  }

  private void trim(StreamPosition through, TransactionBuilder into) {
    for (Key log : LOGS) {
      into.add(new Mutation.ClearRange(new Range(log, versionstamps.after(log, through.zxid()))));
    }
  }

  public Range entriesAfter(int stripe, StreamPosition position) {
    Key log = LOGS.get(stripe);
    return new Range(versionstamps.after(log, position.zxid()), Range.startingWith(log).end());
  }

  /** The first of the transaction that wrote the entry. */
  public long versionstampOf(Row entry) {
    return versionstamps.get(Keyspace.afterItem(entry.key()));
  }

  /** Just before the transaction that wrote the entry. */
  public StreamPosition before(Row entry) {
    return new StreamPosition(versionstampOf(entry) - 1);
  }

  /** Adds to a list the changes in all the entries of one transaction. */
  public static void decode(List<Row> entries, long versionstamp, List<NodeChange> into) {
    NodeChangeFormat.decode(Chunks.join(entries), versionstamp, into);
  }

  private static void discardEntries(TransactionBuilder into) {
    into.takeTurn(READERS);
    into.add(new Mutation.Clear(PARCEL_FENCE));
    // Aborts whoever decided under the old mode, and leaves a running backup's id as it is.
    into.add(new Mutation.Add(Keyspace.backup(), 0));
    for (Key first : stripes(Keyspace.BYTES_USED)) {
      into.add(new Mutation.ClearRange(Keyspace.through(first, Keyspace.LOG)));
    }
  }

  private static void write(Cursor cursor, TransactionBuilder into) {
    into.dependOn(cursor.role.key());
    into.add(new Mutation.Set(cursor.role.key(), cursor.encode()));
  }

  private static List<Key> stripes(char item) {
    return IntStream.range(0, STRIPES).mapToObj(stripe -> Keyspace.stream(stripe, item)).toList();
  }
}
