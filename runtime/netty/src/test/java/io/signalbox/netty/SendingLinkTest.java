package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.unix.Socket;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A link that is dialled and only sends, as a store node's to its peers, with TLS and without. */
@Timeout(60)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class SendingLinkTest {
  private static final int MAX_FRAME_BYTES = 2 << 20;
  private static TlsFiles files;

  private final BlockingQueue<Throwable> broken = new LinkedBlockingQueue<>();
  private final BlockingQueue<ByteBuffer> heard = new LinkedBlockingQueue<>();
  private final NettyRuntime host = new NettyRuntime(Transport.best(), broken::add);
  private final Loop loop = host.newLoop("sender");
  private final Loop visitor = host.newLoop("visitor");
  private final Loop peerLoop = host.newLoop("peer");
  private final CompletableFuture<Link> peer = new CompletableFuture<>();
  private final Random random = new Random(1);
  private final byte[] lent = new byte[MAX_FRAME_BYTES];
  private final List<byte[]> unheard = new ArrayList<>();
  private final NettyLink link;
  private Runnable onWritable = () -> {};

  SendingLinkTest(boolean hasTls) {
    Network network = hasTls ? host.network().securedBy(Tls.mutual(files)) : host.network();
    List<Network.Acceptor> acceptors = List.of(new Network.Acceptor(peerLoop, this::accept));
    Address address =
        network.listen(new Address("127.0.0.1", 0), MAX_FRAME_BYTES, acceptors).address();
    link =
        (NettyLink)
            CompletableFuture.supplyAsync(
                    () -> network.connect(loop, address, MAX_FRAME_BYTES, new Listener()), loop)
                .join();
  }

  @BeforeAll
  static void makeCertificate(@TempDir Path directory) throws Exception {
    files = BareTlsTest.certificateIn(directory);
  }

  @AfterEach
  void stop() {
    host.close();
    assertThat(broken).isEmpty();
  }

  @Test
  void itGoesPastNettyWithoutEverHearingAFrameAndKeepsTheOrder() throws Exception {
    for (int i = 0; i < 500; i++) {
      lend(1, 100);
    }
    assertAllHeard();
    lend(1, 100);
    assertAllHeard();

    assertThat(CompletableFuture.supplyAsync(() -> link.bare != null, loop).join())
        .isEqualTo(Transport.best() != Transport.NIO);
  }

  @Test
  void longLentFramesStayWholeAndInOrderWhileTheKernelFillsAndEmpties() throws Exception {
    lend(1, 100);
    assertAllHeard();
    for (int round = 0; round < 6; round++) {
      boolean reads = round % 2 == 0;
      peerLoop.execute(() -> peer.join().setReading(reads));
      for (int i = 0; i < 30; i++) {
        lend(random.nextInt(1, 5), random.nextBoolean() ? 300_000 : 1_200_000);
        lend(random.nextInt(3), 100);
      }
      peerLoop.execute(() -> peer.join().setReading(true));
      assertAllHeard();
    }
    assertThat(CompletableFuture.supplyAsync(link::unsentBytes, loop).join()).isZero();
  }

  /** A full socket stands in for a kernel that has no room at one call, and room at the next. */
  @Test
  void aFrameThatIsSentWhenRoomReturnsSparesTheRestOfTheRun() throws Exception {
    lend(20, 1_000_000);
    assertAllHeard();
    assumeTrue(Transport.best() != Transport.NIO, "only a native socket goes past Netty");
    var full = Socket.newSocketStream();
    try (var deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      full.setSendBufferSize(4096);
      full.connect(deaf.getLocalSocketAddress());
      for (int i = 0; i < 50; i++) {
        full.send(ByteBuffer.allocateDirect(1 << 20), 0, 1 << 20);
        Thread.sleep(10);
      }
      byte[] frame = new byte[340_000];
      random.nextBytes(frame);
      unheard.addAll(List.of(frame, new byte[] {7}));
      loop.execute(
          () -> {
            link.bare = full;
            onWritable = () -> link.send(ByteBuffer.wrap(new byte[] {7}));
            link.sendLent(frame, frame.length, new byte[0]);
          });
      assertAllHeard();
    } finally {
      full.close();
    }
  }

  /** In one turn, from an array that each frame overwrites. */
  private void lend(int count, int maxBytes) {
    List<byte[]> frames = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      frames.add(new byte[random.nextInt(maxBytes)]);
      random.nextBytes(frames.getLast());
    }
    unheard.addAll(frames);
    Executor thread =
        random.nextBoolean() ? loop : task -> visitor.execute(() -> loop.handOver(task));
    Runnable send =
        () -> {
          for (byte[] frame : frames) {
            System.arraycopy(frame, 0, lent, 0, frame.length);
            link.sendLent(lent, frame.length, new byte[0]);
            Arrays.fill(lent, 0, frame.length, (byte) 0);
          }
        };
    CompletableFuture.runAsync(send, thread).join();
  }

  private void assertAllHeard() throws InterruptedException {
    for (byte[] frame : unheard) {
      assertThat(heard.take()).isEqualTo(ByteBuffer.wrap(frame));
    }
    unheard.clear();
  }

  private Link.Receiver accept(Link accepted) {
    peer.complete(accepted);
    return new Listener();
  }

  private final class Listener implements Link.Receiver {
    @Override
    public void onFrame(ByteBuffer frame) {
      heard.add(frame);
    }

    @Override
    public void onWritable() {
      onWritable.run();
    }

    @Override
    public void onClosed() {}
  }
}
