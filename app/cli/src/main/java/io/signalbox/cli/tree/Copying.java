package io.signalbox.cli.tree;

import io.signalbox.cli.tree.Changes.Wording;
import io.signalbox.data.item.Item;
import io.signalbox.data.tree.Copy;
import io.signalbox.data.tree.Subtrees;
import io.signalbox.server.tree.Edit.Result;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code cp} and {@code load} share. */
final class Copying {
  private static final List<Wording> WORDINGS =
      List.of(
          new Wording(Result.CREATED, "create", "Created", "Would be created", false),
          new Wording(Result.SET, "set", "Overwritten", "Would be overwritten", false),
          new Wording(Result.UNCHANGED, "", "There already", "There already", false),
          new Wording(
              Result.DIFFERS,
              "differs",
              "Left as they are, though they differ (--overwrite sets those of the same type)",
              "Would be left as they are, though they differ (see --overwrite)",
              true),
          new Wording(
              Result.ANOTHER_JOB,
              "taken",
              "Left out, since other jobs may have their names (copy them to another path)",
              "Would be left out, since other jobs may have their names",
              true),
          new Wording(
              Result.NO_PARENT,
              "orphan",
              "Left out, since their parent has gone or is ephemeral",
              "Would be left out, since their parent is missing or ephemeral",
              true),
          new Wording(
              Result.EPHEMERAL,
              "",
              "Left out, as ephemerals",
              "Would be left out, as ephemerals",
              false),
          new Wording(
              Result.READ_ONLY,
              "read-only",
              "Left out, since those paths are the cluster's own",
              "Would be left out, since those paths are the cluster's own",
              true));

  @Mixin Changes changes;

  /**
   * It is off because it undoes what clients have set since. Give it once you have read the list of
   * nodes that differ. See journal/decisions/operations/commands-for-large-trees.md.
   */
  @Option(names = "--overwrite", description = "Also set the nodes whose data or ACL differ.")
  private boolean overwrites;

  /** Returns the exit status. */
  int copy(
      String operation,
      String source,
      Iterator<Item.Node> nodes,
      String from,
      String to,
      Map<String, Long> nextNames) {
    return changes.make(
        operation,
        to,
        false,
        WORDINGS,
        editor ->
            Copy.run(
                nodes, source, it -> Subtrees.moved(it, from, to), nextNames, overwrites, editor));
  }
}
