package io.signalbox.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.Simulation;
import io.signalbox.history.ClientKind;
import io.signalbox.history.Event;
import io.signalbox.history.Reply;
import io.signalbox.history.Request;
import io.signalbox.history.Step;
import io.signalbox.history.load.Client;
import io.signalbox.history.load.Load;
import io.signalbox.history.load.WireClient;
import io.signalbox.protocol.OpCode;
import io.signalbox.runtime.Address;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a dead client's lock goes, on a built-in store whose disks turn slow about when it dies. */
class SlowCleanupTest {
  private static final Duration TIMEOUT = ofSeconds(4);
  private static final Duration STEP = ofMillis(330);
  private static final int HOLDERS = 24;
  private static final Request ASK = Request.of(Step.read(OpCode.EXISTS, "/", false));

  private final World world = World.of(new Simulation(1), Shape.quiet(3, StoreTuning.DEFAULT));
  private final Cluster cluster = new Cluster(world);
  private final List<Duration> silences = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"330, false", "330, true", "417, false", "417, true", "500, false", "500, true"})
  void aCleanupIsInTimeOnSlowDisks(int syncMillis, boolean pausesAServer) {
    Duration latest = TIMEOUT.plusSeconds(5);

    loseHolders(ofMillis(syncMillis), pausesAServer);

    assertThat(silences).allSatisfy(it -> assertThat(it).isBetween(TIMEOUT, latest));
  }

  /** Much depends on the moment, so holders die one after another while the trouble begins. */
  private void loseHolders(Duration sync, boolean pausesAServer) {
    List<Holder> holders = new ArrayList<>();
    for (int i = 0; i < HOLDERS; i++) {
      holders.add(new Holder("/lock-" + i));
    }
    for (int i = 0; i < HOLDERS; i++) {
      world.simulation().after(STEP.multipliedBy(i), holders.get(i)::die);
    }
    cluster.runUntil(() -> false, TIMEOUT);
    for (StoreMachine node : cluster.backend().machines()) {
      node.disk.setSyncTime(world.simulation(), sync);
    }
    cluster.runUntil(() -> false, TIMEOUT);
    if (pausesAServer) {
      cluster.serverMachines().getFirst().process().pause();
    }
    assertThat(cluster.runUntil(() -> silences.size() == HOLDERS, ofSeconds(30))).isTrue();
  }

  private Duration now() {
    return Duration.ofNanos(world.simulation().nowNanos());
  }

  /** A client with a lock, and another that waits for it at a server which is never paused. */
  private final class Holder implements Client.Owner {
    private final Simulation.Process process = world.simulation().newProcess();
    private final Client client;
    private int connections;
    private Duration died;

    Holder(String lock) {
      client = connect(process, cluster.servers(), TIMEOUT);
      Client waiter =
          connect(world.simulation().newProcess(), cluster.servers().subList(1, 3), ofSeconds(40));
      assertThat(cluster.runUntil(() -> connections == 2, ofSeconds(10))).isTrue();
      call(client, Step.create(lock, "", Step.EPHEMERAL));
      call(waiter, Step.read(OpCode.EXISTS, lock, true));
      keepAsking(waiter);
    }

    /** So that no event waits for its next ping. */
    private void keepAsking(Client waiter) {
      waiter.send(ASK, _ -> world.simulation().after(ofSeconds(2), () -> keepAsking(waiter)));
    }

    void die() {
      client.send(ASK, _ -> {});
      died = now();
      world.simulation().after(ofMillis(1), process::kill);
    }

    private Client connect(Simulation.Process in, List<Address> servers, Duration timeout) {
      return new WireClient(
          in.newLoop(),
          world.network().host(Cluster.CLIENTS),
          new Load(servers, "/", 1, 1, timeout, Duration.ZERO),
          ClientKind.JAVA,
          world.dice().random(),
          this);
    }

    private void call(Client caller, Step step) {
      List<Reply> replies = new ArrayList<>();
      caller.send(Request.of(step), replies::add);
      cluster.runUntil(() -> !replies.isEmpty(), TIMEOUT);
      assertThat(replies).singleElement().matches(Reply::isOk);
    }

    @Override
    public void onEvent(Event event) {
      silences.add(now().minus(died));
    }

    @Override
    public void onConnected() {
      connections++;
    }

    @Override
    public void onDisconnected() {}

    @Override
    public void onEnded() {}
  }
}
