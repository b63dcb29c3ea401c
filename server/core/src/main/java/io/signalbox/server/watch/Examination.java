package io.signalbox.server.watch;

import io.signalbox.protocol.EventType;
import io.signalbox.protocol.Request.SetWatches;
import io.signalbox.server.schema.Acls;
import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.ChangeFeeds;
import io.signalbox.server.schema.LogPosition;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.UnconfirmedEvents;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Arms the watches of one SetWatches request, and finds the events that they have missed. A client
 * may send its list of watches in several such requests, which are called <i>pieces</i>.
 *
 * <p>The log tells exactly what each watch has missed. But a watch may be older than the log, or
 * unknown to it, so ZooKeeper's rule is applied as well: compare the node with the client's zxid.
 * What that finds is never earlier than the log's entry, if there is one, and so loses to it. A
 * long list is spared the nodes of those watches whose logs are known to be complete.
 *
 * <p>That rule finds nothing for a persistent watch, nor for a node that came and went. If the log
 * may have lost such a change, the examination {@linkplain #hasLostTrack fails}.
 *
 * <p>Nodes may be large, so they are read a {@linkplain PageSize page} at a time, each at a version
 * of its own. The session hears of all later changes to them anyway.
 */
public final class Examination {
  /** Which of the piece's lists a watch is in. */
  private enum Kind {
    DATA,
    EXISTENCE,
    CHILDREN,
    PERSISTENT
  }

  private record Listed(Watch watch, Kind kind) {}

  /**
   * What the store says of the next watches.
   *
   * @param evident for each, the change that its node shows to have been missed, or null
   */
  private record Findings(
      long trimmedZxid,
      LogPosition arrivedThrough,
      List<@Nullable Change> evident,
      boolean hasLostTrack) {}

  private final StoreContext context;
  private final SessionWatches watches;
  private final CatchUp catchUp;
  private final long session;
  private final long receivedZxid;
  private final boolean isLong;
  private final PageSize pageSize;
  private final List<Listed> listed = new ArrayList<>();

  /** Those whose changes were not asked for when the session's subscriptions were restored. */
  private final List<Watch> unexpected = new ArrayList<>();

  private long sinceZxid;
  private int examined;
  private boolean hasLostTrack;

  /**
   * @param piece whose watches the session subscribes to
   * @param receivedZxid the client is known to have had every event through this one
   */
  public Examination(
      StoreContext context,
      SessionWatches watches,
      CatchUp catchUp,
      SetWatches piece,
      long session,
      long receivedZxid) {
    this.context = context;
    this.watches = watches;
    this.catchUp = catchUp;
    this.session = session;
    this.receivedZxid = receivedZxid;
    this.sinceZxid = Math.max(0, piece.relativeZxid());
    this.pageSize = new PageSize(context.settings().tuning().catchUpRows());
    add(piece.data(), Kind.DATA);
    add(piece.exist(), Kind.EXISTENCE);
    add(piece.child(), Kind.CHILDREN);
    this.isLong = catchUp.isMany(listed.size());
    persistent(piece).forEach(watch -> listed.add(new Listed(watch, Kind.PERSISTENT)));
  }

  public static List<Watch> watchesOf(SetWatches piece) {
    return Stream.of(
            valid(piece.data()).map(Watch::data),
            valid(piece.exist()).map(Watch::data),
            valid(piece.child()).map(Watch::children),
            persistent(piece))
        .flatMap(Function.identity())
        .toList();
  }

  private static Stream<Watch> persistent(SetWatches piece) {
    return Stream.concat(
            piece.persistent().stream().map(Watch::persistent),
            piece.recursive().stream().map(Watch::recursive))
        .filter(Watch::canFire);
  }

  private static Stream<String> valid(List<String> paths) {
    return paths.stream().filter(Paths::isValid);
  }

  private void add(List<String> paths, Kind kind) {
    valid(paths)
        .map(kind == Kind.CHILDREN ? Watch::children : Watch::data)
        .forEach(watch -> listed.add(new Listed(watch, kind)));
  }

  /** Examines the next page, and gives the fresh version at which it did. */
  public void readOn(BooleanSupplier wanted, LongConsumer done) {
    context
        .readRunner()
        .readWithin(
            pageSize.allowanceBytes(),
            ReadRunner.FRESH,
            wanted,
            this::examine,
            page -> {
              pageSize.adaptTo(page);
              if (page.isOverweight()) {
                readOn(wanted, done);
              } else {
                accept(page.result(), page.version());
                done.accept(page.version());
              }
            });
  }

  public boolean isFinished() {
    return examined == listed.size();
  }

  /** Whether a watch may be owed an event of which nothing is left. */
  public boolean hasLostTrack() {
    return hasLostTrack;
  }

  private Findings examine(ReadView view) {
    Tables tables = view.tables();
    long trimmed = view.get(tables.watchTables().trimmedThrough(session));
    long sharedTrimmed = view.get(tables.feeds().trimmedThrough(ChangeFeeds.SHARED));
    long had = Math.max(sinceZxid, receivedZxid);
    boolean trustsLogs = isLong && trimmed <= sinceZxid && sharedTrimmed <= had;
    // A zero is no position. A client that has set a watch has had a reply.
    boolean canTell = sinceZxid > 0;
    var marks = tables.unconfirmed().marks(session);
    boolean isTooFarBehind =
        canTell
            && (view.get(marks).mustHaveSeen() > sinceZxid
                || sharedTrimmed > Math.max(had, trimmed));
    List<@Nullable Change> evident = new ArrayList<>();
    boolean isLost = false;
    int nodes = 0;
    for (Listed each : listed.subList(examined, listed.size())) {
      if (each.kind == Kind.PERSISTENT) {
        evident.add(null);
        isLost |= canTell && lacksEvents(view.get(marks), sharedTrimmed > Math.max(had, trimmed));
      } else if (trustsLogs && localOf(each.watch).isLoggedSince(sinceZxid)) {
        evident.add(null);
      } else if (nodes++ < pageSize.items()) {
        evident.add(missed(each, view.node(each.watch.path()), view.version()));
        isLost |= isTooFarBehind && evident.getLast() == null && mayHaveComeAndGone(each, view);
      } else {
        break;
      }
    }
    LogPosition arrived = canTell ? view.get(marks).arrivedThrough() : new LogPosition.EndOf(0);
    return new Findings(trimmed, arrived, evident, isLost);
  }

  /** For a persistent watch. What is known to have arrived need not have been kept. */
  private boolean lacksEvents(UnconfirmedEvents.Marks marks, boolean lacksSharedFeed) {
    return lacksSharedFeed
        || marks.mustHaveSeen() > sinceZxid
        || marks.shedThrough() > Math.max(sinceZxid, marks.arrivedThrough().zxid());
  }

  /** A connection that has closed has none left. */
  private LocalSubscription localOf(Watch watch) {
    return watches.subscriptions().getOrDefault(watch, new LocalSubscription());
  }

  private boolean mayHaveComeAndGone(Listed each, ReadView view) {
    if (each.kind != Kind.EXISTENCE || each.watch.path().equals(Paths.ROOT)) {
      return false;
    }
    Node parent = view.node(Paths.parent(each.watch.path()));
    return !parent.exists() || parent.pzxid() > sinceZxid;
  }

  private @Nullable Change missed(Listed each, Node node, long version) {
    String path = each.watch.path();
    if (!node.exists()) {
      // A missing node needs no ACL check, because any read would say that it is missing.
      return each.kind == Kind.EXISTENCE
          ? null
          : new Change(version, Change.INFERRED, EventType.DELETED, path, Acls.OPEN);
    }
    return switch (each.kind) {
      case DATA -> ifUnseen(node.content().mzxid(), EventType.DATA_CHANGED, path, node);
      case CHILDREN -> ifUnseen(node.pzxid(), EventType.CHILDREN_CHANGED, path, node);
      case EXISTENCE -> change(node.identity().czxid(), EventType.CREATED, path, node);
      case PERSISTENT -> throw new IllegalStateException("a persistent watch has only its log");
    };
  }

  private @Nullable Change ifUnseen(long zxid, EventType type, String path, Node node) {
    return zxid > sinceZxid ? change(zxid, type, path, node) : null;
  }

  private static Change change(long zxid, EventType type, String path, Node node) {
    return new Change(zxid, Change.INFERRED, type, path, node.identity().acl());
  }

  private void accept(Findings findings, long version) {
    hasLostTrack = findings.hasLostTrack;
    if (hasLostTrack) {
      return;
    }
    sinceZxid = Math.min(sinceZxid, version);
    for (Change evident : findings.evident) {
      Watch watch = listed.get(examined++).watch;
      long since = evident == null ? sinceZxid : Math.min(sinceZxid, evident.zxid() - 1);
      boolean restored = localOf(watch).isRestoredSince(sinceZxid);
      localOf(watch).skipThrough(findings.arrivedThrough);
      if (watches.applySetWatches(watch, since)) {
        if (evident != null) {
          watches.add(evident);
        }
        if (!restored) {
          unexpected.add(watch);
        }
      }
    }
    if (isFinished()) {
      catchUp.addLate(unexpected, sinceZxid, version, findings.trimmedZxid);
    }
  }
}
