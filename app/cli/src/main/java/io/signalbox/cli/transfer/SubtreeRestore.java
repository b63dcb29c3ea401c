package io.signalbox.cli.transfer;

import static java.util.Objects.requireNonNull;

import io.signalbox.cli.archive.OpenArchive;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Table;
import io.signalbox.cli.config.Configuration;
import io.signalbox.data.archive.Subtree;
import io.signalbox.data.archive.When;
import io.signalbox.data.cutover.Notes;
import io.signalbox.data.snapshot.BackupReader;
import io.signalbox.data.undo.BackupUndo;
import io.signalbox.data.undo.Deletions;
import io.signalbox.data.undo.Undo;
import io.signalbox.data.undo.UndoPlan.Verdict;
import io.signalbox.server.inspect.TypedIds;
import io.signalbox.server.peers.InspectionFailure;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which {@code restore} puts a subtree back, and what it tells the operator. */
final class SubtreeRestore {
  /** Of each kind, unless it is a dry run. */
  private static final int MAX_LISTED = 100;

  private static final String DRY_RUN = "This was a dry run, and nothing was changed";

  @Option(
      names = "--path",
      paramLabel = "P",
      description =
          "Put this subtree back into a serving cluster, and not all into an empty store.")
  private @Nullable String typedPath;

  @Option(
      names = "--to",
      paramLabel = "Q",
      description = "Copy it to this path, and leave P alone.")
  private @Nullable String typedTarget;

  @Option(
      names = "--deleted-by",
      paramLabel = "SESSION",
      split = ",",
      description = "Bring back only what these sessions deleted.")
  private List<String> sessions = new ArrayList<>();

  @Option(
      names = "--deleted-until",
      paramLabel = "T",
      description = "Bring back only what was deleted up to this moment.")
  private @Nullable String until;

  /**
   * Undoes sets too. It is off because it undoes the rightful ones with them. Give it once you have
   * read the list of nodes that differ. Nothing was measured. See
   * journal/decisions/recovery/undoing-a-mistake.md.
   */
  @Option(names = "--overwrite", description = "Also set the nodes whose data or ACL differ.")
  private boolean overwrite;

  @Option(names = "--dry-run", description = "List all that would be done, and change nothing.")
  private boolean isDryRun;

  boolean hasPath() {
    return typedPath != null;
  }

  boolean isDryRun() {
    return isDryRun;
  }

  /** Whether an option is given that means nothing without a path. */
  boolean needsPath() {
    return typedTarget != null || needsArchive();
  }

  boolean needsArchive() {
    return !sessions.isEmpty() || until != null || overwrite;
  }

  /** Tells whether nothing was left out. */
  boolean run(
      OpenArchive open,
      When at,
      boolean crossesGaps,
      Notes notes,
      Configuration configuration,
      TransferReport report) {
    Undo.Request request = request(open, at, crossesGaps);
    try (Target target = new Target(configuration)) {
      report.say(
          "Reading %s as of zxid 0x%x".formatted(Table.cell(request.path()), request.zxid()));
      Undo undo = new Undo(target.blocking(), open.archive(), request, InstantSource.system());
      Map<Verdict, List<String>> planned = undo.verdicts();
      boolean mustChoose =
          request.choice().isMade()
              ? !undo.selectsAny() && !overwrite && request.isInPlace()
              : request.isInPlace()
                  && (!overwrite
                      || undo.deleters().stream().anyMatch(it -> it.author().session() != 0));
      List<String> raised = undo.raised();
      List<String> displaced = undo.displaced();
      if (mustChoose || isDryRun) {
        listDeleters(undo.deleters());
      }
      list(undo.outdated(), "were set between --at and their deletion, and come back without that");
      if (mustChoose) {
        listDiffering(planned);
        askForChoice(request);
      } else if (isDryRun) {
        list(planned, Verdict.CREATE, "would be created");
        list(displaced, "would get new names, since other jobs have theirs");
        list(planned, Verdict.OVERWRITE, "differ, and would be overwritten");
        list(raised, "were made anew, and would skip their old sequential names");
        listTheRest(planned, undo);
        report.say(DRY_RUN);
      } else {
        undo.run(Operator.asAuthor(), notes, report);
        list(
            displaced.stream().map(path -> path + " as " + undo.targetOf(path)).toList(),
            "have got new names, since other jobs have theirs");
        list(planned, Verdict.OVERWRITE, "differed, and were overwritten");
        list(raised, "were made anew, and now skip their old sequential names");
        Map<Verdict, List<String>> rest = undo.verdicts();
        listTheRest(rest, undo);
        report.say(
            "Restored %s as of zxid 0x%x: %,d created, %,d overwritten"
                .formatted(
                    Table.cell(request.to()),
                    request.zxid(),
                    undo.created(),
                    planned.getOrDefault(Verdict.OVERWRITE, List.of()).size()));
        return isWhole(rest.getOrDefault(Verdict.HAS_NO_PARENT, List.of()).size());
      }
      return true;
    }
  }

  /** Tells whether nothing was left out. */
  boolean run(
      BackupReader backup, Notes notes, Configuration configuration, TransferReport report) {
    String to = destination();
    try (Target target = new Target(configuration)) {
      var undo =
          new BackupUndo(target.blocking(), backup, path(), to, notes, InstantSource.system());
      List<BackupUndo.Result> results = undo.run(isDryRun ? null : Operator.asAuthor(), report);
      Map<Verdict, List<String>> places =
          results.stream()
              .collect(
                  Collectors.groupingBy(
                      BackupUndo.Result::verdict,
                      Collectors.mapping(BackupUndo.Result::place, Collectors.toList())));
      list(places, Verdict.CREATE, isDryRun ? "would be created" : "were created");
      list(places, Verdict.DIFFERS, "differ, and are left as they are");
      list(places, Verdict.STAYS_DELETED, "stay deleted, since their TTL has run out");
      list(
          places,
          Verdict.HAS_NO_PARENT,
          "are left out, since their parent is missing, is ephemeral or may be another job");
      listEphemerals(undo.ephemerals());
      if (places.containsKey(Verdict.DIFFERS) || places.containsKey(Verdict.HAS_NO_PARENT)) {
        System.out.println(
            "To get the backup's version of those, copy the subtree to a new path with --to");
      }
      TransferReport.warn(
          "a backup cannot tell which of its jobs have been consumed since: those come back too");
      report.say(
          isDryRun
              ? DRY_RUN
              : "Restored %s as of zxid 0x%x".formatted(Table.cell(to), backup.zxid()));
      return isDryRun || isWhole(results.stream().filter(BackupUndo.Result::isLeftOut).count());
    }
  }

  private static boolean isWhole(long leftOut) {
    if (leftOut > 0) {
      TransferReport.warn(
          "the subtree is not whole. Nodes that are left out: %,d".formatted(leftOut));
    }
    return leftOut == 0;
  }

  private String path() {
    return OpenArchive.nodePath(requireNonNull(typedPath));
  }

  private String destination() {
    String path = path();
    String to = typedTarget == null ? path : OpenArchive.nodePath(typedTarget);
    if (!to.equals(path) && (Subtree.contains(path, to) || Subtree.contains(to, path))) {
      throw new CommandFailure("--to must lie neither under --path nor above it");
    } else if (!to.equals(path) && Subtree.contains("/zookeeper", to)) {
      throw new CommandFailure("--to must not lie in /zookeeper");
    }
    return to;
  }

  private Undo.Request request(OpenArchive open, When at, boolean crossesGaps) {
    String path = path();
    String to = destination();
    var choice =
        new Deletions.Choice(
            sessions.stream().map(SubtreeRestore::session).collect(Collectors.toSet()),
            Optional.ofNullable(until).map(text -> open.when("--deleted-until", text)));
    for (When end : choice.until().stream().toList()) {
      if (end.isZxid() == at.isZxid() && end.value() < at.value()) {
        throw new CommandFailure("--deleted-until is earlier than --at");
      } else if (!end.isZxid() && end.value() > open.now().value()) {
        throw new CommandFailure("--deleted-until is in the future");
      }
    }
    if (crossesGaps && (to.equals(path) || choice.isMade())) {
      throw new CommandFailure(
          "--across-gap needs --to, and no choice of deletions: a gap hides who deleted what");
    }
    return new Undo.Request(path, to, open.archive().zxidOf(at), choice, overwrite, crossesGaps);
  }

  private void askForChoice(Undo.Request request) {
    String advice =
        "nothing was changed%s. Choose the deletions to undo with --deleted-by SESSION or --deleted-until T"
            .formatted(request.choice().isMade() ? ", since that selects no deletion" : "");
    if (!isDryRun) {
      throw new CommandFailure(advice);
    }
    System.out.println("This was a dry run, and " + advice);
  }

  private static void listDeleters(List<Deletions.Deleter> deleters) {
    Table table = new Table("DELETED", "SESSION", "USER", "ADDRESS", "FIRST", "LAST", "LAST ZXID");
    for (Deletions.Deleter each : deleters) {
      table.add(
          each.count(),
          OpenArchive.sessionOf(each.author()),
          each.author().user(),
          each.author().address(),
          OpenArchive.show(each.first().millis()),
          OpenArchive.show(each.last().millis()),
          "0x%x".formatted(each.last().zxid()));
    }
    System.out.println(
        deleters.isEmpty()
            ? "Nobody has deleted any of the nodes that it had then."
            : "These have deleted nodes that it had then:\n" + table);
  }

  private void listTheRest(Map<Verdict, List<String>> verdicts, Undo undo) {
    listDiffering(verdicts);
    list(verdicts, Verdict.STAYS_DELETED, "stay deleted, since their deletion was not selected");
    list(verdicts, Verdict.HAS_NO_PARENT, "stay deleted, since their parent does, or is ephemeral");
    listEphemerals(undo.ephemerals());
    if (undo.selectedButYounger() > 0) {
      TransferReport.warn(
          "%,d of the selected deletions were of nodes that were made after --at, and are not undone"
              .formatted(undo.selectedButYounger()));
    }
  }

  private static void listEphemerals(int ephemerals) {
    if (ephemerals > 0) {
      System.out.printf("Ephemeral nodes that are left out: %,d%n", ephemerals);
    }
  }

  private void listDiffering(Map<Verdict, List<String>> verdicts) {
    list(
        verdicts,
        Verdict.DIFFERS,
        overwrite
            ? "differ, but are of another kind now (ephemeral, container, TTL or persistent), or have been set since a restore began to overwrite"
            : "differ, and are left as they are without --overwrite");
  }

  private void list(Map<Verdict, List<String>> verdicts, Verdict verdict, String what) {
    list(verdicts.getOrDefault(verdict, List.of()), what);
  }

  private void list(List<String> paths, String what) {
    if (paths.isEmpty()) {
      return;
    }
    int shown = isDryRun ? paths.size() : Math.min(paths.size(), MAX_LISTED);
    StringBuilder text = new StringBuilder("Nodes that %s: %,d\n".formatted(what, paths.size()));
    paths.subList(0, shown).forEach(it -> text.append("  ").append(Table.cell(it)).append('\n'));
    if (shown < paths.size()) {
      text.append("  and %,d more, which --dry-run lists\n".formatted(paths.size() - shown));
    }
    System.out.print(text);
  }

  private static long session(String text) {
    try {
      return TypedIds.parse(text.strip().toLowerCase(Locale.ROOT));
    } catch (InspectionFailure failure) {
      throw new CommandFailure(String.valueOf(failure.getMessage()));
    }
  }
}
