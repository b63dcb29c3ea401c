package io.signalbox.server.maintenance;

import io.signalbox.runtime.Invariant;
import io.signalbox.server.schema.ChangeFeeds;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.UnitOfWork;
import java.util.List;

/** Drops the old end of the shared feed, and with it of each watch's history, in bounded steps. */
final class SharedFeedTrimming implements UnitOfWork {
  /** Usually a few hundred kB. */
  private static final int MAX_STEP_ENTRIES = 2000;

  /** Clients choose how long paths and ACLs are. This is the weight of some 20 of the longest. */
  private static final int MAX_STEP_BYTES = 4 << 20;

  private final StoreContext context;
  private final long throughZxid;
  private final Runnable finished;
  private long minVersion;
  private int stepEntries = MAX_STEP_ENTRIES;
  private int entriesDrafted;

  SharedFeedTrimming(StoreContext context, long throughZxid, long minVersion, Runnable finished) {
    this.context = context;
    this.throughZxid = throughZxid;
    this.minVersion = minVersion;
    this.finished = finished;
  }

  @Override
  public long minVersion() {
    return minVersion;
  }

  @Override
  public void prefetch(TreeTransaction txn) {
    oldest(txn);
  }

  @Override
  public void apply(TreeTransaction txn) {
    List<ChangeFeeds.Entry> entries = oldest(txn);
    entriesDrafted = entries.size();
    if (!entries.isEmpty()) {
      txn.tables().watchTables().trimHistories(entries, txn.builder());
      txn.tables().feeds().trim(ChangeFeeds.SHARED, entries.getLast(), txn.builder());
    }
  }

  /** Shortens the step until its entries fit in their allowance. It may miss. */
  private List<ChangeFeeds.Entry> oldest(TreeTransaction txn) {
    var rows = txn.tables().feeds().oldest(ChangeFeeds.SHARED, throughZxid, stepEntries);
    var page = txn.view().weigh(MAX_STEP_BYTES, view -> view.get(rows));
    if (page.isOverweight()) {
      shrink();
      return oldest(txn);
    }
    return page.result().entries();
  }

  @Override
  public void shrink() {
    Invariant.check(stepEntries > 1, "one entry fits in a transaction");
    stepEntries /= 2;
  }

  @Override
  public void done(long version) {
    minVersion = version;
    context.meters().counter("signalbox.feeds.trimmed").increment(entriesDrafted);
    if (entriesDrafted >= stepEntries) {
      stepEntries = Math.min(MAX_STEP_ENTRIES, 2 * stepEntries);
      context.transactionRunner().submit(this);
    } else {
      finished.run();
    }
  }
}
