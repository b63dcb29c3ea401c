package io.signalbox.cli.common;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * Files and folders that are to go with their process, however that ends. Each has a hidden file
 * beside it, which the process keeps locked. Whoever makes a draft deletes those of the same
 * account in that folder whose lock nobody holds. Only its owner can read a draft.
 */
public final class Drafts {
  private static final String LOCK = ".signalbox-draft";

  private Drafts() {}

  public static Path newFile(Path folder, String prefix) throws IOException {
    return hold(Files.createTempFile(folder, prefix, ".partial"));
  }

  public static Path newFolder(Path parent, String prefix) throws IOException {
    return hold(Files.createTempDirectory(parent, prefix));
  }

  private static Path hold(Path draft) throws IOException {
    deleteAbandoned(draft.toAbsolutePath().resolveSibling("."), Files.getOwner(draft));
    Path lock = lockOf(draft);
    // It gets its name only once it is locked.
    Path unnamed = Files.createTempFile(lock.toAbsolutePath().resolveSibling("."), ".", null);
    FileChannel channel = FileChannel.open(unnamed, WRITE);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> release(draft, channel)));
    try {
      var _ = channel.lock();
      Files.move(unnamed, lock);
    } catch (IOException _) {
      // Without locks, nobody can tell that the draft is abandoned.
      Files.deleteIfExists(unnamed);
    }
    return draft;
  }

  private static Path lockOf(Path draft) {
    return draft.resolveSibling("." + draft.getFileName() + LOCK);
  }

  /** One at a time, since a draft may lie in another. */
  private static synchronized void release(Path draft, FileChannel lock) {
    try (lock) {
      delete(draft);
    } catch (IOException | UncheckedIOException _) {
      // The next command tries again.
    }
  }

  private static void deleteAbandoned(Path folder, UserPrincipal owner) {
    try (DirectoryStream<Path> locks = Files.newDirectoryStream(folder, ".???*" + LOCK)) {
      locks.forEach(it -> deleteIfAbandoned(it, owner));
    } catch (IOException | DirectoryIteratorException _) {
      // A folder that cannot be listed may still be written.
    }
  }

  private static void deleteIfAbandoned(Path lock, UserPrincipal owner) {
    String name = String.valueOf(lock.getFileName());
    Path draft = lock.resolveSibling(name.substring(1, name.length() - LOCK.length()));
    try {
      if (Files.getOwner(lock, NOFOLLOW_LINKS).equals(owner)) {
        try (FileChannel channel = FileChannel.open(lock, WRITE, NOFOLLOW_LINKS)) {
          if (channel.tryLock() != null) {
            delete(draft);
          }
        }
      }
    } catch (IOException | UncheckedIOException | OverlappingFileLockException _) {
      // It is in use, or another command is deleting it.
    }
  }

  private static void delete(Path draft) throws IOException {
    if (Files.exists(draft, NOFOLLOW_LINKS)) {
      try (Stream<Path> all = Files.walk(draft)) {
        for (Path each : all.sorted(Comparator.reverseOrder()).toList()) {
          Files.deleteIfExists(each);
        }
      }
    }
    Files.deleteIfExists(lockOf(draft));
  }
}
