package io.signalbox.server.watch;

import io.signalbox.server.flow.Lane;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.ChangeFeeds.Fence;
import io.signalbox.server.schema.events.UnconfirmedEvents;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.SessionState;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.UnitOfWork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A small change to a session's own records, made only while the connection has the session. It
 * needs no receipt: to make it twice must be harmless, and an attempt that comes late conflicts
 * with the one that succeeded.
 */
final class SessionUpdate implements UnitOfWork {
  private final StoreContext context;
  private final WatchClient client;
  private final Fence fence;
  private final long session;
  private final List<BiConsumer<SessionState, TransactionBuilder>> changes = new ArrayList<>(0);
  private List<Change> unsaved = List.of();
  private long trimThrough;
  private int weightBytes;
  private long minVersion;
  private LongConsumer then = _ -> {};

  SessionUpdate(StoreContext context, WatchClient client, Fence fence) {
    this.context = context;
    this.client = client;
    this.fence = fence;
    this.session = fence.session();
  }

  void add(int bytes, Consumer<TransactionBuilder> change) {
    weightBytes += bytes;
    changes.add((_, into) -> change.accept(into));
  }

  /** Keeps events of one-shot watches. Many take transactions of their own, ahead of the rest. */
  void save(List<Change> events) {
    unsaved = events;
  }

  /** Trims the session's log, unless it has been trimmed further. */
  void trim(long throughZxid) {
    trimThrough = throughZxid;
  }

  void takePassword() {
    changes.add(
        (state, into) ->
            context.tables().sessions().write(session, state.withPasswordWithheld(), into));
  }

  boolean isEmpty() {
    return changes.isEmpty() && unsaved.isEmpty() && trimThrough == 0;
  }

  /** Takes a version that shows the connection attached, and gives one that includes this. */
  void commit(long version, LongConsumer done) {
    commit(version, done, work -> context.transactionRunner().submit(Lane.CHORES, "", work));
  }

  /** The same, in its client's turn and not behind other sessions' chores. */
  void commitForACall(long version, LongConsumer done) {
    String name = "session " + session;
    commit(
        version,
        done,
        work -> context.transactionRunner().submit(Lane.RESUBSCRIPTION, name, name, work));
  }

  private void commit(long version, LongConsumer done, Consumer<UnitOfWork> runner) {
    List<Change> piece = Pieces.first(unsaved);
    SessionUpdate next =
        piece.size() == unsaved.size() ? this : new SessionUpdate(context, client, fence);
    unsaved = unsaved.subList(piece.size(), unsaved.size());
    UnconfirmedEvents table = context.tables().unconfirmed();
    piece.forEach(event -> next.add(event.weightBytes(), into -> table.keep(session, event, into)));
    LongConsumer rest = unsaved.isEmpty() ? done : later -> commit(later, done, runner);
    next.minVersion = version;
    next.then = rest;
    runner.accept(next);
  }

  @Override
  public long minVersion() {
    return minVersion;
  }

  @Override
  public int weightBytes() {
    return weightBytes;
  }

  @Override
  public void prefetch(Wants wants) {
    wants.view().want(wants.tables().sessions().state(session));
    if (trimThrough > 0) {
      wants.view().want(wants.tables().watchTables().trimmedThrough(session));
    }
  }

  @Override
  public void apply(TreeTransaction txn) {
    Tables tables = txn.tables();
    SessionState state = txn.view().get(tables.sessions().state(session));
    if (state.admits(fence.epoch())) {
      tables.watchTables().takeTurn(session, txn.builder());
      changes.forEach(change -> change.accept(state, txn.builder()));
      if (trimThrough > 0
          && txn.view().get(tables.watchTables().trimmedThrough(session)) < trimThrough) {
        tables.watchTables().trim(session, trimThrough, txn.builder());
      }
    }
  }

  @Override
  public boolean shouldRetry() {
    return client.isOpen();
  }

  @Override
  public void done(long version) {
    if (client.isOpen()) {
      then.accept(version);
    }
  }
}
