package io.signalbox.server.schema;

import io.signalbox.contract.Key;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.server.schema.keys.Keyspace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Counts the stored nodes below one, as its {@link ReadView} loads one batch after another. Only a
 * node's own list tells whether it has children, so each costs a scan, which for most is empty.
 * Where scans are dear, one runs through all the lists below instead, which lie side by side.
 * Nothing is kept of a node once it has been scanned. See
 * journal/decisions/requests/counting-descendants.md.
 */
public final class DescendantCount {
  /** A bigger subtree could not be read while its version lasts. */
  public static final int MAX_NODES = 1_000_000;

  /** Nor could a deeper one, since each level takes a trip. */
  private static final int MAX_LEVELS = 128;

  private static final int BATCH_BYTES = 2 << 20;

  /** What the first scan of a list may bring. */
  private static final int GLANCE_BYTES = 1024;

  /** What each further one may: more than any row takes. */
  private static final int PAGE_BYTES = 128 << 10;

  private static final int MAX_ROWS = 10_000;

  /** A scan through many lists may bring so much. */
  private static final int SWEEP_BYTES = BATCH_BYTES / 2;

  private sealed interface Task {}

  /** The part of a list that has not been read. Its names are so many levels below the top. */
  private record Unread(Range rows, int level) implements Task {}

  /** Nodes that have been counted. The lists of those from {@code next} on are still to be read. */
  private static final class Counted implements Task {
    final List<Row> rows;
    final Key list;
    final int level;
    final long weightBytes;
    int next;

    Counted(Page page, Key list, int level) {
      this.rows = page.rows();
      this.list = list;
      this.level = level;
      this.weightBytes = CachedRange.weightOf(rows.size(), page.sizeBytes());
    }
  }

  /** The newest go first, so that few are held. */
  private final Deque<Task> tasks = new ArrayDeque<>();

  private final List<Query> batch = new ArrayList<>();
  private final List<Integer> levelsOfBatch = new ArrayList<>();
  private final boolean sweeps;
  private long batchBytes;
  private long heldBytes;
  private long count;
  private int levels;

  DescendantCount(String path, boolean sweeps) {
    this.sweeps = sweeps;
    if (sweeps) {
      Keyspace.listsFrom(path).forEach(lists -> tasks.push(new Unread(lists, 1)));
    } else {
      tasks.push(new Unread(Range.startingWith(Keyspace.children(path)), 1));
    }
    planBatch();
  }

  /** Whether it also counts the stored nodes below one that is built in, and so is in no list. */
  public boolean passesBuiltInNodes() {
    return sweeps;
  }

  /** So far. */
  public long count() {
    return count;
  }

  /** If so, it has been given up. */
  public boolean isTooLarge() {
    return count > MAX_NODES || levels > MAX_LEVELS;
  }

  boolean isDone() {
    return batch.isEmpty() || isTooLarge();
  }

  /** What it holds, and what its next batch may bring. */
  long weightBytes() {
    return heldBytes + batchBytes;
  }

  List<Query> batch() {
    return List.copyOf(batch);
  }

  void take(List<Page> pages) {
    for (int i = 0; i < pages.size(); i++) {
      Page page = pages.get(i);
      if (page.more() || !page.rows().isEmpty()) {
        take(((Query.Scan) batch.get(i)).range(), page, levelsOfBatch.get(i));
      }
    }
    planBatch();
  }

  private void take(Range asked, Page page, int level) {
    List<Row> rows = page.rows();
    if (page.more()) {
      tasks.push(new Unread(rows.isEmpty() ? asked : asked.after(rows.getLast().key()), level));
    }
    count += rows.size();
    if (!rows.isEmpty() && !sweeps) {
      Counted counted = new Counted(page, asked.begin(), level);
      tasks.push(counted);
      heldBytes += counted.weightBytes;
      levels = Math.max(levels, level);
    }
  }

  private void planBatch() {
    batch.clear();
    levelsOfBatch.clear();
    batchBytes = 0;
    while (batchBytes < BATCH_BYTES && !tasks.isEmpty()) {
      switch (tasks.getFirst()) {
        case Unread(Range rows, int level) -> {
          tasks.pop();
          ask(rows, sweeps ? SWEEP_BYTES : PAGE_BYTES, level);
        }
        case Counted counted -> {
          Key list = Keyspace.childrenOfChild(counted.list, counted.rows.get(counted.next++));
          ask(Range.startingWith(list), GLANCE_BYTES, counted.level + 1);
          if (counted.next == counted.rows.size()) {
            tasks.pop();
            heldBytes -= counted.weightBytes;
          }
        }
      }
    }
  }

  private void ask(Range rows, int maxBytes, int level) {
    batch.add(new Query.Scan(rows, MAX_ROWS, maxBytes));
    levelsOfBatch.add(level);
    batchBytes += maxBytes + rows.begin().length();
  }
}
