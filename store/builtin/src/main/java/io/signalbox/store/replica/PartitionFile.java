package io.signalbox.store.replica;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Invariant;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.disk.CorruptionException;
import io.signalbox.store.protocol.ByteWriter;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.Position;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * A partition's checkpoint: a block with its position in the order log and about how many groups it
 * has, then blocks of pages' rows, each after its group's name. An instance makes those blocks one
 * at a time, on the partition's loop, while the partition goes on changing.
 */
final class PartitionFile {
  private final Partition partition;
  private final KeyGroup group;
  private final Position position;
  private final int mostBlockBytes;
  private final long dataBytes;

  /** Those of the last table of the index for which there was no room. */
  private final ArrayDeque<Rest> unfinished = new ArrayDeque<>();

  private int blockBytes;
  private boolean begun;
  private boolean closed;
  private int nextTag;
  private boolean hasTables = true;

  /** A group, from a key on. */
  private record Rest(int tag, byte[] name, byte[] key) {}

  PartitionFile(Partition partition, Position position, int blockBytes) {
    this.partition = partition;
    this.group = partition.pages.group;
    this.position = position;
    this.mostBlockBytes = blockBytes;
    this.dataBytes = partition.size().dataBytes();
    partition.pin(position.round());
  }

  static String name(int partition) {
    return "partition-" + partition;
  }

  static Position positionIn(ByteBuffer firstBlock) {
    ByteBuffer head = firstBlock.duplicate();
    return new Position(head.getInt(), head.getLong());
  }

  static Partition load(Disk disk, int number, Pages pages, KeyHasher hasher) {
    try (BlockFile.Reader file = new BlockFile.Reader(disk, name(number))) {
      Partition partition = new Partition(pages, positionIn(file.next()));
      try {
        for (ByteBuffer block = file.next(); block.hasRemaining(); block = file.next()) {
          restore(partition, block, hasher);
        }
      } catch (CorruptionException damage) {
        partition.release();
        throw damage;
      }
      return partition;
    }
  }

  /** Adds the rows of any block but the first. */
  static void restore(Partition partition, ByteBuffer block, KeyHasher hasher) {
    KeyGroup group = partition.pages.group;
    KeyBytes name = group.name;

    for (ByteBuffer in = block.duplicate(); in.hasRemaining(); ) {
      name.length = (int) Codec.number(in);
      in.get(name.array, 0, name.length);
      group.open(partition, PageIndex.tagOf(hasher.hashOfGroup(name.array, 0, name.length)));
      int size = Codec.skip(in, Integer.MAX_VALUE);
      group.restore(in.array(), in.arrayOffset() + in.position() - size, size);
    }
    partition.savedBytes = partition.size().dataBytes();
  }

  Position position() {
    return position;
  }

  /** The next block, which is empty at the end. */
  ByteBuffer next() {
    return next(mostBlockBytes);
  }

  /** The same, with fewer bytes if those are wanted, but at least a row. */
  ByteBuffer next(int wantedBytes) {
    int bytes = Math.min(wantedBytes, mostBlockBytes);
    return next(new ByteWriter((int) Math.min(bytes + bytes / 8, dataBytes)), bytes);
  }

  /** Makes it in place of what the writer has. */
  ByteBuffer next(ByteWriter out) {
    return next(out, mostBlockBytes);
  }

  private ByteBuffer next(ByteWriter out, int bytes) {
    blockBytes = bytes;
    out.clear();
    Invariant.check(!closed, "a round is read only while it is pinned");
    if (!begun) {
      begun = true;
      out.putInt(position.term()).putLong(position.round());
      return out.putInt(partition.index.size()).finish();
    }

    Predicate<PackedRows> visitor = rows -> put(rows, out);
    while (out.size() < blockBytes && unfinished.poll() instanceof Rest rest) {
      group.name.set(rest.name, 0, rest.name.length);
      group.open(partition, rest.tag);
      scanFrom(rest.key, rest.key.length, visitor);
    }
    // A table is begun only where most of it is likely to fit.
    while (out.size() <= blockBytes / 2 && hasTables) {
      nextTag =
          partition.index.visitTable(
              nextTag,
              address -> {
                if (group.openRoot(address)) {
                  scanFrom(KeyGroup.END, 0, visitor);
                }
              });
      hasTables = nextTag != 0;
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

  /** Before its last block that means that its shard has given it up, and it has no more. */
  boolean isClosed() {
    return closed;
  }

  /** Lets the partition forget the round. Harmless if it has been done. */
  void close() {
    if (!closed) {
      closed = true;
      partition.unpin(position.round());
    }
  }

  private void scanFrom(byte[] key, int keyBytes, Predicate<PackedRows> visitor) {
    group.key.set(key, 0, keyBytes);
    group.limit.set(KeyGroup.END, 0, 1);
    group.scan(position.round(), visitor);
  }

  private boolean put(PackedRows rows, ByteWriter out) {
    KeyBytes name = group.name;
    if (out.size() >= blockBytes) {
      byte[] key = new byte[rows.keyBytes(rows.from)];
      rows.memory.get(rows.from + PackedRows.HEADER_BYTES, key, 0, key.length);
      unfinished.push(new Rest(group.tag(), Arrays.copyOf(name.array, name.length), key));
      return false;
    }
    out.putNumber(name.length).put(name.array, 0, name.length);
    out.putNumber(rows.chosenBytes()).put(rows.memory, rows.from, rows.chosenBytes());
    return true;
  }
}
