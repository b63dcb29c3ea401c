package io.signalbox.store.replica;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Memory;
import io.signalbox.store.protocol.Section;
import org.jspecify.annotations.Nullable;

/**
 * Pulls pages into the processor's cache a little ahead of their use, and changes nothing. To reach
 * a row takes three cache misses, each waiting for the one before: the index, the page's header and
 * its rows. So it takes each step for many groups. Their misses overlap only if few instructions
 * lie between them, so a step first works out all its addresses, and then does nothing but load
 * them.
 */
final class Prefetch {
  /** Enough to keep under way as many misses as a core can. */
  static final int WINDOW = 32;

  /** Few searches of the index go further than this. */
  private static final int PROBED_SLOTS = 3;

  private final Pages pages;
  private final Memory memory;
  private final MemoryPage page;
  private final int[] items = new int[WINDOW];
  private final int[] tags = new int[WINDOW];

  /** Of each item's table of the index, and then of its page. */
  private final long[] addresses = new long[WINDOW];

  private final long[] lines = new long[WINDOW * (MemoryPage.FULL_BYTES / Slabs.LINE_BYTES + 3)];

  /** Keeps the compiler from dropping loads whose results nobody wants. */
  long sink;

  Prefetch(Pages pages) {
    this.pages = pages;
    this.memory = pages.slabs.memory;
    this.page = new MemoryPage(pages);
  }

  /** Another processor may have received the section. Most runs lie in so many cache lines. */
  void fetchRuns(Section section, int[] runs, int count) {
    byte[] bytes = section.bytes();
    int sum = 0;
    for (int i = 0; i < count; i++) {
      int first = section.start(runs[i]);
      int last = section.start(runs[i] + 1) - 1;
      sum += bytes[first] + bytes[last] + bytes[Math.min(last, first + Slabs.LINE_BYTES)];
      sum += bytes[Math.min(last, first + 2 * Slabs.LINE_BYTES)];
      sum += bytes[Math.min(last, first + 3 * Slabs.LINE_BYTES)];
    }
    sink += sum;
  }

  /** Fetches for at most a window of the accesses. */
  void fetch(Access[] accesses, int from, int to, @Nullable Partition[] partitions) {
    int count = 0;
    for (int item = from; item < to; item++) {
      Access access = accesses[item];
      if (!access.isWide && partitions[access.partition] instanceof Partition partition) {
        add(count++, item, partition, PageIndex.tagOf(access.hash));
      }
    }
    while (count > 0) {
      touch(lines, 2 * count);
      count = findPages(count);
      fetchPages(count);
      count = descend(accesses, count, partitions);
    }
  }

  /** Fetches the pages of a window of slots of the index. */
  void fetchSlots(long table, int first) {
    int count = 0;
    for (int slot = first; slot < first + WINDOW; slot++) {
      addresses[count] = PageIndex.addressOf(memory.getLong(PageIndex.slotAddress(table, slot)));
      count += Long.signum(addresses[count]);
    }
    fetchPages(count);
  }

  private void add(int place, int item, Partition partition, int tag) {
    items[place] = item;
    tags[place] = tag;
    addresses[place] = partition.index.tableOf(tag);
    lines[2 * place] = PageIndex.slotAddress(addresses[place], tag);
    lines[2 * place + 1] = PageIndex.slotAddress(addresses[place], tag + PROBED_SLOTS);
  }

  /** Goes on with those that have a page, and tells how many have. */
  private int findPages(int count) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      items[left] = items[i];
      addresses[left] = PageIndex.find(memory, addresses[i], tags[i], 0);
      left += Long.signum(addresses[left]);
    }
    return left;
  }

  private void fetchPages(int count) {
    touch(addresses, count);
    int listed = 0;
    for (int i = 0; i < count; i++) {
      page.open(addresses[i]);
      long last = Math.min(page.end, page.address + MemoryPage.FULL_BYTES);
      for (long line = (page.address | Slabs.LINE_BYTES - 1) + 1;
          line <= last;
          line += Slabs.LINE_BYTES) {
        lines[listed++] = line;
      }
    }
    touch(lines, listed);
  }

  /** Goes on with those that have come to a branch, and tells how many have. */
  private int descend(Access[] accesses, int count, @Nullable Partition[] partitions) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      // The end of a long log is likely to be in the cache.
      if (page.open(addresses[i]).isBranch() && !accesses[items[i]].isAppend) {
        accesses[items[i]].copyKey(pages.group.key);
        page.chooseLink(pages.group.key);
        Partition owner = requireNonNull(partitions[accesses[items[i]].partition]);
        add(left++, items[i], owner, page.link(page.from));
      }
    }
    return left;
  }

  private void touch(long[] wanted, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += memory.getLong(wanted[i]);
    }
    sink += sum;
  }
}
