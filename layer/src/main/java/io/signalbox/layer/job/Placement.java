package io.signalbox.layer.job;

import io.signalbox.layer.data.Bulletin;
import io.signalbox.layer.data.Node;
import io.signalbox.layer.data.Node.Mark;
import io.signalbox.layer.tree.Draft;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Where an order belongs, going by the marks on its nodes and by what has just aborted it.
 *
 * <p>A contended node is its own home. An order that needs two of them would starve between their
 * owners, so it <i>tangles</i> them: their marks then name the one home that all tangled nodes
 * share, until no such order has come for a mark's lifetime.
 *
 * @param home null if the order may run anywhere
 * @param moves marks that must be written before the order can count on that home
 * @param renewals marks that are right, but will lapse unless they are written again
 */
record Placement(String home, Map<String, Mark> moves, Map<String, Mark> renewals) {
  /** The home of all tangled nodes. It is no path. */
  static final String KNOT = "";

  static final long NEVER_ABORTED = Long.MAX_VALUE;

  private static final Placement ANYWHERE = new Placement(null, Map.of(), Map.of());

  /** The order's last attempt, if it had one, read at {@code abortedVersion}. */
  static Placement of(List<Touch> touches, long abortedVersion, Bulletin bulletin, Draft draft) {
    Map<String, Mark> needed = new LinkedHashMap<>(2);
    for (Touch touch : touches) {
      Node node = draft.stored(touch.path());
      Mark mark = node.liveMark(bulletin);
      boolean disturbed = node.exists() && touch.wasDisturbed(node, abortedVersion);
      if (disturbed || (mark != null && touch.honours(mark))) {
        Mark need = Mark.drafted(false, disturbed && touch.role().concernsData());
        needed.merge(touch.path(), mark == null ? need : need.with(mark), Mark::with);
      }
    }
    if (needed.isEmpty()) {
      return ANYWHERE;
    }
    boolean tangles = needed.size() > 1;
    Map<String, Mark> moves = new LinkedHashMap<>(2);
    Map<String, Mark> renewals = new LinkedHashMap<>(2);
    needed.forEach(
        (path, need) -> {
          Mark wanted = need.with(Mark.drafted(tangles, false));
          Mark mark = draft.stored(path).liveMark(bulletin);
          if (mark == null || !mark.includes(wanted)) {
            moves.put(path, wanted);
          } else if (mark.stamp() <= bulletin.agingThrough() && tangles == mark.tangled()) {
            renewals.put(path, wanted);
          }
        });
    var first = needed.entrySet().iterator().next();
    return new Placement(
        tangles || first.getValue().tangled() ? KNOT : first.getKey(), moves, renewals);
  }
}
