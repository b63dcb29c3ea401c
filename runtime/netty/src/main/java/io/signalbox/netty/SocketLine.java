package io.signalbox.netty;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Work for sockets, of which one loop does only a share in each turn. Hosts take turns, so a flood
 * delays only its own host. The share is bounded in time too: a loop that is short of a core takes
 * ten times as long over each task, and everybody else's request needs several turns.
 */
final class SocketLine {
  private static final Duration MAX_RUN = Duration.ofMillis(1);

  /** Less than a task brings after it, and turns would grow longer and longer in a flood. */
  private static final long NANOS_A_TASK = 100_000;

  private static final int MAX_SHARES_BY_TIME = 8;

  /** Well under a third of any session's timeout, since no ping is read while a socket waits. */
  private static final Duration LONGEST_WAIT = Duration.ofMillis(1500);

  private static final int MAX_SHARES_BY_WAIT = 32;

  private final int tasksOfATurn;
  private final LongSupplier nowNanos;

  /** In the order of their turns. A socket has one or two tasks here at most. */
  private final SequencedMap<String, Queue<Runnable>> byHost = new LinkedHashMap<>();

  private int size;

  SocketLine(int tasksOfATurn, LongSupplier nowNanos) {
    this.tasksOfATurn = tasksOfATurn;
    this.nowNanos = nowNanos;
  }

  /** The tasks for one host run in this order. */
  void add(String host, Runnable task) {
    byHost.computeIfAbsent(host, _ -> new ArrayDeque<>()).add(task);
    size++;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Whether it holds more than any turn could do. */
  boolean isLong() {
    return size > tasksOfATurn;
  }

  /** Runs one turn's share, which is at least one task if any waits. */
  void runSome() {
    runSome(0, 0);
  }

  /**
   * The same, after a turn that took so long in all. However long the turns and the line are, each
   * task has its turn in about {@link #LONGEST_WAIT}.
   */
  void runInTime(long turnNanos) {
    long due = size * turnNanos / LONGEST_WAIT.toNanos();
    if (due <= tasksOfATurn) {
      runSome();
      return;
    }
    for (long left = Math.min(due, (long) MAX_SHARES_BY_WAIT * tasksOfATurn);
        left > 0 && !isEmpty();
        left--) {
      runNext();
    }
  }

  /**
   * The same, after a turn that took so long over all else, and read so many sockets that are not
   * new. The share grows with both, or other work would keep clients out until their sessions had
   * expired.
   */
  void runSome(int socketsRead, long othersNanos) {
    if (isEmpty()) {
      return;
    }
    long endNanos = nowNanos.getAsLong() + Math.max(MAX_RUN.toNanos(), othersNanos);
    int byTime =
        Math.clamp(othersNanos / NANOS_A_TASK, tasksOfATurn, MAX_SHARES_BY_TIME * tasksOfATurn);
    int left = Math.max(byTime, socketsRead);
    do {
      runNext();
    } while (--left > 0 && !isEmpty() && nowNanos.getAsLong() - endNanos < 0);
  }

  private void runNext() {
    Map.Entry<String, Queue<Runnable>> next = byHost.pollFirstEntry();
    Runnable task = next.getValue().remove();
    if (!next.getValue().isEmpty()) {
      byHost.putLast(next.getKey(), next.getValue());
    }
    size--;
    task.run();
  }
}
