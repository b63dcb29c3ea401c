package io.signalbox.netty;

import io.signalbox.runtime.DiskException;
import io.signalbox.runtime.FormatMismatch;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Stalled;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/**
 * The runtime of a real process: it owns the threads behind its loops and the sockets behind its
 * network. Any thread may call it.
 */
public final class NettyRuntime implements AutoCloseable {
  /** The exit status after a broken invariant: EX_SOFTWARE. */
  static final int BROKEN_STATUS = 70;

  private final List<NettyLoop> loops = new CopyOnWriteArrayList<>();
  private final long startNanos = System.nanoTime();
  private final Transport transport;
  private final Consumer<Throwable> onBroken;
  private final NettyNetwork network;
  private final List<Thread> monitors = new CopyOnWriteArrayList<>();

  /** A runtime that halts the process if a task or a receiver throws. */
  public NettyRuntime() {
    this(NettyRuntime::halt);
  }

  /** A runtime that hands what a task or a receiver throws to {@code onBroken}, on that loop. */
  public NettyRuntime(Consumer<Throwable> onBroken) {
    this(Transport.best(), onBroken);
  }

  NettyRuntime(Transport transport, Consumer<Throwable> onBroken) {
    this.transport = transport;
    this.onBroken = onBroken;
    network = new NettyNetwork(transport, start("accept", Duration.ZERO));
  }

  /** Makes a loop with a thread of its own, which bears the name. */
  public Loop newLoop(String name) {
    return start(name, Duration.ZERO);
  }

  /**
   * Makes a loop for thousands of quiet links, which keeps a {@link PollInterval} while it is busy.
   */
  public Loop newLoop(String name, Duration longestBeat) {
    return start(name, longestBeat);
  }

  /** From now on, logs why the whole process has stood still, or a loop with such a name. */
  public void logStalls(Predicate<String> isWatched) {
    Consumer<String> log = LoggerFactory.getLogger(StallMonitor.class)::info;
    monitors.add(
        Thread.ofPlatform()
            .name("stall-monitor")
            .daemon()
            .start(() -> new StallMonitor(loops, isWatched, log, System.nanoTime()).run()));
  }

  /** Of the loops that there are now, lets just those with such a name do a {@link BusyPoll}. */
  public void allowPolling(Predicate<String> mayPoll) {
    loops.forEach(loop -> loop.poll().setAllowed(mayPoll.test(loop.name())));
  }

  /** TCP, for this runtime's loops. */
  public NettyNetwork network() {
    return network;
  }

  /** Closes every link and port, and waits for the loops to end. No loop may call this. */
  @Override
  public void close() {
    monitors.forEach(Thread::interrupt);
    loops.stream().map(NettyLoop::stop).toList().forEach(end -> end.awaitUninterruptibly());
  }

  private NettyLoop start(String name, Duration longestBeat) {
    NettyLoop loop =
        new NettyLoop(name, transport, new PollInterval(longestBeat, startNanos), onBroken);
    loops.add(loop);
    return loop;
  }

  /** Skips the shutdown hooks: they would run on state that can no longer be trusted. */
  public static void halt(Throwable failure) {
    boolean forOperator = failure instanceof DiskException || failure instanceof FormatMismatch;
    try {
      LoggerFactory.getLogger(NettyRuntime.class)
          .atError()
          .setCause(forOperator ? null : failure)
          .log("Stopping: {}", failure.getMessage());
      if (failure instanceof Stalled) {
        Thread.getAllStackTraces().forEach(NettyRuntime::logStack);
      }
    } finally {
      exitAtOnce(forOperator ? 1 : BROKEN_STATUS);
    }
  }

  /**
   * The JVM's halt destroys native libraries' globals, on which FoundationDB's threads then crash.
   */
  @SuppressWarnings("restricted") // The call takes no memory.
  private static void exitAtOnce(int status) {
    try {
      Linker linker = Linker.nativeLinker();
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("_Exit"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT))
          .invokeExact(status);
    } catch (Throwable _) {
      Runtime.getRuntime().halt(status);
    }
  }

  private static void logStack(Thread thread, StackTraceElement[] stack) {
    LoggerFactory.getLogger(NettyRuntime.class)
        .error("Thread {} is {} at {}", thread.getName(), thread.getState(), List.of(stack));
  }
}
