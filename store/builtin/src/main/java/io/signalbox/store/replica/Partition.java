package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.GroupName;
import io.signalbox.store.protocol.LookupFormat;
import io.signalbox.store.protocol.Position;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One replica of one partition: its groups in memory, at every round that can still be read. */
final class Partition {
  /** A page of a scan ends at whichever of these it reaches first. */
  static final int MAX_SCAN_BYTES = 256 << 10;

  static final int MAX_SCAN_ROWS = 10_000;
  private static final byte[] NOTHING = {};

  /** It was loaded as it stood at this round, and knows no earlier one. */
  final long firstRound;

  final Position first;

  final GroupIndex groups;
  final UndoLog undoLog = new UndoLog();

  /** Rounds that checkpoints and copies are reading, however old they get. */
  private final List<Long> pinnedRounds = new ArrayList<>();

  /** What its data took at the round of its checkpoint. */
  long savedBytes;

  /**
   * @param dataBytes what it takes without its past, which is more than its checkpoint would
   * @param unsavedBytes how much that has grown since its checkpoint
   */
  record Size(long dataBytes, long unsavedBytes) {
    static final Size NONE = new Size(0, 0);
  }

  Partition(Position first, int expectedGroups) {
    this.first = first;
    this.firstRound = first.round();
    this.groups = new GroupIndex(expectedGroups);
  }

  Size size() {
    long bytes = groups.heapBytes() + undoLog.pageBytes();
    return new Size(bytes, Math.max(0, bytes - savedBytes));
  }

  /** An estimate of the memory that it takes. */
  long heapBytes() {
    return groups.heapBytes() + undoLog.heapBytes();
  }

  /**
   * Applies mutations of one group, whose name is left out of their keys. They are taken as {@link
   * Codec#putMutation} wrote them: as objects, they were over a third of a node's garbage.
   */
  void apply(
      GroupName name, ByteBuffer in, long round, long firstVersionstamp, ShardWatches watches) {
    KeyGroup group = groups.findOrAdd(name);
    while (in.hasRemaining()) {
      byte kind = in.get();
      byte[] key = Codec.value(in);
      switch (kind) {
        case Codec.CLEAR -> clear(group, key, Arrays.copyOf(key, key.length + 1), round, watches);
        case Codec.CLEAR_RANGE -> clear(group, key, Codec.value(in), round, watches);
        case Codec.ADD -> {
          byte[] sum = sum(group.get(key, round, undoLog), Codec.number(in));
          set(group, new NewRow(key, sum), round, watches);
        }
        default -> set(group, newRow(kind, key, in, firstVersionstamp), round, watches);
      }
    }
    if (group.isEmpty()) {
      remove(group);
    }
  }

  /** Clears a range that is wider than a group. */
  void clearWide(Range range, long round, ShardWatches watches) {
    groups.forEach(
        group -> {
          if (bound(group, range.begin()) instanceof byte[] begin) {
            clear(group, begin, bound(group, range.end()), round, watches);
          }
        });
  }

  /** The key's value at the end of a round, or null. */
  byte @Nullable [] get(GroupName name, Key key, long round) {
    return groups.find(name) instanceof KeyGroup group
        ? group.get(name.strip(key), round, undoLog)
        : null;
  }

  /**
   * Writes the first rows of a range at the end of a round, as {@code ROWS} are answered, and tells
   * whether there are more.
   *
   * @param name null for a range that is wider than a group, which looks into every group. Its
   *     limit in bytes is left to the client, which has the other partitions' rows
   */
  boolean scan(@Nullable GroupName name, Query.Scan scan, long round, ByteWriter out) {
    Range range = scan.range();
    Answer answer = new Answer(out, Math.min(scan.limit(), MAX_SCAN_ROWS), scan.maxBytes());
    if (name == null) {
      for (Row row : scanWide(range, answer.limit + 1, round)) {
        if (answer.takesRow(0)) {
          Codec.putRow(out, row);
        }
      }
    } else if (groups.find(name) instanceof KeyGroup group) {
      group.scan(
          name.strip(range.begin()),
          name.strip(range.end()),
          round,
          undoLog,
          rows -> answer.add(name, rows));
    }
    answer.end();
    return answer.more;
  }

  /** Keeps a round readable, however old it gets, until {@link #unpin}. */
  void pin(long round) {
    pinnedRounds.add(round);
  }

  void unpin(long round) {
    pinnedRounds.remove(Long.valueOf(round));
  }

  /** Frees what no round from the given one on can see, or a good part of it. */
  void forget(long oldestRound) {
    undoLog.expire(
        pinnedRounds.isEmpty() ? oldestRound : Math.min(oldestRound, Collections.min(pinnedRounds)),
        blank -> {
          KeyGroup group =
              blank instanceof KeyGroup.Page page ? page.remove(undoLog) : (KeyGroup) blank;
          if (group.isEmpty()) {
            remove(group);
          }
        });
  }

  private void remove(KeyGroup group) {
    undoLog.resize(group.labelBytes() - group.capacityBytes());
    groups.remove(group);
  }

  private TreeSet<Row> scanWide(Range range, int limit, long round) {
    TreeSet<Row> found = new TreeSet<>(Comparator.comparing(Row::key));
    groups.forEach(
        group -> {
          if (bound(group, range.begin()) instanceof byte[] begin) {
            group.scan(
                begin,
                bound(group, range.end()),
                round,
                undoLog,
                rows -> {
                  for (int at = rows.start(); at < rows.end(); at = rows.next(at)) {
                    Row row = new Row(wholeKey(group, rows.key(at)), rows.value(at));
                    if (found.add(row) && found.size() > limit && found.pollLast() == row) {
                      return false;
                    }
                  }
                  return true;
                });
          }
        });
    return found;
  }

  /** Any key as a bound on a group's own keys. Null if it is after them all. */
  private static byte @Nullable [] bound(KeyGroup group, Key key) {
    byte[] name = group.label();
    int common = Math.min(name.length, key.length());
    int order = Arrays.compareUnsigned(key.bytes(), 0, common, name, 0, name.length);
    return order == 0
        ? Arrays.copyOfRange(key.bytes(), common, key.length())
        : order < 0 ? NOTHING : null;
  }

  private static Key wholeKey(KeyGroup group, byte[] key) {
    return new Key(group.label()).append(key);
  }

  static NewRow newRow(byte kind, byte[] key, ByteBuffer in, long firstVersionstamp) {
    return switch (kind) {
      case Codec.SET -> NewRow.withTail(key, NOTHING, in);
      case Codec.SET_VERSIONSTAMPED_KEY ->
          NewRow.withTail(
              versionstamped(key, firstVersionstamp + Codec.number(in), Codec.value(in)),
              NOTHING,
              in);
      case Codec.SET_VERSIONSTAMPED_VALUE ->
          NewRow.withTail(
              key, versionstamped(NOTHING, firstVersionstamp + Codec.number(in), NOTHING), in);
      default -> throw new IllegalStateException("a section has a mutation of kind " + kind);
    };
  }

  private void set(KeyGroup group, NewRow row, long round, ShardWatches watches) {
    group.set(row, round, undoLog);
    if (watches.mayCover(group.hash)) {
      watches.onChange(wholeKey(group, row.key()));
    }
  }

  private void clear(
      KeyGroup group, byte[] begin, byte @Nullable [] end, long round, ShardWatches watches) {
    group.clear(
        begin,
        end,
        round,
        undoLog,
        rows -> {
          if (watches.mayCover(group.hash)) {
            for (int row = rows.start(); row < rows.end(); row = rows.next(row)) {
              watches.onChange(wholeKey(group, rows.key(row)));
            }
          }
        });
  }

  static byte[] sum(byte @Nullable [] value, long delta) {
    byte[] sum = value == null ? new byte[Long.BYTES] : Arrays.copyOf(value, Long.BYTES);
    ByteBuffer number = ByteBuffer.wrap(sum).order(ByteOrder.LITTLE_ENDIAN);
    number.putLong(0, number.getLong(0) + delta);
    return sum;
  }

  private static byte[] versionstamped(byte[] prefix, long versionstamp, byte[] suffix) {
    return ByteBuffer.allocate(prefix.length + Long.BYTES + suffix.length)
        .put(prefix)
        .putLong(versionstamp)
        .put(suffix)
        .array();
  }

  /** The answer to a scan, while its rows are written. */
  private static final class Answer {
    final ByteWriter out;
    final int limit;
    final int start;
    int count;
    int bytesLeft;
    int nextRowBytes;
    boolean more;

    Answer(ByteWriter out, int limit, int maxBytes) {
      this.bytesLeft = maxBytes;
      this.out = out;
      this.limit = limit;
      this.start = out.reserveInt();
    }

    boolean takesRow(int rowBytes) {
      nextRowBytes = rowBytes > bytesLeft ? rowBytes : 0;
      more = count == limit || out.size() - start >= MAX_SCAN_BYTES || nextRowBytes > 0;
      if (!more) {
        count++;
        bytesLeft -= rowBytes;
      }
      return !more;
    }

    void end() {
      out.fillInt(start, count);
      if (nextRowBytes > 0) {
        out.putByte(LookupFormat.DID_NOT_FIT).putInt(nextRowBytes);
      } else {
        out.putByte(more ? LookupFormat.MORE : LookupFormat.LAST);
      }
    }

    boolean add(GroupName name, PackedRows rows) {
      for (int row = rows.start();
          row < rows.end() && takesRow(name.bytes().length + rows.sizeBytes(row));
          row = rows.next(row)) {
        rows.putRow(row, out);
      }
      return !more;
    }
  }
}
