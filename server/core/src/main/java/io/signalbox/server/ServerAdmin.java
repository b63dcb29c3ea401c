package io.signalbox.server;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.runtime.Room;
import io.signalbox.server.balance.LoadMonitor;
import io.signalbox.server.expiry.Timekeeper;
import io.signalbox.server.lifecycle.Admission;
import io.signalbox.server.lifecycle.ConnectionRegistry;
import io.signalbox.server.limits.Detour;
import io.signalbox.server.limits.StoreAlarm;
import io.signalbox.server.peers.Inquiry;
import io.signalbox.server.peers.PeerPort;
import io.signalbox.server.peers.RoomKeeper;
import io.signalbox.server.peers.RosterKeeper;
import io.signalbox.server.peers.ServerReport;
import io.signalbox.server.peers.Servers;
import io.signalbox.server.quota.ArchiveBacklog;
import io.signalbox.server.report.BalanceReport;
import io.signalbox.server.report.ClientStats;
import io.signalbox.server.report.LoadQuery;
import io.signalbox.server.report.Past;
import io.signalbox.server.report.ServerStatus;
import io.signalbox.server.report.SessionQuery;
import io.signalbox.server.report.TreeSizeEstimator;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.sessions.ServerMember;
import io.signalbox.server.slow.Sample;
import io.signalbox.server.slow.SlowLog;
import io.signalbox.server.slow.SlowQuery;
import io.signalbox.server.slow.SlowRequest;
import io.signalbox.server.write.PeerPing;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers an operator's questions about a running server, and drains it. Any thread may call. The
 * answer comes on the loop that keeps time, after a visit to each loop that is concerned.
 */
public final class ServerAdmin implements PeerPort.Reporter {
  /** After the last connection's turn, what is under way gets this long: a store's failover. */
  private static final Duration MAX_FINISHING = Duration.ofSeconds(2);

  /** The other servers see this one gone within a tick or two. */
  private static final Duration LINGER = Duration.ofMillis(250);

  /** As long as a server waits for a tick before it says that it has lost the store. */
  private static final Duration MAX_PROBE = Duration.ofSeconds(2);

  /**
   * A census visits every connection, and anybody may ask for one. So the loops rest after each,
   * for many times as long as it took.
   */
  private static final Duration REST_A_CONNECTION = Duration.ofNanos(20_000);

  private final Loop loop;
  private final Network network;
  private final Timekeeper timekeeper;
  private final LoadMonitor loadMonitor;
  private final RosterKeeper roster;
  private final RoomKeeper room;
  private final TreeSizeEstimator survey;
  private final List<ConnectionRegistry> registries;
  private final ServingLoops serving;
  private final LoadMeter meter;
  private final List<Admission> admissions;
  private final StoreAlarm alarm;

  /** The loops that neither serve nor keep time. The last is the one for large requests. */
  private final List<Loop> others;

  private final ServerMember self;
  private final Detour detour = new Detour();
  private final long startedNanos;
  private final List<Consumer<ClientStats>> awaitingCensus = new ArrayList<>();
  private boolean isInCensus;
  private @Nullable SlowLog slowLog;
  private volatile List<ServerMember> members = List.of();
  private volatile Optional<Past> past = Optional.empty();
  private volatile String name;
  private volatile String version = "unknown";
  private volatile @Nullable String storeNode;

  ServerAdmin(
      Loop loop,
      Network network,
      ServerMember self,
      Timekeeper timekeeper,
      LoadMonitor loadMonitor,
      RosterKeeper roster,
      RoomKeeper room,
      TreeSizeEstimator survey,
      StoreAlarm alarm,
      List<Admission> admissions,
      List<Loop> others) {
    this.others = others;
    this.alarm = alarm;
    this.admissions = admissions;
    admissions.forEach(it -> it.follow(detour));
    this.loop = loop;
    this.network = network;
    this.timekeeper = timekeeper;
    this.loadMonitor = loadMonitor;
    this.roster = roster;
    this.room = room;
    this.survey = survey;
    this.registries = admissions.stream().map(Admission::registry).toList();
    this.serving = new ServingLoops(loop, registries);
    this.meter = new LoadMeter(others.getLast(), registries);
    this.self = self;
    this.startedNanos = loop.nowNanos();
    this.name = self.address().toString();
  }

  /** Tells the server what only its process knows, and operators want to be told. */
  public void introduce(int clientPort, String softwareVersion) {
    name = new Address(self.address().host(), clientPort).toString();
    version = softwareVersion;
  }

  /** Tells it which store node shares its process, if any does. */
  public void introduceStoreNode(Optional<Address> address) {
    storeNode = address.map(Address::toString).orElse("");
  }

  /** Has the server keep the others told of the room at its port for clients. */
  public void publishRoom(Supplier<Room> ofPort) {
    loop.execute(() -> room.follow(ofPort));
  }

  /** Has the server keep a {@link SlowLog}, which stays empty until it has a threshold. */
  public void keepSlowLog(
      InstantSource wallClock, SlowLog.Examiner examiner, Consumer<SlowRequest> lines) {
    loop.execute(
        () ->
            slowLog =
                new SlowLog(
                    loop,
                    wallClock,
                    examiner,
                    () -> PeerPing.time(loop, network, otherServers()),
                    lines));
  }

  /** Zero turns that log off. */
  public void setSlowThreshold(Duration threshold) {
    loop.execute(
        () -> {
          SlowLog log = requireNonNull(slowLog, "it keeps no slow log");
          log.setThreshold(threshold);
          Consumer<List<Sample>> toLog = samples -> loop.execute(() -> log.add(samples));
          registries.forEach(
              each -> each.loop().execute(() -> each.slowRequests().reportTo(toLog, threshold)));
        });
  }

  /** On the loop that keeps time. */
  void noteTick(List<ServerMember> ticking) {
    members = ticking;
    if (slowLog != null) {
      slowLog.noteTick();
    }
  }

  /** The process keeps this up to date, if it has a console. */
  public void setPast(Past next) {
    past = Optional.of(next);
  }

  @Override
  public Optional<Past> past() {
    return past;
  }

  /** What those of the servers that answer have recorded after that time. */
  public CompletableFuture<List<Past>> askForPast(List<ServerMember> asked, long afterMillis) {
    Servers servers = new Servers(others.getLast(), network);
    return CompletableFuture.completedFuture(asked)
        .thenComposeAsync(it -> servers.askForPast(it, afterMillis), servers.loop())
        .thenApply(all -> all.byServer().values().stream().map(Inquiry.Reply::givenPast).toList());
  }

  public boolean hasTicked() {
    return !members.isEmpty();
  }

  /** As of the last tick. Any thread may ask. */
  public List<ServerMember> otherServers() {
    return members.stream().filter(it -> it.id() != self.id()).toList();
  }

  @Override
  public void slowRequests(SlowQuery query, Consumer<SlowQuery.Answer> done) {
    loop.execute(() -> done.accept(slowLog == null ? SlowQuery.Answer.OFF : slowLog.answer(query)));
  }

  public ServerMember self() {
    return self;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public void obey(Detour.Order order) {
    loop.execute(() -> detour.obey(order, loop.nowNanos()));
  }

  @Override
  public void report(Consumer<ServerReport> done) {
    clientStats(
        clientStats ->
            done.accept(
                ServerReport.of(
                    version,
                    startedNanos,
                    loop.nowNanos(),
                    timekeeper.status(),
                    clientStats,
                    storeNode)));
  }

  public void status(Consumer<ServerStatus> done) {
    loop.execute(() -> done.accept(timekeeper.status()));
  }

  /** The servers that should be there and are not, by their addresses for clients. */
  public List<String> missingServers() {
    return roster.missing();
  }

  public void treeSize(Consumer<Optional<TreeSizeEstimator.Size>> done) {
    loop.execute(() -> survey.measure(done));
  }

  /** Calls back once every loop has had a turn, and without any cost that grows with clients. */
  public void ping(Runnable done) {
    pingFrom(0, done);
  }

  public ArchiveBacklog archiveBacklog() {
    return alarm.archiveBacklog();
  }

  public boolean isStoreFull() {
    return alarm.isRaised();
  }

  /**
   * Tells whether every serving loop can answer a handshake and a small read in good time. A tick
   * cannot show that, since it has a loop and links of its own.
   */
  public void probe(Consumer<Boolean> done) {
    loop.execute(
        () -> {
          Set<Admission> awaited = new HashSet<>(admissions);
          Loop.Timer tooLate =
              loop.schedule(
                  MAX_PROBE,
                  () -> {
                    awaited.clear();
                    done.accept(false);
                  });
          for (Admission each : admissions) {
            Runnable passed =
                () -> {
                  if (awaited.remove(each) && awaited.isEmpty()) {
                    tooLate.cancel();
                    done.accept(!alarm.hasUnreadableKeys());
                  }
                };
            each.registry().loop().execute(() -> each.probe(MAX_PROBE, () -> loop.execute(passed)));
          }
        });
  }

  private void pingFrom(int other, Runnable done) {
    if (other < others.size()) {
      others.get(other).execute(() -> pingFrom(other + 1, done));
    } else {
      serving.ask((_, answer) -> answer.accept(true), _ -> done.run());
    }
  }

  /** All who ask before the next census begins share it. */
  public void clientStats(Consumer<ClientStats> done) {
    loop.execute(
        () -> {
          awaitingCensus.add(done);
          if (!isInCensus) {
            takeCensus();
          }
        });
  }

  private void takeCensus() {
    List<Consumer<ClientStats>> askers = List.copyOf(awaitingCensus);
    awaitingCensus.clear();
    isInCensus = !askers.isEmpty();
    if (isInCensus) {
      serving.<ClientStats>ask(
          (registry, answer) -> answer.accept(registry.clientStats()),
          all -> {
            ClientStats sum = all.stream().reduce(ClientStats::plus).orElseThrow();
            loop.schedule(REST_A_CONNECTION.multipliedBy(sum.clients().size()), this::takeCensus);
            askers.forEach(asker -> asker.accept(sum));
          });
    }
  }

  @Override
  public void sessions(SessionQuery query, Consumer<SessionQuery.Matches> done) {
    serving.<SessionQuery.Matches>ask(
        (registry, answer) -> answer.accept(registry.find(query)),
        all -> done.accept(SessionQuery.Matches.sum(all)));
  }

  /** For each serving loop, the watches of its sessions. */
  public void watches(Consumer<List<Map<Long, List<Watch>>>> done) {
    serving.<Map<Long, List<Watch>>>ask(ConnectionRegistry::listWatches, done);
  }

  @Override
  public void load(LoadQuery query, Consumer<LoadQuery.Answer> done) {
    meter.measure(query, done);
  }

  @Override
  public void rebalance(boolean goOn, Consumer<BalanceReport> done) {
    loop.execute(() -> done.accept(loadMonitor.rebalance(goOn)));
  }

  /**
   * Gives up the server's ownerships, and sheds its clients over the given time at most. The caller
   * stops listening first, and ends the process afterwards. Nothing depends on a drain's finishing:
   * to cut it short is only a crash.
   *
   * @param done is told whether every request that the server had taken was answered
   */
  public void drain(Duration time, Consumer<Boolean> done) {
    drain(Duration.ZERO, time, done);
  }

  /** The same, but unless it is the last server, it first serves its clients on for the notice. */
  public void drain(Duration notice, Duration time, Consumer<Boolean> done) {
    loop.execute(
        () -> {
          roster.leave();
          timekeeper.resign(
              roster::forget,
              () -> registries.forEach(each -> each.loop().execute(each::shedRest)));
          var drain =
              new Object() {
                boolean isOver;

                void end(boolean clean) {
                  if (!isOver) {
                    isOver = true;
                    loop.schedule(LINGER, () -> done.accept(clean));
                  }
                }
              };
          loop.schedule(notice.plus(time).plus(MAX_FINISHING), () -> drain.end(false));
          serving.<Boolean>ask(
              (registry, answer) ->
                  registry.shed(notice, time, () -> answer.accept(registry.hasDrainCutOffCalls())),
              cutOff -> drain.end(!cutOff.contains(true)));
        });
  }
}
