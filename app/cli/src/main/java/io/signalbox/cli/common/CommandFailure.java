package io.signalbox.cli.common;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;

/** A failure that the operator can put right. The message is all that they are shown. */
public final class CommandFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CommandFailure(String message) {
    super(message);
  }

  /** Says what could not be done, and why. */
  public CommandFailure(String attempt, IOException cause) {
    super(attempt + ": " + reason(cause), cause);
  }

  public CommandFailure(String attempt, UncheckedIOException failure) {
    this(attempt, requireNonNull(failure.getCause()));
  }

  public static String reason(IOException cause) {
    return switch (cause) {
      case NoSuchFileException _ -> "no such file";
      case AccessDeniedException _ -> "permission denied";
      case FileAlreadyExistsException _ -> "a file is in the way";
      default -> requireNonNullElse(cause.getMessage(), cause.toString());
    };
  }
}
