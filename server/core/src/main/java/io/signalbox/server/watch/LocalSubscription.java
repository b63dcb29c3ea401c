package io.signalbox.server.watch;

import io.signalbox.protocol.EventType;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.LogPosition;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.nodes.Acls;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * What {@link SessionWatches} knows of one watch. Arming it and firing it change only numbers,
 * which is also how it remembers its events.
 */
public final class LocalSubscription {
  enum State {
    /** The client does not hold it. */
    IDLE,
    /** The client holds it. */
    ARMED,
    /** Left from an earlier connection, and the client may yet say that it holds it. */
    UNLISTED,
    /** The same, but nothing waits for that any longer, so it fires as if it were held. */
    PRESUMED,
    /** Named in a list that waits behind other calls. */
    FORESEEN
  }

  /** What the pieces on this connection have said of it. */
  private enum Listing {
    NONE,
    /** One that has not had its turn names it, and must find what has become of it since. */
    WAITING,
    EXAMINED
  }

  private static final int BUSY_CHANGES = 1000;

  final Watcher watcher;
  public final Watch watch;

  /** While it is listening, {@link FeedReader} links it to its loop's others of the same watch. */
  @Nullable LocalSubscription previous;

  @Nullable LocalSubscription next;
  boolean isListening;

  /**
   * Null unless the change at this position waits in its session's queue, and any later ones here.
   */
  SharedChanges.@Nullable Log log;

  long position;

  /** Its changes in the shared feed, of which half are forgotten at each fold. */
  private char sharedCount;

  private byte state;
  long armedAt;
  long firedAt;

  /** A client that has had a reply with this zxid knows that the watch has fired or is removed. */
  long goneAt;

  /** Its changes have been logged from this zxid on, if an earlier connection subscribed to it. */
  long loggedFrom = Long.MAX_VALUE;

  /**
   * The same, if a list has made this connection subscribe to it. After an import, the shared feed
   * may have some of its earlier changes, but not all.
   */
  long subscribedAt;

  /** False if the store has no subscription, but only an event that the client may have missed. */
  boolean stored = true;

  private Listing listing = Listing.NONE;

  /** It was restored, for a client that may list it late, or in two lists. */
  boolean mayBeListedLate;

  /** The version at which a piece armed it, or zero. It had missed the changes through there. */
  long listedAt;

  boolean usedLately = true;

  /** Java removes its last watcher of a path by a mere check, after which it lists it no more. */
  boolean wasChecked;

  /** An ACL has kept an event from it since it was armed or restored. The client still holds it. */
  boolean withheld;

  /** A persistent watch's last change, or a one-shot's last event that is no create or delete. */
  private long changedZxid;

  private int changedOrdinal;

  /** Whether a one-shot watch has been set again since that event, on a node that exists. */
  boolean isArmedAgain;

  /** Whether a round has left that event unsaved, though still in the log. */
  private boolean hasWaited;

  /** Whether one of its events has been passed over, and will never be saved. */
  private boolean hasSkippedEvent;

  /** A one-shot watch's last events of the other types. Any of the three is zero once saved. */
  private long createdZxid;

  private int createdOrdinal;
  private long deletedZxid;
  private int deletedOrdinal;

  LocalSubscription(Watcher watcher, Watch watch) {
    this.watcher = watcher;
    this.watch = watch;
  }

  @SuppressWarnings("EnumOrdinal") // To store a reference would give the collector work.
  boolean is(State other) {
    return state == other.ordinal();
  }

  @SuppressWarnings("EnumOrdinal") // Likewise.
  void become(State other) {
    state = (byte) other.ordinal();
  }

  public boolean isListening() {
    return isListening;
  }

  void countShared(int changes) {
    sharedCount = (char) Math.min(Character.MAX_VALUE, sharedCount + changes);
  }

  /** For a fold: whether it has lately had enough shared changes to fill packs by itself. */
  boolean takeWasBusy() {
    boolean wasBusy = sharedCount >= BUSY_CHANGES;
    sharedCount = (char) (sharedCount / 2);
    return wasBusy && watch.isPersistent() && is(State.ARMED);
  }

  void leaveLog() {
    if (log != null) {
      log.leave();
      log = null;
    }
  }

  public boolean isStored() {
    return stored;
  }

  public void noteListed() {
    listing = Listing.WAITING;
  }

  void noteExamined() {
    listing = wasListed() ? Listing.EXAMINED : Listing.NONE;
  }

  public boolean wasListed() {
    return listing != Listing.NONE;
  }

  /** Whether it has been set, fired or removed after the zxid. */
  public boolean wasTouchedSince(long zxid) {
    return Math.max(armedAt, firedAt) > zxid;
  }

  /** Whether no earlier connection had subscribed to it by the zxid. */
  public boolean isLoggedOnlyAfter(long zxid) {
    return loggedFrom > zxid;
  }

  /** Whether an earlier connection subscribed to it. */
  boolean isRestored() {
    return loggedFrom < Long.MAX_VALUE;
  }

  /** Whether the logs have all its changes from this zxid on. */
  boolean wasSubscribedAt(long zxid) {
    return zxid >= (isRestored() ? loggedFrom : subscribedAt);
  }

  /** Whether it is left from an earlier connection, and has been offered all since this zxid. */
  public boolean isRestoredSince(long zxid) {
    return awaitsList() && armedAt == zxid && !withheld;
  }

  /** Whether, besides, it has had its subscription for all that time. */
  public boolean isLoggedSince(long zxid) {
    return loggedFrom <= zxid && isRestoredSince(zxid);
  }

  /** Whether this connection has armed it, or has fired or removed it after the zxid. */
  public boolean isSettledSince(long zxid) {
    return is(State.ARMED) || firedAt > zxid;
  }

  /** If so, the feeds bring all that it is owed. */
  boolean isArmedByARead() {
    return is(State.ARMED) && listedAt == 0;
  }

  boolean isInDoubt() {
    return is(State.UNLISTED) || is(State.PRESUMED);
  }

  boolean awaitsList() {
    return isInDoubt() || is(State.FORESEEN);
  }

  /** Whether only a piece that has not been seen could name it. */
  public boolean isUnnamed() {
    return isInDoubt() && listing != Listing.WAITING;
  }

  boolean isHeld() {
    return is(State.ARMED) || is(State.FORESEEN) || is(State.PRESUMED);
  }

  boolean mayBeHeldAt(long answeredZxid) {
    return !is(State.IDLE) || withheld || goneAt > answeredZxid;
  }

  boolean isUnused() {
    return is(State.IDLE) && !usedLately && listing != Listing.WAITING && !withheld;
  }

  /** It has fired or been removed. If the news is lost, the client comes back with the watch. */
  void noteGone(long zxid, long provenAt) {
    firedAt = zxid;
    goneAt = provenAt;
    usedLately = true;
  }

  /** Whether it is a persistent watch that is past the position. */
  boolean wasToldThrough(LogPosition position) {
    return watch.isPersistent()
        && (position.zxid() < changedZxid
            || (position.zxid() == changedZxid && position.ordinal() <= changedOrdinal));
  }

  /** The zxid of the last change that it is past, if it is a persistent watch, or else zero. */
  long toldZxid() {
    return watch.isPersistent() ? changedZxid : 0;
  }

  /** Makes a persistent watch fire for nothing through the position. */
  void noteToldThrough(LogPosition position) {
    if (watch.isPersistent() && !wasToldThrough(position)) {
      changedZxid = position.zxid();
      changedOrdinal = position.ordinal();
    }
  }

  /** A one-shot watch has been sent its event. */
  void noteSent(Change event) {
    switch (event.type()) {
      case CREATED -> {
        hasSkippedEvent |= createdZxid > 0;
        createdZxid = event.zxid();
        createdOrdinal = event.ordinal();
      }
      case DELETED -> {
        hasSkippedEvent |= deletedZxid > 0;
        deletedZxid = event.zxid();
        deletedOrdinal = event.ordinal();
      }
      case DATA_CHANGED, CHILDREN_CHANGED -> {
        hasSkippedEvent |= changedZxid > 0;
        changedZxid = event.zxid();
        changedOrdinal = event.ordinal();
        isArmedAgain = false;
        hasWaited = false;
      }
    }
  }

  boolean canSaveAllEvents() {
    return !hasSkippedEvent && (changedZxid == 0 || !(isArmedAgain || watch.isPersistent()));
  }

  /**
   * Gives out, once, a one-shot watch's last event of each type. A client that has set it again has
   * almost surely had its event. So that one waits for the next call, and is passed over if another
   * has followed by then. A busy herd thus costs the store nothing.
   *
   * @param hasRoom if not, it is passed over anyway
   */
  void takeUnsaved(Collection<Change> into, boolean hasRoom) {
    if (!watch.isPersistent()) {
      hasSkippedEvent = !canSaveAllEvents();
      boolean isData = watch.kind() == Watch.Kind.DATA;
      EventType changed = isData ? EventType.DATA_CHANGED : EventType.CHILDREN_CHANGED;
      add(!isArmedAgain || (hasWaited && hasRoom) ? changedZxid : 0, changedOrdinal, changed, into);
      add(createdZxid, createdOrdinal, EventType.CREATED, into);
      add(deletedZxid, deletedOrdinal, EventType.DELETED, into);
      hasWaited = isArmedAgain && !hasWaited;
      changedZxid = hasWaited ? changedZxid : 0;
      createdZxid = 0;
      deletedZxid = 0;
    }
  }

  /** The client has been let see the change, so its ACL is of no more use. */
  private void add(long zxid, int ordinal, EventType type, Collection<Change> into) {
    if (zxid > 0) {
      into.add(new Change(zxid, ordinal, type, watch.path(), Acls.OPEN));
    }
  }
}
