package io.signalbox.server.standby;

import static java.util.Objects.requireNonNull;

import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.NodeChange;
import io.signalbox.server.schema.Nodes;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.transfer.Leap;
import io.signalbox.server.transfer.LoadedQuotas;
import io.signalbox.server.transfer.TransferFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Some of a standby's nodes as a run of changes leaves them. A transaction writes only each node's
 * last state.
 *
 * <p>Counters of sequential names are kept ahead of the primary's from the start, since a promotion
 * has no time to rewrite every node.
 */
final class Draft {
  /** What a restore would add for an hour of lost writes. */
  static final Leap LEAD = Leap.over(0, Duration.ofHours(1));

  private static final class Entry {
    private Node written = Node.NONE;
    private Node node = Node.NONE;
    private boolean isListed;
  }

  private final Map<String, Entry> entries;
  private final List<String> unread = new ArrayList<>();
  private final List<String> changed = new ArrayList<>();

  Draft() {
    entries = Map.of();
  }

  /** One for these changes. The store may not show yet what the last draft wrote. */
  Draft(List<NodeChange> changes, Draft last) {
    entries = HashMap.newHashMap(2 * changes.size());
    for (NodeChange change : changes) {
      want(change.path(), last);
      if (change.effect() instanceof NodeChange.Created
          || change.effect() instanceof NodeChange.Deleted) {
        want(Paths.parent(change.path()), last);
      }
    }
  }

  /** The paths whose nodes it must be {@linkplain #take given} first. */
  List<String> unread() {
    return unread;
  }

  void take(String path, Node stored) {
    Entry entry = entry(path);
    entry.written = stored;
    entry.node = stored;
  }

  void apply(NodeChange change) {
    String path = change.path();
    long zxid = change.zxid();
    Node node = node(path, !(change.effect() instanceof NodeChange.Created), change);
    switch (change.effect()) {
      case NodeChange.Created it -> {
        var identity =
            new Node.Identity(
                zxid, change.millis(), it.owner(), it.lifespan(), it.aversion(), it.acl());
        var content = Node.Content.of(zxid, change.millis(), it.version(), it.data().bytes());
        Node plain = new Node(identity, content, Node.Children.NEVER_ANY, null);
        put(path, leading(path, skipping(plain, it.childrenCreated())));
        changeChildren(Paths.parent(path), change, children -> children.plusOne(zxid, false));
      }
      case NodeChange.Deleted _ -> {
        put(path, Node.NONE);
        changeChildren(Paths.parent(path), change, children -> children.minusOne(zxid));
      }
      case NodeChange.DataSet it -> {
        int version = Node.nextVersion(node.content().version()) + it.skippedVersions();
        put(path, node.with(Node.Content.of(zxid, change.millis(), version, it.data().bytes())));
      }
      case NodeChange.AclSet it -> {
        Node.Identity old = node.identity();
        put(
            path,
            node.with(
                new Node.Identity(
                    old.czxid(),
                    old.ctime(),
                    old.owner(),
                    old.lifespan(),
                    it.aversion(),
                    it.acl())));
      }
      case NodeChange.CounterRaised(long by) ->
          changeChildren(path, change, children -> children.skipping(by, zxid));
    }
  }

  /** Writes what has changed since the last call. */
  void write(Nodes table, LoadedQuotas quotas, TransactionBuilder into) {
    for (String path : changed) {
      Entry entry = entry(path);
      table.write(path, entry.written, entry.node, into);
      quotas.note(path, entry.written, entry.node);
      entry.written = entry.node;
      entry.isListed = false;
    }
    changed.clear();
  }

  private void want(String path, Draft last) {
    if (entries.putIfAbsent(path, new Entry()) != null) {
      return;
    }
    if (last.entries.get(path) instanceof Entry known) {
      take(path, known.node);
    } else {
      unread.add(path);
    }
  }

  /** A container's counter stays zero until its first child, and takes its lead then. */
  private void changeChildren(String path, NodeChange change, UnaryOperator<Node.Children> how) {
    Node before = node(path, true, change);
    Node after = before.with(how.apply(before.children()));
    put(path, before.children().created() == 0 ? leading(path, after) : after);
  }

  private static Node leading(String path, Node node) {
    return skipping(node, LEAD.stepAt(path, node));
  }

  private static Node skipping(Node node, long names) {
    return names == 0 ? node : node.with(node.children().skipping(names, node.pzxid()));
  }

  private Node node(String path, boolean exists, NodeChange change) {
    Node node = entry(path).node;
    if (node.exists() != exists) {
      throw new TransferFailure(
          "the change to %.200s at zxid 0x%x does not follow from what the standby holds"
              .formatted(change.path(), change.zxid()));
    }
    return node;
  }

  private void put(String path, Node node) {
    Entry entry = entry(path);
    entry.node = node;
    if (!entry.isListed) {
      entry.isListed = true;
      changed.add(path);
    }
  }

  private Entry entry(String path) {
    return requireNonNull(entries.get(path));
  }
}
