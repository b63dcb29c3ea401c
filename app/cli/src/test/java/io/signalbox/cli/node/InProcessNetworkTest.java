package io.signalbox.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.SimulatedNetwork;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.InProcessNetwork;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InProcessNetworkTest {
  private static final Address OWN = new Address("node", 1);
  private static final int MAX_FRAME_BYTES = 100_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork real = new SimulatedNetwork(simulation);
  private final Network network = new InProcessNetwork(real.host("node"));
  private final Loop loop = simulation.newProcess().newLoop();
  private final End near = new End();
  private final End far = new End();
  private Network.Listener listener;

  @BeforeEach
  void connect() {
    var acceptor = new Network.Acceptor(simulation.newProcess().newLoop(), far::on);
    listener = network.listen(OWN, MAX_FRAME_BYTES, List.of(acceptor));
    near.on(network.connect(loop, OWN, MAX_FRAME_BYTES, near));
  }

  @Test
  void framesArriveInOrderAndThenTheClose() {
    byte[] lent = "ab".getBytes(UTF_8);
    near.link.sendLent(lent, 1, "c".getBytes(UTF_8));
    lent[0] = 'x';
    near.send("d");
    near.link.close();
    near.send("dropped");
    assertThat(near.heard).isEmpty();
    settle();

    assertThat(near.link.isInProcess()).isTrue();
    assertThat(far.heard).containsExactly("ac", "d", "closed");
    assertThat(near.heard).containsExactly("closed");
  }

  @Test
  void noFrameArrivesAfterAClose() {
    settle();
    far.send("a");
    near.link.close();
    far.link.close();
    settle();

    assertThat(near.heard).containsExactly("closed");
    assertThat(far.heard).containsExactly("closed");
  }

  @Test
  void aReceiverThatDoesNotReadHoldsUpItsSender() {
    settle();
    far.link.setReading(false);
    int sent = 0;
    for (; near.link.isWritable(); sent++) {
      near.send("x".repeat(MAX_FRAME_BYTES));
      settle();
    }
    assertThat(sent).isLessThan(20);
    assertThat(far.heard).isEmpty();

    far.link.setReading(true);
    settle();
    assertThat(far.heard).hasSize(sent);
    assertThat(near.heard).containsExactly("writable");
    assertThat(near.link.isWritable()).isTrue();
  }

  @Test
  void aCloseWaitsBehindUnreadFrames() {
    settle();
    far.link.setReading(false);
    near.send("a");
    near.link.close();
    settle();
    assertThat(far.heard).isEmpty();

    far.link.setReading(true);
    settle();
    assertThat(far.heard).containsExactly("a", "closed");
  }

  @Test
  void aFrameOverTheLimitClosesTheLink() {
    near.send("x".repeat(MAX_FRAME_BYTES + 1));
    near.send("a");
    settle();

    assertThat(far.heard).containsExactly("closed");
    assertThat(near.heard).containsExactly("closed");
  }

  @Test
  void othersStillReachThePortUntilItCloses() {
    End stranger = new End();
    stranger.on(real.host("other").connect(loop, OWN, MAX_FRAME_BYTES, stranger));
    stranger.send("a");
    settle();
    assertThat(far.heard).containsExactly("a");
    assertThat(far.link.isInProcess()).isFalse();

    listener.close();
    End late = new End();
    late.on(network.connect(loop, OWN, MAX_FRAME_BYTES, late));
    settle();
    assertThat(late.heard).containsExactly("closed");
  }

  private void settle() {
    simulation.runFor(Duration.ofSeconds(1));
  }

  private static final class End implements Link.Receiver {
    private final List<String> heard = new ArrayList<>();
    private Link link;

    End on(Link own) {
      link = own;
      return this;
    }

    void send(String text) {
      link.send(ByteBuffer.wrap(text.getBytes(UTF_8)));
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
