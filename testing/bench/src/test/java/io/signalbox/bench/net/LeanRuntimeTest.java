package io.signalbox.bench.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeanRuntimeTest {
  private static final int MAX_FRAME_BYTES = 1 << 20;
  private static final String CLOSED = "closed";

  private final LeanRuntime runtime = new LeanRuntime(Optional.of("127.0.0.2"));
  private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
  private Loop loop;
  private ServerSocket door;

  @BeforeEach
  void start() throws IOException {
    door = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
    assumeTrue(LeanRuntime.isAvailable());
    loop = runtime.newLoop("lean", Duration.ofNanos(500_000));
  }

  @AfterEach
  void stop() throws IOException {
    runtime.close();
    door.close();
  }

  @Test
  void framesOfAnySizeCrossWholeAndInOrderThoughThePeerReadsLate() throws Exception {
    Random random = new Random(1);
    List<byte[]> frames =
        IntStream.range(0, 400)
            .mapToObj(number -> new byte[random.nextInt(1 << (number % 21))])
            .toList();
    frames.forEach(random::nextBytes);
    Link link = connect();

    try (Socket peer = door.accept()) {
      CompletableFuture.runAsync(
              () -> frames.forEach(frame -> link.send(ByteBuffer.wrap(frame))), loop)
          .join();
      DataInputStream in = new DataInputStream(peer.getInputStream());
      DataOutputStream out = new DataOutputStream(peer.getOutputStream());
      for (byte[] frame : frames) {
        assertThat(in.readNBytes(in.readInt())).isEqualTo(frame);
        out.writeInt(frame.length);
        out.write(frame);
        assertThat(next()).isEqualTo(ByteBuffer.wrap(frame));
      }
    }
    assertThat(next()).isEqualTo(CLOSED);
  }

  @Test
  void aCloseIsHeardThatCameTogetherWithTheLastFrame() throws Exception {
    connect();
    CompletableFuture<Void> bothCame = new CompletableFuture<>();

    try (Socket peer = door.accept()) {
      DataOutputStream out = new DataOutputStream(peer.getOutputStream());
      out.writeInt(0);
      assertThat(next()).isEqualTo(ByteBuffer.allocate(0));
      loop.execute(
          () -> {
            heard.add("busy");
            bothCame.join();
          });
      assertThat(next()).isEqualTo("busy");
      out.writeInt(0);
    } finally {
      bothCame.complete(null);
    }
    assertThat(next()).isEqualTo(ByteBuffer.allocate(0));
    assertThat(next()).isEqualTo(CLOSED);
  }

  @Test
  void aLengthOverTheLimitClosesTheLink() throws Exception {
    connect();

    try (Socket peer = door.accept()) {
      new DataOutputStream(peer.getOutputStream()).writeInt(MAX_FRAME_BYTES + 1);
      assertThat(next()).isEqualTo(CLOSED);
    }
  }

  @Test
  void aLinkThatCannotConnectCloses() throws Exception {
    door.close();
    connect();

    assertThat(next()).isEqualTo(CLOSED);
  }

  @Test
  void timersRunInTheOrderOfTheirTimesUnlessCancelled() throws Exception {
    loop.execute(
        () -> {
          loop.schedule(Duration.ZERO, () -> heard.add("first"));
          loop.schedule(Duration.ofMillis(20), () -> heard.add("last"));
          loop.schedule(Duration.ZERO, () -> heard.add("never")).cancel();
        });

    assertThat(List.of(next(), next())).containsExactly("first", "last");
  }

  private Link connect() {
    Address address = new Address("127.0.0.1", door.getLocalPort());
    Link.Receiver receiver =
        new Link.Receiver() {
          @Override
          public void onFrame(ByteBuffer frame) {
            heard.add(frame);
          }

          @Override
          public void onClosed() {
            heard.add(CLOSED);
          }
        };
    return CompletableFuture.supplyAsync(
            () -> runtime.connect(loop, address, MAX_FRAME_BYTES, receiver), loop)
        .join();
  }

  private Object next() throws InterruptedException {
    return heard.poll(30, SECONDS);
  }
}
