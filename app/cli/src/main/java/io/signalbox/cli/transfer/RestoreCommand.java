package io.signalbox.cli.transfer;

import static java.util.Objects.requireNonNull;

import io.signalbox.cli.archive.OpenArchive;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.store.StoreQuestion;
import io.signalbox.contract.Row;
import io.signalbox.data.access.Report;
import io.signalbox.data.archive.Archive;
import io.signalbox.data.archive.PastTree;
import io.signalbox.data.archive.When;
import io.signalbox.data.cutover.Plan;
import io.signalbox.data.cutover.Restore;
import io.signalbox.data.cutover.RestoreOptions;
import io.signalbox.data.cutover.Source;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.snapshot.BackupReader;
import io.signalbox.data.snapshot.Inventory;
import io.signalbox.data.stream.Moment;
import io.signalbox.runtime.Release;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.store.StoreOperator;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code signalbox restore}. */
@Command(
    name = "restore",
    customSynopsis = {
      "signalbox restore [OPTIONS] FILE",
      "       signalbox restore [OPTIONS] FILE --path P [--to Q]",
      "       signalbox restore [OPTIONS] --archive DIR --at T",
      "       signalbox restore [OPTIONS] --archive DIR --at T --path P [--to Q]"
    },
    description = {
      "Fills an empty store from a backup, or from an archive as of T. Zxids and sequential names"
          + " go on above those that a lost cluster may have given out. No client is served until"
          + " all is there.",
      "With --path, puts one subtree back into a serving cluster. In place, it undoes only the"
          + " deletions that you choose, and without a choice it lists who deleted how many."
          + " From a backup it creates every node that is missing. It exits with 3 if it has had"
          + " to leave some out.",
      "It checks the files first. If it is interrupted, run it again.",
      OpenArchive.MOMENTS
    })
public final class RestoreCommand implements Callable<Integer> {
  private static final int INCOMPLETE = 3;

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;
  @Mixin private Recovery recovery;
  @Mixin private SubtreeRestore subtree;
  @Mixin private WorkDirectory work;

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description =
          "What 'signalbox backup' wrote, as a path or as s3://BUCKET/KEY. With a slash at the end, the newest in that folder.")
  private @Nullable String file;

  @Option(names = "--archive", paramLabel = "DIR", description = "What 'signalbox archive' writes.")
  private @Nullable Path archive;

  @Option(names = "--at", paramLabel = "T", description = "The moment to take from the archive.")
  private @Nullable String at;

  /**
   * Gets at the nodes from before a gap. It is off because nobody knows which of them were consumed
   * in the gap, or how high their versions went. Give it if you will check that yourself. Nothing
   * was measured. See journal/decisions/recovery/undoing-a-mistake.md.
   */
  @Option(
      names = "--across-gap",
      description =
          "Fill an empty store, or make a copy with --to, though a gap follows T. The first also passes"
              + " over damage after T.")
  private boolean crossesGaps;

  @Override
  public Integer call() {
    require((file == null) != (archive == null), "Give either FILE or --archive");
    require((archive == null) == (at == null), "Give --archive and --at together");
    require(
        archive != null || !(subtree.needsArchive() || crossesGaps),
        "--deleted-by, --deleted-until, --overwrite and --across-gap need --archive");
    require(
        archive != null || subtree.hasPath() || !subtree.isDryRun(),
        "--dry-run needs --path or --archive");
    require(
        subtree.hasPath() || !subtree.needsPath(),
        "--to, --deleted-by, --deleted-until and --overwrite need --path");
    require(archive == null || !recovery.isPlannedMove(), "--planned-move needs a backup");
    require(
        !subtree.hasPath() || !recovery.isGiven(),
        "--above, --counter-margin and --down-for do not go with --path");
    require(
        !subtree.hasPath() || !recovery.isPlannedMove(), "--planned-move does not go with --path");

    TransferReport report = new TransferReport();
    if (file != null) {
      try (BackupAddress given = BackupAddress.open(file, work)) {
        BackupAddress backup = given.newest();
        if (given.isSeries()) {
          report.say("The newest backup is " + backup);
        }
        return restoreFrom(backup, report) ? 0 : INCOMPLETE;
      }
    }
    OpenArchive open = new OpenArchive(requireNonNull(archive), report);
    When when = open.when("--at", requireNonNull(at));
    if (subtree.hasPath()) {
      NoteFiles notes = NoteFiles.usual().beside(new LocalFolder(archive), true);
      return subtree.run(open, when, crossesGaps, notes, cluster.configuration(), report)
          ? 0
          : INCOMPLETE;
    }
    fill(archive, open.archive(), when, report);
    return 0;
  }

  /** Tells whether nothing was left out. */
  private boolean restoreFrom(BackupAddress backup, TransferReport report) {
    if (subtree.hasPath()) {
      NoteFiles notes = NoteFiles.usual().beside(backup.folder(), true);
      return backup.read(it -> subtree.run(it.get(), notes, cluster.configuration(), report));
    }
    report.say("Restored and verified " + backup.read(it -> fill(backup, it, report)));
    return true;
  }

  private Inventory fill(BackupAddress from, Supplier<BackupReader> backup, TransferReport report) {
    report.say("Checking " + from);
    Instant now = Instant.now();
    Plan plan = recovery.plan(backup.get(), from.folder(), cluster.configuration(), now);
    BackupReader head = backup.get();
    Optional<Iterable<Row>> watchRows =
        head.hasWatchRows() ? Optional.of(() -> backup.get().watchRows()) : Optional.empty();
    var contents =
        new Restore.Contents(backup::get, head.note().flatMap(BackupNote::source), watchRows);
    try (var finder = new StoreFinder(cluster.configuration(), recovery)) {
      return restore(
          plan.isWhole() ? finder.sourceOf(backup, report) : Source.LOST, contents, plan, report);
    }
  }

  private void fill(Path directory, Archive from, When when, TransferReport report) {
    long zxid = from.zxidOf(when);
    report.say("Reading the tree as of zxid 0x%x".formatted(zxid));
    PastTree tree = PastTree.at(from, zxid, this::unknownCommit);
    report.say("The sessions are left out, with their %,d ephemerals".formatted(tree.ephemerals()));
    if (subtree.isDryRun()) {
      report.say(
          "This was a dry run. It would restore " + Inventory.of(zxid, tree.items().iterator()));
      return;
    }
    Instant now = Instant.now();
    Moment known = tree.knownThrough();
    var note =
        new BackupNote(
            Instant.ofEpochMilli(known.millis()),
            true,
            tree.timeline(),
            tree.longestTimeoutMillis(),
            Optional.empty());
    Plan plan =
        recovery
            .plan(
                known.zxid(),
                note,
                RestoreOptions.Use.of(tree.items().iterator()).lastWrite(),
                directory,
                cluster.configuration(),
                now)
            .asOf(zxid);
    var contents = new Restore.Contents(tree.items(), Optional.empty(), Optional.empty());
    report.say("Restored and verified " + restore(Source.LOST, contents, plan, report));
  }

  private Inventory restore(
      Source<RuntimeException> source, Restore.Contents contents, Plan plan, Report report) {
    try (Target target = new Target(cluster.configuration(), Restore.lastZxid(plan))) {
      target.requireEmpty();
      markFormat(target, cluster.configuration());
      var restore = new Restore(target.blocking(), contents, plan, new SecureRandom(), report);
      target.cutoverRunner().run(source, restore);
      return restore.inventory();
    }
  }

  /**
   * A new tree on store nodes of an older release is for servers of that release: it is the way
   * back.
   */
  private static void markFormat(Target target, Configuration configuration) {
    if (!configuration.usesFoundationDb()
        && target.blocking().look(StoredFormat::check).isEmpty()) {
      int ofStore =
          StoreQuestion.ask(StoreOperator::status, configuration)
              .view()
              .orElseThrow(() -> new CommandFailure("no store node says which format it uses"))
              .layout()
              .format();
      target
          .blocking()
          .transact(
              StoredFormat::check,
              (marked, into) -> {
                if (marked.isEmpty() && ofStore < Release.CURRENT.newestFormat()) {
                  StoredFormat.mark(ofStore, into);
                }
              });
    }
  }

  private void unknownCommit(String why) {
    String problem = why + ". So versions and names from after --at may come again";
    if (!crossesGaps) {
      throw new CommandFailure(problem + ". Nothing was changed: accept that with --across-gap");
    }
    TransferReport.warn(problem);
  }

  private void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), otherwise);
    }
  }
}
