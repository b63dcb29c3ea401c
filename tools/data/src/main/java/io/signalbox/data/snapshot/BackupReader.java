package io.signalbox.data.snapshot;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.signalbox.contract.Key;
import io.signalbox.contract.Row;
import io.signalbox.data.item.Item;
import io.signalbox.data.item.ItemCounters;
import io.signalbox.data.item.ItemFormat;
import io.signalbox.protocol.Call;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.VersionSkips;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Reads what a {@link BackupWriter} wrote. It throws {@link TransferFailure} on coming to anything
 * else, so a backup is known to be whole only once it has been read to its end.
 */
public final class BackupReader implements Iterator<Item> {
  /** The largest node's data, with room for its path and its ACL. */
  private static final int MAX_BLOCK_BYTES = 2 * Call.MAX_FRAME_BYTES;

  private final DataInputStream in;
  private final CRC32C checksum = new CRC32C();
  private final long zxid;
  private final Optional<BackupNote> note;
  private final NameOffsets nameOffsets;
  private long offset = BackupWriter.FORMAT.length();
  private final boolean hasWatchRows;
  private int emptyBlocksLeft;
  private ByteBuffer next;

  public BackupReader(InputStream stream) {
    in = new DataInputStream(new BufferedInputStream(stream, BackupWriter.BUFFER_BYTES));
    try {
      String format = new String(in.readNBytes((int) offset), US_ASCII);
      hasWatchRows = format.equals(BackupWriter.FORMAT_WITH_WATCHES);
      emptyBlocksLeft = hasWatchRows ? 2 : 1;
      if (!hasWatchRows && !format.equals(BackupWriter.FORMAT)) {
        throw new TransferFailure(
            "the file is damaged, or is no backup that this version can read");
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    ByteBuffer header = readBlock();
    require(header.remaining() == Long.BYTES);
    zxid = header.getLong();
    next = readBlock();
    ByteBuffer rest = next.duplicate();
    if (rest.hasRemaining()) {
      decode(rest);
    }
    note =
        rest.remaining() < BackupNote.BYTES
            ? Optional.empty()
            : Optional.of(BackupNote.decode(rest));
    nameOffsets = note.map(it -> it.timeline().nameOffsets()).orElse(NameOffsets.NONE);
  }

  /** Absent from a backup of 0.3 or before. */
  public Optional<BackupNote> note() {
    return note;
  }

  /** What its cluster had skipped after losses. Its nodes come as they were stored, without it. */
  public VersionSkips versionSkips() {
    return note.map(it -> it.timeline().versionSkips()).orElse(VersionSkips.NONE);
  }

  /** The version that the backup shows. */
  public long zxid() {
    return zxid;
  }

  @Override
  public boolean hasNext() {
    return next.hasRemaining();
  }

  @Override
  public Item next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    Item item = decode(next);
    next = readBlock();
    while (!hasNext() && emptyBlocksLeft > 0) {
      var _ = readBlock();
    }
    return ItemCounters.removeOffset(item, nameOffsets);
  }

  /** Whether it has all the watches of its sessions, and their events. */
  public boolean hasWatchRows() {
    return hasWatchRows;
  }

  /** Passes over the items, of which none may have been taken, and gives those rows. */
  public Iterator<Row> watchRows() {
    while (hasNext()) {
      next = readBlock();
    }
    return new Iterator<>() {
      private ByteBuffer block = next;

      @Override
      public boolean hasNext() {
        if (!block.hasRemaining() && emptyBlocksLeft > 0) {
          block = readBlock();
        }
        return block.hasRemaining();
      }

      @Override
      public Row next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return new Row(new Key(bytes(block)), bytes(block));
      }
    };
  }

  private byte[] bytes(ByteBuffer block) {
    int length = block.remaining() < Integer.BYTES ? -1 : block.getInt();
    require(length >= 0 && length <= block.remaining());
    byte[] bytes = new byte[length];
    block.get(bytes);
    return bytes;
  }

  private Item decode(ByteBuffer block) {
    try {
      return ItemFormat.decode(block);
    } catch (BufferUnderflowException _) {
      throw damage();
    }
  }

  private ByteBuffer readBlock() {
    try {
      int length = in.readInt();
      require(length >= 0 && length <= MAX_BLOCK_BYTES);
      byte[] block = new byte[length];
      in.readFully(block);
      checksum.update(block);
      emptyBlocksLeft -= length == 0 ? 1 : 0;
      require(in.readInt() == (int) checksum.getValue() && (emptyBlocksLeft > 0 || in.read() < 0));
      offset += 2 * Integer.BYTES + length;
      return ByteBuffer.wrap(block);
    } catch (EOFException _) {
      throw new TransferFailure("the backup is damaged: it is cut short after byte " + offset);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void require(boolean sound) {
    if (!sound) {
      throw damage();
    }
  }

  private TransferFailure damage() {
    return new TransferFailure("the backup is damaged after byte " + offset);
  }
}
