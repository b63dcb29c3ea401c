package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Dialect;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A dialect in which each byte stands for a frame of 100 kB, and -1 makes no sense. */
@Timeout(60)
class TranslatorTest {
  private static final int FRAME_BYTES = 100_000;

  /** It takes milliseconds to become a frame of one byte, which pauses nothing. */
  private static final byte COSTLY = -2;

  private final BlockingQueue<Throwable> broken = new LinkedBlockingQueue<>();
  private final NettyRuntime host = new NettyRuntime(broken::add);
  private final Loop loop = host.newLoop("test");
  private final AtomicInteger expanded = new AtomicInteger();
  private final BlockingQueue<Byte> frames = new LinkedBlockingQueue<>();
  private final CompletableFuture<Link> accepted = new CompletableFuture<>();
  private final CompletableFuture<Void> costly = new CompletableFuture<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Network.Listener listener =
      host.network()
          .speaking(_ -> new Expanding())
          .listen(
              new Address("127.0.0.1", 0),
              FRAME_BYTES,
              List.of(new Network.Acceptor(loop, this::accept)));

  @AfterEach
  void stop() {
    host.close();
    assertThat(broken).isEmpty();
  }

  @Test
  void aPausedLinkExpandsLittleAndLosesNothing() throws Exception {
    try (Socket socket = connect()) {
      byte[] input = new byte[1000];
      for (int i = 0; i < input.length; i++) {
        input[i] = (byte) (i % 100);
      }
      socket.getOutputStream().write(input);
      assertThat(frames.take()).isZero();
      for (int turn = 0; turn < 100; turn++) {
        CompletableFuture.runAsync(() -> {}, loop).join();
      }
      assertThat(expanded.get()).isLessThan(4);

      for (int i = 1; i < input.length; i++) {
        loop.execute(() -> accepted.join().setReading(true));
        assertThat(frames.take()).isEqualTo(input[i]);
      }
      loop.execute(() -> accepted.join().setReading(true));
      socket.getOutputStream().write(7);
      assertThat(frames.take()).isEqualTo((byte) 7);
    }
  }

  @Test
  void theEndOfInputBringsOnlyAsMuchAsASocketHolds() throws Exception {
    try (Socket socket = connect()) {
      socket.getOutputStream().write(new byte[5000]);
      socket.shutdownOutput();

      closed.join();
      assertThat((long) expanded.get() * FRAME_BYTES).isBetween(4L << 20, 8L << 20);
    }
  }

  @Test
  void inputThatIsCostlyButGivesLittleLetsTheLoopDoOtherWork() throws Exception {
    try (Socket socket = connect()) {
      byte[] input = new byte[200];
      Arrays.fill(input, COSTLY);
      socket.getOutputStream().write(input);
      costly.join();

      assertThat(CompletableFuture.supplyAsync(expanded::get, loop).join()).isLessThan(100);
      for (int frame = 0; frame < input.length; frame++) {
        assertThat(frames.take()).isEqualTo(COSTLY);
      }
    }
  }

  @Test
  void nonsenseClosesTheLink() throws Exception {
    try (Socket socket = connect()) {
      socket.getOutputStream().write(-1);

      closed.join();
      assertThat(frames).isEmpty();
    }
  }

  private Socket connect() throws IOException {
    Socket socket = new Socket(listener.address().host(), listener.address().port());
    socket.getOutputStream().write(new byte[Integer.BYTES]);
    return socket;
  }

  /** It pauses after each frame. */
  private Link.Receiver accept(Link link) {
    accepted.complete(link);
    return new Link.Receiver() {
      @Override
      public void onFrame(ByteBuffer frame) {
        link.setReading(frame.get(frame.position()) == COSTLY);
        frames.add(frame.get());
      }

      @Override
      public void onClosed() {
        closed.complete(null);
      }
    };
  }

  private final class Expanding implements Dialect {
    private final Queue<Byte> received = new ArrayDeque<>();

    @Override
    public void receive(ByteBuffer bytes) {
      while (bytes.hasRemaining()) {
        received.add(bytes.get());
      }
    }

    @Override
    public ByteBuffer nextReceived() throws IOException {
      if (!(received.poll() instanceof Byte next)) {
        return null;
      } else if (next == -1) {
        throw new IOException("nonsense");
      }
      expanded.incrementAndGet();
      if (next == COSTLY) {
        costly.complete(null);
        LockSupport.parkNanos(10_000_000);
        return ByteBuffer.allocate(Integer.BYTES + 1).putInt(1).put(next).clear();
      }
      return ByteBuffer.allocate(Integer.BYTES + FRAME_BYTES).putInt(FRAME_BYTES).put(next).clear();
    }

    @Override
    public ByteBuffer translateSent(ByteBuffer plain) {
      return plain;
    }

    @Override
    public int heldBytes() {
      return received.size();
    }
  }
}
