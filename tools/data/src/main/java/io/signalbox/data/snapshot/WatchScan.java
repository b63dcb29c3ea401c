package io.signalbox.data.snapshot;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.access.RangeScan;
import io.signalbox.data.load.WatchLoad;
import io.signalbox.server.schema.LimitedSessions;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.WatchRows;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads all the {@link WatchRows} of a store that serves nobody, for a {@link WatchLoad}. */
public final class WatchScan implements BackupWriter.RowSource {
  /** What is needed of a heartbeat. */
  private record Heard(long received, long lastEpoch) {}

  private final BlockingStore store;
  private final WatchRows rows;
  private final Map<Long, Heard> heardBySession;

  public WatchScan(BlockingStore store) {
    this.store = store;
    this.rows = new WatchRows(store.tables());
    this.heardBySession = store.look(WatchScan::heardBySession);
  }

  private static Map<Long, Heard> heardBySession(ReadView view) {
    Map<Long, Heard> all = new LinkedHashMap<>();
    for (int slice = 0; slice < ExpiryIndex.SLICES; slice++) {
      view.get(view.tables().expiry().slice(slice))
          .forEach(
              it -> all.put(it.session(), new Heard(it.received(), LimitedSessions.lastEpoch(it))));
    }
    return all;
  }

  public boolean hasSessions() {
    return !heardBySession.isEmpty();
  }

  /**
   * Gives them in their portable form. A row comes after whatever will remove it in the end, its
   * session or the shared feed, so a load that is given up leaves nothing for good.
   */
  @Override
  public void forEach(Consumer<Row> visit) {
    List<Long> sessions = new ArrayList<>();
    Consumer<Row> copy = row -> visit.accept(rows.toPortable(row));
    scan(
        List.of(WatchRows.sharedFeed()),
        heardBySession.keySet().stream().map(rows::stateOf),
        row -> {
          if (!WatchRows.isPosition(row)) {
            copy.accept(row);
          } else if (rows.stateIn(row).canBeResumed()) {
            sessions.add(WatchRows.sessionOf(row));
            Heard heard = requireNonNull(heardBySession.get(sessions.getLast()));
            visit.accept(rows.toPosition(row, heard.received, heard.lastEpoch));
          }
        });
    scan(WatchRows.besideSharedFeed(), sessions.stream().flatMap(WatchRows::ofSession), copy);
  }

  private void scan(List<Range> shared, Stream<Range> own, Consumer<Row> visit) {
    RangeScan.forEach(store, Stream.concat(shared.stream(), own).iterator(), visit);
  }
}
