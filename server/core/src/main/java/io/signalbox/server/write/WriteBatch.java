package io.signalbox.server.write;

import io.signalbox.protocol.Call;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.schema.BatchId;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.schema.WatchTables;
import io.signalbox.server.tree.TreeTransaction;
import java.util.List;

/**
 * What a session wants from its next transaction. It is immutable, and may go to any loop of any
 * server, and to several.
 *
 * @param minVersion shows this connection attached, and every reply that it has sent
 * @param calls consecutive reads and writes, or none
 * @param setbacks how many copies have come before this one, as far as this server knows
 */
public record WriteBatch(
    BatchId id,
    Credentials credentials,
    long minVersion,
    List<Call> calls,
    Upkeep upkeep,
    LivenessHint hint,
    int setbacks) {
  /** A long batch may meet new rivals at every attempt. From this setback on, each halves it. */
  private static final int SETBACKS_TO_HALVE = 3;

  public WriteBatch(
      BatchId id,
      Credentials credentials,
      long minVersion,
      List<Call> calls,
      Upkeep upkeep,
      LivenessHint hint) {
    this(id, credentials, minVersion, calls, upkeep, hint, 0);
  }

  /**
   * What the session wants done to its own records.
   *
   * @param feed through which it wants to hear of the watches that it subscribes to
   * @param trimThrough how far to trim its log; a zero trims nothing
   * @param dropCopiesThrough the same for the copies of its events
   * @param clearsReceipt whether the receipt that this batch's replaces may be a big one
   */
  public record Upkeep(
      int feed,
      List<Watch> subscribe,
      List<Watch> unsubscribe,
      long trimThrough,
      long dropCopiesThrough,
      boolean clearsReceipt) {
    public static final Upkeep NONE = new Upkeep(0, List.of(), List.of(), 0, 0, false);

    public static Upkeep subscribing(int feed, List<Watch> watches) {
      return watches.isEmpty() ? NONE : new Upkeep(feed, watches, List.of(), 0, 0, false);
    }

    void apply(BatchId batch, TreeTransaction txn) {
      if (this == NONE) {
        return;
      }
      long session = batch.session();
      Tables tables = txn.tables();
      TransactionBuilder into = txn.builder();
      subscribe.forEach(watch -> txn.subscribe(new WatchTables.Subscriber(session, feed), watch));
      unsubscribe.forEach(watch -> tables.watchTables().unsubscribe(session, watch, into));
      if (clearsReceipt) {
        tables.sessions().clearReceipt(batch, into);
      }
      if (trimThrough > 0) {
        tables.watchTables().trim(session, trimThrough, into);
      }
      if (dropCopiesThrough > 0) {
        tables.unconfirmed().dropFolded(session, dropCopiesThrough, into);
      }
    }

    public Upkeep clearingReceipt() {
      return new Upkeep(feed, subscribe, unsubscribe, trimThrough, dropCopiesThrough, true);
    }
  }

  public WriteBatch from(long version) {
    return new WriteBatch(
        id, credentials, Math.max(minVersion, version), calls, upkeep, hint, setbacks);
  }

  public WriteBatch with(LivenessHint other) {
    return new WriteBatch(id, credentials, minVersion, calls, upkeep, other, setbacks);
  }

  /** The copy to try next, given whether this one is known to have ended. */
  WriteBatch afterSetback(boolean isOver) {
    var next =
        new WriteBatch(id, credentials, minVersion, calls, upkeep, hint.next(isOver), setbacks + 1);
    return next.setbacks < SETBACKS_TO_HALVE || calls.size() < 2
        ? next
        : next.first(calls.size() / 2);
  }

  /** The same batch with less to do. Its receipt will tell how much it did. */
  WriteBatch first(int count) {
    return new WriteBatch(
        id, credentials, minVersion, calls.subList(0, count), upkeep, hint, setbacks);
  }
}
