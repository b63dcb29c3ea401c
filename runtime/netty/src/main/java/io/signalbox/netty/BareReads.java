package io.signalbox.netty;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Netty's wait for sockets, which tells a link first when its socket has input and nothing else has
 * happened to it. A quiet socket's channel, pipeline and allocator have long left the processor's
 * cache, and cost more to reach than the request does to serve. Netty gets all that the link
 * leaves.
 */
final class BareReads implements IoHandler {
  private final IoHandler netty;
  private @Nullable NettyLink registering;

  BareReads(IoHandler netty) {
    this.netty = netty;
  }

  /** Names the link whose socket is about to be registered, or none. */
  void expect(@Nullable NettyLink link) {
    registering = link;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return netty.register(
        registering != null && handle instanceof EpollIoHandle channel
            ? new Handle(channel, registering)
            : handle);
  }

  @Override
  public void initialize() {
    netty.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return netty.run(context);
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

  private record Handle(EpollIoHandle channel, NettyLink link) implements EpollIoHandle {
    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      if (!((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN) || !link.readBare()) {
        channel.handle(registration, event);
      }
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
