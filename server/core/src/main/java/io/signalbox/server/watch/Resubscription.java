package io.signalbox.server.watch;

import io.signalbox.protocol.Handshake;
import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.ChangeFeeds;
import io.signalbox.server.schema.LogPosition;
import io.signalbox.server.schema.RangeRead;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.schema.WatchTables;
import io.signalbox.server.schema.WatchTables.Subscription;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import io.signalbox.server.txn.Lane;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.UnitOfWork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Moves a session's subscriptions to this server after a reconnect. It reads them a page at a time,
 * listens for them, and makes them name this server's feed while the next page is read. Only this
 * connection may change them, so each page may be read at any later version. Then it reads the
 * session's unconfirmed events.
 */
public final class Resubscription {
  /** Keeps a piece far below what any store finds too large. */
  private static final int MAX_PIECE_CHARS = 128 * 1024;

  /** A commit takes several times as long as a page, so this many may be under way. */
  private static final int QUEUES = 4;

  /** Some subscriptions, and the version at which they were read. */
  public record Page(
      List<Subscription> subscriptions,
      long trimmedZxid,
      boolean hasEvents,
      List<Change> lastEvents,
      List<Change> firstCopy,
      long version) {}

  /** Hears that all is done. */
  public interface Listener {
    /**
     * The feeds bring every change to these watches that the version does not include.
     *
     * @param trimmedZxid how far the log was trimmed before the unconfirmed events were read
     */
    void resubscribed(List<Watch> watches, long trimmedZxid, long version);
  }

  private final StoreContext context;
  private final long session;
  private final long epoch;
  private final long lastZxidSeen;
  private final boolean mayListLate;
  private final SessionWatches watches;
  private final BooleanSupplier wanted;
  private final Listener listener;
  private final int pageRows;
  private final List<Watch> all = new ArrayList<>();
  private long trimmedZxid;
  private long version;
  private int pieces;
  private int piecesUnderWay;
  private boolean hasReadAll;

  /** It also drops what the client has seen from the log, if there is anything to take over. */
  public Resubscription(
      StoreContext context,
      ChangeFeeds.Fence connection,
      Handshake handshake,
      SessionWatches watches,
      BooleanSupplier wanted,
      Listener listener) {
    this.context = context;
    this.session = connection.session();
    this.epoch = connection.epoch();
    this.lastZxidSeen = Math.max(0, handshake.lastZxidSeen());
    this.mayListLate = !handshake.hasReadOnlyByte();
    this.watches = watches;
    this.wanted = wanted;
    this.listener = listener;
    this.pageRows = context.settings().tuning().catchUpRows();
  }

  /** The first page, for {@link #accept}. It is valid only if the view had no miss. */
  public Page firstPage(ReadView view) {
    return read(context.tables().watchTables().subscriptions(session, pageRows), view);
  }

  private Page read(RangeRead<List<Subscription>> subscriptions, ReadView view) {
    Tables tables = context.tables();
    var events = tables.unconfirmed().after(session, new LogPosition.EndOf(lastZxidSeen), 1);
    List<Subscription> found = view.get(subscriptions);
    boolean hasPersistent =
        Stream.concat(all.stream(), found.stream().map(Subscription::watch))
            .anyMatch(Watch::isPersistent);
    boolean readsKept = found.size() < pageRows && hasPersistent;
    return new Page(
        found,
        view.get(tables.watchTables().trimmedThrough(session)),
        // A client that has had no reply holds no watch.
        lastZxidSeen > 0 && !view.get(events).isEmpty(),
        readsKept ? readLast(view) : List.of(),
        readsKept ? readFirstCopy(view) : List.of(),
        view.version());
  }

  /** Those that a connection has replayed are all that are owed until the log is trimmed again. */
  private List<Change> readLast(ReadView view) {
    List<Change> replayed = view.get(context.tables().unconfirmed().replayed(session));
    List<Change> last = view.get(context.tables().unconfirmed().last(session));
    return replayed.isEmpty() ? last : replayed;
  }

  private List<Change> readFirstCopy(ReadView view) {
    var first =
        context.tables().unconfirmed().copies(session, new LogPosition.EndOf(lastZxidSeen), 1);
    return view.get(first).stream().flatMap(List::stream).toList();
  }

  /** Takes a page, at a version that shows this connection attached, and goes on from there. */
  public void accept(Page page) {
    List<Watch> found = page.subscriptions.stream().map(Subscription::watch).toList();
    all.addAll(found);
    if (!wanted.getAsBoolean() || !watches.makeRoomToRestore(found)) {
      return;
    }
    version = Math.max(version, page.version);
    trimmedZxid = Math.max(page.trimmedZxid, lastZxidSeen);
    watches.restore(page.subscriptions, lastZxidSeen, trimmedZxid);
    for (int from = 0, count; from < found.size(); from += count) {
      count = Pieces.countFitting(found.subList(from, found.size()), MAX_PIECE_CHARS);
      piecesUnderWay++;
      context
          .transactionRunner()
          .submit(
              Lane.RESUBSCRIPTION,
              "session " + session,
              "session " + session + " " + pieces++ % QUEUES,
              new Piece(found.subList(from, from + count)));
    }
    if (found.size() == pageRows) {
      var next =
          context.tables().watchTables().subscriptionsAfter(session, found.getLast(), pageRows);
      context.readRunner().read(version, wanted, at -> read(next, at), this::accept);
      return;
    }
    restoreLast(owed(page.lastEvents), owed(page.firstCopy));
    if (page.hasEvents) {
      readEvents(new LogPosition.EndOf(lastZxidSeen));
    } else {
      hasReadAll = true;
      finishIfDone();
    }
  }

  private List<Change> owed(List<Change> events) {
    return events.stream()
        .filter(it -> it.zxid() > lastZxidSeen && it.zxid() <= trimmedZxid)
        .toList();
  }

  /**
   * They stand in for the part of the log that was trimmed while the client only listened. So do
   * the copies, which {@link CatchUp} reads.
   */
  private void restoreLast(List<Change> last, List<Change> firstCopy) {
    last.forEach(watches::add);
    watches.fired().lastEvents().inherit(last);
    watches.fired().copies().inherit(firstCopy.isEmpty() ? 0 : trimmedZxid);
    Stream.concat(last.stream(), firstCopy.stream())
        .min(LogPosition::compareTo)
        .map(first -> new LogPosition.EndOf(first.zxid() - 1))
        .ifPresent(before -> watches.subscriptions().values().forEach(it -> it.replayFrom(before)));
  }

  private void readEvents(LogPosition after) {
    var next = context.tables().unconfirmed().after(session, after, pageRows);
    context.readRunner().read(version, wanted, at -> at.get(next), this::acceptEvents);
  }

  private void acceptEvents(List<Change> events) {
    List<Watch> named = events.stream().flatMap(it -> it.watches().stream()).distinct().toList();
    if (!wanted.getAsBoolean() || !watches.makeRoomToRestore(named)) {
      return;
    }
    watches.restoreEvents(events, lastZxidSeen);
    if (events.size() == pageRows) {
      readEvents(events.getLast());
    } else {
      hasReadAll = true;
      finishIfDone();
    }
  }

  private void finishIfDone() {
    if (!hasReadAll || piecesUnderWay > 0 || !wanted.getAsBoolean()) {
      return;
    }
    if (!mayListLate || all.stream().noneMatch(Watch::isPersistent)) {
      listener.resubscribed(all, trimmedZxid, version);
      return;
    }
    // Its watches may fire before their Examination, which tells the others what has arrived.
    var marks = context.tables().unconfirmed().marks(session);
    context.readRunner().read(version, wanted, at -> at.get(marks).arrivedThrough(), this::finish);
  }

  private void finish(LogPosition arrived) {
    if (wanted.getAsBoolean()) {
      watches.subscriptions().values().forEach(it -> it.skipThrough(arrived));
      listener.resubscribed(all, trimmedZxid, version);
    }
  }

  /**
   * Needs no receipt, since to do it twice is harmless. An attempt that comes late conflicts with
   * whatever the session has done since, and so cannot bring back a subscription.
   */
  private final class Piece implements UnitOfWork {
    private final List<Watch> moved;

    Piece(List<Watch> moved) {
      this.moved = moved;
    }

    @Override
    public long minVersion() {
      return version;
    }

    @Override
    public int weightBytes() {
      return moved.stream().mapToInt(Pieces::weightChars).sum();
    }

    @Override
    public void prefetch(Wants wants) {
      wants.view().want(wants.tables().sessions().state(session));
      wants.view().want(wants.tables().watchTables().trimmedThrough(session));
    }

    @Override
    public void apply(TreeTransaction txn) {
      Tables tables = txn.tables();
      if (txn.view().get(tables.sessions().state(session)).admits(epoch)) {
        tables.sessions().dependOnEntry(session, txn.builder());
        var subscriber = new WatchTables.Subscriber(session, context.tail().feed());
        moved.forEach(watch -> tables.watchTables().redirect(subscriber, watch, txn.builder()));
        tables.unconfirmed().confirm(session, lastZxidSeen, txn.builder());
        if (lastZxidSeen > 0) {
          tables.unconfirmed().dropCopies(session, lastZxidSeen, txn.builder());
        }
        if (txn.view().get(tables.watchTables().trimmedThrough(session)) < lastZxidSeen) {
          tables.watchTables().trim(session, lastZxidSeen, txn.builder());
        }
      }
    }

    @Override
    public void shrink() {
      throw new IllegalStateException("a piece of a resubscription is always small");
    }

    @Override
    public boolean shouldRetry() {
      return wanted.getAsBoolean();
    }

    @Override
    public void done(long committedVersion) {
      version = Math.max(version, committedVersion);
      piecesUnderWay--;
      finishIfDone();
    }
  }
}
