package io.signalbox.server.watch;

import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.ChangeFeeds;
import io.signalbox.server.schema.events.LogPosition;
import io.signalbox.server.schema.events.LongAcls;
import io.signalbox.server.schema.events.WatchTables;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.txn.StoreContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stretch of a session's changes: its own log, merged with the <i>histories</i> of its
 * watches. A history is the log that one watch has for the changes that went to the shared feed.
 * That may be more than a version lasts for or a heap holds, so it is read a page at a time, each
 * at any version. Changes come in no order, and perhaps twice, but it tells how far all have come.
 * A page is bounded in bytes too: see {@link PageSize}.
 *
 * <p>The shared feed holds the same changes as all the histories together. So it is read in place
 * of many, unless it turns out to be the longer way.
 */
public final class LogReader {
  /** However many sources share a step's rows, a round trip should bring this many. */
  private static final int MIN_PAGE_ROWS = 16;

  /** To look into one history costs about as much as to read so many rows of the shared feed. */
  private static final int FEED_ROWS_A_HISTORY = 2;

  /** More than the changes of any page. */
  private static final int ANY_PAGE = 1 << 20;

  /** Reads at most so many rows. It may miss, and changes nothing. */
  private interface Pager {
    Page read(int rows, ReadView view);
  }

  /** What is left to read of something, which is all after the position. */
  private record Source(LogPosition after, Pager pager) {}

  /** Some changes from one source. The task adds what is then left to read in its place. */
  private record Page(List<Change> changes, Runnable goOn) {}

  private final StoreContext context;
  private final Tables tables;
  private final long session;
  private final int stepRows;
  private final PageSize pageSize;
  private final Queue<Source> sources = new PriorityQueue<>(Comparator.comparing(Source::after));

  /**
   * Where the page that is on its way begins, if there is one. Its sources are not in the queue.
   */
  private @Nullable LogPosition underWay;

  private int mostChanges = ANY_PAGE;
  private long knownTrimmed;
  private long received = Long.MAX_VALUE;
  private long overtakenThrough;
  private long lostThrough;
  private long firstFoldedZxid = Long.MAX_VALUE;
  private long foldedBytes;

  public LogReader(StoreContext context, long session) {
    this.context = context;
    this.tables = context.tables();
    this.session = session;
    this.stepRows = context.settings().tuning().catchUpRows();
    this.pageSize = new PageSize(stepRows);
  }

  /** Whether so many watches are too many to look into one by one, if that can be helped. */
  public static boolean isMany(int count, int stepRows) {
    return count > stepRows / 2;
  }

  private void add(LogPosition after, long throughZxid, Pager pager) {
    if (after.compareTo(new LogPosition.EndOf(throughZxid)) < 0) {
      sources.add(new Source(after, pager));
    }
  }

  private static Page page(List<Change> changes, boolean hasMore, Runnable addRest) {
    return new Page(changes, hasMore ? addRest : () -> {});
  }

  /** Adds a stretch of the session's log, which is known to be trimmed through the last zxid. */
  public void addLog(LogPosition after, long throughZxid, long trimmedZxid) {
    knownTrimmed = Math.max(knownTrimmed, trimmedZxid);
    addLog(after, throughZxid, trimmedZxid, stepRows);
  }

  private void addLog(LogPosition after, long through, long trimmed, int maxRows) {
    add(
        after,
        through,
        (rows, view) -> {
          var log =
              view.get(
                  tables
                      .watchTables()
                      .log(session, after, through, Math.min(rows, maxRows), mostChanges));
          Runnable rest = () -> addLog(log.changes().getLast(), through, trimmed, log.nextLimit());
          return unlessTrimmedPast(
              Math.max(trimmed, after.zxid()), page(log.changes(), log.hasMore(), rest), view);
        });
  }

  private Page unlessTrimmedPast(long zxid, Page page, ReadView view) {
    long trimmed = view.get(tables.watchTables().trimmedThrough(session));
    if (trimmed <= zxid) {
      return page;
    }
    var marks = view.get(tables.unconfirmed().marks(session));
    return overtaken(trimmed, Math.max(marks.mustHaveSeen(), marks.shedThrough()));
  }

  private Page overtaken(long trimmed, long lost) {
    return new Page(
        List.of(),
        () -> {
          overtakenThrough = Math.max(overtakenThrough, trimmed);
          lostThrough = Math.max(lostThrough, lost);
        });
  }

  /** From now on it checks that the shared feed still has what it reads after this zxid. */
  public void checkSharedAfter(long receivedZxid) {
    received = receivedZxid;
  }

  /** Adds the events of persistent watches that stand in for the trimmed part of the log. */
  public void addFolded(long afterZxid, long trimmedZxid) {
    LogPosition after = new LogPosition.EndOf(afterZxid);
    addFolded(after, trimmedZxid, MIN_PAGE_ROWS);
    add(
        after,
        trimmedZxid,
        (_, view) -> {
          List<Change> last =
              tables.unconfirmed().last(session, view).stream()
                  .filter(it -> it.zxid() > afterZxid && it.zxid() <= trimmedZxid)
                  .toList();
          return new Page(last, () -> noteFolded(last));
        });
  }

  private void addFolded(LogPosition after, long trimmed, int maxRows) {
    add(
        after,
        trimmed,
        (rows, view) -> {
          var packs =
              view.get(
                  tables
                      .unconfirmed()
                      .folded(session, after, trimmed, Math.min(rows, maxRows), mostChanges));
          Runnable goOn =
              () -> {
                noteFolded(packs.changes());
                foldedBytes += packs.storedBytes();
                if (packs.hasMore()) {
                  addFolded(packs.changes().getLast(), trimmed, packs.nextLimit());
                }
              };
          return unlessTrimmedPast(trimmed, new Page(packs.changes(), goOn), view);
        });
  }

  private void noteFolded(List<Change> events) {
    events.forEach(event -> firstFoldedZxid = Math.min(firstFoldedZxid, event.zxid()));
  }

  /** Adds the events of one-shot watches that were saved when the log was trimmed. */
  public void addSaved(LogPosition after) {
    add(
        after,
        Long.MAX_VALUE,
        (rows, view) -> {
          List<Change> events = view.get(tables.unconfirmed().after(session, after, rows));
          return page(events, events.size() == rows, () -> addSaved(events.getLast()));
        });
  }

  /**
   * Adds what went to the shared feed for some watches. A one-shot watch may get only its first.
   *
   * @param owedAfter for any watch, the zxid after which its changes are wanted. That may rise
   */
  public void addShared(
      Collection<Watch> watches,
      ToLongFunction<Watch> owedAfter,
      long afterZxid,
      long throughZxid) {
    Shared shared = new Shared(watches, owedAfter, throughZxid);
    if (isMany(watches.size(), stepRows)) {
      shared.addFeed(new LogPosition.EndOf(afterZxid), (long) FEED_ROWS_A_HISTORY * watches.size());
    } else if (!watches.isEmpty()) {
      shared.addHistories(new LogPosition.EndOf(afterZxid));
    }
  }

  /** The same, if all of them are owed all that came after the zxid. */
  void addShared(Set<Watch> watches, long afterZxid, long throughZxid) {
    addShared(
        watches, it -> watches.contains(it) ? afterZxid : Long.MAX_VALUE, afterZxid, throughZxid);
  }

  private final class Shared {
    private final Collection<Watch> watches;
    private final ToLongFunction<Watch> owedAfter;
    private final long through;

    Shared(Collection<Watch> watches, ToLongFunction<Watch> owedAfter, long through) {
      this.watches = watches;
      this.owedAfter = owedAfter;
      this.through = through;
    }

    private void addChecked(LogPosition after, Pager pager) {
      add(
          after,
          through,
          (rows, view) -> {
            Page page = pager.read(rows, view);
            if (received == Long.MAX_VALUE) {
              return page;
            }
            long had = Math.max(Math.max(knownTrimmed, received), after.zxid());
            long gone = view.get(tables.feeds().trimmedThrough(ChangeFeeds.SHARED));
            return gone <= had ? page : unlessTrimmedPast(had, overtaken(gone, gone), view);
          });
    }

    /** The feed is worth so many more rows. */
    void addFeed(LogPosition after, long rowsLeft) {
      if (rowsLeft > 0) {
        addChecked(
            after,
            (rows, view) ->
                readFeed(after, through, rows, last -> addFeed(last, rowsLeft - rows), view));
      } else {
        addHistories(after);
      }
    }

    void addHistories(LogPosition after) {
      for (Watch watch : watches) {
        long zxid = owedAfter.applyAsLong(watch);
        addHistory(watch, zxid < after.zxid() ? after : new LogPosition.EndOf(zxid));
      }
      addUnindexed(after);
    }

    private void addHistory(Watch watch, LogPosition after) {
      addChecked(
          after,
          (rows, view) -> {
            var history =
                tables
                    .watchTables()
                    .history(watch, after, through, watch.isPersistent() ? rows : 1);
            List<Change> changes =
                view.get(history).stream().map(it -> tables.feeds().withAcl(it, view)).toList();
            boolean hasMore =
                watch.isPersistent()
                    && changes.size() == rows
                    && owedAfter.applyAsLong(watch) < through;
            return page(
                withLongAcls(changes, view), hasMore, () -> addHistory(watch, changes.getLast()));
          });
    }

    /** The stretch of the feed that the histories lack, which is usually none. */
    private void addUnindexed(LogPosition after) {
      addChecked(
          after,
          (rows, view) -> {
            long end = Math.min(through, view.get(tables.feeds().unindexedThrough()));
            return after.compareTo(new LogPosition.EndOf(end)) < 0
                ? readFeed(after, end, rows, this::addUnindexed, view)
                : new Page(List.of(), () -> {});
          });
    }

    private Page readFeed(
        LogPosition after, long end, int rows, Consumer<LogPosition> addRest, ReadView view) {
      var entries =
          view.get(tables.feeds().between(ChangeFeeds.SHARED, after, end, rows)).entries();
      List<Change> owed =
          entries.stream()
              .filter(entry -> entry.change().zxid() > owedAfter.applyAsLong(entry.watch()))
              .map(ChangeFeeds.Entry::change)
              .toList();
      // A row has at least one entry, so fewer entries than rows are the feed's end.
      return page(
          withLongAcls(owed, view),
          entries.size() >= rows,
          () -> addRest.accept(entries.getLast().change()));
    }
  }

  /** A change whose ACL is gone is being trimmed, and is left out as if it had been. */
  private List<Change> withLongAcls(List<Change> changes, ReadView view) {
    List<Change> whole = new ArrayList<>(changes.size());
    for (Change change : changes) {
      if (LongAcls.isReference(change.acl())) {
        // The session is charged for each change's ACL, so a page must not have many.
        view.expect(ReadView.weightOf(LongAcls.lengthOf(change.acl()), 0));
        tables.longAcls().find(change, view).map(change::withAcl).ifPresent(whole::add);
      } else {
        whole.add(change);
      }
    }
    return whole;
  }

  /** Whether it can be kept apart from the logs. A long ACL is not copied for each session. */
  public static boolean hasItsAcl(Change change) {
    return change.acl().length <= LongAcls.MAX_INLINE_BYTES && !WatchTables.lacksAcl(change);
  }

  public boolean isFinished() {
    return readThrough() == null;
  }

  /** Every change through here has come. Null once it is finished. */
  public @Nullable LogPosition readThrough() {
    return underWay != null || sources.isEmpty() ? underWay : sources.element().after;
  }

  public boolean hasRead(LogPosition position) {
    return !(readThrough() instanceof LogPosition read) || position.compareTo(read) <= 0;
  }

  /** Zero, unless the log has been trimmed under it, through this zxid. It is then of no use. */
  public long overtakenThrough() {
    return overtakenThrough;
  }

  /** What overtook it may have left nothing in place of the changes through this zxid. */
  public long lostThrough() {
    return lostThrough;
  }

  /** Forgets what was left to read, and that it has been overtaken. */
  public void clear() {
    sources.clear();
    overtakenThrough = 0;
  }

  /** Of the folded events that have come: the first one's zxid, and what they take of the store. */
  public long firstFoldedZxid() {
    return firstFoldedZxid;
  }

  public long foldedBytes() {
    return foldedBytes;
  }

  /** From now on a source gives at most so many changes at a time, even if that splits a pack. */
  public void limitPagesTo(long changes) {
    mostChanges = Math.clamp(changes, MIN_PAGE_ROWS, ANY_PAGE);
  }

  /** Reads on in the sources that are furthest behind, at the version or a later one. */
  public void readOn(long version, BooleanSupplier wanted, Consumer<Change> found, Runnable done) {
    int items = pageSize.items();
    int rows = Math.clamp(items / sources.size(), Math.min(MIN_PAGE_ROWS, items), mostChanges);
    List<Source> behind = new ArrayList<>(List.of(sources.remove()));
    underWay = behind.getFirst().after;
    while (!sources.isEmpty()
        && behind.size() < items
        && sources.element().after.compareTo(behind.getFirst().after) == 0) {
      behind.add(sources.remove());
    }
    context
        .readRunner()
        .readWithin(
            pageSize.allowanceBytes(),
            version,
            wanted,
            view -> behind.stream().map(source -> source.pager.read(rows, view)).toList(),
            pages -> {
              underWay = null;
              pageSize.adaptTo(pages);
              if (pages.isOverweight()) {
                sources.addAll(behind);
              } else {
                for (Page page : pages.result()) {
                  page.changes.forEach(found);
                  page.goOn.run();
                }
              }
              done.run();
            });
  }
}
