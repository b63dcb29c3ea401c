package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a loop does at once for peers that ask much, and what it knows meanwhile of the others. */
@Timeout(60)
class GreedyPeersTest {
  private static final int MAX_FRAME_BYTES = 1 << 20;
  private static final int FLOOD = 200;

  private final BlockingQueue<Throwable> broken = new LinkedBlockingQueue<>();
  private final BlockingQueue<End> accepted = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final NettyRuntime host = new NettyRuntime(broken::add);
  private final Loop loop = host.newLoop("test");
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private final Network.Listener listener =
      host.network()
          .listen(
              new Address("127.0.0.1", 0),
              MAX_FRAME_BYTES,
              List.of(new Network.Acceptor(loop, this::accept)));

  @AfterEach
  void stop() throws IOException {
    release.complete(null);
    closeSockets();
    host.close();
    assertThat(broken).isEmpty();
  }

  @Test
  void aLongBodyIsCopiedOnlyAsThePeerReads() throws Exception {
    Socket socket = connect();
    Link link = accepted.take().link;
    byte[] body = new byte[32 << 20];
    onLoop(() -> link.send(ByteBuffer.allocate(0), ByteBuffer.wrap(body)));

    // No caller may do that, but it shows when the byte was copied.
    onLoop(() -> body[body.length - 1] = 7);
    onLoop(() -> link.send(ByteBuffer.wrap(new byte[] {8})));

    socket.getInputStream().skipNBytes(Integer.BYTES + body.length - 1);
    assertThat(socket.getInputStream().readNBytes(6)).containsExactly(7, 0, 0, 0, 1, 8);
  }

  @Test
  void theKernelCanBeToldToKeepLittleForAPeerThatDoesNotRead() throws Exception {
    assumeTrue(Transport.best() == Transport.EPOLL);
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(64 * 1024);
    socket.connect(new InetSocketAddress(listener.address().host(), listener.address().port()));
    Link link = accepted.take().link;
    onLoop(() -> link.limitKernelBuffer(Link.MAX_UNSENT_BYTES));
    for (int frame = 0; frame < 32; frame++) {
      onLoop(() -> link.send(ByteBuffer.allocate(64 * 1024)));
    }

    assertThat(CompletableFuture.supplyAsync(link::unsentBytes, loop).join())
        .isGreaterThan(1 << 20);
  }

  /** Each of Netty's writes takes ten times as much of the heap as such a frame is counted for. */
  @Test
  void aTrickleForAPeerThatDoesNotReadIsPackedAndArrivesInOrder() throws Exception {
    Socket socket = connect();
    NettyLink link = (NettyLink) accepted.take().link;
    onLoop(() -> link.limitKernelBuffer(1));
    int filled = 0;
    for (; CompletableFuture.supplyAsync(link::unsentBytes, loop).join() == 0; filled++) {
      onLoop(() -> link.send(ByteBuffer.allocate(16_000)));
    }

    for (int frame = 0; frame < 2000; frame++) {
      ByteBuffer numbered = ByteBuffer.allocate(frame % 100 == 0 ? 2000 : 30).putInt(0, frame);
      onLoop(() -> link.send(numbered));
    }

    Supplier<Integer> writes = () -> link.socket().unsafe().outboundBuffer().size();
    assertThat(CompletableFuture.supplyAsync(writes, link.socket().eventLoop()).join())
        .isLessThan(50);
    DataInputStream input = new DataInputStream(socket.getInputStream());
    input.skipNBytes(filled * 16_004L);
    for (int frame = 0; frame < 2000; frame++) {
      assertThat(ByteBuffer.wrap(input.readNBytes(input.readInt())).getInt()).isEqualTo(frame);
    }
  }

  @Test
  void aLinkKnowsWhenItsPeerLastTookAnything() throws Exception {
    assumeTrue(Transport.best() == Transport.EPOLL);
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(16 * 1024);
    socket.connect(new InetSocketAddress(listener.address().host(), listener.address().port()));
    Link link = accepted.take().link;
    onLoop(() -> link.send(ByteBuffer.allocate(128 * 1024)));
    Supplier<Long> untaken = () -> CompletableFuture.supplyAsync(link::untakenNanos, loop).join();

    // The link stays writable, and the peer's machine answers the kernel's probes.
    while (untaken.get() < Duration.ofSeconds(1).toNanos()) {
      Thread.sleep(10);
    }
    long beganNanos = System.nanoTime();
    socket.getInputStream().skipNBytes(128 * 1024);

    assertThat(untaken.get())
        .isLessThan(System.nanoTime() - beganNanos + Duration.ofMillis(500).toNanos());
  }

  @Test
  void aFloodOfLongFramesIsNotReadToItsEndOnceItsSendersHaveGone() throws Exception {
    assumeTrue(Transport.best() == Transport.EPOLL);
    byte[] start = ByteBuffer.allocate(60_000).putInt(MAX_FRAME_BYTES).array();
    List<End> ends = new ArrayList<>();
    for (int number = 0; number < FLOOD; number++) {
      connect();
      ends.add(accepted.take());
    }
    holdLoop();
    for (Socket socket : sockets) {
      socket.getOutputStream().write(start);
    }
    closeSockets();
    release.complete(null);

    assertThat(ends).anyMatch(end -> end.closedHolding.join() < start.length * 3 / 4);
  }

  @Test
  void aLinkKnowsOfAFrameThatItsLoopHasYetToRead() throws Exception {
    assumeTrue(Transport.best() == Transport.EPOLL);
    Socket socket = connect();
    End end = accepted.take();
    socket.getOutputStream().write(new byte[Integer.BYTES]);
    end.frames.acquire();
    assertThat(CompletableFuture.supplyAsync(end.link::hasUnreadInput, loop).join()).isFalse();

    holdLoop();
    Thread.sleep(Duration.ofMillis(100));
    socket.getOutputStream().write(new byte[Integer.BYTES]);

    while (!end.link.hasUnreadInput()) {
      Thread.sleep(1);
    }
  }

  private Link.Receiver accept(Link link) {
    End end = new End(link);
    accepted.add(end);
    return end;
  }

  private Socket connect() throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(64 * 1024);
    socket.connect(new InetSocketAddress(listener.address().host(), listener.address().port()));
    return socket;
  }

  private void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void holdLoop() {
    CompletableFuture<Void> held = new CompletableFuture<>();
    loop.execute(
        () -> {
          held.complete(null);
          release.join();
        });
    held.join();
  }

  private void onLoop(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }

  private static final class End implements Link.Receiver {
    final Link link;
    final Semaphore frames = new Semaphore(0);
    final CompletableFuture<Long> closedHolding = new CompletableFuture<>();
    private long unfinishedBytes;

    End(Link link) {
      this.link = link;
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      frames.release();
    }

    @Override
    public void onBuffersChanged() {
      unfinishedBytes = link.unfinishedBytes();
    }

    @Override
    public void onClosed() {
      closedHolding.complete(unfinishedBytes);
    }
  }
}
