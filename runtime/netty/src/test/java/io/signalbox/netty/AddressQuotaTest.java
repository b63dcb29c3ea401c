package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Network;
import io.signalbox.runtime.Room;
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
class AddressQuotaTest {
  private final NettyRuntime host = new NettyRuntime();
  private final List<Socket> sockets = new ArrayList<>();
  private Network.Listener port = listen(host.network().limitedTo(() -> 2, 1));

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    host.close();
  }

  @Test
  void aLinkThatClosesMakesRoomForOneMore() throws IOException {
    assertThat(List.of(isAdmitted("127.0.0.1"), isAdmitted("127.0.0.1"), isAdmitted("127.0.0.1")))
        .containsExactly(true, true, false);
    sockets.getFirst().close();
    while (!isAdmitted("127.0.0.1")) {
      sockets.removeLast().close();
    }

    assertThat(isAdmitted("127.0.0.1")).isFalse();
  }

  /** Only Linux answers on all of 127.0.0.0/8. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void eachAddressHasItsOwn() throws IOException {
    assertThat(List.of(isAdmitted("127.0.0.1"), isAdmitted("127.0.0.1"), isAdmitted("127.0.0.2")))
        .containsOnly(true);
  }

  @Test
  void aPortLeavesTheProcessSomeDescriptors() throws IOException {
    port = listen(host.network().limitedTo(() -> 100, () -> 2));

    assertThat(List.of(isAdmitted("127.0.0.1"), isAdmitted("127.0.0.1"), isAdmitted("127.0.0.1")))
        .containsExactly(true, true, false);
  }

  @Test
  void aPortIsTightBeforeItTurnsAnAddressAway() throws IOException {
    assertThat(isAdmitted("127.0.0.1")).isTrue();
    assertThat(port.room().isTight()).isFalse();
    assertThat(isAdmitted("127.0.0.1")).isTrue();
    assertThat(port.room().isTight()).isTrue();
  }

  @Test
  void aPortThatHasTurnedALinkAwayStaysTightThoughItHasRoomAgain() throws Exception {
    port = listen(host.network().limitedTo(() -> 100, () -> 1));
    assertThat(port.room()).isEqualTo(new Room(1, false));
    assertThat(isAdmitted("127.0.0.1")).isTrue();
    assertThat(port.room()).isEqualTo(new Room(0, true));

    assertThat(isAdmitted("127.0.0.1")).isFalse();
    sockets.getFirst().close();
    while (port.room().clients() == 0) {
      Thread.sleep(1);
    }
    assertThat(port.room()).isEqualTo(new Room(1, true));
  }

  private Network.Listener listen(Network network) {
    var acceptor = new Network.Acceptor(host.newLoop("test"), AddressQuotaTest::greet);
    return network.listen(new Address("127.0.0.1", 0), 1, List.of(acceptor));
  }

  private boolean isAdmitted(String from) throws IOException {
    sockets.add(new Socket("127.0.0.1", port.address().port(), InetAddress.getByName(from), 0));
    return sockets.getLast().getInputStream().read() >= 0;
  }

  private static Link.Receiver greet(Link link) {
    link.send(ByteBuffer.allocate(0));
    return new Link.Receiver() {
      @Override
      public void onFrame(ByteBuffer frame) {}

      @Override
      public void onClosed() {}
    };
  }
}
