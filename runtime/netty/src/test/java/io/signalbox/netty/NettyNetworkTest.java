package io.signalbox.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.ThreadMXBean;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(60)
@ParameterizedClass
@MethodSource("transports")
class NettyNetworkTest {
  private static final int MAX_FRAME_BYTES = 1 << 20;
  private static final String CLOSED = "closed";
  private static final String UNREACHABLE = "unreachable";
  private static final String WRITABLE = "writable";

  private final BlockingQueue<Throwable> broken = new LinkedBlockingQueue<>();
  private final BlockingQueue<End> accepted = new LinkedBlockingQueue<>();
  private final Transport transport;
  private final NettyRuntime host;
  private final Loop loop;
  private final Network.Listener listener;

  NettyNetworkTest(Transport transport) {
    this.transport = transport;
    host = new NettyRuntime(transport, broken::add);
    loop = host.newLoop("test");
    Network.Acceptor acceptor =
        new Network.Acceptor(
            loop,
            link -> {
              End end = new End();
              end.link = link;
              accepted.add(end);
              return end;
            });
    listener =
        host.network()
            .listen(
                new Address("127.0.0.1", 0),
                () -> MAX_FRAME_BYTES,
                List.of(acceptor),
                Map.of("ruok", () -> CompletableFuture.completedFuture("imok")));
  }

  static Stream<Transport> transports() {
    return Stream.of(Transport.best(), Transport.NIO).distinct();
  }

  @AfterEach
  void stop() {
    host.close();
    assertThat(broken).isEmpty();
  }

  @Test
  void framesOfAnySizeArriveInOrderThoughSentAndClosedBeforeConnecting() throws Exception {
    Random random = new Random(1);
    List<ByteBuffer> frames = new ArrayList<>();
    for (int size : new int[] {0, 1, 70_000, 3, MAX_FRAME_BYTES, 0, 200}) {
      byte[] bytes = new byte[size];
      random.nextBytes(bytes);
      frames.add(ByteBuffer.wrap(bytes));
    }
    End client =
        dial(
            new Address("localhost", listener.address().port()),
            link -> {
              frames.forEach(link::send);
              link.close();
            });
    End server = accepted.take();
    for (ByteBuffer frame : frames) {
      assertThat(server.heard.take()).isEqualTo(frame);
    }
    assertThat(server.heard.take()).isEqualTo(CLOSED);
    assertThat(client.heard.take()).isEqualTo(CLOSED);
  }

  @Test
  void aLinkThatCannotConnectIsClosed() throws Exception {
    listener.close();
    assertThat(dial(new Address("127.0.0.1", 1), _ -> {}).heard.take()).isEqualTo(CLOSED);
  }

  /** TCP has no route to a multicast address, so nothing is sent. */
  @Test
  void oneThatHasNoRouteSaysSoFirst() throws Exception {
    End end = dial(new Address("224.0.0.1", 1), _ -> {});
    assertThat(end.heard.take()).isEqualTo(UNREACHABLE);
    assertThat(end.heard.take()).isEqualTo(CLOSED);
  }

  @Test
  void aPortInUseIsNamed() {
    assertThatThrownBy(() -> host.network().listen(listener.address(), 1, List.of()))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessage("cannot listen on " + listener.address() + ": Address already in use");
  }

  @Test
  void aBadLengthClosesTheLinkAfterTheGoodFrames() throws Exception {
    for (int length : new int[] {-1, MAX_FRAME_BYTES + 1}) {
      try (Socket socket = socket()) {
        DataOutputStream output = new DataOutputStream(socket.getOutputStream());
        output.writeInt(0);
        output.writeInt(length);
        End server = accepted.take();
        assertThat(server.heard.take()).isEqualTo(ByteBuffer.allocate(0));
        assertThat(server.heard.take()).isEqualTo(CLOSED);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void aWordInPlaceOfTheFirstLengthIsAnswered() throws Exception {
    try (Socket socket = socket()) {
      socket.getOutputStream().write("ruok\n".getBytes(UTF_8));
      socket.shutdownOutput();
      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).isEqualTo("imok");
    }
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aRestingLinkReadsOnOnceItIsWokenOrItsTimeIsUp(boolean isWoken) throws Exception {
    assumeTrue(transport != Transport.NIO);
    End client = dial(listener.address(), link -> link.send(ByteBuffer.allocate(1)));
    End server = accepted.take();
    server.heard.take();
    onLoop(() -> client.link.send(ByteBuffer.allocate(2)));
    server.heard.take();
    Duration rest = isWoken ? Duration.ofHours(1) : Duration.ofMillis(300);
    long beganNanos = System.nanoTime();

    onLoop(() -> server.link.rest(rest.toNanos()));
    onLoop(() -> client.link.send(ByteBuffer.allocate(3)));
    if (isWoken) {
      onLoop(() -> server.link.rest(0));
    }

    assertThat(server.heard.take()).isEqualTo(ByteBuffer.allocate(3));
    assertThat(System.nanoTime() - beganNanos < rest.toNanos()).isEqualTo(isWoken);
  }

  @Test
  void aPausedReaderPushesBackAndThenGetsEverything() throws Exception {
    End client = dial(listener.address(), _ -> {});
    End server = accepted.take();
    int frames = 64;
    onLoop(
        () -> {
          server.link.setReading(false);
          for (int i = 0; i < frames; i++) {
            client.link.send(ByteBuffer.allocate(MAX_FRAME_BYTES).putInt(0, i));
          }
        });
    onLoop(() -> assertThat(client.link.isWritable()).isFalse());
    assertThat(server.heard).isEmpty();
    onLoop(() -> server.link.setReading(true));
    assertThat(client.heard.take()).isEqualTo(WRITABLE);
    for (int i = 0; i < frames; i++) {
      assertThat(((ByteBuffer) server.heard.take()).getInt()).isEqualTo(i);
    }
  }

  @Test
  void framesSentOneATurnStayWholeAndInOrderWhileTheKernelFillsAndEmpties() throws Exception {
    End client = dial(listener.address(), _ -> {});
    End server = accepted.take();
    onLoop(() -> server.link.setReading(false));
    Random random = new Random(1);
    List<ByteBuffer> frames = new ArrayList<>();
    Runnable sendOne =
        () -> {
          byte[] bytes = new byte[random.nextInt(20_000)];
          random.nextBytes(bytes);
          frames.add(ByteBuffer.wrap(bytes));
          client.link.send(frames.getLast());
        };
    while (CompletableFuture.supplyAsync(client.link::isWritable, loop).join()) {
      onLoop(sendOne);
    }
    onLoop(() -> server.link.setReading(true));
    for (int more = 0; more < 200; more++) {
      onLoop(sendOne);
    }
    for (ByteBuffer frame : frames) {
      assertThat(server.heard.take()).isEqualTo(frame);
    }
    assertThat(client.heard.take()).isEqualTo(WRITABLE);
  }

  @Test
  void aLinkThatHasEndedItsOutputDeliversAllAndListensUntilItsPeerCloses() throws Exception {
    End server;
    try (Socket peer = socket()) {
      server = accepted.take();
      onLoop(
          () -> {
            server.link.send(ByteBuffer.allocate(1), ByteBuffer.allocate(MAX_FRAME_BYTES));
            server.link.endOutput();
            server.link.send(ByteBuffer.allocate(1));
          });
      assertThat(peer.getInputStream().readAllBytes()).hasSize(Integer.BYTES + 1 + MAX_FRAME_BYTES);
      peer.getOutputStream().write(new byte[] {0, 0, 0, 1, 0});
      assertThat(server.heard.take()).isEqualTo(ByteBuffer.allocate(1));
    }
    assertThat(server.heard.take()).isEqualTo(CLOSED);
  }

  @Test
  void whatTheKernelHoldsForAPeerThatDoesNotReadIsUntaken() throws Exception {
    assumeTrue(transport == Transport.EPOLL);
    try (Socket peer = new Socket()) {
      peer.setReceiveBufferSize(4096);
      peer.connect(new InetSocketAddress(listener.address().host(), listener.address().port()));
      End server = accepted.take();
      onLoop(() -> assertThat(server.link.untakenBytes()).isZero());
      sendAndEnd(server, 40);
      assertThat(peer.getInputStream().read()).isZero();

      onLoop(() -> assertThat(server.link.untakenBytes()).isGreaterThan(20_000));
    }
  }

  private void sendAndEnd(End end, int frames) {
    onLoop(
        () -> {
          IntStream.range(0, frames).forEach(_ -> end.link.send(ByteBuffer.allocate(1000)));
          end.link.endOutput();
        });
  }

  @Test
  void aPausedReaderStillSeesTheClose() throws Exception {
    End client = dial(listener.address(), _ -> {});
    End server = accepted.take();
    onLoop(
        () -> {
          server.link.setReading(false);
          client.link.send(ByteBuffer.allocate(1));
          client.link.close();
        });
    assertThat(server.heard.take()).isEqualTo(ByteBuffer.allocate(1));
    assertThat(server.heard.take()).isEqualTo(CLOSED);
  }

  /** A short frame is written past Netty, and a long one through it. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, true", "1, false", "100000, true"})
  void whatCameBeforeAResetArrivesThoughAWriteFailsFirst(int writtenBytes, boolean isReading)
      throws Exception {
    Socket peer = socket();
    End server = accepted.take();
    peer.getOutputStream().write(new byte[] {0, 0, 0, 1, 0});
    assertThat(server.heard.take()).isEqualTo(ByteBuffer.allocate(1));
    onLoop(
        () -> {
          server.link.setReading(isReading);
          try (peer) {
            peer.setTcpNoDelay(true);
            peer.getOutputStream().write(new byte[] {0, 0, 0, 2, 0, 0});
            peer.setSoLinger(true, 0);
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
          if (writtenBytes > 0) {
            server.link.send(ByteBuffer.allocate(0), ByteBuffer.allocate(writtenBytes));
          }
        });

    assertThat(server.heard.take()).isEqualTo(ByteBuffer.allocate(2));
    assertThat(server.heard.take()).isEqualTo(CLOSED);
  }

  @Test
  void aTurnReadsLittleOfLongFramesHoweverManySocketsBringThem() throws Exception {
    List<SocketChannel> senders = new ArrayList<>();
    List<End> ends = new ArrayList<>();
    for (int number = 0; number < 200; number++) {
      senders.add(
          SocketChannel.open(new InetSocketAddress("127.0.0.1", listener.address().port())));
      ends.add(accepted.take());
    }
    List<ByteBuffer> frames = new ArrayList<>();
    LongAccumulator mostOfATurn = new LongAccumulator(Math::max, 0);
    onLoop(
        () -> {
          // The loop is held up meanwhile, so its next turn finds every socket ready.
          senders.forEach(sender -> frames.add(beginLongFrame(sender)));
          watchTurns(ends, 0, mostOfATurn);
        });

    for (int number = 0; number < senders.size(); number++) {
      try (SocketChannel sender = senders.get(number)) {
        sender.configureBlocking(true);
        sender.write(frames.get(number).limit(Integer.BYTES + MAX_FRAME_BYTES));
        assertThat(ends.get(number).heard.take()).isEqualTo(ByteBuffer.allocate(MAX_FRAME_BYTES));
      }
    }
    assertThat(mostOfATurn.get()).isBetween(1L, 8L << 20);
  }

  /** Both the line of long frames and a pause stop a socket's reading, and each must end. */
  @Test
  void linksThatPauseWhileLongFramesWaitInLineGetEveryFrame() throws Exception {
    List<ByteBuffer> frames =
        new Random(1)
            .ints(12, 0, 21)
            .mapToObj(bits -> ByteBuffer.allocate(bits % 2 == 0 ? MAX_FRAME_BYTES : 1 << bits))
            .toList();
    List<End> clients = new ArrayList<>();
    List<End> servers = new ArrayList<>();
    Random random = new Random(2);
    for (int number = 0; number < 40; number++) {
      clients.add(dial(listener.address(), _ -> {}));
      End server = accepted.take();
      server.onFrame =
          () -> {
            server.link.setReading(random.nextBoolean());
            loop.schedule(Duration.ofMillis(random.nextInt(5)), () -> server.link.setReading(true));
          };
      servers.add(server);
    }

    onLoop(() -> clients.forEach(client -> frames.forEach(client.link::send)));

    for (ByteBuffer frame : frames) {
      for (End server : servers) {
        assertThat(server.heard.take()).isEqualTo(frame);
      }
    }
  }

  @Test
  void aHeadAndABodyOfAnyLengthArriveAsOneFrame() throws Exception {
    End client = dial(listener.address(), _ -> {});
    End server = accepted.take();
    for (int length : List.of(0, 1, 3, 65_515, 65_516, 65_517, 65_520, 500_000)) {
      byte[] whole = new byte[16 + length];
      new Random(length).nextBytes(whole);
      ByteBuffer head = ByteBuffer.wrap(whole, 0, 16);
      ByteBuffer body = ByteBuffer.wrap(whole, 16, length);
      for (int copies = 1; copies <= 2; copies++) {
        int count = copies;
        onLoop(() -> IntStream.range(0, count).forEach(_ -> client.link.send(head, body)));
        for (int copy = 0; copy < copies; copy++) {
          assertThat(server.heard.take()).isEqualTo(ByteBuffer.wrap(whole));
        }
      }
    }
  }

  @Test
  void aLongBodyIsNotCopiedInTheHeap() throws Exception {
    End client = dial(listener.address(), _ -> {});
    ByteBuffer body = ByteBuffer.allocate(MAX_FRAME_BYTES - 16);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    onLoop(
        () -> {
          long before = threads.getCurrentThreadAllocatedBytes();
          client.link.send(ByteBuffer.allocate(16), body);
          assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(body.limit());
        });
  }

  @Test
  void aFloodOfNewSocketsIsNotAheadOfALaterTask() throws Exception {
    int flood = 200;
    CountDownLatch dealt = new CountDownLatch(flood);
    AtomicInteger takenIn = new AtomicInteger();
    Loop witness = host.newLoop("witness");
    // Sockets are dealt out in turn, so the witness shows how many the other loop has been given.
    List<Network.Acceptor> acceptors =
        List.of(acceptor(loop, takenIn::incrementAndGet), acceptor(witness, dealt::countDown));
    int port = host.network().listen(new Address("127.0.0.1", 0), 1, acceptors).address().port();
    CompletableFuture<Void> release = new CompletableFuture<>();
    loop.execute(release::join);
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int number = 0; number < 2 * flood; number++) {
        sockets.add(new Socket("127.0.0.1", port));
      }
      dealt.await();
      CompletableFuture<Integer> ahead = CompletableFuture.supplyAsync(takenIn::get, loop);
      release.complete(null);

      assertThat(ahead.join()).isLessThan(flood * 3 / 4);
      while (takenIn.get() < flood) {
        Thread.sleep(1);
      }
    } finally {
      release.complete(null);
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void aLinkTellsHowLongItsFrameHasWaitedToBeRead() throws Exception {
    assumeTrue(transport == Transport.EPOLL);
    Duration wait = Duration.ofMillis(200);
    CompletableFuture<Long> silentNanos = new CompletableFuture<>();
    Network.Acceptor busy =
        new Network.Acceptor(
            loop,
            link -> {
              End end = new End();
              end.onFrame = () -> silentNanos.complete(link.silentNanos());
              return end;
            });
    int port =
        host.network().listen(new Address("127.0.0.1", 0), 1, List.of(busy)).address().port();
    CompletableFuture<Void> release = new CompletableFuture<>();
    loop.execute(release::join);
    try (Socket socket = new Socket("127.0.0.1", port)) {
      Thread.sleep(wait);
      long sentNanos = System.nanoTime();
      socket.getOutputStream().write(new byte[] {0, 0, 0, 1, 7});
      Thread.sleep(wait);
      release.complete(null);

      // The kernel's coarse clock may lag.
      long errorNanos = wait.toNanos() / 2;
      assertThat(silentNanos.join())
          .isBetween(errorNanos, System.nanoTime() - sentNanos + errorNanos);
    } finally {
      release.complete(null);
    }
  }

  private static Network.Acceptor acceptor(Loop loop, Runnable onLink) {
    return new Network.Acceptor(
        loop,
        _ -> {
          onLink.run();
          return new End();
        });
  }

  @Test
  void aTaskOrAReceiverThatThrowsIsReported() throws Exception {
    IllegalStateException failure = new IllegalStateException();
    Runnable throwing =
        () -> {
          throw failure;
        };
    loop.execute(throwing);
    assertThat(broken.take()).isSameAs(failure);
    End client = dial(listener.address(), _ -> {});
    accepted.take().onFrame = throwing;
    onLoop(() -> client.link.send(ByteBuffer.allocate(1)));
    assertThat(broken.take()).isSameAs(failure);
  }

  @Test
  void aCancelledTimerNeverRuns() throws Exception {
    BlockingQueue<String> ran = new LinkedBlockingQueue<>();
    onLoop(
        () -> {
          loop.schedule(Duration.ZERO, () -> ran.add("cancelled")).cancel();
          loop.schedule(Duration.ofMillis(1), () -> ran.add("kept"));
        });
    assertThat(ran.take()).isEqualTo("kept");
  }

  /** Sends as much of the frame as the kernel takes, short of its last byte. */
  private static ByteBuffer beginLongFrame(SocketChannel sender) {
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + MAX_FRAME_BYTES);
    try {
      sender.configureBlocking(false);
      sender.write(frame.putInt(0, MAX_FRAME_BYTES).limit(MAX_FRAME_BYTES));
      return frame;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Notes by how much the unfinished frames grow between one turn's tasks and the next's. */
  private void watchTurns(List<End> ends, long bytesBefore, LongAccumulator growth) {
    long bytes = ends.stream().mapToLong(end -> end.link.unfinishedBytes()).sum();
    growth.accumulate(bytes - bytesBefore);
    loop.execute(() -> watchTurns(ends, bytes, growth));
  }

  private Socket socket() throws IOException {
    return new Socket(listener.address().host(), listener.address().port());
  }

  private End dial(Address address, Consumer<Link> first) {
    End end = new End();
    onLoop(
        () -> {
          end.link = host.network().connect(loop, address, MAX_FRAME_BYTES, end);
          first.accept(end.link);
        });
    return end;
  }

  private void onLoop(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }

  private static final class End implements Link.Receiver {
    final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
    volatile Runnable onFrame = () -> {};
    Link link;

    @Override
    public void onFrame(ByteBuffer frame) {
      onFrame.run();
      heard.add(frame);
    }

    @Override
    public void onWritable() {
      heard.add(WRITABLE);
    }

    @Override
    public void onUnreachable() {
      heard.add(UNREACHABLE);
    }

    @Override
    public void onClosed() {
      heard.add(CLOSED);
    }
  }
}
