package io.signalbox.data.item;

import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.Restarts;
import io.signalbox.server.schema.cluster.RuleTable;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.keys.ItemId;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.nodes.Acls;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes;
import io.signalbox.server.schema.nodes.ReapCandidates.Candidate;
import io.signalbox.server.schema.sessions.ExpiryIndex.Heartbeat;
import io.signalbox.server.schema.sessions.ImportLock;
import io.signalbox.server.schema.sessions.Passwords;
import io.signalbox.server.schema.sessions.SessionState;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns what the server's tables hold into items, and back. */
public final class Items {
  private Items() {}

  public static Item.Node of(String path, Node node, byte @Nullable [] data) {
    Node.Identity identity = node.identity();
    return new Item.Node(
        path,
        data,
        Acls.decode(identity.acl()),
        identity.owner(),
        identity.lifespan(),
        identity.czxid(),
        node.content().mzxid(),
        node.pzxid(),
        identity.ctime(),
        node.content().mtime(),
        node.content().version(),
        identity.aversion(),
        node.children().created(),
        node.children().count());
  }

  static Item.Node builtIn(String path) {
    Node node = Nodes.blank(path);
    return of(path, node, node.content().data());
  }

  static Optional<Item> session(long id, ReadView view) {
    SessionState state = view.get(view.tables().sessions().state(id));
    ImportLock.State load = view.get(view.tables().importLock().state());
    if (state == SessionState.NONE) {
      return Optional.empty();
    }
    if (state.canBeResumed()
        && state.epoch() <= Failover.sessionsEndedThrough(view.get(ChangeStream.markers()))) {
      return Optional.of(
          new Item.Session(id, true, state.timeoutMillis(), Passwords.withheld(state.password())));
    }
    var session =
        new Item.Session(
            id, state.canBeResumed(), state.timeoutMillis(), Passwords.current(state.password()));
    long limit = state.live() ? limitByRestart(id, view) : Item.Session.NO_LIMIT;
    boolean isInDoubt = limit != Item.Session.NO_LIMIT;
    session = session.limitedTo(limit, isInDoubt);
    if (state.live() && load.awaitsClientOf(state)) {
      isInDoubt |= view.get(view.tables().importLock().wasRestore());
      for (Heartbeat loaded : view.get(view.tables().expiry().heartbeat(id))) {
        boolean isInHeartbeat = state.epoch() == ImportLock.State.LOADED_EPOCH;
        session = session.limitedTo(isInHeartbeat ? loaded.limit() : load.loadedZxid(), isInDoubt);
      }
    }
    return Optional.of(session);
  }

  /** A copy has none of the {@link Restarts}, so it needs where the session's history ended. */
  private static long limitByRestart(long session, ReadView view) {
    Restarts restarts = Restarts.in(view.get(ChangeStream.markers()));
    return view.get(view.tables().expiry().heartbeat(session)).stream()
        .flatMapToLong(last -> restarts.firstSince(last.versionstamp()).stream())
        .min()
        .orElse(Item.Session.NO_LIMIT);
  }

  /**
   * Writes a change, whose earlier side must be what the store holds. A session gets no heartbeat,
   * and so does not age.
   */
  public static void write(
      ItemChange change, Tables tables, @Nullable LoadedQuotas quotas, TransactionBuilder into) {
    switch (change.itemId()) {
      case ItemId.Path(String path) -> {
        Node blank = Nodes.blank(path);
        Node before = change.before().map(item -> toNode((Item.Node) item)).orElse(blank);
        Node after = change.after().map(item -> toNode((Item.Node) item)).orElse(Node.NONE);
        tables.nodes().write(path, before, sharingParts(before, after), into);
        if (quotas != null) {
          quotas.note(path, before, after);
          quotas.write(into);
        }
        if (before.exists() && after.exists() && after.identity().lifespan().hasTtl()) {
          // A loaded node's time to live counts from its candidate, and it may have been set.
          tables.candidates().add(Candidate.drafted(path, after.identity().lifespan()), into);
        }
      }
      case ItemId.Rules _ ->
          RuleTable.writeRules(((Item.Rules) change.after().orElseThrow()).bytes(), into);
      case ItemId.Session(long id) ->
          change
              .after()
              .ifPresentOrElse(
                  item -> tables.sessions().write(id, toState((Item.Session) item), into),
                  () -> tables.sessions().forget(id, into));
    }
  }

  /** Writes a session with its heartbeat, for a tree that shows the zxid. */
  public static void start(
      Item.Session session, long zxid, Tables tables, TransactionBuilder into) {
    tables.sessions().write(session.id(), toState(session), into);
    writeHeartbeat(session, zxid, tables, into);
  }

  public static void writeHeartbeat(
      Item.Session session, long zxid, Tables tables, TransactionBuilder into) {
    int timeoutMillis = session.live() ? session.timeoutMillis() : 0;
    tables
        .expiry()
        .writeHeartbeat(session.id(), timeoutMillis, Math.min(session.seenLimit(), zxid), into);
  }

  private static SessionState toState(Item.Session item) {
    return new SessionState(
        item.live(), ImportLock.State.LOADED_EPOCH, item.timeoutMillis(), 0, item.password());
  }

  /** The table writes only the parts of a node that are not the very same objects as before. */
  private static Node sharingParts(Node before, Node after) {
    if (!before.isSameNodeAs(after) || before.identity().czxid() == 0) {
      return after;
    }
    boolean sameIdentity = before.identity().aversion() == after.identity().aversion();
    boolean sameContent =
        before.content().mzxid() == after.content().mzxid()
            && Arrays.equals(before.content().data(), after.content().data());
    return after
        .with(sameIdentity ? before.identity() : after.identity())
        .with(sameContent ? before.content() : after.content())
        .with(before.children().equals(after.children()) ? before.children() : after.children());
  }

  public static Node toNode(Item.Node item) {
    Node blank = Nodes.blank(item.path());
    int builtIn = blank.children().builtIn();
    long deleted = builtIn + item.childrenCreated() - item.children();
    boolean neverHadAny =
        item.childrenCreated() == 0 && deleted == 0 && item.pzxid() == item.czxid();
    return new Node(
        new Node.Identity(
            item.czxid(),
            item.ctime(),
            item.owner(),
            item.lifespan(),
            item.aversion(),
            Acls.keep(item.acl()).orElseThrow()),
        Node.Content.of(item.mzxid(), item.mtime(), item.version(), item.data()),
        neverHadAny
            ? blank.children()
            : new Node.Children(builtIn, item.childrenCreated(), 0, deleted, item.pzxid()),
        null);
  }
}
