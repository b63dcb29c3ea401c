package io.signalbox.cli.tree;

import static java.util.Objects.requireNonNull;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Positive;
import io.signalbox.cli.common.Table;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.transfer.NoteFiles;
import io.signalbox.cli.transfer.Operator;
import io.signalbox.cli.transfer.TransferReport;
import io.signalbox.data.cutover.CounterNote;
import io.signalbox.data.tree.Editor;
import io.signalbox.runtime.FormatMismatch;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.tree.Edit.Result;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the verbs that change many nodes, and the account that they give. */
final class Changes {
  /** Of each kind, unless it is a dry run. */
  private static final int MAX_LISTED = 20;

  /** Deciding and encoding the transactions is over half of a copy's work. */
  private static final int MAX_WRITERS = 3;

  @Mixin private ClusterOptions cluster;

  @Option(names = "--dry-run", description = "List all that would be done, and change nothing.")
  boolean isDryRun;

  /**
   * It is off because the work already yields to a busy store. Give it if clients watch the subtree
   * and cannot take its events so fast. See
   * journal/decisions/operations/commands-for-large-trees.md.
   */
  @Option(
      names = "--rate",
      paramLabel = "N",
      converter = Positive.class,
      description = "Change at most so many nodes a second, as for watchers that are slow.")
  private int rate;

  /**
   * What is said of the nodes that have one result.
   *
   * @param mark begins the line of each that is listed, or is empty if none is
   * @param isAmiss whether such a node means that the tree is not as was asked
   */
  record Wording(Result result, String mark, String done, String wouldBe, boolean isAmiss) {}

  Configuration configuration() {
    return cluster.configuration();
  }

  static Editor.Run newRun(String operation, String target, boolean isDry, int rate) {
    Author operator = Operator.asAuthor();
    long id = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    return new Editor.Run(id, operator.user(), operator.address(), operation, target, isDry, rate);
  }

  /**
   * Has some work done, tells what came of it, and returns the exit status.
   *
   * @param isPreview whether to change nothing, and yet to list only a few nodes
   */
  int make(
      String operation,
      String target,
      boolean isPreview,
      List<Wording> wordings,
      Consumer<Editor> work) {
    boolean isDry = isDryRun || isPreview;
    Editor.Run run = newRun(operation, target, isDry, isDry ? 0 : rate);
    Map<Result, Wording> byResult = new EnumMap<>(Result.class);
    wordings.forEach(it -> byResult.put(it.result, it));
    Map<Result, Long> counts = new EnumMap<>(Result.class);
    // It has a thread of its own, beside the one that reads.
    try (LiveTree tree = LiveTree.toChange(configuration());
        Output out = Output.standard()) {
      Counter counter = new Counter(isDry ? "Looked at" : "Done", out);
      Editor editor =
          new Editor(
              tree.store(),
              run,
              InstantSource.system(),
              TransferReport.aside()::say,
              (path, result) -> {
                long count = counts.merge(result, 1L, Long::sum);
                if (byResult.get(result) instanceof Wording wording
                    && !wording.mark.isEmpty()
                    && (isDryRun || ((isDry || wording.isAmiss) && count <= MAX_LISTED))) {
                  out.line(wording.mark + " " + NodePath.shown(path));
                }
                counter.add();
              });
      int writers = Math.min(MAX_WRITERS, Runtime.getRuntime().availableProcessors() / 2);
      for (int more = 1; more < writers; more++) {
        editor.writeThrough(tree.storeOnNewLoop());
      }
      var note = new CounterNote(tree.store(), NoteFiles.usual(), InstantSource.system());
      if (!isDry) {
        editor.tellOfCounters(note.ofCopy());
      }
      try {
        work.accept(editor);
        note.renew();
      } catch (TransferFailure | CommandFailure | FormatMismatch failure) {
        throw new CommandFailure(
            Table.cell(requireNonNull(failure.getMessage()))
                + (isDry
                    ? ""
                    : ". Run 0x%x may be half done: run it again to finish".formatted(run.id())));
      } finally {
        for (Wording each : wordings) {
          long count = counts.getOrDefault(each.result, 0L);
          if (count > 0 || each.equals(wordings.getFirst())) {
            out.line("%s: %s".formatted(isDry ? each.wouldBe : each.done, Counter.nodes(count)));
          }
        }
      }
      if (isDryRun) {
        out.line("This was a dry run, and nothing was changed.");
      } else if (!isDry) {
        out.line("In the audit log and an archive, this run is 0x%x.".formatted(run.id()));
      }
    }
    boolean isAmiss = wordings.stream().anyMatch(it -> it.isAmiss && counts.containsKey(it.result));
    return isAmiss && !isDry ? TreeCommand.NOT_ALIKE : 0;
  }
}
