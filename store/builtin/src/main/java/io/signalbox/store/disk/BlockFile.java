package io.signalbox.store.disk;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.DiskException;
import io.signalbox.runtime.Release;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A file of checksummed blocks that is written once and appears all at once, so that any flaw in it
 * is a {@link CorruptionException}. A block is its length, its checksum and its bytes. The first
 * holds only the format's version, and an empty one ends the file.
 *
 * <p>A file that is written over an old one is <i>salted</i>: its second block is a random number,
 * which every later checksum covers together with the file's name. So if the disk loses a write,
 * what lay there before is damage, and never data.
 */
public final class BlockFile {
  /** Ends the name of a file that is still being written. */
  public static final String TEMP_SUFFIX = ".draft";

  /**
   * Every file that a node keeps begins with the {@linkplain Release format} in which the layout of
   * such files last changed. Nothing rewrites old files, so no release may stop reading them.
   */
  static final int FORMAT = 2;

  private static final int SALTED_FORMAT = Release.FORMAT_0_6;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Little is left for any one sync to write, since that would hold up the logs' syncs. */
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  private BlockFile() {}

  public static void write(Disk disk, String name, List<ByteBuffer> blocks) {
    TempFile tempFile = new TempFile(disk, name);
    blocks.forEach(tempFile::add);
    tempFile.finish();
    tempFile.publish();
  }

  public static ByteBuffer readFirstBlock(Disk disk, String name) {
    try (Reader reader = new Reader(disk, name)) {
      ByteBuffer first = reader.next();
      while (reader.next().hasRemaining()) {
        // A flaw anywhere in the file is damage, even in bytes that say nothing.
      }
      return first;
    }
  }

  /** Covers the bytes' place as well, so that nothing is valid anywhere else, nor are zeros. */
  public static int checksum(ByteBuffer bytes, long place) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, place));
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  /** A file that is sound but in another format is not damage, and must not be repaired. */
  static void checkFormat(String name, ByteBuffer first) {
    if (first.remaining() != Integer.BYTES) {
      throw new DiskException(
          "the store's file %s is in the format of Signalbox 0.1, which %s cannot use: restore a backup into a new store"
              .formatted(name, Release.CURRENT));
    } else if (first.getInt(0) > Release.CURRENT.newestFormat()) {
      throw new DiskException(
          Release.CURRENT.objectionTo("the store's file " + name, first.getInt(0)).orElseThrow());
    }
  }

  /** Whether the file begins as a salted one. Only those may be written over. */
  static boolean isSalted(Disk.File file) {
    int bytes = HEADER_BYTES + Integer.BYTES;
    try {
      return file.size() >= bytes && file.read(0, bytes).getInt(HEADER_BYTES) == SALTED_FORMAT;
    } catch (DiskException unreadable) {
      return false;
    }
  }

  private static long saltOf(String name, long random) {
    return random ^ (long) name.hashCode() << Integer.SIZE;
  }

  /** A file being written. */
  public static final class TempFile {
    private final Disk disk;
    private final String name;
    private final String draft;
    private final Disk.File file;
    private final boolean isSalted;
    private long salt;
    private long syncedBytes;

    public TempFile(Disk disk, String name) {
      this(disk, name, name + TEMP_SUFFIX, disk.create(name + TEMP_SUFFIX), FORMAT);
    }

    private TempFile(Disk disk, String name, String draft, Disk.File file, int format) {
      this.disk = disk;
      this.name = name;
      this.draft = draft;
      this.file = file;
      this.isSalted = format == SALTED_FORMAT;
      append(ByteBuffer.allocate(Integer.BYTES).putInt(0, format));
    }

    /**
     * In an empty or rewound file, which has the draft's name. The file that it replaces gets that.
     */
    static TempFile salted(Disk disk, String name, String draft, Disk.File file, long random) {
      TempFile tempFile = new TempFile(disk, name, draft, file, SALTED_FORMAT);
      tempFile.append(ByteBuffer.allocate(Long.BYTES).putLong(0, random));
      tempFile.salt = saltOf(name, random);
      return tempFile;
    }

    public long size() {
      return file.size();
    }

    /** Empty blocks are left out. */
    public void add(ByteBuffer block) {
      add(block, 0);
    }

    /** The same, with no sync until at least so much is waiting for one. */
    public void add(ByteBuffer block, long bytesForASync) {
      if (block.hasRemaining()) {
        append(block);
      }
      if (file.size() - syncedBytes >= Math.max(bytesForASync, MAX_UNSYNCED_BYTES)) {
        file.sync();
        syncedBytes = file.size();
      }
    }

    public void finish() {
      append(ByteBuffer.allocate(0));
      file.sync();
      file.close();
    }

    /** Puts the finished file in the place of any file of its name. */
    public void publish() {
      if (isSalted) {
        disk.exchange(draft, name);
      } else {
        disk.rename(draft, name);
      }
    }

    public void discard() {
      file.close();
      disk.delete(draft);
    }

    private void append(ByteBuffer block) {
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      file.append(
          header.putInt(block.remaining()).putInt(checksum(block, size() ^ salt)).flip(), block);
    }
  }

  /** Reads blocks in order. */
  public static final class Reader implements AutoCloseable {
    private final String name;
    private final Disk.File file;
    private long offset;
    private long salt;

    public Reader(Disk disk, String name) {
      if (!disk.list().contains(name)) {
        throw new CorruptionException(name, "it is missing");
      }
      this.name = name;
      this.file = disk.open(name);
      try {
        ByteBuffer format = next();
        checkFormat(name, format);
        if (format.getInt(0) >= SALTED_FORMAT) {
          salt = saltOf(name, next().getLong());
        }
      } catch (DiskException unreadable) {
        file.close();
        throw unreadable;
      }
    }

    /** The next block, which is empty at the end of the file. */
    public ByteBuffer next() {
      if (offset + HEADER_BYTES > file.size()) {
        throw new CorruptionException(name, "it ends too soon");
      }
      ByteBuffer header = file.read(offset, HEADER_BYTES);
      int length = header.getInt();
      if (length < 0 || offset + HEADER_BYTES + length > file.size()) {
        throw new CorruptionException(name, "a bad length at byte " + offset);
      }
      ByteBuffer block = file.read(offset + HEADER_BYTES, length);
      if (header.getInt() != checksum(block, offset ^ salt)) {
        throw new CorruptionException(name, "a bad checksum at byte " + offset);
      }
      offset += HEADER_BYTES + length;
      return block;
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
