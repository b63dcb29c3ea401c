package io.signalbox.server.watch;

import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.server.flow.Accounts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where those of one loop's sessions that have more than a few events waiting take turns, for a
 * <i>slice</i> of them each. Together they get about as much of the loop as all its other work, and
 * its sockets and timers come between their turns. Sizes are the changes' weights.
 *
 * <p>If some of a crowd cannot take their turns, since their pings are late, the events are
 * swamping their machines or the network. That would soon cost them their sessions, so the line
 * then rests for most of the time.
 *
 * <p>Those who have only just fallen behind have a queue of their own, which never rests. So a
 * session that needs a slice or two does not wait for thousands that need minutes.
 */
final class BacklogLine {
  /** What a session may be told without a turn, and the least slice: some sixty events. */
  static final int FEW_BYTES = 8 << 10;

  /** No other session shares such a change, or the watches that it has worked out. */
  private static final int REPLAYED_CHANGE_BYTES = 256;

  /** More than a few, or a page would go without a turn, whatever its link holds. */
  private static final int LEAST_REPLAYED_CHANGES = 128;

  /** Well under what a link takes before it ceases to be writable. */
  private static final int MAX_SLICE_BYTES = 96 << 10;

  /** Slices shrink so that all have had one after so much, which takes a quarter of a second. */
  private static final long MAX_ROUND_BYTES = 128 << 20;

  /** About what it takes to tell a byte. */
  private static final long NANOS_A_BYTE = 2;

  /** So a task takes from 1 to 16 ms. */
  private static final long MIN_TASK_BYTES = 512 << 10;

  private static final long MAX_TASK_BYTES = 8 << 20;

  /** A session has only just fallen behind until its slices come to so much. */
  private static final long NEWCOMERS_BYTES = 256 << 10;

  /** Fewer swamp nothing that they share. */
  private static final int MIN_CROWD = 64;

  /** A crowd is swamped if over this part of it is stalled, and for a while afterwards. */
  private static final int SWAMPED_DIVISOR = 128;

  private static final long SWAMPED_NANOS = Duration.ofSeconds(30).toNanos();

  /** The line then rests for so many times as long as it has worked. */
  private static final int RESTS_A_TASK = 4;

  private final Loop loop;
  private final long roundBytes;
  private final Turns newcomers = new Turns(false);
  private final Turns others = new Turns(true);

  /** Those that are reading what their persistent watches have missed. */
  private final Set<WatchClient> replaying = new HashSet<>();

  private int places;
  private int stalled;
  private long swampedUntilNanos;

  BacklogLine(Loop loop, Accounts accounts) {
    this.loop = loop;
    this.swampedUntilNanos = loop.nowNanos();
    // Each slow client's link holds up to two shares of this.
    this.roundBytes = Math.min(MAX_ROUND_BYTES, accounts.limitBytes() / 8);
  }

  /** What each of those who are behind may have on its way. */
  long shareBytes() {
    return Math.max(FEW_BYTES, roundBytes / Math.max(1, Math.max(places, replaying.size())));
  }

  /** It counts as behind between its pages too, and may have so many changes in each. */
  long joinReplays(WatchClient client) {
    replaying.add(client);
    return Math.max(LEAST_REPLAYED_CHANGES, shareBytes() / REPLAYED_CHANGE_BYTES);
  }

  void leaveReplays(WatchClient client) {
    replaying.remove(client);
  }

  private final class Turns {
    private final boolean mayRest;
    private final Queue<Place> waiting = new ArrayDeque<>();
    private final Runnable giveTurns = this::giveTurns;
    private boolean isScheduled;
    private long yieldedNanos;

    Turns(boolean mayRest) {
      this.mayRest = mayRest;
    }

    void add(Place place) {
      waiting.add(place);
      if (!isScheduled) {
        schedule(0);
      }
    }

    private void schedule(long restNanos) {
      isScheduled = true;
      yieldedNanos = loop.nowNanos() + restNanos;
      if (restNanos > 0) {
        loop.schedule(Duration.ofNanos(restNanos), giveTurns);
      } else {
        loop.executeNextTurn(giveTurns);
      }
    }

    private void giveTurns() {
      long othersBytes = (loop.nowNanos() - yieldedNanos) / NANOS_A_BYTE;
      long maxBytes = Math.clamp(othersBytes, MIN_TASK_BYTES, MAX_TASK_BYTES);
      long bytes = 0;
      while (bytes < maxBytes && waiting.poll() instanceof Place place) {
        int share = (int) Math.min(shareBytes(), Link.MAX_UNSENT_BYTES);
        bytes += Math.min(share, MAX_SLICE_BYTES);
        place.takeTurn(share);
      }
      isScheduled = false;
      long restNanos = mayRest && isSwamped() ? RESTS_A_TASK * bytes * NANOS_A_BYTE : 0;
      if (!waiting.isEmpty() || restNanos > 0) {
        schedule(restNanos);
      }
    }
  }

  private boolean isSwamped() {
    long nowNanos = loop.nowNanos();
    if (stalled > Math.ceilDiv(places, SWAMPED_DIVISOR)) {
      swampedUntilNanos = nowNanos + SWAMPED_NANOS;
    }
    return places >= MIN_CROWD && swampedUntilNanos - nowNanos > 0;
  }

  /** A session's, from when it falls behind until it has caught up. */
  final class Place {
    private final WatchClient client;

    /** Answers calls, if that waits for the events ahead of their replies. */
    @Nullable Runnable replies;

    /** Zero, but during its turn. */
    private int sliceBytes;

    private boolean isWaiting;
    private boolean isStalled;
    private boolean isLimited;
    private boolean hasLeft;

    /** All its slices since it last had nothing to catch up with. */
    long slicedBytes;

    Place(WatchClient client, long slicedBytes) {
      this.client = client;
      this.slicedBytes = slicedBytes;
      places++;
    }

    /** Has its client woken in its turn, or else once its link has room to wait for another. */
    void awaitTurn() {
      if (!isWaiting) {
        isWaiting = true;
        (slicedBytes < NEWCOMERS_BYTES ? newcomers : others).add(this);
      }
    }

    /** Its link may hold so much already. */
    private void takeTurn(int bytes) {
      isWaiting = false;
      if (bytes < Link.MAX_UNSENT_BYTES && !isLimited && !hasLeft) {
        // Megabytes for each of so many would use up the kernel's memory for all sockets.
        isLimited = true;
        client.limitKernelBuffer(bytes);
      }
      if (!hasLeft && client.hasSentAllBut(bytes)) {
        sliceBytes = Math.min(bytes, MAX_SLICE_BYTES);
        client.wake();
        sliceBytes = 0;
      }
    }

    /** Its events wait for a ping of its client, or no longer do. */
    void setStalled(boolean is) {
      stalled += (is ? 1 : 0) - (isStalled ? 1 : 0);
      isStalled = is;
    }

    boolean hasSlice() {
      return sliceBytes > 0;
    }

    /** Gives its size, once, or else zero. */
    int takeSlice() {
      int bytes = sliceBytes;
      sliceBytes = 0;
      slicedBytes += bytes;
      return bytes;
    }

    void leave() {
      hasLeft = true;
      setStalled(false);
      places--;
    }
  }
}
