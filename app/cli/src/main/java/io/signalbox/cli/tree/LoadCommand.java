package io.signalbox.cli.tree;

import static java.util.Objects.requireNonNull;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.ClientSettings;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.transfer.TransferReport;
import io.signalbox.data.item.Item;
import io.signalbox.data.tree.Copy;
import io.signalbox.data.tree.Subtrees;
import io.signalbox.server.schema.keys.Paths;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox tree load}. */
@Command(
    name = "load",
    description = {
      "Creates the nodes of a dump, but for its ephemerals. It checks every line first.",
      "If it is interrupted, run it again. It exits with 3 if some nodes differ."
    })
final class LoadCommand implements Callable<Integer> {
  @Mixin private Copying copying;

  @Parameters(paramLabel = "FILE", description = "The dump, or - for the standard input.")
  private Path file = Path.of("-");

  @Option(
      names = "--to",
      paramLabel = "PATH",
      converter = NodePath.class,
      description = "Put the dump's top node here, and not at its own path.")
  private @Nullable String to;

  @Override
  public Integer call() {
    Configuration configuration = copying.changes.configuration();
    if (to != null) {
      LiveTree.requireWritable(to);
    }
    try (LiveTree tree = LiveTree.toChange(configuration);
        SortedNodes nodes = new SortedNodes()) {
      String top;
      try {
        DumpReader.read(file, nodes::add);
        top = check(nodes, tree, configuration.get(ClientSettings.SERVER_MAX_REQUEST_BYTES));
      } catch (CommandFailure failure) {
        throw new CommandFailure(failure.getMessage() + ". Nothing was changed");
      }
      Map<String, Long> nextNames = counters(nodes, top, tree);
      return copying.copy(
          "treeLoad", file.toString(), nodes.iterator(), top, to == null ? top : to, nextNames);
    }
  }

  private Map<String, Long> counters(SortedNodes nodes, String top, LiveTree tree) {
    // No dump has its top's parent, so the top alone cannot be a reason to refuse one.
    boolean[] isOneDump = {true};
    String topsParent = Paths.parent(to == null ? top : to);
    DumpCounters counters =
        new DumpCounters(
            tree::nextName,
            doubt -> {
              if (!isOneDump[0] || doubt.parentsLine() != 0 || !doubt.parent().equals(topsParent)) {
                throw doubt;
              }
              TransferReport.warn(
                  "%s may be a job whose queue has not counted so far. If so, load it again. %s"
                      .formatted(NodePath.shown(top), remedy(doubt, top, tree)));
            });
    try {
      for (Item.Node node : nodes) {
        isOneDump[0] &=
            node.path().equals(top) ? node.ctime() != 0 : Subtrees.contains(top, node.path());
        counters.add(node, to == null ? node.path() : Subtrees.moved(node.path(), top, to));
      }
      return counters.finish();
    } catch (DumpCounters.Doubt doubt) {
      throw DumpReader.mistake(
          file,
          doubt.line(),
          "its name may be sequential, and the dump does not say how far its parent has counted."
              + " Nothing was changed. If it is not, write 0 for the nextSequence in what follows. "
              + remedy(doubt, top, tree));
    }
  }

  /** A new line has what the parent has now, so that not even --overwrite changes that. */
  private String remedy(DumpCounters.Doubt doubt, String top, LiveTree tree) {
    if (doubt.parentsLine() != 0) {
      return "Add \"nextSequence\":%d to line %d".formatted(doubt.nextName(), doubt.parentsLine());
    }
    Item.Node live = tree.require(doubt.parent(), true).node().withoutFirstName();
    boolean isAboveTop = to != null && !Subtrees.contains(to, doubt.parent());
    String path =
        to == null
            ? doubt.parent()
            : isAboveTop ? Paths.parent(top) : Subtrees.moved(doubt.parent(), to, top);
    return "%s this line: %s"
        .formatted(
            isAboveTop ? "Give --to the parent's path, and add" : "Add",
            DumpLine.at(path, live.withChildrenCreated(doubt.nextName())));
  }

  /** Returns the path of the first node. */
  private String check(SortedNodes nodes, LiveTree tree, int maxBytes) {
    Counter counter = new Counter("Checked");
    Deque<Item.Node> open = new ArrayDeque<>();
    String top = null;
    String knownParent = null;
    for (Item.Node node : nodes) {
      String path = node.path();
      top = top == null ? path : top;
      while (!open.isEmpty() && !Subtrees.contains(open.peek().path(), path)) {
        open.pop();
      }
      Item.Node above = open.peek();
      try {
        if (above != null && above.path().equals(path)) {
          throw new CommandFailure("line %d has the same path".formatted(DumpReader.lineOf(above)));
        } else if (above != null && above.owner() != 0) {
          throw new CommandFailure(
              "it lies under the ephemeral of line %d".formatted(DumpReader.lineOf(above)));
        } else if (to != null && !Subtrees.contains(top, path)) {
          throw new CommandFailure(
              "--to needs one top node, but this is not under " + NodePath.shown(top));
        }
        String place = to == null ? path : Subtrees.moved(path, top, to);
        if (Copy.obstacle(node, place).orElse(null) instanceof String obstacle) {
          throw new CommandFailure(obstacle);
        }
        DumpLine.requireRoom(place, node.data(), maxBytes);
        if ((above == null || !above.path().equals(Paths.parent(path)))
            && !Paths.parent(place).equals(knownParent)) {
          tree.requireParentOf(place);
          knownParent = Paths.parent(place);
        }
      } catch (CommandFailure failure) {
        throw DumpReader.mistake(
            file, DumpReader.lineOf(node), requireNonNull(failure.getMessage()));
      }
      open.push(node);
      counter.add();
    }
    if (top == null) {
      throw new CommandFailure("the dump has no nodes");
    }
    return top;
  }
}
