package io.signalbox.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file that a person has written. */
public final class TypedFile {
  private TypedFile() {}

  /** Bytes that are not UTF-8 become U+FFFD, so that they do no harm in a comment. */
  public static String read(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8);
    } catch (IOException failure) {
      throw new CommandFailure("cannot read " + file, failure);
    }
  }

  public static CommandFailure mistake(Path file, int line, String cause) {
    return new CommandFailure("%s, line %d: %s".formatted(file, line, cause));
  }
}
