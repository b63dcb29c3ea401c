package io.signalbox.server.watch;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.protocol.StepResult;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.LogPosition;
import io.signalbox.server.schema.events.LongAcls;
import io.signalbox.server.schema.events.SpentWatches;
import io.signalbox.server.schema.events.WatchTables;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.keys.WatchFilter;
import io.signalbox.server.watch.LocalSubscription.State;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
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

  /** So many removed watches count as spent. More could be made without any write. */
  private static final int MAX_REMOVED_AS_SPENT = 1024;

  /** After an import, so many dropped watches are remembered. Any may have been held before. */
  private static final int MAX_DROPPED_UNKNOWN = 4096;

  private final Map<Watch, LocalSubscription> byWatch = new LinkedHashMap<>(2);
  private final Watcher watcher;
  private final WatchClient client;
  private final FeedReader feedReader;
  private final long lastZxidSeen;

  /**
   * The last that was added, found or offered a change. An event, the read that follows it and that
   * read's answer all look for the same, and each would miss the cache three times in the map.
   */
  private @Nullable LocalSubscription recent;

  private int recentHash;

  /** The number of the queue that has its undelivered changes, if there are any. */
  private int queue = ChangeQueues.NONE;

  /** The most that the queue has held since it was last empty. */
  private int longestQueue;

  /** Of the last change that it has taken out. */
  private long takenZxid;

  private long undeliveredBytes;

  /** Changes after this one may not all have been added yet. Null if they have. */
  private @Nullable LogPosition knownThrough;

  /**
   * A restored persistent watch fires only after this. Just a part of the earlier changes is kept,
   * which could leave it with an older one as the last.
   */
  private long replayAfterZxid;

  /** The last change that has fired a persistent watch, even if an ACL withheld it. */
  private long lastPersistentZxid;

  /** Whether its client may yet list, behind a request, a watch from before a load. */
  private boolean awaitsUnknown;

  /** The same, even if nothing waits for that any longer. */
  private boolean mayListUnknown;

  /** That of a reply which waits for a replay. No later event may leave meanwhile. */
  private long waitingReplyZxid = Long.MAX_VALUE;

  private final WithheldChanges withheld = new WithheldChanges();

  /**
   * When each dropped watch that a late list may yet name had fired or been removed, by its
   * fingerprint. There are no more of them than were restored, but after an import.
   */
  private Map<Long, Long> droppedUnlisted = Collections.emptyMap();

  private boolean isPaused;
  private boolean mayOweUnnamed;
  private boolean hasChecked;
  private boolean hasHadPersistent;
  private long pathChars;
  private int unlistedCount;
  private int presumedCount;
  private int heldCount;
  private long firedCount;
  private long progress;

  SessionWatches(Watcher watcher) {
    this.watcher = watcher;
    this.client = watcher.client;
    this.feedReader = watcher.feedReader;
    this.lastZxidSeen = watcher.identity.lastZxidSeen();
  }

  @Override
  public Stream<Watch> held() {
    return all().stream().filter(local -> !local.is(State.IDLE)).map(local -> local.watch);
  }

  @Override
  public int count() {
    return heldCount;
  }

  @Override
  public long undeliveredBytes() {
    return undeliveredBytes;
  }

  @Override
  public boolean holds(Watch watch) {
    return find(watch) instanceof LocalSubscription local && !local.is(State.IDLE);
  }

  /** Only this class may add to them, or change their states. */
  public Collection<LocalSubscription> all() {
    return byWatch.values();
  }

  public @Nullable LocalSubscription find(Watch watch) {
    if (recentHash == watch.hashCode() && recent != null && recent.watch.equals(watch)) {
      return recent;
    }
    LocalSubscription local = byWatch.get(watch);
    if (local != null) {
      expect(local, watch);
    }
    return local;
  }

  /** The watch equals its own, which may be cold. */
  void expect(LocalSubscription local, Watch watch) {
    recent = local;
    recentHash = watch.hashCode();
  }

  private void setState(LocalSubscription local, State state) {
    unlistedCount += (state == State.UNLISTED ? 1 : 0) - (local.is(State.UNLISTED) ? 1 : 0);
    presumedCount += (state == State.PRESUMED ? 1 : 0) - (local.is(State.PRESUMED) ? 1 : 0);
    heldCount += (local.is(State.IDLE) ? 1 : 0) - (state == State.IDLE ? 1 : 0);
    local.become(state);
    if (state == State.IDLE) {
      withheld.forget(local.watch);
    }
  }

  /** Stops listening, for good. */
  void close() {
    all().forEach(feedReader::stopListening);
    byWatch.clear();
    recent = null;
    withheld.clear();
    heldCount = 0;
    unlistedCount = 0;
    presumedCount = 0;
    awaitsUnknown = false;
    if (hasUndelivered()) {
      giveBackQueue();
    }
  }

  /**
   * Takes over subscriptions of earlier connections, and after all of those the events that the
   * client may not have had. Tells whether this server has the memory for them.
   */
  public boolean restore(List<WatchTables.Subscription> subscriptions, List<Change> events) {
    for (WatchTables.Subscription subscription : subscriptions) {
      LocalSubscription local = addUnlisted(subscription.watch());
      local.loggedFrom = subscription.versionstamp();
      feedReader.listen(local);
    }
    for (Change event : events) {
      for (Watch watch : event.watches()) {
        LocalSubscription local = find(watch);
        if (local == null) {
          local = addUnlisted(watch);
          local.stored = false;
        }
        local.goneAt = event.zxid();
      }
      add(event);
      watcher.garbage.noteUnconfirmed(event);
    }
    boolean hasRoom = byWatch.isEmpty() || watcher.share.mayRestore(byWatch.size(), pathChars);
    if (hasRoom) {
      watcher.share.set(byWatch.size(), pathChars);
    }
    return hasRoom;
  }

  /** Those that the store has. */
  public List<Watch> stored() {
    return all().stream().filter(local -> local.stored).map(local -> local.watch).toList();
  }

  /** A list has made this connection commit their subscriptions, by the version. */
  public void noteSubscribed(List<Watch> watches, long version) {
    watches.forEach(it -> requireNonNull(find(it)).subscribedAt = version);
  }

  private LocalSubscription addUnlisted(Watch watch) {
    LocalSubscription local = add(watch);
    setState(local, State.UNLISTED);
    local.armedAt = lastZxidSeen;
    local.mayBeListedLate = client.traits().mayListLate();
    return local;
  }

  private LocalSubscription add(Watch watch) {
    LocalSubscription local = new LocalSubscription(watcher, watch);
    byWatch.put(watch, local);
    expect(local, watch);
    pathChars += watch.path().length();
    hasHadPersistent |= watch.isPersistent();
    return local;
  }

  /** Whether a whole list could lack one of them. */
  boolean mayHaveSpent() {
    return hasChecked || byWatch.size() > heldCount;
  }

  public boolean hasHadPersistent() {
    return hasHadPersistent;
  }

  /** Why they cannot all be subscribed to, or OK. One that is new counts each time it is named. */
  public ErrorCode checkRoomFor(List<Watch> watches) {
    long count = byWatch.size();
    long chars = pathChars;
    for (Watch watch : watches) {
      if (find(watch) == null) {
        count++;
        chars += watch.path().length();
      }
    }
    if (count == byWatch.size()) {
      return ErrorCode.OK;
    }
    int limit = watcher.context.settings().limits().watches();
    if (count > limit || chars > (long) limit * USUAL_PATH_CHARS) {
      watcher.noteFull();
      return ErrorCode.BAD_ARGUMENTS;
    }
    long spent = Math.min(byWatch.size() - heldCount, firedCount + MAX_REMOVED_AS_SPENT);
    long newPathChars = (chars - pathChars) / (count - byWatch.size());
    return watcher.share.mayGrowTo(count, chars, spent, newPathChars)
        ? ErrorCode.OK
        : ErrorCode.SYSTEM_ERROR;
  }

  boolean isSubscribedToAll(List<Watch> watches) {
    for (Watch watch : watches) {
      if (!(find(watch) instanceof LocalSubscription local && local.stored)) {
        return false;
      }
    }
    return true;
  }

  /** Makes ready to arm the watches. Returns those whose subscriptions must now be stored. */
  public List<Watch> subscribe(List<Watch> watches, int maxPathChars) {
    List<Watch> unstored = new ArrayList<>(0);
    for (int i = 0, chars = 0; i < watches.size() && chars < maxPathChars; i++) {
      Watch watch = watches.get(i);
      LocalSubscription local = find(watch);
      if (local == null || !local.stored) {
        local = local == null ? add(watch) : local;
        local.stored = true;
        unstored.add(watch);
        chars += Pieces.weightChars(watch);
      }
      feedReader.listen(local);
    }
    if (!unstored.isEmpty()) {
      watcher.share.set(byWatch.size(), pathChars);
    }
    return unstored;
  }

  /** Forgets those of the subscriptions that are of no more use, and gives them out. */
  List<Watch> dropUnused(List<Watch> watches) {
    List<Watch> dropped = new ArrayList<>(watches.size());
    for (Watch watch : watches) {
      if (find(watch) instanceof LocalSubscription local && local.isUnused()) {
        dropped.add(watch);
        byWatch.remove(watch);
        recent = null;
        pathChars -= watch.path().length();
        feedReader.stopListening(local);
        if (local.firedAt > 0
            && (local.mayBeListedLate
                || (mayListUnknown && droppedUnlisted.size() < MAX_DROPPED_UNKNOWN))) {
          droppedUnlisted = droppedUnlisted.isEmpty() ? new HashMap<>() : droppedUnlisted;
          droppedUnlisted.put(WatchFilter.fingerprint(watch), local.firedAt);
        }
      }
    }
    if (!dropped.isEmpty()) {
      watcher.share.set(byWatch.size(), pathChars);
    }
    return dropped;
  }

  /** Whether this connection has fired or removed the watch after the zxid, and then dropped it. */
  public boolean wasDroppedSince(Watch watch, long zxid) {
    return !droppedUnlisted.isEmpty()
        && droppedUnlisted.get(WatchFilter.fingerprint(watch)) instanceof Long firedAt
        && firedAt > zxid;
  }

  /** See {@link Watcher#answer}. */
  Reply answer(Request request, long zxid, Reply reply) {
    progress++;
    if (reply.isOk() && request instanceof Request.CheckWatches check) {
      return check(check, zxid) ? reply : Reply.refusal(ErrorCode.NO_WATCHER);
    }
    if (reply.isOk() && request instanceof Request.MultiRead multi) {
      List<StepResult> results = StepResult.allIn(reply);
      for (int i = 0; i < results.size(); i++) {
        answer(multi.steps().get(i), zxid, Reply.refusal(results.get(i).error()));
      }
    } else if (Watcher.setsWatch(request, reply)
        && Watch.askedFor(request).orElse(null) instanceof Watch watch) {
      LocalSubscription local = requireNonNull(find(watch), "the watch is not subscribed to");
      arm(local, zxid);
      local.isArmedAgain |= reply.isOk();
    }
    return reply;
  }

  /** A removed watch's subscription stays until it is found unused, like a spent one's. */
  private boolean check(Request.CheckWatches request, long zxid) {
    boolean found = false;
    for (Watch watch : Watch.namedBy(request)) {
      if (find(watch) instanceof LocalSubscription local && !local.is(State.IDLE)) {
        found = true;
        local.wasChecked = true;
        hasChecked = true;
        if (request.remove()) {
          disarm(local, zxid);
          local.withheld = false;
        }
      }
    }
    return found;
  }

  /** The client holds it, by a reply with this zxid. */
  private void arm(LocalSubscription local, long zxid) {
    setState(local, State.ARMED);
    local.armedAt = zxid;
    local.listedAt = 0;
    local.wasChecked = false;
    local.withheld = false;
  }

  private void disarm(LocalSubscription local, long zxid) {
    setState(local, State.IDLE);
    // An earlier reply may have had the same zxid.
    local.noteGone(zxid, Math.max(zxid, knownZxid() + 1));
    progress++;
  }

  /**
   * The client says that it held the watch when it had seen this zxid. Returns false if that is old
   * news: this connection has armed, fired or removed the watch since.
   */
  public boolean armListed(LocalSubscription local, long zxid, long version) {
    local.noteExamined();
    if (local.isSettledSince(zxid)) {
      return false;
    }
    arm(local, zxid);
    local.listedAt = version;
    // A load has left the one-shot watches behind.
    mayOweUnnamed |= !local.isRestored() || local.loggedFrom == 0;
    return true;
  }

  /** The client has logged in, and may now hear of what was withheld from its one-shot watches. */
  void retryWithheld() {
    withheld.all().stream().filter(client::maySee).forEach(this::add);
  }

  /** Whether the client may yet list a watch whose events wait for that. */
  public boolean hasUnlisted() {
    return unlistedCount > 0 || awaitsUnknown;
  }

  /** Any reply or event could pass one that is owed, so all wait until the list is over. */
  public void awaitUnknown() {
    awaitsUnknown = true;
    mayListUnknown = true;
  }

  public boolean awaitsUnknown() {
    return awaitsUnknown;
  }

  /** Whether it may yet list any watch of an earlier connection. */
  public boolean hasDoubtful() {
    return hasUnlisted() || presumedCount > 0;
  }

  /** Whether an event through the zxid may be owed to a watch that has not been listed. */
  public boolean awaitsListThrough(long zxid) {
    return awaitsListThrough(zxid, _ -> true);
  }

  /** The same, for only some watches. */
  public boolean awaitsListThrough(long zxid, Predicate<LocalSubscription> counts) {
    return hasUnlisted()
        && hasUndelivered()
        && changes().stream()
            .filter(change -> change.zxid() <= zxid)
            .flatMap(change -> concernedBy(change).stream())
            .anyMatch(local -> local.is(State.UNLISTED) && counts.test(local));
  }

  /**
   * The client's list is over. The watches of the waiting pieces fire only from now on, so that a
   * login between two pieces counts for both.
   */
  public void endList() {
    awaitsUnknown = false;
    for (LocalSubscription local : all()) {
      if (local.isUnnamed()) {
        ruleOut(local);
      } else if (local.isInDoubt()) {
        setState(local, State.FORESEEN);
      }
    }
  }

  /**
   * The client is taken to have no list. Should that be wrong, a persistent watch would miss events
   * for good. So neither this connection nor the next drops one at once.
   */
  public void noteListMissing() {
    watcher.garbage.noteListMissing();
    for (LocalSubscription local : all()) {
      local.goneAt =
          local.isUnnamed() && local.watch.isPersistent() ? Long.MAX_VALUE : local.goneAt;
    }
  }

  /**
   * Stops waiting for a list that may yet come. Every watch that it could name fires from now on,
   * so a spent one gets an event too many, and no reply passes one that is owed.
   */
  public void presumeHeld() {
    awaitsUnknown = false;
    for (LocalSubscription local : all()) {
      if (local.is(State.UNLISTED)) {
        setState(local, State.PRESUMED);
      }
    }
  }

  /** The same for just those that have a change waiting. Tells if there were any. */
  public boolean presumeThoseOwed() {
    int before = unlistedCount;
    for (Change change : hasUndelivered() ? changes() : List.<Change>of()) {
      concernedBy(change).stream()
          .filter(local -> local.is(State.UNLISTED))
          .forEach(local -> setState(local, State.PRESUMED));
    }
    return unlistedCount < before;
  }

  /** Whether a watch that has not been listed has a change waiting that needs a further login. */
  public boolean awaitsLogin() {
    return hasUndelivered()
        && changes().stream()
            .filter(change -> !client.maySee(change))
            .flatMap(change -> concernedBy(change).stream())
            .anyMatch(local -> local.is(State.UNLISTED));
  }

  /** Stops waiting for the watches that the tally shows to be spent. Tells if there were any. */
  public boolean ruleOutSpent(SpentWatches tally) {
    int before = unlistedCount;
    for (LocalSubscription local : all()) {
      if (local.isUnnamed()
          && local.goneAt <= tally.answeredZxid()
          && !tally.mayHold(local.watch)) {
        ruleOut(local);
      }
    }
    return unlistedCount < before;
  }

  private void ruleOut(LocalSubscription local) {
    setState(local, State.IDLE);
    local.usedLately = false;
    local.withheld = false;
    watcher.garbage.noteLeftOver(local.watch);
  }

  /** Rises with each watch that is set or spent, and each reply with a new zxid. */
  long progress() {
    return progress + client.answeredZxid();
  }

  /** Whether a persistent watch has had a change that the next connection would look at again. */
  public boolean hasPersistentAfterLastReply() {
    return lastPersistentZxid > knownZxid();
  }

  /** Whether a further piece, or a login, might yet get an event from before the cursor. */
  public boolean mayOweUnnamed() {
    return mayOweUnnamed || !withheld.isEmpty();
  }

  /** The zxid that the client has once it has had all replies. */
  public long knownZxid() {
    return Math.max(lastZxidSeen, client.answeredZxid());
  }

  private Queue<Change> changes() {
    return feedReader.queues.get(queue);
  }

  boolean hasUndelivered() {
    return queue != ChangeQueues.NONE;
  }

  public boolean hasUndeliveredThrough(long zxid) {
    return hasUndelivered() && changes().element().zxid() <= zxid;
  }

  public boolean hasUndeliveredThrough(LogPosition last) {
    return hasUndelivered() && changes().element().compareTo(last) <= 0;
  }

  /** Whether one through the position could leave, but for the client's list or link. */
  public boolean hasDueThrough(LogPosition last) {
    return hasUndeliveredThrough(last) && hasUndeliveredThrough(waitingReplyZxid);
  }

  /** {@code Long.MAX_VALUE} stands for none. */
  void stopAtReply(long zxid) {
    waitingReplyZxid = zxid;
  }

  /** Whether a replay has yet to add some of the changes through the version. */
  boolean lacksSomeThrough(long version) {
    return knownThrough != null && knownThrough.compareTo(new LogPosition.EndOf(version)) < 0;
  }

  /** Null holds nothing back. */
  public void holdBackAfter(@Nullable LogPosition last) {
    knownThrough = last;
  }

  /** The session's logs have all the later changes of its persistent watches. */
  public void replayAfter(long zxid) {
    replayAfterZxid = zxid;
  }

  boolean isHeldBack() {
    return knownThrough != null;
  }

  /** Takes a change that has only just been made. */
  void offer(Change change) {
    add(change);
    if (changes().size() == MAX_BACKLOG) {
      watcher.giveUp();
    }
  }

  /**
   * Takes a log's changes from the position on. Only the oldest that it has left joins the queue.
   */
  void offer(LocalSubscription local, SharedChanges.Log log, long position) {
    if (local.log != null) {
      if (log.end() - local.position >= MAX_BACKLOG) {
        watcher.giveUp();
      }
      return;
    }
    if (hasUndelivered() || position + 1 < log.end()) {
      log.join();
      local.log = log;
      local.position = position;
    }
    add(log.get(position));
  }

  public void add(Change change) {
    if (!hasUndelivered()) {
      queue = feedReader.queues.borrow();
    }
    changes().add(change);
    longestQueue = Math.max(longestQueue, changes().size());
    undeliveredBytes += change.weightBytes();
  }

  private void giveBackQueue() {
    feedReader.queues.giveBack(queue, longestQueue);
    queue = ChangeQueues.NONE;
    longestQueue = 0;
    undeliveredBytes = 0;
  }

  /**
   * Gives out the events up to and including a zxid, in commit order. Every change up to there must
   * have been added, or be held back. It stops early at a change that the client may yet ask for.
   */
  void deliver(long throughZxid) {
    deliver(throughZxid, Long.MAX_VALUE, false);
  }

  /**
   * The same, but it pauses once it has looked at changes of so much weight.
   *
   * @param endsZxid it also pauses as soon as it is not {@linkplain #isWithinZxid within a zxid}
   */
  void deliver(long throughZxid, long maxBytes, boolean endsZxid) {
    long lastZxid = Math.min(throughZxid, waitingReplyZxid);
    long bytes = 0;
    int taken = 0;
    isPaused = false;
    while (hasUndeliveredThrough(lastZxid)
        && !awaitsUnknown
        && (knownThrough == null || hasUndeliveredThrough(knownThrough))) {
      Change change = changes().element();
      isPaused = bytes >= maxBytes || (endsZxid && taken > 0 && !isWithinZxid());
      if (isPaused || !deliverOldest(change, lastZxid)) {
        break;
      }
      bytes += change.weightBytes();
      taken++;
    }
    watcher.context.loop().noteWork(taken);
  }

  /** Tells whether it has. */
  private boolean deliverOldest(Change change, long throughZxid) {
    boolean fires = false;
    boolean mayYetFire = false;
    List<LocalSubscription> concerned = concernedBy(change);
    for (LocalSubscription local : concerned) {
      fires |= (local.isHeld() && isNewsTo(local, change)) || withheld.isOwed(local.watch, change);
      mayYetFire |= local.is(State.UNLISTED);
    }
    if (mayYetFire && !fires) {
      return false;
    }
    undeliveredBytes -= changes().remove().weightBytes();
    takenZxid = change.zxid();
    mayOweUnnamed |= !fires && concerned.stream().anyMatch(LocalSubscription::isUnused);
    // One event serves every watch that it concerns, at the client and so here.
    boolean isSent = fires && client.tell(change);
    if (fires) {
      for (LocalSubscription local : concerned) {
        spend(local, change, isSent);
      }
    } else if (change.acl().length > LongAcls.MAX_INLINE_BYTES
        && concerned.stream().anyMatch(LocalSubscription::isUnused)) {
      watcher.garbage.noteUrgentLeftOver();
    }
    for (LocalSubscription local : concerned) {
      if (local.log instanceof SharedChanges.Log log
          && log.get(local.position).compareTo(change) <= 0) {
        boolean wasHidden =
            fires && !isSent && Arrays.equals(log.get(local.position).acl(), change.acl());
        readOn(local, log, throughZxid, wasHidden);
      }
    }
    if (changes().isEmpty()) {
      giveBackQueue();
    }
    return true;
  }

  /**
   * It passes over what cannot fire the watch, or its client would hear nothing for long. A spent
   * watch can be set again, and a login count, only after the events through the zxid.
   */
  private void readOn(
      LocalSubscription local, SharedChanges.Log log, long throughZxid, boolean wasHidden) {
    long position = local.position++;
    if (local.is(State.IDLE) && !local.isUnused() && !watcher.isResuming()) {
      local.position = log.firstAfter(throughZxid, local.position);
    } else if (wasHidden && local.is(State.ARMED) && !watcher.isResuming()) {
      local.position = Math.max(local.position, log.lastOfRun(throughZxid, position));
    }
    if (local.position == log.end()) {
      local.leaveLog();
    } else {
      add(log.get(local.position));
    }
  }

  /** Whether it has given out only some of the changes that share a zxid. */
  boolean isWithinZxid() {
    return hasUndeliveredThrough(takenZxid);
  }

  /** Gives out the rest of those, and tells the highest zxid that a reply may then have. */
  long finishZxid() {
    deliver(takenZxid);
    return Math.max(takenZxid, knownZxid());
  }

  /**
   * The zxid through which every event has been given out, given that the feeds have come so far.
   */
  long deliveredThrough(long version) {
    return hasUndelivered() ? Math.min(client.cursor(), changes().element().zxid() - 1) : version;
  }

  public boolean isPaused() {
    return isPaused;
  }

  List<LocalSubscription> concernedBy(Change change) {
    List<LocalSubscription> concerned = new ArrayList<>(2);
    for (Watch watch : hasHadPersistent ? change.allWatches() : change.watches()) {
      if (find(watch) instanceof LocalSubscription local) {
        concerned.add(local);
      }
    }
    return concerned;
  }

  private boolean isNewsTo(LocalSubscription local, Change change) {
    return change.zxid() > local.armedAt
        && !local.wasToldThrough(change)
        // A node does not show when it was deleted, so that may be before the read.
        && !(change.ordinal() == Change.INFERRED && local.isArmedByARead())
        && (!local.watch.isPersistent() || local.wasSubscribedAt(change.zxid()))
        && (change.zxid() > replayAfterZxid || !local.watch.isPersistent() || !local.isRestored());
  }

  /** Any client may repeat a login after its list, and some do so behind their requests. */
  private boolean mayBeOwedAtLogin(LocalSubscription local, Change change) {
    return local.awaitsList()
        || change.zxid() <= local.listedAt
        || (client.traits().mayLogInLate() && withheld.hasRoomFor(local.watch, change));
  }

  private void spend(LocalSubscription local, Change change, boolean isSent) {
    if (change.zxid() <= local.armedAt) {
      // The watch has been set again since. That one stays, as it does in Node.js.
      if (isSent) {
        withheld.forget(local.watch);
      }
      return;
    }
    boolean mayBeHeld = !local.is(State.IDLE);
    if (local.watch.isPersistent()) {
      // One that is not listed yet has had all that came before, since delivery waits for it.
      // A login brings it nothing that was withheld, which later frames may have passed.
      if (mayBeHeld && isNewsTo(local, change)) {
        local.noteToldThrough(change);
        lastPersistentZxid = Math.max(lastPersistentZxid, change.zxid());
        watcher.garbage.notePersistent(change, isSent);
      }
    } else if (!isSent && mayBeHeld && mayBeOwedAtLogin(local, change)) {
      // Meanwhile it stays set. A list looks at its node, which may show a deletion.
      local.withheld |= local.awaitsList();
      withheld.keep(local.watch, change);
    } else {
      if (mayBeHeld && isSent) {
        local.noteSent(change);
        watcher.garbage.noteFired(change);
        firedCount++;
      }
      local.withheld = !isSent && (local.withheld || mayBeHeld);
      disarm(local, change.zxid());
    }
  }
}
