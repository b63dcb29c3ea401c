package io.signalbox.server.watch;

import io.signalbox.server.limits.WatchBudget;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.LogPack;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides for how long the store keeps what one connection has sent. Only the zxid in a client's
 * next handshake shows what it has received, and only a reply moves that. So no event goes without
 * a <i>mark</i>, and a client that comes back with a lower zxid expires.
 *
 * <p>Events go once a reply has followed them, and that is minutes ago, since a slow link may be so
 * far behind. The others stay for as long as the session's share has room. When it has none, the
 * client is sent on: its next connection repeats them, and answers its list of watches with a new
 * zxid. Only if that cannot help are they <i>shed</i>
 * (journal/bugs/watches/bug-time-passed-for-a-receipt.md).
 *
 * <p>Events lie in the session's log and in the shared feed, among changes that were not sent to
 * it. When those must go and the events must not, the {@link LogPacker} <i>folds</i> that stretch.
 */
public final class Retention {
  private static final Logger LOG = LoggerFactory.getLogger(Retention.class);

  /** With two more rounds this is within the time for which the shared feed waits for a session. */
  private static final Duration LONGEST_LAG = Duration.ofMinutes(4);

  /** Events that no reply has followed by then are folded, well before a compaction is due. */
  private static final Duration TIME_FOR_A_REPLY = Duration.ofMinutes(2);

  /** A million events. A client queues what it cannot handle yet, so more might fill its heap. */
  private static final long MAX_REPEATED_WEIGHT = 256 << 20;

  /** However fast they come, a client that has room for them keeps its connection for this long. */
  private static final Duration LEAST_STAY = Duration.ofMinutes(5);

  /** An event weighs its bytes, but no less than this. */
  private static final int MIN_EVENT_WEIGHT = 256;

  /** Any session may keep so much, however many others do. */
  private static final int SMALL_BYTES = 8192;

  /** Past so many saved events, those that a reply has followed wait for only one round. */
  private static final int MAX_SAVED_EVENTS = 1000;

  /** An event's frame, but for its body. */
  private static final int HEADER_BYTES = 20;

  /** How things stood at a round. */
  private final class Round {
    private final long nanos = client.processedNanos();
    private final long sentBytes = client.sentBytes();
    private final long answered = client.answeredZxid();
    private final long sharedBytes = feedBytes.getAsLong();
    private final long lastEvent = lastEventZxid;
    private final long eventBytes = allEventBytes;
    private final long unconfirmed = lastUnconfirmed;

    /** Every event through this zxid had been sent. */
    private final long delivered;

    /** Since the round before: whether the shared feed had anything for the session. */
    private final boolean hadShared;

    /** A reply has followed its events in time. */
    private boolean isFollowed;

    private int saved;
    private long storedBytes;

    Round(long delivered, boolean hadShared) {
      this.delivered = delivered;
      this.hadShared = hadShared;
    }

    boolean isOlderThan(Duration age) {
      return client.processedNanos() - nanos >= age.toNanos();
    }
  }

  private final WatchClient client;
  private final LongSupplier feedBytes;
  private final WatchBudget.Share share;
  private final long session;

  /** Oldest first. One that found nothing to keep is left out. */
  private final List<Round> rounds = new ArrayList<>(0);

  /** Of the events that persistent watches have been sent: the last, and their frames. */
  private long lastEventZxid;

  private long allEventBytes;

  /** About the weight of those that no reply has followed. */
  private long unfollowedWeight;

  private long unfollowedSinceNanos;

  /** At the last round. */
  private long lastDelivered;

  private long lastRoundsEvent;
  private long lastAnswered;
  private long lastUnconfirmed;

  /** What was packed during a replay, before any round: where it ends, and its size. */
  private long unsentThrough;

  private long unsentBytes;

  /** The stretch that a replay has yet to send, and that is to be folded if it is not empty. */
  private long foldUnsentAfter;

  private long foldUnsentThrough;

  /** What the shared feed had brought when the last such stretch was chosen. */
  private long feedBytesAtFold;

  private long savedEvents;
  private long forgottenThrough;

  /** Events after this zxid were still in the socket, and so cannot have arrived. */
  private long takenThrough;

  private long droppedThrough;
  private long lastShed;
  private boolean hasSentOn;

  /** The last round that is to be folded, and how far the log has been. */
  private @Nullable Round toFold;

  private long foldedThrough;

  /** What the stretch that is to be folded takes of the session's own log. */
  private long replacedBytes;

  /** Of the events that have been dropped or folded. */
  private long unloggedBytes;

  /** What is folded from before its rounds: its size in the store, and where it ends. */
  private long olderBytes;

  private long olderThrough;

  /** The last event of a persistent watch that the session no longer subscribes to. */
  private long lastUnfoldable;

  /** The supplier tells how much the shared feed has brought so far. */
  Retention(WatchClient client, LongSupplier feedBytes, WatchBudget.Share share, long session) {
    this.client = client;
    this.feedBytes = feedBytes;
    this.feedBytesAtFold = feedBytes.getAsLong();
    this.share = share;
    this.session = session;
  }

  /** A persistent watch has been sent this. */
  void noteSent(Change event) {
    lastEventZxid = Math.max(lastEventZxid, event.zxid());
    allEventBytes += HEADER_BYTES + event.eventBody().length;
    unfollowedWeight += Math.max(MIN_EVENT_WEIGHT, event.eventBody().length);
  }

  public long lastEventZxid() {
    return lastEventZxid;
  }

  /** Earlier connections have folded so much, through the zxid. */
  public void noteInherited(long storedBytes, long throughZxid) {
    olderBytes = Math.max(olderBytes, storedBytes);
    olderThrough = Math.max(olderThrough, throughZxid);
  }

  /** The answer to its list has followed a replay, which can thus go without any later event. */
  public void noteReplayed() {
    if (rounds.isEmpty() && lastEventZxid > droppedThrough) {
      Round replay = new Round(client.answeredZxid(), true);
      replay.storedBytes = allEventBytes;
      rounds.add(replay);
    }
  }

  /** A subscription is about to go, whose watch was told of a change with this zxid. */
  void noteUnsubscribed(long toldZxid) {
    lastUnfoldable = Math.max(lastUnfoldable, Math.min(toldZxid, lastEventZxid));
  }

  /**
   * Decides on the earlier rounds, and adds one.
   *
   * @param delivered every event through this zxid has been sent
   * @param saved how many events of one-shot watches the round saves
   * @param unconfirmed the zxid of the last event that was saved, or was for a persistent watch
   */
  void beginRound(long delivered, int saved, long unconfirmed, boolean hadShared) {
    boolean hasReplied = client.answeredZxid() > lastAnswered;
    unfollowedWeight = hasReplied ? 0 : unfollowedWeight;
    unfollowedSinceNanos = hasReplied ? client.processedNanos() : unfollowedSinceNanos;
    savedEvents += saved;
    if (!rounds.isEmpty()) {
      decideOnRounds();
    }
    if (lastRoundsEvent <= droppedThrough) {
      drop(lastDelivered, 0);
    }
    lastDelivered = delivered;
    lastRoundsEvent = lastEventZxid;
    lastAnswered = client.answeredZxid();
    lastUnconfirmed = Math.max(lastUnconfirmed, unconfirmed);
    boolean mayConfirm = lastUnconfirmed > forgottenThrough && hasReplied;
    if (saved > 0 || mayConfirm || lastEventZxid > droppedThrough) {
      Round round = new Round(delivered, hadShared);
      round.saved = saved;
      rounds.add(round);
    }
  }

  private void decideOnRounds() {
    // Only a session whose persistent watches have events that are kept has to know.
    long takenBytes = lastEventZxid > droppedThrough ? client.takenBytes() : -1;
    boolean hurries = share.isStoreShortOfRoom();
    for (Round round : rounds) {
      takenThrough = round.sentBytes <= takenBytes ? round.delivered : takenThrough;
    }
    // A fold that has had a whole round holds back the shared feed.
    if (toFold instanceof Round overdue && isFoldDue()) {
      if (overdue.lastEvent > client.answeredZxid() && sendOn()) {
        return;
      }
      shed(overdue);
    }
    for (Round round : rounds) {
      if (round.isOlderThan(LONGEST_LAG)
          || savedEvents > MAX_SAVED_EVENTS
          || (hurries && round.delivered <= takenThrough)) {
        forget(round);
      }
      decideOnEventsOf(round);
    }
    makeRoom();
    if (isFoldDue() && lastUnfoldable > trimmedThrough()) {
      shed(Math.min(lastUnfoldable, foldThrough()));
    }
    while (!rounds.isEmpty()
        && rounds.getFirst().isOlderThan(LONGEST_LAG)
        && rounds.getFirst().delivered <= trimmedThrough()) {
      Round oldest = rounds.removeFirst();
      if (oldest.lastEvent > droppedThrough) {
        olderBytes += oldest.storedBytes;
        olderThrough = Math.max(olderThrough, oldest.lastEvent);
      }
    }
  }

  private void decideOnEventsOf(Round round) {
    boolean isOverdue = round.isOlderThan(LONGEST_LAG);
    boolean needsReply = round.isOlderThan(TIME_FOR_A_REPLY);
    if (round.lastEvent <= droppedThrough) {
      drop(round.delivered, round.eventBytes);
    } else if (round.lastEvent <= foldedThrough) {
      foldedThrough = Math.max(foldedThrough, round.delivered);
    } else if (isOverdue && round.isFollowed && round.lastEvent <= takenThrough) {
      shed(round);
    } else if (isOverdue
        || (needsReply && round.lastEvent > client.answeredZxid())
        || (round.hadShared && !mayHoldShared(round))) {
      fold(round);
    } else {
      round.isFollowed = needsReply;
    }
  }

  private boolean mayHoldShared(Round round) {
    return share.mayHoldShared(feedBytes.getAsLong() - round.sharedBytes);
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

  private void makeRoom() {
    Round last = rounds.getLast();
    long answered = client.answeredZxid();
    if (!hasRoom() && last.eventBytes - unloggedBytes < storedBytesAfter(trimmedThrough())) {
      fold(last);
    }
    for (Round round : rounds) {
      if (round.lastEvent <= answered && !hasRoom()) {
        shed(round);
      }
    }
    if (hasRoom()) {
      if (unfollowedWeight >= MAX_REPEATED_WEIGHT
          && client.processedNanos() - unfollowedSinceNanos >= LEAST_STAY.toNanos()) {
        sendOn();
      }
    } else if (!sendOn()) {
      shed(last);
      share.keep(0);
    }
  }

  /** Tells whether it has. A client that is far behind would not learn of it within its timeout. */
  private boolean sendOn() {
    if (hasSentOn
        || rounds.getLast().lastEvent > takenThrough
        || lastShed > client.answeredZxid()) {
      return false;
    }
    hasSentOn = true;
    toFold = null;
    share.keep(keptBytes());
    LOG.info(
        "Session 0x{} is made to reconnect, since too many events have followed its last request",
        Long.toHexString(session));
    client.sendOn();
    return true;
  }

  /** Charges the session's share. */
  private boolean hasRoom() {
    olderBytes = droppedThrough < olderThrough ? olderBytes : 0;
    return share.keep(keptBytes()) || keptBytes() <= SMALL_BYTES;
  }

  /**
   * Charges the packs that a fold has made and not yet stored. If they have no room its client is
   * sent on, or else the fold is overdue at the next round.
   */
  boolean mayFoldOn(long unstoredBytes) {
    long bytes = keptBytes(Math.min(unfoldedBytes(), replacedBytes) + unstoredBytes);
    if (!hasSentOn && (share.keep(bytes) || bytes <= SMALL_BYTES)) {
      return true;
    }
    if (!sendOn() && !hasSentOn) {
      share.keep(keptBytes());
    }
    return false;
  }

  /** The frames of the events that are due to be folded, which may shrink fiftyfold. */
  private long unfoldedBytes() {
    return toFold != null && isFoldDue() ? Math.max(0, toFold.eventBytes - unloggedBytes) : 0;
  }

  /** A fold that is due counts as the rows that it replaces and its first pack. */
  private long keptBytes() {
    return keptBytes(Math.min(unfoldedBytes(), replacedBytes + LogPack.MAX_BYTES));
  }

  private long keptBytes(long foldBytes) {
    long packedBytes = trimmedThrough() < unsentThrough ? unsentBytes : 0;
    return olderBytes + packedBytes + foldBytes + storedBytesAfter(droppedThrough);
  }

  /** At least as many as the events that have been sent, and are neither dropped nor folded. */
  long loggedEvents() {
    return (allEventBytes - unloggedBytes) / HEADER_BYTES;
  }

  /** Of one-shot watches, as of the last round. */
  long savedEvents() {
    return savedEvents;
  }

  boolean hasSentOn() {
    return hasSentOn;
  }

  private long storedBytesAfter(long zxid) {
    long bytes = 0;
    for (Round round : rounds) {
      bytes += round.delivered > zxid ? round.storedBytes : 0;
    }
    return bytes;
  }

  private void shed(Round round) {
    shed(round.lastEvent);
    drop(round.delivered, round.eventBytes);
  }

  private void shed(long lastEvent) {
    lastShed = Math.max(lastShed, lastEvent);
    drop(lastEvent, 0);
  }

  private void drop(long throughZxid, long eventBytes) {
    droppedThrough = Math.max(droppedThrough, throughZxid);
    unloggedBytes = Math.max(unloggedBytes, eventBytes);
  }

  private void fold(Round last) {
    long after = foldThrough();
    replacedBytes = isFoldDue() ? replacedBytes : 0;
    for (Round round : rounds) {
      if (round.delivered > after && round.delivered <= last.delivered) {
        replacedBytes += round.storedBytes;
        round.storedBytes = 0;
        toFold = round;
      }
    }
  }

  /** How far the log should be packed, or zero if it has no event that is kept. */
  long packThrough() {
    return Math.max(unsentThrough, lastRoundsEvent > trimmedThrough() ? lastDelivered : 0);
  }

  /** The log is trimmed through the zxid, and what a replay needs of that stretch is folded. */
  public void noteReplaysAfter(long zxid) {
    foldUnsentAfter = Math.max(foldUnsentAfter, zxid);
  }

  /**
   * A replay holds up the events through this zxid, which are therefore packed unsent. They are
   * folded if they hold back too much of the shared feed.
   */
  void noteUnsent(long throughZxid) {
    unsentThrough = throughZxid;
    if (rounds.isEmpty() && !share.mayHoldShared(feedBytes.getAsLong() - feedBytesAtFold)) {
      feedBytesAtFold = feedBytes.getAsLong();
      foldUnsentThrough = throughZxid;
    }
  }

  long foldUnsentAfter() {
    return Math.max(foldUnsentAfter, trimmedThrough());
  }

  boolean hasUnsentToFold() {
    return foldUnsentThrough > foldUnsentAfter();
  }

  /** Gives the end of that stretch, once, or else zero. */
  long takeUnsentToFold() {
    long throughZxid = hasUnsentToFold() ? foldUnsentThrough : 0;
    foldUnsentThrough = 0;
    return throughZxid;
  }

  /** Charges the packs of such a fold that are not yet stored, and tells whether they have room. */
  boolean mayFoldUnsent(long unstoredBytes) {
    return share.keepInReplay(keptBytes() + unstoredBytes);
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
    if (rounds.isEmpty() && zxid <= unsentThrough) {
      unsentBytes += bytes;
      share.keep(keptBytes());
    }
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

  /** The last event that has been shed, or zero. */
  long shedThrough() {
    return lastShed;
  }
}
