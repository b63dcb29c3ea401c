package io.signalbox.server.watch;

import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.LogPosition;
import io.signalbox.server.schema.events.WatchTables;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.sessions.SessionState;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads a session's subscriptions after a reconnect, a page at a time, and then its unconfirmed
 * events. Only this connection may change them, so each page may be read at any later version.
 */
public final class SubscriptionReader {
  /**
   * A loop's sessions share so many pages in a trip, which it takes in within a few milliseconds.
   */
  private static final int PAGES_AT_ONCE = 10;

  /**
   * Some subscriptions, or some events.
   *
   * @param mayLackSome its client may list, behind a request, a watch from before a load
   * @param trimmedZxid how far the log was trimmed before the events were read
   */
  public record Page(
      List<WatchTables.Subscription> subscriptions,
      List<Change> events,
      boolean mayLackSome,
      boolean isLast,
      long trimmedZxid,
      long version) {}

  /** Some subscriptions, and the version at which they were read. */
  private record Rows(
      List<WatchTables.Subscription> subscriptions,
      int askedRows,
      long trimmedZxid,
      boolean hasEvents,
      long version) {}

  private record Found(SessionState state, boolean isFromBeforeALoad, Rows rows) {}

  private final Watcher watcher;
  private final Tables tables;
  private final long session;
  private final long lastZxidSeen;
  private final int pageRows;
  private final Consumer<Page> loaded;
  private Runnable nextRead = () -> {};
  private long trimmedZxid;
  private long version;
  private int maxPages = PAGES_AT_ONCE;
  private boolean hasBegun;

  public SubscriptionReader(Watcher watcher, Consumer<Page> loaded) {
    this.loaded = loaded;
    this.watcher = watcher;
    this.tables = watcher.context.tables();
    this.session = watcher.identity.session();
    this.lastZxidSeen = watcher.identity.lastZxidSeen();
    this.pageRows = watcher.context.settings().tuning().catchUpRows();
  }

  /** See {@link Watcher#start}. A page may take many trips, and heartbeats must not wait for it. */
  public void begin(long attachedVersion, Runnable enrolled) {
    version = Math.max(attachedVersion, watcher.context.tail().watermark());
    var state = tables.sessions().state(session);
    readForHandshake(
        view -> view.get(state),
        found -> {
          if (isOwn(found)) {
            enrolled.run();
          }
        });
  }

  /** Reads the first page, unless a {@link #glance} has been enough. */
  public void readFirst() {
    if (!hasBegun) {
      hasBegun = true;
      readFirst(pageRows, this::acceptFirst);
    }
  }

  /** Reads so many rows, and takes them for the first page if there are no more. */
  public void glance(int rows, Runnable wasEnough) {
    readFirst(
        Math.min(rows, pageRows),
        found -> {
          if (!hasBegun && found.rows.subscriptions.size() < found.rows.askedRows) {
            hasBegun = true;
            wasEnough.run();
            acceptFirst(found);
          }
        });
  }

  private void readFirst(int rows, Consumer<Found> done) {
    var state = tables.sessions().state(session);
    var first = tables.watchTables().subscriptions(session, rows);
    version = Math.max(version, watcher.context.tail().watermark());
    readForHandshake(
        view -> new Found(view.get(state), listsLateAcrossALoad(view), rowsOf(first, view)), done);
  }

  private void acceptFirst(Found found) {
    if (isOwn(found.state)) {
      accept(found.rows, found.isFromBeforeALoad && !found.state.wasMoved());
    } else {
      watcher.client.dismiss();
    }
  }

  private <T> void readForHandshake(Function<ReadView, T> look, Consumer<T> done) {
    watcher.context.readRunner().forHandshakes().read(version, watcher.client::isOpen, look, done);
  }

  private boolean isOwn(SessionState state) {
    return state.admits(watcher.identity.fence().epoch());
  }

  /** Only a planned move or promotion brings subscriptions. */
  private boolean listsLateAcrossALoad(ReadView view) {
    return lastZxidSeen > 0
        && watcher.identity.isResumed()
        && watcher.client.traits().mayListLate()
        && lastZxidSeen < view.get(tables.importLock().opened());
  }

  private <T> void read(Function<ReadView, T> look, Consumer<T> done) {
    watcher.context.readRunner().read(version, watcher.client::isOpen, look, done);
  }

  private Rows rowsOf(RangeRead<List<WatchTables.Subscription>> subscriptions, ReadView view) {
    var events = tables.unconfirmed().after(session, new LogPosition.EndOf(lastZxidSeen), 1);
    return new Rows(
        view.get(subscriptions),
        subscriptions.limit(),
        view.get(tables.watchTables().trimmedThrough(session)),
        // A client that has had no reply holds no watch.
        lastZxidSeen > 0 && !view.get(events).isEmpty(),
        view.version());
  }

  /** Reads the next page, unless the last one was the last. */
  public void readOn() {
    nextRead.run();
  }

  private void readSubscriptions(Watch after) {
    Set<Watcher> sharing = watcher.feedReader.resubscribing;
    sharing.add(watcher);
    int pages = Math.max(1, maxPages / sharing.size());
    read(
        view -> nextPages(after, pages, view),
        rows -> {
          sharing.remove(watcher);
          maxPages = rows.askedRows < pages * pageRows ? 1 : maxPages;
          accept(rows, false);
        });
  }

  /**
   * Gives just one if they outweigh one of the longest paths. So it does after a failure, which
   * brings a fresh view, since they may take longer than a version lasts.
   */
  private Rows nextPages(Watch after, int pages, ReadView view) {
    var next = tables.watchTables().subscriptionsAfter(session, after, pages * pageRows);
    if (pages == 1) {
      return rowsOf(next, view);
    } else if (view.isFresh()) {
      return nextPages(after, 1, view);
    }
    var several = view.weigh((long) pageRows * Paths.MAX_PATH_BYTES, it -> rowsOf(next, it));
    return several.isOverweight() ? nextPages(after, 1, view) : several.result();
  }

  private void accept(Rows rows, boolean mayLackSome) {
    version = Math.max(version, rows.version);
    trimmedZxid = Math.max(rows.trimmedZxid, lastZxidSeen);
    boolean isFull = rows.subscriptions.size() == rows.askedRows;
    nextRead =
        isFull
            ? () -> readSubscriptions(rows.subscriptions.getLast().watch())
            : () -> readEvents(new LogPosition.EndOf(lastZxidSeen));
    boolean isLast = !isFull && !rows.hasEvents;
    loaded.accept(
        new Page(rows.subscriptions, List.of(), mayLackSome, isLast, trimmedZxid, version));
  }

  private void readEvents(LogPosition after) {
    var next = tables.unconfirmed().after(session, after, pageRows);
    read(
        view -> view.get(next),
        events -> {
          nextRead = () -> readEvents(events.getLast());
          boolean isLast = events.size() < pageRows;
          loaded.accept(new Page(List.of(), events, false, isLast, trimmedZxid, version));
        });
  }
}
