package io.signalbox.store.replica;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Invariant;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.Position;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * A partition's checkpoint: a block with its position in the order log and its number of groups,
 * then blocks of pages, each after its group's name. An instance makes those blocks one at a time,
 * on the partition's loop, while the partition goes on changing.
 */
final class PartitionFile {
  private static final byte[] FIRST_KEY = {};

  private final Partition partition;
  private final Position position;
  private final int blockBytes;
  private final long dataBytes;
  private final ArrayDeque<KeyGroup> bucket = new ArrayDeque<>();
  private boolean begun;
  private boolean closed;
  private long nextHash;
  private boolean lastBucket;
  private byte[] nextKey = FIRST_KEY;

  /** A partition that has been read from its file, and belongs to no shard yet. */
  record Loaded(Partition partition, Position position, long bytes) {}

  PartitionFile(Partition partition, Position position, int blockBytes) {
    this.partition = partition;
    this.position = position;
    this.blockBytes = blockBytes;
    this.dataBytes = partition.size().dataBytes();
    partition.pin(position.round());
  }

  static String name(int partition) {
    return "partition-" + partition;
  }

  static Loaded load(Disk disk, int number, KeyHasher hasher) {
    try (BlockFile.Reader file = new BlockFile.Reader(disk, name(number))) {
      ByteBuffer head = file.next();
      Position position = new Position(head.getInt(), head.getLong());
      Partition partition = new Partition(position, head.getInt());
      long bytes = 0;
      for (ByteBuffer block = file.next(); block.hasRemaining(); block = file.next()) {
        bytes += block.remaining();
        while (block.hasRemaining()) {
          KeyGroup group = partition.groups.findOrAdd(hasher.group(Codec.value(block)));
          byte[] rows = Codec.value(block);
          group.restore(new PackedRows(rows, 0, rows.length), partition.undoLog);
        }
      }
      partition.savedBytes = partition.size().dataBytes();
      return new Loaded(partition, position, bytes);
    }
  }

  Position position() {
    return position;
  }

  /** The next block, which is empty at the end. */
  ByteBuffer next() {
    Invariant.check(!closed, "a round is read only while it is pinned");
    if (!begun) {
      begun = true;
      ByteWriter head = new ByteWriter(16).putInt(position.term()).putLong(position.round());
      return head.putInt(partition.groups.size()).finish();
    }
    ByteWriter out =
        new ByteWriter(Math.min(blockBytes + blockBytes / 8, 1024 * (1 + partition.groups.size())));
    while (out.size() < blockBytes && !(lastBucket && bucket.isEmpty())) {
      if (bucket.isEmpty()) {
        nextHash = partition.groups.visitBucket(nextHash, bucket::add);
        lastBucket = nextHash == 0;
      } else {
        putRows(out);
      }
    }
    if (out.size() == 0) {
      close();
    }
    return out.finish();
  }

  /** Its blocks have become the partition's checkpoint. */
  void onSaved() {
    partition.savedBytes = dataBytes;
  }

  /** Lets the partition forget the round. Harmless if it has been done. */
  void close() {
    if (!closed) {
      closed = true;
      partition.unpin(position.round());
    }
  }

  /** Goes on with the first group of the bucket, until that or the block runs out. */
  private void putRows(ByteWriter out) {
    byte[] begin = nextKey;
    nextKey = FIRST_KEY;
    KeyGroup group = bucket.peek();
    group.scan(
        begin,
        null,
        position.round(),
        partition.undoLog,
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
