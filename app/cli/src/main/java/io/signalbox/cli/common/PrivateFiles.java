package io.signalbox.cli.common;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Writes files that may hold a secret. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Replaces the file whole, by one that only its owner has ever been able to read. */
  public static void write(Path file, String text) throws IOException {
    Path draft = Files.createTempFile(file.getParent(), ".", null);
    Files.writeString(draft, text);
    putInPlace(draft, file);
  }

  /** Renames a file or a folder so that a power cut leaves the old one or all of the new one. */
  public static void putInPlace(Path draft, Path place) throws IOException {
    sync(draft);
    Files.move(draft, place, StandardCopyOption.ATOMIC_MOVE);
    sync(place.toAbsolutePath().resolveSibling("."));
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
