package io.signalbox.server.maintenance;

import io.signalbox.runtime.Invariant;
import io.signalbox.server.quota.SubtreeCount;
import io.signalbox.server.schema.Quotas;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Usage;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.UnitOfWork;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts one quota's subtree, and corrects its counters. It reads both at the same version. Their
 * difference is then an error that later writes have not changed, so it can be added without
 * conflicting with any of them.
 *
 * <p>A subtree may be too large to read before the version is too old. The count then goes on at
 * newer ones, and may be off by what changed meanwhile. It is used only if the counters stood
 * still, or if the quota has had no count at all.
 */
final class QuotaRecount implements UnitOfWork {
  private record Start(long version, Quotas.Baseline baseline, Usage counters) {}

  private final StoreContext context;
  private final Quotas table;
  private final String path;
  private final Consumer<Usage> counted;
  private final SubtreeCount count;
  private @Nullable Start start;
  private long version;
  private @Nullable Usage error;

  /** The count is given once any correction has been made. */
  QuotaRecount(StoreContext context, String path, Consumer<Usage> counted) {
    this.context = context;
    this.table = context.tables().quotas();
    this.path = path;
    this.counted = counted;
    this.count = new SubtreeCount(path);
  }

  void start() {
    context
        .readRunner()
        .read(
            ReadRunner.FRESH,
            () -> true,
            at -> new Start(at.version(), at.get(table.baseline(path)), table.usage(path, at)),
            found -> {
              start = found;
              walkAt(found.version);
            });
  }

  /** Each step has a read view of its own, since a read view keeps all that it has read. */
  private void walkAt(long atVersion) {
    version = atVersion;
    if (count.isDone()) {
      context.readRunner().read(version, () -> true, at -> table.usage(path, at), this::conclude);
    } else {
      step(new ReadView(context.store(), context.tables(), version));
    }
  }

  private void step(ReadView view) {
    if (count.step(view)) {
      walkAt(version);
    } else {
      view.load(
          () -> step(view),
          () ->
              context
                  .readRunner()
                  .read(ReadRunner.FRESH, () -> true, ReadView::version, this::walkAt));
    }
  }

  private void conclude(Usage countersNow) {
    Invariant.check(start != null, "a recount has begun before it ends");
    error = count.total().minus(start.counters);
    boolean isExact = version == start.version || countersNow.equals(start.counters);
    if (start.baseline.isCounted() && (!isExact || error.equals(Usage.ZERO))) {
      counted.accept(count.total());
    } else {
      context.transactionRunner().submit(this);
    }
  }

  @Override
  public long minVersion() {
    return version;
  }

  @Override
  public void prefetch(Wants wants) {
    wants.view().want(table.baseline(path));
  }

  /**
   * Another baseline shows a new quota, another server's recount, or this one's earlier attempt.
   */
  @Override
  public void apply(TreeTransaction txn) {
    Invariant.check(start != null && error != null, "only a concluded recount is written");
    Quotas.Baseline now = txn.view().get(table.baseline(path));
    if (now.versionstamp() != 0 && now.equals(start.baseline)) {
      table.correct(path, error, txn.builder());
    }
  }

  @Override
  public void shrink() {
    throw new IllegalStateException("one correction fits in a transaction");
  }

  @Override
  public void done(long committed) {
    counted.accept(count.total());
  }
}
