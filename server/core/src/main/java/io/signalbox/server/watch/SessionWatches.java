package io.signalbox.server.watch;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.limits.WatchBudget;
import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.LogPosition;
import io.signalbox.server.schema.Tally;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.schema.WatchTables;
import io.signalbox.server.watch.LocalSubscription.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the changes that a session subscribes to into the events that its client is owed.
 *
 * <p>The store knows only the session's subscriptions. Which of those watches the client holds, and
 * since when, is known here and at the client, and after a reconnect only at the client. A change
 * fires a watch if it came after the read that armed it, so seeing a change twice does no harm. A
 * persistent watch stays armed, and remembers the last change that it fired for.
 */
public final class SessionWatches implements HeldWatches {
  /** The most changes that wait here for a slow client. */
  private static final int MAX_BACKLOG = 1_000_000;

  /** The limit on a session's watches allows for paths of this length, on average. */
  private static final int USUAL_PATH_CHARS = 256;

  private final Map<Watch, LocalSubscription> byWatch = new LinkedHashMap<>();
  private final PriorityQueue<Change> changes = new PriorityQueue<>(1);
  private final FeedReader feedReader;
  private final FeedReader.Listener listener;
  private final WatchBudget.Share share;

  /** Changes taken since none was last waiting. */
  private int offered;

  /** Changes after this one may not all have been added yet. Null if they have. */
  private @Nullable LogPosition knownThrough;

  private boolean hasHadPersistent;
  private long pathChars;
  private int unlistedCount;
  private int heldCount;
  private long undeliveredBytes;
  private final WatchClient client;
  private long lastZxidSeen;
  private long progress;
  private final Fired fired;

  /** The listener is to pass on what it is offered to {@link #offer}. */
  public SessionWatches(
      FeedReader feedReader,
      FeedReader.Listener listener,
      WatchClient client,
      WatchBudget.Share share) {
    this.client = client;
    this.share = share;
    this.fired = new Fired(share.copies());
    this.feedReader = feedReader;
    this.listener = listener;
  }

  @Override
  public Stream<Watch> held() {
    return byWatch.entrySet().stream()
        .filter(entry -> entry.getValue().state != State.IDLE)
        .map(Map.Entry::getKey);
  }

  @Override
  public int count() {
    return heldCount;
  }

  @Override
  public long undeliveredBytes() {
    return undeliveredBytes;
  }

  private void setState(LocalSubscription local, State state) {
    unlistedCount += (state == State.UNLISTED ? 1 : 0) - (local.state == State.UNLISTED ? 1 : 0);
    heldCount += (local.state == State.IDLE ? 1 : 0) - (state == State.IDLE ? 1 : 0);
    local.state = state;
  }

  @Override
  public boolean holds(Watch watch) {
    return byWatch.get(watch) instanceof LocalSubscription local && local.state != State.IDLE;
  }

  /** Stops listening, for good. */
  public void close() {
    byWatch.keySet().forEach(watch -> feedReader.stopListening(watch, listener));
    byWatch.clear();
    heldCount = 0;
    unlistedCount = 0;
  }

  /**
   * Takes a change from a feed, unless nobody is waiting for it. That costs a hot watch's idle
   * subscribers nothing until they arm it again.
   *
   * @param mayBeArming whether a step that is under way may arm the watch at an earlier version
   */
  public boolean offer(Watch watch, Change change, boolean mayBeArming) {
    LocalSubscription local = subscriptionTo(watch);
    local.listening = local.state != State.IDLE || mayBeArming;
    if (local.listening) {
      offered = changes.isEmpty() ? 1 : offered + 1;
      add(change);
      if (offered == MAX_BACKLOG) {
        giveUp();
      }
    }
    return local.listening;
  }

  void giveUp() {
    feedReader.giveUpOn(listener);
  }

  private void listen(Watch watch, LocalSubscription local) {
    hasHadPersistent |= watch.isPersistent();
    if (!local.listening) {
      local.listening = true;
      feedReader.listen(watch, listener);
    }
  }

  /** Takes this server's memory for more watches of earlier connections, if it has that much. */
  boolean makeRoomToRestore(Collection<Watch> more) {
    long count = byWatch.size();
    long chars = pathChars;
    for (Watch watch : more) {
      count += byWatch.containsKey(watch) ? 0 : 1;
      chars += byWatch.containsKey(watch) ? 0 : watch.path().length();
    }
    boolean hasRoom = count == 0 || share.mayRestore(count, chars);
    if (hasRoom) {
      share.set(count, chars);
    } else {
      giveUp();
    }
    return hasRoom;
  }

  /**
   * Takes over the subscriptions of earlier connections, of a client that has seen the given zxid.
   *
   * @param trimmedZxid how far the session's log has been trimmed
   */
  void restore(List<WatchTables.Subscription> subscriptions, long lastZxidSeen, long trimmedZxid) {
    this.lastZxidSeen = lastZxidSeen;
    for (WatchTables.Subscription subscription : subscriptions) {
      Watch watch = subscription.watch();
      LocalSubscription local = addUnlisted(watch, lastZxidSeen);
      local.loggedFrom = subscription.versionstamp();
      // What is kept from before is only a part, which could leave it with an older change as last.
      local.told = watch.isPersistent() ? new LogPosition.EndOf(trimmedZxid) : null;
      listen(watch, local);
    }
  }

  /** Takes over, after all subscriptions, events that the client may not have had. */
  void restoreEvents(List<Change> events, long lastZxidSeen) {
    for (Change event : events) {
      for (Watch watch : event.watches()) {
        if (!byWatch.containsKey(watch)) {
          addUnlisted(watch, lastZxidSeen).stored = false;
        }
        subscriptionTo(watch).goneAt = event.zxid();
      }
      add(event);
      fired.noteRestored(event);
    }
  }

  private LocalSubscription addUnlisted(Watch watch, long lastZxidSeen) {
    LocalSubscription local = add(watch);
    setState(local, State.UNLISTED);
    local.armedAt = lastZxidSeen;
    return local;
  }

  private LocalSubscription add(Watch watch) {
    pathChars += watch.path().length();
    return byWatch.compute(watch, (_, _) -> new LocalSubscription());
  }

  /** Why they cannot all be subscribed to, or OK. One that is new counts each time it is named. */
  public ErrorCode checkRoomFor(Collection<Watch> watches, int limit) {
    long count = 0;
    long chars = 0;
    for (Watch watch : watches) {
      if (!byWatch.containsKey(watch)) {
        count++;
        chars += watch.path().length();
      }
    }
    if (count == 0) {
      return ErrorCode.OK;
    }
    if (byWatch.size() + count > limit || pathChars + chars > (long) limit * USUAL_PATH_CHARS) {
      return ErrorCode.BAD_ARGUMENTS;
    }
    return share.mayGrowTo(byWatch.size() + count, pathChars + chars)
        ? ErrorCode.OK
        : ErrorCode.SYSTEM_ERROR;
  }

  public boolean isSubscribedToAll(Collection<Watch> watches) {
    return watches.stream().allMatch(it -> byWatch.containsKey(it) && subscriptionTo(it).stored);
  }

  /** Makes ready to arm the watches. Returns those whose subscriptions must now be stored. */
  public List<Watch> subscribe(Collection<Watch> watches, int maxPathChars) {
    List<Watch> added = new ArrayList<>();
    int chars = 0;
    for (Iterator<Watch> each = watches.iterator(); each.hasNext() && chars < maxPathChars; ) {
      Watch watch = each.next();
      LocalSubscription local = byWatch.get(watch);
      if (local == null || !local.stored) {
        local = local == null ? add(watch) : local;
        local.stored = true;
        added.add(watch);
        chars += Pieces.weightChars(watch);
      }
      listen(watch, local);
    }
    if (!added.isEmpty()) {
      share.set(byWatch.size(), pathChars);
    }
    return added;
  }

  /** Forgets subscriptions that are of no more use. */
  void drop(List<Watch> unused) {
    for (Watch watch : unused) {
      setState(subscriptionTo(watch), State.IDLE);
      byWatch.remove(watch);
      pathChars -= watch.path().length();
      feedReader.stopListening(watch, listener);
    }
    share.set(byWatch.size(), pathChars);
  }

  /**
   * Does what a request means for the watches, once all events through its zxid are delivered.
   * Returns the reply to send.
   */
  public Reply answer(Request request, long zxid, Reply reply) {
    // An earlier reply may have had the same zxid.
    long provenAt = Math.max(zxid, knownZxid() + 1);
    progress++;
    if (reply.isOk() && request instanceof Request.CheckWatches check) {
      return check(check, zxid, provenAt) ? reply : Reply.refusal(ErrorCode.NO_WATCHER);
    }
    if (reply.isOk() || (reply.error() == ErrorCode.NO_NODE && request instanceof Request.Exists)) {
      Watch.askedFor(request).ifPresent(watch -> arm(watch, zxid, reply.isOk()));
    }
    return reply;
  }

  /** A removed watch's subscription stays until it is found unused, like a spent one's. */
  private boolean check(Request.CheckWatches request, long zxid, long provenAt) {
    boolean found = false;
    for (Watch watch : Watch.namedBy(request)) {
      if (byWatch.get(watch) instanceof LocalSubscription local && local.state != State.IDLE) {
        found = true;
        if (request.remove()) {
          setState(local, State.IDLE);
          local.noteGone(zxid, provenAt);
          local.withheld = false;
        }
      }
    }
    return found;
  }

  /** The client holds a subscribed watch, by a reply with this zxid. */
  private void arm(Watch watch, long zxid, boolean hasReadNode) {
    LocalSubscription local = subscriptionTo(watch);
    setState(local, State.ARMED);
    local.armedAt = zxid;
    local.withheld = false;
    if (hasReadNode) {
      local.noteArmedAgain();
    }
  }

  /**
   * The client says that it held a subscribed watch when it had seen this zxid. Returns false if
   * that is old news: this connection has armed, fired or removed the watch since.
   */
  boolean applySetWatches(Watch watch, long zxid) {
    LocalSubscription local = subscriptionTo(watch);
    local.isInWaitingList = false;
    if (local.state == State.ARMED || local.firedAt > zxid) {
      return false;
    }
    arm(watch, zxid, false);
    return true;
  }

  /** Only this class may add to them, or change their states. */
  Map<Watch, LocalSubscription> subscriptions() {
    return byWatch;
  }

  /** Whether the client may yet list a watch whose events wait for that. */
  public boolean hasUnlisted() {
    return unlistedCount > 0;
  }

  /** Whether an event through the zxid may be owed to a watch that has not been listed. */
  public boolean awaitsListThrough(long zxid) {
    return hasUnlisted()
        && changes.stream()
            .filter(change -> change.zxid() <= zxid)
            .flatMap(change -> watchesFiredBy(change).stream())
            .flatMap(watch -> Stream.ofNullable(byWatch.get(watch)))
            .anyMatch(local -> local.state == State.UNLISTED);
  }

  /**
   * Stops waiting for the client's list. The watches of the waiting pieces fire only from now on,
   * so that a login between two pieces counts for both.
   */
  void endList() {
    byWatch.forEach(
        (watch, local) -> {
          if (local.isUnnamed()) {
            ruleOut(watch, local);
          } else if (local.state == State.UNLISTED) {
            setState(local, State.FORESEEN);
          }
        });
  }

  /** Stops waiting for the watches that the tally shows to be spent. Tells if there were any. */
  boolean ruleOutSpent(Tally tally) {
    int before = unlistedCount;
    byWatch.forEach(
        (watch, local) -> {
          if (local.isUnnamed() && local.goneAt <= tally.answeredZxid() && !tally.mayHold(watch)) {
            ruleOut(watch, local);
          }
        });
    return unlistedCount < before;
  }

  private void ruleOut(Watch watch, LocalSubscription local) {
    setState(local, State.IDLE);
    local.usedLately = false;
    local.withheld = false;
    fired.noteLeftOver(watch);
  }

  /** Rises with each watch that is set or spent, and each reply with a new zxid. */
  long progress() {
    return progress + answeredZxid();
  }

  /** The zxid that the client has once it has had all replies. */
  long knownZxid() {
    return Math.max(lastZxidSeen, answeredZxid());
  }

  long answeredZxid() {
    return client.answeredZxid();
  }

  Fired fired() {
    return fired;
  }

  public int undeliveredCount() {
    return changes.size();
  }

  public boolean hasUndelivered() {
    return !changes.isEmpty();
  }

  public boolean hasUndeliveredThrough(long zxid) {
    return !changes.isEmpty() && changes.peek().zxid() <= zxid;
  }

  boolean hasUndeliveredThrough(LogPosition last) {
    return !changes.isEmpty() && changes.peek().compareTo(last) <= 0;
  }

  /** Whether no persistent watch is still owed a change through the position. */
  boolean hasToldAllThrough(LogPosition last) {
    return !hasUndeliveredThrough(last)
        && (knownThrough == null || knownThrough.compareTo(last) >= 0)
        && byWatch.entrySet().stream()
            .noneMatch(entry -> entry.getKey().isPersistent() && entry.getValue().mayLackEvents());
  }

  /** Null holds nothing back. */
  void holdBackAfter(@Nullable LogPosition last) {
    knownThrough = last;
  }

  void add(Change change) {
    undeliveredBytes += change.weightBytes();
    changes.add(change);
  }

  /**
   * Gives out the events up to and including a zxid, in commit order. Every change up to there must
   * have been added, or be held back. It stops early at a change that the client may yet ask for.
   */
  public void deliver(long throughZxid) {
    while (!changes.isEmpty()
        && changes.peek().zxid() <= throughZxid
        && (knownThrough == null || hasUndeliveredThrough(knownThrough))) {
      Change change = changes.peek();
      boolean fires = false;
      boolean mayYetFire = false;
      List<Watch> concerned = watchesFiredBy(change);
      for (Watch watch : concerned) {
        LocalSubscription local = byWatch.get(watch);
        fires |= local != null && local.isFiredBy(change);
        mayYetFire |= local != null && local.state == State.UNLISTED;
      }
      if (fires) {
        boolean isSent = client.tell(change);
        concerned.forEach(watch -> spend(watch, byWatch.get(watch), change, isSent));
      } else if (mayYetFire) {
        return;
      }
      undeliveredBytes -= changes.remove().weightBytes();
    }
  }

  private LocalSubscription subscriptionTo(Watch watch) {
    return requireNonNull(byWatch.get(watch), "the watch is not subscribed to");
  }

  private List<Watch> watchesFiredBy(Change change) {
    if (!hasHadPersistent || change.ordinal() == Change.INFERRED) {
      return change.watches();
    }
    List<Watch> watches = new ArrayList<>(change.watches());
    watches.addAll(Watch.persistentFiredBy(change.type(), change.path()));
    return watches;
  }

  /** One event serves every watch that it concerns, at the client and so here. */
  private void spend(
      Watch watch, @Nullable LocalSubscription local, Change change, boolean isSent) {
    if (local == null || change.zxid() <= local.armedAt) {
      return;
    }
    if (!isSent && local.awaitsList()) {
      // The client may not have logged in again yet. Its list will fetch the change once more.
      local.withheld = true;
    } else if (watch.isPersistent()) {
      // One that is not listed yet has had all that came before, since delivery waits for it.
      if (local.state != State.IDLE && (local.told == null || change.compareTo(local.told) > 0)) {
        local.told = new LogPosition.At(change.zxid(), change.ordinal());
        fired.notePersistent(change, isSent, local.loggedFrom < Long.MAX_VALUE);
      }
    } else {
      if (local.state != State.IDLE && isSent) {
        local.noteSent(change);
      }
      local.withheld = !isSent && (local.withheld || local.state != State.IDLE);
      setState(local, State.IDLE);
      local.noteGone(change.zxid(), Math.max(change.zxid(), knownZxid() + 1));
      progress++;
    }
  }
}
