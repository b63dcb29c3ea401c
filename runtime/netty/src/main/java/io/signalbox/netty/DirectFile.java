package io.signalbox.netty;

import static io.signalbox.netty.FileDisk.attempt;

import io.signalbox.runtime.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A file that is read and written only in whole blocks, so that it can bypass the page cache.
 *
 * <p>An append merely keeps its buffers. The next sync writes them, from the start of the block in
 * which the file ended and padded to the end of another, so whoever appends never waits for a disk.
 * The padding is cut off when the file is closed or truncated.
 */
final class DirectFile implements Disk.File {
  static final int BLOCK_BYTES = 4096;
  private static final byte[] PADDING = new byte[BLOCK_BYTES];

  /** The size of one system call, and so of the buffers that they need. */
  private static final int TRANSFER_BYTES = 512 << 10;

  /** Past this an append writes what has been kept, though it does not sync it. */
  private static final int MAX_KEPT_BYTES = 16 << 20;

  /**
   * Freeing 64 MB at once held up every sync on the disk for 16 ms, while the file system discarded
   * the blocks. So a file that is gone shrinks by steps, with room for syncs between them, though
   * always twice as fast as the disk is being written.
   */
  private static final int FREED_BYTES = 1 << 20;

  private static final Duration FREEING_PAUSE = Duration.ofMillis(5);

  private volatile Path path;
  private final FileChannel channel;
  private final Queue<ByteBuffer> spareBuffers;
  private final AtomicLong diskWrittenBytes;
  private final Consumer<DirectFile> onClose;

  /** Its own lock, which is never held while waiting for the disk. */
  private final List<ByteBuffer> kept = new ArrayList<>();

  private volatile boolean unlinked;
  private volatile boolean freesOnClose;
  private volatile long size;
  private volatile long writtenSize;

  // These are guarded by this file's lock.
  private @Nullable ByteBuffer lastBlock;
  private ByteBuffer readAhead = ByteBuffer.allocate(0);
  private long readAheadOffset;

  DirectFile(
      Path path,
      FileChannel channel,
      Queue<ByteBuffer> spareBuffers,
      AtomicLong diskWrittenBytes,
      Consumer<DirectFile> onClose)
      throws IOException {
    this.path = path;
    this.channel = channel;
    this.spareBuffers = spareBuffers;
    this.diskWrittenBytes = diskWrittenBytes;
    this.onClose = onClose;
    this.size = channel.size();
    this.writtenSize = size;
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public synchronized ByteBuffer read(long offset, int length) {
    if (offset + length > writtenSize) {
      write();
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      long at = offset + bytes.position();
      if (at < readAheadOffset || at >= readAheadOffset + readAhead.limit()) {
        withBuffer("read", buffer -> readAhead(at, buffer));
      }
      int start = (int) (at - readAheadOffset);
      bytes.put(readAhead.array(), start, Math.min(bytes.remaining(), readAhead.limit() - start));
    }
    return bytes.flip();
  }

  @Override
  public void append(ByteBuffer... parts) {
    synchronized (kept) {
      for (ByteBuffer part : parts) {
        kept.add(part.duplicate());
        size += part.remaining();
      }
    }
    if (size - writtenSize > MAX_KEPT_BYTES) {
      write();
    }
  }

  @Override
  public synchronized void truncate(long newSize) {
    write();
    attempt("truncate", path, () -> channel.truncate(newSize));
    size = newSize;
    writtenSize = newSize;
    lastBlock = null;
    readAhead = ByteBuffer.allocate(0);
    sync();
  }

  @Override
  public synchronized void rewind() {
    write();
    size = 0;
    writtenSize = 0;
    lastBlock = null;
    readAhead = ByteBuffer.allocate(0);
  }

  @Override
  public void sync() {
    write();
    FileDisk.perform("sync", path, () -> channel.force(false));
  }

  @Override
  public synchronized void close() {
    if (!channel.isOpen()) {
      return;
    }
    write();
    onClose.accept(this);
    if (freesOnClose) {
      free();
    }

    FileDisk.perform(
        "close",
        path,
        () -> {
          if (lastBlock != null) {
            channel.truncate(size);
          }
          channel.close();
        });
  }

  boolean isNamed(Path name) {
    return !unlinked && path.equals(name);
  }

  void onRenamed(Path from, Path to) {
    if (isNamed(from)) {
      path = to;
    }
  }

  void onUnlinked(boolean isLastHandle) {
    unlinked = true;
    freesOnClose = isLastHandle;
  }

  /** Closes it as the end of the process would. */
  void abandon() throws IOException {
    channel.close();
  }

  private void free() {
    long writtenBefore = diskWrittenBytes.get();
    for (long freed = FREED_BYTES; size > FREED_BYTES; freed += FREED_BYTES) {
      long smaller = size - FREED_BYTES;
      size = smaller;
      attempt("free", path, () -> channel.truncate(smaller));
      if (freed > 2 * (diskWrittenBytes.get() - writtenBefore)) {
        LockSupport.parkNanos(FREEING_PAUSE.toNanos());
      }
    }
  }

  private synchronized void write() {
    List<ByteBuffer> parts;
    synchronized (kept) {
      parts = List.copyOf(kept);
      kept.clear();
    }
    if (!parts.isEmpty()) {
      withBuffer("write", buffer -> write(parts, buffer));
    }
  }

  private void write(List<ByteBuffer> parts, ByteBuffer buffer) throws IOException {
    long offset = blockStart(writtenSize);
    buffer.put(lastBlock != null ? lastBlock : read(offset, (int) (writtenSize - offset)));
    for (ByteBuffer part : parts) {
      while (part.hasRemaining()) {
        int length = Math.min(part.remaining(), buffer.remaining());
        buffer.put(part.slice(part.position(), length));
        part.position(part.position() + length);
        if (!buffer.hasRemaining()) {
          writeFully(buffer.flip(), offset);
          offset += buffer.clear().capacity();
        }
      }
    }
    int end = buffer.position();
    int lastStart = (int) blockStart(end);
    lastBlock = lastBlock != null ? lastBlock.clear() : ByteBuffer.allocate(BLOCK_BYTES);
    lastBlock.put(0, buffer, lastStart, end - lastStart).limit(end - lastStart);
    writeFully(buffer.put(PADDING, 0, Math.floorMod(-end, BLOCK_BYTES)).flip(), offset);
    diskWrittenBytes.addAndGet(offset + end - writtenSize);
    writtenSize = offset + end;
  }

  private void writeFully(ByteBuffer buffer, long offset) throws IOException {
    try {
      writeFully(channel, buffer, offset);
    } catch (IOException failure) {
      // A direct write that hits a limit in mid-block fails only as an "invalid argument". An
      // ordinary one either works or says what is wrong.
      try (FileChannel cached = FileChannel.open(path, StandardOpenOption.WRITE)) {
        writeFully(cached, buffer, offset);
      }
    }
  }

  private static void writeFully(FileChannel target, ByteBuffer buffer, long offset)
      throws IOException {
    while (buffer.hasRemaining()) {
      target.write(buffer, offset + buffer.position());
    }
  }

  private void readAhead(long at, ByteBuffer buffer) throws IOException {
    long offset = blockStart(at);
    int length = (int) Math.min(channel.read(buffer, offset), writtenSize - offset);
    if (offset + length <= at) {
      throw new EOFException("it ends before byte " + at);
    }
    readAhead = readAhead.capacity() < length ? ByteBuffer.allocate(length) : readAhead;
    readAhead.limit(length).put(0, buffer, 0, length);
    readAheadOffset = offset;
  }

  private void withBuffer(String verb, Transfer transfer) {
    ByteBuffer spare = spareBuffers.poll();
    ByteBuffer buffer =
        spare != null
            ? spare
            : ByteBuffer.allocateDirect(TRANSFER_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    FileDisk.perform(verb, path, () -> transfer.run(buffer.clear()));
    spareBuffers.add(buffer);
  }

  private static long blockStart(long offset) {
    return offset - offset % BLOCK_BYTES;
  }

  private interface Transfer {
    void run(ByteBuffer buffer) throws IOException;
  }
}
