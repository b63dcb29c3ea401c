package io.signalbox.netty;

import static java.util.Objects.requireNonNull;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Netty's wait for sockets, which tells a link first when its socket has input and nothing else has
 * happened to it. A quiet socket's channel, pipeline and allocator have long left the processor's
 * cache, and cost more to reach than the request does to serve. Netty gets all that the link
 * leaves.
 *
 * <p>It finds all such links before it reads any, so that the processor fetches them side by side.
 *
 * <p>A socket that waits only for input is triggered by edge, which spares the kernel a second look
 * at it after each read. Netty counts on being told again of what it has left, so such a socket is
 * armed anew whenever Netty has had it.
 */
final class BareReads implements IoHandler {
  private static final EpollIoEvent INPUT = () -> EpollIoOps.EPOLLIN;

  private static final IoHandlerContext AT_ONCE =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final IoHandler netty;
  private final LoopLock lock;
  private final PollInterval beat;
  private final BusyPoll poll;
  private final List<Handle> ready = new ArrayList<>();
  private @Nullable NettyLink registering;

  @SuppressWarnings("unused") // Without it, the compiler would drop the reads.
  private long prefetched;

  BareReads(IoHandler netty, LoopLock lock, PollInterval beat, BusyPoll poll) {
    this.lock = lock;
    this.beat = beat;
    this.poll = poll;
    this.netty = netty;
  }

  /** Names the link whose socket is about to be registered, or none. */
  void expect(@Nullable NettyLink link) {
    registering = link;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    if (registering != null && handle instanceof EpollIoHandle channel) {
      Handle own = new Handle(channel, registering);
      own.registration = netty.register(own);
      return own;
    }
    return netty.register(handle);
  }

  @Override
  public void initialize() {
    netty.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    boolean polls = poll.isDue() && beat.patienceNanos() == 0 && lock.hasTimeToPoll();
    lock.beginSleep();
    int sockets = polls ? poll(context) : 0;
    sockets = sockets > 0 ? sockets : netty.run(context);
    lock.endSleep();
    poll.noteWait(lock.sleptNanos());
    for (int i = 0; i < ready.size(); i++) {
      if (i % LinkOutput.PREFETCHED_AT_ONCE == 0) {
        prefetch(i, Math.min(ready.size(), i + LinkOutput.PREFETCHED_AT_ONCE));
      }
      Handle handle = ready.get(i);
      if (!handle.link.readBare() && handle.isValid()) {
        handle.leaveToNetty(INPUT);
      }
    }
    ready.clear();
    return sockets;
  }

  /**
   * Looks at the sockets until one is ready, a task is due or the time is up. Linux may have put
   * the very thread that must answer behind this one, so it yields after each look.
   */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  private int poll(IoHandlerContext context) {
    long endNanos = System.nanoTime() + BusyPoll.MAX_NANOS;
    while (context.canBlock() && System.nanoTime() - endNanos < 0) {
      int sockets = netty.run(AT_ONCE);
      if (sockets > 0) {
        return sockets;
      }
      Thread.yield();
    }
    return 0;
  }

  /** Each pass follows one more reference, so that no miss in it waits for another. */
  private void prefetch(int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += ready.get(i).link.prefetch();
    }
    for (int i = from; i < to; i++) {
      sum += ready.get(i).link.prefetchSocket() + ready.get(i).link.prefetchReceiver(false);
    }
    for (int i = from; i < to; i++) {
      sum += ready.get(i).link.prefetchReceiver(true);
    }
    prefetched = sum;
  }

  @Override
  public void wakeup() {
    netty.wakeup();
  }

  @Override
  public void prepareToDestroy() {
    netty.prepareToDestroy();
  }

  @Override
  public void destroy() {
    netty.destroy();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return netty.isCompatible(type);
  }

  private final class Handle implements EpollIoHandle, IoRegistration {
    private final EpollIoHandle channel;
    private final NettyLink link;
    private @Nullable IoRegistration registration;

    /** What it is armed for, or null while it is triggered by level. */
    private @Nullable EpollIoOps edge;

    Handle(EpollIoHandle channel, NettyLink link) {
      this.channel = channel;
      this.link = link;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      lock.endSleep();
      if (((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN)) {
        ready.add(this);
      } else {
        leaveToNetty(event);
      }
    }

    void leaveToNetty(IoEvent event) {
      channel.handle(this, event);
      if (edge != null && isValid() && fd().isOpen()) {
        requireNonNull(registration).submit(edge);
      }
    }

    @Override
    public long submit(IoOps wanted) {
      EpollIoOps ops = (EpollIoOps) wanted;
      // Once the peer's end is no longer reported, it could hide behind a short read.
      boolean awaitsOnlyInput =
          ops.contains(EpollIoOps.EPOLLIN)
              && ops.contains(EpollIoOps.EPOLLRDHUP)
              && !ops.contains(EpollIoOps.EPOLLOUT);
      edge = awaitsOnlyInput ? ops.with(EpollIoOps.EPOLLET) : null;
      return requireNonNull(registration).submit(edge == null ? ops : edge);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // It is Netty's signature.
    public <T> T attachment() {
      return requireNonNull(registration).attachment();
    }

    @Override
    public boolean isValid() {
      return requireNonNull(registration).isValid();
    }

    @Override
    public boolean cancel() {
      return requireNonNull(registration).cancel();
    }

    @Override
    public FileDescriptor fd() {
      return channel.fd();
    }

    @Override
    public void registered() {
      channel.registered();
    }

    @Override
    public void unregistered() {
      channel.unregistered();
    }

    @Override
    public void close() throws IOException {
      try {
        channel.close();
      } catch (Exception failure) {
        throw new IOException(failure);
      }
    }
  }
}
