package io.signalbox.foundationdb;

import io.signalbox.contract.Key;
import io.signalbox.contract.Range;
import io.signalbox.contract.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a commit conflicts on. FoundationDB counts each entry at far more than its keys' length. */
record ReadConflicts(List<Key> keys, List<Range> ranges) {
  static ReadConflicts of(Transaction transaction) {
    return new ReadConflicts(transaction.readKeys(), transaction.readRanges());
  }

  /**
   * About half as many or fewer, which cover all of these and the narrowest gaps between them. That
   * can only add conflicts. Keys that differ in their first byte stay apart, since all the busiest
   * keys may lie between them.
   *
   * @return nothing if no two can be joined
   */
  Optional<ReadConflicts> coarser() {
    List<Range> all =
        Stream.concat(keys.stream().map(key -> new Range(key, key.successor())), ranges.stream())
            .sorted(Comparator.comparing(Range::begin))
            .toList();
    if (all.size() < 2) {
      return Optional.empty();
    }
    int[] shared =
        IntStream.range(1, all.size()).map(i -> sharedBytes(all.get(i - 1), all.get(i))).toArray();
    int enough = Math.max(1, Arrays.stream(shared).sorted().toArray()[shared.length / 2]);
    List<Range> joined = new ArrayList<>(List.of(all.getFirst()));
    for (int i = 1; i < all.size(); i++) {
      Range next = all.get(i);
      if (shared[i - 1] < enough) {
        joined.add(next);
      } else if (next.end().compareTo(joined.getLast().end()) > 0) {
        joined.add(new Range(joined.removeLast().begin(), next.end()));
      }
    }
    return joined.size() < all.size()
        ? Optional.of(new ReadConflicts(List.of(), joined))
        : Optional.empty();
  }

  private static int sharedBytes(Range one, Range other) {
    int at = Arrays.mismatch(one.begin().bytes(), other.begin().bytes());
    return at < 0 ? Integer.MAX_VALUE : at;
  }
}
