package io.signalbox.store.replica;

import io.signalbox.runtime.Invariant;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The addresses of a partition's pages by their <i>tags</i>, which look random and which a few
 * pages may share. A root's tag is the high half of its group's hash.
 *
 * <p>This is extendible hashing. A tag's top bits choose a small table, and its low bits the slot
 * from which that is probed. A table that fills splits in two, so no step rehashes more than one.
 */
final class PageIndex {
  private static final int SLOTS = 1024;
  static final int TABLE_BYTES = SLOTS * Long.BYTES;

  /** Many lookups find nothing, and should still end within a cache line. */
  private static final int MAX_ENTRIES = SLOTS * 5 / 8;

  private final Slabs slabs;
  private final Blocks blocks;
  private final IntConsumer onGrowth;

  /** By the top bits of a tag. A table takes up a run of these, whose first has its count. */
  private int[] tables;

  private int[] counts = {0};
  private int shift = Integer.SIZE;
  private int size;
  int sink;

  /**
   * @param onGrowth hears of the bytes that it takes or frees, beyond those of an empty index
   */
  PageIndex(Pages pages, IntConsumer onGrowth) {
    this.slabs = pages.slabs;
    this.blocks = pages.indexBlocks;
    this.onGrowth = onGrowth;
    this.tables = new int[] {cleared(blocks.allocate())};
  }

  static int tagOf(long hashOrEntry) {
    return (int) (hashOrEntry >>> Integer.SIZE);
  }

  int size() {
    return size;
  }

  /** The address of a page with this tag, after passing over so many others, or else nowhere. */
  int find(int tag, int passed) {
    int table = tables[placeOf(tag)];
    ByteBuffer region = slabs.regionOf(table);
    int base = slabs.offsetOf(table);
    for (int slot = tag, left = passed; ; slot++) {
      long entry = region.getLong(base + (slot & SLOTS - 1) * Long.BYTES);
      if (entry == 0 || (tagOf(entry) == tag && left-- == 0)) {
        return (int) entry;
      }
    }
  }

  /** Reads the first slot that {@link #find} would: see {@link Prefetch}. */
  long touch(int tag) {
    return get(tables[placeOf(tag)], tag);
  }

  void add(int tag, int address) {
    while (counts[firstPlace(tag)] == MAX_ENTRIES) {
      split(tag);
    }
    insert(entry(tag, address));
    size++;
  }

  void replace(int tag, int address, int newAddress) {
    int table = tables[placeOf(tag)];
    set(table, slotOf(table, tag, entry(tag, address)), entry(tag, newAddress));
  }

  void remove(int tag, int address) {
    int table = tables[placeOf(tag)];
    int gap = slotOf(table, tag, entry(tag, address));
    long entry;
    for (int slot = gap + 1; (entry = get(table, slot)) != 0; slot++) {
      // An entry whose probe passes the gap moves back into it.
      if ((slot - tagOf(entry) & SLOTS - 1) >= slot - gap) {
        set(table, gap, entry);
        gap = slot;
      }
    }
    set(table, gap, 0);
    counts[firstPlace(tag)]--;
    size--;
  }

  /**
   * Visits the addresses in the table whose first tag is given, and gives the next table's: zero at
   * the end. Tables never merge, so such a walk can go on whatever has changed in between. The
   * visitor may replace addresses, but neither add nor remove any.
   */
  int visitTable(int firstTag, IntConsumer visitor) {
    int place = placeOf(firstTag);
    // These cache misses overlap: see Prefetch.
    for (int slot = 0; slot < SLOTS; slot++) {
      int address = (int) get(tables[place], slot);
      sink += address == Slabs.NOWHERE ? 0 : slabs.regionOf(address).get(slabs.offsetOf(address));
    }
    for (int slot = 0; slot < SLOTS; slot++) {
      long entry = get(tables[place], slot);
      if (entry != 0) {
        visitor.accept((int) entry);
      }
    }
    return (int) ((long) endOfRun(place) << shift);
  }

  void forEach(IntConsumer visitor) {
    int tag = 0;
    do {
      tag = visitTable(tag, visitor);
    } while (tag != 0);
  }

  void free() {
    for (int place = 0; place < tables.length; place = endOfRun(place)) {
      blocks.free(tables[place]);
      onGrowth.accept(place == 0 ? 0 : -TABLE_BYTES);
    }
    tables = new int[0];
  }

  private static long entry(int tag, int address) {
    return (long) tag << Integer.SIZE | Integer.toUnsignedLong(address);
  }

  private void insert(long entry) {
    int table = tables[placeOf(tagOf(entry))];
    set(table, slotOf(table, tagOf(entry), 0), entry);
    counts[firstPlace(tagOf(entry))]++;
  }

  private void split(int tag) {
    if (endOfRun(firstPlace(tag)) - firstPlace(tag) == 1) {
      tables = doubled(tables);
      counts = doubled(counts);
      shift--;
    }
    int first = firstPlace(tag);
    int end = endOfRun(first);
    long[] entries = new long[SLOTS];
    Arrays.setAll(entries, slot -> get(tables[first], slot));
    cleared(tables[first]);
    Arrays.fill(tables, (first + end) / 2, end, cleared(blocks.allocate()));
    Arrays.fill(counts, first, end, 0);
    onGrowth.accept(TABLE_BYTES);
    for (long entry : entries) {
      if (entry != 0) {
        insert(entry);
      }
    }
  }

  private static int[] doubled(int[] old) {
    int[] twice = new int[2 * old.length];
    Arrays.setAll(twice, place -> old[place / 2]);
    return twice;
  }

  private int cleared(int table) {
    slabs.regionOf(table).put(slabs.offsetOf(table), new byte[TABLE_BYTES]);
    return table;
  }

  private int placeOf(int tag) {
    return (int) (Integer.toUnsignedLong(tag) >>> shift);
  }

  private int firstPlace(int tag) {
    int place = placeOf(tag);
    while (place > 0 && tables[place & place - 1] == tables[place]) {
      place &= place - 1;
    }
    return place;
  }

  private int endOfRun(int first) {
    int end = first + 1;
    while (end < tables.length && tables[end] == tables[first]) {
      end++;
    }
    return end;
  }

  private int slotOf(int table, int tag, long entry) {
    int slot = tag;
    for (long found; (found = get(table, slot)) != entry; slot++) {
      Invariant.check(found != 0, "every page is in its index");
    }
    return slot;
  }

  private long get(int table, int slot) {
    return slabs.regionOf(table).getLong(slabs.offsetOf(table) + (slot & SLOTS - 1) * Long.BYTES);
  }

  private void set(int table, int slot, long entry) {
    slabs.regionOf(table).putLong(slabs.offsetOf(table) + (slot & SLOTS - 1) * Long.BYTES, entry);
  }
}
