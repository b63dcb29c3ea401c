package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A busy port spends no signature on a client that has given up. */
@Timeout(60)
class AbandonedTlsTest {
  private static final int HANDSHAKE_RECORD = 0x16;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void onlyAClientThatStillWaitsIsAnswered(
      boolean hasLeft, boolean allowsPlaintext, @TempDir Path directory) throws Exception {
    assumeTrue(Transport.best() == Transport.EPOLL);
    Tls tls = new Tls(BareTlsTest.certificateIn(directory), false, allowsPlaintext);
    CompletableFuture<Void> release = new CompletableFuture<>();
    try (NettyRuntime host = new NettyRuntime(release::completeExceptionally)) {
      Loop loop = host.newLoop("test");
      List<Network.Acceptor> acceptors = List.of(new Network.Acceptor(loop, _ -> new Deaf()));
      Address address =
          host.network()
              .securedBy(tls)
              .listen(new Address("127.0.0.1", 0), 1024, acceptors)
              .address();
      loop.execute(release::join);

      try (Socket socket = new Socket(address.host(), address.port())) {
        socket.getOutputStream().write(clientHello());
        if (hasLeft) {
          socket.shutdownOutput();
        }
        release.complete(null);

        assertThat(socket.getInputStream().read() == HANDSHAKE_RECORD).isEqualTo(!hasLeft);
      }
    }
  }

  private static byte[] clientHello() throws Exception {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer record = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    byte[] hello = new byte[engine.wrap(ByteBuffer.allocate(0), record).bytesProduced()];
    record.flip().get(hello);
    return hello;
  }

  private static final class Deaf implements Link.Receiver {
    @Override
    public void onFrame(ByteBuffer frame) {}

    @Override
    public void onClosed() {}
  }
}
