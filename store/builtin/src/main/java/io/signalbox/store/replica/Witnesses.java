package io.signalbox.store.replica;

import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Report;
import java.util.Set;
import java.util.TreeSet;

/** The members that must deny a section before a forced replica may do without it. */
final class Witnesses {
  /** Those that the last force gave up, and that have not been heard since. */
  private final Set<Integer> lost = new TreeSet<>();

  private Set<Integer> heard = Set.of();

  void tick(GossipView view) {
    heard = view.reports().keySet();
    lost.removeAll(heard);
  }

  void onForce(Set<Integer> givenUp) {
    lost.clear();
    lost.addAll(givenUp);
  }

  /** Whether each of the others now says what it has. */
  boolean areAllPresent(GossipView view) {
    return view.layout().ids().stream()
        .allMatch(node -> lost.contains(node) || !view.data(node).equals(Report.Data.NONE));
  }

  /** Whether the node is heard in this view, and was not in the one before. Ask before the tick. */
  boolean hasReturned(int node, GossipView view) {
    return !view.isSilent(node) && !heard.contains(node);
  }
}
