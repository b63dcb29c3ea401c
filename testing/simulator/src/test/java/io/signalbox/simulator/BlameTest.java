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
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.SlowSender;
import io.signalbox.server.slow.Cause;
import io.signalbox.server.slow.SlowQuery;
import io.signalbox.server.slow.SlowRequest;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The slow log finds the cause, over the built-in store and its real disks and links. */
class BlameTest implements Client.Owner {
  private final World world = World.of(new Simulation(1), Shape.quiet(2, StoreTuning.DEFAULT));
  private final Cluster cluster = new Cluster(world);
  private final BuiltInBackend store = (BuiltInBackend) cluster.backend();
  private final Loop loop = world.simulation().newProcess().newLoop();
  private int connected;
  private int examinations;
  private boolean isWriting;

  @BeforeEach
  void keepSlowLogs() {
    for (ServerMachine machine : cluster.serverMachines()) {
      StoreOperator operator = store.operatorAt(machine.name);
      machine
          .server
          .admin()
          .keepSlowLog(
              () -> Instant.EPOCH.plusNanos(world.simulation().nowNanos()),
              done -> {
                examinations++;
                operator.loop().execute(() -> operator.examine(done));
              },
              _ -> {});
    }
    run(ofSeconds(5));
    setThreshold(100);
  }

  @Test
  void aSoundClusterNotesNothingAndAsksNothing() {
    writeWhile(4, false, () -> {});

    assertThat(causes()).isEmpty();
    assertThat(examinations).isZero();
  }

  @ParameterizedTest
  @CsvSource({"70, 3, false", "300, 3, false", "300, 2, false", "300, 3, true"})
  void slowDisksAreBlamedEvenForTheConflictsThatTheyCause(int millis, int disks, boolean isShared) {
    writeWhile(4, isShared, () -> slowDisks(disks, millis));

    assertThat(causes()).containsOnlyKeys(Cause.DISK);
    assertThat(slowOn(0).slowest().getFirst().reason()).contains("to sync", disks + " of 3 nodes");
    assertThat(examinations).isLessThanOrEqualTo(2 * 8);
  }

  @Test
  void aServersSlowLinkIsBlamed() {
    writeWhile(4, false, () -> slowLink("server-1", 80));

    assertThat(slowOn(0).counts()).containsOnlyKeys(Cause.LINK);
    assertThat(slowOn(1).counts()).isEmpty();
  }

  @Test
  void slowLinksOfTheStoreAreBlamed() {
    writeWhile(4, false, () -> store.machines().forEach(it -> slowLink(it.name, 60)));

    assertThat(causes()).containsOnlyKeys(Cause.LINK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"store-1", "store-2", "store-3"})
  void oneStoreNodesSlowLinkIsBlamedOnThatNode(String host) {
    writeWhile(4, false, () -> slowLink(host, 150));

    assertThat(causes().keySet()).isSubsetOf(Cause.LINK);
    assertThat(slowOn(0).slowest()).allSatisfy(it -> assertThat(it.reason()).contains(host));
  }

  @ParameterizedTest
  @ValueSource(strings = {"server-1", "server-2"})
  void theSlowLinkOfAContendedZnodesOwnerIsBlamedOnBothServers(String host) {
    writeWhile(8, true, () -> slowLink(host, 120));

    assertThat(causes()).containsOnlyKeys(Cause.LINK);
  }

  @Test
  void aContendedZnodeIsBlamedWhereTheSameWritesApartAreNotSlow() {
    slowDisks(3, 5);
    setThreshold(40);
    writeWhile(16, false, () -> {});
    assertThat(causes()).isEmpty();

    writeWhile(16, true, () -> {});

    assertThat(causes()).containsOnlyKeys(Cause.CONTENTION);
    // Chance decides which server's clients lose the races.
    assertThat(List.of(slowOn(0), slowOn(1)))
        .flatMap(SlowQuery.Answer::slowest)
        .extracting(SlowRequest::path)
        .containsOnly("/shared/n-");
  }

  @Test
  void aPauseOfTheServerIsNotBlamedOnTheStore() {
    Simulation.Process process = cluster.serverMachines().getFirst().process();
    slowDisks(3, 5);
    writeWhile(
        16,
        false,
        () -> {
          process.pause();
          run(ofMillis(800));
          process.resume();
        });

    assertThat(slowOn(0).counts()).containsOnlyKeys(Cause.PAUSE);
  }

  private void setThreshold(int millis) {
    cluster.serverMachines().forEach(it -> it.server.admin().setSlowThreshold(ofMillis(millis)));
  }

  private void slowDisks(int count, int millis) {
    for (StoreMachine node : store.machines().subList(0, count)) {
      node.disk.setSyncTime(world.simulation(), ofMillis(millis));
    }
  }

  private void slowLink(String host, int millis) {
    world.network().setSlowSender(host, new SlowSender(ofMillis(millis), 0));
  }

  /** Half of the clients are on each server. */
  private void writeWhile(int clients, boolean isShared, Runnable fault) {
    isWriting = true;
    for (int i = 0; i < clients; i++) {
      var load =
          new Load(List.of(cluster.servers().get(i % 2)), "/", 1, 1, ofSeconds(20), Duration.ZERO);
      int before = connected;
      Client client =
          new WireClient(
              loop,
              world.network().host(Cluster.CLIENTS),
              load,
              ClientKind.JAVA,
              world.dice().random(),
              this);
      assertThat(cluster.runUntil(() -> connected > before, ofSeconds(5))).isTrue();
      String path = isShared ? "/shared" : "/own-" + i;
      client.send(Request.of(Step.create(path, "", 0)), _ -> write(client, path));
    }
    run(ofSeconds(1));
    fault.run();
    run(ofSeconds(6));
    isWriting = false;
    run(ofSeconds(8));
  }

  /** Those of a shared znode are children with numbers, as in a lock or a queue. */
  private void write(Client client, String path) {
    if (isWriting) {
      client.send(
          Request.of(Step.create(path + "/n-", "", Step.SEQUENTIAL)),
          _ -> loop.schedule(ofMillis(10), () -> write(client, path)));
    }
  }

  private void run(Duration time) {
    cluster.runUntil(() -> false, time);
  }

  private SlowQuery.Answer slowOn(int server) {
    List<SlowQuery.Answer> answers = new ArrayList<>();
    var all = new SlowQuery(0, Long.MAX_VALUE, null, SlowQuery.MAX_LISTED);
    cluster.serverMachines().get(server).server.admin().slowRequests(all, answers::add);
    cluster.runUntil(() -> !answers.isEmpty(), ofSeconds(1));
    return answers.getFirst();
  }

  /** For each cause, its slowest request. */
  private Map<Cause, SlowRequest> causes() {
    Map<Cause, SlowRequest> all = new EnumMap<>(Cause.class);
    for (int server = 0; server < 2; server++) {
      slowOn(server).slowest().forEach(it -> all.putIfAbsent(it.cause(), it));
    }
    return all;
  }

  @Override
  public void onConnected() {
    connected++;
  }

  @Override
  public void onDisconnected() {}

  @Override
  public void onEvent(Event event) {}

  @Override
  public void onEnded() {}
}
