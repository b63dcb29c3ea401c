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
import java.util.stream.IntStream;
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
    if (ahead.getInt() != FileTxnLog.TXNLOG_MAGIC) {
      throw new CommandFailure(path + " is damaged, or is no log of ZooKeeper's");
    }
    offset = HEADER_BYTES;
    ahead.position(HEADER_BYTES);
    return true;
  }

  private Optional<byte[]> take() {
    if (!hasEnd()) {
      return Optional.empty();
    }
    byte[] record = new byte[claimedLength()];
    ahead.get(ahead.position() + PREFIX_BYTES, record);
    Adler32 checksum = new Adler32();
    checksum.update(record);
    if (checksum.getValue() != ahead.getLong(ahead.position())) {
      return Optional.empty();
    }
    offset += claimedBytes();
    ahead.position(ahead.position() + claimedBytes());
    return Optional.of(record);
  }

  /** For a record that could not be taken: from an unfinished one's end on, all is padding. */
  private boolean seemsDamaged() {
    int end = ahead.position() + Math.max(PREFIX_BYTES, claimedBytes() - 1);
    return claimedLength() < 0
        || claimedLength() > MAX_RECORD_BYTES
        || IntStream.range(end, ahead.limit()).anyMatch(index -> ahead.get(index) != 0);
  }

  private boolean hasEnd() {
    int bytes = claimedBytes();
    return bytes > 0
        && bytes <= ahead.remaining()
        && ahead.get(ahead.position() + bytes - 1) == END_OF_RECORD;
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
