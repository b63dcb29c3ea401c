package io.signalbox.store;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.store.lane.Lane;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Context;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Message.LaneReport;
import io.signalbox.store.protocol.Message.Report;
import io.signalbox.store.protocol.View;
import io.signalbox.store.replica.Checkpoints;
import io.signalbox.store.replica.Sequencer;
import io.signalbox.store.replica.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One node of the built-in store. A transaction passes through its parts in this order:
 *
 * <pre>
 * {@link Front} -> {@link Lane} (Raft) -> {@link Sequencer} (merge, resolve) -> {@link Shard}
 * </pre>
 *
 * and {@link Checkpoints} lets the lanes forget. This class builds those parts, each on its loop,
 * and keeps them told of the cluster. Its own state belongs to the control loop, which it shares
 * with the sequencer. There is no way to stop a node but to stop its loops: every start is a
 * recovery.
 */
public final class StoreNode {
  /** A handover takes milliseconds, unless a successor is busy catching up. */
  private static final Duration MAX_HANDOVER = Duration.ofSeconds(3);

  /** After its last lane has gone, a node stays to answer the commits that it had taken. */
  private static final Duration LINGER = Duration.ofMillis(250);

  private final StoreSettings settings;
  private final int self;
  private final Function<String, Loop> newLoop;
  private final Network network;
  private final Disk disk;
  private final SplittableRandom random;
  private final Loop loop;
  private final Identity identity;
  private final Gossip gossip;
  private final Mailbox gossipMailbox;
  private final List<Mailbox> mailboxes = new ArrayList<>();
  private final List<Front> fronts = new ArrayList<>();
  private final Map<Integer, LaneReport> laneReports = new TreeMap<>();
  private final Network.Listener listener;
  private Parts parts;
  private String obstacle = "waiting for most nodes to agree on the cluster's identity";
  private long checkpointRound;
  private boolean stopping;

  /**
   * Starts a node, which listens at once and serves when it has recovered. A disk that is full,
   * failing or beyond repair throws {@link io.signalbox.runtime.DiskException}, here or in a loop.
   *
   * @param self this node's place in the settings' list, from zero
   * @param newLoop gives a loop of the given name, with a thread of its own; any loop may call it
   */
  public static StoreNode start(
      StoreSettings settings,
      int self,
      Function<String, Loop> newLoop,
      Network network,
      Disk disk,
      RandomGenerator random) {
    StoreNode node = new StoreNode(settings, self, newLoop, network, disk, random);
    node.loop.execute(node::tick);
    return node;
  }

  private StoreNode(
      StoreSettings settings,
      int self,
      Function<String, Loop> newLoop,
      Network network,
      Disk disk,
      RandomGenerator seeds) {
    this.settings = settings;
    this.self = self;
    this.newLoop = newLoop;
    this.network = network;
    this.disk = disk;
    this.random = new SplittableRandom(seeds.nextLong());
    this.identity = new Identity(settings, self, disk);
    this.loop = newLoop.apply("store-control");
    this.gossip = new Gossip(loop);
    this.gossipMailbox = newMailbox(loop);
    for (int i = 0; i < settings.frontLoops(); i++) {
      Loop frontLoop = newLoop.apply("store-front-" + i);
      fronts.add(new Front(frontLoop, this, identity.hello(), settings.nodes().size()));
    }
    this.listener =
        network.listen(
            settings.nodes().get(self),
            Calls.MAX_FRAME_BYTES,
            fronts.stream()
                .map(front -> new Network.Acceptor(front.loop(), front::accept))
                .toList());
  }

  /** Where it listens, which tells the port if the settings said zero. */
  public Address address() {
    return listener.address();
  }

  /** The cluster as this node hears it. Any thread may ask, and is answered on a loop. */
  public void status(Consumer<StoreStatus> done) {
    loop.execute(() -> done.accept(currentStatus()));
  }

  /**
   * Prepares to be stopped: the node calls itself unfit, so its lanes pass to other leaders and do
   * not come back. Nothing depends on this. It only spares the store an election.
   *
   * @param done is told, on a loop, whether the node has come to lead no lane
   */
  public void handOver(Consumer<Boolean> done) {
    loop.execute(
        () -> {
          stopping = true;
          sendReport();
          publish(false);
          awaitSuccessors(loop.nowNanos() + MAX_HANDOVER.toNanos(), done);
        });
  }

  private void awaitSuccessors(long endNanos, Consumer<Boolean> done) {
    View view = currentStatus().view();
    // Its vote may be needed until a successor has been elected.
    boolean handedOver =
        laneReports.keySet().stream().allMatch(lane -> view.leader(lane).orElse(self) != self);
    boolean hopeless = view.reports().keySet().stream().noneMatch(view::isKeepingUp);
    if (handedOver || hopeless || loop.nowNanos() - endNanos >= 0) {
      loop.schedule(LINGER, () -> done.accept(handedOver));
    } else {
      loop.schedule(Context.TICK, () -> awaitSuccessors(endNanos, done));
    }
  }

  private StoreStatus currentStatus() {
    Layout layout =
        parts == null ? new Layout(0, settings.nodes().size(), settings.lanes()) : parts.layout();
    return new StoreStatus(settings.nodes(), gossip.view(layout, self, report()).reports());
  }

  /** From any loop. */
  void onReport(int node, Object link, Report report) {
    loop.execute(
        () -> {
          if (gossip.hear(node, link, report)) {
            publish(false);
          }
        });
  }

  /** From any loop. */
  void onPeerClosed(Object link) {
    loop.execute(() -> gossip.forget(link));
  }

  /** From any loop. Calls back on the control loop. */
  void report(Consumer<Report> done) {
    loop.execute(() -> done.accept(report()));
  }

  private void tick() {
    loop.schedule(Context.TICK, this::tick);
    gossip.tick(report());
    if (parts == null && identity.confirm(gossip.clusterIds(), random)) {
      assemble(new Layout(identity.clusterId(), settings.nodes().size(), settings.lanes()));
    }
    if (gossip.audibleNodes().size() < settings.nodes().size() - 1) {
      mailboxes.forEach(mailbox -> mailbox.keepOnly(gossip.audibleNodes()));
    }
    sendReport();
    publish(true);
  }

  private Report report() {
    return new Report(
        identity.clusterId(),
        settings.lanes(),
        stopping ? StoreStatus.STOPPING : obstacle,
        parts == null ? 0 : parts.sequencer().appliedRound(),
        checkpointRound,
        List.copyOf(laneReports.values()));
  }

  private void sendReport() {
    Report report = report();
    for (int node = 0; node < settings.nodes().size(); node++) {
      if (node != self) {
        gossipMailbox.send(node, report);
      }
    }
  }

  private void publish(boolean isTick) {
    if (parts == null) {
      return;
    }
    Report own = report();
    View view = gossip.view(parts.layout(), self, own);
    parts.sequencer().onView(view, isTick);
    parts.lanes().values().forEach(lane -> lane.onView(view));
    fronts.forEach(front -> front.publish(parts, own.appliedRound(), own.leadership()));
    if (isTick) {
      parts.checkpoints().tick(view, parts.sequencer().judgedWeight());
    }
  }

  private void onLaneReport(LaneReport report) {
    LaneReport before = laneReports.put(report.lane(), report);
    if (before == null
        || before.leading() != report.leading()
        || before.isJoined() != report.isJoined()) {
      sendReport();
      publish(false);
    }
  }

  private void onCheckpointChange(String newObstacle, long round) {
    obstacle = newObstacle;
    checkpointRound = round;
    publish(false);
  }

  private void assemble(Layout layout) {
    List<Integer> partitions = layout.partitionsOf(self);
    Map<Integer, Integer> shardOf = new HashMap<>();
    int shardCount = settings.shardLoops();
    IntStream.range(0, partitions.size())
        .forEach(i -> shardOf.put(partitions.get(i), i * shardCount / partitions.size()));
    List<Shard> shards = new ArrayList<>();
    for (int i = 0; i < shardCount; i++) {
      int shard = i;
      List<Integer> own = partitions.stream().filter(p -> shardOf.get(p) == shard).toList();
      shards.add(new Shard(newLoop.apply("store-shard-" + i), layout, own));
    }
    Sequencer sequencer = new Sequencer(context(layout, loop), shards);
    Checkpoints checkpoints =
        new Checkpoints(
            context(layout, newLoop.apply("store-checkpoints")),
            sequencer,
            shards,
            (newObstacle, round) -> loop.execute(() -> onCheckpointChange(newObstacle, round)));
    Loop choreLoop = newLoop.apply("store-chores");
    Map<Integer, Lane> lanes = new TreeMap<>();
    for (int lane = 0; lane < layout.lanes(); lane++) {
      if (layout.laneReplicas(lane).contains(self)) {
        lanes.put(
            lane,
            new Lane(
                lane,
                context(layout, newLoop.apply("store-lane-" + lane)),
                newLoop.apply("store-sync-" + lane),
                choreLoop,
                sequencer,
                report -> loop.execute(() -> onLaneReport(report))));
      }
    }
    parts = new Parts(layout, lanes, sequencer, checkpoints, shards, shardOf);
    obstacle = "loading its checkpoint";
    checkpoints.start();
    lanes.values().forEach(Lane::start);
  }

  private Context context(Layout layout, Loop owner) {
    return new Context(
        self, layout, settings.tuning(), disk, owner, newMailbox(owner), random.split());
  }

  private Mailbox newMailbox(Loop owner) {
    Mailbox mailbox =
        new Mailbox(
            owner,
            network,
            settings.nodes(),
            identity.hello(),
            message -> parts.deliver(self, message));
    mailboxes.add(mailbox);
    return mailbox;
  }
}
