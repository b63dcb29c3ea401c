package io.signalbox.server.watch;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Invariant;
import io.signalbox.server.limits.WatchBudget;
import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.ChangeFeeds.Fence;
import io.signalbox.server.schema.LogPosition;
import io.signalbox.server.schema.SessionState;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that one connection's session has to do with watches. A session leaves its watcher alone,
 * unless a call is about a watch or the watcher {@linkplain #isBusy is busy}.
 *
 * <p>The watcher has steps of its own, which {@linkplain Restoration restore} its watches and
 * {@linkplain GarbageSteps collect} their garbage. One begins only while no call is being served,
 * and ends like any step: at a version, once the watermark has reached that.
 */
public final class Watcher implements FeedReader.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Watcher.class);

  /** Bounds the subscriptions that one batch adds or drops. No store finds that too large. */
  static final int MAX_UPKEEP_PATH_CHARS = 64 * 1024;

  /**
   * Whose watches they are.
   *
   * @param previousEpoch that of the session's last connection
   */
  public record Identity(Fence fence, long previousEpoch, Handshake handshake, long timeoutNanos) {
    long session() {
      return fence.session();
    }
  }

  enum Step {
    NONE,
    RESTORING,
    COLLECTING
  }

  private record Found(SessionState state, Resubscription.Page subscriptions) {}

  final StoreContext context;
  final WatchClient client;
  final Identity identity;
  final SessionWatches watches;
  private final FeedReader feedReader;
  private final WatchBudget.Share share;
  private final AbandonedWatches abandoned;
  private final GarbageSteps garbage;
  private final TallyKeeper tallies;

  /** Null unless its watches are being restored. */
  private @Nullable Restoration restoration;

  private Step step = Step.RESTORING;
  private long offeredThrough;
  private boolean wasFull;

  /** It is busy from the start. */
  public Watcher(
      StoreContext context,
      FeedReader feedReader,
      WatchBudget budget,
      WatchClient client,
      Identity identity) {
    Fence fence = identity.fence;
    this.context = context;
    this.feedReader = feedReader;
    this.client = client;
    this.identity = identity;
    this.share = budget.newShare(fence.session(), fence.epoch());
    Duration timeout = Duration.ofNanos(identity.timeoutNanos);
    this.abandoned = new AbandonedWatches(context, fence.session(), fence.epoch(), timeout, share);
    this.watches = new SessionWatches(feedReader, this, client, share);
    this.tallies =
        new TallyKeeper(
            context, fence, identity.previousEpoch, watches, identity.handshake, timeout.toNanos());
    this.garbage = new GarbageSteps(this, new KeptLog(share.events(), feedReader));
    feedReader.enrol(fence, this);
  }

  /**
   * Picks up where earlier connections left off, at a version that shows this one attached.
   *
   * @param enrolled runs once it is certain that the feed will tell of the session's end
   */
  public void start(long version, Runnable enrolled) {
    tallies.noteAttached(version);
    var state = context.tables().sessions().state(identity.session());
    var resubscription =
        new Resubscription(
            context, identity.fence, identity.handshake, watches, client::isOpen, this::resume);
    context
        .readRunner()
        .forHandshakes()
        .read(
            Math.max(version, context.tail().watermark()),
            client::isOpen,
            at -> new Found(at.get(state), resubscription.firstPage(at)),
            found -> {
              if (found.state.admits(identity.fence.epoch())) {
                enrolled.run();
                resubscription.accept(found.subscriptions);
              } else {
                client.dismiss();
              }
            });
  }

  private void resume(List<Watch> subscriptions, long trimmedZxid, long version) {
    share.noteRestored();
    restoration().resume(subscriptions, trimmedZxid, version, tallies);
    endStep(version);
  }

  private Restoration restoration() {
    if (restoration == null) {
      restoration = new Restoration(this);
    }
    return restoration;
  }

  /**
   * Whether the session must go on calling {@link #advance}, {@link #holdsUpRepliesAt}, {@link
   * #deliver} and {@link #delaysEventsThrough}. It is told when that begins again.
   */
  public boolean isBusy() {
    return step != Step.NONE || restoration != null || watches.hasUndelivered() || garbage.isDue();
  }

  /**
   * Delivers events or takes a step, if it may. Tells whether the session must begin no call until
   * it has asked again, which it does when it is woken, or a call has come or been answered.
   */
  public boolean advance() {
    if ((restoration != null && restoration.advance()) || step != Step.NONE || !client.isReady()) {
      return true;
    }
    if (!client.isIdle()) {
      // A session whose calls always overlapped would never get round to anything else.
      return (restoration != null && restoration.isDue()) || garbage.isDue();
    }
    if (offeredThrough > client.cursor()) {
      client.advanceTo(offeredThrough);
      finishStep();
      return true;
    }
    if (restoration != null && restoration.isOver()) {
      restoration = null;
    }
    return (restoration != null && restoration.beginStep())
        || garbage.begin(client.nextCall() == null)
        || (restoration != null && restoration.holdsUpNextCall());
  }

  /** Whether it is in a step that restores watches, beside which a login may be checked. */
  public boolean isRestoring() {
    return step == Step.RESTORING;
  }

  /**
   * Whether a reply at the version, which the watermark has reached, would overtake an event that
   * the client may yet ask for. If so, the task is run when it is worth asking again.
   */
  public boolean holdsUpRepliesAt(long version, Runnable retry) {
    if (!watches.awaitsListThrough(version)) {
      return false;
    }
    restoration().holdUp(retry);
    client.wake();
    return true;
  }

  /** Queues the events through a zxid that the cursor has reached. */
  public void deliver(long throughZxid) {
    watches.deliver(throughZxid);
  }

  /**
   * Whether such events wait for this server. Restoring watches does not count, since it would
   * begin again if the client left. Nor do events that wait for the client's list of watches.
   */
  public boolean delaysEventsThrough(long version) {
    if (!watches.hasUndeliveredThrough(version) || isRestoring()) {
      return false;
    }
    return isIdle() ? feedReader.hasYetToTell(this) : restoration == null || !restoration.holdsUp();
  }

  private boolean isIdle() {
    return step == Step.NONE && client.isIdle();
  }

  /** Why they cannot all be subscribed to, or OK. */
  public ErrorCode checkRoomFor(List<Watch> asked) {
    ErrorCode room = watches.checkRoomFor(asked, context.settings().limits().watches());
    if (room == ErrorCode.BAD_ARGUMENTS && !wasFull) {
      wasFull = true;
      LOG.warn(
          "Session 0x{} has all the watches that session.max-watches allows",
          Long.toHexString(identity.session()));
    }
    return room;
  }

  /** For an idle session. Begins to drop unused subscriptions, and tells whether there are any. */
  public boolean beginToMakeRoom() {
    return garbage.beginToUnsubscribe();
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

  /**
   * Does what a request that sets, checks or removes a watch means, once all events through its
   * zxid are delivered. Returns the reply to queue.
   */
  public Reply answer(Request request, long zxid, Reply reply) {
    return watches.answer(request, zxid, reply);
  }

  /**
   * Serves and answers an idle session's oldest call. If this returns false it has been refused,
   * and the session must hang up: no client heeds that error, and it must not wait for events.
   */
  public boolean serve(Request.SetWatches piece) {
    if (checkRoomFor(Examination.watchesOf(piece)) != ErrorCode.OK) {
      client.answer(knownZxid(), Reply.refusal(ErrorCode.BAD_ARGUMENTS));
      return false;
    }
    restoration().serve(piece);
    return true;
  }

  /**
   * For the reply to a piece. A newer zxid would tell the client that it has had the later pieces'
   * events too. Nor will zero do: the Node.js client keeps it, and would claim at its next
   * reconnect to have seen nothing.
   */
  long knownZxid() {
    return Math.max(identity.handshake.lastZxidSeen(), client.answeredZxid());
  }

  /** A login has been answered. */
  public void noteLogin() {
    if (restoration != null) {
      restoration.noteLogin();
    }
  }

  public HeldWatches held() {
    return watches;
  }

  void beginStep(Step kind) {
    Invariant.check(isIdle(), "only reads and writes overlap");
    step = kind;
    client.noteBusy();
  }

  void endStep(long version) {
    endStep(version, () -> {});
  }

  void endStep(long version, Runnable then) {
    context
        .tail()
        .whenReached(
            version,
            () -> {
              if (client.isOpen()) {
                client.advanceTo(version);
                then.run();
                finishStep();
              }
            });
  }

  /** Ends its step, if there is one, without a look at the store. */
  void finishStep() {
    step = Step.NONE;
    watches.deliver(client.cursor());
    client.wake();
  }

  void wake() {
    client.noteBusy();
    client.wake();
  }

  @Override
  public boolean offer(Watch watch, Change change, boolean isShared) {
    garbage.noteLogged(isShared);
    client.noteBusy();
    return watches.offer(watch, change, !isIdle());
  }

  @Override
  public int offeredThrough(long version) {
    int waiting = watches.undeliveredCount();
    offeredThrough = version;
    client.wake();
    return waiting - watches.undeliveredCount();
  }

  @Override
  public void dismissed() {
    client.dismiss();
  }

  @Override
  public void sweep() {
    tallies.noteProgress(client.cursor());
    if (garbage.checkRound()) {
      wake();
    }
  }

  /** The client has asked for its session to end, so the feed's news of that is expected. */
  public void noteClosing() {
    tallies.close(false);
    feedReader.withdraw(identity.fence);
  }

  /** The session has ended at its client's wish. */
  public void noteSessionClosed() {
    abandoned.noteClosed();
  }

  /**
   * Before {@link #close}: the client has had every frame through an event.
   *
   * @param pending is called if there is a commit to wait for, and gives what to run after it
   */
  public void noteArrived(LogPosition last, Supplier<Runnable> pending) {
    new EventKeeper(context, identity.fence, () -> true)
        .noteArrived(last, watches, client.cursor(), pending);
  }

  /** The connection has ended. */
  public void close() {
    if (restoration != null) {
      restoration.close();
    }
    tallies.close(true);
    watches.close();
    share.events().keep(0);
    share.copies().keep(0);
    abandoned.begin();
    feedReader.withdraw(identity.fence);
  }
}
