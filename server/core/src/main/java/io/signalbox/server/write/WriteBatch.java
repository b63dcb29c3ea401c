package io.signalbox.server.write;

import io.signalbox.protocol.Call;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.schema.BatchId;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.schema.Watch;
import java.util.List;

/**
 * What a session wants from its next transaction. It is immutable, and may go to any loop of any
 * server, and to several.
 *
 * @param minVersion shows this connection attached, and every reply that it has sent
 * @param calls consecutive reads and writes, or none
 */
public record WriteBatch(
    BatchId id,
    Credentials credentials,
    long minVersion,
    List<Call> calls,
    Upkeep upkeep,
    LivenessHint hint) {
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
    public static Upkeep subscribing(int feed, List<Watch> watches) {
      return new Upkeep(feed, watches, List.of(), 0, 0, false);
    }

    void dropEvents(long session, Tables tables, TransactionBuilder into) {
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

  Caller caller() {
    return new Caller(id.session(), credentials);
  }

  public WriteBatch from(long version) {
    return new WriteBatch(id, credentials, Math.max(minVersion, version), calls, upkeep, hint);
  }

  /** Another copy of this batch, for when the first is over or its outcome is unknown. */
  public WriteBatch with(LivenessHint other) {
    return new WriteBatch(id, credentials, minVersion, calls, upkeep, other);
  }

  /** The same batch with less to do. Its receipt will tell how much it did. */
  WriteBatch first(int count) {
    return new WriteBatch(id, credentials, minVersion, calls.subList(0, count), upkeep, hint);
  }
}
