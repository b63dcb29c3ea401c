package io.signalbox.data.item;

import io.signalbox.server.recovery.CounterJump;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.VersionSkips;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes;

/** Raises the counters of a copy's items by a {@link CounterJump}. */
public record ItemCounters(CounterJump counterJump) {
  /** No store holds so many, so a counter that is lowered to this still covers those that live. */
  private static final long MOST_CHILDREN = 1 << 28;

  /** The item as it is to be served. Of its Stat, only the cversion can differ. */
  public Item raise(Item item) {
    return item instanceof Item.Node node && mayBeRaised(node)
        ? node.withChildrenCreated(
            node.childrenCreated() + counterJump.step(node.childrenCreated()))
        : item;
  }

  /**
   * The same for an item that moves from one set of offsets to another. Its counter changes only if
   * the new offset skips more or less than it should, so a leaf takes no more room than it did.
   */
  public Item raise(Item item, NameOffsets before, NameOffsets after) {
    Item raised = removeOffset(raise(addOffset(item, before)), after);
    return item instanceof Item.Node old && raised instanceof Item.Node node
        ? node.withChildrenCreated(
            Math.max(node.childrenCreated(), Math.min(old.childrenCreated(), MOST_CHILDREN)))
        : item;
  }

  /** The item for a reader that knows no offsets: its counter is its next sequential name. */
  public static Item addOffset(Item item, NameOffsets offsets) {
    return offset(item, offsets, 1);
  }

  /** Undoes {@link #addOffset}. */
  public static Item removeOffset(Item item, NameOffsets offsets) {
    return offset(item, offsets, -1);
  }

  /** A stored node, with the cversion that clients read. */
  public static Item.Node shown(Item.Node node, VersionSkips skips) {
    long skipped = skips.shownNames(node.czxid(), node.childrenCreated());
    return skipped == 0 ? node : node.withChildrenCreated(node.childrenCreated() + skipped);
  }

  /** The item for a reader that cannot skip a node's lost versions when it next changes that. */
  public static Item withVersionsSkipped(Item item, VersionSkips skips) {
    if (skips.skips().isEmpty()
        || !(item instanceof Item.Node node)
        || node.path().equals(Nodes.CONFIG)) {
      return item;
    }
    Node state = Items.toNode(node);
    int version = skips.highestVersion(state);
    int aversion = skips.highestAclVersion(state);
    return version == node.version() && aversion == node.aversion()
        ? item
        : node.withVersions(version, aversion);
  }

  private static Item offset(Item item, NameOffsets offsets, int sign) {
    return !offsets.steps().isEmpty() && item instanceof Item.Node node && mayBeRaised(node)
        ? node.withChildrenCreated(node.childrenCreated() + sign * offsets.of(node.czxid()))
        : item;
  }

  /** Whether the item may have had sequential children, and gets less than the whole margin. */
  public boolean fallsShortAt(Item item) {
    return item instanceof Item.Node node
        && mayBeParent(node)
        && (mayBeRaised(node) ? counterJump.step(node.childrenCreated()) : 0)
            < counterJump.counterMargin();
  }

  private static boolean mayBeParent(Item.Node node) {
    return CounterJump.mayBeParent(node.path(), node.owner());
  }

  /** Whether its counter may be raised at all. */
  public static boolean mayBeRaised(Item.Node node) {
    return mayBeParent(node) && CounterJump.isInUse(node.childrenCreated(), node.lifespan());
  }
}
