package io.signalbox.server.watch;

import io.signalbox.runtime.Invariant;
import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.ChangeFeeds;
import io.signalbox.server.schema.LogPosition;
import io.signalbox.server.schema.LongAcls;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.txn.StoreContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reads what a session missed while no feed told it: its own log, merged with the <i>histories</i>
 * of its watches. A history is the log that one watch has for the changes that went to the shared
 * feed. That may be more than a version lasts for or a heap holds, so it is read a page at a time,
 * each at any version, and a page only when the last has been given out. {@link SessionWatches} is
 * told how far all sources have been read, and gives out nothing past there. A page is bounded in
 * bytes too: see {@link PageSize}.
 *
 * <p>The shared feed holds the same changes as all the histories together. So a session with many
 * watches reads that in their place, unless it turns out to be the longer way.
 */
public final class CatchUp {
  /** However many sources share a step's rows, a round trip should bring this many. */
  private static final int MIN_PAGE_ROWS = 16;

  /** To look into one history costs about as much as to read so many rows of the shared feed. */
  private static final int FEED_ROWS_A_HISTORY = 2;

  /** What is left to read of something: its changes after one, up to and including a zxid. */
  sealed interface Source {
    LogPosition after();
  }

  /**
   * @param trimmedZxid how far it had been trimmed at the start
   * @param maxRows few, where the rows are packs
   */
  private record SessionLog(LogPosition after, long throughZxid, long trimmedZxid, int maxRows)
      implements Source {}

  /** The events that were saved when the log was trimmed. */
  private record Saved(LogPosition after) implements Source {}

  /** The {@link EventCopies} that stand in for the trimmed part of the log. */
  private record Copies(LogPosition after, long throughZxid) implements Source {}

  private record History(Watch watch, LogPosition after, long throughZxid) implements Source {}

  /**
   * @param owedAfter for each watch, the zxid after which it is owed its changes
   * @param rowsLeft how many more rows it is worth
   */
  private record SharedFeed(
      Map<Watch, Long> owedAfter, long rowsLeft, LogPosition after, long throughZxid)
      implements Source {}

  /** The stretch of the shared feed that the histories lack, which is usually none. */
  private record Unindexed(Map<Watch, Long> owedAfter, LogPosition after, long throughZxid)
      implements Source {}

  /** Some changes from one source, and what is then left to read in its place. */
  private static final class Page {
    private final List<Change> changes;
    private final Supplier<List<Source>> rest;

    private Page(List<Change> changes, Supplier<List<Source>> rest) {
      this.changes = changes;
      this.rest = rest;
    }
  }

  private final StoreContext context;
  private final Tables tables;
  private final long session;
  private final SessionWatches watches;
  private final int stepRows;
  private final PageSize pageSize;
  private final PriorityQueue<Source> sources =
      new PriorityQueue<>(1, Comparator.comparing(Source::after));

  public CatchUp(StoreContext context, long session, SessionWatches watches) {
    this.context = context;
    this.tables = context.tables();
    this.session = session;
    this.watches = watches;
    this.stepRows = context.settings().tuning().catchUpRows();
    this.pageSize = new PageSize(stepRows);
  }

  /** Whether so many watches are too many to look into one by one, if that can be helped. */
  boolean isMany(int count) {
    return count > stepRows / 2;
  }

  /**
   * The watches are owed their changes between two zxids.
   *
   * @param trimmedZxid how far the session's log has been trimmed
   */
  public void add(List<Watch> owed, long afterZxid, long throughZxid, long trimmedZxid) {
    if (owed.isEmpty() || afterZxid >= throughZxid) {
      return;
    }
    LogPosition after = new LogPosition.EndOf(afterZxid);
    Map<Watch, Long> owedAfter = LinkedHashMap.newLinkedHashMap(owed.size());
    Long afterOneShot = afterZxid;
    // The client has had all before its own log begins. To repeat only the histories of that time
    // could leave it with an older change as the last.
    Long afterPersistent = Math.max(afterZxid, trimmedZxid);
    owed.forEach(
        watch -> owedAfter.put(watch, watch.isPersistent() ? afterPersistent : afterOneShot));
    sources.add(new SessionLog(after, throughZxid, trimmedZxid, stepRows));
    long copiedThrough = watches.fired().copies().inheritedThrough();
    if (afterZxid < copiedThrough) {
      sources.add(new Copies(after, copiedThrough));
    }
    if (isMany(owed.size())) {
      long rows = (long) FEED_ROWS_A_HISTORY * owed.size();
      sources.add(new SharedFeed(owedAfter, rows, after, throughZxid));
    } else {
      sources.addAll(histories(owedAfter, after, throughZxid));
    }
    noteProgress();
  }

  /** For watches that were listed only after the session had stopped waiting for them. */
  void addLate(List<Watch> owed, long afterZxid, long throughZxid, long trimmedZxid) {
    if (!owed.isEmpty() && afterZxid > 0 && afterZxid < trimmedZxid) {
      sources.add(new Saved(new LogPosition.EndOf(afterZxid)));
    }
    add(owed, afterZxid, throughZxid, trimmedZxid);
  }

  private static List<Source> histories(
      Map<Watch, Long> owedAfter, LogPosition after, long throughZxid) {
    List<Source> histories = new ArrayList<>(owedAfter.size());
    owedAfter.forEach(
        (watch, zxid) -> {
          if (zxid < throughZxid) {
            LogPosition start = zxid < after.zxid() ? after : new LogPosition.EndOf(zxid);
            histories.add(new History(watch, start, throughZxid));
          }
        });
    histories.add(new Unindexed(owedAfter, after, throughZxid));
    return histories;
  }

  public boolean isFinished() {
    return sources.isEmpty();
  }

  /** Whether there is more to read, and what was read does not wait for the client's list. */
  public boolean isDue() {
    return !sources.isEmpty() && !watches.hasUndeliveredThrough(sources.peek().after());
  }

  /**
   * Reads on in the sources that are furthest behind, at the version or a later one. The watermark
   * must have reached it, so that the pages can be given out as soon as they have come.
   */
  public void readOn(long version, BooleanSupplier wanted, Runnable done) {
    Invariant.check(version <= context.tail().watermark(), "pages wait for no watermark");
    int items = pageSize.items();
    int rows = Math.max(Math.min(MIN_PAGE_ROWS, items), items / sources.size());
    List<Source> behind = new ArrayList<>();
    while (!sources.isEmpty()
        && behind.size() < items
        && (behind.isEmpty() || sources.peek().after().compareTo(behind.getFirst().after()) == 0)) {
      behind.add(sources.remove());
    }
    context
        .readRunner()
        .readWithin(
            pageSize.allowanceBytes(),
            version,
            wanted,
            view -> behind.stream().map(source -> read(source, rows, view)).toList(),
            pages -> {
              pageSize.adaptTo(pages);
              if (pages.isOverweight()) {
                sources.addAll(behind);
              } else {
                accept(pages.result());
              }
              done.run();
            });
  }

  private Page read(Source source, int rows, ReadView view) {
    return switch (source) {
      case SessionLog(LogPosition after, long through, long trimmed, int maxRows) -> {
        var page =
            view.get(tables.watchTables().log(session, after, through, Math.min(rows, maxRows)));
        if (view.get(tables.watchTables().trimmedThrough(session))
            > Math.max(trimmed, after.zxid())) {
          // It has been compacted meanwhile. The next connection begins with what was kept.
          yield new Page(
              List.of(),
              () -> {
                watches.giveUp();
                return List.of(source);
              });
        }
        List<Change> changes = page.changes();
        yield new Page(
            changes,
            () ->
                page.hasMore()
                    ? List.of(new SessionLog(changes.getLast(), through, trimmed, page.nextLimit()))
                    : List.of());
      }
      case Saved(LogPosition after) -> {
        List<Change> events = view.get(tables.unconfirmed().after(session, after, rows));
        yield new Page(
            events, () -> events.size() < rows ? List.of() : List.of(new Saved(events.getLast())));
      }
      case Copies copies -> read(copies, Math.min(rows, MIN_PAGE_ROWS), view);
      case History history -> read(history, rows, view);
      case SharedFeed feed ->
          readFeed(
              feed.owedAfter,
              feed.after,
              feed.throughZxid,
              rows,
              last -> rest(feed, rows, last),
              view);
      case Unindexed(Map<Watch, Long> owedAfter, LogPosition after, long through) -> {
        long end = Math.min(through, view.get(tables.feeds().unindexedThrough()));
        yield after.compareTo(new LogPosition.EndOf(end)) >= 0
            ? new Page(List.of(), List::of)
            : readFeed(
                owedAfter,
                after,
                end,
                rows,
                last -> List.of(new Unindexed(owedAfter, last, end)),
                view);
      }
    };
  }

  private Page read(Copies copies, int rows, ReadView view) {
    var found = view.get(tables.unconfirmed().copies(session, copies.after, rows));
    List<Change> events =
        found.stream()
            .flatMap(List::stream)
            .filter(it -> it.compareTo(copies.after) > 0 && it.zxid() <= copies.throughZxid)
            .toList();
    return new Page(
        events,
        () ->
            found.size() < rows || found.getLast().getLast().zxid() > copies.throughZxid
                ? List.of()
                : List.of(new Copies(events.getLast(), copies.throughZxid)));
  }

  private Page read(History history, int rows, ReadView view) {
    Watch watch = history.watch;
    int limit = watch.isPersistent() ? rows : 1;
    List<Change> changes =
        view
            .get(tables.watchTables().history(watch, history.after, history.throughZxid, limit))
            .stream()
            .map(change -> tables.feeds().withAcl(change, view))
            .toList();
    boolean isLast = !watch.isPersistent() || changes.size() < rows;
    return new Page(
        withLongAcls(changes, view),
        () ->
            isLast
                ? List.of()
                : List.of(new History(watch, changes.getLast(), history.throughZxid)));
  }

  private Page readFeed(
      Map<Watch, Long> owedAfter,
      LogPosition after,
      long throughZxid,
      int rows,
      Function<LogPosition, List<Source>> rest,
      ReadView view) {
    List<ChangeFeeds.Entry> entries =
        view.get(tables.feeds().between(ChangeFeeds.SHARED, after, throughZxid, rows)).entries();
    List<Change> owed = new ArrayList<>();
    for (ChangeFeeds.Entry entry : entries) {
      if (entry.change().zxid() > owedAfter.getOrDefault(entry.watch(), Long.MAX_VALUE)) {
        owed.add(entry.change());
      }
    }
    // A row has at least one entry, so fewer entries than rows are the feed's end.
    return new Page(
        withLongAcls(owed, view),
        () -> entries.size() < rows ? List.of() : rest.apply(entries.getLast().change()));
  }

  /** A change whose ACL is gone is being trimmed, and is left out as if it had been. */
  private List<Change> withLongAcls(List<Change> changes, ReadView view) {
    List<Change> whole = new ArrayList<>(changes.size());
    for (Change change : changes) {
      if (LongAcls.isReference(change.acl())) {
        // The session is charged for each change's ACL, so a page must not have many.
        view.expect(LongAcls.lengthOf(change.acl()), 0);
        tables.longAcls().find(change, view).map(change::withAcl).ifPresent(whole::add);
      } else {
        whole.add(change);
      }
    }
    return whole;
  }

  private static List<Source> rest(SharedFeed feed, int rowsRead, LogPosition last) {
    long rowsLeft = feed.rowsLeft - rowsRead;
    return rowsLeft > 0
        ? List.of(new SharedFeed(feed.owedAfter, rowsLeft, last, feed.throughZxid))
        : histories(feed.owedAfter, last, feed.throughZxid);
  }

  private void accept(List<Page> pages) {
    int rows = 0;
    for (Page page : pages) {
      rows += page.changes.size();
      page.changes.forEach(watches::add);
      sources.addAll(page.rest.get());
    }
    context.meters().counter("signalbox.changes.replayed").increment(rows);
    noteProgress();
  }

  private void noteProgress() {
    watches.holdBackAfter(sources.isEmpty() ? null : sources.peek().after());
  }
}
