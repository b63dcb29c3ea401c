package io.signalbox.cli.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.signalbox.server.audit.AuditLines;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Keeps the changes and the orders of the audit files that have aged out, in two files of their
 * own. Anybody can make the log turn over, by refused requests or by sessions, but not these.
 */
final class KeptChanges {
  /** Its two, and the one that is being sifted. */
  static final int FILES = 3;

  /** Far more than is logged between two steps, and little enough to keep no event waiting. */
  private static final int CHARS_OF_A_STEP = 1 << 20;

  private final Path leaving;
  private final Path newer;
  private final Path older;
  private long siftedBytes;

  KeptChanges(Path log) {
    leaving = log.resolveSibling(log.getFileName() + ".leaving");
    newer = log.resolveSibling(log.getFileName() + ".changes");
    older = log.resolveSibling(log.getFileName() + ".changes.1");
  }

  void take(Path oldest, long maxFileBytes) throws IOException {
    while (Files.exists(leaving)) {
      sift(maxFileBytes);
    }
    Files.move(oldest, leaving);
    siftedBytes = 0;
  }

  /** Goes a step further through the file that it took last, and deletes it at its end. */
  void sift(long maxFileBytes) throws IOException {
    if (!Files.exists(leaving)) {
      return;
    }
    String text;
    try (InputStream in = Files.newInputStream(leaving)) {
      in.skipNBytes(Math.min(siftedBytes, Files.size(leaving)));
      // In this charset each byte is one character, and is written back as it was.
      text = new String(in.readNBytes(CHARS_OF_A_STEP), ISO_8859_1);
    }
    int end = text.lastIndexOf('\n') + 1;
    List<String> kept = text.substring(0, end).lines().filter(AuditLines::isChangeOrOrder).toList();
    if (!kept.isEmpty()) {
      if (Files.exists(newer) && Files.size(newer) >= maxFileBytes) {
        Files.move(newer, older, StandardCopyOption.REPLACE_EXISTING);
      }
      Files.write(newer, kept, ISO_8859_1, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      // So that no line is there twice, nor is kept again after a restart.
      try (var blanked = new RandomAccessFile(leaving.toFile(), "rw")) {
        blanked.seek(siftedBytes);
        blanked.write(" ".repeat(end - 1).getBytes(ISO_8859_1));
      }
    }
    siftedBytes += end > 0 ? end : text.length();
    if (text.length() < CHARS_OF_A_STEP) {
      Files.delete(leaving);
    }
  }
}
