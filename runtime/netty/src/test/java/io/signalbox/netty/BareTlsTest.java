package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.io.DataInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** A link whose records go now through Netty and now past it, with the JDK's TLS as its peer. */
@Timeout(60)
@ParameterizedClass
@CsvSource({"TLSv1.3, clients", "TLSv1.2, clients", "TLSv1.3, either", "TLSv1.3, nodes"})
class BareTlsTest {
  private static final String CLOSED = "closed";
  private static TlsFiles files;

  private final BlockingQueue<Throwable> broken = new LinkedBlockingQueue<>();
  private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
  private final NettyRuntime host = new NettyRuntime(Transport.best(), broken::add);
  private final Loop loop = host.newLoop("test");
  private final Loop visitor = host.newLoop("visitor");
  private final Random random = new Random(1);
  private final Wire wire = new Wire();
  private final SSLSocket peer;
  private final boolean splitsFrames;
  private volatile Link link;

  BareTlsTest(String protocol, String port) throws Exception {
    splitsFrames = !port.equals("nodes");
    Tls tls = splitsFrames ? new Tls(files, true, port.equals("either")) : Tls.mutual(files);
    List<Network.Acceptor> acceptors = List.of(new Network.Acceptor(loop, this::accept));
    Address address =
        host.network()
            .securedBy(tls)
            .listen(new Address("127.0.0.1", 0), 1 << 20, acceptors)
            .address();
    wire.connect(new InetSocketAddress(address.host(), address.port()));
    wire.setTcpNoDelay(true);
    wire.setSoTimeout(30_000);
    var sockets = (SSLSocketFactory) files.blockingSockets();
    peer = (SSLSocket) sockets.createSocket(wire, address.host(), address.port(), false);
    peer.setEnabledProtocols(new String[] {protocol});
    exchange(1);
  }

  @BeforeAll
  static void makeCertificate(@TempDir Path directory) throws Exception {
    files = certificateIn(directory);
  }

  static TlsFiles certificateIn(Path directory) throws Exception {
    List<String> command =
        new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
    command.addAll(
        List.of(
            "-genkeypair -keyalg EC -dname CN=test -keystore keys -storepass secret".split(" ")));
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
    KeyStore keys =
        KeyStore.getInstance(directory.resolve("keys").toFile(), "secret".toCharArray());
    List<X509Certificate> own = List.of((X509Certificate) keys.getCertificate("mykey"));
    return new TlsFiles((PrivateKey) keys.getKey("mykey", "secret".toCharArray()), own, own);
  }

  @AfterEach
  void stop() throws IOException {
    wire.close();
    host.close();
    assertThat(broken).isEmpty();
  }

  @Test
  void recordsMayComeWholeOrInAnyPieces() throws Exception {
    for (int i = 0; i < 300; i++) {
      wire.cuts = random.nextBoolean();
      exchange(random.nextInt(1 << random.nextInt(19)));
    }
  }

  @Test
  void recordsStayInOrderWhileTheKernelFillsAndEmpties() throws Exception {
    List<byte[]> sent = new ArrayList<>();
    while (CompletableFuture.supplyAsync(link::isWritable, loop).join()) {
      sent.addAll(send(5, random.nextInt(4000)));
    }
    for (int i = 0, first = sent.size(); i < sent.size(); i++) {
      receive(sent.get(i));
      if (i < first) {
        sent.addAll(send(1, 10));
      }
    }
    exchange(10);
    assertThat(CompletableFuture.supplyAsync(link::unsentBytes, loop).join()).isZero();
  }

  @Test
  void aBurstOfTinyFramesIsSentWhole() throws Exception {
    for (byte[] frame : send(40_000, 4)) {
      receive(frame);
    }
  }

  @Test
  void longFramesMayBeLent() throws Exception {
    for (int i = 0; i < 10; i++) {
      List<byte[]> frames = Stream.generate(() -> noise(random.nextInt(600_000))).limit(3).toList();
      loop.execute(() -> frames.forEach(it -> link.sendLent(it, it.length, new byte[0])));
      for (byte[] frame : frames) {
        receive(frame);
      }
    }
  }

  @Test
  void aPeerMayChangeItsKeys() throws Exception {
    for (int i = 0; i < 5; i++) {
      if (peer.getSession().getProtocol().equals("TLSv1.3")) {
        peer.startHandshake();
      }
      exchange(100);
    }
  }

  @Test
  void aGoodbyeIsAnswered() throws Exception {
    exchange(10);
    peer.shutdownOutput();

    assertThat(wire.getInputStream().read()).as("the type of a record").isIn(21, 23);
  }

  @Test
  void aDamagedRecordClosesTheLink() throws Exception {
    wire.damages = true;
    peer.getOutputStream().write(new byte[] {0, 0, 0, 1, 7});

    assertThat(heard.take()).isEqualTo(CLOSED);
  }

  private void exchange(int length) throws Exception {
    byte[] frame = noise(length);
    peer.getOutputStream().write(ByteBuffer.allocate(4 + length).putInt(length).put(frame).array());
    assertThat(heard.take()).isEqualTo(ByteBuffer.wrap(frame));
    receive(send(1, length).getFirst());
  }

  private List<byte[]> send(int count, int length) {
    List<byte[]> frames = Stream.generate(() -> noise(length)).limit(count).toList();
    Executor thread =
        random.nextBoolean() ? loop : task -> visitor.execute(() -> loop.handOver(task));
    CompletableFuture.runAsync(() -> frames.forEach(it -> link.send(ByteBuffer.wrap(it))), thread)
        .join();
    return frames;
  }

  private void receive(byte[] frame) throws IOException {
    var in = new DataInputStream(peer.getInputStream());
    assertThat(in.readNBytes(in.readInt())).isEqualTo(frame);
    if (splitsFrames) {
      assertThat(in.available()).as("bytes that are decrypted and unread").isZero();
    }
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private Link.Receiver accept(Link accepted) {
    link = accepted;
    return new Link.Receiver() {
      @Override
      public void onFrame(ByteBuffer frame) {
        heard.add(frame);
      }

      @Override
      public void onClosed() {
        heard.add(CLOSED);
      }
    };
  }

  /** What lies under the peer's TLS. It stays open after a goodbye. */
  private final class Wire extends Socket {
    boolean cuts;
    boolean damages;

    @Override
    public void shutdownOutput() {}

    @Override
    public OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(super.getOutputStream()) {
        @Override
        public void write(byte[] bytes, int start, int length) throws IOException {
          bytes[start + length - 1] ^= (byte) (damages ? 1 : 0);
          for (int at = 0; at < length; ) {
            int piece = Math.min(length - at, cuts ? 1 << random.nextInt(15) : length);
            out.write(bytes, start + at, piece);
            at += piece;
            LockSupport.parkNanos(cuts ? 200_000 : 0);
          }
        }
      };
    }
  }
}
