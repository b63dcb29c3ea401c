package io.signalbox.server.txn;

import io.signalbox.runtime.Invariant;
import io.signalbox.server.quota.SubtreeCount;
import io.signalbox.server.schema.Quotas;
import io.signalbox.server.schema.Usage;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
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
public final class QuotaRecount implements UnitOfWork {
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
  public QuotaRecount(StoreContext context, String path, Consumer<Usage> counted) {
    this.context = context;
    this.table = context.tables().quotas();
    this.path = path;
    this.counted = counted;
    this.count = new SubtreeCount(path);
  }

  public void start() {
    start(true);
  }

  /** Only for a quota that is there, and has had no count since it was set. */
  public void startUnlessCounted() {
    start(false);
  }

  private void start(boolean inAnyCase) {
    context
        .readRunner()
        .read(
            ReadRunner.FRESH,
            () -> true,
            at -> new Start(at.version(), at.get(table.baseline(path)), table.usage(path, at)),
            found -> {
              start = found;
              if (inAnyCase
                  || (found.baseline.versionstamp() != 0 && !found.baseline.isCounted())) {
                new PacedCount(context, count, _ -> true, this::walked).start(found.version);
              } else {
                counted.accept(found.counters);
              }
            });
  }

  private void walked(long lastVersion) {
    version = lastVersion;
    context.readRunner().read(version, () -> true, at -> table.usage(path, at), this::conclude);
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
