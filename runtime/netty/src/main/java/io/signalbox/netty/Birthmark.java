package io.signalbox.netty;

import io.signalbox.runtime.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Mark} that can also tell a data directory from a copy of it. The directory has an empty
 * file that is named for the time of its own birth, which no tool that copies files can keep.
 */
public final class Birthmark implements Mark {
  private static final Logger LOG = LoggerFactory.getLogger(Birthmark.class);
  static final String PREFIX = "born-";

  private final Mark mark;

  /** The files that were born at another time than they say. */
  private final List<Path> copies = new ArrayList<>();

  public Birthmark(Mark mark, Path directory) {
    this.mark = mark;
    try (var files = Files.newDirectoryStream(directory, PREFIX + "[0-9]*")) {
      for (Path file : files) {
        if (file.equals(namedForItsBirth(file))) {
          // Each start has its own, which shows a copy that is written over the directory.
          Files.delete(file);
        } else {
          copies.add(file);
        }
      }
      Path newborn = directory.resolve(PREFIX);
      Files.deleteIfExists(newborn);
      Files.createFile(newborn, FileDisk.OWNER_ONLY);
      Files.move(newborn, namedForItsBirth(newborn), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      LOG.warn("A copy of {} may pass for the original: {}", directory, failure.toString());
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
    return !copies.isEmpty();
  }

  @Override
  public void adoptDisk() {
    while (!copies.isEmpty()) {
      try {
        Files.deleteIfExists(copies.removeLast());
      } catch (IOException failure) {
        LOG.warn("This disk may be taken for a copy again: {}", failure.toString());
      }
    }
  }

  private static Path namedForItsBirth(Path file) throws IOException {
    return file.resolveSibling(
        PREFIX + Files.readAttributes(file, BasicFileAttributes.class).creationTime().toMillis());
  }
}
