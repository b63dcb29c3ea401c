package io.signalbox.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.Simulation;
import io.signalbox.history.ClientKind;
import io.signalbox.history.Event;
import io.signalbox.history.Request;
import io.signalbox.history.Step;
import io.signalbox.history.load.Client;
import io.signalbox.history.load.Load;
import io.signalbox.history.load.WireClient;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lost rack on three servers and three nodes of the built-in store, whose disks are slow. */
class LostRackTest {
  private static final Duration TIMEOUT = ofSeconds(10);
  private static final int NODES_EACH = 20;
  private static final int PER_MULTI = 250;

  private World world;
  private Cluster cluster;
  private Simulation.Process rackProcess;
  private Loop rackLoop;
  private Loop loop;
  private List<Session> rack;
  private List<Session> watchers;
  private int unanswered;
  private int events;
  private long firstEventNanos;

  @Test
  void itGoesInTimeBesideEmptyContainersAndABacklogOnUnequalDisks() {
    start(StoreTuning.DEFAULT);
    buildRack(3000);
    fillContainers(10_000);
    slowDown(70, 250, 400);
    keepWriting(1500);

    long lostNanos = loseRack();
    loop.schedule(TIMEOUT.minusSeconds(4), () -> emptyContainers(10_000));
    cluster.runUntil(() -> events == rack.size(), TIMEOUT.plusSeconds(5));

    assertThat(events).as("sessions whose watchers have heard of their end").isEqualTo(rack.size());
    assertThat(firstEventNanos - lostNanos).isGreaterThan(TIMEOUT.toNanos());
  }

  @Test
  void aSessionWithManyEphemeralsGoesInTimeOnASmallHeap() {
    int nodes = 25_000;
    start(StoreTuning.forMemory(64 << 20));
    watchers = sessions(1, loop, ofSeconds(40));
    rack = sessions(1, rackLoop, TIMEOUT);
    for (int from = 0; from < nodes; from += PER_MULTI) {
      int first = from;
      rack.getFirst()
          .send(multi(PER_MULTI, i -> Step.create("/" + (first + i), "", Step.EPHEMERAL)));
      awaitReplies();
      watchers.getFirst().send(Request.of(Step.read(OpCode.EXISTS, "/" + first, true)));
    }
    slowDown(400, 400, 400);

    loseRack();
    cluster.runUntil(() -> events == nodes / PER_MULTI, TIMEOUT.plusSeconds(5));

    assertThat(events).as("watched nodes that have gone").isEqualTo(nodes / PER_MULTI);
  }

  private void start(StoreTuning tuning) {
    world = World.of(new Simulation(1), Shape.quiet(3, tuning));
    cluster = new Cluster(world);
    rackProcess = world.simulation().newProcess();
    rackLoop = rackProcess.newLoop();
    loop = world.simulation().newProcess().newLoop();
  }

  private void buildRack(int sessions) {
    watchers = sessions(sessions, loop, ofSeconds(40));
    rack = sessions(sessions, rackLoop, TIMEOUT);
    int parents = sessions / 10;
    watchers.getFirst().send(multi(parents, i -> Step.create("/" + i, "", Step.PERSISTENT)));
    awaitReplies();
    for (int i = 0; i < sessions; i++) {
      int first = i * NODES_EACH;
      IntFunction<String> path = node -> "/" + (first + node) % parents + "/" + (first + node);
      rack.get(i)
          .send(multi(NODES_EACH, node -> Step.create(path.apply(node), "", Step.EPHEMERAL)));
    }
    awaitReplies();
    for (int i = 0; i < sessions; i++) {
      int first = i * NODES_EACH;
      String path = "/" + first % parents + "/" + first;
      watchers.get(i).send(Request.of(Step.read(OpCode.EXISTS, path, true)));
      watchers.get(i).send(Request.of(Step.read(OpCode.GET_CHILDREN, "/" + i % parents, true)));
    }
    awaitReplies();
  }

  private void fillContainers(int count) {
    for (int from = 0; from < count; from += PER_MULTI) {
      int first = from;
      Session worker = watchers.getFirst();
      worker.send(multi(PER_MULTI, i -> Step.createContainer("/c" + (first + i), "")));
      worker.send(
          multi(PER_MULTI, i -> Step.create("/c" + (first + i) + "/x", "", Step.PERSISTENT)));
    }
    awaitReplies();
  }

  private void emptyContainers(int count) {
    for (int from = 0; from < count; from += PER_MULTI) {
      int first = from;
      watchers
          .get(from / PER_MULTI)
          .send(multi(PER_MULTI, i -> Step.delete("/c" + (first + i) + "/x", Step.ANY_VERSION)));
    }
  }

  private void keepWriting(int count) {
    List<Session> writers = sessions(count, loop, ofSeconds(40));
    for (int i = 0; i < count; i++) {
      writers
          .get(i)
          .repeat(
              Request.of(Step.create("/w" + i, "", Step.PERSISTENT)),
              Request.of(Step.setData("/w" + i, "v", Step.ANY_VERSION)));
    }
    cluster.runUntil(() -> false, ofSeconds(5));
  }

  private void slowDown(int... syncMillis) {
    for (int i = 0; i < syncMillis.length; i++) {
      cluster
          .backend()
          .machines()
          .get(i)
          .disk
          .setSyncTime(world.simulation(), ofMillis(syncMillis[i]));
    }
    cluster.runUntil(() -> false, ofSeconds(3));
  }

  /** Gives the time of the last answer to any of its sessions. */
  private long loseRack() {
    rack.forEach(session -> session.send(Request.of(Step.read(OpCode.EXISTS, "/", false))));
    awaitReplies();
    rackProcess.kill();
    return now();
  }

  private long now() {
    return world.simulation().nowNanos();
  }

  private void awaitReplies() {
    assertThat(cluster.runUntil(() -> unanswered == 0, ofSeconds(60))).isTrue();
  }

  private List<Session> sessions(int count, Loop on, Duration timeout) {
    List<Session> sessions =
        IntStream.range(0, count).mapToObj(_ -> new Session(on, timeout)).toList();
    awaitReplies();
    return sessions;
  }

  private static Request multi(int count, IntFunction<Step> step) {
    return Request.multi(IntStream.range(0, count).mapToObj(step).toList());
  }

  private final class Session implements Client.Owner {
    private final Client client;
    private boolean hasConnected;

    Session(Loop on, Duration timeout) {
      unanswered++;
      client =
          new WireClient(
              on,
              world.network().host(Cluster.CLIENTS),
              new Load(cluster.servers(), "/", 1, 1, timeout, Duration.ZERO),
              ClientKind.JAVA,
              world.dice().random(),
              this);
    }

    void send(Request request) {
      unanswered++;
      client.send(
          request,
          reply -> {
            assertThat(reply.isOk()).as("%s", reply).isTrue();
            unanswered--;
          });
    }

    void repeat(Request first, Request then) {
      client.send(first, _ -> repeat(then, then));
    }

    @Override
    public void onConnected() {
      unanswered -= hasConnected ? 0 : 1;
      hasConnected = true;
    }

    @Override
    public void onDisconnected() {}

    @Override
    public void onEvent(Event event) {
      if (event.type() == EventType.DELETED) {
        firstEventNanos = events++ == 0 ? now() : firstEventNanos;
      }
    }

    @Override
    public void onEnded() {}
  }
}
