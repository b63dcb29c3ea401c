package io.signalbox.cli.warm;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** A disk in the heap, so that a warm-up leaves nothing behind, however its process ends. */
public final class ScratchDisk implements Disk {
  private static final int BLOCK_BYTES = 64 << 10;

  private final Map<String, File> files = new ConcurrentSkipListMap<>();

  public long usedBytes() {
    return files.values().stream().mapToLong(File::size).sum();
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public File open(String name) {
    return requireNonNull(files.get(name));
  }

  @Override
  public File create(String name) {
    File file = new Blocks();
    files.put(name, file);
    return file;
  }

  @Override
  public void rename(String from, String to) {
    files.put(to, requireNonNull(files.remove(from)));
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public void note(long number) {}

  @Override
  public long lastNote() {
    return 0;
  }

  @Override
  public void clearNote() {}

  @Override
  public long freeBytes() {
    return 1L << 40;
  }

  private static final class Blocks implements File {
    private final List<byte[]> blocks = new ArrayList<>();
    private long size;

    @Override
    public synchronized long size() {
      return size;
    }

    @Override
    public synchronized ByteBuffer read(long offset, int length) {
      ByteBuffer part = ByteBuffer.allocate(length);
      while (part.hasRemaining()) {
        long at = offset + part.position();
        part.put(blockAt(at), (int) (at % BLOCK_BYTES), fitting(part, at));
      }
      return part.flip();
    }

    @Override
    public synchronized void append(ByteBuffer... parts) {
      for (ByteBuffer part : parts) {
        for (ByteBuffer rest = part.duplicate(); rest.hasRemaining(); ) {
          int length = fitting(rest, size);
          rest.get(blockAt(size), (int) (size % BLOCK_BYTES), length);
          size += length;
        }
      }
    }

    private static int fitting(ByteBuffer part, long at) {
      return Math.min(part.remaining(), BLOCK_BYTES - (int) (at % BLOCK_BYTES));
    }

    private byte[] blockAt(long offset) {
      int index = (int) (offset / BLOCK_BYTES);
      if (index == blocks.size()) {
        blocks.add(new byte[BLOCK_BYTES]);
      }
      return blocks.get(index);
    }

    @Override
    public synchronized void truncate(long newSize) {
      size = newSize;
    }

    @Override
    public void rewind() {
      truncate(0);
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
