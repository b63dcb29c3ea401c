package io.signalbox.store.lane;

import io.signalbox.runtime.Disk;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.disk.Damage;
import io.signalbox.store.protocol.Batch;
import java.nio.ByteBuffer;

/**
 * One file of a lane's log. It is named after its <i>base</i>, the entry before its first, and
 * starts with a record that repeats the base's term and round.
 */
final class Segment {
  static final int HEADER_BYTES = 3 * Integer.BYTES + 3 * Long.BYTES + Integer.BYTES;

  /**
   * A record, with what its writer knew at the time.
   *
   * @param commitIndex lets a restart begin from what was already committed
   * @param syncedIndex lets a restart tell a torn write from damage
   */
  record Stored(Batch batch, long commitIndex, long syncedIndex) {
    int sizeBytes() {
      return HEADER_BYTES + batch.body().remaining();
    }
  }

  final String name;
  final long baseIndex;
  final Disk.File file;

  /** Null unless it is still a draft. */
  private Runnable publication;

  Segment(String name, long baseIndex, Disk.File file) {
    this.name = name;
    this.baseIndex = baseIndex;
    this.file = file;
  }

  /**
   * Makes a segment that takes records at once, but is a draft until it is first synced. That takes
   * four waits for the disk, which the lane's loop cannot spare.
   *
   * @param previous null for a log's first
   */
  static Segment create(Disk disk, String name, long baseIndex, Stored base, Segment previous) {
    Segment segment = new Segment(name, baseIndex, disk.create(name + BlockFile.DRAFT));
    segment.append(base);
    segment.publication =
        () -> {
          // Only the last segment may end in junk.
          if (previous != null) {
            previous.finish();
          }
          segment.file.sync();
          disk.rename(name + BlockFile.DRAFT, name);
        };
    return segment;
  }

  /** Makes it and all before it durable. Any loop may call it. */
  void sync() {
    if (!publish()) {
      file.sync();
    }
  }

  /** Syncs it, and cuts off whatever the disk keeps after its last record. */
  void finish() {
    publish();
    file.truncate(file.size());
  }

  /** Ends its time as a draft, or waits for the loop that is doing so. Tells whether it did. */
  synchronized boolean publish() {
    if (publication == null) {
      return false;
    }
    publication.run();
    publication = null;
    return true;
  }

  /** Appends a record, and tells its offset. */
  long append(Stored record) {
    long offset = file.size();
    Batch batch = record.batch;
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(batch.body().remaining())
            .putInt(BlockFile.checksum(batch.body(), 0))
            .putInt(batch.term())
            .putLong(batch.round())
            .putLong(record.commitIndex)
            .putLong(record.syncedIndex);
    file.append(header.putInt(headerChecksum(header, 0, offset)).flip(), batch.body());
    return offset;
  }

  Stored read(long offset) {
    if (offset + HEADER_BYTES > file.size()) {
      throw new Damage(name, "half a record at byte " + offset);
    }
    ByteBuffer header = file.read(offset, HEADER_BYTES);
    if (!isHeader(header, 0, offset)) {
      throw new Damage(name, "a bad header at byte " + offset);
    }
    int length = header.getInt();
    if (offset + HEADER_BYTES + length > file.size()) {
      throw new Damage(name, "half a record at byte " + offset);
    }
    ByteBuffer body = file.read(offset + HEADER_BYTES, length);
    if (header.getInt() != BlockFile.checksum(body, 0)) {
      throw new Damage(name, "a bad checksum at byte " + offset);
    }
    Batch batch = new Batch(header.getInt(), header.getLong(), body);
    return new Stored(batch, header.getLong(), header.getLong());
  }

  /** Whether any record from the offset on was written after the entry had been synced. */
  boolean provesSynced(long index, long fromOffset) {
    ByteBuffer rest = file.read(fromOffset, Math.toIntExact(file.size() - fromOffset));
    for (int at = 0; at + HEADER_BYTES <= rest.limit(); at++) {
      long syncedIndex = rest.getLong(at + HEADER_BYTES - Integer.BYTES - Long.BYTES);
      if (syncedIndex >= index && isHeader(rest, at, fromOffset + at)) {
        return true;
      }
    }
    return false;
  }

  private boolean isHeader(ByteBuffer bytes, int at, long offset) {
    return bytes.getInt(at + HEADER_BYTES - Integer.BYTES) == headerChecksum(bytes, at, offset);
  }

  private int headerChecksum(ByteBuffer bytes, int at, long offset) {
    ByteBuffer fields = bytes.slice(at, HEADER_BYTES - Integer.BYTES);
    return BlockFile.checksum(fields, Long.rotateLeft(baseIndex, Integer.SIZE) ^ offset);
  }
}
