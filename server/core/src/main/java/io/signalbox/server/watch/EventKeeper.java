package io.signalbox.server.watch;

import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.ChangeFeeds.Fence;
import io.signalbox.server.schema.LogPosition;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.schema.UnconfirmedEvents;
import io.signalbox.server.schema.UnconfirmedEvents.Copy;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.txn.StoreContext;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one connection's {@link UnconfirmedEvents}, and gives up a session that has lost some. */
public final class EventKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(EventKeeper.class);

  /** Usually 130 kB. */
  private static final int MAX_COPIES_A_COMMIT = 32;

  /**
   * What a round of garbage collection must record before anything is dropped.
   *
   * @param copies of the events whose rounds are shed, which must be saved before the rest
   * @param sentThrough zero if no persistent watch has fired
   * @param lastSent the {@link LastEvents} through that zxid
   * @param inherited those that they replace, if these are in no log
   * @param shedThrough the mark for the events that had no room, if it has changed
   * @param forgetThrough the zxid of a reply that was sent long ago, or zero
   */
  public record Update(
      List<Change> events,
      List<Copy> copies,
      long sentThrough,
      List<Change> lastSent,
      List<Change> inherited,
      OptionalLong shedThrough,
      long forgetThrough) {
    boolean isEmpty() {
      return copies.isEmpty() && hasOnlyCopies();
    }

    private boolean hasOnlyCopies() {
      return events.isEmpty() && sentThrough == 0 && forgetThrough == 0;
    }
  }

  private final StoreContext context;
  private final Fence connection;
  private final BooleanSupplier wanted;

  public EventKeeper(StoreContext context, Fence connection, BooleanSupplier wanted) {
    this.context = context;
    this.connection = connection;
    this.wanted = wanted;
  }

  /** Takes as many transactions as it needs. If that is none, it ends inside this call. */
  public void save(Update update, long version, LongConsumer done) {
    if (update.hasOnlyCopies()) {
      saveCopies(update.copies, version, done);
    } else {
      saveCopies(update.copies, version, next -> save(update, 0, next, done));
    }
  }

  /** A zero drops none, inside this call. */
  void dropCopies(long throughZxid, long version, LongConsumer done) {
    if (throughZxid == 0) {
      done.accept(version);
      return;
    }
    UnconfirmedEvents table = context.tables().unconfirmed();
    context
        .transactionRunner()
        .submit(
            new SessionUpdate(
                connection,
                version,
                0,
                wanted,
                (_, into) -> table.dropCopies(connection.session(), throughZxid, into),
                done));
  }

  private void saveCopies(List<Copy> left, long version, LongConsumer done) {
    if (left.isEmpty()) {
      done.accept(version);
      return;
    }
    List<Copy> piece = left.subList(0, Math.min(MAX_COPIES_A_COMMIT, left.size()));
    UnconfirmedEvents table = context.tables().unconfirmed();
    context
        .transactionRunner()
        .submit(
            new SessionUpdate(
                connection,
                version,
                piece.stream().mapToInt(Copy::storedBytes).sum(),
                wanted,
                (_, into) -> piece.forEach(it -> table.keepCopy(connection.session(), it, into)),
                next -> saveCopies(left.subList(piece.size(), left.size()), next, done)));
  }

  private void save(Update update, int from, long version, LongConsumer done) {
    List<Change> left = update.events.subList(from, update.events.size());
    List<Change> piece = Pieces.first(left);
    boolean isLast = piece.size() == left.size();
    UnconfirmedEvents table = context.tables().unconfirmed();
    long session = connection.session();
    context
        .transactionRunner()
        .submit(
            new SessionUpdate(
                connection,
                version,
                piece.stream().mapToInt(Change::weightBytes).sum(),
                wanted,
                (_, into) -> {
                  piece.forEach(change -> table.keep(session, change, into));
                  if (isLast && update.sentThrough > 0) {
                    table.noteSent(session, update.sentThrough, into);
                    table.keepLast(session, update.lastSent, into);
                    update.shedThrough.ifPresent(zxid -> table.noteShed(session, zxid, into));
                  }
                  if (isLast && !update.inherited.isEmpty()) {
                    table.keepReplayed(session, update.inherited, into);
                  }
                  if (isLast && update.forgetThrough > 0) {
                    table.forget(session, update.forgetThrough, into);
                  }
                },
                isLast ? done : next -> save(update, from + piece.size(), next, done)));
  }

  /**
   * The connection has ended, and its client has had every frame through an event. The next
   * connection's replay to persistent watches begins after that, unless it gets there first.
   *
   * @param pending is called if there is a commit to wait for, and gives what to run after it
   */
  public void noteArrived(
      LogPosition last, SessionWatches watches, long version, Supplier<Runnable> pending) {
    Optional<Watch> anchor = watches.held().filter(Watch::isPersistent).findFirst();
    if (anchor.isPresent() && watches.hasToldAllThrough(last)) {
      long session = connection.session();
      Consumer<TransactionBuilder> note =
          into -> context.tables().unconfirmed().noteArrived(session, last, into);
      context
          .transactionRunner()
          .submit(new PartingNote(session, anchor.get(), version, note, pending.get()));
    }
  }

  /**
   * The protocol has one way to tell a client that its watches cannot be trusted, which is that its
   * session has expired. To end it at once would take its locks before it knew. So its password is
   * taken away: the session expires in its own time, and no handshake is answered until then.
   */
  public void giveUpSession(long version, Runnable done) {
    long session = connection.session();
    LOG.warn(
        "Session 0x{} is so far behind that events for its watches are no longer kept."
            + " It is served no more, and will expire",
        Long.toHexString(session));
    context
        .transactionRunner()
        .submit(
            new SessionUpdate(
                connection,
                version,
                0,
                wanted,
                (state, into) ->
                    context.tables().sessions().write(session, state.withoutPassword(), into),
                _ -> done.run()));
  }
}
