package io.signalbox.store.replica;

import io.signalbox.runtime.Disk;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Writer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * A partition's checkpoint: a block with its round and its number of groups, then blocks of pages,
 * each after its group's name. An instance makes those blocks one at a time, on the partition's
 * loop, while the partition goes on changing.
 */
final class PartitionFile {
  static final String PREFIX = "partition-";

  private static final byte[] FIRST_KEY = {};

  private final Partition partition;
  private final long round;
  private final int blockBytes;
  private final ArrayDeque<Group> bucket = new ArrayDeque<>();
  private boolean begun;
  private long nextHash;
  private boolean lastBucket;
  private byte[] nextKey = FIRST_KEY;

  PartitionFile(Partition partition, long round, int blockBytes) {
    this.partition = partition;
    this.round = round;
    this.blockBytes = blockBytes;
    partition.pin(round);
  }

  static String name(int partition) {
    return PREFIX + partition;
  }

  static Partition load(Disk disk, int number, Layout layout, Watches watches) {
    try (BlockFile.Reader file = new BlockFile.Reader(disk, name(number))) {
      ByteBuffer head = file.next();
      Partition partition = new Partition(head.getLong(), head.getInt(), watches);
      for (ByteBuffer block = file.next(); block.hasRemaining(); block = file.next()) {
        while (block.hasRemaining()) {
          Group group = partition.groups.findOrAdd(layout.group(Codec.value(block)));
          byte[] rows = Codec.value(block);
          group.restore(new Packed(rows, 0, rows.length), partition.history);
        }
      }

      return partition;
    }
  }

  /** The next block, which is empty at the end. */
  ByteBuffer next() {
    if (!begun) {
      begun = true;
      return new Writer(16).putLong(round).putInt(partition.groups.size()).finish();
    }
    Writer out = new Writer(blockBytes + blockBytes / 8);
    while (out.size() < blockBytes && !(lastBucket && bucket.isEmpty())) {
      if (bucket.isEmpty()) {
        nextHash = partition.groups.visitBucket(nextHash, bucket::add);
        lastBucket = nextHash == 0;
      } else {
        putRows(out);
      }
    }
    if (out.size() == 0) {
      partition.unpin();
    }
    return out.finish();
  }

  /** Goes on with the first group of the bucket, until that or the block runs out. */
  private void putRows(Writer out) {
    byte[] begin = nextKey;
    nextKey = FIRST_KEY;
    Group group = bucket.peek();
    group.scan(
        begin,
        null,
        round,
        partition.history,
        rows -> {
          if (out.size() >= blockBytes) {
            nextKey = rows.key(rows.start());
            return false;
          }
          Codec.putValue(out, group.label());
          out.putNumber(rows.size()).put(rows.bytes());
          return true;
        });

    if (nextKey == FIRST_KEY) {
      bucket.remove();
    }
  }
}
