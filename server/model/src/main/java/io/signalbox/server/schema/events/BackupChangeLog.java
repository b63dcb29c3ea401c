package io.signalbox.server.schema.events;

import static io.signalbox.server.schema.keys.Keyspace.PRESENT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.server.schema.keys.ItemId;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Versionstamps;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Records the names of the nodes and sessions that have changed since a backup began. With no
 * backup it costs a transaction one conflict, on a key that is not there. Writers learn that one is
 * running from a marker that comes with their tail.
 */
public final class BackupChangeLog {
  /** So that no one group of the store takes a write from every transaction. */
  public static final int STRIPES = 16;

  /** A backup that is silent for this long has died, and servers stop the change log. */
  public static final Duration MAX_SILENCE = Duration.ofSeconds(15);

  /** Leaves room under the store's limit on a value for one more path. */
  private static final int FULL_ENTRY_BYTES = 80_000;

  /** A path is its length and its bytes. A session is this length and its id. */
  private static final short SESSION = 0;

  private final Versionstamps versionstamps;
  private final Key backupKey = Keyspace.backup();
  private final Key runningMarker = Keyspace.registrations(Keyspace.BACKING_UP);
  private final RangeRead<Long> backup =
      new RangeRead<>(
          Range.startingWith(backupKey),
          1,
          rows -> rows.isEmpty() ? 0 : ByteBuffer.wrap(rows.getFirst().value()).getLong());

  public BackupChangeLog(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
  }

  /**
   * For upkeep that moves or drops watches or events. The stop of a store then aborts it, as it
   * does any write to the tree, so that a move can copy those rows at many versions.
   */
  static void dependOnServing(TransactionBuilder into) {
    into.dependOn(Keyspace.backup());
  }

  /** What one transaction changed, or a numbered piece of that. */
  public record Entry(long versionstamp, int number, List<ItemId> itemIds) {
    /** Comes after all that the version includes, and before all else. */
    public static Entry lastOf(long version) {
      return new Entry(version, Integer.MAX_VALUE, List.of());
    }
  }

  /** The id of the backup that is running, or zero. */
  public RangeRead<Long> backup() {
    return backup;
  }

  /** The versionstamp of the running backup's last sign of life, or zero. */
  public RangeRead<Long> lease() {
    return new RangeRead<>(
        Range.startingWith(Keyspace.backupLease()),
        1,
        rows -> rows.isEmpty() ? 0 : versionstamps.get(ByteBuffer.wrap(rows.getFirst().value())));
  }

  /**
   * What a server watches of backups. Each is zero if there is none.
   *
   * @param lease as {@link BackupChangeLog#lease}
   * @param storedMillis when the last backup began that was stored whole
   */
  public record Signs(long lease, long storedMillis) {}

  public RangeRead<Signs> signs() {
    return new RangeRead<>(
        Keyspace.through(Keyspace.backupLease(), Keyspace.item(Keyspace.lastBackup())),
        2,
        rows -> {
          long lease = 0;
          long storedMillis = 0;
          for (Row row : rows) {
            if (row.key().equals(Keyspace.lastBackup())) {
              storedMillis = ByteBuffer.wrap(row.value()).getLong();
            } else {
              lease = versionstamps.get(ByteBuffer.wrap(row.value()));
            }
          }
          return new Signs(lease, storedMillis);
        });
  }

  public static void noteStored(long begunMillis, TransactionBuilder into) {
    byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(begunMillis).array();
    into.add(new Mutation.Set(Keyspace.lastBackup(), value));
  }

  /**
   * Whether the markers of the {@link PersistentWatchRegistry#log} say that a backup is running.
   */
  public boolean isRunning(List<Row> markers) {
    return markers.stream().anyMatch(row -> row.key().equals(runningMarker));
  }

  /**
   * Completes a transaction.
   *
   * @param isRunning as of its read version or any later one, since a change between aborts it
   */
  public void note(boolean isRunning, TransactionBuilder builder) {
    if (!builder.changesItems()) {
      return;
    }
    builder.dependOn(backupKey);
    if (isRunning) {
      List<ItemId> changed = builder.changed();
      Key stripe = Keyspace.changeLog(Math.floorMod(changed.getFirst().hashCode(), STRIPES));
      int number = 0;
      for (byte[] piece : encode(changed)) {
        builder.add(new Mutation.SetVersionstampedKey(stripe, 0, suffix(number++), piece));
      }
    }
  }

  /** Starts a new change log, in place of any other. That aborts each write under way, once. */
  public void start(long id, TransactionBuilder into) {
    stop(into);
    into.add(new Mutation.Set(runningMarker, PRESENT));
    into.add(new Mutation.Set(backupKey, ByteBuffer.allocate(Long.BYTES).putLong(id).array()));
    into.add(new Mutation.SetVersionstampedValue(Keyspace.backupLease(), 0, PRESENT));
  }

  /** Shows that the backup is alive, and drops the entries that it has read. */
  public void renew(long readThrough, TransactionBuilder into) {
    into.dependOn(backupKey);
    into.add(new Mutation.SetVersionstampedValue(Keyspace.backupLease(), 0, PRESENT));
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      Key prefix = Keyspace.changeLog(stripe);
      into.add(
          new Mutation.ClearRange(new Range(prefix, versionstamps.after(prefix, readThrough))));
    }
  }

  /** It conflicts with any start or renewal. */
  public void stop(TransactionBuilder into) {
    into.takeTurn(Keyspace.backupLease());
    into.add(new Mutation.Clear(backupKey));
    into.add(new Mutation.Clear(runningMarker));
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      into.add(new Mutation.ClearRange(Range.startingWith(Keyspace.changeLog(stripe))));
    }
  }

  /** A stripe's first entries after the given one, of those that the version includes. */
  public RangeRead<List<Entry>> entries(int stripe, Entry after, long version, int limit) {
    Key prefix = Keyspace.changeLog(stripe);
    Key begin =
        versionstamps.at(prefix, after.versionstamp).append(suffix(after.number)).successor();
    return new RangeRead<>(
        new Range(begin, versionstamps.after(prefix, version)),
        limit,
        rows -> rows.stream().map(this::decode).toList());
  }

  private static byte[] suffix(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private static List<byte[]> encode(List<ItemId> itemIds) {
    List<byte[]> pieces = new ArrayList<>(1);
    var piece = new ByteArrayOutputStream();
    for (ItemId itemId : itemIds) {
      if (piece.size() >= FULL_ENTRY_BYTES) {
        pieces.add(piece.toByteArray());
        piece.reset();
      }
      piece.writeBytes(encode(itemId));
    }
    pieces.add(piece.toByteArray());
    return pieces;
  }

  private static byte[] encode(ItemId itemId) {
    return switch (itemId) {
      case ItemId.Rules _ -> throw new IllegalArgumentException("every round reads the rules");
      case ItemId.Session(long id) ->
          ByteBuffer.allocate(Short.BYTES + Long.BYTES).putShort(SESSION).putLong(id).array();
      case ItemId.Path(String path) -> {
        byte[] bytes = path.getBytes(UTF_8);
        ByteBuffer encoded = ByteBuffer.allocate(Short.BYTES + bytes.length);
        yield encoded.putShort((short) bytes.length).put(bytes).array();
      }
    };
  }

  private Entry decode(Row row) {
    List<ItemId> itemIds = new ArrayList<>();
    for (ByteBuffer value = ByteBuffer.wrap(row.value()); value.hasRemaining(); ) {
      short length = value.getShort();
      itemIds.add(
          length == SESSION
              ? new ItemId.Session(value.getLong())
              : new ItemId.Path(new String(row.value(), value.position(), length, UTF_8)));
      value.position(value.position() + length);
    }
    ByteBuffer key = ByteBuffer.wrap(row.key().bytes()).position(row.key().groupLength() + 2);
    return new Entry(versionstamps.get(key), key.getInt(), itemIds);
  }
}
