package io.signalbox.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.DiskException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A real directory, locked against other processes for as long as this is open. */
public final class FileDisk implements Disk, AutoCloseable {
  private static final String LOCK_NAME = "lock";

  private final Path directory;
  private final FileChannel lock;
  private final Set<FileChannel> channels = ConcurrentHashMap.newKeySet();

  private FileDisk(Path directory, FileChannel lock) {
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
          FileChannel lock = FileChannel.open(directory.resolve(LOCK_NAME), CREATE, WRITE);
          if (!tryLock(lock)) {
            lock.close();
            throw new DiskException(directory + " is in use by another store");
          }
          return new FileDisk(directory, lock);
        });
  }

  private static boolean tryLock(FileChannel lock) throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  private static void createDurably(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDurably(directory.getParent());
      Files.createDirectories(directory);
      syncNames(directory.getParent());
    }
  }

  private static Void syncNames(Path directory) throws IOException {
    try (FileChannel names = FileChannel.open(directory, READ)) {
      names.force(true);
      return null;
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
                .map(path -> path.getFileName().toString())
                .filter(name -> !name.equals(LOCK_NAME))
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public File open(String name) {
    Path path = directory.resolve(name);
    return attempt("open", path, () -> new OpenFile(path, FileChannel.open(path, READ, WRITE)));
  }

  @Override
  public File create(String name) {
    Path path = directory.resolve(name);
    return attempt(
        "create",
        path,
        () -> {
          Files.deleteIfExists(path);
          return new OpenFile(path, FileChannel.open(path, CREATE_NEW, READ, WRITE));
        });
  }

  @Override
  public void rename(String from, String to) {
    Path path = directory.resolve(from);
    attempt(
        "rename",
        path,
        () -> {
          Files.move(path, directory.resolve(to), StandardCopyOption.ATOMIC_MOVE);
          return syncNames(directory);
        });
  }

  @Override
  public void delete(String name) {
    Path path = directory.resolve(name);
    attempt("delete", path, () -> Files.deleteIfExists(path) ? syncNames(directory) : null);
  }

  /** Closes every file that is still open, and lets go of the directory. */
  @Override
  public void close() {
    attempt(
        "close",
        directory,
        () -> {
          for (FileChannel channel : channels) {
            channel.close();
          }
          lock.close();
          return null;
        });
  }

  private static <T> T attempt(String verb, Path path, Operation<T> operation) {
    try {
      return operation.run();
    } catch (IOException failure) {
      throw new DiskException("cannot " + verb + " " + path + ": " + failure, failure);
    }
  }

  private interface Operation<T> {
    T run() throws IOException;
  }

  private final class OpenFile implements File {
    private final Path path;
    private final FileChannel channel;
    private long size;

    OpenFile(Path path, FileChannel channel) throws IOException {
      this.path = path;
      this.channel = channel;
      this.size = channel.size();
      channel.position(size);
      channels.add(channel);
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public ByteBuffer read(long offset, int length) {
      return attempt(
          "read",
          path,
          () -> {
            ByteBuffer bytes = ByteBuffer.allocate(length);
            while (bytes.hasRemaining()) {
              if (channel.read(bytes, offset + bytes.position()) < 0) {
                throw new EOFException("it ends before byte " + (offset + length));
              }
            }
            return bytes.flip();
          });
    }

    @Override
    public void append(ByteBuffer... parts) {
      ByteBuffer[] unwritten = new ByteBuffer[parts.length];
      long bytes = 0;
      for (int i = 0; i < parts.length; i++) {
        unwritten[i] = parts[i].duplicate();
        bytes += parts[i].remaining();
      }
      long end = size + bytes;
      attempt(
          "write",
          path,
          () -> {
            while (size < end) {
              size += channel.write(unwritten);
            }
            return null;
          });
    }

    @Override
    public void truncate(long newSize) {
      attempt("truncate", path, () -> channel.truncate(newSize));
      size = newSize;
      sync();
    }

    @Override
    public void sync() {
      attempt(
          "sync",
          path,
          () -> {
            channel.force(false);
            return null;
          });
    }

    @Override
    public void close() {
      channels.remove(channel);
      attempt(
          "close",
          path,
          () -> {
            channel.close();
            return null;
          });
    }
  }
}
