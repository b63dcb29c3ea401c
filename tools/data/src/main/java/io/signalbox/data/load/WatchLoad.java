package io.signalbox.data.load;

import io.signalbox.contract.Row;
import io.signalbox.data.item.Item;
import io.signalbox.data.item.Items;
import io.signalbox.data.snapshot.WatchScan;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.LimitedSessions;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.WatchRows;
import io.signalbox.server.schema.events.SubscriberLayout;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.ImportLock;
import io.signalbox.server.schema.sessions.Passwords;
import io.signalbox.server.schema.sessions.SessionState;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Writes what a {@link WatchScan} has read, so that to each session the move is like any reconnect.
 * It starts the sessions for which that holds.
 */
public final class WatchLoad {
  /** A subscription becomes up to five mutations. */
  private static final int COPIES = 5;

  private final Tables tables;
  private final WatchRows rows;
  private final long zxid;
  private final SubscriberLayout layout;
  private final Map<Long, Item.Session> unstarted = new LinkedHashMap<>();

  /**
   * For the sessions of a tree that shows the zxid.
   *
   * @param layout as it was at some moment while the store was locked for this load
   */
  public WatchLoad(
      Tables tables, Collection<Item.Session> sessions, long zxid, SubscriberLayout layout) {
    this.tables = tables;
    this.layout = layout;
    this.rows = new WatchRows(tables);
    this.zxid = zxid;
    sessions.forEach(it -> unstarted.put(it.id(), it));
  }

  /** About the most that a portable row takes in a transaction. */
  static int weightBytes(Row row) {
    return COPIES * row.key().length() + row.valueLength();
  }

  public void write(Row portable, TransactionBuilder into) {
    if (WatchRows.isPosition(portable)) {
      start(rows.positionIn(portable), into);
    } else {
      rows.write(portable, layout, into);
    }
  }

  /** A session that has a limit, or has lost its password since its last connection, keeps that. */
  private void start(WatchRows.Position position, TransactionBuilder into) {
    Item.Session item = unstarted.remove(position.session());
    SessionState old = position.state();
    if (item == null) {
      throw new TransferFailure("a server ran while the watches were being read");
    } else if ((item.isLimited() && old.epoch() == ImportLock.State.LOADED_EPOCH)
        || !Arrays.equals(item.password(), Passwords.current(old.password()))) {
      Items.start(item, zxid, tables, into);
    } else if (item.isLimited()) {
      LimitedSessions.start(position, Math.min(item.seenLimit(), zxid), tables, into);
    } else {
      tables.sessions().write(item.id(), old.begunAt(ImportLock.State.BEFORE_A_MOVE), into);
      tables.expiry().writeHeartbeat(item.id(), old.timeoutMillis(), position.received(), into);
    }
  }

  /** Those that the rows so far have not started. */
  public Collection<Item.Session> unstarted() {
    return unstarted.values();
  }
}
