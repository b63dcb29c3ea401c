package io.signalbox.server.txn;

import io.signalbox.contract.Outcome;
import io.signalbox.server.schema.AclHolds;
import io.signalbox.server.schema.TransactionBuilder;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link AclHolds} of one unit of work, from its lost race until its commit. They are sent just
 * ahead of an attempt, which does not wait for them. If it loses too, they are there for the next.
 */
public final class AclHolder {
  /** Past this age anybody may remove a hold, whose server has probably died. */
  public static final Duration LIFETIME = Duration.ofSeconds(4);

  private static final class Hold {
    private final Set<String> paths;
    private final long sentNanos;

    /** Zero until it has committed. */
    private long versionstamp;

    Hold(Collection<String> paths, long sentNanos) {
      this.paths = Set.copyOf(paths);
      this.sentNanos = sentNanos;
    }
  }

  private final GroupCommit.Context context;
  private @Nullable Hold current;

  AclHolder(GroupCommit.Context context) {
    this.context = context;
  }

  boolean holdsNothing() {
    return current == null;
  }

  /** Holds these in place of any others, unless it does so already or the commit fails. */
  void hold(Collection<String> wanted) {
    if (wanted.isEmpty() || (current != null && current.paths.containsAll(wanted))) {
      return;
    }
    TransactionBuilder builder = releasing(current);
    context.tables().aclHolds().place(wanted, builder);
    Hold hold = new Hold(wanted, context.loop().nowNanos());
    current = hold;
    context.store().commit(builder.toTransaction(0, 1), outcome -> onPlaced(hold, outcome));
  }

  private void onPlaced(Hold hold, Outcome outcome) {
    if (outcome instanceof Outcome.Committed committed) {
      hold.versionstamp = committed.firstVersionstamp();
    }
    if (hold != current) {
      remove(hold);
    } else if (hold.versionstamp == 0) {
      current = null;
    }
  }

  /** An old hold may have been removed, and is then placed anew. */
  void onConflict() {
    if (current != null && context.loop().nowNanos() - current.sentNanos >= LIFETIME.toNanos()) {
      release();
    }
  }

  void release() {
    remove(current);
    current = null;
  }

  /** If that fails, it lapses. */
  private void remove(@Nullable Hold hold) {
    if (hold != null && hold.versionstamp != 0) {
      context.store().commit(releasing(hold).toTransaction(0, 1), _ -> {});
    }
  }

  private TransactionBuilder releasing(@Nullable Hold hold) {
    TransactionBuilder builder = new TransactionBuilder();
    if (hold != null && hold.versionstamp != 0) {
      context.tables().aclHolds().release(hold.paths, hold.versionstamp, builder);
    }
    return builder;
  }
}
