package io.signalbox.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.signalbox.runtime.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Mark} that can also tell a data directory from a copy of it. The directory has a file
 * that holds the time of its own birth, which no tool that copies files can keep.
 */
public final class Birthmark implements Mark {
  private static final Logger LOG = LoggerFactory.getLogger(Birthmark.class);
  static final String PREFIX = "born";

  private final Mark mark;
  private final Path file;
  private volatile boolean isCopy;

  public Birthmark(Mark mark, Path directory) {
    this.mark = mark;
    this.file = directory.resolve(PREFIX);
    try {
      // It is never synced, so a loss of power may leave it empty.
      String said = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
      isCopy = said.matches("[0-9]+\n") && !said.equals(birthOf(file).toMillis() + "\n");
    } catch (IOException failure) {
      LOG.warn("A copy of {} may pass for the original: {}", directory, failure.toString());
    }
    renew();
  }

  /** Any thread may call it. A tool that puts a copy back leaves an unchanged file as it is. */
  public void renew() {
    if (isCopy) {
      return;
    }
    Path newborn = file.resolveSibling(PREFIX + ".new");
    try {
      Files.deleteIfExists(newborn);
      FileTime birth = birthOf(Files.createFile(newborn, FileDisk.OWNER_ONLY));
      Files.writeString(newborn, birth.toMillis() + "\n");
      // This stands in for the birth, where a file system keeps none.
      Files.setLastModifiedTime(newborn, birth);
      Files.move(newborn, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      LOG.debug("Cannot renew {}: {}", file, failure.toString());
    }
  }

  @Override
  public long get(int slot) {
    return mark.get(slot);
  }

  @Override
  public void set(int slot, long value) {
    mark.set(slot, value);
  }

  @Override
  public boolean isDiskACopy() {
    return isCopy;
  }

  @Override
  public void adoptDisk() {
    if (isCopy) {
      try {
        Files.deleteIfExists(file);
      } catch (IOException failure) {
        LOG.warn("This disk may be taken for a copy again: {}", failure.toString());
      }
      isCopy = false;
    }
  }

  private static FileTime birthOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).creationTime();
  }
}
