package io.signalbox.server;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.contract.Store;
import io.signalbox.contract.derived.HedgedStore;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.runtime.Network.Acceptor;
import io.signalbox.server.audit.AuditLog;
import io.signalbox.server.auth.Secrets;
import io.signalbox.server.balance.LoadMonitor;
import io.signalbox.server.config.ClientLimits;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.expiry.StuckReads;
import io.signalbox.server.expiry.Timekeeper;
import io.signalbox.server.flow.Scheduler;
import io.signalbox.server.jobs.PeriodicJob;
import io.signalbox.server.lifecycle.Admission;
import io.signalbox.server.limits.ServerLimits;
import io.signalbox.server.limits.StoreAlarm;
import io.signalbox.server.maintenance.QuotaMonitor;
import io.signalbox.server.maintenance.SubscriberMigration;
import io.signalbox.server.peers.PeerPort;
import io.signalbox.server.peers.RoomKeeper;
import io.signalbox.server.peers.RosterKeeper;
import io.signalbox.server.quota.Reserve;
import io.signalbox.server.read.KeeperNotice;
import io.signalbox.server.report.TreeSizeEstimator;
import io.signalbox.server.schema.events.ChangeFeeds;
import io.signalbox.server.schema.sessions.ClusterView;
import io.signalbox.server.schema.sessions.ServerMember;
import io.signalbox.server.tenants.RuleKeeper;
import io.signalbox.server.tenants.Seats;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.TailReader;
import io.signalbox.server.write.OwnerPool;
import io.signalbox.server.write.PeerFrames;
import io.signalbox.server.write.PeerProbes;
import io.signalbox.server.write.Router;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assembles one server from its event loops. Some loops serve clients, some own contended nodes,
 * one executes large requests, and one keeps time and cleans up.
 *
 * <p>All lasting state is in the store, so a server can be killed at any moment. That costs its
 * clients a reconnect and nothing else.
 */
public final class Server {
  /**
   * An event loop, with the store handle and the random source that only it may use. Session
   * passwords are drawn from the random source.
   *
   * @param uplink the store client that carries the loop's calls. Loops that share one share a
   *     tail, and so get their watermarks along with their outcomes.
   */
  public record LoopContext(Loop loop, Store store, RandomGenerator random, Uplink uplink) {
    /** A loop that is its own store client. */
    public LoopContext(Loop loop, Store store, RandomGenerator random) {
      this(loop, store, random, new Uplink(loop, store));
    }
  }

  /** A store client's own loop, and that loop's handle. */
  public record Uplink(Loop loop, Store store) {}

  /**
   * How servers reach each other.
   *
   * @param advertisedHost this server's name as the others should dial it
   */
  public record Peering(Network network, Address listen, String advertisedHost) {}

  private final List<Acceptor> clientAcceptors = new ArrayList<>();
  private final List<Acceptor> peerAcceptors = new ArrayList<>();
  private final List<Router> routers = new ArrayList<>();
  private final List<Admission> admissions = new ArrayList<>();
  private volatile @Nullable ServerAdmin admin;

  private volatile ServerSettings settings;

  private Server(ServerSettings settings) {
    this.settings = settings;
  }

  /**
   * Starts a server, which runs for as long as its loops do. The caller listens for clients, with
   * the {@link #clientAcceptors}.
   *
   * @param wallClock fills in Stats, and decides only when a long time to live is over
   */
  public static Server start(
      List<LoopContext> serving,
      List<LoopContext> owning,
      LoopContext bulk,
      LoopContext timekeeping,
      Peering peering,
      ServerSettings settings,
      InstantSource wallClock,
      MeterRegistry meters) {
    Server server = new Server(settings);
    long id = timekeeping.random.nextLong();
    Map<Uplink, TailReader> tails = new LinkedHashMap<>();
    Function<LoopContext, TailReader> tailOf =
        loopContext ->
            tails.computeIfAbsent(
                loopContext.uplink,
                it ->
                    new TailReader(
                        it.loop, it.store, loopContext.random.nextInt(ChangeFeeds.COUNT)));
    serving.stream().map(tailOf).forEach(TailReader::tailFeeds);
    owning.stream().map(tailOf).forEach(TailReader::tailRevocations);
    var _ = tailOf.apply(timekeeping);
    var _ = tailOf.apply(bulk);
    List<TailReader> tailed = List.copyOf(tails.values());
    Reserve reserve = new Reserve();
    long heapBytes = settings.limits().memory().heapBytes();
    // A lone loop of its kind has the part of one of two.
    long loneBytes = heapBytes / 2;
    long servingBytes = Math.min(loneBytes, heapBytes / serving.size());
    BiFunction<LoopContext, Long, StoreContext> open =
        (loopContext, partBytes) ->
            StoreContext.of(
                loopContext.loop,
                loopContext.store,
                tailOf.apply(loopContext),
                reserve,
                () -> server.settings,
                partBytes,
                wallClock,
                meters);
    List<StoreContext> owners = owning.stream().map(it -> open.apply(it, servingBytes)).toList();
    HedgedStore hedged =
        new HedgedStore(timekeeping.loop, timekeeping.store, StoreContext.MAX_COPIES);
    StuckReads stuckReads = new StuckReads(timekeeping.loop, hedged);
    StoreContext keeping =
        open.apply(
            new LoopContext(timekeeping.loop, stuckReads, timekeeping.random, timekeeping.uplink),
            loneBytes);
    StoreAlarm alarm = new StoreAlarm(keeping, id);
    StoreContext bulky = open.apply(bulk, loneBytes);
    ServerLimits limits = ServerLimits.of(serving.size(), bulky, alarm);
    Seats seats = new Seats(bulky);
    List<Scheduler> schedulers = new ArrayList<>(List.of(bulky.scheduler()));
    for (int i = 0; i < serving.size(); i++) {
      StoreContext context = open.apply(serving.get(i), servingBytes);
      schedulers.add(context.scheduler());
      OwnerPool pool = new OwnerPool(context.loop(), owners, bulky);
      Router router = new Router(context, pool, peering.network, id);
      Admission admission =
          new Admission(context, router, serving.get(i).random, limits, seats, id);
      server.admissions.add(admission);
      server.routers.add(router);
      server.peerAcceptors.add(
          new Acceptor(
              context.loop(),
              link -> new PeerPort(context.loop(), link, id, server::admin, router.accept(link))));
      server.clientAcceptors.add(new Acceptor(context.loop(), admission::accept));
    }
    Address bound =
        peering
            .network
            .listen(peering.listen, PeerFrames.MAX_BYTES, server.peerAcceptors)
            .address();
    ServerMember self = new ServerMember(id, new Address(peering.advertisedHost, bound.port()));
    var loadMonitor =
        new LoadMonitor(
            keeping.loop(),
            peering.network,
            id,
            meters,
            server.admissions,
            () -> schedulers.stream().mapToLong(Scheduler::timesHeldBack).sum(),
            settings.rebalance());
    var roster = new RosterKeeper(keeping, self, () -> server.admin().name());
    var room = new RoomKeeper(keeping, id, limits.watches());
    var rules =
        new RuleKeeper(
            keeping,
            id,
            wallClock,
            tailOf.apply(serving.getFirst())::pollLastOrder,
            inForce -> server.admissions.forEach(it -> it.setRules(inForce)));
    Timekeeper timekeeper =
        new Timekeeper(
            keeping,
            hedged,
            stuckReads,
            self,
            timekeeping.random,
            wallClock,
            loadMonitor,
            new PeerProbes(keeping.loop(), peering.network),
            server::announce);
    List<PeriodicJob> jobs =
        List.of(
            timekeeper.transferMonitor(),
            rules,
            roster,
            room,
            timekeeper.longClock(),
            new QuotaMonitor(keeping),
            new SubscriberMigration(keeping));
    server.admin =
        new ServerAdmin(
            keeping.loop(),
            peering.network,
            self,
            timekeeper,
            loadMonitor,
            roster,
            room,
            new TreeSizeEstimator(keeping),
            alarm,
            List.copyOf(server.admissions),
            Stream.concat(owning.stream(), Stream.of(bulk)).map(LoopContext::loop).toList());
    DataLossMonitor settlement = new DataLossMonitor(keeping, wallClock);
    tailed.forEach(tail -> tail.start(settlement::onSign));
    Runnable begin =
        () -> {
          timekeeper.tick(jobs);
          new KeeperNotice(keeping).look();
        };
    timekeeping.loop.execute(() -> FormatCheck.run(keeping, begin));
    loadMonitor.start();
    return server;
  }

  /**
   * One for each serving loop. A frame from a client may have up to {@code Call.MAX_FRAME_BYTES}.
   */
  public List<Acceptor> clientAcceptors() {
    return List.copyOf(clientAcceptors);
  }

  /**
   * Takes other secrets, limits on clients and audit log. Any thread may call. Only a connection
   * whose login is no longer good is closed, and its client may log in again.
   */
  public void reload(Secrets secrets, ClientLimits limits, AuditLog audit) {
    ServerSettings next = settings.with(secrets, limits, audit);
    settings = next;
    admissions.stream()
        .map(Admission::registry)
        .forEach(each -> each.loop().execute(() -> each.reload(next)));
  }

  public ServerAdmin admin() {
    return requireNonNull(admin);
  }

  private void announce(ClusterView clusterView) {
    admin().noteTick(clusterView.members());
    for (int i = 0; i < routers.size(); i++) {
      Router router = routers.get(i);
      Admission admission = admissions.get(i);
      peerAcceptors
          .get(i)
          .loop()
          .execute(
              () -> {
                router.onClusterView(clusterView);
                admission.onClusterView(clusterView);
              });
    }
  }
}
