package io.signalbox.cli.tree;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.data.item.Item;
import io.signalbox.data.tree.Subtrees;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.SequentialName;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code signalbox tree cp}. */
@Command(
    name = "cp",
    description = {
      "Copies a subtree, with its ACLs but without its ephemerals. The copy is no snapshot.",
      "If it is interrupted, run it again. It exits with 3 if some nodes differ."
    })
final class CpCommand implements Callable<Integer> {
  @Mixin private Copying copying;

  @Parameters(
      index = "0",
      paramLabel = "FROM",
      converter = NodePath.class,
      description = "The subtree.")
  private String from = Paths.ROOT;

  @Parameters(
      index = "1",
      paramLabel = "TO",
      converter = NodePath.class,
      description = "The path of the copy itself, and not of its parent.")
  private String to = Paths.ROOT;

  @Override
  public Integer call() {
    LiveTree.requireWritable(to);
    if (Subtrees.contains(from, to) || Subtrees.contains(to, from)) {
      throw new CommandFailure("TO must lie neither under FROM nor above it");
    }
    try (LiveTree tree = LiveTree.toChange(copying.changes.configuration())) {
      Stream<Item.Node> nodes = tree.nodesToCopy(from);
      tree.requireParentOf(to);
      return copying.copy("treeCp", from, nodes.iterator(), from, to, counterAbove(tree));
    }
  }

  /** A job that keeps its number in another queue needs that queue's counter above it. */
  private Map<String, Long> counterAbove(LiveTree tree) {
    if (Paths.looksNumbered(to)
        && SequentialName.isBelow(from, tree.nextName(Paths.parent(from)))
        && SequentialName.of(to).number() == SequentialName.of(from).number()) {
      return Map.of(Paths.parent(to), SequentialName.of(to).number() + 1);
    }
    return Map.of();
  }
}
