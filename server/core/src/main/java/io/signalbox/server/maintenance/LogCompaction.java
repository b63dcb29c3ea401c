package io.signalbox.server.maintenance;

import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.ChangeFeeds;
import io.signalbox.server.schema.ExpiryIndex.Heartbeat;
import io.signalbox.server.schema.LogPosition;
import io.signalbox.server.schema.LongAcls;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.UnconfirmedEvents;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.schema.WatchTables;
import io.signalbox.server.schema.WatchTables.Subscription;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.UnitOfWork;
import io.signalbox.server.watch.Pieces;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Trims the log of a session that stays alive without catching up, before the shared feed stops
 * waiting for it. A one-shot watch needs only its first change, which is kept among the {@link
 * UnconfirmedEvents} for as long as the session lives. A persistent watch needs them all, so if one
 * was never sent, that is noted, and the client is told when it lists the watch.
 */
final class LogCompaction {
  /** Each may bring the longest path and the longest ACL. */
  private static final int PAGE_ROWS = 100;

  private record Progress(long trimmedThrough, UnconfirmedEvents.Marks marks) {}

  private final StoreContext context;
  private final Tables tables;
  private final long session;
  private final long received;
  private final long throughZxid;
  private final Runnable finished;
  private final Set<Watch> watches = new LinkedHashSet<>();
  private final Map<Watch, Change> firstChanges = new LinkedHashMap<>();
  private long version;
  private long afterZxid;
  private LogPosition sentThrough = new LogPosition.EndOf(0);
  private long lostZxid;

  LogCompaction(
      StoreContext context,
      Heartbeat heartbeat,
      long throughZxid,
      long version,
      Runnable finished) {
    this.context = context;
    this.tables = context.tables();
    this.session = heartbeat.session();
    this.received = heartbeat.received();
    this.throughZxid = throughZxid;
    this.version = version;
    this.finished = finished;
  }

  /** Does nothing if the log has been trimmed as far as the given zxid. */
  void begin(long dueThrough) {
    read(
        view ->
            new Progress(
                view.get(tables.watchTables().trimmedThrough(session)),
                view.get(tables.unconfirmed().marks(session))),
        progress -> {
          afterZxid = Math.max(received, progress.trimmedThrough);
          LogPosition sent =
              new LogPosition.EndOf(Math.max(afterZxid, progress.marks.sentThrough()));
          LogPosition arrived = progress.marks.arrivedThrough();
          sentThrough = sent.compareTo(arrived) >= 0 ? sent : arrived;
          if (afterZxid >= dueThrough) {
            finished.run();
          } else {
            readSubscriptions(null);
          }
        });
  }

  private void readSubscriptions(@Nullable Watch last) {
    var next =
        last == null
            ? tables.watchTables().subscriptions(session, PAGE_ROWS)
            : tables.watchTables().subscriptionsAfter(session, last, PAGE_ROWS);
    read(
        view -> view.get(next).stream().map(Subscription::watch).toList(),
        page -> {
          watches.addAll(page);
          if (page.size() == PAGE_ROWS) {
            readSubscriptions(page.getLast());
          } else if (watches.isEmpty()) {
            finished.run();
          } else {
            readKept(new LogPosition.EndOf(received), watches.iterator().next());
          }
        });
  }

  /** A watch that has its event already needs no other. */
  private void readKept(LogPosition after, Watch anchor) {
    read(
        view -> view.get(tables.unconfirmed().after(session, after, PAGE_ROWS)),
        page -> {
          page.forEach(change -> change.watches().forEach(watches::remove));
          if (page.size() == PAGE_ROWS) {
            readKept(page.getLast(), anchor);
          } else {
            readHistories(List.copyOf(watches), anchor);
          }
        });
  }

  private void readHistories(List<Watch> left, Watch anchor) {
    List<Watch> page = left.subList(0, Math.min(PAGE_ROWS, left.size()));
    read(
        view -> page.stream().map(watch -> firstOfHistory(watch, view)).toList(),
        found -> {
          for (int i = 0; i < page.size(); i++) {
            for (Change change : found.get(i)) {
              note(page.get(i), change);
            }
          }
          if (page.size() < left.size()) {
            readHistories(left.subList(page.size(), left.size()), anchor);
          } else {
            readUnindexed(new LogPosition.EndOf(afterZxid), anchor);
          }
        });
  }

  private List<Change> firstOfHistory(Watch watch, ReadView view) {
    LogPosition after = watch.isPersistent() ? sentThrough : new LogPosition.EndOf(afterZxid);
    if (after.compareTo(new LogPosition.EndOf(throughZxid)) >= 0) {
      return List.of();
    }
    return view.get(tables.watchTables().history(watch, after, throughZxid, 1)).stream()
        .map(change -> tables.feeds().withAcl(change, view))
        .toList();
  }

  /** Goes through the stretch of the shared feed that the histories lack, which is usually none. */
  private void readUnindexed(LogPosition after, Watch anchor) {
    read(
        view -> unindexed(after, view),
        page -> {
          page.forEach(entry -> note(entry.watch(), entry.change()));
          if (page.size() >= PAGE_ROWS) {
            readUnindexed(page.getLast().change(), anchor);
          } else {
            readLog(new LogPosition.EndOf(afterZxid), anchor);
          }
        });
  }

  private List<ChangeFeeds.Entry> unindexed(LogPosition after, ReadView view) {
    long end = Math.min(throughZxid, view.get(tables.feeds().unindexedThrough()));
    if (after.compareTo(new LogPosition.EndOf(end)) >= 0) {
      return List.of();
    }
    return view
        .get(tables.feeds().between(ChangeFeeds.SHARED, after, end, PAGE_ROWS))
        .entries()
        .stream()
        .map(it -> watches.contains(it.watch()) ? withShortAcl(it, view) : it)
        .toList();
  }

  /** A lent ACL may be short enough to be kept. */
  private ChangeFeeds.Entry withShortAcl(ChangeFeeds.Entry entry, ReadView view) {
    Change change = entry.change();
    if (!LongAcls.isReference(change.acl())
        || LongAcls.lengthOf(change.acl()) > LongAcls.MAX_INLINE_BYTES) {
      return entry;
    }
    byte[] acl = tables.longAcls().find(change, view).orElse(change.acl());
    return new ChangeFeeds.Entry(entry.watch(), change.withAcl(acl));
  }

  private void readLog(LogPosition after, Watch anchor) {
    read(
        view -> view.get(tables.watchTables().log(session, after, throughZxid, PAGE_ROWS)),
        page -> {
          for (Change change : page.changes()) {
            change.watches().forEach(watch -> note(watch, change));
            Watch.persistentFiredBy(change.type(), change.path())
                .forEach(watch -> note(watch, change));
          }
          if (page.hasMore()) {
            readLog(page.changes().getLast(), anchor);
          } else {
            context
                .transactionRunner()
                .submit(new Piece(new ArrayList<>(firstChanges.values()), anchor));
          }
        });
  }

  private void note(Watch watch, Change change) {
    if (!watches.contains(watch) || (watch.isPersistent() && change.compareTo(sentThrough) <= 0)) {
      return;
    }
    if (watch.isPersistent() || !hasItsAcl(change)) {
      lostZxid = Math.max(lostZxid, change.zxid());
    } else {
      firstChanges.merge(watch, change, (one, other) -> one.compareTo(other) <= 0 ? one : other);
    }
  }

  /** A long ACL is not copied for each session, so its change counts as lost. */
  private static boolean hasItsAcl(Change change) {
    return change.acl().length <= LongAcls.MAX_INLINE_BYTES
        && !LongAcls.isReference(change.acl())
        && !WatchTables.lacksAcl(change);
  }

  private <T> void read(Function<ReadView, T> look, Consumer<T> done) {
    context.readRunner().read(version, () -> true, look, done);
  }

  /**
   * Keeps some of the changes, and the last piece trims the log. It must not write for a session
   * that has gone, and must not be aborted by each reconnect. So it depends on one subscription.
   */
  private final class Piece implements UnitOfWork {
    private final List<Change> left;
    private final List<Change> piece;
    private final Watch anchor;
    private boolean isAnchored;

    Piece(List<Change> left, Watch anchor) {
      this.left = left;
      this.piece = Pieces.first(left);
      this.anchor = anchor;
    }

    @Override
    public long minVersion() {
      return version;
    }

    @Override
    public int weightBytes() {
      return piece.stream().mapToInt(Change::weightBytes).sum();
    }

    @Override
    public void prefetch(Wants wants) {
      wants.view().want(tables.watchTables().isSubscribed(session, anchor));
      wants.view().want(tables.watchTables().trimmedThrough(session));
    }

    @Override
    public void apply(TreeTransaction txn) {
      isAnchored =
          txn.view().get(tables.watchTables().isSubscribed(session, anchor))
              && txn.view().get(tables.watchTables().trimmedThrough(session)) < throughZxid;
      if (!isAnchored) {
        return;
      }
      tables.watchTables().dependOnSubscription(session, anchor, txn.builder());
      boolean isLast = piece.size() == left.size();
      piece.forEach(change -> tables.unconfirmed().keep(session, change, txn.builder()));
      if (isLast && lostZxid > 0) {
        tables.unconfirmed().noteLost(session, lostZxid, txn.builder());
      }
      if (isLast) {
        tables.watchTables().trim(session, throughZxid, txn.builder());
        tables.unconfirmed().dropCopies(session, throughZxid, txn.builder());
      }
    }

    @Override
    public void shrink() {
      throw new IllegalStateException("a piece of a compaction is always small");
    }

    @Override
    public void done(long committed) {
      version = Math.max(version, committed);
      if (isAnchored && piece.size() < left.size()) {
        context
            .transactionRunner()
            .submit(new Piece(left.subList(piece.size(), left.size()), anchor));
      } else {
        finished.run();
      }
    }
  }
}
