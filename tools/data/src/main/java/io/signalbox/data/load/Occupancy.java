package io.signalbox.data.load;

import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import io.signalbox.server.recovery.TransferAccess;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.WatchRows;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.StandbyTable;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.server.schema.sessions.ImportLock;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Whether a store may be loaded. */
public record Occupancy(
    ImportLock.State importLock,
    boolean hasFormat,
    boolean hasNodes,
    int sessions,
    Optional<StandbyTable.State> standby) {
  /** Looks at a fresh version. Call it on the loop. */
  public static CompletableFuture<Occupancy> ask(Loop loop, Store store) {
    CompletableFuture<Occupancy> answer = new CompletableFuture<>();
    TransferAccess access = new TransferAccess(loop, store, answer);
    access.refresh(() -> access.look(Occupancy::of, answer::complete));
    return answer;
  }

  /** It may miss. */
  public static Occupancy of(ReadView view) {
    long misses = view.misses();
    boolean hasFormat = StoredFormat.check(view).isPresent();
    Tables tables = view.tables();
    if (view.misses() != misses) {
      // Nodes of another format must not be decoded.
      return new Occupancy(
          view.get(tables.importLock().state()), false, false, 0, Optional.empty());
    }
    boolean hasNodes = false;
    for (String path : Nodes.builtInPaths()) {
      Node node = view.get(tables.nodes().node(path));
      hasNodes |=
          node.children().count() > node.children().builtIn()
              || (node.content().mzxid() != 0 && !path.equals(Nodes.CONFIG))
              || node.identity().aversion() != Nodes.blank(path).identity().aversion();
    }
    int sessions = 0;
    for (int slice = 0; slice < ExpiryIndex.SLICES; slice++) {
      sessions += view.get(tables.expiry().slice(slice)).size();
    }
    return new Occupancy(
        view.get(tables.importLock().state()),
        hasFormat,
        hasNodes,
        sessions,
        StandbyTable.state(view));
  }

  /** Removes whatever the store holds, and takes the import lock, unless any of this changes. */
  public void emptyAndLock(long loader, long zxid, Tables tables, TransactionBuilder into) {
    if (!importLock.isLocked()) {
      // Nothing changes a tree that is empty but a session, and each has a heartbeat.
      for (int slice = 0; slice < ExpiryIndex.SLICES; slice++) {
        tables.expiry().dependOnSlice(slice, into);
      }
    }
    if (!hasFormat) {
      StoredFormat.markNew(into);
    }
    tables.importLock().dependOn(into);
    ChangeStream.turnOff(into);
    tables.quotas().forget(into);
    Failover.forgetLosses(into);
    WatchRows.forgetShared(into);
    tables.importLock().emptyAndLock(loader, zxid, into);
  }

  /** While the import lock is held a store counts as empty, so that a load can begin afresh. */
  public void requireEmpty() {
    if (importLock.isLocked()
        && standby.filter(it -> it.phase() != StandbyTable.Phase.LOADING).isPresent()) {
      throw new TransferFailure(
          "the store is a standby, and was left as it is: promote it, or load a new one");
    }
    if (!importLock.isLocked() && hasNodes) {
      throw new TransferFailure(
          "the store is not empty, and was left as it is: load a new one, or delete its nodes");
    }
    if (!importLock.isLocked() && sessions > 0) {
      throw new TransferFailure(
          "the store is not empty: it has %,d sessions. Close them, or let a server expire them"
              .formatted(sessions));
    }
  }
}
