package io.signalbox.store;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Disk;
import io.signalbox.runtime.DiskException;
import io.signalbox.runtime.FormatMismatch;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Mark;
import io.signalbox.runtime.Memory;
import io.signalbox.runtime.Network;
import io.signalbox.runtime.Release;
import io.signalbox.store.disk.WriteAheadLog;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.order.OrderNode;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.LogUpdate;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.Report;
import io.signalbox.store.replica.DataNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node of the built-in store. It has two working parts: an {@link OrderNode} for the order log
 * and a {@link DataNode} for the partitions. {@link Frontend}s pass them what comes in. Both parts
 * and the first frontend share the main loop, so one thread carries a round from socket to socket.
 *
 * <p>This class finds out which store the node belongs to, builds those parts, and keeps them told
 * of the other nodes. Its own state belongs to the control loop, which no commit or read waits for.
 * There is no way to stop a node but to stop its loops: every start is a recovery.
 */
public final class StoreNode {
  private static final Logger LOG = LoggerFactory.getLogger(StoreNode.class);

  /** A handover takes milliseconds, unless a successor is busy catching up. */
  private static final int MAX_HANDOVER_TICKS =
      (int) Duration.ofSeconds(3).dividedBy(NodeContext.TICK);

  /** Clients get this long to hear that the node is stopping, and to go elsewhere. */
  private static final Duration LINGER = Duration.ofMillis(250);

  private final StoreSettings settings;
  private final Function<String, Loop> newLoop;
  private final Network network;
  private final Disk disk;
  private final Memory memory;
  private final Function<String, Mark> marks;
  private final SplittableRandom random;
  private final Loop loop;
  private final Loop mainLoop;
  private final Loop backgroundLoop;
  private final Identity identity;
  private final Watchdog watchdog;
  private final Gossip gossip = new Gossip();
  private final Force force = new Force();
  private final BundleBudget budget = new BundleBudget();
  private final List<Mailbox> mailboxes = new ArrayList<>();
  private final List<Frontend> frontends = new ArrayList<>();
  private final List<Runnable> removalListeners = new ArrayList<>();
  private final Network.Listener listener;

  private Mailbox gossipMailbox;
  private Mailbox.Directory directory;
  private Optional<NodeComponents> parts = Optional.empty();
  private Report.Order order = Report.Order.NONE;
  private Report.Data data = Report.Data.NONE;
  private boolean isAboutToStop;
  private boolean stopping;

  /**
   * How a node was stopped.
   *
   * @param handedOver whether it had come to lead nothing
   * @param sealed whether it can come back while one of the other voters is down
   */
  public record Stopped(boolean handedOver, boolean sealed) {}

  /**
   * Starts a node, which listens at once and serves when it has recovered. A disk that is full,
   * failing or beyond repair throws {@link DiskException}, here or in a loop.
   *
   * @param newLoop gives a loop of the given name, with a thread of its own; any loop may call it
   * @param marks gives this machine's mark of the given name
   */
  public static StoreNode start(
      StoreSettings settings,
      Function<String, Loop> newLoop,
      Network network,
      Disk disk,
      Memory memory,
      Function<String, Mark> marks,
      RandomGenerator random) {
    StoreNode node = new StoreNode(settings, newLoop, network, disk, memory, marks, random);
    node.loop.execute(node::tick);
    return node;
  }

  private StoreNode(
      StoreSettings given,
      Function<String, Loop> newLoop,
      Network network,
      Disk disk,
      Memory memory,
      Function<String, Mark> marks,
      RandomGenerator seeds) {
    this.newLoop = newLoop;
    this.network = network;
    this.disk = disk;
    this.memory = memory;
    this.marks = marks;
    this.random = new SplittableRandom(seeds.nextLong());
    this.loop = newLoop.apply("store-control");
    this.mainLoop = newLoop.apply("store-main");
    this.watchdog = new Watchdog(loop);
    this.backgroundLoop =
        watchdog.watching(Watchdog.Chore.SMALL_FILES, newLoop.apply("store-chores"));
    // The port may be chosen only by listening, so what arrives meanwhile is held back.
    CompletableFuture<Void> built = new CompletableFuture<>();
    @SuppressWarnings("FutureReturnValueIgnored") // The task runs, and may fail, on the loop.
    Control control = new Control(task -> built.thenRun(() -> loop.execute(task)));
    for (int i = 0; i < given.frontLoops(); i++) {
      Loop front = i == 0 ? mainLoop : newLoop.apply("store-front-" + i);
      frontends.add(new Frontend(front, control, given, budget, random.split()));
    }
    this.listener =
        network.listen(
            given.address(),
            Message.MAX_FRAME_BYTES,
            frontends.stream()
                .map(frontend -> new Network.Acceptor(frontend.loop(), frontend::accept))
                .toList());
    this.settings = given.address().port() == 0 ? given.withAddress(listener.address()) : given;
    this.identity = identityOrClose(given.address().port() != 0);
    this.directory = directory();
    this.gossipMailbox = newMailbox(loop);
    built.complete(null);
  }

  /** Where it listens, which tells the port if the settings said zero. */
  public Address address() {
    return settings.address();
  }

  /** The store as this node hears it. Any thread may ask, and is answered on a loop. */
  public void status(Consumer<StoreStatus> done) {
    loop.execute(() -> done.accept(currentStatus()));
  }

  /** Tells it, from any thread, the seeds that its next start will have: see {@link Identity}. */
  public void setSeeds(List<Address> seeds) {
    identity.setNextSeeds(seeds);
  }

  /** Runs the task, on a loop, once the node has been drained and is no member any more. */
  public void whenRemoved(Runnable task) {
    loop.execute(() -> removalListeners.add(task));
  }

  /** From now on nobody counts on it to let another node stop. It serves and votes as before. */
  public void expectStop() {
    loop.execute(
        () -> {
          isAboutToStop = true;
          announce();
        });
  }

  /**
   * Prepares to be stopped. The node calls itself unfit, so that another leads and clients read
   * elsewhere, and then stops voting and seals its log. Nothing depends on this for safety. It
   * spares the store an election, and lets the node come back while another is down.
   *
   * @param done is called on a loop
   */
  public void prepareToStop(Consumer<Stopped> done) {
    loop.execute(
        () -> {
          stopping = true;
          announce();
          awaitSuccessor(MAX_HANDOVER_TICKS, done);
        });
  }

  private Identity identityOrClose(boolean hasFixedPort) {
    try {
      return new Identity(settings, disk, force, hasFixedPort);
    } catch (DiskException | FormatMismatch unusable) {
      listener.close();
      throw unusable;
    }
  }

  private void awaitSuccessor(int ticksLeft, Consumer<Stopped> done) {
    if (parts.isEmpty()) {
      done.accept(new Stopped(true, false));
      return;
    }
    GossipView view = view();
    // Its vote may be needed until a successor has been elected.
    boolean handedOver = view.leader().filter(node -> node != identity.node()).isPresent();
    boolean hopeless = view.layout().voters().stream().noneMatch(view::couldLead);
    if (handedOver || hopeless || ticksLeft == 0) {
      loop.schedule(
          LINGER,
          () ->
              parts.get().order().stop(isSealed -> done.accept(new Stopped(handedOver, isSealed))));
    } else {
      loop.schedule(NodeContext.TICK, () -> awaitSuccessor(ticksLeft - 1, done));
    }
  }

  private StoreStatus currentStatus() {
    List<Report> reports = new ArrayList<>(gossip.peers());
    reports.add(reportToShow());
    return new StoreStatus(
        identity.clusterId(), identity.layout(), settings.seeds(), reports, List.of(), Set.of());
  }

  private void tick() {
    loop.schedule(NodeContext.TICK, this::tick);
    gossip.tick(report());
    force.tick(gossip.peers());
    budget.tick();
    if (parts.isEmpty() && !isRemoved() && identity.confirm(gossip.peers(), self(), random)) {
      assemble();
    }
    Mailbox.Directory before = directory;
    directory = directory();
    if (!directory.equals(before) || !directory.audible().containsAll(directory.known())) {
      mailboxes.forEach(mailbox -> mailbox.update(directory));
    }
    announce();
    if (isRemoved()) {
      removalListeners.forEach(Runnable::run);
      removalListeners.clear();
      watchdog.rest();
    } else if (parts.isPresent()) {
      GossipView view = view();
      watchdog.tick(view, identity.node());
      parts.get().order().onView(view);
      parts.get().data().tick(view, parts.get().order().damagedSegment());
      if (view.isLoading()) {
        force.hold();
      } else if (force.isGiven() && !view.hasOnlyUnorderedData()) {
        force.take(view.layout(), identity.node()).ifPresent(parts.get()::force);
      }
      if (view.layout().voters().contains(identity.node())) {
        Message ping = new Message.Ping(loop.nowNanos() & ~1L);
        view.layout().voters().forEach(node -> gossipMailbox.send(node, ping));
        gossip.roundTrips().timeOwnWait(loop, mainLoop);
        gossip.distances().tick(view, identity.node(), gossip.roundTrips(), gossipMailbox);
      }
      int clients = frontends.stream().mapToInt(Frontend::workingClients).sum();
      gossip.clientCounts().tick(view, identity.node(), clients, gossipMailbox);
      gossip.orderRooms().tick(view, identity.node(), settings.tuning(), gossipMailbox);
      identity.tick(backgroundLoop);
    }
  }

  private boolean isRemoved() {
    return identity.layout().filter(it -> it.member(identity.node()).isEmpty()).isPresent();
  }

  /** Tells peers and clients how the node stands. */
  private void announce() {
    Report report = report();
    directory.known().forEach(address -> gossipMailbox.send(address, report));
    tellClients();
  }

  /** With no leader they send no sections, which could not be trimmed while the log is full. */
  private void tellClients() {
    Message.News news =
        new Message.News(
            order.leading() && !order.isFull() ? order.term() : 0,
            order.committed(),
            data.appliedRound(),
            data.obstacle().isEmpty() && !stopping);
    if (parts.isPresent()) {
      Layout layout = identity.layout().orElseThrow();
      frontends.forEach(it -> it.publish(parts.get(), layout, news, budget.gap(layout)));
    }
  }

  private GossipView view() {
    return gossip.view(
        identity.layout().orElseThrow(), report(), identity::mayAdmit, identity.nextSeeds());
  }

  private Member self() {
    return new Member(
        identity.node(), settings.address(), settings.zone(), settings.holdsData(), false);
  }

  /** A peer's status counts only on a node that says that it is durable. */
  private Report report() {
    return report(order, reasonNotToCount().isPresent() ? data.withNothingDurable() : data);
  }

  /**
   * Peers are told only the mean sync, which moves slowly. Of disks that slow down together one
   * shows it first, and that must not move the leadership.
   */
  private Report reportToShow() {
    return report(
        order.withSyncsOfAtLeast(parts.map(it -> it.order().slowSyncMicros()).orElse(0L)),
        data.withSyncsOfAtLeast(parts.map(it -> it.data().slowSyncMicros()).orElse(0L)));
  }

  /** Only operators are told, since peers would shun a node that still logs, votes and serves. */
  private Report withReasonNotToCount(Report report) {
    return !report.obstacle().isEmpty() || order.hangs() || data.hangs()
        ? report
        : report.withObstacle(reasonNotToCount().orElse(""));
  }

  private Optional<String> reasonNotToCount() {
    if (isAboutToStop) {
      return Optional.of(Report.STOPPING);
    }
    return watchdog
        .hungChore()
        .or(
            () ->
                parts
                    .filter(it -> it.data().hasSlowCheckpoints())
                    .map(_ -> "disk too slow for its checkpoints"));
  }

  private Report report(Report.Order ofOrder, Report.Data ofData) {
    Optional<Layout> layout = identity.layout();
    List<Integer> hears = new ArrayList<>(members().keySet());
    hears.removeIf(this::failsToReach);
    hears.add(identity.node());
    return new Report(
        identity.clusterId(),
        self(),
        Release.CURRENT,
        settings.founding(),
        identity.joining(),
        layout.map(Layout::epoch).orElse(0L),
        isRemoved()
            ? "removed from the store"
            : stopping ? Report.STOPPING : parts.isEmpty() ? identity.obstacle() : "",
        hears,
        layout
            .map(it -> gossip.roundTrips().toMajorityMicros(it.voters(), hears, identity.node()))
            .orElse(0L),
        ofOrder,
        ofData);
  }

  private boolean failsToReach(int node) {
    return directory.members().get(node) instanceof Address address
        && mailboxes.stream().anyMatch(mailbox -> mailbox.failsToReach(address));
  }

  private Map<Integer, Report> members() {
    return identity
        .layout()
        .map(layout -> gossip.members(identity.clusterId(), layout, identity.node()))
        .orElse(Map.of());
  }

  private Mailbox.Directory directory() {
    Map<Integer, Address> members = new TreeMap<>();
    identity.layout().ifPresent(it -> members.putAll(gossip.addresses(identity.clusterId(), it)));
    Set<Address> audible = new LinkedHashSet<>();
    gossip.peers().forEach(peer -> audible.add(peer.self().address()));
    // A node that has moved also calls its old address, where the original may still be running.
    Set<Address> known = new LinkedHashSet<>(members.values());
    members.remove(identity.node());
    known.addAll(audible);
    known.addAll(identity.prospectivePeers());
    // Seeds that have long since left are of no interest to a node that hears all the members.
    if (parts.isEmpty() || !audible.containsAll(members.values())) {
      known.addAll(settings.seeds());
    }
    known.remove(settings.address());
    return new Mailbox.Directory(members, known, audible, gossip.started());
  }

  private void learn(Layout layout, boolean isFromOwnLog) {
    if (identity.learn(layout, isFromOwnLog, backgroundLoop)) {
      directory = directory();
      mailboxes.forEach(mailbox -> mailbox.update(directory));
      tellClients();
    }
  }

  private void assemble() {
    Layout first = identity.firstLayout();
    KeyHasher hasher = new KeyHasher(identity.clusterId(), first);
    directory = directory();
    Mailbox unidentified = gossipMailbox;
    mailboxes.remove(unidentified);
    unidentified.update(Mailbox.Directory.EMPTY);
    gossipMailbox = newMailbox(loop);
    Loop readLoop = watchdog.watching(Watchdog.Chore.READS, newLoop.apply("store-reads"));
    // Each part calls the other, though neither before it has been started.
    CompletableFuture<OrderNode> built = new CompletableFuture<>();
    DataNode dataNode =
        new DataNode(
            context(hasher),
            new DataNode.Loops(
                new WriteAheadLog.Loops(
                    mainLoop, newDiskLoop("store-sync-sections"), readLoop, backgroundLoop),
                watchdog.watching(Watchdog.Chore.CHECKPOINTS, newLoop.apply("store-checkpoints")),
                IntStream.range(0, settings.shardLoops())
                    .mapToObj(i -> newLoop.apply("store-shard-" + i))
                    .toList()),
            memory,
            (node, message) -> built.join().sendToLeader(node, message),
            () -> built.join().onSectionsSynced(),
            report -> loop.execute(() -> data = report),
            own -> loop.execute(() -> gossip.hear(own.node(), own)));
    OrderNode orderNode =
        new OrderNode(
            context(hasher),
            new WriteAheadLog.Loops(
                mainLoop, newDiskLoop("store-sync-order"), readLoop, backgroundLoop),
            // Where the leader holds data the cluster is small, and a hand-over would only delay
            // it.
            Optional.of("store-resolver").filter(_ -> !settings.holdsData()).map(newLoop),
            marks.apply(Long.toHexString(identity.clusterId()) + "-" + (identity.node() + 1)),
            dataNode,
            new LogListener(dataNode));
    built.complete(orderNode);
    parts =
        Optional.of(
            new NodeComponents(identity.clusterId(), identity.node(), hasher, orderNode, dataNode));
    Layout latest = identity.layout().orElseThrow();
    dataNode.start(!latest.isOnlyHolder(identity.node()));
    orderNode.start(!latest.voters().equals(List.of(identity.node())));
    LOG.info("This is node {} of the store", identity.node() + 1);
  }

  private Loop newDiskLoop(String name) {
    return watchdog.excusing(newLoop.apply(name));
  }

  /** Each part has links of its own, so that no copy of data is ever ahead of a heartbeat. */
  private NodeContext context(KeyHasher hasher) {
    return new NodeContext(
        identity.node(),
        identity.firstLayout(),
        hasher,
        settings.tuning(),
        disk,
        mainLoop,
        newMailbox(mainLoop),
        random.split());
  }

  private Mailbox newMailbox(Loop owner) {
    Message.Hello hello =
        new Message.Hello(
            Release.CURRENT,
            Message.Role.PEER,
            settings.cluster(),
            identity.clusterId(),
            identity.node());
    mailboxes.add(new Mailbox(owner, network, hello, directory, random.nextLong()));
    return mailboxes.getLast();
  }

  /** Called on the order log's loop. */
  private final class LogListener implements OrderNode.Listener {
    private final DataNode dataNode;

    LogListener(DataNode dataNode) {
      this.dataNode = dataNode;
    }

    @Override
    public void onLogUpdate(LogUpdate update) {
      dataNode.onLogUpdate(update);
    }

    @Override
    public void onReport(Report.Order report, Layout committedLayout) {
      watchdog.onMainHeard();
      loop.execute(
          () -> {
            boolean changed =
                order.leading() != report.leading() || order.isJoined() != report.isJoined();
            order = report;
            learn(committedLayout, true);
            if (changed) {
              announce();
            }
          });
    }
  }

  /** What the frontends pass on. */
  private final class Control implements Frontend.Control {
    private final Executor onLoop;

    Control(Executor onLoop) {
      this.onLoop = onLoop;
    }

    @Override
    public void onGossip(Object link, int node, Message.Gossip message) {
      onLoop.execute(
          () -> {
            switch (message) {
              case Report report -> onReport(link, report);
              case Message.Introduction it -> onIntroduction(it);
              case Message.Capacity it -> gossip.hear(node, it);
              case Message.Clients it -> gossip.clientCounts().hear(node, it.count());
              case Message.OrderRoom it -> gossip.orderRooms().hear(node, it.bytes());
              case Message.Distance it -> gossip.distances().hear(node, it.micros());
              case Message.Ping it -> gossipMailbox.send(node, new Message.Pong(it.sentNanos()));
              case Message.Pong(long token) when LinkProbes.isProbe(token) ->
                  mailboxes.forEach(mailbox -> mailbox.onPong(token));
              case Message.Pong it ->
                  gossip.roundTrips().note(node, (loop.nowNanos() - it.sentNanos()) / 1000);
            }
          });
    }

    @Override
    public void onOutdatedClient(Release release) {
      onLoop.execute(
          () -> {
            if (parts.isEmpty()) {
              identity.requireMigratedBeside("a server or a command", release);
            }
          });
    }

    @Override
    public void onPeerClosed(Object link) {
      onLoop.execute(() -> gossip.forget(link));
    }

    @Override
    public void onOperator(Message.FromOperator request, Consumer<Message> done) {
      onLoop.execute(
          () -> {
            switch (request) {
              case Message.AskStatus _ -> {}
              case Message.Remove it -> parts.ifPresent(own -> own.order().remove(it.node()));
              case Message.RaiseFormat it ->
                  parts.ifPresent(own -> own.order().raiseFormat(it.format()));
              case Message.SetCopies it ->
                  parts.ifPresent(own -> own.order().setCopies(it.copies()));
              case Message.SetVoters it ->
                  parts.ifPresent(own -> own.order().setVoters(it.voters()));
              case Message.ForceRejoin _ -> {
                force.give();
                identity.onForce();
              }
            }
            gossip.capacityOf(identity.node()).ifPresent(done);
            done.accept(
                new Message.Status(
                    withReasonNotToCount(gossip.forOperator(reportToShow())), identity.layout()));
          });
    }

    private void onReport(Object link, Report report) {
      if (report.self().address().equals(settings.address())) {
        return;
      }
      parts.ifPresent(_ -> identity.requireNotOutgrown(report.clusterId(), report.layoutEpoch()));
      identity.requireNoCopyOf(report);
      // A peer with a later layout will introduce that, and it may have a later format.
      if (report.release().newestFormat() < Release.CURRENT.newestFormat()
          && report.clusterId() == identity.clusterId()
          && identity.layout().filter(it -> it.epoch() >= report.layoutEpoch()).isPresent()) {
        identity.requireMigratedBeside("the node at " + report.self().address(), report.release());
      }
      gossip.hear(link, report);
      identity
          .introductionFor(report)
          .ifPresent(it -> gossipMailbox.send(report.self().address(), it));
    }

    private void onIntroduction(Message.Introduction it) {
      parts.ifPresent(_ -> identity.requireNotOutgrown(it.clusterId(), it.latest().epoch()));
      parts.ifPresent(_ -> identity.requireNoOtherStore(it));
      if (it.clusterId() == identity.clusterId()) {
        learn(it.latest(), false);
      } else {
        identity.onIntroduction(it);
      }
    }
  }
}
