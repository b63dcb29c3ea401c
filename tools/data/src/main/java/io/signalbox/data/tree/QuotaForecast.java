package io.signalbox.data.tree;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.server.quota.Quota;
import io.signalbox.server.quota.QuotaIndex;
import io.signalbox.server.schema.nodes.Usage;
import io.signalbox.server.tree.Edit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds up what a dry run would create under each hard quota, which no one transaction sees. */
final class QuotaForecast {
  private final BlockingStore store;
  private final Map<String, Usage> used = new HashMap<>();
  private @Nullable QuotaIndex index;

  QuotaForecast(BlockingStore store) {
    this.store = store;
  }

  /** Tells whether there would be room for the edit's node, and counts it if so. */
  boolean admits(Edit edit) {
    if (index == null) {
      index = new QuotaIndex(store.look(view -> view.get(view.tables().quotas().list())));
    }
    Usage change = edit.usageIfCreated();
    List<Quota> over = index.over(edit.path()).stream().filter(it -> it.restricts(change)).toList();
    if (over.stream().anyMatch(it -> it.refuses(change, usageOf(it)))) {
      return false;
    }
    over.forEach(it -> used.merge(it.path(), change, Usage::plus));
    return true;
  }

  private Usage usageOf(Quota quota) {
    return used.computeIfAbsent(
        quota.path(), path -> store.look(view -> view.tables().quotas().usage(path, view)));
  }
}
