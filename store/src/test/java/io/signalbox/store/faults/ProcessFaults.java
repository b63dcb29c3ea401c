package io.signalbox.store.faults;

import static io.signalbox.store.SimulatedCluster.host;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.RecordCodec;
import io.signalbox.store.protocol.Writer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Faults of a node's process. */
final class ProcessFaults {
  /** The promise: commits resume within a second of any node being killed or frozen. */
  static final Duration MAX_GAP = Duration.ofSeconds(1);

  private ProcessFaults() {}

  static void kill(Trial trial) {
    int node = trial.victim();
    trial.kill(node);
    expectServiceWithout(trial, node);
    trial.start(node);
  }

  /** No socket is closed, so nobody is told. */
  static void vanish(Trial trial) {
    int node = trial.victim();
    trial.network.isolate(host(node));
    trial.losePower(node);
    expectServiceWithout(trial, node);
    trial.network.healAll();
    trial.start(node);
  }

  static void pause(Trial trial) {
    int node = trial.victim();
    trial.note("pause %s", host(node));
    trial.cluster.process(node).pause();
    expectServiceWithout(trial, node);
    trial.cluster.process(node).resume();
  }

  /**
   * A leader sleeps through an election and some commits. It wakes cut off from its peers, with a
   * clock that never noticed, to a caller who insists on asking it for a fresh version.
   */
  static void wakeDeposedLeader(Trial trial) {
    int lane = trial.random.nextInt(trial.layout.lanes());
    int node = trial.leaderOf(lane);
    Insister insister = new Insister(trial, node);
    trial.letPass(Duration.ofMillis(100));
    Simulation.Process process = trial.cluster.process(node);
    long pausedNanos = trial.simulation.nowNanos();
    trial.note("pause and cut %s, the leader of lane %d", host(node), lane);
    process.pause();
    trial.cluster.cut(node);
    trial.expectCommitsFor(trial.between(1200, 3000), MAX_GAP);

    long seen = trial.highestVersion();
    insister.askForFreshVersion(lane);
    trial.letPass(Duration.ofMillis(20));
    process.setClock(Duration.ofNanos(pausedNanos - trial.simulation.nowNanos()), 1);
    process.resume();
    trial.expectCommitsFor(trial.between(100, 2000), NetworkFaults.MAX_GAP);
    trial.network.healAll();

    trial.await("an answer from the old leader", () -> insister.answered, Duration.ofSeconds(10));
    assertThat(insister.versions).allMatch(version -> version >= seen, "at least " + seen);
    insister.process.kill();
  }

  /** One thread hangs, as in a sync on a sick disk, while the rest of its node looks well. */
  static void stallThread(Trial trial) {
    int node = trial.victim();
    String name = trial.anyOf(List.copyOf(trial.cluster.loops(node).keySet()));
    Duration stall = trial.between(300, 8000);
    trial.note("%s of %s stalls for %s", name, host(node), stall);
    trial.cluster.loops(node).get(name).stall(stall);
    trial.expectCommitsFor(stall, NetworkFaults.MAX_GAP);
  }

  /** Every clock gets its own rate and a jump: forwards by up to days, or backwards for a while. */
  static void wrongClocks(Trial trial) {
    int backwards = trial.victim();
    Duration step = trial.between(1, 3_600_000);
    for (int node : trial.allNodes()) {
      Duration jump =
          node == backwards ? step.negated() : trial.between(0, 1 << trial.random.nextInt(1, 29));
      double rate = trial.random.nextDouble(0.5, 2);
      trial.note("the clock of %s jumps by %s and runs at %.2f", host(node), jump, rate);
      trial.cluster.process(node).setClock(jump, rate);
    }
    trial.expectCommitsFor(trial.between(2000, 7000), NetworkFaults.MAX_GAP);
    for (int node : trial.allNodes()) {
      trial.cluster.process(node).setClock(node == backwards ? step : Duration.ZERO, 1);
    }
  }

  private static void expectServiceWithout(Trial trial, int node) {
    trial.expectCommitsFor(trial.between(0, trial.random.nextBoolean() ? 1500 : 9000), MAX_GAP);
    if (trial.random.nextBoolean()) {
      assertThat(trial.status().hasCaughtUp(node))
          .as("the status of a node that is gone")
          .isFalse();
    }
  }

  /** Speaks to one node directly, since the real client would leave a node that has gone quiet. */
  private static final class Insister implements Link.Receiver {
    final Simulation.Process process;
    final List<Long> versions = new ArrayList<>();
    final Link link;
    boolean answered;

    Insister(Trial trial, int node) {
      process = trial.simulation.newProcess();
      Loop loop = process.newLoop();
      link =
          trial
              .network
              .host("insister")
              .connect(loop, trial.cluster.settings.nodes().get(node), Calls.MAX_FRAME_BYTES, this);
      link.send(
          RecordCodec.encode(
              Message.Hello.fromOutside(Message.Role.CLIENT, trial.cluster.settings.cluster())));
    }

    void askForFreshVersion(int lane) {
      link.send(new Writer(16).putByte(Calls.FRESH).putByte(lane).putLong(1).finish());
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      if (frame.get() == Calls.ANSWERS) {
        answered = true;
        frame.getLong();
        if (frame.get() == Calls.VERSION) {
          versions.add(frame.getLong());
        }
      }
    }

    @Override
    public void onClosed() {}
  }
}
