package io.signalbox.store.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.SimulatedNetwork;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.DiskException;
import io.signalbox.runtime.Loop;
import io.signalbox.store.Shape;
import io.signalbox.store.SimulatedCluster;
import io.signalbox.store.StoreNode;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.protocol.StoreTuning;
import io.signalbox.storechecker.RecordedRun;
import io.signalbox.storechecker.Recording;
import io.signalbox.storechecker.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A simulated cluster under recorded load, and the means to harm it and to demand things of it.
 * Everything follows from the seed. All the while its threads stall at random, and syncs lag, so
 * that there is something unsynced and something half done whenever a fault strikes.
 */
final class Trial {
  static final int CLIENTS = 4;

  /** What an answer that is on its way gets to arrive. */
  static final Duration ANSWER_TIME = Duration.ofMillis(500);

  /** How long a cluster that has all its nodes back may take until all have caught up. */
  private static final Duration MAX_RECOVERY = Duration.ofSeconds(30);

  private static final RecordedRun.Load LOAD = new RecordedRun.Load(6, Duration.ofMillis(20), true);

  /** Files roll every second or so, where {@link SimulatedCluster#TINY} rolls them constantly. */
  private static final StoreTuning SMALL = StoreTuning.small(1 << 12, 64 << 10, 1 << 20);

  /** How long moves may take, once nothing is in their way. */
  private static final Duration MAX_REBALANCE = Duration.ofSeconds(60);

  final SimulatedCluster cluster;
  final Simulation simulation;
  final SimulatedNetwork network;
  final RandomGenerator random;

  private final Loop operator;
  private final List<String> story = new ArrayList<>();
  private final boolean[] diskMayFail;

  /** The nodes that have not been removed. */
  private final List<Integer> nodes = new ArrayList<>();

  private final Set<Integer> leaving = new TreeSet<>();
  private RecordedRun run;

  Trial(long seed, Shape shape, boolean carries) {
    IntStream.range(0, shape.nodes()).forEach(nodes::add);
    StoreTuning usual = seed % 2 == 0 ? SimulatedCluster.TINY : SMALL;
    cluster = new SimulatedCluster(seed, shape, carries ? SimulatedCluster.CARRYING : usual);
    simulation = cluster.simulation;
    network = cluster.network;
    random = simulation.random();
    operator = simulation.newProcess().newLoop();
    diskMayFail = new boolean[cluster.disks.length];
    network.setDelay(
        Duration.ofNanos(50_000), Duration.ofNanos(random.nextLong(200_000, 3_000_000)));
    allNodes().forEach(this::superviseProcess);
    stallSomeLoops();
  }

  /** Starts the load, and lets it write enough that there are checkpoints and trimmed logs. */
  void begin() {
    awaitRecovery();
    startLoad();
    expectCommitsFor(between(1000, 3000), Duration.ofSeconds(1));
  }

  void startLoad() {
    run =
        RecordedRun.start(
            "trial",
            Stream.generate(cluster::connect).limit(CLIENTS).toList(),
            LOAD,
            random.nextLong(),
            simulation::nowNanos);
  }

  Verdict end() {
    CompletableFuture<Recording> recording = run.finish();
    await("the final reads", recording::isDone, Duration.ofMinutes(1));
    return recording.join().check();
  }

  List<Integer> allNodes() {
    return List.copyOf(nodes);
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  Duration between(int minMillis, int maxMillis) {
    return Duration.ofNanos(random.nextLong(minMillis * 1_000_000L, maxMillis * 1_000_000L));
  }

  /** Any node, but more often than not the leader. */
  int victim() {
    return random.nextBoolean() ? leader() : anyOf(allNodes());
  }

  int leader() {
    StoreStatus status = awaitStatus("a leader", it -> it.leader().isPresent());
    return nodeAt(
        status
            .view()
            .orElseThrow()
            .layout()
            .member(status.leader().orElseThrow())
            .orElseThrow()
            .address());
  }

  /** Nodes are admitted one at a time, so its ids are this class's numbers for them. */
  Layout layout() {
    return awaitStatus("a layout", it -> it.view().isPresent()).view().orElseThrow().layout();
  }

  int idOf(int node) {
    return awaitStatus(
            "its admission",
            it ->
                it.view()
                    .flatMap(view -> view.layout().memberAt(SimulatedCluster.address(node)))
                    .isPresent())
        .view()
        .orElseThrow()
        .layout()
        .memberAt(SimulatedCluster.address(node))
        .orElseThrow()
        .id();
  }

  /** The voters, or else the replicas of one partition. */
  List<Integer> anyReplicas() {
    Layout layout = layout();
    return random.nextBoolean()
        ? layout.voters()
        : layout.replicas(random.nextInt(layout.partitions()));
  }

  /** Whether these voters may fail together. Two of five may be most of a partition's replicas. */
  boolean canSpare(Layout layout, List<Integer> voters) {
    return voters.size() < 2
        || layout.placements().stream()
            .noneMatch(it -> Planner.losesMajority(it.replicas(), voters::contains));
  }

  List<Integer> nodesWithData() {
    return nodes.stream().filter(node -> node >= cluster.shape.orderOnly()).toList();
  }

  /** Starts a new node, and waits until it has been admitted. */
  void addNode() {
    int node = cluster.add();
    note("add %s", SimulatedCluster.host(node));
    nodes.add(node);
    superviseProcess(node);
    idOf(node);
  }

  /** Asks for any node to be removed that the store can do without, and tells which. */
  int removeAnyNode() {
    Layout layout = layout();
    return remove(
        anyOf(
            layout.members().stream()
                .filter(
                    it -> !it.leaving() && Planner.objectionToRemoving(layout, it.id()).isEmpty())
                .map(it -> nodeAt(it.address()))
                .toList()));
  }

  int remove(int node) {
    note("remove %s", SimulatedCluster.host(node));
    int id = idOf(node);
    leaving.add(node);
    awaitStatus(
        "the start of a removal",
        status -> {
          operator.execute(() -> storeOperator().remove(id, _ -> {}));
          return status
              .view()
              .flatMap(it -> it.layout().member(id))
              .filter(it -> !it.leaving())
              .isEmpty();
        });
    return node;
  }

  /** Returns once the change has begun. */
  void setCopies(int copies) {
    note("%d copies", copies);
    askUntil(it -> it.copies() == copies, () -> storeOperator().setCopies(copies, _ -> {}));
  }

  /** The same. */
  void setVoters(int voters) {
    note("%d voters", voters);
    askUntil(
        it -> it.redundancy().voters() == voters, () -> storeOperator().setVoters(voters, _ -> {}));
  }

  private void askUntil(Predicate<Layout> isChanged, Runnable ask) {
    awaitStatus(
        "the start of a change",
        status -> {
          boolean hasBegun = status.view().filter(it -> isChanged.test(it.layout())).isPresent();
          if (!hasBegun) {
            operator.execute(ask);
          }
          return hasBegun;
        });
  }

  /** Waits for all moves to end, with no longer than the gap between any two commits. */
  void awaitBalance(Duration maxGap) {
    long endNanos = simulation.nowNanos() + MAX_REBALANCE.toNanos();
    for (StoreStatus status = status(); !status.isBalanced(); status = status()) {
      assertThat(simulation.nowNanos() < endNanos)
          .as("balance in time, but:%n%s", status.render())
          .isTrue();
      expectCommitsFor(Duration.ofMillis(300), maxGap);
    }
    note("balanced");
    leaving.forEach(this::kill);
    nodes.removeAll(leaving);
    leaving.clear();
  }

  void stopCleanly(int node) {
    note("stop %s", SimulatedCluster.host(node));
    CompletableFuture<StoreNode.Stopped> stopped = new CompletableFuture<>();
    cluster.node(node).prepareToStop(stopped::complete);
    await("a clean stop", stopped::isDone, Duration.ofSeconds(5));
    kill(node);
  }

  long acknowledgedCount() {
    return run.acknowledgedCount();
  }

  long highestVersion() {
    return run.highestVersion();
  }

  /** Adds a line to what a failure prints. */
  void note(String format, Object... arguments) {
    story.add(
        String.format(Locale.ROOT, "%8.3f s  ", simulation.nowNanos() / 1e9)
            + format.formatted(arguments));
  }

  String story() {
    return String.join("\n", story);
  }

  boolean isDown(int node) {
    return cluster.process(node).isKilled();
  }

  /** Lets the node stop for its disk's sake, until it next starts. Any other stop is a failure. */
  void allowDiskFailure(int node) {
    diskMayFail[node] = true;
  }

  /** Real files keep appends in the process's memory, so even a kill may lose what is unsynced. */
  void kill(int node) {
    note("kill %s", SimulatedCluster.host(node));
    cluster.process(node).kill();
    if (simulation.nowNanos() % 2 == 0) {
      cluster.disks[node].losePower();
    }
  }

  /** Cuts the power in the middle of one of the node's next writes, without waiting for that. */
  void failMidWrite(int node, int maxChanges) {
    note("power fails soon on %s", SimulatedCluster.host(node));
    allowDiskFailure(node);
    cluster.disks[node].failAfterChanges(random.nextInt(maxChanges));
  }

  /** Tells whether unsynced bytes were lost. */
  boolean losePower(int node) {
    long lostBytes = cluster.losePower(node);
    note("power lost on %s, and %d bytes", SimulatedCluster.host(node), lostBytes);
    return lostBytes > 0;
  }

  void start(int node) {
    note("start %s", SimulatedCluster.host(node));
    diskMayFail[node] = false;
    cluster.start(node);
    superviseProcess(node);
  }

  void letPass(Duration duration) {
    simulation.runFor(duration);
  }

  void await(String what, BooleanSupplier condition, Duration limit) {
    assertThat(simulation.runUntil(condition, limit)).as("%s within %s", what, limit).isTrue();
  }

  /** Lets the time pass, and the next commit come, with no longer than the gap between any two. */
  void expectCommitsFor(Duration duration, Duration maxGap) {
    long endNanos = simulation.nowNanos() + duration.toNanos();
    do {
      long count = acknowledgedCount();
      await("a commit", () -> acknowledgedCount() > count, maxGap);
    } while (simulation.nowNanos() < endNanos);
  }

  /**
   * The same, for when most replicas write no checkpoint. After the least time commits may stop,
   * but only if the leader says that its order log has reached its bound.
   */
  void expectCommitsWhileTheOrderLogHasRoom(Duration least, Duration duration, Duration maxGap) {
    long beganNanos = simulation.nowNanos();
    do {
      long count = acknowledgedCount();
      Duration passed = Duration.ofNanos(simulation.nowNanos() - beganNanos);
      if (!simulation.runUntil(() -> acknowledgedCount() > count, maxGap)) {
        assertThat(passed).as("the time until commits stopped").isGreaterThanOrEqualTo(least);
        assertThat(status().view().filter(it -> it.leadersLog().isFull()))
            .as("a full order log, since commits have stopped")
            .isPresent();
        note("the order log is full");
      }
    } while (simulation.nowNanos() - beganNanos < duration.toNanos());
  }

  /** Earlier commits may still be answered, however late. None that is sent from now on may be. */
  void expectNoCommitsFor(Duration duration) {
    LongSupplier count = run.acknowledgedCountFromNow();
    letPass(ANSWER_TIME.plus(duration));
    assertThat(count.getAsLong()).as("commits acknowledged without a quorum").isZero();
  }

  /** With no help from anyone, every node must catch up and there must be a leader. */
  void awaitRecovery() {
    awaitStatus(
        "recovery",
        status -> status.allHaveCaughtUp() && status.health() != StoreStatus.Health.UNAVAILABLE);
    note("all have caught up");
  }

  StoreStatus status() {
    CompletableFuture<StoreStatus> status = new CompletableFuture<>();
    operator.execute(() -> storeOperator().status(status::complete));
    await("a status", status::isDone, Duration.ofSeconds(10));
    return status.join();
  }

  private StoreOperator storeOperator() {
    return new StoreOperator(operator, network.host("operator"), "test", cluster.addresses());
  }

  private int nodeAt(Address address) {
    return cluster.addresses().indexOf(address);
  }

  private StoreStatus awaitStatus(String what, Predicate<StoreStatus> condition) {
    long endNanos = simulation.nowNanos() + MAX_RECOVERY.toNanos();
    while (true) {
      StoreStatus status = status();
      if (condition.test(status)) {
        return status;
      }
      assertThat(simulation.nowNanos() < endNanos)
          .as(() -> what + " within " + MAX_RECOVERY + ", but:\n" + status.render())
          .isTrue();
      letPass(Duration.ofMillis(50));
    }
  }

  private void superviseProcess(int node) {
    Simulation.Process process = cluster.process(node);
    process.onThrow(
        thrown -> {
          note("%s stops: %s", SimulatedCluster.host(node), thrown.getMessage());
          if (!(thrown instanceof DiskException && diskMayFail[node])) {
            throw thrown;
          }
          process.kill();
        });
  }

  private void stallSomeLoops() {
    simulation.after(between(1, 6), this::stallSomeLoops);
    for (int node : nodes) {
      cluster
          .loops(node)
          .forEach(
              (name, loop) -> {
                if (random.nextInt(name.startsWith("store-sync") ? 2 : 100) == 0) {
                  loop.stall(between(0, random.nextInt(20) == 0 ? 30 : 4));
                }
              });
    }
  }
}
