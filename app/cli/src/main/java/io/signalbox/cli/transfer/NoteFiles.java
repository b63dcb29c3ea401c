package io.signalbox.cli.transfer;

import static java.util.stream.Collectors.joining;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.data.cutover.LastRestore;
import io.signalbox.data.cutover.Notes;
import io.signalbox.data.cutover.Plan;
import io.signalbox.server.recovery.CounterJump;
import io.signalbox.server.schema.cluster.Timeline;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Where a {@link LastRestore} is kept. One file of notes lies beside the backup, for any machine
 * that restores from there. Another lies with the account, for a backup from anywhere
 * (journal/decisions/recovery/a-tree-has-a-name.md). {@link MachineNotes} are for other accounts.
 * No note replaces another.
 *
 * @param directory the backup's or the archive's. A promotion has none.
 * @param isNamed false for a backup that names no tree
 */
public record NoteFiles(
    Path account, Path machine, Optional<BackupFolder> directory, boolean isNamed)
    implements Notes {
  static final String FILE = ".signalbox-last-restore";

  /** Stands for the tree of a backup that names none. Its notes count for all, and all for it. */
  private static final String ANY_TREE = "-";

  /** A file has the newest first. Signalbox 0.4 reads and writes only the first four lines. */
  private static final int LINES = 5;

  private static final int MAX_NOTES = 1000;

  private record Entry(LastRestore note, String tree) {
    static Entry parse(List<String> lines) {
      return new Entry(
          new LastRestore(
              Instant.parse(lines.get(0)),
              Long.decode(lines.get(1)),
              Long.decode(lines.get(2)),
              Long.parseLong(lines.get(3))),
          lines.size() < LINES ? ANY_TREE : lines.getLast());
    }

    String text() {
      return "%s\n0x%x\n0x%x\n%s\n%s\n"
          .formatted(note.date(), note.backupZxid(), note.aboveZxid(), note.namesSkipped(), tree);
    }

    boolean mayBeOf(String other) {
      return tree.equals(other) || tree.equals(ANY_TREE) || other.equals(ANY_TREE);
    }
  }

  private record NoteFile(BackupFolder folder, String name) {
    @Override
    public String toString() {
      return folder.addressOf(name);
    }
  }

  public static NoteFiles usual() {
    return new NoteFiles(accountsFolder(), MachineNotes.USUAL_FOLDER, Optional.empty(), true);
  }

  NoteFiles beside(BackupFolder backups, boolean namesItsTree) {
    return new NoteFiles(account, machine, Optional.of(backups), namesItsTree);
  }

  @Override
  public CounterJump clearing(CounterJump alone, Plan.Copy copy, Instant now) {
    Timeline tree = copy.timeline();
    Stream<LastRestore> filed =
        filesOf(tree).stream()
            .flatMap(file -> read(file).stream())
            .filter(entry -> entry.mayBeOf(labelOf(tree)))
            .map(Entry::note);
    return LastRestore.clearing(
        alone,
        copy,
        Stream.concat(filed, new MachineNotes(machine, tree.tree()).read().stream()),
        now);
  }

  /** It passes over a place that has a note of that branch. */
  @Override
  public void leave(LastRestore note, Timeline tree) {
    var shared = new MachineNotes(machine, tree.tree());
    if (shared.read().stream().noneMatch(note::isOfTheSameBranch)) {
      shared.leave(note);
    }
    var entry = new Entry(note, labelOf(tree));
    for (NoteFile file : filesOf(tree)) {
      try {
        file.folder.updateText(file.name, text -> adding(entry, text, file));
      } catch (BackupFolder.Unavailable failure) {
        throw new CommandFailure(
            "cannot write %s, which keeps a later restore from repeating sequential names"
                .formatted(file),
            failure);
      } catch (IOException _) {
        TransferReport.warn(
            "cannot write %s, so a later restore's sequential names may lie below this one's"
                .formatted(file));
      }
    }
  }

  private static String adding(Entry entry, String text, NoteFile file) {
    List<Entry> earlier = parse(text, file);
    return earlier.stream().map(Entry::note).anyMatch(entry.note::isOfTheSameBranch)
        ? text
        : Stream.concat(Stream.of(entry), earlier.stream())
            .limit(MAX_NOTES)
            .map(Entry::text)
            .collect(joining());
  }

  private List<NoteFile> filesOf(Timeline tree) {
    return Stream.concat(
            directory.map(it -> new NoteFile(it, FILE)).stream(),
            Stream.of(new NoteFile(new LocalFolder(account), nameOf(tree))))
        .toList();
  }

  private String labelOf(Timeline tree) {
    return isNamed ? nameOf(tree) : ANY_TREE;
  }

  private static String nameOf(Timeline tree) {
    return "%016x".formatted(tree.tree());
  }

  /** Where this account keeps its notes, in a file for each tree. */
  private static Path accountsFolder() {
    Path state = Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", ""));
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    return (state.isAbsolute() ? state : Path.of(home, ".local", "state"))
        .resolve("signalbox", "restores");
  }

  private static List<Entry> read(NoteFile file) {
    try {
      return parse(file.folder.readText(file.name), file);
    } catch (BackupFolder.Unavailable failure) {
      throw new CommandFailure(
          "cannot read %s, which says how far earlier restores have counted".formatted(file),
          failure);
    } catch (IOException _) {
      return unreadable(file);
    }
  }

  private static List<Entry> parse(String text, NoteFile file) {
    try {
      return text.lines()
          .map(String::strip)
          .filter(line -> !line.isEmpty())
          .gather(Gatherers.windowFixed(LINES))
          .map(Entry::parse)
          .toList();
    } catch (DateTimeException | NumberFormatException | IndexOutOfBoundsException _) {
      return unreadable(file);
    }
  }

  private static List<Entry> unreadable(NoteFile file) {
    TransferReport.warn(
        "cannot read %s, so sequential names may lie below those of the last restore"
            .formatted(file));
    return List.of();
  }
}
