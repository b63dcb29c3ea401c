package io.signalbox.server.watch;

import io.signalbox.protocol.Call;
import io.signalbox.server.client.ClientTraits;
import io.signalbox.server.schema.events.ChangeFeeds.Fence;
import io.signalbox.server.schema.events.SpentWatches;
import io.signalbox.server.schema.events.UnconfirmedEvents.UnansweredPiece;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Leaves a tally of {@link SpentWatches} for the session's next connection, and reads that of its
 * last. Only a client that has spent a watch needs any. It is left when the connection ends, and,
 * since a server that crashes cannot do that, when the client falls idle.
 *
 * <p>It likewise hands on that the client drops spare events or else bears a reply out of turn,
 * which mostly only a session's first call can show, and that Go has begun a list of several
 * pieces.
 */
public final class SpentWatchesKeeper {
  /** A client that is going to set a watch again has done so by then. */
  private static final Duration IDLE = Duration.ofSeconds(1);

  private enum Stage {
    /** The session's first call may show how its client behaves. */
    FIRST_CALL,
    OPEN,
    CLOSED
  }

  /** What earlier connections have left. */
  public record Notes(
      Optional<SpentWatches> tally,
      boolean matchesByXid,
      boolean likelyMatchesByXid,
      boolean dropsSpareEvents,
      long cutListZxid,
      Optional<UnansweredPiece> unansweredPiece) {}

  private final Watcher watcher;
  private final StoreContext context;
  private final WatchClient client;
  private final Fence connection;
  private final long lastZxidSeen;
  private final SessionWatches watches;

  /** So an idle client's tallies cost no more than its heartbeats. */
  private final long minIntervalNanos;

  /** The session's progress at the last visit, and at the last tally. */
  private long seenProgress;

  private long talliedProgress;
  private long nextAllowedNanos;
  private long attachedZxid = Long.MAX_VALUE;
  private Stage stage;

  /** One at a time, or they would pile up without end over a slow store. */
  private boolean isTallying;

  public SpentWatchesKeeper(Watcher watcher) {
    this.watcher = watcher;
    this.context = watcher.context;
    this.client = watcher.client;
    this.connection = watcher.identity.fence();
    this.lastZxidSeen = watcher.identity.handshake().lastZxidSeen();
    this.watches = watcher.watches;
    boolean hasHadReply = watcher.identity.isResumed() && lastZxidSeen > 0;
    this.stage = !hasHadReply && client.traits().mayListLate() ? Stage.FIRST_CALL : Stage.OPEN;
    this.minIntervalNanos = watcher.identity.timeoutNanos() / 3;
    this.nextAllowedNanos = context.loop().nowNanos();
  }

  public void read(Consumer<Notes> done) {
    var table = context.tables().unconfirmed();
    long session = connection.session();
    context
        .readRunner()
        .forHandshakes()
        .read(
            ReadRunner.FRESH,
            () -> stage != Stage.CLOSED,
            view ->
                new Notes(
                    view.get(table.tally(session)),
                    view.get(table.matchesByXid(session)),
                    view.get(table.likelyMatchesByXid(session)),
                    view.get(table.dropsSpareEvents(session)),
                    view.get(table.cutList(session)),
                    view.get(table.unansweredPiece(session))),
            done);
  }

  /** Commits that a list with this zxid has several pieces. */
  public void noteCutList(long zxid, Runnable done) {
    commit(
        into -> context.tables().unconfirmed().noteCutList(connection.session(), zxid, into), done);
  }

  /** Commits what the next connection is to compare its own piece with. */
  public void noteUnanswered(UnansweredPiece piece, Runnable done) {
    var marks = context.tables().unconfirmed();
    commit(into -> marks.noteUnansweredPiece(connection.session(), piece, into), done);
  }

  /** Spares later connections that comparison. */
  public void noteMatchesByXid() {
    var marks = context.tables().unconfirmed();
    commit(into -> marks.noteMatchesByXid(connection.session(), into), () -> {});
  }

  private void commit(Consumer<TransactionBuilder> note, Runnable done) {
    SessionUpdate update = watcher.newUpdate();
    update.add(0, note);
    update.commitForACall(client.cursor(), _ -> done.run());
  }

  /** Given that no call has been answered. */
  public boolean awaitsFirstCall() {
    return stage == Stage.FIRST_CALL;
  }

  /** Begins a step that stores what the first call shows, if anything, and tells whether it has. */
  public boolean beginToMark() {
    SessionUpdate update = watcher.newUpdate();
    var marks = context.tables().unconfirmed();
    if (client.traits().matchesRepliesByXid()) {
      update.add(0, into -> marks.noteMatchesByXid(connection.session(), into));
    } else if (client.nextCall() instanceof Call first && ClientTraits.dropsSpareEvents(first)) {
      update.add(0, into -> marks.noteDropsSpareEvents(connection.session(), into));
    } else if (client.nextCall() instanceof Call first && ClientTraits.likelyMatchesByXid(first)) {
      update.add(0, into -> marks.noteLikelyMatchesByXid(connection.session(), into));
    } else {
      return false;
    }
    stage = Stage.OPEN;
    watcher.commitAsStep(update, () -> {});
    return true;
  }

  /** No earlier connection has sent a reply with this zxid or a later one. */
  public void noteAttached(long zxid) {
    attachedZxid = zxid;
  }

  /** Leaves one if the client has fallen idle. Tells in how many nanoseconds to look again. */
  public long visit() {
    long progress = watches.progress();
    if (progress == seenProgress
        && progress != talliedProgress
        && !isTallying
        && isOfUse()
        && context.loop().nowNanos() - nextAllowedNanos >= 0) {
      talliedProgress = progress;
      nextAllowedNanos = context.loop().nowNanos() + minIntervalNanos;
      write(false);
    }
    seenProgress = progress;
    return IDLE.toNanos();
  }

  /** The connection has ended. Only the first call counts. */
  public void close(boolean mayComeBack) {
    if (stage != Stage.CLOSED && mayComeBack) {
      write(true);
    }
    stage = Stage.CLOSED;
  }

  /** Until its first reply, this connection knows no more than the store's tally says. */
  private boolean isOfUse() {
    return watches.mayHaveSpent()
        && (!watches.hasUnlisted() || watches.knownZxid() != lastZxidSeen);
  }

  private void write(boolean isFinal) {
    if (!isOfUse()) {
      return;
    }
    long answered = watches.knownZxid();
    List<Watch> mayBeHeld = new ArrayList<>();
    List<SpentWatches.Gone> gone = new ArrayList<>();
    Watch anchor = null;
    for (LocalSubscription local : watches.all()) {
      if (local.mayBeHeldAt(answered)) {
        mayBeHeld.add(local.watch);
      }
      if (local.is(LocalSubscription.State.IDLE) && local.goneAt > lastZxidSeen) {
        gone.add(new SpentWatches.Gone(local.watch, local.goneAt));
      } else if (local.wasChecked && local.isHeld()) {
        gone.add(new SpentWatches.Gone(local.watch, answered));
      }
      anchor = local.stored && (anchor == null || local.isHeld()) ? local.watch : anchor;
    }
    if (anchor != null) {
      var earlier = SpentWatches.Earlier.of(lastZxidSeen, attachedZxid, gone);
      byte[] filter = SpentWatches.filterOf(mayBeHeld, earlier.gone().size());
      SpentWatches tally = new SpentWatches(connection.epoch(), isFinal, answered, filter, earlier);
      long session = connection.session();
      Consumer<TransactionBuilder> note =
          into -> context.tables().unconfirmed().noteTally(session, tally, into);
      isTallying = true;
      Runnable over = () -> isTallying = false;
      context
          .transactionRunner()
          .submit(new PartingNote(session, anchor, client.cursor(), note, over));
    }
  }
}
