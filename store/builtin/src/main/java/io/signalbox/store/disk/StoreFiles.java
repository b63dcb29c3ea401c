package io.signalbox.store.disk;

import io.signalbox.runtime.Disk;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Tells a node's own files from whatever else a volume, a tool or an operator has put in its
 * directory. Those are never opened or deleted, and are no sign that a store has been there.
 */
public final class StoreFiles {
  private static final Pattern NAME =
      Pattern.compile(
          "(identity|may-grow|committed|checkpoint(?=\\.)|partition-\\d+|[a-z-]+\\.log\\.\\d{12})(%s)?"
              .formatted(Pattern.quote(BlockFile.TEMP_SUFFIX)));

  private StoreFiles() {}

  public static List<String> on(Disk disk) {
    return disk.list().stream().filter(NAME.asMatchPredicate()).toList();
  }
}
