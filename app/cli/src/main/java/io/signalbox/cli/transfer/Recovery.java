package io.signalbox.cli.transfer;

import io.signalbox.cli.archive.Spans;
import io.signalbox.cli.config.ClientSettings;
import io.signalbox.cli.config.Configuration;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.cutover.LastRestore;
import io.signalbox.data.cutover.Plan;
import io.signalbox.data.cutover.RestoreOptions;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.snapshot.BackupReader;
import io.signalbox.runtime.FormatMismatch;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.Losses;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.ChangeStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options that say what came after a backup. Without any, the cluster is taken to have served
 * on until now, and to have been lost.
 */
public final class Recovery {
  /**
   * Keeps every Stat and counter as it is, and the sessions in an export. It is off because no file
   * can show what was served after it was written. Give it when the servers stopped for good before
   * the backup. Nothing was measured. See
   * journal/decisions/recovery/restoring-above-what-was-lost.md.
   */
  @Option(
      names = "--planned-move",
      description =
          "The servers were stopped before the backup, and nothing has been served since, here or"
              + " elsewhere. Stops the old store, keeps the sessions, and raises no zxid and no counter.")
  private boolean isPlannedMove;

  /**
   * Lets a planned move go on though nothing shows that the old store has stopped. It is off
   * because that store may be serving. Give it if the two cannot reach each other. Nothing was
   * measured. See journal/bugs/recovery/bug-a-move-took-a-stalled-store-for-gone.md.
   */
  @Option(
      names = "--old-store-is-stopped",
      description =
          "For a planned move: the old store is out of reach, and will never serve again.")
  private boolean isOldStoreStopped;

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
          "Raise the counters of sequential names by N. Default: 61 million, and 1,000 for each"
              + " second of the backup's age. Less in its first 400 s.")
  private @Nullable Long counterMargin;

  @Option(
      names = "--down-for",
      paramLabel = "TIME",
      converter = Spans.class,
      description =
          "For how long the lost cluster has surely served nobody. New ephemerals wait so much less. Default: 0s.")
  private Duration downFor = Duration.ZERO;

  private final NoteFiles notes;

  public Recovery() {
    notes = NoteFiles.usual();
  }

  Recovery(Path account, Path machine) {
    notes = new NoteFiles(account, machine, Optional.empty(), true);
  }

  public boolean isPlannedMove() {
    return isPlannedMove;
  }

  boolean isOldStoreStopped() {
    return isOldStoreStopped;
  }

  public boolean isGiven() {
    return isPlannedMove || aboveZxid != null || counterMargin != null || !downFor.isZero();
  }

  /** It reads the backup to its end. */
  public Plan plan(
      BackupReader backup, Path itsDirectory, Configuration configuration, Instant now) {
    return plan(backup, new LocalFolder(itsDirectory), configuration, now);
  }

  Plan plan(BackupReader backup, BackupFolder itsFolder, Configuration configuration, Instant now) {
    return options(configuration)
        .plan(backup, notes.beside(itsFolder, backup.note().isPresent()), now);
  }

  /** For a copy without sessions. */
  Plan plan(
      long zxid,
      BackupNote note,
      Instant lastWrite,
      Path itsDirectory,
      Configuration configuration,
      Instant now) {
    var use = new RestoreOptions.Use(lastWrite, Duration.ZERO);
    return options(configuration)
        .plan(zxid, note, use, notes.beside(new LocalFolder(itsDirectory), true), now);
  }

  /**
   * Tells the restores of a directory's older backups of a branch that began elsewhere, or by
   * force-rejoin.
   */
  void noteBranch(Timeline branch, long zxid, BackupFolder directory, Instant now) {
    if (branch.branch() > 0) {
      notes.beside(directory, true).leave(LastRestore.of(branch, zxid, now), branch);
    }
  }

  /**
   * The same for the branch that a force begins, if the store serves it within that time.
   *
   * @return whether it did
   */
  public static boolean noteForcedBranch(Configuration configuration, Duration patience) {
    long endNanos = System.nanoTime() + patience.toNanos();
    try (Target target = new Target(configuration)) {
      BlockingStore store = target.blocking();
      store.requireAnswer(patience);
      while (!store.look(view -> Losses.unsettled(view.get(ChangeStream.markers())).isEmpty())) {
        if (System.nanoTime() - endNanos > 0) {
          return false;
        }
        store.sleep(Duration.ofMillis(200));
      }
      long zxid = store.look(ReadView::version);
      store
          .look(Timeline::in)
          .filter(it -> it.branch() > 0)
          .ifPresent(it -> NoteFiles.usual().leave(LastRestore.of(it, zxid, Instant.now()), it));
      return true;
    } catch (TransferFailure | FormatMismatch _) {
      return false;
    }
  }

  private RestoreOptions options(Configuration configuration) {
    return new RestoreOptions(
        isPlannedMove,
        aboveZxid,
        counterMargin,
        downFor,
        configuration.get(ClientSettings.SESSION_MAX_TIMEOUT));
  }

  /** Takes the place of a grace period, for a service that knows none. */
  public static void waitOut(Duration trust, TransferReport report) {
    long endNanos = System.nanoTime() + trust.toNanos();
    if (trust.isPositive()) {
      report.say(
          "Waiting for %d s, since a client may still trust a lock that this copy lacks"
              .formatted(trust.toSeconds()));
    }
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }
}
