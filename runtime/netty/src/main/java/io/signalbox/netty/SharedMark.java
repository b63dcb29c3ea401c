package io.signalbox.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.signalbox.runtime.Mark;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Mark} in a locked and mapped file of Linux's shared memory. After its slots the file
 * says in which boot of the machine it was made, and for which data directory.
 */
public final class SharedMark implements Mark, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMark.class);

  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  private static final int BOOT_ID = SLOTS * Long.BYTES;
  private static final int BOOT_MILLIS = BOOT_ID + Long.BYTES;
  private static final int DATA_DIRECTORY = BOOT_MILLIS + Long.BYTES;
  private static final int MAX_PATH_BYTES = 4096;

  /** The newest stay though their data are gone, since an old copy may yet take their place. */
  static final int MARKS_KEPT = 64;

  /** A machine that seems to have booted later than it did may have been restored with memory. */
  private static final long MAX_CLOCK_STEP_MILLIS = 5000;

  private final FileChannel file;
  private final ByteBuffer page;

  private SharedMark(FileChannel file, ByteBuffer page) {
    this.file = file;
    this.page = page;
  }

  /** Where there is no safe place for it, this gives one that ends with the process. */
  public static Mark open(String name, Path dataDirectory) {
    long bootMillis = System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    try {
      return open(Path.of("/dev/shm"), name, dataDirectory, bootMillis);
    } catch (IOException unusable) {
      LOG.warn(
          "After a crash this node will wait for more of its peers, since it can keep no mark in"
              + " /dev/shm: {}",
          unusable.toString());
      return Mark.inHeap();
    }
  }

  static SharedMark open(Path memory, String name, Path dataDirectory, long bootMillis)
      throws IOException {
    String boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    long bootId = UUID.fromString(boot).getLeastSignificantBits();
    Path directory = ownDirectoryIn(memory);
    try (Stream<Path> marks = Files.list(directory)) {
      marks
          .filter(it -> !it.endsWith(name))
          .map(it -> Map.entry(it, -it.toFile().lastModified()))
          .sorted(Map.Entry.comparingByValue())
          .skip(MARKS_KEPT)
          .forEach(it -> deleteIfLeftOver(it.getKey()));
    }
    FileChannel file = FileChannel.open(directory.resolve(name), CREATE, READ, WRITE);
    try {
      if (!FileDisk.tryLock(file)) {
        throw new IOException("another process holds " + directory.resolve(name));
      }
      byte[] path = dataDirectory.toAbsolutePath().toString().getBytes(UTF_8);
      ByteBuffer contents = ByteBuffer.allocate(DATA_DIRECTORY + path.length);
      file.read(contents, 0);
      boolean isGood = contents.getLong(BOOT_ID) == bootId;
      if (isGood && bootMillis - contents.getLong(BOOT_MILLIS) > MAX_CLOCK_STEP_MILLIS) {
        LOG.warn(
            "Ignoring the last process's mark, since the clock has jumped, as after a restore");
        isGood = false;
      }
      if (!isGood) {
        contents.put(0, new byte[BOOT_ID]);
      }
      contents.position(BOOT_ID).putLong(bootId).putLong(bootMillis).put(path).flip();
      // If there is no room a write says so, where a store to the mapping would end the process.
      while (contents.hasRemaining()) {
        file.write(contents, contents.position());
      }
      file.truncate(contents.limit());
      return new SharedMark(file, file.map(FileChannel.MapMode.READ_WRITE, 0, BOOT_ID));
    } catch (IOException failure) {
      file.close();
      throw failure;
    }
  }

  @Override
  public long get(int slot) {
    return page.getLong(slot * Long.BYTES);
  }

  @Override
  public void set(int slot, long value) {
    page.putLong(slot * Long.BYTES, value);
    VarHandle.storeStoreFence();
  }

  /** Lets go of it, as the end of the process does. */
  @Override
  public void close() throws IOException {
    file.close();
  }

  private static Path ownDirectoryIn(Path memory) throws IOException {
    if (!Files.getFileStore(memory).type().equals("tmpfs")) {
      throw new IOException(memory + " is not in memory");
    }
    Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path directory = memory.resolve("signalbox-" + user);
    Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    if (!Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS).equals(user)
        || !Files.getPosixFilePermissions(directory, NOFOLLOW_LINKS).equals(OWNER_ONLY)) {
      throw new IOException(directory + " is not this user's alone");
    }
    return directory;
  }

  private static void deleteIfLeftOver(Path mark) {
    try (FileChannel file = FileChannel.open(mark, READ, WRITE)) {
      ByteBuffer path = ByteBuffer.allocate(MAX_PATH_BYTES);
      file.read(path, DATA_DIRECTORY);
      if (Files.notExists(Path.of(UTF_8.decode(path.flip()).toString()))
          && FileDisk.tryLock(file)) {
        Files.delete(mark);
      }
    } catch (IOException | IllegalArgumentException notAMark) {
      LOG.debug("Leaving {}: {}", mark, notAMark.toString());
    }
  }
}
