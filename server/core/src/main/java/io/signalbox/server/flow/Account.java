package io.signalbox.server.flow;

import io.signalbox.protocol.Call;
import io.signalbox.runtime.Link;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection as flow control sees it: the bytes that it holds, and its batches' turns. The
 * usual connection holds next to nothing and never waits. It then changes only a few numbers here
 * and in its loop's {@link Scheduler}. All the rest is in a {@link Holding}.
 */
public abstract class Account {
  /**
   * A batch of so many calls is a pipeline's. A client is modest once it has had so many others in
   * a row.
   */
  private static final int MIN_PIPELINE_CALLS = 4;

  /** A batch that is cut short keeps so many calls, and thus its room. */
  public static final int FEW_CALLS = MIN_PIPELINE_CALLS;

  /** What a batch is charged besides its calls. Short ones may each bring a node of this size. */
  private static final int SHORT_WRITE_BYTES = 16 << 10;

  /** Against the heap, one that names few nodes is charged only this for each. */
  private static final int NODE_BYTES = 2 << 10;

  private static final int PIPELINE_WRITE_BYTES = 4 << 10;
  private static final int READ_BATCH_BYTES = 1024;
  private static final int READ_CALL_BYTES = 256;

  /** A single write is bulk work past the first of these, and changes lanes at the others. */
  private static final int MAX_ORDINARY_BYTES = 32 << 10;

  private static final int MAX_MEDIUM_BYTES = 256 << 10;
  private static final int MAX_LARGE_BYTES = 2 << 20;

  /** Twice the deepest pipeline that known applications keep. */
  private static final int MAX_DECODED_CALLS = 2048;

  /** Twice the pieces into which stock clients cut a list of watches, so those never wait. */
  private static final int MIN_HUGE_FRAME_BYTES = 256 << 10;

  private final Accounts accounts;
  private final Scheduler scheduler;
  private @Nullable Holding holding;

  /** Null unless some limit may apply. */
  protected @Nullable Throttle throttle;

  /** How many short batches it must yet have to count as modest. */
  private byte pipelining;

  /** What its ordinary write under way was charged, and when it began if that was noted. */
  private int writeBytes;

  private int heldBytes;
  private long writeBeganNanos;
  private boolean isWriteTimed;
  private boolean isWritePipelined;

  /** Whether its holding, which is cold, has room for replies that are not queued yet. */
  boolean hasReserved;

  private boolean holdsGrain;
  private boolean isClosed;

  protected Account(Accounts accounts) {
    this.accounts = accounts;
    this.scheduler = accounts.scheduler;
  }

  /** Must close the connection, and free at once all that it holds. */
  protected abstract void evict();

  /** When a batch that waits should end, if its client is to hear something before it gives up. */
  public abstract long deadlineNanos();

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

  /** Whether a connection whose waiting calls take so much has no room for another. */
  public final boolean isCrowdedOut(long waitingBytes) {
    return accounts.crowdsOut(waitingBytes);
  }

  /** Whether the loop could hold as much again as it does. */
  public final boolean hasMemoryToSpare() {
    return accounts.isHalfEmpty();
  }

  /** What a batch of several writes may weigh now. */
  public final int maxBatchBytes() {
    return scheduler.writePipelines.maxBatchBytes();
  }

  /** How many reads may be served together now. */
  public final int maxBatchReads() {
    return scheduler.readPipelines.maxBatchBytes() / READ_CALL_BYTES;
  }

  /**
   * Tells whether a batch of writes has begun its turn. If not, it must {@link #awaitWrite}. A
   * connection has one such turn at a time, until {@link #finishWrite} or until it closes.
   */
  public final boolean tryWrite(int calls, int nodes, int weightBytes) {
    isWritePipelined = calls >= MIN_PIPELINE_CALLS || weightBytes > MAX_ORDINARY_BYTES;
    noteBatch(isWritePipelined);
    int bytes = chargeFor(weightBytes);
    if (isBulk(calls, weightBytes) || !tryEnter(writeRoom(isWritePipelined), bytes)) {
      return false;
    }
    noteWriting(nodes, weightBytes);
    return true;
  }

  /**
   * Starts the batch in its turn, unless the connection has closed by then.
   *
   * @param start is told how many of the calls may go
   */
  public final void awaitWrite(int calls, int nodes, int weightBytes, IntConsumer start) {
    if (isBulk(calls, weightBytes)) {
      Lane larger = weightBytes <= MAX_LARGE_BYTES ? Lane.LARGE_WRITES : Lane.HUGE_WRITES;
      Lane lane = weightBytes <= MAX_MEDIUM_BYTES ? Lane.MEDIUM_WRITES : larger;
      holding().awaitBulkWrite(lane, weightBytes, () -> start.accept(calls));
    } else {
      int fewBytes = (int) ((long) weightBytes * Math.min(calls, FEW_CALLS) / calls);
      await(
          writeRoom(isWritePipelined),
          chargeFor(weightBytes),
          chargeFor(fewBytes),
          isCut -> {
            noteWriting(nodes, isCut ? fewBytes : weightBytes);
            start.accept(isCut ? FEW_CALLS : calls);
          });
    }
  }

  /** About how long its batch of writes will take once it has begun. */
  public final long expectedWriteNanos() {
    return writeRoom(isWritePipelined).recentNanos();
  }

  /** Whether it awaits a turn of its own loop, which a long write does not. */
  public final boolean mayGiveUpWrite() {
    return holding().ordinary instanceof Turn turn && turn.isWanted();
  }

  /** Gives up the turn that it {@linkplain #awaitWrite awaits}, and tells whether it could. */
  public final boolean giveUpWrite() {
    if (!(holding().ordinary instanceof Turn turn && turn.isWanted())) {
      return false;
    }
    holding().refund(writeRoom(isWritePipelined), turn.bytes());
    turn.end();
    return true;
  }

  public final void finishWrite() {
    if (writeBytes > 0) {
      AdaptiveWindow room = writeRoom(isWritePipelined);
      if (isWriteTimed) {
        long nowNanos = accounts.nowNanos();
        room.noteTime(writeBeganNanos, nowNanos);
        if (!isWritePipelined) {
          scheduler.noteShortWrite(nowNanos - writeBeganNanos);
        }
      }
      room.heldBytes -= heldBytes;
      room.leave(1, writeBytes);
      writeBytes = 0;
    } else if (holding != null && !isClosed) {
      holding.finishBulkWrite();
    }
  }

  /** As {@link #tryWrite}, but the turn lasts until {@link #finishRead}, even if it closes. */
  public final boolean tryRead(int calls) {
    noteBatch(calls >= MIN_PIPELINE_CALLS);
    return tryEnter(readRoom(calls), readBytes(calls));
  }

  public final void awaitRead(int calls, IntConsumer start) {
    await(
        readRoom(calls),
        readBytes(calls),
        readBytes(Math.min(calls, FEW_CALLS)),
        isCut -> start.accept(isCut ? FEW_CALLS : calls));
  }

  /** The time of a read that has failed is that of an outage, which less room would not shorten. */
  public final void finishRead(int calls, boolean hasFailed, long beganNanos, long nowNanos) {
    if (!hasFailed) {
      readRoom(calls).noteTime(beganNanos, nowNanos);
    }
    readRoom(calls).leave(1, readBytes(calls));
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
    if (hasReserved) {
      holding().noteReply(bytes);
    }
  }

  /** Settles with the limits for the oldest call. */
  public final void noteAnswered(Call call, int replyBytes) {
    if (throttle != null) {
      throttle.noteAnswered(call, replyBytes);
    }
  }

  /** Gives the task to run if the connection closes, in place of the last one. */
  public final void whenClosed(@Nullable Runnable giveUp) {
    holding().giveUp = giveUp;
  }

  /** Closes the connection, because memory that it shares with others has run out. */
  public final void overrun() {
    accounts.evict(holding());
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

  private int chargeFor(int weightBytes) {
    return (isWritePipelined ? PIPELINE_WRITE_BYTES : SHORT_WRITE_BYTES) + weightBytes;
  }

  private static int readBytes(int calls) {
    return READ_BATCH_BYTES + READ_CALL_BYTES * calls;
  }

  private AdaptiveWindow writeRoom(boolean isPipelined) {
    return isPipelined ? scheduler.writePipelines : scheduler.writes;
  }

  private AdaptiveWindow readRoom(int calls) {
    return calls < MIN_PIPELINE_CALLS ? scheduler.reads : scheduler.readPipelines;
  }

  private void noteBatch(boolean isPipelined) {
    if (isPipelined) {
      pipelining = MIN_PIPELINE_CALLS;
    } else if (pipelining > 0) {
      pipelining--;
    } else {
      scheduler.readPipelines.noteModest();
      scheduler.writePipelines.noteModest();
    }
  }

  private boolean tryEnter(AdaptiveWindow room, long bytes) {
    if (!room.isOpen()) {
      if (pipelining > 0 || !room.admitsAhead(holding().dueIn(room))) {
        return false;
      }
      var _ = holding().takeTurn(room, bytes);
    }
    room.enter(bytes);
    return true;
  }

  private interface Start {
    void run(boolean isCut);
  }

  private void await(AdaptiveWindow room, long bytes, long fewBytes, Start start) {
    Consumer<Turn> begin =
        it -> {
          if (isClosed) {
            it.end();
          } else {
            holding().refund(room, bytes - it.bytes());
            start.run(it.bytes() < bytes);
          }
        };
    Turn turn = new Turn(room, null, bytes, begin);
    room.await(
        turn, holding().takeTurn(room, bytes), deadlineNanos() - room.recentNanos(), fewBytes);
    holding().ordinary = turn;
  }

  private void noteWriting(int nodes, int weightBytes) {
    writeBytes = chargeFor(weightBytes);
    heldBytes =
        isWritePipelined
            ? 0
            : NODE_BYTES * Math.clamp(nodes, 1, SHORT_WRITE_BYTES / NODE_BYTES) + weightBytes;
    scheduler.writes.heldBytes += heldBytes;
    isWriteTimed = isWritePipelined || scheduler.timesShortWrite();
    writeBeganNanos = isWriteTimed ? accounts.nowNanos() : 0;
  }

  private Holding holding() {
    if (holding == null) {
      holding = new Holding(accounts, this);
    }
    return holding;
  }
}
