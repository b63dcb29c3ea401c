package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Rounds;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;

/** One replica of one partition: its groups in memory, at every round that can still be read. */
final class Partition {
  /** It was loaded as it stood at this round, and knows no earlier one. */
  final long firstRound;

  final GroupIndex groups;
  final History history = new History();
  private final Layout layout;
  private final Consumer<Key> onChange;

  private long pinnedRound = Long.MAX_VALUE;

  Partition(Layout layout, long firstRound, int expectedGroups, Consumer<Key> onChange) {
    this.layout = layout;
    this.firstRound = firstRound;
    this.groups = new GroupIndex(expectedGroups);
    this.onChange = onChange;
  }

  /** Adds a row of a checkpoint. */
  void restore(Key key, byte[] value) {
    groups.findOrAdd(layout.hashOfGroup(key)).set(key.bytes(), value, 0, history);
  }

  void apply(Mutation mutation, long firstStamp) {
    long round = Rounds.ofVersion(firstStamp);
    switch (mutation) {
      case Mutation.Set set -> set(set.key(), set.value(), round);
      case Mutation.Clear clear ->
          clear(groupOf(clear.key()), clear.key(), clear.key().successor(), round);
      case Mutation.ClearRange(Range range) when range.isWithinGroup() ->
          clear(groupOf(range.begin()), range.begin(), range.end(), round);
      case Mutation.ClearRange(Range range) ->
          groups.forEach(group -> clear(group, range.begin(), range.end(), round));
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
    return groupOf(key) instanceof Group group ? group.get(key.bytes(), round, history) : null;
  }

  /** The first rows of a range at the end of a round. A wide range looks into every group. */
  Collection<Row> scan(Range range, int limit, long round) {
    byte[] begin = range.begin().bytes();
    byte[] end = range.end().bytes();
    if (range.isWithinGroup()) {
      List<Row> rows = new ArrayList<>();
      if (groupOf(range.begin()) instanceof Group group) {
        group.scan(begin, end, round, history, row -> rows.add(row) && rows.size() < limit);
      }
      return rows;
    }
    TreeSet<Row> rows = new TreeSet<>(Comparator.comparing(Row::key));
    groups.forEach(
        group ->
            group.scan(
                begin,
                end,
                round,
                history,
                row -> rows.add(row) && (rows.size() <= limit || rows.pollLast() != row)));
    return rows;
  }

  /** Keeps a round readable, however old it gets, until {@link #unpin}. */
  void pin(long round) {
    pinnedRound = round;
  }

  void unpin() {
    pinnedRound = Long.MAX_VALUE;
  }

  /** Frees what no round from the given one on can see, or a good part of it. */
  void forget(long oldestRound) {
    history.expire(
        Math.min(oldestRound, pinnedRound),
        blank -> {
          Group group = blank instanceof Group.Page page ? page.remove() : (Group) blank;
          if (group.isEmpty()) {
            groups.remove(group);
          }
        });
  }

  private Group groupOf(Key key) {
    return groups.find(layout.hashOfGroup(key));
  }

  private void set(Key key, byte[] value, long round) {
    groups.findOrAdd(layout.hashOfGroup(key)).set(key.bytes(), value, round, history);
    onChange.accept(key);
  }

  private void clear(Group group, Key begin, Key end, long round) {
    if (group != null) {
      group.clear(begin.bytes(), end.bytes(), round, history, onChange);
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
