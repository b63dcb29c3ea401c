package io.signalbox.bench.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/** An epoll set. Netty has every call for one but the wait, which it keeps to itself. */
final class Poller {
  private static final int MAX_EVENTS = 256;
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Null where the system lacks it. */
  private static final MethodHandle WAIT = findWait();

  private final int eventBytes = Native.sizeofEpollEvent();
  private final int descriptorOffset = Native.offsetofEpollData();
  private final FileDescriptor set = Native.newEpollCreate();
  private final FileDescriptor bell = Native.newEventFd();
  private final MemorySegment events = Arena.ofAuto().allocate((long) MAX_EVENTS * eventBytes, 8);
  private final MemorySegment timeout = Arena.ofAuto().allocate(JAVA_LONG, 2);

  Poller() throws IOException {
    add(bell.intValue(), Native.EPOLLIN | Native.EPOLLET);
  }

  /** Whether both the C library and the kernel can wait for less than a millisecond. */
  static boolean isAvailable() throws IOException {
    if (WAIT == null) {
      return false;
    }
    Poller trial = new Poller();
    boolean works = trial.await(0) == 0;
    trial.close();
    return works;
  }

  void add(int descriptor, int interest) throws IOException {
    Native.epollCtlAdd(set.intValue(), descriptor, interest);
  }

  void change(int descriptor, int interest) throws IOException {
    Native.epollCtlMod(set.intValue(), descriptor, interest);
  }

  /** Tells how many descriptors are ready, or -1 after a signal. */
  int await(long nanos) {
    timeout.setAtIndex(JAVA_LONG, 0, nanos / SECOND_NANOS);
    timeout.setAtIndex(JAVA_LONG, 1, nanos % SECOND_NANOS);
    try {
      return (int)
          WAIT.invokeExact(set.intValue(), events, MAX_EVENTS, timeout, MemorySegment.NULL);
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }

  static boolean isFull(int ready) {
    return ready == MAX_EVENTS;
  }

  int descriptor(int event) {
    return events.get(JAVA_INT, (long) event * eventBytes + descriptorOffset);
  }

  int readiness(int event) {
    return events.get(JAVA_INT, (long) event * eventBytes);
  }

  /** Ends a wait, from any thread. */
  synchronized void ring() {
    if (bell.isOpen()) {
      Native.eventFdWrite(bell.intValue(), 1);
    }
  }

  synchronized void close() throws IOException {
    bell.close();
    set.close();
  }

  @SuppressWarnings("restricted") // The launcher allows native calls.
  private static MethodHandle findWait() {
    if (!Epoll.isAvailable()) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    var signature = FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, ADDRESS, ADDRESS);
    return linker
        .defaultLookup()
        .find("epoll_pwait2")
        .map(address -> linker.downcallHandle(address, signature))
        .orElse(null);
  }
}
