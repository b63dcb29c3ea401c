package io.signalbox.fakes;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.DiskException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * A disk in memory that keeps no more than {@link Disk} promises. It outlives the simulated
 * processes that use it, and its calls take no time unless it is {@linkplain #setSyncTime made
 * slow}.
 */
public final class SimulatedDisk implements Disk {
  /** Small, so that even small writes are torn. */
  private static final int SECTOR_BYTES = 32;

  private static final int MAX_PADDING_BYTES = 128;

  private final RandomGenerator random;
  private final TreeMap<String, Contents> files = new TreeMap<>();
  private long capacityBytes = Long.MAX_VALUE;
  private long changesBeforeFailure = Long.MAX_VALUE;
  private long readBytes;
  private long note;
  private long earlierNote;
  private Runnable onSync = () -> {};
  private Runnable awaitDurability = () -> {};
  private Consumer<Contents> awaitFile = _ -> {};

  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  /**
   * Of the bytes that were never synced, keeps some, loses some and scrambles some. A file that was
   * being written may also gain padding.
   *
   * @return how many bytes the files that remain have lost from their ends
   */
  public long losePower() {
    files.values().removeIf(contents -> !contents.named && random.nextBoolean());
    changesBeforeFailure = Long.MAX_VALUE;
    note = earlierNote;
    long lostBytes = 0;
    for (Contents contents : files.values()) {
      lostBytes += contents.losePower();
    }
    return lostBytes;
  }

  /** The disk as it is now, to bring back later as an old one. */
  public SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk(random);
    files.forEach((name, contents) -> copy.files.put(name, copy.new Contents(contents)));
    copy.note = note;
    return copy;
  }

  /** Flips one bit, chosen at random, of what has been written to a file. */
  public void flipBit(String name) {
    flipBit(name, random.nextInt(writtenBytes(name)));
  }

  /** A file's size, without the junk that a power failure shows after a {@link File#rewind}. */
  public int writtenBytes(String name) {
    return contents(name).size - contents(name).junkBytes;
  }

  public void flipBit(String name, int offset) {
    contents(name).bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }

  /**
   * Has a file that was written over an old one show that one again, in some sectors or in all, as
   * a disk does that has lost writes after it confirmed them. Tells whether anything has changed.
   */
  public boolean loseSyncedWrites(String name) {
    Contents contents = contents(name);
    byte[] written = contents.bytes.clone();
    int oneIn = 1 << random.nextInt(4);
    for (int start = 0; start < contents.size; start += SECTOR_BYTES) {
      if (random.nextInt(oneIn) == 0) {
        contents.revert(start, Math.min(contents.size, start + SECTOR_BYTES));
      }
    }
    return !Arrays.equals(written, contents.bytes);
  }

  /** A write past this total is cut short, and fails. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Lets this many more changes through, and then fails every one until {@link #losePower}. That
   * stops a process in the middle of a task, which killing it cannot.
   */
  public void failAfterChanges(long changes) {
    changesBeforeFailure = changes;
  }

  /** Runs inside each sync, where a test can let time pass. */
  public void onSync(Runnable action) {
    onSync = action;
  }

  /**
   * Makes each sync, truncation, renaming and deletion {@linkplain Simulation#block block} its
   * caller for so long. The change itself is durable from the start of that time.
   */
  public void setSyncTime(Simulation simulation, Duration time) {
    awaitDurability = () -> simulation.block(time);
  }

  /**
   * For so long, each sync, renaming or deletion of a file with such a name blocks its caller until
   * that time is over. The other files go on.
   */
  public void hang(Simulation simulation, String namePattern, Duration time) {
    long endNanos = simulation.nowNanos() + time.toNanos();
    Predicate<String> hangs = Pattern.compile(namePattern).asMatchPredicate();
    awaitFile =
        file -> {
          long leftNanos = endNanos - simulation.taskNanos();
          if (leftNanos > 0
              && files.entrySet().stream()
                  .anyMatch(it -> it.getValue() == file && hangs.test(it.getKey()))) {
            simulation.block(Duration.ofNanos(leftNanos));
          }
        };
  }

  /** Whether there is such a file, and it has been appended to since it was last closed. */
  public boolean isBeingWritten(String name) {
    return files.get(name) instanceof Contents contents && contents.beingWritten;
  }

  /** Of all its files, ever. */
  public long readBytes() {
    return readBytes;
  }

  public long usedBytes() {
    return files.values().stream().mapToLong(contents -> contents.size).sum();
  }

  @Override
  public void note(long number) {
    earlierNote = note;
    note = number;
  }

  @Override
  public void clearNote() {
    earlierNote = 0;
    note = 0;
  }

  @Override
  public long lastNote() {
    return note;
  }

  @Override
  public long freeBytes() {
    return capacityBytes - usedBytes();
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public File open(String name) {
    return contents(name);
  }

  @Override
  public File create(String name) {
    change();
    Contents contents = new Contents();
    files.put(name, contents);
    return contents;
  }

  @Override
  public void rename(String from, String to) {
    change();
    awaitDurability.run();
    Contents contents = contents(from);
    awaitFile.accept(contents);
    contents.named = true;
    files.remove(from);
    files.put(to, contents);
  }

  @Override
  public void exchange(String from, String to) {
    Contents replaced = files.get(to);
    rename(from, to);
    if (replaced != null) {
      files.put(from, replaced);
    }
  }

  @Override
  public void delete(String name) {
    change();
    awaitDurability.run();
    Optional.ofNullable(files.get(name)).ifPresent(awaitFile);
    files.remove(name);
  }

  private Contents contents(String name) {
    Contents contents = files.get(name);
    if (contents == null) {
      throw new DiskException("there is no file " + name);
    }
    return contents;
  }

  private void change() {
    if (changesBeforeFailure-- <= 0) {
      throw new DiskException("the disk has lost power");
    }
  }

  private final class Contents implements File {
    private byte[] bytes = new byte[0];
    private int size;
    private int syncedSize;
    private int rewoundSize;

    /** What the file held when it was rewound. A write that is lost leaves that in its place. */
    private byte[] before = new byte[0];

    private int junkBytes;
    private boolean named;
    private boolean beingWritten;

    Contents() {}

    Contents(Contents original) {
      bytes = Arrays.copyOf(original.bytes, original.size);
      size = original.size;
      syncedSize = original.size;
      junkBytes = original.junkBytes;
      named = true;
    }

    int losePower() {
      int lostBytes = size - random.nextInt(syncedSize, size + 1);
      size -= lostBytes;
      revert(size, size + lostBytes);
      boolean scrambled = random.nextBoolean();
      for (int start = syncedSize; scrambled && start < size; start += SECTOR_BYTES) {
        if (random.nextInt(4) == 0) {
          byte junk = (byte) (random.nextBoolean() ? 0 : random.nextInt());
          Arrays.fill(bytes, start, Math.min(size, start + SECTOR_BYTES), junk);
          if (junk == 0) {
            revert(start, Math.min(size, start + SECTOR_BYTES));
          }
        }
      }
      if (beingWritten && random.nextBoolean()) {
        int paddedSize = size + random.nextInt(MAX_PADDING_BYTES);
        bytes = Arrays.copyOf(bytes, Math.max(rewoundSize, paddedSize));
        Arrays.fill(bytes, size, paddedSize, (byte) 0);
        size = paddedSize;
      }
      int uncovered = Math.max(0, Math.min(rewoundSize, bytes.length) - size);
      junkBytes += uncovered;
      size += uncovered;
      rewoundSize = 0;
      before = new byte[0];
      beingWritten = false;
      syncedSize = size;
      return lostBytes;
    }

    private void revert(int from, int to) {
      if (from < Math.min(to, before.length)) {
        System.arraycopy(before, from, bytes, from, Math.min(to, before.length) - from);
      }
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public ByteBuffer read(long offset, int length) {
      if (offset + length > size) {
        throw new DiskException("a file ends before byte " + (offset + length));
      }
      readBytes += length;
      return ByteBuffer.wrap(Arrays.copyOfRange(bytes, (int) offset, (int) offset + length));
    }

    @Override
    public void append(ByteBuffer... parts) {
      change();
      beingWritten = true;
      for (ByteBuffer part : parts) {
        // Adding up the files at every write took most of a long simulation's time.
        long room = capacityBytes == Long.MAX_VALUE ? capacityBytes : freeBytes();
        int length = Math.clamp(room, 0, part.remaining());
        if (size + length > bytes.length) {
          bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * bytes.length));
        }
        part.get(part.position(), bytes, size, length);
        size += length;
        if (length < part.remaining()) {
          throw new DiskException("cannot write: No space left on device");
        }
      }
    }

    @Override
    public void truncate(long newSize) {
      change();
      awaitDurability.run();
      beingWritten = false;
      size = (int) newSize;
      junkBytes = 0;
      rewoundSize = 0;
      before = new byte[0];
      syncedSize = size;
    }

    @Override
    public void rewind() {
      rewoundSize = size;
      before = Arrays.copyOf(bytes, size);
      junkBytes = 0;
      size = 0;
      syncedSize = 0;
    }

    @Override
    public void sync() {
      change();
      onSync.run();
      awaitFile.accept(this);
      awaitDurability.run();
      syncedSize = size;
    }

    @Override
    public void close() {
      beingWritten = false;
    }
  }
}
