package io.signalbox.server.watch;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Invariant;
import io.signalbox.server.limits.WatchBudget;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.ChangeFeeds.Fence;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that one connection's session has to do with watches. A session leaves its watcher alone,
 * unless a call is about a watch or the watcher {@linkplain #isBusy is busy}.
 *
 * <p>The watcher has steps of its own, which {@linkplain SubscriptionGc collect} garbage or, in its
 * subclass, restore the watches of earlier connections. One begins only while no call is being
 * served, and ends like any step: at a version, once the watermark has reached that.
 */
public abstract class Watcher implements WatcherSweep.Visited, Redirection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Watcher.class);

  protected enum Step {
    NONE,
    RESTORING,
    COLLECTING
  }

  /** The replies of writes that have committed by the version, and the task that queues them. */
  private record Committed(long version, Runnable answer) {}

  protected final StoreContext context;
  protected final WatchClient client;
  protected final SessionIdentity identity;
  protected final SessionWatches watches;
  final FeedReader feedReader;
  final WatchBudget.Share share;
  final SubscriptionGc garbage;
  private final AbandonedWatches abandoned;

  /** Answers calls, if that waits for the client's list of watches. */
  private @Nullable Runnable heldUp;

  /** Null unless replies wait for a replay, whose steps then go on as if the session were idle. */
  private @Nullable Committed aheadOfReplay;

  /** Whether a write has had the last turn of a replay. */
  private boolean hasYielded;

  /** Null unless some of its subscriptions may still name another feed. */
  private @Nullable Redirection redirection;

  /** Null unless it has more than a few events to deliver that could go now. */
  private BacklogLine.@Nullable Place behind;

  /** Of its last place, since a replay takes a new one for each page. */
  private long slicedBytes;

  /** Whether events have had the idle session's last turn. */
  private boolean hasMovedCursor;

  /** It has taken changes, and waits for the {@link FeedReader} to give it its turn. */
  boolean isUntold;

  /** Whether its {@link SubscriptionGc} may have a step to take. */
  boolean hasChores;

  /** Since the last round: whether anything may have been logged for it, and in the shared feed. */
  boolean logHasGrown;

  boolean hadShared;

  private Step step = Step.RESTORING;
  private long offeredThrough;
  private boolean wasFull;

  /** It is busy from the start. */
  @SuppressWarnings("this-escape") // Its parts only keep the reference.
  protected Watcher(
      StoreContext context,
      FeedReader feedReader,
      WatchBudget budget,
      WatchClient client,
      SessionIdentity identity) {
    Fence fence = identity.fence();
    this.context = context;
    this.feedReader = feedReader;
    this.client = client;
    this.identity = identity;
    this.share = budget.newShare(fence.session(), fence.epoch(), client::address);
    Duration timeout = Duration.ofNanos(identity.timeoutNanos());
    this.abandoned = new AbandonedWatches(context, fence.session(), fence.epoch(), timeout, share);
    this.watches = new SessionWatches(this);
    this.garbage = new SubscriptionGc(this);
    this.logHasGrown = identity.isResumed();
    this.hadShared = identity.isResumed();
    feedReader.enrol(this);
  }

  /**
   * Picks up where earlier connections left off, at a version that shows this one attached.
   *
   * @param enrolled runs once it is certain that the feed will tell of the session's end
   */
  public abstract void start(long version, Runnable enrolled);

  /**
   * Serves and answers an idle session's oldest call, which lists watches. If this returns false it
   * has been refused, and the session must hang up: no client heeds that error, and it must not
   * wait for events.
   */
  public abstract boolean serve(Call piece);

  /** Whether its watches have yet to get what they missed. */
  protected abstract boolean isResuming();

  /** Whether that may take any time, and leaves no turn for a round. */
  protected abstract boolean isPacedReplay();

  /**
   * Tells whether some new changes need not wait in the heap, since it will read them later.
   *
   * @param sharedBytes what they take of the loop's {@link SharedChanges}
   */
  protected abstract boolean leavesInLog(long firstZxid, long lastZxid, long sharedBytes);

  /** It has nothing under way by which it restores watches. */
  protected abstract void noteResting();

  /** Goes ahead of an idle session's chores, and tells whether its calls must wait. */
  protected abstract boolean takeTurn();

  /** Gives the version after which every change to those restored subscriptions is offered. */
  protected final void redirect(
      List<Watch> subscriptions, long trimmedZxid, long version, LongConsumer done) {
    share.noteRestored();
    var moving = new Redirection(this, context, client, identity, subscriptions, trimmedZxid);
    if (moving.isOnePiece()) {
      moving.write(version, done);
    } else {
      redirection = moving;
      moving.beginPolling(Math.max(version, context.tail().watermark()), this::noteRedirected);
      done.accept(moving.polledThrough());
    }
  }

  private void noteRedirected() {
    redirection = null;
    noteChores();
    restUnlessRestoring();
  }

  protected final boolean isRedirecting() {
    return redirection != null;
  }

  private void restUnlessRestoring() {
    if (!isRestoring() && !isRedirecting()) {
      noteResting();
    }
  }

  /**
   * Whether the session must go on calling {@link #advance}, {@link #holdsUpRepliesAt}, {@link
   * #deliver} and {@link #delaysEventsThrough}. It is told when that begins again.
   */
  public boolean isBusy() {
    return step != Step.NONE
        || isResuming()
        || redirection != null
        || watches.hasUndelivered()
        || behind != null
        || hasChores;
  }

  /**
   * Delivers events or takes a step, if it may. Tells whether the session must begin no call until
   * it has asked again, which it does when it is woken, or a call has come or been answered.
   */
  public boolean advance() {
    if (behind != null) {
      behind.setStalled(client.awaitsLease());
    }
    if (step != Step.NONE
        || catchesUpWithReplies()
        || (isPacedReplay() && redirection == null && isIdle() && garbage.beginStepInReplay())
        || !client.isReady()) {
      return true;
    }
    if (!isIdle()) {
      // A session whose calls always overlapped would never get round to anything else.
      return (behind != null && goesOnToReplies(behind)) || isChoreDue();
    }
    if (yieldsToAWrite()) {
      return false;
    }
    if (behind == null ? movesCursor() : catchesUp(behind)) {
      return true;
    }
    hasMovedCursor = false;
    hasChores |= isResuming();
    return takeTurn()
        || aheadOfReplay != null
        || beginChore()
        // The log goes with the session, so the events of its ephemerals must come by the feed.
        || (redirection != null
            && client.nextCall() instanceof Call call
            && call.request() instanceof Request.Close);
  }

  /** Whether a replay has yet to read some changes. Only writes may begin meanwhile. */
  public boolean isReplaying() {
    return watches.isHeldBack();
  }

  /** A replay may take any time, and a lock that its client has released must not wait for that. */
  private boolean yieldsToAWrite() {
    hasYielded =
        !hasYielded
            && isReplaying()
            && isPacedReplay()
            && redirection == null
            && client.isIdle()
            && (behind == null || !behind.hasSlice())
            && client.nextCall() instanceof Call call
            && call.request() instanceof Request.Write;
    if (hasYielded) {
      // The gate may not let it begin.
      context.loop().execute(client::wake);
    }
    return hasYielded;
  }

  private boolean catchesUpWithReplies() {
    if (!(aheadOfReplay instanceof Committed writes) || watches.lacksSomeThrough(writes.version)) {
      return false;
    }
    aheadOfReplay = null;
    watches.stopAtReply(Long.MAX_VALUE);
    writes.answer.run();
    return true;
  }

  /** Gives events the turn, unless they had the last one. So no stream of them starves the rest. */
  private boolean movesCursor() {
    if (heardThrough() <= client.cursor()) {
      return false;
    } else if (hasMovedCursor) {
      feedReader.remind(this);
      return false;
    }
    hasMovedCursor = true;
    client.advanceTo(heardThrough());
    deliverSome(client.cursor());
    client.wake();
    return true;
  }

  private long heardThrough() {
    return redirection == null ? offeredThrough : redirection.polledThrough();
  }

  /** Tells whether calls and chores must wait. They may begin between two slices of events. */
  private boolean catchesUp(BacklogLine.Place place) {
    if (watches.isHeldBack()) {
      // A replay has its log packed as far as the cursor.
      client.advanceTo(heardThrough());
    }
    if (!place.hasSlice()) {
      place.awaitTurn();
      // A round goes by the zxid through which all has been sent.
      return isResuming() || (isChoreDue() && watches.isWithinZxid());
    } else if (isResuming()) {
      return false;
    }
    deliverSome(client.cursor(), isChoreDue());
    client.wake();
    return true;
  }

  /** Tells whether replies wait for the events ahead of them, or did so until now. */
  private static boolean goesOnToReplies(BacklogLine.Place place) {
    if (!(place.replies instanceof Runnable replies)) {
      return false;
    } else if (place.hasSlice()) {
      place.replies = null;
      replies.run();
    } else {
      place.awaitTurn();
    }
    return true;
  }

  private boolean isChoreDue() {
    return hasChores && redirection == null && garbage.isDue();
  }

  private boolean beginChore() {
    if (redirection != null) {
      return false;
    }
    if (hasChores && garbage.beginStep()) {
      return true;
    }
    hasChores = hasChores && garbage.isDue();
    return false;
  }

  /** Whether it is in a step that restores watches, beside which a login may be checked. */
  public boolean isRestoring() {
    return step == Step.RESTORING;
  }

  /**
   * Whether replies at the version, which the watermark has reached, would overtake an event that
   * has yet to be polled or replayed, that the client may yet ask for, or that waits for its turn.
   * If so, the task is run when it is worth asking again.
   *
   * @param firstZxid that of the first reply. Some or all of the events through it are queued
   */
  public boolean holdsUpRepliesAt(long version, long firstZxid, Runnable retry) {
    if (redirection != null && redirection.polledThrough() < version) {
      redirection.whenPolled(version, retry);
      return true;
    }
    if (watches.awaitsListThrough(version)) {
      heldUp = retry;
    } else if (watches.lacksSomeThrough(version)) {
      aheadOfReplay = new Committed(version, retry);
      watches.stopAtReply(firstZxid);
    } else {
      deliverSome(firstZxid);
      if (behind == null) {
        return false;
      }
      behind.replies = retry;
    }
    client.wake();
    return true;
  }

  /** Whether replies wait until it is known whether the client is owed an event. */
  protected final boolean holdsUpReplies() {
    return heldUp != null;
  }

  protected final void releaseReplies() {
    Runnable replies = requireNonNull(heldUp);
    heldUp = null;
    replies.run();
  }

  /** Whether the client may yet list a watch of an earlier connection, and events wait for that. */
  public boolean awaitsList() {
    return identity.lastZxidSeen() > 0 && (isRestoring() || watches.hasUnlisted());
  }

  /** Whether a reply would keep its next connection from repeating a persistent watch's events. */
  public boolean hasEventsAfterLastReply() {
    return garbage.retention.lastEventZxid() > watches.knownZxid();
  }

  /** Queues the events through a zxid that the cursor has reached. */
  public void deliver(long throughZxid) {
    watches.deliver(throughZxid);
  }

  /** The same, but only a few, or a slice in its turn. It sees to the rest by itself. */
  public void deliverSome(long throughZxid) {
    deliverSome(throughZxid, false);
  }

  private void deliverSome(long throughZxid, boolean endsZxid) {
    int maxBytes = behind == null ? BacklogLine.FEW_BYTES : behind.takeSlice();
    watches.deliver(throughZxid, maxBytes, endsZxid);
    if (!watches.isPaused()) {
      leaveLine();
    } else if (behind == null) {
      behind = feedReader.backlogs.new Place(client, isResuming() ? slicedBytes : 0);
    }
  }

  /**
   * For a session that has ended. Queues the events through the version and says so, unless they
   * are more than its share of the loop's memory.
   */
  public boolean deliverLast(long version) {
    watches.deliver(version, feedReader.backlogs.shareBytes(), false);
    return !watches.isPaused();
  }

  /** It counts as replaying from now on, and may read so many changes at a time. */
  protected final long joinReplays() {
    return feedReader.backlogs.joinReplays(client);
  }

  protected final void leaveReplays() {
    feedReader.backlogs.leaveReplays(client);
  }

  private void leaveLine() {
    if (behind != null) {
      slicedBytes = behind.slicedBytes;
      behind.leave();
      behind = null;
    }
  }

  /** The zxid for a reply that shows nothing of the store, and so need wait for no backlog. */
  public long zxidOfRefusal() {
    return behind == null ? client.cursor() : watches.finishZxid();
  }

  /**
   * Whether such events wait for this server. Restoring watches does not count, since it would
   * begin again if the client left. Nor do events that wait for the client's list of watches.
   */
  public boolean delaysEventsThrough(long version) {
    if (redirection != null
        && redirection.polledThrough() < version
        && version <= context.tail().watermark()
        && !isRestoring()) {
      return true;
    }
    if (!watches.hasUndeliveredThrough(version) || isRestoring()) {
      return false;
    }
    return isIdle() ? isUntold || (behind != null && !isPacedReplay()) : heldUp == null;
  }

  /** Whether neither it nor its session is in a step, but for one that waits for a replay. */
  public boolean isIdle() {
    return step == Step.NONE && (client.isIdle() || aheadOfReplay != null);
  }

  /** Why they cannot all be subscribed to, or OK. */
  public ErrorCode checkRoomFor(List<Watch> asked) {
    return watches.checkRoomFor(asked);
  }

  void noteFull() {
    if (!wasFull) {
      wasFull = true;
      LOG.warn(
          "Session 0x{} has all the watches that session.max-watches allows",
          Long.toHexString(identity.session()));
    }
  }

  /** For an idle session. Begins to drop unused subscriptions, and tells whether there are any. */
  public boolean beginToMakeRoom() {
    return garbage.beginToUnsubscribe();
  }

  public boolean hasSubscriptions() {
    return !watches.all().isEmpty();
  }

  public boolean isSubscribedToAll(List<Watch> asked) {
    return watches.isSubscribedToAll(asked);
  }

  /**
   * Makes ready to arm watches for which there is room, as their calls begin. Returns those whose
   * subscriptions must be committed before their nodes are read.
   */
  public List<Watch> subscribe(List<Watch> asked) {
    return watches.subscribe(asked, Integer.MAX_VALUE);
  }

  /** Whether a request that asks for a watch has got it. */
  public static boolean setsWatch(Request request, Reply reply) {
    return reply.isOk()
        || (reply.error() == ErrorCode.NO_NODE && request instanceof Request.Exists);
  }

  /**
   * Drops the subscriptions that reads at the version have made in vain, and then runs the task
   * that answers those. After a crash, they could be {@linkplain SessionWatches#presumeHeld
   * presumed held}.
   */
  public void dropUnset(List<Watch> unset, long version, Runnable then) {
    SessionUpdate update = newUpdate();
    boolean keepsRestored = redirection != null || !client.isSurelyNewest();
    Predicate<Watch> stays =
        it ->
            keepsRestored
                && watches.find(it) instanceof LocalSubscription local
                && local.isRestored();
    garbage.dropAtOnce(unset.stream().filter(stays.negate()).toList(), update);
    if (update.isEmpty()) {
      then.run();
    } else {
      update.commitForACall(version, _ -> then.run());
    }
  }

  /**
   * Does what a request that sets, checks or removes a watch means, once all events through its
   * zxid are delivered. Returns the reply to queue.
   */
  public Reply answer(Request request, long zxid, Reply reply) {
    return watches.answer(request, zxid, reply);
  }

  /** A login has taken effect, perhaps ahead of its turn. */
  public void noteCredentials() {
    watches.retryWithheld();
    client.noteBusy();
  }

  /** A login has been answered. */
  public abstract void noteLogin();

  /** See {@link SessionWatches#knownZxid}. */
  public long knownZxid() {
    return watches.knownZxid();
  }

  public HeldWatches held() {
    return watches;
  }

  protected final Retention retention() {
    return garbage.retention;
  }

  SessionUpdate newUpdate() {
    return new SessionUpdate(context, client, identity.fence());
  }

  /** The session's calls and events wait for it. */
  void commitAsStep(SessionUpdate update, Runnable committed) {
    beginStep(Step.COLLECTING);
    update.commit(
        client.cursor(),
        version -> {
          committed.run();
          endStep(version, () -> {});
        });
  }

  protected final void beginStep(Step kind) {
    Invariant.check(isIdle(), "only reads and writes overlap");
    step = kind;
    client.noteBusy();
  }

  protected final void endStep(long version, Runnable then) {
    Runnable end =
        () -> {
          if (client.isOpen()) {
            client.advanceTo(version);
            then.run();
            finishStep();
          }
        };
    if (redirection == null) {
      context.tail().whenReached(version, end);
    } else {
      redirection.whenPolled(version, end);
    }
  }

  /** Ends its step, if there is one, without a look at the store. */
  protected final void finishStep() {
    step = Step.NONE;
    deliverSome(client.cursor());
    client.wake();
    restUnlessRestoring();
  }

  void noteChores() {
    hasChores = true;
    client.noteBusy();
    client.wake();
  }

  /** Dismisses, in a later task, a client that it cannot serve. */
  @Override
  public void giveUp() {
    context.loop().execute(client::dismiss);
  }

  /**
   * The protocol has one way to tell a client that its watches cannot be trusted, which is that its
   * session has expired. To end it at once would take its locks before it knew. So its password is
   * taken away as at an eviction, and it expires in its own time.
   */
  protected final void giveUpSession(long version) {
    LOG.warn(
        "Session 0x{} is so far behind that events for its watches are no longer kept."
            + " It is served no more, and will expire",
        Long.toHexString(identity.session()));
    SessionUpdate update = newUpdate();
    update.takePassword();
    update.commit(version, _ -> client.dismiss());
  }

  /** A feed has a change for the subscription. Tells whether that is waiting for one. */
  boolean awaits(LocalSubscription local, Watch watch, boolean isShared) {
    watches.expect(local, watch);
    logHasGrown = true;
    hadShared |= isShared;
    // A step that is under way may arm the watch at an earlier version.
    return !local.is(LocalSubscription.State.IDLE) || !isIdle();
  }

  @Override
  public void offer(Change change) {
    client.noteBusy();
    if (!leavesInLog(change.zxid(), change.zxid(), 0)) {
      watches.offer(change);
    }
  }

  /**
   * Takes a log's changes from the position on, which the feeds have brought by the version. Tells
   * whether it will come to them without being {@linkplain #tellThrough told}.
   */
  boolean offerShared(LocalSubscription local, SharedChanges.Log log, long position, long version) {
    client.noteBusy();
    long unread = local.log == null ? position : local.position + 1;
    if (isResuming()
        && leavesInLog(
            log.get(unread).zxid(), log.get(log.end() - 1).zxid(), log.bytesFrom(unread))) {
      local.leaveLog();
    } else {
      watches.offer(local, log, position);
    }
    if (behind != null) {
      offeredThrough = Math.max(offeredThrough, version);
    }
    return behind != null;
  }

  /** The feeds have offered all through the version. */
  @Override
  public void tellThrough(long version) {
    offeredThrough = Math.max(offeredThrough, version);
    client.wake();
  }

  @Override
  public long visit() {
    if (garbage.nanosUntilRound() <= 0) {
      noteChores();
    }
    // A quiet client's time passes only when it pings.
    return Math.max(garbage.nanosUntilRound(), identity.timeoutNanos() / 16);
  }

  /** The client has asked for its session to end, so the feed's news of that is expected. */
  public void noteClosing() {
    feedReader.withdraw(this);
  }

  /** The session has ended at its client's wish. */
  public void noteSessionClosed() {
    abandoned.noteClosed();
  }

  /** The connection has ended. */
  public void close() {
    watches.close();
    garbage.close();
    leaveLine();
    if (garbage.retention.hasSentOn()) {
      // Its events stay until the first round of its next connection.
      context.loop().schedule(Duration.ofNanos(2 * identity.timeoutNanos()), () -> share.keep(0));
    } else {
      share.keep(0);
    }
    abandoned.begin();
    feedReader.withdraw(this);
  }
}
