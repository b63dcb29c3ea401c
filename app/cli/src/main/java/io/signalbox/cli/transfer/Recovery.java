package io.signalbox.cli.transfer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.server.schema.Ancestry;
import io.signalbox.server.transfer.BackupNote;
import io.signalbox.server.transfer.BackupReader;
import io.signalbox.server.transfer.Item;
import io.signalbox.server.transfer.Leap;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options that say what came after a backup. Without any, the cluster is taken to have served
 * on until now, and to have been lost.
 */
public final class Recovery {
  /** Two machines' clocks may differ by this much unremarked. */
  private static final Duration MAX_SKEW = Duration.ofMinutes(5);

  /** No version of Signalbox is older, and so no backup is. */
  private static final Instant FIRST_RELEASE = Instant.parse("2027-01-01T00:00:00Z");

  /**
   * Keeps every Stat and counter as it is, and the sessions in an export. It is off because no file
   * can show what was served after it was written. Give it when the servers stopped for good before
   * the backup. Nothing was measured. See journal/restoring-above-what-was-lost.md.
   */
  @Option(
      names = "--planned-move",
      description =
          "The servers were stopped before the backup, and nothing has been served since, here or"
              + " elsewhere. Raises no zxid and no counter.")
  private boolean isPlannedMove;

  @Option(
      names = "--above",
      paramLabel = "ZXID",
      converter = Zxid.class,
      description = "Start above this zxid, if it is higher than what the date gives.")
  private @Nullable Long aboveZxid;

  @Option(
      names = "--counter-margin",
      paramLabel = "N",
      description =
          "Raise the counters of sequential names by N. Default: a million, and 1,000 for each"
              + " second of the backup's age.")
  private @Nullable Long counterMargin;

  private final Path account;

  public Recovery() {
    this(LastRestore.accountsFolder());
  }

  Recovery(Path account) {
    this.account = account;
  }

  public boolean isPlannedMove() {
    return isPlannedMove;
  }

  public boolean isGiven() {
    return isPlannedMove || aboveZxid != null || counterMargin != null;
  }

  /** How far to jump ahead of a backup, and what the tree is to remember of that. */
  public record Plan(long zxid, Leap leap, Ancestry ancestry, Path account) {
    /** Call it before the tree can be served, with the backup's directory. */
    public void noteIn(Path directory, Instant now) {
      if (!leap.equals(Leap.NONE)) {
        new LastRestore(now, zxid, leap.aboveZxid(), ancestry.namesSkipped())
            .leaveFor(LastRestore.treeOf(ancestry), notes(ancestry, directory, account));
      }
    }
  }

  /** It reads a backup that has no date to its end. */
  public Plan plan(BackupReader backup, Path itsDirectory, Instant now) {
    BackupNote note = backup.note().orElseGet(() -> guessNote(backup, now));
    return plan(backup.zxid(), note, itsDirectory, now);
  }

  public Plan plan(long zxid, BackupNote note, Path directory, Instant now) {
    if (!isPlannedMove) {
      return ofALoss(zxid, note, notes(note.ancestry(), directory, account), now);
    } else if (aboveZxid != null || counterMargin != null) {
      throw new CommandFailure(
          "--planned-move raises nothing, so it takes no --above or --counter-margin");
    } else if (note.sawServers()) {
      throw new CommandFailure(
          "a server ran during this backup, so later writes may be missing: stop every server and"
              + " back up again, or leave out --planned-move");
    }
    return new Plan(zxid, Leap.NONE, note.ancestry(), account);
  }

  private static List<Path> notes(Ancestry ancestry, Path directory, Path account) {
    return List.of(
        directory.resolve(LastRestore.FILE), account.resolve(LastRestore.treeOf(ancestry)));
  }

  private Plan ofALoss(long zxid, BackupNote note, List<Path> notes, Instant now) {
    if (counterMargin != null && counterMargin < 0) {
      throw new CommandFailure("--counter-margin must not be negative");
    }
    Ancestry ancestry = note.ancestry();
    boolean isFuture = note.begun().isAfter(now.plus(MAX_SKEW));
    Leap byAge = Leap.over(zxid, isFuture ? Duration.ZERO : Duration.between(note.begun(), now));
    Leap alone =
        new Leap(Math.max(byAge.aboveZxid(), ancestry.ceilingAt(now)), byAge.counterMargin());
    var copy = new LastRestore.Copy(ancestry, zxid, note.begun(), note.begun());
    Leap estimate = LastRestore.clearing(alone, copy, LastRestore.ANY_TREE, notes, now);
    boolean fits = estimate.aboveZxid() <= Zxid.highestAbove(zxid);
    if (aboveZxid == null && (isFuture || !fits)) {
      throw new CommandFailure(
          "the backup dates from %s, %s. Give the lost cluster's last zxid, or more, with --above"
              .formatted(
                  note.begun(),
                  isFuture
                      ? "which is ahead of this machine's clock"
                      : "and too many zxids may have followed it to skip them all"));
    }
    Leap leap =
        new Leap(
            Math.max(
                Zxid.above(zxid, aboveZxid == null ? 0 : aboveZxid),
                fits ? estimate.aboveZxid() : 0),
            counterMargin == null ? estimate.counterMargin() : counterMargin);
    return new Plan(zxid, leap, leap.branch(ancestry, zxid, Ancestry.Cause.LOSS, now), account);
  }

  /**
   * A backup is no older than its newest node, nor than Signalbox, which imported nodes may be. The
   * second says nothing to a clock that is behind that date. Its tree has the ceiling of
   * Signalbox's first year, unless it lies above that.
   */
  private static BackupNote guessNote(BackupReader backup, Instant now) {
    long newestMillis = 0;
    while (backup.hasNext()) {
      if (backup.next() instanceof Item.Node node) {
        newestMillis = Math.max(newestMillis, node.mtime());
      }
    }
    Instant newest = Instant.ofEpochMilli(newestMillis);
    Instant taken =
        newest.isBefore(FIRST_RELEASE) && now.isAfter(FIRST_RELEASE) ? FIRST_RELEASE : newest;
    Ancestry usual =
        Ancestry.ofYear(FIRST_RELEASE.atOffset(ZoneOffset.UTC).getYear(), backup.zxid(), newest);
    boolean isUsual = backup.zxid() <= usual.ceilingAt(now);
    return new BackupNote(taken, false, isUsual ? usual : Ancestry.first(backup.zxid(), taken));
  }
}
