package io.signalbox.server.expiry;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * A queue in which groups take turns, as do the groups within each. The items of one innermost
 * group keep their order. So however many one group has, it delays another's by one a turn.
 */
final class FairQueue<T> {
  private final Deque<T> items = new ArrayDeque<>(1);
  private final SequencedMap<Object, FairQueue<T>> groups = new LinkedHashMap<>();
  private int size;

  /** The groups are named from the outermost in, and every item has as many. */
  void add(List<?> names, T item) {
    FairQueue<T> group = this;
    size++;
    for (Object name : names) {
      group = group.groups.computeIfAbsent(name, _ -> new FairQueue<>());
      group.size++;
    }
    group.items.add(item);
  }

  boolean isEmpty() {
    return size == 0;
  }

  int size() {
    return size;
  }

  T remove() {
    size--;
    if (!items.isEmpty()) {
      return items.remove();
    }
    Map.Entry<Object, FairQueue<T>> next = requireNonNull(groups.pollFirstEntry());
    T item = next.getValue().remove();
    if (!next.getValue().isEmpty()) {
      groups.put(next.getKey(), next.getValue());
    }
    return item;
  }
}
