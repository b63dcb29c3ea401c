package io.signalbox.server.watch;

import io.signalbox.server.limits.WatchBudget;
import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.LogPack;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides for how long the store keeps what one connection has sent. No client confirms an event,
 * and that one keeps sending does not show what it has received: a slow link may be minutes behind.
 *
 * <p>There is one horizon. What was sent before a {@linkplain SubscriptionGc round} is kept until
 * that round is {@link #LONGEST_LAG} old or has {@link #MAX_BYTES_IN_FLIGHT} behind it, and for as
 * long as the socket still has it, unless the session's share has no room. Two things outlast it:
 *
 * <ul>
 *   <li>the saved event of a one-shot watch, until a reply that followed it has passed the horizon.
 *       A client that lacks it even then is known by its zxid;
 *   <li>the <i>newest</i> few kB of the persistent watches' events, until the same, or for as long
 *       as the slowest link could hold them.
 * </ul>
 *
 * <p>Events lie in the session's log and in the shared feed, among changes that were not sent to
 * it. When those must go and the events must not, the {@link LogPacker} <i>folds</i> that stretch.
 * Events that have no room even so are <i>shed</i>. A mark then says that they are gone, until they
 * would have gone anyway. That the socket is rid of them shows nothing: a proxy takes for its
 * client.
 */
final class Retention {
  /** With two more rounds this is within the time for which the shared feed waits for a session. */
  private static final Duration LONGEST_LAG = Duration.ofMinutes(4);

  /** The sockets of a link with a proxy hold less, so an event with so much behind it has come. */
  private static final long MAX_BYTES_IN_FLIGHT = 16 << 20;

  /** A link of 1 kB a second. A client that hears nothing at all hangs up. */
  private static final long MAX_NANOS_A_BYTE = 1_000_000;

  /** About a hundred events. The newest are one to two times this. */
  private static final int NEWEST_BYTES = 4096;

  /** Past so many saved events, those that a reply has followed wait for only one round. */
  private static final int MAX_SAVED_EVENTS = 1000;

  /** An event's frame, but for its body. */
  private static final int HEADER_BYTES = 20;

  /** How things stood at a round. */
  private final class Round {
    private final long nanos = client.processedNanos();
    private final long sentBytes = client.sentBytes();
    private final long answered = client.answeredZxid();
    private final long sharedBytes = feedReader.sharedBytes();
    private final long lastEvent = lastEventZxid;
    private final long eventBytes = allEventBytes;
    private final long unconfirmed = lastUnconfirmed;
    private final long arrivedByNanos = drainedNanos + LONGEST_LAG.toNanos();

    /** Every event through this zxid had been sent. */
    private final long delivered = lastDelivered;

    /** Since the round before: whether the shared feed had anything for the session. */
    private boolean hadShared;

    private boolean hadEvents;
    private int saved;
    private long storedBytes;
  }

  private final WatchClient client;
  private final FeedReader feedReader;
  private final WatchBudget.Share share;

  /** Oldest first. One that found nothing to keep is left out. */
  private final List<Round> rounds = new ArrayList<>(0);

  /** Of the events that persistent watches have been sent: the last, and their frames. */
  private long lastEventZxid;

  private long allEventBytes;

  /** The same two figures from before the newest, and from before those that will be. */
  private long olderZxid;

  private long olderBytes;
  private long nextOlderZxid;
  private long nextOlderBytes;

  /** The same again, from after the last <i>burst</i>: a zxid with a whole pack of events. */
  private long burstZxid;

  private long burstBytes;

  /** The round of a burst that was among the newest and had no room, while it may be on its way. */
  private @Nullable Round shedBurst;

  /** At the last round. */
  private long lastDelivered;

  private long lastAnswered;
  private long lastUnconfirmed;
  private long lastSentBytes;

  /** When the slowest link would have carried those bytes. */
  private long drainedNanos;

  private long savedEvents;
  private long forgottenThrough;

  /** How far the horizon would be if there were room for everything. */
  private long releasedThrough;

  /** Events after this zxid were still in the socket, and so cannot have arrived. */
  private long takenThrough;

  private long droppedThrough;
  private long lastShed;

  /** The last round that is to be folded, and how far the log has been. */
  private @Nullable Round toFold;

  private long foldedThrough;

  /** Of the events that have been dropped or folded. */
  private long unloggedBytes;

  /** Of what earlier connections have folded. */
  private long inheritedBytes;

  /** The last event of a persistent watch that the session no longer subscribes to. */
  private long lastUnfoldable;

  Retention(Watcher watcher) {
    this.client = watcher.client;
    this.feedReader = watcher.feedReader;
    this.share = watcher.share;
  }

  /** A persistent watch has been sent this. The events of one zxid are kept or dropped together. */
  void noteSent(Change event) {
    if (event.zxid() > lastEventZxid && allEventBytes - nextOlderBytes >= NEWEST_BYTES) {
      olderZxid = nextOlderZxid;
      olderBytes = nextOlderBytes;
      nextOlderZxid = lastEventZxid;
      nextOlderBytes = allEventBytes;
    }
    lastEventZxid = Math.max(lastEventZxid, event.zxid());
    allEventBytes += HEADER_BYTES + event.eventBody().length;
    if (allEventBytes - Math.max(olderBytes, burstBytes) > LogPack.MAX_BYTES
        || event.zxid() == burstZxid) {
      burstZxid = lastEventZxid;
      burstBytes = allEventBytes;
    }
  }

  long lastEventZxid() {
    return lastEventZxid;
  }

  /** The newest events are those after this zxid. */
  long newestAfter() {
    return olderZxid;
  }

  void noteInherited(long storedBytes) {
    inheritedBytes = Math.max(inheritedBytes, storedBytes);
  }

  /** A subscription is about to go, whose watch was told of a change with this zxid. */
  void noteUnsubscribed(long toldZxid) {
    lastUnfoldable = Math.max(lastUnfoldable, Math.min(toldZxid, lastEventZxid));
  }

  /**
   * Moves the horizon over the earlier rounds, and adds one.
   *
   * @param delivered every event through this zxid has been sent
   * @param saved how many events of one-shot watches the round saves
   * @param unconfirmed the zxid of the last event that was saved, or was for a persistent watch
   */
  void beginRound(long delivered, int saved, long unconfirmed, boolean hadShared) {
    long nowNanos = client.processedNanos();
    savedEvents += saved;
    if (!rounds.isEmpty()) {
      moveHorizon(nowNanos);
    }
    if (shedBurst != null && shedBurst.arrivedByNanos <= nowNanos) {
      shedBurst = null;
    }
    if (packThrough() == 0) {
      drop(lastDelivered, 0);
    }
    long aheadNanos =
        Math.max(0, drainedNanos - nowNanos)
            + (client.sentBytes() - lastSentBytes) * MAX_NANOS_A_BYTE;
    drainedNanos = nowNanos + Math.min(aheadNanos, MAX_BYTES_IN_FLIGHT * MAX_NANOS_A_BYTE);
    lastSentBytes = client.sentBytes();
    lastDelivered = delivered;
    lastUnconfirmed = Math.max(lastUnconfirmed, unconfirmed);
    boolean mayConfirm = lastUnconfirmed > forgottenThrough && client.answeredZxid() > lastAnswered;
    lastAnswered = client.answeredZxid();
    if (saved > 0 || mayConfirm || lastEventZxid > droppedThrough) {
      Round round = new Round();
      round.saved = saved;
      round.hadEvents = rounds.isEmpty() || rounds.getLast().eventBytes < allEventBytes;
      round.hadShared = hadShared;
      rounds.add(round);
    }
  }

  private void moveHorizon(long nowNanos) {
    // Only a session whose persistent watches have had events lately has to know.
    long takenBytes = lastEventZxid > releasedThrough ? client.takenBytes() : -1;
    boolean hurries = share.isStoreShortOfRoom();
    if (toFold != null && isFoldDue()) {
      // It has had a whole round, and holds back the shared feed.
      shedAll(toFold);
    }
    for (Round round : rounds) {
      takenThrough = round.sentBytes <= takenBytes ? round.delivered : takenThrough;
      boolean isOverdue = isOverdue(round, nowNanos);
      if (isOverdue
          || savedEvents > MAX_SAVED_EVENTS
          || (hurries && round.delivered <= takenThrough)) {
        forget(round);
      }
      if ((isOverdue && !isUntaken(round))
          || allEventBytes - round.eventBytes >= MAX_BYTES_IN_FLIGHT) {
        releasedThrough = Math.max(releasedThrough, round.delivered);
        dropAllButNewest(round, nowNanos);
      } else if (round.lastEvent <= droppedThrough) {
        drop(round.delivered, round.eventBytes);
      } else if (isOverdue || (round.hadShared && !mayHoldShared(round))) {
        fold(round);
      }
    }
    makeRoom(nowNanos);
    if (toFold != null && isFoldDue() && lastUnfoldable > trimmedThrough()) {
      shedAll(toFold);
    }
    rounds.removeIf(
        it ->
            isOverdue(it, nowNanos)
                && !(it.hadEvents && isUntaken(it))
                && it.delivered <= (it.hadEvents ? droppedThrough : trimmedThrough()));
  }

  private static boolean isOverdue(Round round, long nowNanos) {
    return nowNanos - round.nanos >= LONGEST_LAG.toNanos();
  }

  private boolean isUntaken(Round round) {
    return round.lastEvent > Math.max(takenThrough, releasedThrough);
  }

  private boolean mayHoldShared(Round round) {
    return share.mayHoldShared(feedReader.sharedBytes() - round.sharedBytes);
  }

  /** Its last reply is taken to have arrived, and with that all earlier events. */
  private void forget(Round round) {
    savedEvents -= round.saved;
    round.saved = 0;
    if (round.unconfirmed > forgottenThrough && round.answered > forgottenThrough) {
      forgottenThrough = round.answered;
      drop(round.answered, 0);
    }
  }

  private void makeRoom(long nowNanos) {
    if (hasRoom()) {
      return;
    }
    Round last = rounds.getLast();
    if (last.eventBytes - unloggedBytes < storedBytesAfter(trimmedThrough())) {
      fold(last);
    }
    shedUntilThereIsRoom(nowNanos);
    if (burstZxid > Math.max(olderZxid, droppedThrough) && !hasRoom()) {
      olderZxid = burstZxid;
      olderBytes = burstBytes;
      nextOlderZxid = Math.max(nextOlderZxid, burstZxid);
      nextOlderBytes = Math.max(nextOlderBytes, burstBytes);
      shedBurst = last;
      shedUntilThereIsRoom(nowNanos);
    }
  }

  private void shedUntilThereIsRoom(long nowNanos) {
    for (int i = 0; i < rounds.size() && !hasRoom(); i++) {
      dropAllButNewest(rounds.get(i), nowNanos);
      lastShed = Math.max(lastShed, Math.min(rounds.get(i).lastEvent, droppedThrough));
    }
  }

  /** Charges the session's share. Until they are folded, events count as their frames. */
  private boolean hasRoom() {
    inheritedBytes = droppedThrough < rounds.getFirst().delivered ? inheritedBytes : 0;
    long unfoldedBytes = toFold != null && isFoldDue() ? toFold.eventBytes - unloggedBytes : 0;
    return share.keep(
        inheritedBytes + Math.max(0, unfoldedBytes) + storedBytesAfter(droppedThrough));
  }

  private long storedBytesAfter(long zxid) {
    long bytes = 0;
    for (Round round : rounds) {
      bytes += round.delivered > zxid ? round.storedBytes : 0;
    }
    return bytes;
  }

  private void dropAllButNewest(Round round, long nowNanos) {
    if (round.arrivedByNanos <= nowNanos
        || round.lastEvent <= Math.max(olderZxid, droppedThrough)) {
      drop(round.delivered, round.eventBytes);
    } else {
      drop(olderZxid, olderBytes);
      fold(round);
    }
  }

  private void shedAll(Round round) {
    drop(round.delivered, round.eventBytes);
    lastShed = Math.max(lastShed, round.lastEvent);
  }

  private void drop(long throughZxid, long eventBytes) {
    droppedThrough = Math.max(droppedThrough, throughZxid);
    unloggedBytes = Math.max(unloggedBytes, eventBytes);
  }

  private void fold(Round last) {
    long after = toFold == null ? 0 : toFold.delivered;
    for (Round round : rounds) {
      if (round.delivered > after && round.delivered <= last.delivered) {
        round.storedBytes = 0;
        toFold = round;
      }
    }
  }

  /** How far the log should be packed, or zero if it has no event that is kept. */
  long packThrough() {
    return !rounds.isEmpty() && rounds.getLast().lastEvent > droppedThrough ? lastDelivered : 0;
  }

  boolean isFoldDue() {
    return foldThrough() > trimmedThrough();
  }

  long foldThrough() {
    return toFold == null ? 0 : toFold.delivered;
  }

  /** The last event through there. */
  long lastToFold() {
    return toFold == null ? 0 : toFold.lastEvent;
  }

  /** Rows that end at the zxid take so much of the store. */
  void noteStored(long zxid, long bytes) {
    rounds.stream()
        .filter(it -> it.delivered >= zxid)
        .findFirst()
        .ifPresent(it -> it.storedBytes += bytes);
  }

  /** The store's log has been trimmed so far, and what is kept of that stretch is folded. */
  void noteFolded(long throughZxid) {
    foldedThrough = Math.max(foldedThrough, throughZxid);
    for (Round round : rounds) {
      drop(0, round.delivered <= foldedThrough ? round.eventBytes : 0);
    }
  }

  /** Nothing is needed through this zxid, but saved events. */
  long droppedThrough() {
    return droppedThrough;
  }

  /** The log is not needed through this one. */
  long trimmedThrough() {
    return Math.max(droppedThrough, foldedThrough);
  }

  /** Nor is the shared feed through this one. */
  long received() {
    long received = trimmedThrough();
    for (Round round : rounds) {
      if (round.delivered > received && (round.hadShared || mayHoldShared(round))) {
        break;
      }
      received = Math.max(received, round.delivered);
    }
    return received;
  }

  /** The zxid of a reply through which saved events can go, or zero. */
  long forgottenThrough() {
    return forgottenThrough;
  }

  /** The last event that may be on its way and had no room, or zero. */
  long shedThrough() {
    boolean mayBeOnItsWay = shedBurst != null || lastShed > releasedThrough;
    return mayBeOnItsWay ? lastShed : 0;
  }
}
