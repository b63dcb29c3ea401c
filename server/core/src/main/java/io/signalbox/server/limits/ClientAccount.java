package io.signalbox.server.limits;

import io.signalbox.runtime.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * What one connection holds of its loop's {@link BufferBudget}. It counts in whole grains, so the
 * ordinary connection, which holds less than one, costs the budget nothing.
 */
public final class ClientAccount {
  /** Each this long without progress makes a holding count once more, up to a hundred times. */
  private static final long STALL_NANOS = Duration.ofMillis(10).toNanos();

  private static final int MAX_STALLS = 100;

  private final BufferBudget budget;
  private final Runnable hangUp;

  /** What must be given back if the connection closes first. */
  private final List<Runnable> claims = new ArrayList<>(0);

  private long unfinishedBytes;
  private long incomingBytes;
  private long outgoingBytes;
  private long unsentBytes;
  private long sentBytes;

  /** Granted to replies that have not been queued yet. */
  private long reservedBytes;

  /** The part of what is outgoing that was granted. */
  private long coveredBytes;

  private long chargedHeldBytes;
  private long chargedGrantedBytes;
  private long progressNanos;
  private boolean isWaitingForClient;
  private boolean isClosed;

  /** The task must close the connection, and free at once all that it holds. */
  public ClientAccount(BufferBudget budget, Runnable hangUp) {
    this.budget = budget;
    this.hangUp = hangUp;
  }

  /**
   * Takes note of all that the connection holds now. That may get it closed, or another of its
   * loop.
   *
   * @param unfinished what it has read of a frame that has not ended
   * @param waiting the calls that it has read and not answered
   * @param queued frames and events that it has not given to its link
   * @param unsent what it has given to its link
   */
  public void hold(long unfinished, long waiting, long queued, long unsent) {
    chargeUnfinished(isClosed ? 0 : unfinished);
    long incoming = inGrains(unfinished + waiting);
    long outgoing = inGrains(queued + unsent);
    isWaitingForClient = unfinished > 0 || outgoing > 0;
    if (incoming == incomingBytes && outgoing == outgoingBytes && unsent == unsentBytes) {
      return;
    }
    if (incoming < incomingBytes || outgoing < outgoingBytes || !holdsAny()) {
      progressNanos = budget.nowNanos();
    }
    sentBytes += Math.max(0, unsentBytes - unsent);
    coveredBytes = Math.min(coveredBytes, outgoing);
    incomingBytes = incoming;
    outgoingBytes = outgoing;
    unsentBytes = unsent;
    charge();
  }

  /** Notes a reply that is queued, and that {@link #hold} will count from now on. */
  public void noteReply(long bytes) {
    long covered = Math.min(reservedBytes, bytes);
    reservedBytes -= covered;
    coveredBytes += covered;
  }

  /** Sets room aside for replies, until they have been sent. They must all be queued. */
  void reserve(long bytes) {
    reservedBytes += bytes;
    charge();
  }

  /** The task runs when the connection closes, which may be now, unless it is dropped first. */
  void addClaim(Runnable release) {
    if (isClosed) {
      release.run();
    } else {
      claims.add(release);
    }
  }

  /** Tells whether the task had yet to run. */
  boolean dropClaim(Runnable release) {
    return claims.remove(release);
  }

  boolean isClosed() {
    return isClosed;
  }

  public void close() {
    isClosed = true;
    chargeUnfinished(0);
    charge();
    while (!claims.isEmpty()) {
      claims.removeLast().run();
    }
  }

  boolean holdsAny() {
    return chargedHeldBytes + chargedGrantedBytes > 0;
  }

  /**
   * Of those who hold alike, one who has stopped sending a frame or reading is blamed first. To
   * wait for a slow store is no fault.
   */
  long blame(long nowNanos) {
    long stalls = isWaitingForClient ? (nowNanos - progressNanos) / STALL_NANOS : 0;
    return chargedHeldBytes * (1 + Math.min(MAX_STALLS, stalls));
  }

  /** Whether it is up to the client to free some granted room. */
  boolean hasGrantedReplyInLink() {
    return coveredBytes > 0 && unsentBytes > 0;
  }

  /** About how much its client has taken so far. */
  long sentBytes() {
    return sentBytes;
  }

  void evict() {
    hangUp.run();
    close();
  }

  private void chargeUnfinished(long bytes) {
    if (bytes != unfinishedBytes) {
      budget.noteUnfinished(bytes - unfinishedBytes);
      unfinishedBytes = bytes;
    }
  }

  private void charge() {
    long held = isClosed ? 0 : incomingBytes + Math.max(0, outgoingBytes - coveredBytes);
    long granted = isClosed ? 0 : reservedBytes + coveredBytes;
    long addedHeld = held - chargedHeldBytes;
    long addedGranted = granted - chargedGrantedBytes;
    chargedHeldBytes = held;
    chargedGrantedBytes = granted;
    if (addedHeld != 0 || addedGranted != 0) {
      budget.noteChange(this, addedHeld, addedGranted);
    }
  }

  private static long inGrains(long bytes) {
    return bytes - bytes % Link.GRAIN_BYTES;
  }
}
