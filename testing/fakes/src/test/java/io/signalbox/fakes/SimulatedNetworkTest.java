package io.signalbox.fakes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Network;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final Address SERVER = new Address("server", 1);
  private static final int MAX_FRAME_BYTES = 1 << 20;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulation);
  private final Simulation.Process serverProcess = simulation.newProcess();
  private final End server = new End();
  private End client;

  @BeforeEach
  void connect() {
    listen(serverProcess);
    client = dial(SERVER);
    settle();
  }

  @Test
  void aThrottledLinkCarriesSoMuchASecondAndLosesNothing() {
    network.throttle(client.link, 100);
    IntStream.range(0, 200).forEach(_ -> client.send("6 each"));
    settle();
    assertThat(server.heard).hasSizeBetween(99, 100);

    network.throttle(client.link, 0);
    server.send("back");
    settle();
    assertThat(server.heard).hasSizeBetween(99, 100);
    assertThat(client.heard).containsExactly("back");

    network.throttle(client.link, Long.MAX_VALUE);
    settle();
    assertThat(server.heard).hasSize(200);
  }

  @Test
  void framesKeepTheirOrderAndComeBeforeTheClose() {
    List<String> sent = IntStream.range(0, 100).mapToObj(Integer::toString).toList();
    sent.forEach(client::send);
    client.link.close();
    settle();
    assertThat(server.heard)
        .startsWith(sent.toArray(String[]::new))
        .endsWith("closed")
        .hasSize(101);
    assertThat(client.heard).containsExactly("closed");
  }

  @Test
  void aCutIsSilentAndLosesNothing() {
    network.cut("client", "server");
    client.send("a");
    client.link.close();
    settle();
    assertThat(server.heard).isEmpty();
    network.heal("client", "server");
    settle();
    assertThat(server.heard).containsExactly("a", "closed");
  }

  @Test
  void aOneWayCutLetsTheOtherWayThrough() {
    network.cutOneWay("client", "server");
    client.send("a");
    server.send("b");
    settle();
    assertThat(server.heard).isEmpty();
    assertThat(client.heard).containsExactly("b");
  }

  @Test
  void aRefusalIsHiddenByIsolation() {
    network.isolate("server");
    End refused = dial(new Address("server", 2));
    settle();
    assertThat(refused.heard).isEmpty();
    network.healAll();
    settle();
    assertThat(refused.heard).containsExactly("closed");
  }

  @Test
  void aResetLosesWhatIsInFlight() {
    client.send("a");
    server.send("b");
    network.reset("server", "client");
    settle();
    assertThat(server.heard).containsExactly("closed");
    assertThat(client.heard).containsExactly("closed");
    assertThat(network.linksOf("server")).isEmpty();
  }

  @Test
  void aKilledProcessClosesItsLinksAndFreesItsPort() {
    assertThatThrownBy(() -> listen(simulation.newProcess()))
        .isInstanceOf(UncheckedIOException.class);
    serverProcess.kill();
    settle();
    assertThat(client.heard).containsExactly("closed");
    assertThat(server.heard).isEmpty();
    listen(simulation.newProcess());
    dial(SERVER).send("again");
    settle();
    assertThat(server.heard).containsExactly("again");
  }

  @Test
  void aPausedReaderPushesBackUntilItReads() {
    server.link.setReading(false);
    client.link.send(ByteBuffer.allocate(Link.MAX_UNSENT_BYTES));
    settle();
    assertThat(client.link.isWritable()).isFalse();
    assertThat(server.heard).isEmpty();
    server.link.setReading(true);
    settle();
    assertThat(client.link.isWritable()).isTrue();
    assertThat(client.heard).containsExactly("writable");
  }

  @Test
  void aPausedReaderStillSeesTheClose() {
    server.link.setReading(false);
    client.link.close();
    settle();
    assertThat(server.heard).containsExactly("closed");
  }

  @Test
  void anOversizedFrameClosesTheLink() {
    client.link.send(ByteBuffer.allocate(MAX_FRAME_BYTES + 1));
    settle();
    assertThat(server.heard).containsExactly("closed");
    assertThat(client.heard).endsWith("closed");
  }

  private void listen(Simulation.Process process) {
    Network.Acceptor acceptor =
        new Network.Acceptor(
            process.newLoop(),
            link -> {
              server.link = link;
              return server;
            });
    network.host("server").listen(SERVER, MAX_FRAME_BYTES, List.of(acceptor));
  }

  private End dial(Address address) {
    End end = new End();
    end.link =
        network
            .host("client")
            .connect(simulation.newProcess().newLoop(), address, MAX_FRAME_BYTES, end);
    return end;
  }

  private void settle() {
    simulation.runFor(Duration.ofSeconds(10));
  }

  private static final class End implements Link.Receiver {
    final List<String> heard = new ArrayList<>();
    Link link;

    void send(String text) {
      link.send(UTF_8.encode(text));
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      heard.add(UTF_8.decode(frame).toString());
    }

    @Override
    public void onWritable() {
      heard.add("writable");
    }

    @Override
    public void onClosed() {
      heard.add("closed");
    }
  }
}
