package io.signalbox.server.tree;

import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Nodes.Aspect;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.Set;

/** What a {@link TreeTransaction} has seen of one path, and made of it. */
final class Entry {
  final Node stored;
  final boolean isReserved;
  final Set<Aspect> used = EnumSet.noneOf(Aspect.class);
  Set<String> touchedChildren = Set.of();
  Node node;
  boolean wasSet;

  /** Ruled out by {@link NumberedNames}, so that its parent's conflicts stand for its own. */
  boolean wasVacant;

  /** The same for the subscribers of its data. */
  boolean hasNoSubscribers;

  Entry(Node stored, boolean isReserved) {
    this.isReserved = isReserved;
    this.stored = stored;
    this.node = stored;
  }

  static Entry vacant(boolean hasNoSubscribers) {
    Entry entry = new Entry(Node.NONE, false);
    entry.wasVacant = true;
    entry.hasNoSubscribers = hasNoSubscribers;
    return entry;
  }

  /** Whether a transaction like this one would not conflict with it. */
  boolean onlyNumbers() {
    return isReserved && !dependsOnChildren();
  }

  boolean dependsOnChildren() {
    return used.contains(Aspect.CHILDREN) || used.contains(Aspect.EVERYTHING);
  }

  /** Whether the node still has the ACL that it has in the store. */
  boolean keepsAcl() {
    return stored.exists() && node.sharesIdentityWith(stored);
  }

  void touch(String child) {
    if (touchedChildren.isEmpty()) {
      touchedChildren = new LinkedHashSet<>();
    }
    touchedChildren.add(child);
  }
}
