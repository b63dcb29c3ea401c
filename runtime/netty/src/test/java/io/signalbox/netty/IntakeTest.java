package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Link.Place;
import io.signalbox.runtime.Network;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A port hears an urgent first frame behind a flood, and tells when its places are scarce. */
@Timeout(60)
class IntakeTest {
  private static final byte[] URGENT = {0, 0, 0, 1, 7};

  private record Heard(int rank, Place place) {}

  private final NettyRuntime host = new NettyRuntime();
  private final List<Socket> sockets = new ArrayList<>();
  private final AtomicInteger takenIn = new AtomicInteger();
  private final BlockingQueue<Heard> heard = new LinkedBlockingQueue<>();
  private volatile Duration costOfASocket = Duration.ZERO;

  @AfterEach
  void stop() throws IOException {
    costOfASocket = Duration.ZERO;
    for (Socket socket : sockets) {
      socket.close();
    }
    host.close();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void anUrgentSocketPassesAFloodFromItsOwnHost() throws Exception {
    Network.Listener port = listen(1000);
    costOfASocket = Duration.ofMillis(100);
    for (int i = 0; i < 300; i++) {
      connect(port);
    }

    assertThat(speak(port).rank).isLessThan(250);
  }

  @Test
  void aFullPortLendsAPlaceAndTakesItBack() throws Exception {
    Network.Listener port = listen(1);
    assertThat(speak(port).place).isEqualTo(Place.ORDINARY);

    assertThat(speak(port).place).isEqualTo(Place.BORROWED);
    assertThat(sockets.getLast().getInputStream().read()).isNegative();
  }

  @Test
  void aPlaceThatIsFreedJustAfterThatIsScarce() throws Exception {
    Network.Listener port = listen(10);
    for (int i = 0; i < 10; i++) {
      assertThat(speak(port).place).isEqualTo(Place.ORDINARY);
    }
    assertThat(speak(port).place).isEqualTo(Place.BORROWED);

    sockets.getFirst().close();
    while (port.room().clients() == 0) {
      Thread.sleep(1);
    }

    assertThat(speak(port).place).isEqualTo(Place.SCARCE);
  }

  private Network.Listener listen(int places) {
    var acceptor = new Network.Acceptor(host.newLoop("test"), this::takeIn);
    return host.network()
        .limitedTo(() -> Integer.MAX_VALUE, () -> places)
        .favouring(ByteBuffer.wrap(URGENT)::equals)
        .listen(new Address("127.0.0.1", 0), 1, List.of(acceptor));
  }

  private Socket connect(Network.Listener port) throws IOException {
    sockets.add(new Socket("127.0.0.1", port.address().port()));
    return sockets.getLast();
  }

  private Heard speak(Network.Listener port) throws Exception {
    connect(port).getOutputStream().write(URGENT);
    return heard.take();
  }

  private Link.Receiver takeIn(Link link) {
    int rank = takenIn.incrementAndGet();
    LockSupport.parkNanos(costOfASocket.toNanos());
    return new Link.Receiver() {
      @Override
      public void onFrame(ByteBuffer frame) {
        heard.add(new Heard(rank, link.place()));
      }

      @Override
      public void onClosed() {}
    };
  }
}
