package io.signalbox.server.flow;

import io.signalbox.runtime.Link;
import org.jspecify.annotations.Nullable;

/**
 * One connection as flow control sees it: the bytes that it holds, and its batches' turns. The
 * usual connection holds next to nothing and never waits. It then changes only a few numbers here
 * and in its loop's {@link Scheduler}. All the rest is in a {@link Holding}.
 */
public abstract class Account {
  /** What a batch is charged besides its calls: its receipt, and its part in a commit or a trip. */
  private static final int WRITE_BATCH_BYTES = 16 << 10;

  private static final int READ_BATCH_BYTES = 4 << 10;
  private static final int READ_CALL_BYTES = 2 << 10;

  /** The turns of a client with calls piled up count so much more than those of one without. */
  private static final int BACKLOG_FACTOR = 8;

  /** A single write is bulk work past the first of these, and changes lanes at the others. */
  private static final int MAX_ORDINARY_BYTES = 32 << 10;

  private static final int MAX_MEDIUM_BYTES = 256 << 10;
  private static final int MAX_LARGE_BYTES = 2 << 20;

  /** Twice the deepest pipeline that known applications keep. */
  private static final int MAX_DECODED_CALLS = 2048;

  /** Twice the pieces into which stock clients cut a list of watches, so those never wait. */
  private static final int MIN_HUGE_FRAME_BYTES = 256 << 10;

  private final Accounts accounts;
  private @Nullable Holding holding;

  /** When its next turn is due in each room. */
  private long readsDue;

  private long writesDue;

  /** What its ordinary write under way was charged, and when it began if that was noted. */
  private int writeBytes;

  private long writeBeganNanos;
  private boolean isWriteTimed;
  private boolean holdsGrain;
  private boolean isClosed;

  protected Account(Accounts accounts) {
    this.accounts = accounts;
  }

  /** Must close the connection, and free at once all that it holds. */
  protected abstract void evict();

  /** The frame that {@linkplain #mayDecode was put off} may be decoded inside this call. */
  protected abstract void resume();

  /**
   * Takes note of all that the connection holds now. That may get it closed, or another of its
   * loop.
   *
   * @param unfinished what it has read of a frame that has not ended
   * @param waiting the calls that it has read and not answered
   * @param queued frames and events that it has not given to its link
   * @param unsent what it has given to its link
   */
  public final void hold(long unfinished, long waiting, long queued, long unsent) {
    boolean heldGrain = holdsGrain;
    holdsGrain = unfinished + waiting + queued + unsent >= Link.GRAIN_BYTES;
    if ((holdsGrain || heldGrain) && !isClosed) {
      holding().hold(unfinished, waiting, queued, unsent);
    }
  }

  /**
   * Whether a frame may be decoded, behind calls of the given weight. Only what the next batches
   * can take is worth decoding: a frame that waits is much smaller, and no work for the collector.
   */
  public final boolean mayDecode(int frameBytes, int decodedCalls, long decodedBytes) {
    return (decodedCalls == 0
            || (decodedCalls < MAX_DECODED_CALLS && decodedBytes < accounts.maxDecodedBytes()))
        && (frameBytes < MIN_HUGE_FRAME_BYTES || holding().takeTurnToDecode(frameBytes));
  }

  /** What a batch of several writes may weigh now. */
  public final int maxBatchBytes() {
    return accounts.writes.maxBatchBytes();
  }

  /** How many reads may be served together now. */
  public final int maxBatchReads() {
    return accounts.reads.maxBatchBytes() / READ_CALL_BYTES;
  }

  /**
   * Tells whether a batch of writes has begun its turn. If not, it must {@link #awaitWrite}. A
   * connection has one such turn at a time, until {@link #finishWrite} or until it closes.
   */
  public final boolean tryWrite(int calls, int weightBytes) {
    int bytes = WRITE_BATCH_BYTES + weightBytes;
    if (isBulk(calls, weightBytes) || !tryEnter(accounts.writes, bytes)) {
      return false;
    }
    noteWriting(bytes);
    return true;
  }

  /** Starts the batch in its turn, unless the connection has closed by then. */
  public final void awaitWrite(int calls, int weightBytes, Runnable start) {
    if (isBulk(calls, weightBytes)) {
      Lane larger = weightBytes <= MAX_LARGE_BYTES ? Lane.LARGE_WRITES : Lane.HUGE_WRITES;
      Lane lane = weightBytes <= MAX_MEDIUM_BYTES ? Lane.MEDIUM_WRITES : larger;
      holding().awaitBulkWrite(lane, weightBytes, start);
    } else {
      int bytes = WRITE_BATCH_BYTES + weightBytes;
      await(
          accounts.writes,
          bytes,
          () -> {
            noteWriting(bytes);
            start.run();
          });
    }
  }

  public final void finishWrite() {
    if (writeBytes > 0) {
      if (isWriteTimed) {
        accounts.writes.noteTime(writeBytes, accounts.nowNanos() - writeBeganNanos);
      }
      accounts.writes.leave(1, writeBytes);
      writeBytes = 0;
    } else if (holding != null && !isClosed) {
      holding.finishBulkWrite();
    }
  }

  /** As {@link #tryWrite}, but the turn lasts until {@link Scheduler#finishReads}. */
  public final boolean tryRead(int calls) {
    return tryEnter(accounts.reads, readBytes(1, calls));
  }

  public final void awaitRead(int calls, Runnable start) {
    await(accounts.reads, readBytes(1, calls), start);
  }

  static long readBytes(int batches, int calls) {
    return (long) READ_BATCH_BYTES * batches + (long) READ_CALL_BYTES * calls;
  }

  /** Tells whether replies of this size may be queued now. Then they all must be. */
  public final boolean tryReply(long bytes) {
    return bytes < MAX_ORDINARY_BYTES || holding().tryReserve(bytes);
  }

  /** Runs the task, perhaps inside this call, once {@link #tryReply} has said yes. */
  public final void awaitReply(long bytes, Runnable queue) {
    if (tryReply(bytes)) {
      queue.run();
    } else {
      accounts.awaitRoomForReply(holding(), bytes, queue);
    }
  }

  /** Notes a reply that is queued, and that {@link #hold} will count from now on. */
  public final void noteReply(long bytes) {
    if (holding != null) {
      holding.noteReply(bytes);
    }
  }

  /** Gives the task to run if the connection closes, in place of the last one. */
  public final void whenClosed(@Nullable Runnable giveUp) {
    holding().giveUp = giveUp;
  }

  public final boolean isAccountClosed() {
    return isClosed;
  }

  /** Gives back all that it holds. What it has waiting is never started. */
  public final void closeAccount() {
    if (!isClosed) {
      isClosed = true;
      isWriteTimed = false;
      finishWrite();
      if (holding != null) {
        holding.close();
      }
    }
  }

  private static boolean isBulk(int calls, int weightBytes) {
    return calls == 1 && weightBytes > MAX_ORDINARY_BYTES;
  }

  /** Every batch of a client passes here, so a limit on a tenant's rate would say no here. */
  private boolean tryEnter(OrdinaryRoom room, long bytes) {
    if (!room.isOpen()) {
      if (holdsGrain || !room.admitsAhead(dueIn(room))) {
        return false;
      }
      var _ = takeTurn(room, bytes);
    }
    room.enter(bytes);
    return true;
  }

  private void await(Room room, long bytes, Runnable start) {
    Turn turn = new Turn(room, null, bytes, it -> (isClosed ? (Runnable) it::end : start).run());
    room.await(turn, takeTurn(room, bytes));
    if (holdsGrain) {
      // The room must not keep alive what no account counts.
      holding().ordinary = turn;
    }
  }

  private long dueIn(Room room) {
    return room == accounts.reads ? readsDue : writesDue;
  }

  /** Tells when the turn is due, and puts off the next. */
  private long takeTurn(Room room, long bytes) {
    long due = room.dueAfter(dueIn(room));
    long next = due + (holdsGrain ? BACKLOG_FACTOR : 1) * bytes;
    if (room == accounts.reads) {
      readsDue = next;
    } else {
      writesDue = next;
    }
    return due;
  }

  private void noteWriting(int bytes) {
    writeBytes = bytes;
    isWriteTimed = accounts.writes.isTiming();
    writeBeganNanos = isWriteTimed ? accounts.nowNanos() : 0;
  }

  private Holding holding() {
    if (holding == null) {
      holding = new Holding(accounts, this);
    }
    return holding;
  }
}
