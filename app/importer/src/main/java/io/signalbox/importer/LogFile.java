package io.signalbox.importer;

import static io.signalbox.importer.ZooKeeperLibrary.MAX_RECORD_BYTES;

import io.signalbox.cli.common.CommandFailure;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.Adler32;
import org.apache.zookeeper.server.persistence.FileTxnLog;

/**
 * One file of ZooKeeper's transaction log, which ZooKeeper may still be appending to. Its own
 * reader cannot go on once it has met the end.
 *
 * <p>After a header, each record is an Adler-32 checksum in eight bytes, a length, that many bytes
 * and the letter B. The file is padded with zeros ahead of the writer.
 */
final class LogFile implements Closeable {
  private static final int HEADER_BYTES = 16;
  private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;
  private static final byte END_OF_RECORD = 'B';
  private static final int READ_BYTES = 256 * 1024;

  /** A read that races with a write may see parts of it, so one bad look proves nothing. */
  private static final int LOOKS_BEFORE_DAMAGE = 3;

  private final Path path;
  private final boolean mayBeDamaged;
  private final FileChannel channel;
  private final Object identity;

  /** What lay from {@link #offset} on when it was read. */
  private ByteBuffer ahead = ByteBuffer.allocate(0);

  /** Where the next record begins, or zero until the header has been seen. */
  private long offset;

  private boolean hasMetEnd;

  /** If it may be damaged, it ends at a damaged record. Otherwise that is a failure. */
  LogFile(Path path, boolean mayBeDamaged) throws IOException {
    this.path = path;
    this.mayBeDamaged = mayBeDamaged;
    this.channel = FileChannel.open(path);
    this.identity = attributes().fileKey();
  }

  /** The next record's bytes, or nothing if it has not been written whole yet. */
  Optional<byte[]> next() throws IOException {
    if (offset == 0 && !skipHeader()) {
      return Optional.empty();
    }
    Optional<byte[]> record = take();
    for (int looks = 1; record.isEmpty(); looks++) {
      readAhead(READ_BYTES);
      if (claimedBytes() > ahead.remaining()) {
        readAhead(claimedBytes());
      }
      record = take();
      if (record.isEmpty() && (mayBeDamaged || !seemsDamaged())) {
        hasMetEnd = true;
        break;
      } else if (record.isEmpty() && looks == LOOKS_BEFORE_DAMAGE) {
        throw new CommandFailure(
            path + " is damaged at byte " + offset + " (--incomplete takes what is there)");
      }
    }
    return record;
  }

  /** Whether ZooKeeper has taken back, deleted or replaced something that has been read. */
  boolean wasTruncated() throws IOException {
    try {
      BasicFileAttributes now = attributes();
      return now.size() < offset || !Objects.equals(now.fileKey(), identity);
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private boolean skipHeader() throws IOException {
    readAhead(HEADER_BYTES);
    if (ahead.remaining() < HEADER_BYTES) {
      return false;
    }
    // Each record has a checksum, so any that follow a damaged header can be taken.
    if (ahead.getInt() != FileTxnLog.TXNLOG_MAGIC && !mayBeDamaged) {
      throw new CommandFailure(
          path + " is damaged, or is no log of ZooKeeper's (--incomplete takes what is there)");
    }
    offset = HEADER_BYTES;
    ahead.position(HEADER_BYTES);
    return true;
  }

  private Optional<byte[]> take() {
    if (!isWholeRecordAt(ahead.position())) {
      return Optional.empty();
    }
    byte[] record = new byte[claimedLength()];
    ahead.get(ahead.position() + PREFIX_BYTES, record);
    offset += claimedBytes();
    ahead.position(ahead.position() + claimedBytes());
    return Optional.of(record);
  }

  /** For a record just read and not taken: from an unfinished one's end on, all is padding. */
  private boolean seemsDamaged() throws IOException {
    int end = Math.max(PREFIX_BYTES, claimedBytes() - 1);
    return claimedLength() < 0
        || claimedLength() > MAX_RECORD_BYTES
        || !isPadding(ahead, end)
        || hidesWholeRecord()
        // What is written later is read as it comes, so the long look is needed only once.
        || (!hasMetEnd && (isCutShort() || !isPaddingFrom(offset + Math.max(end, ahead.limit()))));
  }

  /** Whether the claimed length runs past the record's true end, or over a later record. */
  private boolean hidesWholeRecord() {
    Adler32 soFar = new Adler32();
    for (int at = PREFIX_BYTES; at < Math.min(claimedBytes(), ahead.limit()); at++) {
      if (ahead.get(at) == END_OF_RECORD
          && (soFar.getValue() == ahead.getLong(0) || isWholeRecordAt(at + 1))) {
        return true;
      }
      soFar.update(ahead.get(at));
    }
    return false;
  }

  private boolean isWholeRecordAt(int start) {
    int room = ahead.limit() - start - PREFIX_BYTES;
    int length = room > 0 ? ahead.getInt(start + Long.BYTES) : 0;
    if (length <= 0
        || length >= room
        || ahead.get(start + PREFIX_BYTES + length) != END_OF_RECORD) {
      return false;
    }
    Adler32 checksum = new Adler32();
    checksum.update(ahead.slice(start + PREFIX_BYTES, length));
    return checksum.getValue() == ahead.getLong(start);
  }

  /** A writer that stops in a record leaves padding behind it, and a copy that stops does not. */
  private boolean isCutShort() {
    return ahead.limit() < Math.max(PREFIX_BYTES, claimedBytes()) && !isPadding(ahead, 0);
  }

  private boolean isPaddingFrom(long position) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(READ_BYTES);
    for (long at = position; channel.read(bytes.clear(), at) > 0; at += bytes.limit()) {
      if (!isPadding(bytes.flip(), 0)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isPadding(ByteBuffer bytes, int from) {
    for (int index = from; index < bytes.limit(); index++) {
      if (bytes.get(index) != 0) {
        return false;
      }
    }
    return true;
  }

  /** What the next record takes in the file, or zero if it has no sound length. */
  private int claimedBytes() {
    int length = claimedLength();
    return length > 0 && length <= MAX_RECORD_BYTES ? PREFIX_BYTES + length + 1 : 0;
  }

  private int claimedLength() {
    return ahead.remaining() < PREFIX_BYTES ? 0 : ahead.getInt(ahead.position() + Long.BYTES);
  }

  private void readAhead(int bytes) throws IOException {
    ahead = ahead.capacity() == bytes ? ahead.clear() : ByteBuffer.allocate(bytes);
    int read = 0;
    while (ahead.hasRemaining() && read >= 0) {
      read = channel.read(ahead, offset + ahead.position());
    }
    ahead.flip();
  }

  private BasicFileAttributes attributes() throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class);
  }
}
