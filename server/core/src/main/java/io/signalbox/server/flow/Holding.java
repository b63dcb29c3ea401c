package io.signalbox.server.flow;

import io.signalbox.runtime.Link;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The rest of an {@link Account}, from when it first holds a grain, waits, or asks for something
 * large.
 */
final class Holding {
  /** Each this long without progress makes a holding count once more, up to a hundred times. */
  private static final long STALL_NANOS = Duration.ofMillis(10).toNanos();

  private static final int MAX_STALLS = 100;

  /** A large write goes on without its client, and may then end without a word. */
  private static final Duration MAX_ORPHANED_TURN = Duration.ofSeconds(2);

  /** Leaves a loop 250 MB of huge frames a second, which is more than a store takes. */
  private static final long MIN_REST_NANOS_A_BYTE = 4;

  /** A slower decoding met a pause of the process. */
  private static final long MAX_REST_NANOS_A_BYTE = 200;

  private final Accounts accounts;
  private final Account account;

  /** What it waits for or has under way. Each may be null, or over. */
  @Nullable Turn ordinary;

  @Nullable Runnable giveUp;
  private @Nullable Runnable endBulkWrite;
  private @Nullable Turn decoding;
  private boolean hasTurnToDecode;

  /** When its next turn is due in each room. */
  private final long[] due = new long[AdaptiveWindow.COUNT];

  private long unfinishedBytes;
  private long callBytes;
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

  Holding(Accounts accounts, Account account) {
    this.accounts = accounts;
    this.account = account;
  }

  void hold(long unfinished, long waiting, long queued, long unsent) {
    accounts.noteUnfinished(unfinished - unfinishedBytes);
    unfinishedBytes = unfinished;
    accounts.noteCalls(inGrains(waiting) - callBytes);
    callBytes = inGrains(waiting);
    long incoming = inGrains(unfinished + waiting);
    long outgoing = inGrains(queued + unsent);
    if (incoming < incomingBytes || outgoing < outgoingBytes || !holdsAny()) {
      progressNanos = accounts.nowNanos();
    }
    sentBytes += Math.max(0, unsentBytes - unsent);
    coveredBytes = Math.min(coveredBytes, outgoing);
    incomingBytes = incoming;
    outgoingBytes = outgoing;
    unsentBytes = unsent;
    charge();
  }

  long dueIn(AdaptiveWindow room) {
    return due[room.number];
  }

  /** Tells when the turn is due, and puts off the next. */
  long takeTurn(AdaptiveWindow room, long bytes) {
    long now = room.dueAfter(due[room.number]);
    due[room.number] = now + bytes;
    return now;
  }

  /** Its last turn has been cut short by so much. */
  void refund(AdaptiveWindow room, long bytes) {
    due[room.number] -= bytes;
  }

  boolean tryReserve(long bytes) {
    boolean hasRoom = accounts.hasRoomForReply(bytes);
    if (hasRoom) {
      reservedBytes += bytes;
      account.hasReserved = true;
      charge();
    }
    return hasRoom;
  }

  void noteReply(long bytes) {
    long covered = Math.min(reservedBytes, bytes);
    reservedBytes -= covered;
    account.hasReserved = reservedBytes > 0;
    coveredBytes += covered;
  }

  /**
   * A megabyte of short paths takes tens of milliseconds to decode, and any number may end
   * together. So each is followed by as long a rest, in which the loop serves everybody else.
   */
  boolean takeTurnToDecode(int frameBytes) {
    if (hasTurnToDecode) {
      hasTurnToDecode = false;
      return true;
    }
    if (decoding == null) {
      decoding = accounts.scheduler.await(Lane.DECODING, "", 0, 0, it -> decode(it, frameBytes));
    }
    return false;
  }

  private void decode(Turn turn, int frameBytes) {
    long beganNanos = accounts.nowNanos();
    decoding = null;
    hasTurnToDecode = true;
    account.resume();
    hasTurnToDecode = false;
    long restNanos =
        Math.clamp(
            accounts.nowNanos() - beganNanos,
            MIN_REST_NANOS_A_BYTE * frameBytes,
            MAX_REST_NANOS_A_BYTE * frameBytes);
    accounts.loop.schedule(Duration.ofNanos(restNanos), turn::end);
  }

  void awaitBulkWrite(Lane lane, long bytes, Runnable start) {
    endBulkWrite =
        accounts.wholeServer.awaitFrom(
            accounts.loop,
            lane,
            bytes,
            () -> {
              if (!account.isAccountClosed()) {
                giveUp = () -> accounts.loop.schedule(MAX_ORPHANED_TURN, this::finishBulkWrite);
                start.run();
              }
            });
    giveUp = endBulkWrite;
  }

  void finishBulkWrite() {
    if (endBulkWrite != null) {
      endBulkWrite.run();
      endBulkWrite = null;
      giveUp = null;
    }
  }

  void close() {
    accounts.noteUnfinished(-unfinishedBytes);
    accounts.noteCalls(-callBytes);
    accounts.stopAwaiting(this);
    charge();
    if (ordinary != null && ordinary.isWanted()) {
      ordinary.end();
    }
    if (decoding != null) {
      decoding.end();
    }
    if (giveUp != null) {
      giveUp.run();
    }
  }

  void evict() {
    account.evict();
    account.closeAccount();
  }

  boolean holdsAny() {
    return chargedHeldBytes + chargedGrantedBytes > 0;
  }

  /**
   * Of those who hold alike, one who has stopped sending a frame or reading is blamed first. To
   * wait for a slow store is no fault.
   */
  long blame(long nowNanos) {
    boolean isWaitingForClient = unfinishedBytes > 0 || outgoingBytes > 0;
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

  private void charge() {
    boolean isClosed = account.isAccountClosed();
    long held = isClosed ? 0 : incomingBytes + Math.max(0, outgoingBytes - coveredBytes);
    long granted = isClosed ? 0 : reservedBytes + coveredBytes;
    long addedHeld = held - chargedHeldBytes;
    long addedGranted = granted - chargedGrantedBytes;
    chargedHeldBytes = held;
    chargedGrantedBytes = granted;
    if (addedHeld != 0 || addedGranted != 0) {
      accounts.noteChange(this, addedHeld, addedGranted);
    }
  }

  private static long inGrains(long bytes) {
    return bytes - bytes % Link.GRAIN_BYTES;
  }
}
