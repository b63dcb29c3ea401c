package io.signalbox.layer.tree;

import io.signalbox.layer.data.Part;
import io.signalbox.layer.data.Paths;
import io.signalbox.layer.data.Snapshot;
import io.signalbox.layer.data.Tables;
import java.util.List;

/**
 * The numbered paths with one prefix that have a node or a follower. A sequential create learns its
 * name only from its parent, and would need a second round trip to look at that name. But a lock
 * has few such paths, so they are read along with the parent, and show that there is nothing to
 * look at.
 */
record Namesakes(Part<List<String>> nodes, Part<List<String>> followed) {
  /** Enough for all but the busiest locks. Past this the create simply looks. */
  private static final int MAX_PATHS = 32;

  static void want(Snapshot snapshot, String prefix) {
    if (Paths.isValid(Paths.numbered(prefix, 0))) {
      Namesakes namesakes = of(snapshot.tables(), prefix);
      snapshot.want(namesakes.nodes);
      snapshot.want(namesakes.followed);
    }
  }

  /** Whether the snapshot surely has no node and no follower at the prefix's path. It may miss. */
  static boolean ruleOut(Snapshot snapshot, String prefix, String path) {
    if (!Paths.isValid(path) || path.length() != prefix.length() + Paths.SUFFIX_DIGITS) {
      return false;
    }
    long misses = snapshot.misses();
    Namesakes namesakes = of(snapshot.tables(), prefix);
    return lacks(snapshot.get(namesakes.nodes), Paths.name(path))
        && lacks(snapshot.get(namesakes.followed), Paths.name(path))
        && snapshot.misses() == misses;
  }

  private static Namesakes of(Tables tables, String prefix) {
    String first = Paths.numbered(prefix, 0);
    String last = prefix + "9".repeat(Paths.SUFFIX_DIGITS);
    return new Namesakes(
        tables.nodes().namesBetween(first, last, MAX_PATHS),
        tables.logs().followedBetween(first, last, MAX_PATHS));
  }

  private static boolean lacks(List<String> names, String name) {
    return names.size() < MAX_PATHS && !names.contains(name);
  }
}
