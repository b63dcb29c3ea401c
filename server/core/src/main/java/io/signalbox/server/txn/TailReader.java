package io.signalbox.server.txn;

import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.contract.Tail;
import io.signalbox.runtime.Invariant;
import io.signalbox.runtime.Loop;
import io.signalbox.server.flow.CommitTime;
import io.signalbox.server.flow.Scheduler;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.Losses;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.Restarts;
import io.signalbox.server.schema.cluster.RuleTable;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.cluster.VersionSkips;
import io.signalbox.server.schema.events.ChangeFeeds;
import io.signalbox.server.schema.events.ChangeFeeds.Fence;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.events.PersistentWatchRegistry;
import io.signalbox.server.schema.events.SubscriberLayout;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one tail of a store client, on that client's loop. At each watermark it tells all the loops
 * that use the client what the logs have gained, in one immutable {@link Update}.
 *
 * <p>Every tail reads the {@link PersistentWatchRegistry}. One whose loops serve sessions also
 * reads a numbered feed and the shared one, and one whose loops own contended nodes reads the
 * revocations.
 *
 * <p>A tail with neither belongs to a loop that seldom needs it, and is closed between uses. An
 * open one costs the store and that loop a packet for every round.
 */
public final class TailReader implements Tail.Listener {
  /**
   * Even with no news the watermark must move, or a trimmed feed would seem to have been missed.
   */
  private static final Duration KEEP_UP = Duration.ofSeconds(2);

  private static final Duration SETTLEMENT_POLL = Duration.ofMillis(50);

  /** A tail that is opened on demand is closed once it has been unused for this long. */
  private static final Duration LINGER = Duration.ofMillis(20);

  /** Of one log, between two watermarks. A larger backlog is dropped, as if it had been trimmed. */
  private static final long MAX_BACKLOG_BYTES = 128 << 20;

  /** What a row takes in the heap, besides its key and value. */
  private static final int ROW_OVERHEAD_BYTES = 100;

  private static final ChangeFeeds.Page NO_NEWS = new ChangeFeeds.Page(List.of(), List.of(), 0);

  /** What the registry's markers say. They seldom change, and are decoded only then. */
  public record Markers(
      int format,
      SubscriberLayout subscriberLayout,
      boolean isBackingUp,
      ChangeStream.Mode streamMode,
      long quotasChangedAt,
      long lastOrder,
      boolean hasEmbargo,
      long sessionsEndedThrough,
      Restarts restarts,
      NameOffsets nameOffsets,
      VersionSkips versionSkips,
      PersistentWatchRegistry.Latest noRegistrations) {}

  /**
   * All that the logs gained from the previous watermark through this one.
   *
   * @param changes of the numbered feed
   * @param fences of the numbered feed
   * @param revoked the sessions whose liveness hints are void, the fenced ones among them
   * @param missedFeeds whether the numbered or the shared feed lost entries before they were read
   * @param missedRevocations whether {@code revoked} may lack some
   * @param missedRegistrations whether {@code registrations} may lack some, as in the first update
   */
  public record Update(
      long watermark,
      List<ChangeFeeds.Entry> changes,
      List<ChangeFeeds.Entry> sharedChanges,
      List<Fence> fences,
      List<Fence> revoked,
      PersistentWatchRegistry.Latest registrations,
      Markers markers,
      boolean missedFeeds,
      boolean missedRevocations,
      boolean missedRegistrations) {
    /** With these of the shared feed too, or else as having missed them. */
    private Update withShared(Optional<List<ChangeFeeds.Entry>> shared) {
      return new Update(
          watermark,
          changes,
          shared.orElse(List.of()),
          fences,
          revoked,
          registrations,
          markers,
          missedFeeds || shared.isEmpty(),
          missedRevocations,
          missedRegistrations);
    }
  }

  private final Loop loop;
  private final Store store;
  private final Tables tables;
  private final AclResolver acls;
  private final int feed;
  private final List<TailView> views = new ArrayList<>();
  private final Backlog registrations = new Backlog(PersistentWatchRegistry.log());
  private final Backlog own;
  private final Backlog shared = new Backlog(ChangeFeeds.log(ChangeFeeds.SHARED));
  private final Backlog revocations = new Backlog(ChangeFeeds.log(ChangeFeeds.REVOCATIONS));
  private final List<Backlog> tailed = new ArrayList<>(List.of(registrations));
  private @Nullable Tail tail;
  private Runnable onSign = () -> {};
  private List<Row> checkedMarkers = List.of();
  private volatile Markers markers;
  private long watermark;
  private long wanted;
  private boolean hasBegun;
  private boolean hasUpdated;
  private boolean isInUse;
  private boolean isPolling;

  /** The store is the loop's own handle. The number names the feed, should one be tailed. */
  public TailReader(Loop loop, Store store, int feed) {
    this.loop = loop;
    this.store = store;
    this.tables = Tables.of(store.versionstamps());
    this.acls =
        new AclResolver(
            new ReadRunner(
                loop,
                store,
                tables,
                new Scheduler(loop, () -> Instant.EPOCH, new CommitTime(), 0)));
    this.feed = feed;
    this.markers = decode(List.of());
    this.own = new Backlog(ChangeFeeds.log(feed));
  }

  /** Before the start: some of its loops serve sessions. */
  public void tailFeeds() {
    if (!tailed.contains(own)) {
      tailed.addAll(List.of(own, shared));
    }
  }

  /** Before the start: some of its loops execute the batches of other loops. */
  public void tailRevocations() {
    if (!tailed.contains(revocations)) {
      tailed.add(revocations);
    }
  }

  /** Before the start: one more loop is to be told. */
  void add(TailView view) {
    views.add(view);
  }

  /**
   * Any thread may call this, once.
   *
   * @param onSign told of unsettled {@link Losses} and {@link Restarts}, which no watermark passes
   */
  public void start(Runnable onSign) {
    this.onSign = onSign;
    loop.execute(this::keepUp);
  }

  /**
   * The number of the operator's last order that it has heard of. It also sets out for the version,
   * since a marker alone moves no watermark. Any loop may call this.
   */
  public long pollLastOrder(long version) {
    want(version);
    return markers.lastOrder;
  }

  int feed() {
    return feed;
  }

  /** Any loop may call this. */
  void want(long version) {
    loop.execute(() -> reach(version));
  }

  /** As {@link #want}, for a version that may never be needed. So it opens no tail. */
  void prefetch(long version) {
    loop.execute(
        () -> {
          if (tail != null) {
            tail.want(version);
          }
        });
  }

  /** Whether it opens its tail only when asked, and so should be asked early and every time. */
  boolean isOnDemand() {
    return tailed.size() == 1;
  }

  private void keepUp() {
    store.freshVersion(
        fresh -> {
          if (fresh.isPresent() && !hasBegun) {
            hasBegun = true;
            watermark = fresh.getAsLong();
          }
          fresh.ifPresent(this::reach);
          loop.schedule(hasBegun ? KEEP_UP : Duration.ZERO, this::keepUp);
        });
  }

  private void reach(long version) {
    wanted = Math.max(wanted, version);
    isInUse = true;
    if (tail == null && hasBegun) {
      tail = store.tail(tailed.stream().map(it -> it.log).toList(), watermark, this);
      if (isOnDemand()) {
        loop.schedule(LINGER, this::closeUnlessInUse);
      }
    }
    if (tail != null) {
      tail.want(wanted);
    }
  }

  private void closeUnlessInUse() {
    if (tail == null || isInUse || !hasUpdated || watermark < wanted) {
      isInUse = false;
      loop.schedule(LINGER, this::closeUnlessInUse);
    } else {
      tail.close();
      tail = null;
      // The next tail brings these again.
      registrations.clear();
    }
  }

  @Override
  public void onEntries(int log, List<Row> entries) {
    entries.forEach(tailed.get(log)::add);
  }

  @Override
  public void onMarkers(int log, List<Row> rows) {
    tailed.get(log).markers = rows;
    tailed.get(log).hasNewMarkers = true;
  }

  @Override
  public void onWatermark(long version) {
    Invariant.check(version >= watermark, "a watermark never falls");
    if (registrations.hasNewMarkers) {
      if (StoredFormat.awaitsMigration(registrations.markers)) {
        return;
      } else if (!Losses.unsettled(registrations.markers).isEmpty()) {
        awaitSettlement();
        return;
      }
      if (hasUpdated && Losses.outlived(checkedMarkers, watermark, registrations.markers)) {
        // Its sessions have ended with no fence, which is as if the fences had been missed.
        tailed.forEach(log -> log.droppedThrough = Math.max(log.droppedThrough, version));
      }
      // No decision or reply gets ahead of the watermark, so none rests on an unknown format.
      Markers latest = decode(registrations.markers);
      StoredFormat.requireSameTree(checkedMarkers, registrations.markers);
      if (hasUpdated) {
        Restarts.requireKept(checkedMarkers, watermark, registrations.markers);
      }
      if (!Restarts.unsettled(registrations.markers).isEmpty()) {
        awaitSettlement();
        return;
      }
      markers = latest;
      checkedMarkers = registrations.markers;
      registrations.hasNewMarkers = false;
    }
    ChangeFeeds.Page ownNews = newsOf(own, version);
    ChangeFeeds.Page sharedNews = newsOf(shared, version);
    ChangeFeeds.Page revoked = newsOf(revocations, version);
    List<Row> registered = registrations.takeThrough(version);
    Update update =
        new Update(
            version,
            ownNews.entries(),
            List.of(),
            ownNews.fences(),
            concat(ownNews.fences(), revoked.fences()),
            registered.isEmpty()
                ? markers.noRegistrations
                : tables.registrations().latest(registered, registrations.markers),
            markers,
            hasGap(own) || hasGap(shared),
            !hasUpdated || hasGap(own) || hasGap(revocations),
            !hasUpdated || hasGap(registrations));
    watermark = version;
    hasUpdated = true;
    acls.resolve(version, sharedNews.entries(), entries -> post(update.withShared(entries)));
  }

  /** A settlement alone brings no watermark, and those who wait have asked for theirs already. */
  private void awaitSettlement() {
    onSign.run();
    if (!isPolling) {
      poll();
    }
  }

  private void poll() {
    isPolling = registrations.hasNewMarkers;
    if (isPolling) {
      store.freshVersion(
          fresh -> {
            fresh.ifPresent(this::reach);
            loop.schedule(SETTLEMENT_POLL, this::poll);
          });
    }
  }

  private void post(Update update) {
    views.forEach(view -> view.post(update));
  }

  private Markers decode(List<Row> rows) {
    Failover.requireNotStopped(rows);
    return new Markers(
        StoredFormat.check(rows),
        StoredFormat.layoutIn(rows),
        tables.changeLog().isRunning(rows),
        ChangeStream.mode(rows),
        tables.quotas().changedAt(rows),
        RuleTable.lastOrder(rows),
        Failover.gracePeriod(rows).isPresent(),
        Failover.sessionsEndedThrough(rows),
        Restarts.in(rows),
        NameOffsets.in(rows),
        VersionSkips.in(rows),
        tables.registrations().latest(List.of(), rows));
  }

  private ChangeFeeds.Page newsOf(Backlog feed, long version) {
    if (feed.hasNewMarkers) {
      feed.hasNewMarkers = false;
      long trimmedThrough = tables.feeds().decode(feed.markers).trimmedThrough();
      feed.droppedThrough = Math.max(feed.droppedThrough, trimmedThrough);
    }
    return feed.entries.isEmpty() ? NO_NEWS : tables.feeds().decode(feed.takeThrough(version));
  }

  private boolean hasGap(Backlog log) {
    return log.droppedThrough > watermark;
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).toList();
  }

  /** The entries of one log that the watermark has not passed yet. */
  private final class Backlog {
    private final Tail.Log log;
    private final Deque<Row> entries = new ArrayDeque<>();
    private List<Row> markers = List.of();
    private boolean hasNewMarkers;
    private long bytes;
    private long droppedThrough;

    Backlog(Tail.Log log) {
      this.log = log;
    }

    void add(Row entry) {
      entries.add(entry);
      bytes += weightBytes(entry);
      if (bytes > MAX_BACKLOG_BYTES) {
        droppedThrough = versionstampOf(entry);
        clear();
      }
    }

    void clear() {
      entries.clear();
      bytes = 0;
    }

    List<Row> takeThrough(long version) {
      List<Row> taken = new ArrayList<>();
      while (!entries.isEmpty() && versionstampOf(entries.getFirst()) <= version) {
        taken.add(entries.remove());
        bytes -= weightBytes(taken.getLast());
      }
      return taken;
    }

    private long versionstampOf(Row entry) {
      return store.versionstamps().decode(entry.key().bytes(), log.prefix().length());
    }

    private static int weightBytes(Row entry) {
      return ROW_OVERHEAD_BYTES + entry.key().length() + entry.value().length;
    }
  }
}
