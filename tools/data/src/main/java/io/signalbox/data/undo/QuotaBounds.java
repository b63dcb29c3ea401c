package io.signalbox.data.undo;

import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.nodes.Quotas;
import io.signalbox.server.tree.PutBack;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Keeps an undo from making a quota that no client could, and that would bind nothing. */
final class QuotaBounds {
  private QuotaBounds() {}

  /** Returns the nodes, or throws. It may miss. */
  static List<PutBack> check(List<PutBack> nodes, ReadView view) {
    List<String> added =
        nodes.stream().flatMap(it -> Quotas.limitedBy(it.path()).stream()).toList();
    if (!added.isEmpty()) {
      Set<String> all = new HashSet<>(view.get(view.tables().quotas().list()).keySet());
      for (String path : added) {
        if (path.length() > Quotas.MAX_PATH_CHARS
            || (all.add(path) && all.size() > Quotas.MAX_QUOTAS)) {
          throw new TransferFailure(
              "the quota on %.300s would be one too many, or its path too long".formatted(path));
        }
      }
    }
    return nodes;
  }
}
