package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
class StrangersTest {
  private static final int MAX_STRANGERS = 4;
  private static final int FLOOD = 100;
  private static final int PATIENCE_MILLIS = 20_000;

  private final NettyRuntime host = new NettyRuntime();
  private final List<Socket> sockets = new ArrayList<>();
  private final int port =
      host.network()
          .limitingStrangers(() -> MAX_STRANGERS)
          .listen(
              new Address("127.0.0.1", 0),
              1,
              List.of(new Network.Acceptor(host.newLoop("test"), StrangersTest::echo)))
          .address()
          .port();

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    host.close();
  }

  @Test
  void aFloodOfIdleConnectionsKeepsOnlyItsNewestAndHarmsNoLinkThatHasSpoken() throws IOException {
    Socket member = connect("127.0.0.1");
    assertThat(isServed(member)).isTrue();

    flood();

    assertThat(isServed(member)).isTrue();
    assertThat(isServed(connect("127.0.0.1"))).isTrue();
  }

  /** Only Linux answers on all of 127.0.0.0/8. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aFloodDoesNotPushOutTheSlowHandshakeOfAnotherAddress() throws IOException {
    Socket slow = connect("127.0.0.2");

    flood();

    assertThat(isServed(slow)).isTrue();
  }

  /** Returns once all but its last few have been closed. */
  private void flood() throws IOException {
    List<Socket> idle = new ArrayList<>();
    for (int i = 0; i < FLOOD; i++) {
      idle.add(connect("127.0.0.1"));
    }
    for (Socket socket : idle.subList(0, FLOOD - MAX_STRANGERS)) {
      assertThat(socket.getInputStream().read()).isNegative();
    }
  }

  private Socket connect(String from) throws IOException {
    sockets.add(new Socket("127.0.0.1", port, InetAddress.getByName(from), 0));
    sockets.getLast().setSoTimeout(PATIENCE_MILLIS);
    return sockets.getLast();
  }

  private static boolean isServed(Socket socket) throws IOException {
    socket.getOutputStream().write(new byte[Integer.BYTES]);
    return socket.getInputStream().readNBytes(Integer.BYTES).length == Integer.BYTES;
  }

  private static Link.Receiver echo(Link link) {
    return new Link.Receiver() {
      @Override
      public void onFrame(ByteBuffer frame) {
        link.send(frame);
      }

      @Override
      public void onClosed() {}
    };
  }
}
