package io.signalbox.netty;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * Netty's loop, which polls its sockets at a fixed interval while it is busy. Being woken for each
 * request costs more than the request does, and costs the waker too. So after a turn that found
 * several sockets ready, it sleeps out the interval and lets more gather. A client that is alone
 * never waits.
 */
final class EventLoop extends SingleThreadIoEventLoop {
  /** How long tasks may keep sockets and timers waiting. Netty's own bound is a whole second. */
  private static final long MAX_TASK_RUN_MILLIS = 1;

  private static final int MIN_SOCKETS_OF_A_BUSY_TURN = 2;

  /**
   * A turn that has read this much is flooded. Netty would read up to a megabyte from each of
   * thousands of sockets, and then give the tasks, which answer everybody else, one millisecond.
   */
  private static final long MAX_BYTES_OF_A_TURN = 16 << 20;

  /** After a flooded turn the tasks get about as long as the sockets have had. */
  private static final Duration TASK_RUN_AFTER_A_FLOOD = Duration.ofMillis(100);

  /**
   * Once a turn has read this much, a socket that is far from the end of its frame waits in line.
   * One read from each of a thousand such sockets would take up to a second, and any other client's
   * request needs several turns.
   */
  private static final long MAX_BYTES_BEFORE_LONG_FRAMES_WAIT = 1 << 20;

  private static final int RESUMED_SOCKETS_OF_A_TURN = 16;

  private final long pollIntervalNanos;

  /** What resumes each waiting socket, of which none is here twice. */
  private final Queue<Runnable> waitingSockets = new ArrayDeque<>();

  private long turnBeganNanos;
  private int socketsOfTurn;
  private long bytesOfTurn;

  EventLoop(ThreadFactory threads, IoHandlerFactory handlers, Duration pollInterval) {
    super(
        null,
        threads,
        handlers,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        MAX_TASK_RUN_MILLIS);
    this.pollIntervalNanos = pollInterval.toNanos();
  }

  @Override
  protected int runIo() {
    resumeSomeSockets();
    if (pollIntervalNanos > 0 && !hasTasks()) {
      if (socketsOfTurn >= MIN_SOCKETS_OF_A_BUSY_TURN) {
        LockSupport.parkNanos(turnBeganNanos + pollIntervalNanos - System.nanoTime());
      }
      turnBeganNanos = System.nanoTime();
      socketsOfTurn = 0;
    }
    int sockets = super.runIo();
    socketsOfTurn += sockets;
    if (bytesOfTurn > MAX_BYTES_OF_A_TURN) {
      runAllTasks(TASK_RUN_AFTER_A_FLOOD.toNanos());
    }
    bytesOfTurn = 0;
    return sockets;
  }

  /** Counts what a socket has brought, and tells whether it may be read again in this turn. */
  boolean noteRead(int bytes) {
    bytesOfTurn += bytes;
    return bytesOfTurn <= MAX_BYTES_OF_A_TURN;
  }

  boolean hasRoomForLongFrames() {
    return bytesOfTurn <= MAX_BYTES_BEFORE_LONG_FRAMES_WAIT;
  }

  /** Runs the task at the start of a later turn, after those of the sockets that wait already. */
  void waitInLine(Runnable resume) {
    waitingSockets.add(resume);
  }

  private void resumeSomeSockets() {
    for (int left = Math.min(RESUMED_SOCKETS_OF_A_TURN, waitingSockets.size()); left > 0; left--) {
      waitingSockets.remove().run();
    }
    if (!waitingSockets.isEmpty()) {
      // The resumed sockets may bring nothing, and only a task keeps the loop from sleeping then.
      execute(() -> {});
    }
  }
}
