package io.signalbox.cli.transfer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.data.snapshot.Lineage;
import io.signalbox.server.recovery.TransferFailure;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Puts a new backup in the place of the very file that it was compared with, and of no other. In a
 * series it takes the newest one's place for restores, and so is compared with that.
 */
final class Replacement {
  private final BackupFolder folder;
  private final boolean isSeries;
  private final String name;
  private final Optional<String> tag;

  /** Newest first. */
  private final List<String> earlier;

  private String compared;

  Replacement(BackupAddress address, Instant now) throws IOException {
    folder = address.folder();
    isSeries = address.isSeries();
    earlier = isSeries ? address.series() : List.of(address.name());
    name = isSeries ? BackupAddress.nextName(earlier, now) : address.name();
    tag = isSeries ? Optional.empty() : folder.tagOf(name);
    compared = name;
  }

  String address() {
    return folder.addressOf(name);
  }

  /** Of the backup that would be replaced, if there is one to protect. */
  Optional<Lineage> readEarlier() throws IOException {
    for (String each : earlier) {
      try {
        compared = each;
        return Optional.of(
            folder.read(each, file -> BackupFile.read(file, it -> new Lineage(it.get()))));
      } catch (NoSuchFileException | TransferFailure noBackup) {
        compared = name;
      }
    }
    return Optional.empty();
  }

  void putInPlace(Path partial) throws IOException {
    if (!folder.replace(name, tag, partial)) {
      compared = name;
      throw refusal("another backup has replaced it meanwhile, and may be the later one");
    }
  }

  /** Call it once the new one is in place, which counts among those that are kept. */
  void deleteAllBut(int kept, TransferReport report) {
    for (String old : earlier.stream().skip(kept - 1L).toList().reversed()) {
      try {
        folder.delete(old);
        report.say("Deleted " + folder.addressOf(old));
      } catch (IOException failure) {
        throw new CommandFailure(
            "the backup is stored, but cannot delete " + folder.addressOf(old), failure);
      }
    }
  }

  CommandFailure objection(String why) {
    return refusal(
        why
            + (isSeries
                ? ". Name another folder, or add this backup with --force"
                : ". Name another file, or replace it with --force"));
  }

  CommandFailure refusal(String why) {
    return new CommandFailure(
        "%s %s: %s"
            .formatted(
                folder.addressOf(compared),
                isSeries ? "stays the newest" : "was left as it is",
                why));
  }
}
