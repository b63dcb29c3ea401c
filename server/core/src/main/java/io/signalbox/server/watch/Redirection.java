package io.signalbox.server.watch;

import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.LogPosition;
import io.signalbox.server.schema.events.WatchTables;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Makes a reconnected session's subscriptions name this loop's feed, a piece at a time. It also
 * drops from the session's log what the client has seen.
 *
 * <p>A session waits for that if it is one small piece. Otherwise it is served meanwhile. Its log
 * has every change that goes to the wrong feed, so it <i>polls</i> that, and nothing that waits for
 * the watermark goes on until the log has been read as far.
 */
final class Redirection {
  /** How long an event may lie in the log before an idle session looks. */
  private static final Duration POLL_PERIOD = Duration.ofMillis(20);

  /**
   * The writes would slow down the reads of all who are reconnecting, so they let those go first.
   */
  private static final int POLLS_BEFORE_WRITING = 10;

  /** Takes what the polls find. */
  interface Listener {
    void offer(Change change);

    void tellThrough(long version);

    void giveUp();
  }

  private record Waiter(long version, Runnable then) {}

  private final Listener watcher;
  private final WatchClient client;
  private final SessionIdentity identity;
  private final StoreContext context;
  private final long session;
  private final long trimmedZxid;
  private List<Watch> left;

  /** A poll is under way for as long as there is one. */
  private List<Waiter> waiters = new ArrayList<>();

  private long polledThrough;
  private long wanted;
  private boolean isOver;

  Redirection(
      Listener watcher,
      StoreContext context,
      WatchClient client,
      SessionIdentity identity,
      List<Watch> subscriptions,
      long trimmedZxid) {
    this.watcher = watcher;
    this.context = context;
    this.client = client;
    this.identity = identity;
    this.session = identity.session();
    this.trimmedZxid = trimmedZxid;
    this.left = subscriptions;
  }

  boolean isOnePiece() {
    return pieceLength() == left.size();
  }

  private int pieceLength() {
    int rows = context.settings().tuning().catchUpRows();
    return Math.min(rows, Pieces.countFitting(left, Pieces.MAX_PATH_CHARS));
  }

  /** Takes a version that shows the connection attached, and gives one that includes all pieces. */
  void write(long version, LongConsumer done) {
    if (left.isEmpty()) {
      done.accept(version);
      return;
    }
    SessionUpdate update = new SessionUpdate(context, client, identity.fence());
    long seen = identity.lastZxidSeen();
    if (seen > 0) {
      update.trim(seen);
      update.add(0, into -> context.tables().unconfirmed().confirm(session, seen, into));
      update.add(0, into -> context.tables().unconfirmed().dropFolded(session, seen, into));
    }
    writePiece(update, version, done);
  }

  private void writePiece(SessionUpdate update, long version, LongConsumer done) {
    List<Watch> piece = left.subList(0, pieceLength());
    left = left.subList(piece.size(), left.size());
    var subscriber = new WatchTables.Subscriber(session, context.tail().feed());
    for (Watch watch : piece) {
      update.add(
          Pieces.weightChars(watch),
          into ->
              context
                  .tables()
                  .watchTables()
                  .redirect(subscriber, watch, context.tail().subscriberLayout(), into));
    }
    LongConsumer rest =
        left.isEmpty()
            ? done
            : later ->
                writePiece(new SessionUpdate(context, client, identity.fence()), later, done);
    update.commitForACall(version, rest);
  }

  /**
   * Writes in the background, and polls from the version on.
   *
   * @param done runs once the feed brings every change that has not been polled
   */
  void beginPolling(long version, Runnable done) {
    polledThrough = version;
    wanted = version;
    pollAgain(0, done);
  }

  private void pollAgain(int polls, Runnable done) {
    if (isOver || !client.isOpen()) {
      return;
    }
    if (polls == POLLS_BEFORE_WRITING) {
      write(
          polledThrough,
          version -> {
            isOver = true;
            whenPolled(version, done);
          });
    }
    // The watermark need not move for a change that went to another feed.
    context
        .loop()
        .schedule(
            POLL_PERIOD,
            () ->
                context
                    .store()
                    .freshVersion(
                        fresh -> {
                          if (!isOver) {
                            fresh.ifPresent(version -> whenPolled(version, () -> {}));
                          }
                          pollAgain(polls + 1, done);
                        }));
  }

  /** The session has been offered every change through this version. */
  long polledThrough() {
    return polledThrough;
  }

  /** Runs the task, perhaps inside this call, once that has reached the version. */
  void whenPolled(long version, Runnable then) {
    if (version <= polledThrough) {
      then.run();
    } else {
      waiters.add(new Waiter(version, then));
      wanted = Math.max(wanted, version);
      if (waiters.size() == 1) {
        context.tail().whenReached(wanted, this::poll);
      }
    }
  }

  private void poll() {
    long through = context.tail().watermark();
    LogReader log = new LogReader(context, session);
    log.addLog(new LogPosition.EndOf(polledThrough), through, trimmedZxid);
    readOn(log, through);
  }

  private void readOn(LogReader log, long through) {
    if (log.overtakenThrough() > 0) {
      watcher.giveUp();
    } else if (!log.isFinished()) {
      log.readOn(through, client::isOpen, watcher::offer, () -> readOn(log, through));
    } else {
      polledThrough = through;
      List<Waiter> waiting = waiters;
      waiters = new ArrayList<>();
      waiting.forEach(waiter -> whenPolled(waiter.version, waiter.then));
      watcher.tellThrough(through);
    }
  }
}
