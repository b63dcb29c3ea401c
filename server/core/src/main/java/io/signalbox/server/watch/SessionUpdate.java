package io.signalbox.server.watch;

import io.signalbox.server.schema.ChangeFeeds.Fence;
import io.signalbox.server.schema.SessionState;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import io.signalbox.server.txn.UnitOfWork;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * A small change to a session's own records, made only while the connection has the session. It
 * needs no receipt, since to make it twice must be harmless.
 *
 * @param minVersion shows the connection attached
 */
public record SessionUpdate(
    Fence connection,
    long minVersion,
    int weightBytes,
    BooleanSupplier wanted,
    BiConsumer<SessionState, TransactionBuilder> change,
    LongConsumer then)
    implements UnitOfWork {
  @Override
  public void prefetch(Wants wants) {
    wants.view().want(wants.tables().sessions().state(connection.session()));
  }

  @Override
  public void apply(TreeTransaction txn) {
    SessionState state = txn.view().get(txn.tables().sessions().state(connection.session()));
    if (state.admits(connection.epoch())) {
      txn.tables().sessions().dependOnEntry(connection.session(), txn.builder());
      change.accept(state, txn.builder());
    }
  }

  @Override
  public void shrink() {
    throw new IllegalStateException("an update of a session's records is always small");
  }

  @Override
  public boolean shouldRetry() {
    return wanted.getAsBoolean();
  }

  @Override
  public void done(long version) {
    if (wanted.getAsBoolean()) {
      then.accept(version);
    }
  }
}
