package io.signalbox.store.replica;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pulls pages into the processor's cache a little ahead of their use, and changes nothing. To reach
 * a row takes three cache misses, each waiting for the one before: the index, the page's header and
 * its rows. Taking each step for many groups in a tight loop lets their misses overlap.
 */
final class Prefetch {
  /** Enough to keep under way as many misses as a core can. */
  static final int WINDOW = 32;

  private final Pages pages;
  private final Page page;
  private final int[] items = new int[WINDOW];
  private final int[] owners = new int[WINDOW];
  private final int[] tags = new int[WINDOW];
  private final int[] addresses = new int[WINDOW];

  /** Keeps the compiler from dropping loads whose results nobody wants. */
  long sink;

  Prefetch(Pages pages) {
    this.pages = pages;
    this.page = new Page(pages);
  }

  /** Fetches for at most a window of the accesses. */
  void fetch(List<? extends Access> accesses, int from, int to, @Nullable Partition[] partitions) {
    int count = 0;
    for (int item = from; item < to; item++) {
      Access access = accesses.get(item);
      if (!access.isWide && partitions[access.partition] instanceof Partition partition) {
        items[count] = item;
        owners[count] = partition.id;
        tags[count++] = PageIndex.tagOf(access.hash);
      }
    }
    while (count > 0) {
      touchHeaders(count);
      touchRows(accesses, count);
      count = descend(accesses, count);
    }
  }

  private void touchHeaders(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += pages.owner(owners[i]).index.touch(tags[i]);
    }
    for (int i = 0; i < count; i++) {
      int address = pages.owner(owners[i]).index.find(tags[i], 0);
      addresses[i] = address;
      if (address != Slabs.NOWHERE) {
        sum += pages.slabs.regionOf(address).get(pages.slabs.offsetOf(address));
      }
    }
    sink += sum;
  }

  private void touchRows(List<? extends Access> accesses, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      if (addresses[i] != Slabs.NOWHERE) {
        ByteBuffer bytes = page.open(addresses[i]).bytes;
        int last = Math.min(page.end, page.start + Page.FULL_BYTES);
        int first = accesses.get(items[i]).isAppend() ? page.hint : page.start;
        for (int at = first; at < last; at += Slabs.LINE_BYTES) {
          sum += bytes.get(at);
        }
        sum += bytes.get(page.start) + bytes.get(last);
      }
    }
    sink += sum;
  }

  /** Goes on with those that have come to a branch, and tells how many have. */
  private int descend(List<? extends Access> accesses, int count) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      if (addresses[i] != Slabs.NOWHERE && page.open(addresses[i]).isBranch()) {
        accesses.get(items[i]).copyKey(pages.group.key);
        page.chooseLink(pages.group.key);
        items[left] = items[i];
        owners[left] = owners[i];
        tags[left++] = page.link(page.from);
      }
    }
    return left;
  }
}
