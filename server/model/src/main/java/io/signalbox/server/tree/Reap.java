package io.signalbox.server.tree;

import io.signalbox.protocol.EventType;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Holds;
import io.signalbox.server.schema.nodes.Lifespan;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes.Aspect;
import io.signalbox.server.schema.nodes.ReapCandidates;
import io.signalbox.server.schema.nodes.ReapCandidates.Candidate;
import java.util.Optional;

/** Deletes a container or a TTL node, for no client and whatever its ACL. */
public record Reap(String path) {
  public void prefetch(Wants wants) {
    wants.change(path, EventType.DELETED);
    wants.change(Paths.parent(path), EventType.CHILDREN_CHANGED);
    wants.view().want(wants.tables().holds().earliest(Holds.Side.REQUEST, Paths.parent(path)));
  }

  /**
   * The node, if only time stands between it and its end. Only {@link #apply} depends on its
   * children and data, so a busy node cannot abort those who merely look.
   */
  public Optional<Node> candidate(TreeTransaction txn) {
    return Optional.of(txn.node(path, Aspect.EXISTENCE))
        .filter(node -> node.exists() && node.identity().lifespan().isLimited())
        .filter(node -> node.children().count() == 0)
        .filter(node -> node.identity().lifespan().hasTtl() || node.children().created() > 0);
  }

  /**
   * Whether it is a container of which this transaction has reaped a child. That has left it a new
   * candidate, in the place of any that the read view shows.
   */
  public boolean hasJustLostChild(TreeTransaction txn) {
    Node stored = txn.stored(path);
    return stored.exists()
        && stored.identity().lifespan().isContainer()
        && txn.peek(path).isSameNodeAs(stored)
        && txn.peek(path).children().deleted() > stored.children().deleted();
  }

  /** The node, if it has a long time to live. */
  public Optional<Node> longLived(TreeTransaction txn) {
    return Optional.of(txn.node(path, Aspect.EXISTENCE))
        .filter(node -> node.exists() && node.identity().lifespan().hasLongTtl());
  }

  /** Deletes a {@linkplain #candidate candidate}. */
  public void apply(TreeTransaction txn) {
    txn.nextSlot();
    boolean hasHadGrace = !txn.node(path, Aspect.EVERYTHING).identity().lifespan().hasTtl();
    txn.putChild(Paths.parent(path), path, Node.NONE);
    Node parent = txn.stored(Paths.parent(path));
    if (parent.exists() && parent.identity().lifespan().isLimited()) {
      // A chain of containers has had its grace once, and does not get it again at each level. But
      // one that another child has begun, or may be beginning at this moment, is not cut short.
      Candidate atOnce = Candidate.drafted(Paths.parent(path), Lifespan.UNLIMITED);
      ReapCandidates candidates = txn.tables().candidates();
      boolean isDue =
          hasHadGrace
              && parent.children().count() == 1
              && txn.view().get(candidates.inPlaceOf(atOnce)).stream()
                  .noneMatch(waiting -> waiting.delay().equals(Lifespan.CONTAINER));
      if (isDue) {
        candidates.dependOn(atOnce, txn.builder());
      }
      // The delete's own candidate would go with one that this transaction has already dropped.
      candidates.add(
          isDue ? atOnce : Candidate.drafted(atOnce.path(), Lifespan.CONTAINER), txn.builder());
    }
  }
}
