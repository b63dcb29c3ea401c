package io.signalbox.cli.tree;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.tree.Changes.Wording;
import io.signalbox.data.item.Item;
import io.signalbox.data.tree.Removal;
import io.signalbox.data.tree.Subtrees;
import io.signalbox.data.tree.TreeSource;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.tree.Edit.Result;
import io.signalbox.server.tree.KeeperNodes;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox tree rm}. */
@Command(
    name = "rm",
    description = {
      "Deletes a node or a subtree, in small transactions. Watchers get their events.",
      "If it is interrupted, run it again. It exits with 3 if some nodes have stayed."
    })
final class RmCommand implements Callable<Integer> {
  private static final List<Wording> WORDINGS =
      List.of(
          new Wording(Result.DELETED, "delete", "Deleted", "Would be deleted", false),
          new Wording(
              Result.EPHEMERAL,
              "ephemeral",
              "Spared, as ephemerals of live sessions (see --ephemerals)",
              "Would be spared, as ephemerals (see --ephemerals)",
              true),
          new Wording(
              Result.DIFFERS,
              "new",
              "Spared, since they were made anew meanwhile",
              "Would be spared, since they were made anew meanwhile",
              true),
          new Wording(
              Result.HAS_CHILDREN,
              "parent",
              "Kept, as ancestors of spared or new nodes",
              "Would be kept, as their ancestors",
              true));

  @Mixin private Changes changes;

  @Parameters(paramLabel = "PATH", converter = NodePath.class, description = "The node.")
  private String path = Paths.ROOT;

  @Option(
      names = {"-r", "--recursive"},
      description = "Delete all that lies under it too.")
  private boolean isRecursive;

  @Option(names = "--yes", description = "Do it. Without this it only says what would go.")
  private boolean isConfirmed;

  /**
   * It is off because an owner is not told, and goes on trusting its lock. Give it if you know that
   * nobody relies on them. See journal/decisions/operations/commands-for-large-trees.md.
   */
  @Option(
      names = "--ephemerals",
      description = "Delete live sessions' ephemerals too, though their owners may trust them.")
  private boolean takesEphemerals;

  @Override
  public Integer call() {
    LiveTree.requireWritable(path);
    try (LiveTree tree = LiveTree.toChange(changes.configuration())) {
      Item.Node top = tree.source(false).node(path).map(TreeSource.Found::node).orElse(null);
      if (top == null) {
        // A run that was interrupted may have done it all.
        System.out.printf("There is no node %s, so nothing was deleted.%n", NodePath.shown(path));
        return 0;
      } else if (Subtrees.contains(KeeperNodes.TOP, path) && top.czxid() == 0) {
        throw new CommandFailure("/keeper is the cluster's own, and is not changed here");
      } else if (top.children() > 0 && !isRecursive) {
        throw new CommandFailure(NodePath.shown(path) + " has children: add --recursive");
      }
      Stream<Item.Node> nodes =
          isRecursive ? LiveTree.nodesOf(tree.source(false), path) : Stream.of(top);
      int status =
          changes.make(
              "treeRm",
              path,
              !isConfirmed,
              WORDINGS,
              editor -> Removal.run(nodes.iterator(), takesEphemerals, editor));
      if (!isConfirmed && !changes.isDryRun) {
        throw new CommandFailure("nothing was deleted: add --yes, or --dry-run to list every node");
      }
      return status;
    }
  }
}
