package io.signalbox.server.inspect;

import io.signalbox.server.peers.InspectionFailure;
import io.signalbox.server.report.SessionQuery;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.nodes.Ids;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.tree.LockOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A {@link LockOrder}, with what one viewer may know of its nodes.
 *
 * @param first a page of the queue
 */
record LockQueue(LockOrder order, List<Place> first) {
  /** A contender. It has no node if the viewer may not read that. */
  record Place(String path, boolean holds, boolean isEnding, Optional<Node> node) {
    static Place of(ReadView view, String path, boolean holds, Optional<Node> node) {
      boolean isEnding =
          node.flatMap(Ids::owner)
              .filter(it -> view.get(view.tables().sessions().state(it)).isEnding())
              .isPresent();
      return new Place(path, holds, isEnding, node);
    }

    Optional<Long> session() {
      return node.flatMap(Ids::owner);
    }
  }

  /** It may miss. */
  static LockQueue of(VisibleTree tree, String path, int skipped) {
    tree.require(path);
    LockOrder order =
        LockOrder.of(
            path,
            tree.view(),
            why -> new InspectionFailure(InspectionFailure.Kind.BAD_QUESTION, why));
    tree.requireNotForbidden(order.path());
    List<Place> places = new ArrayList<>();
    for (String each :
        order.contenders().stream().skip(skipped).limit(SessionQuery.MAX_LISTED).toList()) {
      places.add(
          Place.of(
              tree.view(), each, skipped + places.size() < order.holders(), tree.readable(each)));
    }
    return new LockQueue(order, places);
  }
}
