package io.signalbox.fakes;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.contract.Transaction;
import io.signalbox.contract.VersionstampFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The contract's meaning with no time and no faults: a sorted map that remembers its past, applies
 * mutations and finds conflicts exactly.
 */
public final class VersionedMap {
  private final VersionstampFormat versionstamps;

  /** For each key, its values by versionstamp. A null value is a removal. */
  private final NavigableMap<Key, NavigableMap<Long, byte[]>> histories = new TreeMap<>();

  /** The same, for those who know the key. */
  private final Map<Key, NavigableMap<Long, byte[]>> byKey = new HashMap<>();

  private final Deque<Versionstamped<Key>> writtenKeys = new ArrayDeque<>();
  private final Deque<Versionstamped<Range>> clearedRanges = new ArrayDeque<>();

  public VersionedMap(VersionstampFormat versionstamps) {
    this.versionstamps = versionstamps;
  }

  /** What the key held at the version, or null. */
  public byte[] get(Key key, long version) {
    return valueAt(byKey.get(key), version);
  }

  /** The first rows of the range at the version, up to the limit. */
  public List<Row> scan(Range range, int limit, long version) {
    return rowsAt(histories.subMap(range.begin(), range.end()), limit, version);
  }

  /** Every row at the version. */
  public List<Row> rows(long version) {
    return rowsAt(histories, Integer.MAX_VALUE, version);
  }

  /** Whether anything that the transaction read has been written since its read version. */
  public boolean conflicts(Transaction transaction) {
    long version = transaction.readVersion();
    for (Key key : transaction.readKeys()) {
      if (byKey.get(key) instanceof NavigableMap<Long, byte[]> history
          && history.lastKey() > version) {
        return true;
      }
    }
    for (Range range : transaction.readRanges()) {
      for (var history : histories.subMap(range.begin(), range.end()).values()) {
        if (history.lastKey() > version) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether a range was cleared since the read version that overlaps what was read. */
  public boolean overlapsClearedRange(Transaction transaction) {
    if (clearedRanges.isEmpty()
        || clearedRanges.getLast().versionstamp <= transaction.readVersion()) {
      return false;
    }
    NavigableMap<Key, Key> reach = reachOf(reads(transaction));
    for (Versionstamped<Range> cleared : clearedRanges.reversed()) {
      if (cleared.versionstamp <= transaction.readVersion()) {
        break;
      }
      Map.Entry<Key, Key> before = reach.lowerEntry(cleared.what.end());
      if (before != null
          && before.getValue().compareTo(cleared.what.begin()) > 0
          && !isEmpty(cleared.what)) {
        return true;
      }
    }
    return false;
  }

  /** Applies the mutations, and names each key that they write. Versionstamps must rise. */
  public void apply(List<Mutation> mutations, long firstVersionstamp, Consumer<Key> written) {
    for (Mutation mutation : mutations) {
      for (Effect row : effectsOf(mutation, firstVersionstamp)) {
        byKey.computeIfAbsent(row.key(), this::newHistory).put(firstVersionstamp, row.value());
        writtenKeys.add(new Versionstamped<>(firstVersionstamp, row.key()));
        written.accept(row.key());
      }
      if (mutation instanceof Mutation.ClearRange(Range range)) {
        clearedRanges.add(new Versionstamped<>(firstVersionstamp, range));
      }
    }
  }

  /** Drops what only a version below this one could need. */
  public void forgetBefore(long version) {
    while (!clearedRanges.isEmpty() && clearedRanges.getFirst().versionstamp <= version) {
      clearedRanges.removeFirst();
    }
    while (!writtenKeys.isEmpty() && writtenKeys.getFirst().versionstamp <= version) {
      Versionstamped<Key> write = writtenKeys.removeFirst();
      NavigableMap<Long, byte[]> history = byKey.get(write.what);
      if (history != null) {
        history.headMap(write.versionstamp, history.get(write.versionstamp) == null).clear();
        if (history.isEmpty()) {
          byKey.remove(write.what);
          histories.remove(write.what);
        }
      }
    }
  }

  private NavigableMap<Long, byte[]> newHistory(Key key) {
    NavigableMap<Long, byte[]> history = new TreeMap<>();
    histories.put(key, history);
    return history;
  }

  /** What a key becomes. The value is null if it is cleared. */
  private record Effect(Key key, byte[] value) {}

  private List<Effect> effectsOf(Mutation mutation, long firstVersionstamp) {
    return switch (mutation) {
      case Mutation.Set(Key key, byte[] value) -> List.of(new Effect(key, value));
      case Mutation.Clear(Key key) -> List.of(new Effect(key, null));
      case Mutation.ClearRange(Range range) ->
          scan(range, Integer.MAX_VALUE, firstVersionstamp).stream()
              .map(row -> new Effect(row.key(), null))
              .toList();
      case Mutation.Add(Key key, long delta) ->
          List.of(new Effect(key, sum(get(key, firstVersionstamp), delta)));
      case Mutation.Count(Key key, long delta) ->
          effectsOf(new Mutation.Add(key, delta), firstVersionstamp);
      case Mutation.SetVersionstampedKey(Key prefix, int slot, byte[] suffix, byte[] value) ->
          List.of(
              new Effect(
                  prefix.append(versionstamps.encode(firstVersionstamp + slot)).append(suffix),
                  value));
      case Mutation.SetVersionstampedValue(Key key, int slot, byte[] suffix) ->
          List.of(
              new Effect(
                  key,
                  new Key(versionstamps.encode(firstVersionstamp + slot)).append(suffix).bytes()));
    };
  }

  private static byte[] sum(byte[] value, long delta) {
    byte[] sum = value == null ? new byte[Long.BYTES] : Arrays.copyOf(value, Long.BYTES);
    ByteBuffer number = ByteBuffer.wrap(sum).order(ByteOrder.LITTLE_ENDIAN);
    number.putLong(0, number.getLong(0) + delta);
    return sum;
  }

  private static List<Row> rowsAt(Map<Key, NavigableMap<Long, byte[]>> keys, int limit, long at) {
    List<Row> rows = new ArrayList<>();
    for (var entry : keys.entrySet()) {
      if (rows.size() == limit) {
        break;
      }
      byte[] value = valueAt(entry.getValue(), at);
      if (value != null) {
        rows.add(new Row(entry.getKey(), value));
      }
    }
    return rows;
  }

  private static byte[] valueAt(NavigableMap<Long, byte[]> history, long version) {
    Map.Entry<Long, byte[]> entry = history == null ? null : history.floorEntry(version);
    return entry == null ? null : entry.getValue();
  }

  private static List<Range> reads(Transaction transaction) {
    List<Range> ranges = new ArrayList<>(transaction.readRanges());
    transaction.readKeys().forEach(key -> ranges.add(new Range(key, key.successor())));
    return ranges;
  }

  /** The ranges that no other covers, by their beginnings, so that a later one ends later. */
  private static NavigableMap<Key, Key> reachOf(List<Range> ranges) {
    NavigableMap<Key, Key> reach = new TreeMap<>();
    for (Range range : ranges.stream().sorted(Comparator.comparing(Range::begin)).toList()) {
      if (!isEmpty(range)
          && (reach.isEmpty() || range.end().compareTo(reach.lastEntry().getValue()) > 0)) {
        reach.put(range.begin(), range.end());
      }
    }
    return reach;
  }

  private static boolean isEmpty(Range range) {
    return range.begin().compareTo(range.end()) >= 0;
  }

  private record Versionstamped<T>(long versionstamp, T what) {}
}
