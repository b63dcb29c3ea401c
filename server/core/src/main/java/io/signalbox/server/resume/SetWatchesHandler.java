package io.signalbox.server.resume;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.EventType;
import io.signalbox.server.config.ServerTuning;
import io.signalbox.server.resume.Piece.Listed;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.WeighedResult;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.ChangeFeeds;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.nodes.Acls;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.watch.LocalSubscription;
import io.signalbox.server.watch.LogReader;
import io.signalbox.server.watch.PageSize;
import io.signalbox.server.watch.SessionIdentity;
import io.signalbox.server.watch.SessionWatches;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link Resume} that arms the watches of one {@link Piece}, and finds the events that
 * they have missed.
 *
 * <p>The log tells exactly what each watch has missed. But a watch may be older than the log, or
 * unknown to it, so ZooKeeper's rule is applied as well: compare the node with the client's zxid.
 * What that finds is never earlier than the log's entry, if there is one, and so loses to it. A
 * long list is spared the nodes of those watches whose logs are known to be complete.
 *
 * <p>That rule finds nothing for a persistent watch, nor for a node that came and went. If the log
 * may have lost such a change, the examination fails. If it never had it, as after an import, the
 * client misses it, as at any reconnect to ZooKeeper.
 *
 * <p>Nodes may be large, so they are read a {@linkplain PageSize page} at a time, each at a version
 * of its own. The session hears of all later changes to them anyway.
 */
final class SetWatchesHandler {
  /**
   * What the store says of the next watches.
   *
   * @param evident for each, the change that its node shows to have been missed, or null
   * @param hasLostTrack a watch may be owed an event of which nothing is left
   */
  record Findings(
      long trimmedZxid,
      List<@Nullable Change> evident,
      int nodesRead,
      boolean trustsLogs,
      boolean hasLostTrack) {}

  private final SessionWatches watches;
  private final Replay replay;
  private final long session;
  private final long receivedZxid;
  private final boolean isLong;
  private final boolean isResumed;
  private final boolean hadReadLogs;
  private final PageSize pageSize;
  private final List<Listed> listed;

  /** Those whose changes were not asked for when the session's subscriptions were restored. */
  private final List<Watch> unexpected = new ArrayList<>();

  private long sinceZxid;
  private int examined;
  private int nodesRead;

  /** The session subscribes to the piece's watches, which are owed their changes after a zxid. */
  SetWatchesHandler(
      SessionWatches watches,
      SessionIdentity identity,
      Replay replay,
      ServerTuning tuning,
      Piece piece,
      long sinceZxid,
      long receivedZxid) {
    this.watches = watches;
    this.replay = replay;
    this.session = identity.session();
    this.receivedZxid = receivedZxid;
    this.sinceZxid = sinceZxid;
    this.pageSize = new PageSize(tuning.catchUpRows());
    this.isLong = LogReader.isMany(piece.listed.size(), tuning.catchUpRows());
    this.isResumed = identity.isResumed();
    this.listed = piece.listed;
    this.hadReadLogs = replay.hasReadLogs();
  }

  /**
   * Arms the whole piece, and tells whether it has, if the session has already read all that those
   * watches missed. No trimming since can change that.
   */
  boolean finishUnread(long watermark) {
    if (!isLong || replay.wholeSinceZxid != sinceZxid) {
      return false;
    }
    for (Listed named : listed) {
      if (named.watch().isPersistent() || !localOf(named).isLoggedSince(sinceZxid)) {
        return false;
      }
    }
    while (!isFinished()) {
      watches.armListed(localOf(listed.get(examined++)), sinceZxid, watermark);
    }
    return true;
  }

  int allowanceBytes() {
    return pageSize.allowanceBytes();
  }

  boolean isFinished() {
    return examined == listed.size();
  }

  /** Whether it has only armed watches whose changes the session was being offered anyway. */
  boolean wasForeseen() {
    return isLong && nodesRead == 0 && unexpected.isEmpty();
  }

  /** Looks at the next page, at a fresh version, and changes nothing. */
  Findings examine(ReadView view) {
    Tables tables = view.tables();
    long misses = view.misses();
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
    if (isLong && view.misses() != misses) {
      // Those rows will tell whether any node need be read.
      return new Findings(trimmed, evident, 0, false, false);
    }
    boolean isLost = false;
    int nodes = 0;
    for (Listed named : listed.subList(examined, listed.size())) {
      LocalSubscription each = localOf(named);
      boolean wasMissing = named.wasMissing();
      if (each.watch.isPersistent()) {
        evident.add(null);
        isLost |= isTooFarBehind || (canTell && view.get(marks).shedThrough() > sinceZxid);
        isLost |= canTell && hasLostSubscription(each, view);
      } else if (trustsLogs && each.isLoggedSince(sinceZxid)) {
        evident.add(null);
      } else if (nodes++ < pageSize.items()) {
        evident.add(missed(each.watch, wasMissing, view.node(each.watch.path()), view.version()));
        isLost |=
            isTooFarBehind
                && evident.getLast() == null
                && wasMissing
                && mayHaveComeAndGone(each.watch.path(), view);
      } else {
        break;
      }
    }
    return new Findings(trimmed, evident, nodes, trustsLogs, isLost);
  }

  private LocalSubscription localOf(Listed named) {
    return requireNonNull(named.known() == null ? watches.find(named.watch()) : named.known());
  }

  /**
   * Whether the client holds a watch that was dropped, because its list was taken to be over. A
   * session that was loaded without its watches never had the subscription.
   */
  private boolean hasLostSubscription(LocalSubscription local, ReadView view) {
    return isResumed
        && local.isLoggedOnlyAfter(sinceZxid)
        && !local.isSettledSince(sinceZxid)
        && view.get(view.tables().sessions().state(session)).firstEpoch() != 0
        && view.get(view.tables().importLock().opened()) <= sinceZxid;
  }

  private boolean mayHaveComeAndGone(String path, ReadView view) {
    Node parent = view.node(Paths.parent(path));
    return !path.equals(Paths.ROOT) && (!parent.exists() || parent.pzxid() > sinceZxid);
  }

  private @Nullable Change missed(Watch watch, boolean wasMissing, Node node, long version) {
    String path = watch.path();
    if (!node.exists()) {
      // A missing node needs no ACL check, because any read would say that it is missing.
      return wasMissing
          ? null
          : new Change(version, Change.INFERRED, EventType.DELETED, path, Acls.OPEN);
    }
    if (wasMissing) {
      // A creation that the client's replies have passed was withheld, and zxids must not fall.
      long czxid = node.identity().czxid();
      return change(czxid > sinceZxid ? czxid : version, EventType.CREATED, path, node);
    }
    if (sinceZxid > 0 && node.identity().czxid() > sinceZxid) {
      // This is another node than the one that the client has watched.
      return change(node.identity().czxid(), EventType.DELETED, path, node);
    }
    return watch.kind() == Watch.Kind.DATA
        ? ifUnseen(node.content().mzxid(), EventType.DATA_CHANGED, path, node)
        : ifUnseen(node.pzxid(), EventType.CHILDREN_CHANGED, path, node);
  }

  private @Nullable Change ifUnseen(long zxid, EventType type, String path, Node node) {
    return zxid > sinceZxid ? change(zxid, type, path, node) : null;
  }

  private static Change change(long zxid, EventType type, String path, Node node) {
    return new Change(zxid, Change.INFERRED, type, path, node.identity().acl());
  }

  /** Arms the watches of that page, unless it was too heavy or has lost track of one. */
  void accept(WeighedResult<Findings> page) {
    pageSize.adaptTo(page);
    if (!page.isOverweight() && !page.result().hasLostTrack) {
      accept(page.result(), page.version());
    }
  }

  private void accept(Findings findings, long version) {
    if (hadReadLogs && findings.trustsLogs) {
      replay.wholeSinceZxid = sinceZxid;
    }
    nodesRead += findings.nodesRead;
    sinceZxid = Math.min(sinceZxid, version);
    for (Change evident : findings.evident) {
      Listed named = listed.get(examined++);
      LocalSubscription local = localOf(named);
      long since = evident == null ? sinceZxid : Math.min(sinceZxid, evident.zxid() - 1);
      boolean restored = local.isRestoredSince(sinceZxid);
      if (watches.armListed(local, since, version)) {
        if (evident != null) {
          watches.add(evident);
        }
        if (!restored) {
          unexpected.add(local.watch);
        }
      }
    }
    if (isFinished()) {
      replay.addLate(unexpected, sinceZxid, version, findings.trimmedZxid);
    }
  }
}
