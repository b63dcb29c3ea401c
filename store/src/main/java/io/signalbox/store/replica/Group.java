package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Row;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One group of keys, in order and with their versions. Two groups with the same hash would share
 * one of these, and be none the worse for it.
 *
 * <p>Rows lie {@link Packed} in pages, because cache misses and the collector both charge by the
 * object. Nearly all groups are a single page, which is this object itself. A page that grows too
 * large splits, and the later pages are kept in a tree by their lowest keys. They never merge, but
 * go once no version sees a row in them.
 */
final class Group extends Versioned {
  /** Bounds what one change copies. A single row may be larger, and then has a page to itself. */
  private static final int MAX_PAGE_BYTES = 1024;

  final long hash;

  /** The next group in the same bucket of a {@link GroupIndex}. */
  Group next;

  /** Null while there are none. */
  private TreeMap<byte[], Page> laterPages;

  /** The rows from a key up to the next page's. */
  final class Page extends Versioned {
    private final byte[] lowestKey;

    /** Before this round, its keys were in an earlier page. */
    private final long firstRound;

    private Page(byte[] lowestKey, long firstRound) {
      this.lowestKey = lowestKey;
      this.firstRound = firstRound;
    }

    /** Takes this blank page out of its group, and gives the group. */
    Group remove() {
      laterPages.remove(lowestKey);
      if (laterPages.isEmpty()) {
        laterPages = null;
      }
      return Group.this;
    }
  }

  Group(long hash) {
    this.hash = hash;
  }

  /** Whether no version sees any row. */
  boolean isEmpty() {
    return isBlank() && laterPages == null;
  }

  byte[] get(byte[] key, long round, History history) {
    Packed rows = Packed.of(pageOf(key, round).at(round, history));
    int row = rows.seek(rows.start(), key);
    return rows.hasKey(row, key) ? rows.value(row) : null;
  }

  /**
   * Visits the rows from one key up to another, for as long as the visitor returns true.
   *
   * @param end null for no end
   */
  void scan(byte[] begin, byte[] end, long round, History history, Predicate<Row> visitor) {
    visitPages(
        begin,
        end,
        round,
        page -> {
          Packed rows = Packed.of(page.at(round, history));
          int row = rows.seek(rows.start(), begin);
          int stop = end == null ? rows.end() : rows.seek(row, end);
          while (row < stop && visitor.test(rows.row(row))) {
            row = rows.next(row);
          }
          return row == rows.end();
        });
  }

  void set(byte[] key, byte[] value, long round, History history) {
    Versioned page = pageOf(key, round);
    Packed rows = Packed.of(page.latest());
    int from = rows.seek(rows.start(), key);
    if (from == rows.end()
        && rows.size() > 0
        && rows.size() + Packed.size(key, value) > MAX_PAGE_BYTES) {
      // Logs grow at the end, and so leave full pages behind them.
      addPage(key, round).change(Packed.NONE.with(0, 0, key, value), round, history);
    } else {
      int to = rows.hasKey(from, key) ? rows.next(from) : from;
      fill(page, rows.with(from, to, key, value), round, history);
    }
  }

  /** Clears from one key up to another, and tells each key that was there. */
  void clear(byte[] begin, byte[] end, long round, History history, Consumer<Key> cleared) {
    visitPages(
        begin,
        end,
        round,
        page -> {
          Packed rows = Packed.of(page.latest());
          int from = rows.seek(rows.start(), begin);
          int to = rows.seek(from, end);
          for (int row = from; row < to; row = rows.next(row)) {
            cleared.accept(rows.key(row));
          }
          if (from < to) {
            page.change(rows.without(from, to), round, history);
          }
          return to == rows.end();
        });
  }

  /** The page that had the key's place at the end of a round. */
  private Versioned pageOf(byte[] key, long round) {
    Map.Entry<byte[], Page> entry = laterPages == null ? null : laterPages.floorEntry(key);
    while (entry != null && entry.getValue().firstRound > round) {
      entry = laterPages.lowerEntry(entry.getKey());
    }
    return entry == null ? this : entry.getValue();
  }

  private void visitPages(byte[] begin, byte[] end, long round, Predicate<Versioned> visitor) {
    if (!visitor.test(pageOf(begin, round)) || laterPages == null) {
      return;
    }
    for (Page page : laterPages.tailMap(begin, false).values()) {
      if ((end != null && Arrays.compareUnsigned(page.lowestKey, end) >= 0)
          || !visitor.test(page)) {
        return;
      }
    }
  }

  /** Puts the rows in the page, and those that do not fit in new pages after it. */
  private void fill(Versioned page, byte[] bytes, long round, History history) {
    Packed rows = new Packed(bytes, 0, bytes.length);
    if (bytes.length <= MAX_PAGE_BYTES || rows.next(0) == bytes.length) {
      page.change(bytes, round, history);
      return;
    }
    int middle = rows.next(0);
    while (middle < bytes.length / 2 && rows.next(middle) < bytes.length) {
      middle = rows.next(middle);
    }
    fill(page, rows.without(middle, bytes.length), round, history);
    fill(addPage(rows.key(middle).bytes(), round), rows.without(0, middle), round, history);
  }

  private Page addPage(byte[] lowestKey, long round) {
    if (laterPages == null) {
      laterPages = new TreeMap<>(Arrays::compareUnsigned);
    }
    Page page = new Page(lowestKey, round);
    laterPages.put(lowestKey, page);
    return page;
  }
}
