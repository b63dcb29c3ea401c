package io.signalbox.netty;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says why a node has stood still: which loop had work and finished none of it, and where that was,
 * or else that the whole process did not run. It only looks, so it wakes no idle loop.
 */
final class StallMonitor {
  private static final Duration INTERVAL = Duration.ofMillis(100);

  /** Ten times what a request should take. */
  private static final long STALL_NANOS = Duration.ofMillis(250).toNanos();

  private static final int SHOWN_FRAMES = 5;

  private final List<NettyLoop> loops;
  private final Predicate<String> isWatched;
  private final Consumer<String> log;
  private final Map<NettyLoop, Progress> progress = new HashMap<>();
  private final LogRateLimiter pauses = new LogRateLimiter();

  /** A concurrent collector counts its cycles apart from its pauses. */
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toList();

  private long lookedNanos;
  private long collectedMillis = collectedMillis();

  private static final class Progress {
    final LogRateLimiter limiter = new LogRateLimiter();
    long endedTasks;
    boolean hadWork;
    long stalledNanos;

    /** Where it was when it had first stood still for too long. */
    @Nullable String place;
  }

  /**
   * @param loops may grow meanwhile
   * @param isWatched goes by a loop's name
   */
  StallMonitor(
      List<NettyLoop> loops, Predicate<String> isWatched, Consumer<String> log, long nowNanos) {
    this.isWatched = isWatched;
    this.loops = loops;
    this.log = log;
    this.lookedNanos = nowNanos;
  }

  /** Until its thread is interrupted. */
  void run() {
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(INTERVAL.toNanos());
      look(System.nanoTime());
    }
  }

  /** Is to be called at every {@link #INTERVAL}. Time beyond that is no loop's fault. */
  void look(long nowNanos) {
    long lateNanos = nowNanos - lookedNanos - INTERVAL.toNanos();
    long collectedBefore = collectedMillis;
    lookedNanos = nowNanos;
    collectedMillis = collectedMillis();
    if (lateNanos >= STALL_NANOS && pauses.isDue()) {
      log.accept(
          ("This process did not run for %d ms, of which the garbage collector's pauses took %d."
                  + " For the rest, look for swapping, a CPU quota or a busy host")
              .formatted(millis(lateNanos), collectedMillis - collectedBefore));
    }
    for (NettyLoop loop : loops) {
      if (isWatched.test(loop.name())) {
        look(loop, progress.computeIfAbsent(loop, _ -> new Progress()));
      }
    }
  }

  private void look(NettyLoop loop, Progress seen) {
    long ended = loop.endedTasks();
    if (seen.hadWork && ended == seen.endedTasks) {
      seen.stalledNanos += INTERVAL.toNanos();
      if (seen.stalledNanos + INTERVAL.toNanos() >= STALL_NANOS && seen.place == null) {
        seen.place = seen.limiter.isDue() ? placeOf(loop.worker()) : "";
      }
      return;
    }
    if (seen.place != null && !seen.place.isEmpty()) {
      log.accept(
          "The thread %s was held up for about %d ms, %s"
              .formatted(loop.name(), millis(seen.stalledNanos + INTERVAL.toNanos()), seen.place));
    }
    seen.endedTasks = ended;
    seen.hadWork = loop.hasWork();
    seen.stalledNanos = 0;
    seen.place = null;
  }

  /** The innermost frame, and then one in each of the innermost of this project's classes. */
  private static String placeOf(@Nullable Thread worker) {
    StackTraceElement[] stack = worker == null ? new StackTraceElement[0] : worker.getStackTrace();
    if (stack.length == 0) {
      return "between two tasks, probably for want of a core";
    }
    Set<String> classes = new HashSet<>();
    return Arrays.stream(stack)
        .filter(frame -> frame == stack[0] || frame.getClassName().startsWith("io.signalbox."))
        .filter(frame -> classes.add(frame.getClassName()))
        .limit(SHOWN_FRAMES)
        .map(frame -> frame.getClassName().replaceAll(".*\\.", "") + "." + frame.getMethodName())
        .collect(Collectors.joining(" < ", "in ", ""));
  }

  private long collectedMillis() {
    return collectors.stream()
        .mapToLong(collector -> Math.max(0, collector.getCollectionTime()))
        .sum();
  }

  private static long millis(long nanos) {
    return Duration.ofNanos(nanos).toMillis();
  }
}
