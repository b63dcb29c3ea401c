package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.runtime.Invariant;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A window on one group of keys after another, in order and with their versions. Keys are given and
 * kept without the group's name. A shard has one of these, so nothing is allocated for a row.
 *
 * <p>Nearly all groups are a single page. A larger one is a B+ tree, whose branches are pages like
 * any other, so the undo log takes the whole tree back. Pages never merge, but go when they are
 * empty.
 */
final class KeyGroup {
  /** Comes after every key of a group. */
  static final byte[] END = {1};

  /** A record with one large field stays whole, and so needs no tree: up to this size. */
  private static final int MAX_RECORD_BYTES = 8 * MemoryPage.FULL_BYTES;

  final KeyBytes name = new KeyBytes();

  /** The key that the next call is about, or the first of its range. */
  final KeyBytes key = new KeyBytes();

  /** The end of that range. */
  final KeyBytes limit = new KeyBytes();

  private final KeyBytes separator = new KeyBytes();
  private final Pages pages;
  private final MemoryPage fresh;

  /** From the root down to the page at {@link #depth}. */
  private MemoryPage[] path;

  private int depth;
  private int owner;
  private int tag;
  private boolean exists;

  KeyGroup(Pages pages) {
    this.pages = pages;
    this.fresh = new MemoryPage(pages);
    this.path = new MemoryPage[] {new MemoryPage(pages)};
  }

  /**
   * Turns to the group of this {@link #name}, which need not exist. A read of the past closes it.
   */
  void open(Partition partition, int newTag) {
    owner = partition.id;
    tag = newTag;
    exists = find(partition.index, path[0], tag, name);
  }

  /** Turns to the group whose root is at this address, and tells whether one is. */
  boolean openRoot(long address) {
    MemoryPage root = path[0].open(address);
    exists = !root.hasName(null);
    if (exists) {
      owner = root.owner().id;
      tag = root.tag();
      root.copyName(name);
    }
    return exists;
  }

  int tag() {
    return tag;
  }

  Key wholeKey(PackedRows rows, long row) {
    byte[] whole = Arrays.copyOf(name.array, name.length + rows.keyBytes(row));
    rows.memory.get(row + PackedRows.HEADER_BYTES, whole, name.length, rows.keyBytes(row));
    return new Key(whole);
  }

  /** The page with the key's row chosen, or null if there was no such row after that round. */
  @Nullable MemoryPage seek(long round) {
    if (!exists) {
      return null;
    }
    MemoryPage page = path[0].at(round);
    for (depth = 0; page.isBranch(); ) {
      page.chooseLink(key);
      page = descend(++depth, page.link(page.from)).at(round);
    }
    page.choose(key);
    return page.from < page.to ? page : null;
  }

  /**
   * After a {@link #seek} of the latest rows, gives a page that has the key's place chosen, and may
   * take so many bytes there.
   *
   * @param expectedBytes how much room a new group gets
   */
  MemoryPage makeRoom(int bytes, int expectedBytes, long round) {
    if (!exists) {
      path[0].create(pages.owner(owner), tag, name, Math.max(bytes, expectedBytes));
      exists = true;
      seek(Long.MAX_VALUE);
    }
    while (!hasRoom(path[depth], bytes)) {
      split(depth, bytes, round);
      seek(Long.MAX_VALUE);
    }
    return path[depth];
  }

  /** Adds some rows of a checkpoint, which come after all that it has. */
  void restore(byte[] rows, int offset, int length) {
    if (exists) {
      append(rows, offset, length);
    } else {
      path[0].create(pages.owner(owner), tag, name, length);
      path[0].fill(rows, offset, length);
      exists = true;
    }
  }

  private void append(byte[] rows, int offset, int length) {
    int keyBytes = PackedRows.keyBytesOf(ByteBuffer.wrap(rows).getInt(offset));
    key.set(rows, offset + PackedRows.HEADER_BYTES, keyBytes);
    seek(0);
    MemoryPage page = makeRoom(length, 0, 0);
    page.memory.put(page.splice(length, 0), rows, offset, length);
  }

  /**
   * Visits the pages of the range with its rows chosen, for as long as the visitor returns true.
   */
  void scan(long round, Predicate<PackedRows> visitor) {
    if (exists) {
      scan(path[0].at(round), limitIfAny(), round, visitor);
    }
  }

  /**
   * Clears the range.
   *
   * @param watches null if none need hear of it
   */
  void clear(long round, @Nullable ShardWatches watches) {
    if (exists) {
      clear(0, limitIfAny(), round, watches);
      for (MemoryPage root = path[0]; root.isBranch() && root.next(root.start) == root.end; ) {
        MemoryPage only = descend(1, root.link(root.start));
        only.moveRows(only.start, root, round);
      }
    }
  }

  void onMoved(long from, long to) {
    fresh.follow(from, to);
    for (MemoryPage page : path) {
      page.follow(from, to);
    }
  }

  /**
   * Every key but the empty one begins with zero. Only the last page of a range needs its limit.
   */
  private @Nullable KeyBytes limitIfAny() {
    return limit.length > 0 && limit.array[0] != 0 ? null : limit;
  }

  private boolean scan(
      MemoryPage page, @Nullable KeyBytes end, long round, Predicate<PackedRows> visitor) {
    page.choose(key, end);
    if (!page.isBranch()) {
      return page.from == page.to || visitor.test(page);
    }
    // The pages below may take the place of this one's old version.
    int[] links = new int[page.chosenBytes() / (PackedRows.HEADER_BYTES + Integer.BYTES)];
    int count = 0;
    for (long row = page.from; row < page.to; row = page.next(row)) {
      links[count++] = page.link(row);
    }
    for (int i = 0; i < count; i++) {
      if (!scan(descend(1, links[i]).at(round), i + 1 == count ? end : null, round, visitor)) {
        return false;
      }
    }
    return true;
  }

  private void clear(
      int level, @Nullable KeyBytes end, long round, @Nullable ShardWatches watches) {
    MemoryPage page = path[level];
    page.choose(key, end);
    if (page.isBranch()) {
      // The page may move meanwhile, so the next link is found from the end of those chosen.
      for (long left = page.to - page.from; left > 0; ) {
        MemoryPage below = descend(level + 1, page.link(page.to - left));
        clear(level + 1, page.next(page.to - left) == page.to ? end : null, round, watches);
        long link = page.to - left;
        left = page.to - page.next(link);
        // Only the first and the last can have rows left, and then they keep their links.
        if (below.size() > 0 && link == page.from) {
          page.from = page.next(link);
        } else if (below.size() > 0) {
          page.to = link;
        }
      }
    } else if (watches != null) {
      for (long row = page.from; row < page.to; row = page.next(row)) {
        watches.onChange(wholeKey(page, row));
      }
    }
    if (page.from < page.to) {
      page.splice(0, round);
    }
  }

  private MemoryPage descend(int level, int link) {
    if (level == path.length) {
      path = Arrays.copyOf(path, level + 1);
      path[level] = new MemoryPage(pages);
    }
    Invariant.check(find(pages.owner(owner).index, path[level], link, null), "a link has a page");
    return path[level];
  }

  private static boolean find(PageIndex index, MemoryPage page, int tag, @Nullable KeyBytes name) {
    long address;
    for (int passed = 0; (address = index.find(tag, passed)) != Slabs.NOWHERE; passed++) {
      if (page.open(address).hasName(name)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasRoom(MemoryPage page, int bytes) {
    int others = page.size() - page.chosenBytes();
    return others + bytes <= MemoryPage.FULL_BYTES
        || others == 0
        || (others + bytes <= MAX_RECORD_BYTES && page.isRecord());
  }

  /** Takes one step towards room in a page of the path, which may be to make room above it. */
  private void split(int level, int bytes, long round) {
    MemoryPage page = path[level];
    if (level == 0) {
      separator.length = 0;
      moveToFresh(page, page.start, 0, round);
      page.from = page.start;
      addLink(page, round);
      return;
    }
    MemoryPage above = path[level - 1];
    if (above.size() > MemoryPage.FULL_BYTES && !above.isRecord()) {
      split(level - 1, bytes, round);
      return;
    }
    if (level == depth && isAppend(page)) {
      // Logs leave full pages behind them, and one that has filled a page will fill the next.
      separator.set(key.array, 0, key.length);
      int leastBytes = page.isRecord() ? 0 : MemoryPage.FULL_BYTES;
      moveToFresh(page, page.from, Math.max(bytes, leastBytes), round);
    } else {
      long middle = page.start;
      while (middle < page.start + page.size() / 2 && page.next(middle) < page.end) {
        middle = page.next(middle);
      }
      page.copyKey(middle, separator);
      moveToFresh(page, middle, 0, round);
    }
    above.from = above.to;
    addLink(above, round);
  }

  /** Whether the key is new, and comes after all rows, or right after the newest and after most. */
  private static boolean isAppend(MemoryPage page) {
    return page.from == page.end
        || (page.from == page.to
            && page.from > page.start + page.size() / 2
            && page.hint < page.from
            && page.next(page.hint) == page.from);
  }

  private void moveToFresh(MemoryPage page, long first, int leastBytes, long round) {
    Partition partition = pages.owner(owner);
    int link;
    do {
      link = partition.nextTag();
    } while (partition.index.find(link, 0) != Slabs.NOWHERE);
    fresh.create(partition, link, null, Math.max(leastBytes, (int) (page.end - first)));
    page.moveRows(first, fresh, round);
  }

  private void addLink(MemoryPage branch, long round) {
    branch.to = branch.from;
    long row = branch.splice(PackedRows.HEADER_BYTES + separator.length + Integer.BYTES, round);
    long value = branch.writeKey(row, separator, PackedRows.LINK + Integer.BYTES);
    branch.memory.putInt(value, fresh.tag());
  }
}
