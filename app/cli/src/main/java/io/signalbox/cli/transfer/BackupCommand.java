package io.signalbox.cli.transfer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Drafts;
import io.signalbox.cli.common.Positive;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.contract.Limits;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.cutover.Move;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.snapshot.BackupReader;
import io.signalbox.data.snapshot.BackupWriter;
import io.signalbox.data.snapshot.Inventory;
import io.signalbox.data.snapshot.Lineage;
import io.signalbox.data.snapshot.Listeners;
import io.signalbox.data.snapshot.TakenSeats;
import io.signalbox.data.snapshot.WatchScan;
import io.signalbox.data.stream.ArchiverHandover;
import io.signalbox.runtime.Release;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.BackupChangeLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code signalbox backup}. */
@Command(
    name = "backup",
    customSynopsis = {
      "signalbox backup [OPTIONS] FILE",
      "       signalbox backup [OPTIONS] [--keep N] FOLDER/",
      "       signalbox backup (verify | list) [OPTIONS] ADDRESS"
    },
    description = {
      "Writes every node and session, as of one zxid, to a file. The cluster goes on serving.",
      "The file is replaced only once the new one is whole. It needs about twice its size free.",
      "In a folder, each backup is named by its time. For s3://BUCKET/KEY it takes AWS_REGION,"
          + " AWS_ENDPOINT_URL, AWS_CA_BUNDLE and the credentials as AWS's own command does."
    })
public final class BackupCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;
  @Mixin private WorkDirectory work;

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "Where the backup goes: a path or s3://BUCKET/KEY. A folder ends with a slash.")
  private @Nullable String file;

  /**
   * Bounds a folder's size. It is off because only a site knows how far back it must be able to go.
   * Give it in a scheduled backup. Nothing was measured. See
   * journal/decisions/recovery/backups-in-s3.md.
   */
  @Option(
      names = "--keep",
      paramLabel = "N",
      converter = Positive.class,
      description = "Once this backup is stored, delete all but the folder's newest N.")
  private int kept;

  /**
   * Lets one file serve a new store. It is off because that file may be the last copy of a lost
   * one. Give it once you no longer need the old backup. Nothing was measured. See
   * journal/bugs/recovery/bug-backup-of-a-lost-store-replaces-the-good-one.md.
   */
  @Option(
      names = "--force",
      description = "Replace the file even if it is a backup of another store, or a later one.")
  private boolean force;

  /**
   * Makes sure that the store takes no write that the file lacks. It is off because no server can
   * use the store afterwards. Give it to move to another store. Nothing was measured. See
   * journal/bugs/migration/bug-a-paused-server-is-taken-for-stopped.md.
   */
  @Option(
      names = "--planned-move",
      description =
          "First stop the store from serving, until 'signalbox reopen'. Stop the servers before.")
  private boolean isPlannedMove;

  @Override
  public void run() {
    if (file == null) {
      throw new ParameterException(spec.commandLine(), "Missing required parameter: 'FILE'");
    } else if (kept != 0 && !file.endsWith("/")) {
      throw new ParameterException(
          spec.commandLine(), "--keep needs a folder, with a slash at its end");
    }
    try (BackupAddress address = BackupAddress.open(file, work)) {
      address.requireWritable();
      backUp(address, new TransferReport());
    } catch (IOException failure) {
      throw new CommandFailure("cannot write " + file, failure);
    } catch (UncheckedIOException failure) {
      throw new CommandFailure("cannot write " + file, failure);
    }
  }

  @Command(
      name = "verify",
      description =
          "Reads a whole backup, or a folder's newest, and checks it as a restore would. It needs no cluster.")
  void verify(
      @Mixin WorkDirectory scratch,
      @Parameters(paramLabel = "ADDRESS", description = "As 'backup' takes it.") String text) {
    try (BackupAddress given = BackupAddress.open(text, scratch)) {
      BackupAddress backup = given.newest();
      try {
        System.out.println(backup + " is sound: " + backup.read(it -> check(it.get())));
      } catch (TransferFailure failure) {
        throw new CommandFailure(backup + " cannot be restored: " + failure.getMessage());
      }
    }
  }

  private static String check(BackupReader backup) {
    Inventory inventory = Inventory.of(backup.zxid(), backup);
    if (backup.zxid() > Limits.MAX_SKIPPED_VERSIONSTAMP) {
      throw new TransferFailure("its zxid is too high, so only 'export --backup' can use it");
    }
    return inventory
        + backup
            .note()
            .map(it -> ", begun at " + it.begun().truncatedTo(ChronoUnit.SECONDS))
            .orElse("");
  }

  @Command(name = "list", description = "Prints a folder's backups, newest first.")
  void list(
      @Mixin WorkDirectory scratch,
      @Parameters(paramLabel = "ADDRESS", description = "A directory, or s3://BUCKET/PREFIX/.")
          String text) {
    String slashed = text.isEmpty() || text.endsWith("/") ? text : text + "/";
    try (BackupAddress folder = BackupAddress.open(slashed, scratch)) {
      folder.requireSeries().forEach(it -> System.out.println(folder.folder().addressOf(it)));
    }
  }

  private void backUp(BackupAddress to, TransferReport report) throws IOException {
    Path folder = to.folder().draftDirectory();
    String prefix = (to.isSeries() ? "signalbox" : to.name()) + ".";
    // Only its owner can read it, as is right for sessions' passwords.
    Path partial = Drafts.newFile(folder, prefix);
    try (Target target = new Target(cluster.configuration());
        Spool spool = new Spool(Files.createTempFile(folder, prefix, ".partial"))) {
      if (!isPlannedMove) {
        backUp(target, spool, partial, to, 0, report);
        return;
      } else if (target.watchForServers().getAsBoolean()) {
        throw new CommandFailure(
            "a server is running, and the store was left as it is: stop every server first");
      }
      Move move = target.stopForMove();
      move.during(() -> backUp(target, spool, partial, to, move.id(), report));
      report.say(
          "The store is stopped. Restore this with --planned-move, or go back with 'signalbox reopen'");
    }
  }

  private void backUp(
      Target target,
      Spool spool,
      Path partial,
      BackupAddress to,
      long move,
      TransferReport report) {
    BlockingStore store = target.blocking();
    Instant begun = Instant.now();
    BooleanSupplier servers = target.watchForServers();
    Move.Standing before = store.look(Move.Standing::in);
    if (before.isReplacedByStandby() && to.isSeries() && !force) {
      throw new CommandFailure(
          "this cluster was stopped by 'signalbox promote', so its backup must not become the"
              + " folder's newest. Name a file instead");
    }
    int embargoMillis = store.look(Failover::embargoMillis);
    Optional<Timeline> branch = store.look(Timeline::in);
    long zxid = target.copyTo(spool, report);
    Move.Standing after = store.look(Move.Standing::in);
    boolean sawServers =
        move == 0 ? after.isStopped() || servers.getAsBoolean() : after.move().orElse(0) != move;
    var source =
        new BackupNote.Source(
            StoreFinder.locationOf(cluster.configuration()),
            move,
            before.activity(),
            before.mayHaveServers(),
            embargoMillis,
            store.look(TakenSeats::in),
            Listeners.NONE,
            sawServers
                ? Optional.empty()
                : store.look(view -> ArchiverHandover.forMove(zxid, view)));
    var note =
        new BackupNote(
            begun,
            sawServers,
            BackupNote.ancestryOf(store, Instant.now()),
            target.longestTimeoutMillis(),
            Optional.of(source));
    if (!branch.stream().allMatch(note.timeline()::isOfTheSameCopyAs)) {
      throw new CommandFailure("the store has begun a new history meanwhile: run this again");
    }
    new Recovery().noteBranch(note.timeline(), zxid, to.folder(), begun);
    if (!sawServers && move == 0) {
      report.say("No server ran. If none is started again, restore this with --planned-move");
    }
    long loadedZxid = store.look(view -> view.get(view.tables().importLock().state())).loadedZxid();
    Optional<WatchScan> watches =
        sawServers
            ? Optional.empty()
            : Optional.of(new WatchScan(store)).filter(WatchScan::hasSessions);
    try {
      Replacement replacement = new Replacement(to, begun);
      report.say("Writing " + replacement.address());
      Inventory inventory =
          write(partial, replacement, zxid, loadedZxid, after.move(), note, spool, watches);
      replacement.putInPlace(partial);
      report.say("Backed up " + inventory);
      if (!after.isStopped()) {
        noteSuccess(store, begun);
      }
      if (kept != 0) {
        replacement.deleteAllBut(kept, report);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    if (zxid > Limits.MAX_SKIPPED_VERSIONSTAMP) {
      TransferReport.warn(
          "its zxid is too high to be restored, so only 'export --backup' can use it");
    }
  }

  /** For the servers' metric. The backup is good without it. */
  private static void noteSuccess(BlockingStore store, Instant begun) {
    try {
      store.transact(
          StoredFormat::check,
          (format, into) -> {
            if (format.orElse(0) >= Release.FORMAT_0_6) {
              BackupChangeLog.noteStored(begun.toEpochMilli(), into);
            }
          });
    } catch (TransferFailure failure) {
      TransferReport.warn("the servers will not count this backup: " + failure.getMessage());
    }
  }

  private Inventory write(
      Path partial,
      Replacement replacement,
      long zxid,
      long loadedZxid,
      OptionalLong move,
      BackupNote note,
      Spool spool,
      Optional<WatchScan> watches)
      throws IOException {
    Inventory inventory = new Inventory(zxid);
    Optional<Lineage> lineage = force ? Optional.empty() : replacement.readEarlier();
    if (lineage.filter(it -> move.stream().anyMatch(it::isOfMove)).isPresent()) {
      throw replacement.refusal("it is for the planned move that has stopped this store");
    }
    try (FileChannel out = FileChannel.open(partial, StandardOpenOption.WRITE)) {
      BackupWriter writer =
          new BackupWriter(Channels.newOutputStream(out), zxid, note, watches.orElse(null));
      spool.drain(
          item -> {
            inventory.add(item);
            lineage.ifPresent(it -> it.add(item));
            writer.add(item);
          });
      inventory.requireWhole();
      Optional<String> objection =
          lineage.flatMap(it -> it.objection(note.timeline(), zxid, loadedZxid));
      if (objection.isPresent()) {
        throw replacement.objection(objection.get());
      }
      writer.finish();
      out.force(true);
    }
    return inventory;
  }
}
