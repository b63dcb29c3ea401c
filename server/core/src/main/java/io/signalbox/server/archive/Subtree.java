package io.signalbox.server.archive;

import io.signalbox.server.archive.PastNode.Highest;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.NodeChange;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.transfer.Item;
import io.signalbox.server.transfer.TransferFailure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The nodes at and under one path, in memory: a base's, and then as each change leaves them. */
public final class Subtree {
  private final String root;
  private final Map<String, PastNode> nodes = new HashMap<>();

  /** Of the nodes that have been deleted, unless theirs were all zero. */
  private final Map<String, Highest> highestOfDeleted = new HashMap<>();

  private Predicate<String> isOfInterest = _ -> true;

  /** The base's, since the change stream has only nodes. */
  private Optional<Item> rules = Optional.empty();

  Subtree(String root) {
    this.root = root;
  }

  /** Whether the path is the root, or lies under it. */
  public static boolean contains(String root, String path) {
    return path.startsWith(root)
        && (path.length() == root.length()
            || root.equals(Paths.ROOT)
            || path.charAt(root.length()) == '/');
  }

  Map<String, PastNode> nodes() {
    return nodes;
  }

  /** Of all the nodes that have been at the path since the base. */
  Highest highestAt(String path) {
    Highest deleted = highestOfDeleted.getOrDefault(path, Highest.NONE);
    return nodes.get(path) instanceof PastNode node ? deleted.max(node.numbers()) : deleted;
  }

  /** Saves memory: {@link #highestAt} will be asked only for these paths. */
  void keepHighestOnlyAt(Predicate<String> paths) {
    isOfInterest = paths;
    highestOfDeleted.keySet().removeIf(paths.negate());
  }

  Optional<Item> rules() {
    return rules;
  }

  void add(Item item) {
    rules = item instanceof Item.Rules ? Optional.of(item) : rules;
    if (item instanceof Item.Node node && contains(root, node.path())) {
      nodes.put(node.path(), new PastNode(node));
    }
  }

  void apply(NodeChange change) {
    String path = change.path();
    if (!contains(root, path)) {
      return;
    }
    switch (change.effect()) {
      case NodeChange.Created created -> {
        if (nodes.put(path, new PastNode(change, created)) != null) {
          throw contradiction(change);
        }
        countChild(change, 1);
      }
      case NodeChange.Deleted _ -> {
        Highest numbers = existing(path, change).numbers();
        if (!numbers.equals(Highest.NONE) && isOfInterest.test(path)) {
          highestOfDeleted.merge(path, numbers, Highest::max);
        }
        nodes.remove(path);
        countChild(change, -1);
      }
      case NodeChange.DataSet set -> {
        PastNode node = existing(path, change);
        node.data = set.data();
        node.version = Node.nextVersion(node.version) + set.skippedVersions();
        node.mzxid = change.zxid();
        node.mtime = change.millis();
      }
      case NodeChange.AclSet set -> {
        PastNode node = existing(path, change);
        node.acl = set.acl();
        node.aversion = set.aversion();
      }
      case NodeChange.CounterRaised(long by) -> {
        PastNode node = existing(path, change);
        node.counter += by;
        node.pzxid = change.zxid();
      }
    }
  }

  /** Tells how many there were. */
  int dropEphemerals() {
    List<String> paths =
        nodes.entrySet().stream()
            .filter(each -> each.getValue().isEphemeral())
            .map(Map.Entry::getKey)
            .toList();
    for (String path : paths) {
      nodes.remove(path);
      if (nodes.get(Paths.parent(path)) instanceof PastNode parent) {
        parent.children--;
      }
    }
    return paths.size();
  }

  private void countChild(NodeChange change, int more) {
    if (!change.path().equals(root)) {
      PastNode parent = existing(Paths.parent(change.path()), change);
      parent.children += more;
      parent.counter += Math.max(0, more);
      parent.pzxid = change.zxid();
    }
  }

  private PastNode existing(String path, NodeChange change) {
    if (nodes.get(path) instanceof PastNode node) {
      return node;
    }
    throw contradiction(change);
  }

  private static TransferFailure contradiction(NodeChange change) {
    return new TransferFailure(
        "the archive's change to %.200s at zxid 0x%x does not follow from those before it"
            .formatted(change.path(), change.zxid()));
  }
}
