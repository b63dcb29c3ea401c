package io.signalbox.server.transfer;

import static java.util.Objects.requireNonNull;

import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.ChangeFeeds;
import io.signalbox.server.schema.ExpiryIndex.Heartbeat;
import io.signalbox.server.schema.LogPack;
import io.signalbox.server.schema.LogPosition;
import io.signalbox.server.schema.LongAcls;
import io.signalbox.server.schema.PersistentWatchRegistry.Registration;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.schema.WatchTables.LogPage;
import io.signalbox.server.transfer.Listeners.Listener;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Finds a store's {@link Listeners}. Each gets an equal share of the room, for its newest events.
 */
final class ListenerScan {
  /** They travel in one block of the backup. */
  private static final int MAX_BYTES = 6 << 20;

  /** A session is loaded by one transaction, so it has no more than these. */
  private static final int MAX_SESSION_BYTES = 512 * 1024;

  private static final int MAX_SESSION_WATCHES = 1000;

  /** Events that would fit only if they compressed better than this are not tried. */
  private static final int BEST_RATIO = 16;

  private static final int SESSIONS_AT_ONCE = 64;
  private static final int FIRST_PAGE_ROWS = 16;
  private static final int PAGE_ROWS = 200;

  private record Start(long received, long lost, LogPage folded, LogPage log) {}

  private final BlockingStore store;
  private final long zxid;
  private final Map<Long, Set<Watch>> watchesBySession = new TreeMap<>();

  /** What the shared feed has for each of those watches. */
  private final Map<Watch, Events> histories = new HashMap<>();

  private int shareBytes;

  ListenerScan(BlockingStore store, long zxid) {
    this.store = store;
    this.zxid = zxid;
  }

  Listeners run() {
    findSubscribers();
    if (watchesBySession.isEmpty()) {
      return Listeners.NONE;
    }
    shareBytes = Math.min(MAX_SESSION_BYTES, MAX_BYTES / watchesBySession.size());
    readSharedFeed();
    List<Listener> all = new ArrayList<>();
    for (List<Long> ids :
        watchesBySession.keySet().stream()
            .gather(Gatherers.windowFixed(SESSIONS_AT_ONCE))
            .toList()) {
      List<Start> starts = store.look(view -> ids.stream().map(id -> start(id, view)).toList());
      for (int i = 0; i < ids.size(); i++) {
        all.add(read(ids.get(i), starts.get(i)));
      }
    }
    all.removeIf(it -> it.sizeBytes() > shareBytes || it.watches().size() > MAX_SESSION_WATCHES);
    return new Listeners(all);
  }

  private void findSubscribers() {
    for (List<Registration> page = registrationsAfter(null);
        !page.isEmpty();
        page = registrationsAfter(page.getLast())) {
      List<Watch> watches =
          page.stream()
              .map(Registration::watch)
              .filter(it -> !histories.containsKey(it))
              .distinct()
              .toList();
      var found =
          store.look(
              view ->
                  watches.stream()
                      .map(it -> view.get(view.tables().watchTables().allSubscribers(it)))
                      .toList());
      for (int i = 0; i < watches.size(); i++) {
        Watch watch = watches.get(i);
        histories.put(watch, new Events());
        found
            .get(i)
            .forEach(
                it ->
                    watchesBySession
                        .computeIfAbsent(it.session(), _ -> new LinkedHashSet<>())
                        .add(watch));
      }
    }
  }

  private List<Registration> registrationsAfter(@Nullable Registration last) {
    return store.look(view -> view.get(view.tables().registrations().page(last, PAGE_ROWS)));
  }

  private void readSharedFeed() {
    for (var page = sharedAfter(new LogPosition.EndOf(0));
        !page.isEmpty();
        page = sharedAfter(page.getLast().change())) {
      for (ChangeFeeds.Entry entry : page) {
        if (histories.get(entry.watch()) instanceof Events history) {
          history.add(entry.change());
        }
      }
    }
  }

  private List<ChangeFeeds.Entry> sharedAfter(LogPosition after) {
    return store
        .look(
            view ->
                view.get(view.tables().feeds().between(ChangeFeeds.SHARED, after, zxid, PAGE_ROWS)))
        .entries();
  }

  private Start start(long session, ReadView view) {
    Tables tables = view.tables();
    long received = view.get(tables.watchTables().trimmedThrough(session));
    for (Heartbeat heartbeat : view.get(tables.expiry().heartbeat(session))) {
      received = Math.max(received, heartbeat.received());
    }
    long sharedTrimmed = view.get(tables.feeds().trimmedThrough(ChangeFeeds.SHARED));
    var marks = view.get(tables.unconfirmed().marks(session));
    long lost = Math.max(marks.mustHaveSeen(), marks.shedThrough());
    LogPosition first = new LogPosition.EndOf(0);
    return new Start(
        received,
        Math.max(lost, sharedTrimmed > received ? sharedTrimmed : 0),
        view.get(tables.unconfirmed().folded(session, first, zxid, FIRST_PAGE_ROWS)),
        view.get(tables.watchTables().log(session, first, zxid, FIRST_PAGE_ROWS)));
  }

  private Listener read(long session, Start start) {
    Set<Watch> watches = watchesBySession.getOrDefault(session, Set.of());
    Events events = new Events();
    events.dropThrough(start.lost);
    addPages(
        start.folded,
        (view, after) ->
            view.get(view.tables().unconfirmed().folded(session, after, zxid, FIRST_PAGE_ROWS)),
        watches,
        events);
    addPages(
        start.log,
        (view, after) -> view.get(view.tables().watchTables().log(session, after, zxid, PAGE_ROWS)),
        watches,
        events);
    for (Watch watch : watches) {
      Events history = requireNonNull(histories.get(watch));
      events.dropThrough(history.droppedThrough > start.received ? history.droppedThrough : 0);
      history.kept.stream().filter(it -> it.zxid() > start.received).forEach(events::add);
    }
    List<LogPack> packs = LogPack.split(events.kept, LogPack::of);
    var listener = new Listener(session, List.copyOf(watches), events.droppedThrough, packs);
    while (listener.sizeBytes() > shareBytes && !events.kept.isEmpty()) {
      events.shrinkTo(events.plainBytes / 2);
      packs = LogPack.split(events.kept, LogPack::of);
      listener = new Listener(session, listener.watches(), events.droppedThrough, packs);
    }
    return listener;
  }

  private void addPages(
      LogPage first, BiFunction<ReadView, Change, LogPage> next, Set<Watch> watches, Events into) {
    for (LogPage page = first; ; ) {
      page.changes().stream()
          .filter(it -> it.allWatches().stream().anyMatch(watches::contains))
          .forEach(into::add);
      if (!page.hasMore()) {
        return;
      }
      Change last = page.changes().getLast();
      page = store.look(view -> next.apply(view, last));
    }
  }

  /** The newest of some events, with no gap. */
  private final class Events {
    private final NavigableSet<Change> kept = new TreeSet<>();
    private long plainBytes;
    private long droppedThrough;

    /** A long ACL is not copied for each session, so its change counts as lost. */
    void add(Change change) {
      if (LongAcls.isReference(change.acl()) || change.acl().length > LongAcls.MAX_INLINE_BYTES) {
        dropThrough(change.zxid());
      } else if (change.zxid() > droppedThrough && kept.add(change)) {
        plainBytes += LogPack.plainBytes(change);
        shrinkTo((long) BEST_RATIO * shareBytes);
      }
    }

    void shrinkTo(long maxPlainBytes) {
      while (plainBytes > maxPlainBytes) {
        dropThrough(kept.first().zxid());
      }
    }

    void dropThrough(long lastZxid) {
      droppedThrough = Math.max(droppedThrough, lastZxid);
      while (!kept.isEmpty() && kept.first().zxid() <= droppedThrough) {
        plainBytes -= LogPack.plainBytes(kept.removeFirst());
      }
    }
  }
}
