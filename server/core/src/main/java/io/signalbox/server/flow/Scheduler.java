package io.signalbox.server.flow;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Loop;
import io.signalbox.server.flow.AdaptiveWindow.Sizes;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each piece of one loop's work may begin, as the {@linkplain io.signalbox.server.flow
 * package} describes. A session asks through its {@link Account}, and all other work asks here.
 */
public final class Scheduler {
  /** Leaves each of the most pieces that a lane allows some bytes to be charged. */
  private static final long MIN_BUDGET_BYTES = 1 << 20;

  /**
   * One short write in so many is timed, and the usual time is an average over about so many of
   * those.
   */
  private static final int SAMPLING = 64;

  /** The lanes' budget is at most this part of the loop's part of the heap. */
  private static final int BUDGET_DIVISOR = 8;

  /**
   * Each batch in an ordinary room may read 170 kB, so a full room may hold half of this. A loop
   * with less of the heap has rooms that are smaller in proportion.
   */
  private static final long HEAP_BYTES_FOR_FULL_ROOMS = 512 << 20;

  /** With more of the heap, pipelines may have so many times their room over a slow store. */
  private static final int MAX_FULL_ROOMS = 4;

  /** That leaves room for some thirty writes. */
  private static final long LEAST_HEAP_BYTES = 32 << 20;

  /** Over dear reads, rooms begin at this part of their size, and may shrink to that. */
  private static final int DEAR_DIVISOR = 32;

  /** There a lane has a piece under way for so many queries of a {@link ReadWindow}. */
  private static final int QUERIES_A_PIECE = 4;

  private static final int LEAST_PIECES = 16;

  /** Beside so many, {@link Lane#RESTORING} keeps only this part of its share. */
  private static final int MANY_RESUMPTIONS = 8;

  private static final int YIELDING_DIVISOR = 16;

  private record Client(Lane lane, String name) {}

  private final Loop loop;
  private final CommitTime commitTime;
  private final long budgetBytes;
  private final AdmissionWindow deadline;
  private final boolean hasDearReads;
  private final ReadWindow ordinaryQueries;
  private final ReadWindow urgentQueries;
  final AdaptiveWindow reads;
  final AdaptiveWindow writes;
  final AdaptiveWindow readPipelines;
  final AdaptiveWindow writePipelines;

  /** Its lanes' shares bound it. A large write waits in one while it holds its turn in another. */
  private final AdmissionWindow bulk;

  /** What a short write takes while no pipeline waits. */
  private long usualNanos = AdaptiveWindow.MIN_CAREFUL_NANOS / 2;

  private int shortWrites;

  /** How many resumptions have their turn. */
  private int resumptions;

  /** Of those that have work here, which the connections and the expirer bound. */
  private final Map<Client, Share> shares = new HashMap<>();

  private final AtomicLong timesHeldBack = new AtomicLong();

  /** For a loop that is not short of heap. */
  public Scheduler(Loop loop, InstantSource wallClock, CommitTime commitTime, long budgetBytes) {
    this(loop, wallClock, commitTime, budgetBytes, Long.MAX_VALUE);
  }

  /** For a loop whose part of the heap has so many bytes. */
  public Scheduler(
      Loop loop, InstantSource wallClock, CommitTime commitTime, long budgetBytes, long heapBytes) {
    this(loop, wallClock, commitTime, budgetBytes, heapBytes, false);
  }

  /** For a store that may {@linkplain io.signalbox.contract.Store#hasDearReads have dear reads}. */
  public Scheduler(
      Loop loop,
      InstantSource wallClock,
      CommitTime commitTime,
      long budgetBytes,
      long heapBytes,
      boolean hasDearReads) {
    this.loop = loop;
    this.hasDearReads = hasDearReads;
    this.ordinaryQueries = new ReadWindow(ReadWindow.ORDINARY_WAIT, wallClock, loop.nowNanos());
    this.urgentQueries = new ReadWindow(ReadWindow.URGENT_WAIT, wallClock, loop.nowNanos());
    this.commitTime = commitTime;
    this.budgetBytes =
        Math.max(MIN_BUDGET_BYTES, Math.min(budgetBytes, heapBytes / BUDGET_DIVISOR));
    // No one client can fill it.
    this.deadline = new AdmissionWindow(loop, this.budgetBytes * 9 / 8);
    // A megabyte, unless the heap is small.
    long unit =
        (Math.clamp(heapBytes, LEAST_HEAP_BYTES, HEAP_BYTES_FOR_FULL_ROOMS) << 20)
            / HEAP_BYTES_FOR_FULL_ROOMS;
    long first = hasDearReads ? Math.min(unit, (1 << 20) / DEAR_DIVISOR) : unit;
    this.reads =
        new AdaptiveWindow(
            loop, wallClock, 0, new Sizes(2 * first, 2 * unit, 2 * unit), null, () -> usualNanos);
    this.writes =
        new AdaptiveWindow(
            loop, wallClock, 1, new Sizes(8 * first, 8 * unit, 64 * unit), null, () -> usualNanos);
    // A read is one of a write's two trips.
    this.readPipelines =
        new AdaptiveWindow(
            loop, wallClock, 2, new Sizes(first, unit, unit), reads, () -> usualNanos / 2);
    long heaps = Math.clamp(heapBytes / HEAP_BYTES_FOR_FULL_ROOMS, 1, MAX_FULL_ROOMS);
    var pipelines = new Sizes(first, 4 * unit, 4 * unit * heaps);
    this.writePipelines =
        new AdaptiveWindow(loop, wallClock, 3, pipelines, writes, () -> usualNanos);
    this.bulk = new AdmissionWindow(loop, Long.MAX_VALUE);
  }

  /**
   * Starts some work once there is room, and never inside this call. It must end its turn.
   *
   * @param client takes turns with the lane's others. It is a host, or empty
   * @param rank of one client's work that waits, the lowest goes first
   */
  public Turn await(Lane lane, String client, long rank, long bytes, Consumer<Turn> start) {
    Share share = shareOf(lane, client);
    Turn turn = new Turn(share.room, share, bytes, start);
    turn.order = rank;
    share.waiting.add(turn);
    share.admit();
    if (lane.isForLargeRequests() && !share.waiting.isEmpty()) {
      noteHeldBack();
    }
    return turn;
  }

  /**
   * As {@link #await}, for work that another loop does. Only that loop may call this.
   *
   * @return a task that ends the turn, or gives up waiting. The work may start all the same
   */
  public Runnable awaitFrom(Loop worker, Lane lane, long bytes, Runnable start) {
    var visit =
        new Runnable() {
          private @Nullable Turn turn;

          @Override
          public void run() {
            loop.execute(() -> requireNonNull(turn).end());
          }
        };
    loop.execute(() -> visit.turn = await(lane, "", 0, bytes, _ -> worker.execute(start)));
    return visit;
  }

  /**
   * Begins at once a turn of up to so many bytes, and perhaps of none, for work that can be cut
   * short. A loan takes half of what is left, so those who keep borrowing come to have equal
   * shares. Its rows travel ahead of everybody's, so less is lent as writes get slow.
   */
  public Turn borrow(long maxBytes) {
    Share loans = shareOf(Lane.LOANS, "");
    long spareBytes = writePipelines.inProportion(loans.shareBytes) - loans.takenBytes;
    Turn loan = new Turn(bulk, loans, Math.clamp(spareBytes / 2, 0, maxBytes), _ -> {});
    // One or two clients must not be able to hide that a server is starved.
    if (loans.takenTurns > 2) {
      noteHeldBack();
    }
    loans.take(loan);
    bulk.enter(loan.bytes());
    loan.begin();
    return loan;
  }

  /** It matters only over dear reads. Handshakes and cleanups are urgent. */
  public ReadWindow queries(boolean areUrgent) {
    return areUrgent ? urgentQueries : ordinaryQueries;
  }

  /** If so, new work should not take a version with it, which would age while it waits. */
  public boolean hasWaitingQueries() {
    return ordinaryQueries.hasWaiting() || urgentQueries.hasWaiting();
  }

  /** What the lanes take their shares of. */
  public long budgetBytes() {
    return budgetBytes;
  }

  /** Whether so little is under way that extra commits may be spent on lowering latency. */
  public boolean isSlack() {
    return writes.isSlack() && !hasBacklog();
  }

  /** Whether ordinary writes wait for room, or would over a quick store. */
  public boolean hasBacklog() {
    return writes.hasWaiting() || writes.isPastFirstSize() || writePipelines.hasWaiting();
  }

  /**
   * How often clients have asked for more memory, or more large requests, than there is room for.
   * Any loop may ask.
   */
  public long timesHeldBack() {
    return timesHeldBack.get();
  }

  public void noteHeldBack() {
    timesHeldBack.incrementAndGet();
  }

  boolean timesShortWrite() {
    return ++shortWrites % SAMPLING == 0 || writes.isTiming();
  }

  void noteShortWrite(long tookNanos) {
    if (!hasBacklog() && !readPipelines.hasWaiting()) {
      usualNanos +=
          (Math.min(tookNanos, Math.max(AdaptiveWindow.MIN_CAREFUL_NANOS, 2 * usualNanos))
                  - usualNanos)
              / SAMPLING;
    }
  }

  Loop loop() {
    return loop;
  }

  private Share shareOf(Lane lane, String client) {
    return shares.computeIfAbsent(new Client(lane, client), Share::new);
  }

  /** One client's work in a lane. What is past its share waits here, and so delays nobody else. */
  final class Share {
    private final Client client;
    private final AdmissionWindow room;
    private final long shareBytes;
    private final Queue<Turn> waiting = new PriorityQueue<>(1, Turn.ORDER);
    private long takenBytes;
    private int takenTurns;
    private long due;

    private Share(Client client) {
      this.client = client;
      this.room = client.lane.hasDeadline() ? deadline : bulk;
      this.shareBytes = client.lane.shareBytes(budgetBytes);
    }

    long chargeFor(long bytes) {
      return Math.clamp(bytes, shareBytes / client.lane.room(commitTime), shareBytes);
    }

    void giveBack(int turns, long bytes) {
      takenTurns -= turns;
      resumptions -= client.lane == Lane.RESUMPTION ? turns : 0;
      takenBytes -= bytes;
      admit();
    }

    private void take(Turn turn) {
      takenTurns++;
      resumptions += client.lane == Lane.RESUMPTION ? 1 : 0;
      takenBytes += turn.bytes();
      turn.noteInShare();
    }

    /** A piece may follow its first few queries with a hundred, which its version must outlast. */
    private boolean hasQueriesForAnother() {
      int queries = Math.max(ordinaryQueries.size(), urgentQueries.size());
      if (!hasDearReads || takenTurns < Math.max(LEAST_PIECES, queries / QUERIES_A_PIECE)) {
        return true;
      }
      ordinaryQueries.noteHeldBack();
      urgentQueries.noteHeldBack();
      return false;
    }

    /**
     * A session that has been welcomed is alive, so its watches can wait for those that have not.
     */
    private boolean yieldsToHandshakes() {
      return client.lane == Lane.RESTORING
          && resumptions >= MANY_RESUMPTIONS
          && takenBytes >= shareBytes / YIELDING_DIVISOR;
    }

    /** A turn waits for half of the share at most, or it would wait for all that is under way. */
    private void admit() {
      while (waiting.peek() instanceof Turn turn
          && (!turn.isWanted()
              || (takenBytes + Math.min(turn.bytes(), shareBytes / 2) <= shareBytes
                  && !yieldsToHandshakes()
                  && hasQueriesForAnother()))) {
        if (waiting.remove().isWanted()) {
          take(turn);
          room.await(turn, room.dueAfter(due));
          due = turn.order + turn.bytes();
        }
      }
      if (takenTurns == 0) {
        shares.remove(client);
      }
    }
  }
}
