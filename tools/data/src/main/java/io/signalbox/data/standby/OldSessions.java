package io.signalbox.data.standby;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.item.Item;
import io.signalbox.data.item.Items;
import io.signalbox.data.load.WatchLoad;
import io.signalbox.data.snapshot.WatchScan;
import io.signalbox.data.stream.StreamReader.Batch;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.StandbyTable;
import io.signalbox.server.schema.cluster.StandbyTable.State;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.events.NodeChange;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.SequentialName;
import io.signalbox.server.schema.sessions.Passwords;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * What a promotion makes of the primary's sessions. None ages until the standby's store is open.
 */
record OldSessions(BlockingStore store, Replica replica) {
  /** From a primary that is stopped for good, and whose every change has arrived. */
  void copy(BlockingStore primary) {
    var load =
        new WatchLoad(
            store.tables(),
            primary.sessions(),
            replica.state().zxid(),
            store.look(StoredFormat::layoutOf));
    replica.commitStream(new WatchScan(primary)::forEach, load::write);
    write(List.copyOf(load.unstarted()));
  }

  /** Gives each owner that lacks one a session that nobody can resume, so that its nodes expire. */
  void start(boolean mayResume, RandomGenerator random) {
    int longestMillis = replica.longestTimeoutMillis();
    Map<Long, Integer> timeouts = new LinkedHashMap<>(replica.owners().timeouts());
    timeouts.replaceAll((_, millis) -> millis == Owners.UNKNOWN ? longestMillis : millis);
    for (Item.Session copied : store.sessions()) {
      if (mayResume) {
        timeouts.remove(copied.id());
      } else {
        timeouts.put(copied.id(), copied.timeoutMillis());
      }
    }
    write(
        timeouts.entrySet().stream()
            .map(
                it ->
                    new Item.Session(it.getKey(), true, it.getValue(), Passwords.withheld(random)))
            .toList());
  }

  /**
   * A lock's recipe would go on with its old node in its next session, and hold the lock until that
   * expired. The grace period covers the holders instead, as after a restore.
   */
  void leaveTheirQueues() {
    State state = replica.state();
    for (List<Long> owners : Replica.portions(List.copyOf(replica.owners().timeouts().keySet()))) {
      List<String> places = store.look(view -> placesOf(owners, view));
      List<Batch> deletes =
          places.stream()
              .map(
                  path ->
                      new NodeChange(
                          state.zxid(),
                          state.standing().lastChangeMillis(),
                          Author.REAPER,
                          path,
                          new NodeChange.Deleted(true)))
              .map(it -> new Batch(List.of(it), state.position()))
              .toList();
      Replica.portions(deletes).forEach(replica::applyOwn);
    }
  }

  private List<String> placesOf(List<Long> owners, ReadView view) {
    long offset =
        StandbyTable.timeline(view)
            .orElse(replica.state().source().timeline())
            .nameOffsets()
            .highest();
    return owners.stream()
        .flatMap(
            it -> view.get(view.tables().nodes().ephemerals(it, "", Integer.MAX_VALUE)).stream())
        .filter(Paths::looksNumbered)
        .filter(
            path -> {
              Node parent = view.node(Paths.parent(path));
              return parent.exists() && SequentialName.isBelow(path, parent.nextName() + offset);
            })
        .toList();
  }

  private void write(List<Item.Session> sessions) {
    long zxid = replica.state().zxid();
    replica.commitForEach(
        sessions, (session, into) -> Items.start(session, zxid, store.tables(), into));
  }
}
