package io.signalbox.server.watch;

import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import io.signalbox.server.txn.UnitOfWork;
import java.util.function.Consumer;

/**
 * Something that a connection leaves in the store for the session's next. It must not write for a
 * session that has gone, and must not be aborted by the reconnect that it is for. So it depends on
 * one subscription, its <i>anchor</i>.
 */
final class PartingNote implements UnitOfWork {
  /** The next connection can do without it, so it does not wait out an outage. */
  private static final int MAX_ATTEMPTS = 3;

  private final long session;
  private final Watch anchor;
  private final long minVersion;
  private final Consumer<TransactionBuilder> note;
  private final Runnable over;
  private int attempts;

  PartingNote(
      long session,
      Watch anchor,
      long minVersion,
      Consumer<TransactionBuilder> note,
      Runnable over) {
    this.session = session;
    this.anchor = anchor;
    this.minVersion = minVersion;
    this.note = note;
    this.over = over;
  }

  @Override
  public long minVersion() {
    return minVersion;
  }

  @Override
  public void prefetch(Wants wants) {
    wants.view().want(wants.tables().watchTables().isSubscribed(session, anchor));
  }

  @Override
  public void apply(TreeTransaction txn) {
    if (txn.view().get(txn.tables().watchTables().isSubscribed(session, anchor))) {
      txn.tables().watchTables().dependOnSubscription(session, anchor, txn.builder());
      note.accept(txn.builder());
    }
  }

  @Override
  public boolean shouldRetry() {
    return ++attempts < MAX_ATTEMPTS;
  }

  @Override
  public void done(long version) {
    over.run();
  }

  @Override
  public void dropped() {
    over.run();
  }
}
