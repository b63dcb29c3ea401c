package io.signalbox.server.resume;

import io.micrometer.core.instrument.Counter;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.LogPosition;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.watch.LogReader;
import io.signalbox.server.watch.Retention;
import io.signalbox.server.watch.SessionWatches;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link Resume} that decides what to read of the logs, and how far events may leave
 * meanwhile. For a persistent watch that may take any time, so it is <i>paced</i> by the client's
 * link, and leaves new changes in the log until it gets there.
 */
final class Replay {
  private static final int MAX_WAITING_BYTES = 1 << 20;

  private final LogReader log;
  private final SessionWatches watches;
  private final Retention retention;
  private final Counter replayed;

  /** How far the log was trimmed when the subscriptions were restored. */
  private long trimmedZxid;

  /** How far it is known to be trimmed by now, and how far it is to be read. */
  private long compactedZxid;

  private long endZxid;

  /** The zxids of the first and last new change that was left in the log. The last is 0 if none. */
  private long firstLeft = Long.MAX_VALUE;

  private long lastLeft;

  /** The logs were read, and then found to lack nothing after this zxid. Else it is negative. */
  long wholeSinceZxid = -1;

  Replay(LogReader log, SessionWatches watches, Retention retention, Counter replayed) {
    this.log = log;
    this.watches = watches;
    this.retention = retention;
    this.replayed = replayed;
  }

  /** The subscriptions are owed what came after the client's zxid, through the version. */
  void begin(Effect.Redirect loaded, long lastZxidSeen, long receivedZxid, long version) {
    trimmedZxid = loaded.trimmedZxid();
    watches.replayAfter(trimmedZxid);
    if (watches.hasHadPersistent()) {
      log.checkSharedAfter(receivedZxid);
      log.addFolded(lastZxidSeen, trimmedZxid);
    }
    add(loaded.subscriptions(), lastZxidSeen, version, trimmedZxid);
  }

  /** For watches that were listed only after the session had stopped waiting for them. */
  void addLate(List<Watch> owed, long afterZxid, long throughZxid, long trimmed) {
    if (!owed.isEmpty() && afterZxid > 0 && afterZxid < trimmed) {
      log.addSaved(new LogPosition.EndOf(afterZxid));
      log.addFolded(afterZxid, trimmed);
    }
    add(owed, afterZxid, throughZxid, trimmed);
  }

  /** The watches are owed their changes between two zxids. */
  private void add(List<Watch> owed, long afterZxid, long throughZxid, long trimmed) {
    compactedZxid = Math.max(compactedZxid, trimmed);
    endZxid = Math.max(endZxid, throughZxid);
    retention.noteReplaysAfter(compactedZxid);
    if (!owed.isEmpty()) {
      // The client has had all before its own log begins, or that is folded.
      long afterPersistent = Math.max(afterZxid, trimmed);
      log.addLog(new LogPosition.EndOf(afterZxid), throughZxid, trimmed);
      log.addShared(
          owed,
          watch ->
              watches.find(watch) == null
                  ? Long.MAX_VALUE
                  : watch.isPersistent() ? afterPersistent : afterZxid,
          afterZxid,
          throughZxid);
    }
    watches.holdBackAfter(readThrough());
  }

  /** Null if every change has come. */
  private @Nullable LogPosition readThrough() {
    LogPosition beforeLeft = new LogPosition.EndOf(firstLeft - 1);
    return lastLeft > 0 && log.hasRead(beforeLeft) ? beforeLeft : log.readThrough();
  }

  boolean hasReadLogs() {
    return readThrough() == null;
  }

  boolean isOver() {
    return hasReadLogs() && !watches.isPaused();
  }

  /** Whether there is more to do, and what was read does not wait for the client's list. */
  boolean isDue() {
    return watches.isPaused()
        || (readThrough() instanceof LogPosition read && !watches.hasDueThrough(read));
  }

  boolean isPaced() {
    return (watches.isPaused() || !log.isFinished())
        && watches.hasHadPersistent()
        && !watches.hasUnlisted();
  }

  /**
   * Tells whether some new changes need not wait in the heap, since it will read them later.
   *
   * @param sharedBytes what they take of memory that is not the session's own
   */
  boolean leavesInLog(long firstZxid, long lastZxid, long sharedBytes) {
    if (!isPaced()
        || (lastLeft == 0 && watches.undeliveredBytes() + sharedBytes < MAX_WAITING_BYTES)) {
      return false;
    }
    firstLeft = Math.min(firstLeft, firstZxid);
    lastLeft = Math.max(lastLeft, lastZxid);
    watches.holdBackAfter(readThrough());
    return true;
  }

  /** Its next step, given that one is due. */
  Effect goOn() {
    if (watches.isPaused()) {
      return Effect.Action.FINISH_STEP;
    }
    return log.readThrough() instanceof LogPosition after
        ? new Effect.ReadLog(log, after)
        : new Effect.Reach(lastLeft);
  }

  void turnToThoseLeft(long version) {
    long afterZxid = firstLeft - 1;
    firstLeft = Long.MAX_VALUE;
    lastLeft = 0;
    addLate(watches.held().toList(), afterZxid, version, compactedZxid);
  }

  /** Takes a page of the logs, and tells whether this connection can go on. */
  boolean accept(LogPosition after, List<Change> changes) {
    for (Change change : changes) {
      if (change.zxid() <= endZxid) {
        replayed.increment();
        watches.add(change);
      }
    }
    long trimmed = log.overtakenThrough();
    if (trimmed > 0) {
      // The log has been compacted meanwhile, so the rest is among what was kept, or is lost.
      long readZxid = after instanceof LogPosition.EndOf ? after.zxid() : after.zxid() - 1;
      // Only a new connection finds out which one-shot watches the saved events have spent.
      boolean needsSavedEvents =
          watches.hasUnlisted() && !watches.held().allMatch(Watch::isPersistent);
      if (log.lostThrough() > readZxid || needsSavedEvents) {
        return false;
      }
      log.clear();
      addLate(watches.held().toList(), readZxid, endZxid, trimmed);
    }
    if (log.hasRead(new LogPosition.EndOf(endZxid))) {
      // What has been folded since it began is read when its turn comes.
      log.clear();
    }
    if (log.firstFoldedZxid() <= compactedZxid && trimmedZxid > 0) {
      watches.replayAfter(Math.min(trimmedZxid, log.firstFoldedZxid() - 1));
      retention.noteInherited(log.foldedBytes(), compactedZxid);
    }
    watches.holdBackAfter(readThrough());
    return true;
  }

  /** For the client's next connection, if this one must end. Several events may share the last. */
  long zxidToGoOnFrom() {
    long read = readThrough() instanceof LogPosition it ? it.zxid() : Long.MAX_VALUE;
    long zxid = Math.min(read, retention.lastEventZxid()) - 1;
    return Math.max(watches.knownZxid(), watches.hasUndeliveredThrough(zxid) ? 0 : zxid);
  }
}
