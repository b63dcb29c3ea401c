package io.signalbox.server.watch;

import io.signalbox.protocol.EventType;
import io.signalbox.server.schema.Acls;
import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.LogPosition;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@link SessionWatches} knows of one watch. */
final class LocalSubscription {
  enum State {
    /** The client does not hold it. */
    IDLE,
    /** The client holds it. */
    ARMED,
    /** Left from an earlier connection, and the client may yet say that it holds it. */
    UNLISTED,
    /** Named in a list that waits behind other calls. */
    FORESEEN
  }

  State state = State.IDLE;
  long armedAt;
  long firedAt;

  /** A client that has had a reply with this zxid knows that the watch has fired or is removed. */
  long goneAt;

  /** Its changes have been logged from this zxid on, if an earlier connection subscribed to it. */
  long loggedFrom = Long.MAX_VALUE;

  /** False if the store has no subscription, but only an event that the client may have missed. */
  boolean stored = true;

  /** A list that has not had its turn names it, and must find what has become of it since. */
  boolean isInWaitingList;

  /** A piece on this connection has named it. */
  boolean wasListed;

  boolean usedLately = true;
  boolean listening;

  /** An ACL has kept an event from it since it was armed or restored. The client still holds it. */
  boolean withheld;

  /** The last change that the client was told of, if the watch is a persistent one. */
  @Nullable LogPosition told;

  /** A one-shot watch's last event of each type, until the store has it as an unconfirmed one. */
  private List<Change> unsaved = List.of();

  /** Whether it is left from an earlier connection, and has been offered all since this zxid. */
  boolean isRestoredSince(long zxid) {
    return awaitsList() && armedAt == zxid && !withheld;
  }

  /** Whether, besides, it has had its subscription for all that time. */
  boolean isLoggedSince(long zxid) {
    return loggedFrom <= zxid && isRestoredSince(zxid);
  }

  boolean awaitsList() {
    return state != State.IDLE && state != State.ARMED;
  }

  /** Whether only a piece that has not been seen could name it. */
  boolean isUnnamed() {
    return state == State.UNLISTED && !isInWaitingList;
  }

  boolean isHeld() {
    return state != State.IDLE && state != State.UNLISTED;
  }

  boolean mayBeHeldAt(long answeredZxid) {
    return state != State.IDLE || withheld || goneAt > answeredZxid;
  }

  boolean isUnused() {
    return state == State.IDLE && !usedLately && !isInWaitingList && !withheld;
  }

  boolean isFiredBy(Change change) {
    return isHeld() && change.zxid() > armedAt && (told == null || change.compareTo(told) > 0);
  }

  /** It has fired or been removed. If the news is lost, the client comes back with the watch. */
  void noteGone(long zxid, long provenAt) {
    firedAt = zxid;
    goneAt = provenAt;
    usedLately = true;
  }

  /** Makes a restored persistent watch fire for what comes after the position. */
  void replayFrom(LogPosition position) {
    told = told == null ? null : position;
  }

  /** Makes it fire for nothing through the position, which its client is known to have had. */
  void skipThrough(LogPosition position) {
    told = told == null || told.compareTo(position) >= 0 ? told : position;
  }

  /** Whether a client that holds it may lack an event that this connection has passed over. */
  boolean mayLackEvents() {
    return withheld || (state == State.IDLE && goneAt == Long.MAX_VALUE);
  }

  List<Change> takeUnsaved() {
    List<Change> taken = unsaved;
    unsaved = List.of();
    return taken;
  }

  /** The client has been let see the change, so its ACL, which may be long, is of no more use. */
  void noteSent(Change change) {
    Change event =
        new Change(change.zxid(), change.ordinal(), change.type(), change.path(), Acls.OPEN);
    unsaved =
        Stream.concat(unsaved.stream().filter(it -> it.type() != event.type()), Stream.of(event))
            .toList();
  }

  /**
   * The client has set it again, on a node that exists, and so has almost surely had its event. If
   * not, the node will show that its data or children have changed, though not that it came and
   * went. So a herd costs the store nothing.
   */
  void noteArmedAgain() {
    if (!unsaved.isEmpty()) {
      unsaved =
          unsaved.stream()
              .filter(it -> it.type() == EventType.CREATED || it.type() == EventType.DELETED)
              .toList();
    }
  }
}
