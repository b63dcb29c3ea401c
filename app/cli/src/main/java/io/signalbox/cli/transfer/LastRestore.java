package io.signalbox.cli.transfer;

import io.signalbox.cli.common.PrivateFiles;
import io.signalbox.server.schema.Ancestry;
import io.signalbox.server.transfer.Leap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The note that a restore leaves for the next one of the same tree. There are too few sequential
 * names for a ceiling such as zxids have, so only this can tell how far another backup's counters
 * were raised. One copy lies beside the backup, for any machine that restores from there. The other
 * lies with the account, for a backup from anywhere (journal/a-tree-has-a-name.md).
 *
 * @param namesSkipped as in the {@link Ancestry} of the tree that it made
 */
public record LastRestore(Instant date, long backupZxid, long aboveZxid, long namesSkipped) {
  static final String FILE = ".signalbox-last-restore";

  /** Where this account keeps its notes, one for each tree. */
  public static Path accountsFolder() {
    Path state = Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", ""));
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    return (state.isAbsolute() ? state : Path.of(home, ".local", "state"))
        .resolve("signalbox", "restores");
  }

  /** The later of the two. */
  static Optional<LastRestore> of(Ancestry ancestry, Path directory, Path account) {
    return files(ancestry, directory, account).stream()
        .flatMap(file -> read(file).stream())
        .max(Comparator.comparing(LastRestore::date));
  }

  void leaveFor(Ancestry ancestry, Path directory, Path account) {
    files(ancestry, directory, account).forEach(this::write);
  }

  /** For a promotion, which has no directory. */
  public void leaveFor(Ancestry ancestry, Path account) {
    write(fileOf(ancestry, account));
  }

  private static List<Path> files(Ancestry ancestry, Path directory, Path account) {
    return List.of(directory.resolve(FILE), fileOf(ancestry, account));
  }

  private static Path fileOf(Ancestry ancestry, Path account) {
    return account.resolve("%016x".formatted(ancestry.tree()));
  }

  private static Optional<LastRestore> read(Path file) {
    try {
      List<String> lines = Files.readAllLines(file);
      return Optional.of(
          new LastRestore(
              Instant.parse(lines.get(0)),
              Long.decode(lines.get(1)),
              Long.decode(lines.get(2)),
              Long.parseLong(lines.get(3))));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException
        | DateTimeException
        | NumberFormatException
        | IndexOutOfBoundsException _) {
      Report.warn(
          "cannot read %s, so sequential names may lie below those of the last restore"
              .formatted(file));
      return Optional.empty();
    }
  }

  /** The leap that a backup needs after this restore, given what it would need by itself. */
  Leap clearedBy(Leap alone, long zxid, Ancestry ancestry, Instant now) {
    Leap served = Leap.over(aboveZxid, Duration.between(date, now).abs());
    long ahead = namesSkipped - ancestry.namesSkipped();
    long margin = alone.counterMargin();
    if (zxid == backupZxid) {
      long slack = Leap.over(0, Duration.ZERO).counterMargin();
      margin = Math.max(margin, ahead + served.counterMargin() - slack);
    } else if (ahead != 0) {
      // All of them: what the backup's tree skipped may only have made up for what it had lost.
      margin += namesSkipped;
    }
    return new Leap(Math.max(alone.aboveZxid(), served.aboveZxid()), margin);
  }

  private void write(Path file) {
    try {
      Files.createDirectories(file.resolveSibling("."));
      PrivateFiles.write(
          file, "%s\n0x%x\n0x%x\n%s\n".formatted(date, backupZxid, aboveZxid, namesSkipped));
    } catch (IOException _) {
      Report.warn(
          "cannot write %s, so a later restore's sequential names may lie below this one's"
              .formatted(file));
    }
  }
}
