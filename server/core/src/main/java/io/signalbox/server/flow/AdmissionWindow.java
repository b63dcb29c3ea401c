package io.signalbox.server.flow;

import io.signalbox.runtime.Loop;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The bytes of one class of work that a loop may have under way, and the turns that wait for them.
 *
 * <p>They wait by start-time fair queueing. A clock counts the bytes that each waiting client has
 * been served. A turn is due when the clock has passed all that its client had before, which for a
 * modest client is at once.
 *
 * <p>A round of many long batches can take longer than a client waits. So a session's turn also has
 * a deadline. While any has passed, those go first every other time, and all batches are cut short.
 * Nor do those wait for room, which is sized for speed, as long as there is memory for them.
 */
sealed class AdmissionWindow permits AdaptiveWindow {
  private final Loop loop;
  private final Queue<Turn> waiting = new PriorityQueue<>(Turn.ORDER);

  /** The sessions' turns once more. Either queue keeps one that has begun until it comes up. */
  private final Queue<Turn> byDeadline = new PriorityQueue<>(Turn.BY_DEADLINE);

  private final Runnable startWaiting = this::startWaiting;

  long capacityBytes;
  long usedBytes;
  private int underWay;
  private long clock;
  private long arrivals;
  private boolean isStartScheduled;
  private boolean wasOverdueLast;

  AdmissionWindow(Loop loop, long capacityBytes) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
  }

  boolean hasRoom() {
    return usedBytes < capacityBytes;
  }

  /** Whether the heap could take more than there is room for. */
  boolean hasMemory() {
    return false;
  }

  final boolean isOpen() {
    return hasRoom() && !isStartScheduled;
  }

  final boolean isShared() {
    return underWay > 1 || hasWaiting();
  }

  final boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  /** About how many round trips a new turn would wait. */
  final int roundsWaiting() {
    return waiting.size() / Math.max(1, underWay);
  }

  /** When a turn is due, if its client's last was over at the given point. */
  final long dueAfter(long last) {
    return Math.max(clock, last);
  }

  final long nextArrival() {
    return arrivals++;
  }

  final void enter(long bytes) {
    usedBytes += bytes;
    underWay++;
  }

  final void leave(int pieces, long bytes) {
    usedBytes -= bytes;
    underWay -= pieces;
    scheduleStart();
  }

  final void await(Turn turn, long due) {
    turn.order = due;
    waiting.add(turn);
    scheduleStart();
  }

  final void await(Turn turn, long due, long deadlineNanos, long leastBytes) {
    turn.deadlineNanos = deadlineNanos;
    turn.leastBytes = leastBytes;
    byDeadline.add(turn);
    await(turn, due);
  }

  private void scheduleStart() {
    if (!isStartScheduled && hasWaiting() && mayStart()) {
      isStartScheduled = true;
      loop.execute(startWaiting);
    }
  }

  private boolean mayStart() {
    return hasRoom() || (hasMemory() && hasOverdue());
  }

  private boolean hasOverdue() {
    while (byDeadline.peek() instanceof Turn turn && !turn.isWanted()) {
      byDeadline.remove();
    }
    return byDeadline.peek() instanceof Turn turn && turn.deadlineNanos - loop.nowNanos() <= 0;
  }

  private void startWaiting() {
    while (mayStart() && waiting.peek() instanceof Turn fairest) {
      if (!fairest.isWanted()) {
        waiting.remove();
        continue;
      }
      boolean isHurried = hasOverdue() && waiting.size() > 1;
      wasOverdueLast = isHurried && (!wasOverdueLast || !hasRoom());
      Turn turn = (wasOverdueLast ? byDeadline : waiting).remove();
      if (wasOverdueLast && waiting.size() > 2 * byDeadline.size() + 2) {
        // Without room, none of those that have begun would ever come up.
        waiting.removeIf(it -> !it.isWanted());
      }
      if (isHurried) {
        turn.cutShort();
      }
      enter(turn.bytes());
      if (!wasOverdueLast) {
        // It runs slow rather than fast, or those who flood would never be found ahead of it.
        clock = Math.max(turn.order, clock + turn.bytes() / (2L * (waiting.size() + underWay)));
      }
      turn.begin();
    }
    if (waiting.isEmpty()) {
      byDeadline.clear();
    }
    isStartScheduled = false;
  }
}
