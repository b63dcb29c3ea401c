package io.signalbox.server.watch;

import io.signalbox.server.limits.EventBudget;
import io.signalbox.server.schema.Acls;
import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.LongAcls;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.schema.Watch;

/** What {@link SubscriptionGc} must know of one connection's events and spent watches. */
final class Fired {
  /** An event's frame, but for its path. */
  private static final int EVENT_BYTES = 32;

  /** So many spent watches from earlier connections are worth a round of their own. */
  private static final int MANY_LEFT_OVER = 32;

  private final LastEvents lastEvents = new LastEvents();
  private final EventCopies copies;
  private long lastRestoredZxid;
  private long lastPersistentZxid;
  private long lastSentZxid;
  private long persistentBytes;
  private boolean hasReplayed;
  private boolean isListMissing;
  private int leftOver;
  private boolean hasPersistentLeftOver;

  Fired(EventBudget.Account roomForCopies) {
    this.copies = new EventCopies(roomForCopies);
  }

  /** The client has turned out not to hold this watch of an earlier connection. */
  void noteLeftOver(Watch watch) {
    leftOver++;
    hasPersistentLeftOver |= watch.isPersistent();
  }

  /** The client has been taken to have no list, which is a guess. */
  void noteListMissing() {
    isListMissing = true;
  }

  /**
   * Whether the left-over watches should go at once. The changes of a persistent one could be taken
   * for events that were never sent. But if its list is only late, it would miss some for good.
   */
  boolean hasMuchLeftOver() {
    return hasPersistentLeftOver ? !isListMissing : leftOver >= MANY_LEFT_OVER;
  }

  /** An earlier connection has saved this event. */
  void noteRestored(Change event) {
    lastRestoredZxid = event.zxid();
  }

  void notePersistent(Change change, boolean isSent, boolean isRestored) {
    lastPersistentZxid = Math.max(lastPersistentZxid, change.zxid());
    hasReplayed |= isRestored;
    if (isSent) {
      lastSentZxid = Math.max(lastSentZxid, change.zxid());
      persistentBytes += frameBytes(change);
      // The client has been let see it, so a long ACL is not worth its room.
      Change event =
          change.acl().length > LongAcls.MAX_INLINE_BYTES ? change.withAcl(Acls.OPEN) : change;
      lastEvents.add(event);
      copies.add(event);
    }
  }

  private static int frameBytes(Change event) {
    return EVENT_BYTES + Paths.sizeBytes(event.path());
  }

  LastEvents lastEvents() {
    return lastEvents;
  }

  EventCopies copies() {
    return copies;
  }

  long lastRestoredZxid() {
    return lastRestoredZxid;
  }

  long lastPersistentZxid() {
    return lastPersistentZxid;
  }

  /** The same, leaving out those that an ACL has hidden. */
  long lastSentZxid() {
    return lastSentZxid;
  }

  /** Of all the frames that persistent watches have been sent. */
  long persistentBytes() {
    return persistentBytes;
  }

  /** Whether a persistent watch of an earlier connection has fired. */
  boolean hasReplayed() {
    return hasReplayed;
  }
}
