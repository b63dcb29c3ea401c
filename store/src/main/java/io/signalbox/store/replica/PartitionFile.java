package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.runtime.Disk;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Writer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * A partition's checkpoint: a block with its round and its number of groups, then blocks of rows.
 * An instance makes those blocks one at a time, on the partition's loop, while the partition goes
 * on changing.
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

  static Partition load(Disk disk, int number, Layout layout, Consumer<Key> onChange) {
    try (BlockFile.Reader file = new BlockFile.Reader(disk, name(number))) {
      ByteBuffer head = file.next();
      Partition partition = new Partition(layout, head.getLong(), head.getInt(), onChange);
      for (ByteBuffer rows = file.next(); rows.hasRemaining(); rows = file.next()) {
        while (rows.hasRemaining()) {
          partition.restore(Codec.key(rows), Codec.value(rows));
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
    bucket
        .peek()
        .scan(
            begin,
            null,
            round,
            partition.history,
            row -> {
              if (out.size() >= blockBytes) {
                nextKey = row.key().bytes();
                return false;
              }
              Codec.putRow(out, row);
              return true;
            });
    if (nextKey == FIRST_KEY) {
      bucket.remove();
    }
  }
}
