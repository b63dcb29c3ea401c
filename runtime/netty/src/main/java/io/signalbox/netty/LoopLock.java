package io.signalbox.netty;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Says which thread may touch a loop's logic and its sockets. The loop's own thread holds it except
 * while that waits for input. Another loop's thread may then pay it a <i>visit</i>, and run its
 * tasks. See journal/decisions/requests/a-few-clients-that-wait.md.
 *
 * <p>Netty knows nothing of visits, so a visitor leaves all that needs Netty to the own thread.
 */
final class LoopLock {
  /** After this the own thread takes over, since a wake-up costs little beside so much. */
  private static final long MAX_VISIT_NANOS = 300_000;

  /** A loop with a task this long gets no visits for a while, since it holds up the visitor's. */
  private static final long LONG_VISIT_NANOS = 1_000_000;

  private final OwnedLock lock = new OwnedLock();
  private final SpareTime spareTime = new SpareTime(System.nanoTime());

  /** Given during a visit. What that leaves goes ahead of all the loop's other tasks. */
  private final Queue<Runnable> visitTasks = new ArrayDeque<>();

  /** Bytes that a visitor has left for Netty, which nothing may overtake. */
  private final Queue<Runnable> writes = new ArrayDeque<>();

  /** Any thread may read it, but only to compare it with itself. */
  private @Nullable Thread visitor;

  /** Written only under the lock, and so with no fence. */
  private final AtomicLong endedTurns = new AtomicLong();

  private boolean isAwake;
  private long wokenNanos;
  private long sleepBeganNanos = System.nanoTime();

  void lock() {
    lock.lock();
  }

  void unlock() {
    lock.unlock();
  }

  boolean isLocked() {
    return lock.isLocked();
  }

  @Nullable Thread owner() {
    return lock.owner();
  }

  long endedTurns() {
    return endedTurns.getOpaque();
  }

  boolean isHeldHere() {
    return lock.isHeldByCurrentThread();
  }

  /** Fails if the loop is at work, even on this thread, or has tasks left from a visit. */
  boolean tryLockIdle() {
    if (lock.isLocked() || !lock.tryLock()) {
      return false;
    }
    if (visitTasks.isEmpty() && writes.isEmpty()) {
      return true;
    }
    lock.unlock();
    return false;
  }

  /** The own thread is about to wait for input. */
  void beginSleep() {
    if (isAwake) {
      long nowNanos = System.nanoTime();
      spareTime.noteWork(nowNanos - wokenNanos, nowNanos);
      sleepBeganNanos = nowNanos;
      isAwake = false;
      endedTurns.setOpaque(endedTurns.getPlain() + 1);
      lock.unlock();
    }
  }

  /** The own thread is about to touch a socket. It may say so more than once. */
  void endSleep() {
    if (!isAwake) {
      lock.lock();
      isAwake = true;
      wokenNanos = System.nanoTime();
      runAll(writes);
    }
  }

  /** How long the own thread's last wait for input took. Only that thread may ask. */
  long sleptNanos() {
    return wokenNanos - sleepBeganNanos;
  }

  /** Likewise. A busy loop gains more from a sleep, in which its work gathers. */
  boolean hasTimeToPoll() {
    return isAwake && spareTime.isLeft(wokenNanos);
  }

  /** The own thread is about to run its tasks. */
  void finishVisit() {
    runAll(visitTasks);
  }

  /** Only its holder may ask. */
  boolean hasTimeToSpare(long nowNanos) {
    return spareTime.isLeft(nowNanos);
  }

  /** Its holder then neither pays visits nor gets any for a while. */
  void useUpSpareTime(long nowNanos) {
    spareTime.useUp(nowNanos);
  }

  boolean isVisitedByThisThread() {
    return visitor == Thread.currentThread();
  }

  /** Only the visitor may call this. */
  void addToVisit(Runnable task) {
    visitTasks.add(task);
  }

  /** Runs it now, unless this is a visit. */
  void writeThroughNetty(Runnable write) {
    if (isVisitedByThisThread()) {
      writes.add(write);
    } else {
      write.run();
    }
  }

  /**
   * For another loop's thread, which has the lock. Runs the task and those that follow from it, and
   * tells whether that was all. Otherwise the own thread must be woken.
   */
  boolean visit(Runnable first, long beganNanos) {
    visitor = Thread.currentThread();
    visitTasks.add(first);
    long nowNanos = beganNanos;
    while (writes.isEmpty()
        && nowNanos - beganNanos < MAX_VISIT_NANOS
        && visitTasks.poll() instanceof Runnable task) {
      task.run();
      nowNanos = System.nanoTime();
    }
    visitor = null;
    if (nowNanos - beganNanos < LONG_VISIT_NANOS) {
      spareTime.noteWork(nowNanos - beganNanos, nowNanos);
    } else {
      spareTime.useUp(nowNanos);
    }
    return visitTasks.isEmpty() && writes.isEmpty();
  }

  private static void runAll(Queue<Runnable> tasks) {
    while (tasks.poll() instanceof Runnable task) {
      task.run();
    }
  }

  @SuppressWarnings("serial") // It is never serialized.
  private static final class OwnedLock extends ReentrantLock {
    @Nullable Thread owner() {
      return getOwner();
    }
  }
}
