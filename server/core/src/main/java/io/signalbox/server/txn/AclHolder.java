package io.signalbox.server.txn;

import io.signalbox.contract.Outcome;
import io.signalbox.server.schema.AclHolds;
import io.signalbox.server.schema.TransactionBuilder;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;

/** The {@link AclHolds} of one unit of work, from its lost race until its commit. */
public final class AclHolder {
  /** Past this age anybody may remove a hold, whose server has probably died. */
  public static final Duration LIFETIME = Duration.ofSeconds(4);

  private final GroupCommit.Context context;
  private Set<String> paths = Set.of();
  private long versionstamp;
  private long sentNanos;

  AclHolder(GroupCommit.Context context) {
    this.context = context;
  }

  boolean holds(Collection<String> wanted) {
    return paths.containsAll(wanted);
  }

  boolean holdsNothing() {
    return paths.isEmpty();
  }

  /** Holds these in place of any others, unless the commit fails, and then goes on. */
  void hold(Collection<String> wanted, Runnable then) {
    TransactionBuilder builder = releasing();
    context.tables().aclHolds().place(wanted, builder);
    sentNanos = context.loop().nowNanos();
    context
        .store()
        .commit(
            builder.toTransaction(0, 1),
            outcome -> {
              if (outcome instanceof Outcome.Committed committed) {
                paths = Set.copyOf(wanted);
                versionstamp = committed.firstVersionstamp();
              }
              then.run();
            });
  }

  /** An old hold may have been removed, and is then placed anew. */
  void onConflict() {
    if (context.loop().nowNanos() - sentNanos >= LIFETIME.toNanos()) {
      release();
    }
  }

  /** If that fails, they lapse. */
  void release() {
    if (!paths.isEmpty()) {
      context.store().commit(releasing().toTransaction(0, 1), _ -> {});
    }
  }

  private TransactionBuilder releasing() {
    TransactionBuilder builder = new TransactionBuilder();
    context.tables().aclHolds().release(paths, versionstamp, builder);
    paths = Set.of();
    return builder;
  }
}
