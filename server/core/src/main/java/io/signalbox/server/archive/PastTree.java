package io.signalbox.server.archive;

import io.signalbox.server.archive.PastNode.Highest;
import io.signalbox.server.schema.Ancestry;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.transfer.BackupNote;
import io.signalbox.server.transfer.Item;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The whole tree of one moment, without its ephemerals, for an empty store. Whichever of a node's
 * numbers the lost tree took further lies above the highest that the archive knows.
 *
 * @param knownThrough the archive's end, or the start of its next gap
 */
public record PastTree(
    Iterable<Item> items, int ephemerals, Moment knownThrough, Ancestry ancestry) {
  /** For a zxid that {@link Archive#zxidOf} gave. */
  public static PastTree at(Archive archive, long zxid) {
    Subtree then = new Subtree(Paths.ROOT);
    Subtree later = new Subtree(Paths.ROOT);
    BackupNote note = archive.replay(zxid, List.of(then, later));
    int ephemerals = then.dropEphemerals();
    Map<String, PastNode> nodes = then.nodes();
    later.keepHighestOnlyAt(nodes::containsKey);
    List<Gap> gaps = archive.gapsAfter(zxid);
    Moment end = gaps.isEmpty() ? archive.end() : gaps.getFirst().from();
    archive.read(When.zxid(zxid), When.zxid(end.zxid()), later::apply);
    nodes.forEach((path, node) -> raise(node, later.nodes().get(path), later.highestAt(path)));
    return new PastTree(
        () -> nodes.entrySet().stream().map(it -> it.getValue().toItem(it.getKey())).iterator(),
        ephemerals,
        end,
        note.ancestry());
  }

  private static void raise(PastNode node, @Nullable PastNode last, Highest highest) {
    Highest next = highest.next();
    Highest reached = last != null && last.czxid == node.czxid ? last.numbers() : next;
    node.version = reached.version() == node.version ? node.version : next.version();
    node.aversion = reached.aversion() == node.aversion ? node.aversion : next.aversion();
    node.counter = reached.counter() == node.counter ? node.counter : next.counter();
  }
}
