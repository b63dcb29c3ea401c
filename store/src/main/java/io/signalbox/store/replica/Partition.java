package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Rounds;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One replica of one partition: its groups in memory, at every round that can still be read. */
final class Partition {
  private static final int MIN_FREED = 128;

  /** It was loaded as it stood at this round, and knows no earlier one. */
  final long firstRound;

  final GroupIndex groups;
  private final Layout layout;
  private final Consumer<Cell> onChange;

  /** Every earlier value, in the order that they were replaced. */
  private final ArrayDeque<Cell.Past> history = new ArrayDeque<>();

  private long pinnedRound = Long.MAX_VALUE;
  private int replacedLately;

  Partition(Layout layout, long firstRound, int expectedGroups, Consumer<Cell> onChange) {
    this.layout = layout;
    this.firstRound = firstRound;
    this.groups = new GroupIndex(expectedGroups);
    this.onChange = onChange;
  }

  /** Adds a row of a checkpoint. */
  void restore(Key key, byte[] value) {
    groups.findOrAdd(layout.hashOfGroup(key)).addIfAbsent(new Cell(key.bytes(), value, 0));
  }

  void apply(Mutation mutation, long firstStamp) {
    long round = Rounds.ofVersion(firstStamp);
    switch (mutation) {
      case Mutation.Set set -> set(set.key(), set.value(), round);
      case Mutation.Clear clear -> clear(find(clear.key()), round);
      case Mutation.ClearRange clear -> clear(clear.range(), round);
      case Mutation.Add add -> set(add.key(), sum(get(add.key(), round), add.delta()), round);
      case Mutation.SetStampedKey set -> {
        byte[] key = stamped(set.prefix().bytes(), firstStamp + set.slot(), set.suffix());
        set(new Key(key), set.value(), round);
      }
      case Mutation.SetStampedValue set ->
          set(set.key(), stamped(new byte[0], firstStamp + set.slot(), set.suffix()), round);
    }
  }

  /** The key's value at the end of a round, or null. */
  byte[] get(Key key, long round) {
    Cell cell = find(key);
    return cell == null ? null : cell.valueAt(round);
  }

  /** The first cells of a range that have a value at the round, in order. */
  Collection<Cell> scan(Range range, int limit, long round) {
    if (range.isWithinGroup()) {
      Group group = groups.find(layout.hashOfGroup(range.begin()));
      if (group == null) {
        return List.of();
      }
      List<Cell> found = new ArrayList<>();
      group.visit(
          range.begin().bytes(),
          range.end().bytes(),
          cell -> cell.valueAt(round) == null || (found.add(cell) && found.size() < limit));
      return found;
    }
    TreeMap<byte[], Cell> found = new TreeMap<>(Arrays::compareUnsigned);
    groups.forEach(
        group ->
            group.visit(
                range.begin().bytes(),
                range.end().bytes(),
                cell -> {
                  if (cell.valueAt(round) != null) {
                    found.put(cell.key, cell);
                  }
                  return found.size() <= limit || found.pollLastEntry().getValue() != cell;
                }));
    return found.values();
  }

  /** Keeps a round readable, however old it gets, until {@link #unpin}. */
  void pin(long round) {
    pinnedRound = round;
  }

  void unpin() {
    pinnedRound = Long.MAX_VALUE;
  }

  /**
   * Frees some of the values that no round from the given one on can see. A whole period's worth
   * expire at once, so each call frees only twice as many as were added since the last, and a few.
   */
  void forget(long oldestRound) {
    int maxValues = MIN_FREED + 2 * replacedLately;
    replacedLately = 0;
    long round = Math.min(oldestRound, pinnedRound);
    for (int i = 0; i < maxValues && !history.isEmpty(); i++) {
      if (history.peek().replacedRound > round) {
        return;
      }
      Cell.Past past = history.remove();
      // Its newer neighbour may still point at it, but no read goes past that neighbour.
      past.value = null;
      past.older = null;
      Cell cell = past.cell;
      if (cell.past == past) {
        cell.past = null;
        if (cell.value == null) {
          remove(cell);
        }
      }
    }
  }

  private Cell find(Key key) {
    Group group = groups.find(layout.hashOfGroup(key));
    return group == null ? null : group.find(key.bytes());
  }

  private void set(Key key, byte[] value, long round) {
    Cell added = new Cell(key.bytes(), value, round);
    Cell existing = groups.findOrAdd(layout.hashOfGroup(key)).addIfAbsent(added);
    if (existing == null) {
      onChange.accept(added);
    } else {
      replace(existing, value, round);
    }
  }

  private void clear(Range range, long round) {
    Consumer<Group> clearIn =
        group ->
            group.visit(
                range.begin().bytes(),
                range.end().bytes(),
                cell -> {
                  clear(cell, round);
                  return true;
                });
    if (!range.isWithinGroup()) {
      groups.forEach(clearIn);
    } else if (groups.find(layout.hashOfGroup(range.begin())) instanceof Group group) {
      clearIn.accept(group);
    }
  }

  private void clear(Cell cell, long round) {
    if (cell != null && cell.value != null) {
      replace(cell, null, round);
    }
  }

  private void replace(Cell cell, byte[] value, long round) {
    // No version sees a value that lasted less than a round. But a cleared cell needs a place in
    // the history all the same, since that is how it comes to be removed.
    if (cell.round != round || (value == null && cell.past == null)) {
      cell.past = new Cell.Past(cell, round);
      history.add(cell.past);
      replacedLately++;
    }
    cell.value = value;
    cell.round = round;
    onChange.accept(cell);
  }

  private void remove(Cell cell) {
    Group group = groups.find(layout.hashOfGroup(new Key(cell.key)));
    group.remove(cell);
    if (group.isEmpty()) {
      groups.remove(group);
    }
  }

  private static byte[] sum(byte[] value, long delta) {
    byte[] sum = value == null ? new byte[Long.BYTES] : Arrays.copyOf(value, Long.BYTES);
    ByteBuffer number = ByteBuffer.wrap(sum).order(ByteOrder.LITTLE_ENDIAN);
    number.putLong(0, number.getLong(0) + delta);
    return sum;
  }

  private static byte[] stamped(byte[] prefix, long stamp, byte[] suffix) {
    return ByteBuffer.allocate(prefix.length + Long.BYTES + suffix.length)
        .put(prefix)
        .putLong(stamp)
        .put(suffix)
        .array();
  }
}
