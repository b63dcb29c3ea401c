package io.signalbox.netty;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.signalbox.runtime.Loop;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A socket that has been accepted, until its loop takes it in. Behind a flood from its own host
 * that could take longer than its client's session lasts. So if it has to wait, its first bytes are
 * looked at where they lie, and may give it a place in another {@link SocketLine}.
 */
@SuppressWarnings("restricted") // The call writes only to the buffer that it is given.
final class Intake {
  private static final Duration FIRST_LOOK = Duration.ofMillis(50);
  private static final int LOOK_BYTES = 32;

  /** With room for a proxy's header. */
  private static final long PEEK_BYTES = 512;

  /** Linux's MSG_PEEK and MSG_DONTWAIT. */
  private static final int PEEK = 0x42;

  private static final MethodHandle RECV =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("recv"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private final NettyLoop loop;
  private final String line;
  private final Runnable takeIn;
  private volatile boolean isTakenIn;

  /** Joins the named line. The task runs once, on that loop. */
  Intake(NettyLoop loop, String line, Runnable takeIn) {
    this.loop = loop;
    this.line = line;
    this.takeIn = takeIn;
    loop.executeForNewSocket(line, this::takeTurn);
  }

  /** Call it on the loop that accepts. A silent socket is looked at ever more seldom. */
  void hurryIf(
      Predicate<ByteBuffer> isUrgent, SocketChannel socket, boolean isProxied, Loop accepting) {
    if (socket instanceof EpollSocketChannel linux) {
      int descriptor = linux.fd().intValue();
      Supplier<ByteBuffer> look =
          isProxied ? () -> ProxyHeader.skip(peek(descriptor)) : () -> peek(descriptor);
      lookAfter(FIRST_LOOK, isUrgent, look, accepting);
    }
  }

  private void lookAfter(
      Duration wait, Predicate<ByteBuffer> isUrgent, Supplier<ByteBuffer> look, Loop accepting) {
    accepting.schedule(
        wait,
        () -> {
          if (isTakenIn) {
            return;
          }
          // Should it be taken in and closed just now, a look at another socket does no harm.
          ByteBuffer first = look.get();
          if (isUrgent.test(first)) {
            loop.executeForNewSocket("urgent " + line, this::takeTurn);
          } else if (first.limit() < LOOK_BYTES) {
            lookAfter(wait.multipliedBy(2), isUrgent, look, accepting);
          }
        });
  }

  private void takeTurn() {
    if (!isTakenIn) {
      isTakenIn = true;
      takeIn.run();
    }
  }

  private static ByteBuffer peek(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(PEEK_BYTES);
      long bytes = (long) RECV.invokeExact(descriptor, buffer, PEEK_BYTES, PEEK);
      return ByteBuffer.wrap(buffer.asSlice(0, Math.max(0, bytes)).toArray(JAVA_BYTE));
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call recv", failure);
    }
  }
}
