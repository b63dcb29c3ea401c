package io.signalbox.netty;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.DiskException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A real directory, locked against other processes for as long as this is open. Its files bypass
 * the page cache: a store writes far more than it will ever read, and filling and freeing the cache
 * stalled its logs for longer than the disk did.
 */
public final class FileDisk implements Disk, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);

  /** The note is followed by its complement, so that junk is not taken for one. */
  private static final int NOTE_BYTES = 2 * Long.BYTES;

  /** A store's files hold every node's data, and the passwords of live sessions. */
  static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  /** A disk that stalls this long shows in the store's latency, and the operator should know. */
  private static final long SLOW_MILLIS = 200;

  private final Path directory;
  private final FileChannel lock;
  private final Set<DirectFile> files = ConcurrentHashMap.newKeySet();
  private final Queue<ByteBuffer> spareBuffers = new ConcurrentLinkedQueue<>();

  private final AtomicLong writtenBytes = new AtomicLong();
  private final boolean isDirect;

  /** It has a thread only while there is something to free. */
  private final SpaceReclaimer reclaimer =
      new SpaceReclaimer(
          new ThreadPoolExecutor(
              0,
              1,
              1,
              TimeUnit.MINUTES,
              new LinkedBlockingQueue<>(),
              Thread.ofPlatform().name("store-reclaim").daemon().factory()),
          writtenBytes::get,
          this::freeBytes);

  /** Finding it takes a descriptor, which asking it does not. */
  private final FileStore fileStore;

  private FileDisk(Path directory, FileChannel lock) throws IOException {
    this.fileStore = Files.getFileStore(directory);
    this.isDirect = DirectFile.BLOCK_BYTES % fileStore.getBlockSize() == 0;
    this.directory = directory;
    this.lock = lock;
  }

  /** Opens the directory, making it if need be. */
  public static FileDisk open(Path path) {
    Path directory = path.toAbsolutePath();
    return attempt(
        "open",
        directory,
        () -> {
          createDurably(directory);
          FileChannel lock = FileChannel.open(directory.resolve(LOCK_NAME), CREATE, READ, WRITE);
          if (!tryLock(lock)) {
            lock.close();
            throw new DiskException(directory + " is in use by another store");
          }
          return new FileDisk(directory, lock);
        });
  }

  static boolean tryLock(FileChannel lock) throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  private static void createDurably(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDurably(parent);
      Files.createDirectories(directory);
      syncNames(parent);
    }
  }

  private static void syncNames(Path directory) throws IOException {
    try (FileChannel names = FileChannel.open(directory, READ)) {
      names.force(true);
    }
  }

  @Override
  public List<String> list() {
    return attempt(
        "list",
        directory,
        () -> {
          try (Stream<Path> paths = Files.list(directory)) {
            return paths
                .filter(path -> !Files.isDirectory(path))
                .map(path -> path.getFileName().toString())
                .filter(name -> !name.equals(LOCK_NAME) && !name.startsWith(Birthmark.PREFIX))
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public void note(long number) {
    ByteBuffer note = ByteBuffer.allocate(NOTE_BYTES).putLong(number).putLong(~number).flip();
    perform("write the lock file of", directory, () -> lock.write(note, 0));
  }

  @Override
  public void clearNote() {
    note(0);
    perform("sync the lock file of", directory, () -> lock.force(false));
  }

  @Override
  public long lastNote() {
    ByteBuffer note = ByteBuffer.allocate(NOTE_BYTES);
    perform("read the lock file of", directory, () -> lock.read(note, 0));
    return note.getLong(0) == ~note.getLong(Long.BYTES) ? note.getLong(0) : 0;
  }

  @Override
  public long freeBytes() {
    return attempt("measure", directory, () -> fileStore.getUsableSpace());
  }

  @Override
  public File open(String name) {
    Path path = directory.resolve(name);
    return attempt("open", path, () -> openFile(path));
  }

  @Override
  public File create(String name) {
    Path path = directory.resolve(name);
    return attempt(
        "create",
        path,
        () -> {
          Files.deleteIfExists(path);
          return openFile(Files.createFile(path, OWNER_ONLY));
        });
  }

  @Override
  public void rename(String from, String to) {
    Path path = directory.resolve(from);
    Path target = directory.resolve(to);
    unlink(
        target,
        () ->
            perform(
                "rename",
                path,
                () -> {
                  Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
                  syncNames(directory);
                }));
    files.forEach(file -> file.onRenamed(path, target));
  }

  @Override
  public void exchange(String from, String to) {
    Path path = directory.resolve(from);
    if (attempt("rename", path, () -> NameExchange.exchange(path, directory.resolve(to)))) {
      perform("rename", path, () -> syncNames(directory));
    } else {
      rename(from, to);
    }
  }

  @Override
  public void delete(String name) {
    Path path = directory.resolve(name);
    unlink(
        path,
        () ->
            perform(
                "delete",
                path,
                () -> {
                  if (Files.deleteIfExists(path)) {
                    syncNames(directory);
                  }
                }));
  }

  /** Closes every file that is still open, and lets go of the directory. */
  @Override
  public void close() {
    perform(
        "close",
        directory,
        () -> {
          for (DirectFile file : files) {
            file.abandon();
          }
          lock.close();
        });
  }

  /**
   * Makes a change that takes a file's name. The file is kept open meanwhile, or the system would
   * free it at once. If one handle is all that is left of it, closing that frees it.
   */
  private void unlink(Path path, Runnable change) {
    List<DirectFile> handles = files.stream().filter(file -> file.isNamed(path)).toList();
    if (handles.isEmpty() && Files.isRegularFile(path, NOFOLLOW_LINKS) && Files.isWritable(path)) {
      try (DirectFile last = attempt("open", path, () -> openFile(path))) {
        change.run();
        last.onUnlinked(true);
      }
    } else {
      change.run();
      handles.forEach(file -> file.onUnlinked(handles.size() == 1));
    }
  }

  private DirectFile openFile(Path path) throws IOException {
    DirectFile file =
        new DirectFile(
            path, openChannel(path), spareBuffers, writtenBytes, reclaimer, files::remove);
    files.add(file);
    return file;
  }

  /** Where the file system cannot bypass its cache, the same whole blocks go through it. */
  private FileChannel openChannel(Path path) throws IOException {
    if (isDirect) {
      try {
        return FileChannel.open(path, READ, WRITE, directOption());
      } catch (IOException
          | UnsupportedOperationException
          | ReflectiveOperationException unsupported) {
        LOG.debug("Using the page cache for {}: {}", path, unsupported.toString());
      }
    }
    return FileChannel.open(path, READ, WRITE);
  }

  /** The option is no part of Java SE, so a runtime may lack it. */
  private static OpenOption directOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  /** Runs it, logs it if it is slow, and words its failure for the operator. */
  static <T extends @Nullable Object> T attempt(String verb, Path path, Operation<T> operation) {
    long startNanos = System.nanoTime();
    try {
      T result = operation.run();
      long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      if (millis >= SLOW_MILLIS) {
        LOG.warn("It took {} ms to {} {}", millis, verb, path);
      }
      return result;
    } catch (IOException failure) {
      throw new DiskException("cannot " + verb + " " + path + ": " + failure, failure);
    }
  }

  /** As {@link #attempt}, for what has no result. */
  static void perform(String verb, Path path, Action action) {
    attempt(
        verb,
        path,
        () -> {
          action.run();
          return null;
        });
  }

  interface Operation<T extends @Nullable Object> {
    T run() throws IOException;
  }

  interface Action {
    void run() throws IOException;
  }
}
