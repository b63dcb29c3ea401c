package io.signalbox.server;

import static io.signalbox.server.Client.EPHEMERAL;
import static io.signalbox.server.Client.PERSISTENT;
import static io.signalbox.server.Client.SEQUENTIAL;
import static io.signalbox.server.Client.create;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.get;
import static io.signalbox.server.Client.list;
import static io.signalbox.server.Client.set;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Store;
import io.signalbox.fakes.LatencyModel;
import io.signalbox.fakes.Simulation;
import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.rules.Rule;
import io.signalbox.server.rules.Rules;
import io.signalbox.server.schema.cluster.RuleTable;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.slow.SlowLog;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Plays the scenes of costs.txt against one server, and prints a line for each: its name, and then
 * what one of its jobs costs beyond the work of a server at rest. The argument is a seed.
 */
final class CostScenes {
  private static final int CROWD = 50;
  private static final int PINGING_SESSIONS = 900;
  private static final String VALUE = "v".repeat(150);

  /** Long enough for a lock cycle, and short enough that heartbeats are a small part. */
  private static final Duration ROUND = Duration.ofMillis(20);

  /** Far enough apart that each ping causes a heartbeat. */
  private static final Duration PING_GAP = Duration.ofSeconds(3);

  /** Long enough for the timers of a session that only pings. A crowd needs less. */
  private static final Duration LONG_SCENE = Duration.ofSeconds(18);

  private static final Duration SHORT_SCENE = Duration.ofSeconds(2);

  /** When sessions connect, when they begin to rehearse, and when the counting begins. */
  private static final Duration CONNECTING = Duration.ofSeconds(6);

  private static final Duration REHEARSAL = CONNECTING.plusSeconds(1);
  private static final Duration COUNTING = REHEARSAL.plusSeconds(1);

  private final CostMeter meter = new CostMeter();
  private final Rig rig;
  private List<Client> clients = List.of();
  private int rounds;

  private CostScenes(long seed, int limits) {
    Duration trip = Duration.ofMillis(1);
    var latencies = new LatencyModel.Latencies(trip, trip, trip.multipliedBy(3), 0);
    rig = new Rig(seed, 0, ServerSettings.DEFAULTS, latencies);
    rig.network.setDelay(trip.dividedBy(10), trip.dividedBy(10));
    startServer();
    setLimits(limits);
    rig.runFor(CONNECTING.minus(rig.now()));
  }

  public static void main(String[] arguments) {
    long seed = Long.parseLong(arguments[0]);
    // Loading the classes of a server's chores must not count as their cost.
    new CostScenes(seed, 2).play(0, _ -> 0, LONG_SCENE);
    for (int sessions : List.of(1, CROWD)) {
      String company = sessions == 1 ? " alone" : " in a crowd";
      print(seed, "read" + company, sessions, CostScenes::read);
      print(seed, "set" + company, sessions, CostScenes::write);
      print(seed, "watch, set, event" + company, sessions, CostScenes::watch);
      print(seed, "lock cycle" + company, sessions, CostScenes::lock);
    }
    print(seed, "set under a hundred limits", CROWD, CostScenes::write, 100);
    print(seed, "ping and heartbeat", PINGING_SESSIONS, CostScenes::ping);
  }

  private static void print(long seed, String name, int sessions, Round round) {
    print(seed, name, sessions, round, 0);
  }

  /** The server at rest is a twin of the same age, since chores come at many intervals. */
  private static void print(long seed, String name, int sessions, Round round, int limits) {
    Duration time = sessions == CROWD ? SHORT_SCENE : LONG_SCENE;
    double[] atRest = new CostScenes(seed, limits).play(0, _ -> 0, time);
    double[] busy = new CostScenes(seed, limits).play(sessions, round, time);
    StringBuilder line = new StringBuilder(name);
    for (int cost = 0; cost < busy.length - 1; cost++) {
      line.append(';').append((busy[cost] - atRest[cost]) / busy[busy.length - 1]);
    }
    System.out.println(line);
  }

  private int read() {
    return all(number -> get(pathOf(number), false)).size();
  }

  private int write() {
    return all(number -> set(pathOf(number), VALUE)).size();
  }

  private int watch() {
    all(number -> get(pathOf(number), true));
    write();
    assertThat(clients.getLast().events()).hasSize(1);
    return clients.size();
  }

  /** Nobody contends. */
  private int lock() {
    List<Client.Frame> made =
        all(number -> create(pathOf(number) + "/lock-", EPHEMERAL + SEQUENTIAL));
    all(number -> list(pathOf(number), false));
    return all(number -> delete(made.get(number).path())).size();
  }

  private int ping() {
    int turns = (int) PING_GAP.dividedBy(ROUND);
    int pings = 0;
    for (int number = rounds % turns; number < clients.size(); number += turns) {
      assertThat(clients.get(number).awaitsPong()).isFalse();
      clients.get(number).ping();
      pings++;
    }
    return pings;
  }

  /** Each session makes one request, all at the same moment. */
  private List<Client.Frame> all(IntFunction<Op> request) {
    int[] xids =
        IntStream.range(0, clients.size())
            .map(number -> clients.get(number).send(request.apply(number)))
            .toArray();
    List<Client.Frame> replies =
        IntStream.range(0, xids.length)
            .mapToObj(number -> clients.get(number).reply(xids[number]))
            .toList();
    replies.forEach(reply -> assertThat(reply.error()).isEqualTo(ErrorCode.OK));
    return replies;
  }

  /** A round starts some jobs, and tells how many. */
  private interface Round {
    int play(CostScenes scenes);
  }

  private double[] play(int sessions, Round round, Duration time) {
    clients = IntStream.range(0, sessions).mapToObj(_ -> new Client(rig, 18_000)).toList();
    for (Client client : clients) {
      client.pinging = false;
      client.beginToConnect(0);
    }
    rig.await(() -> clients.stream().allMatch(Client::wasAnswered));
    all(number -> create(pathOf(number), new byte[VALUE.length()], PERSISTENT));
    rig.runFor(REHEARSAL.minus(rig.now()));
    measure(round, COUNTING.minus(REHEARSAL));
    return measure(round, time);
  }

  /** The costs of a scene's rounds, and after them the number of their jobs. */
  private double[] measure(Round round, Duration time) {
    long[] before = meter.totals();
    double[] costs = new double[before.length + 1];
    for (long left = time.dividedBy(ROUND); left > 0; left--, rounds++) {
      Duration end = rig.now().plus(ROUND);
      costs[before.length] += round.play(this);
      assertThat(rig.now()).as("a round ends in its time").isLessThanOrEqualTo(end);
      rig.runFor(end.minus(rig.now()));
      clients.forEach(client -> client.frames.clear());
    }
    long[] after = meter.totals();
    for (int cost = 0; cost < before.length; cost++) {
      costs[cost] = after[cost] - before[cost];
    }
    return costs;
  }

  /** None is reached, and each request counts against two. */
  private void setLimits(int count) {
    List<Rule> limits =
        IntStream.range(0, count)
            .mapToObj(i -> WithOperator.path(i == 0 ? "/" : pathOf(i - 1)))
            .<Rule>map(it -> new Rule.Limit(it, 1_000_000, 1_000_000, 1_000_000_000, 0, 0))
            .toList();
    if (count > 0) {
      TransactionBuilder order = new TransactionBuilder();
      RuleTable.writeRules(new Rules(limits).encode(), order);
      RuleTable.announce(1, order);
      Store store = rig.timedStore.newClient().handle(rig.clientLoop);
      store.freshVersion(
          fresh -> store.commit(order.toTransaction(fresh.orElseThrow(), 1), _ -> {}));
    }
  }

  private static String pathOf(int number) {
    return "/a-node-of-the-fleet-" + number;
  }

  /** As a real one is: two serving loops, an owner loop, and one link to the store for them all. */
  private void startServer() {
    Simulation.Process process = rig.simulation.newProcess();
    LatencyModel.Client store = rig.timedStore.newClient();
    Loop carrier = process.newLoop();
    var uplink =
        new Server.Uplink(meter.loop(carrier), meter.store(store.handle(carrier), carrier));
    Supplier<Server.LoopContext> context =
        () -> {
          Loop loop = process.newLoop();
          return new Server.LoopContext(
              meter.loop(loop),
              meter.store(store.handle(loop), loop),
              rig.simulation.random(),
              uplink);
        };
    Address address = Rig.address(0);
    Network host = meter.network(rig.network.host(address.host()));
    Server server =
        Server.start(
            List.of(context.get(), context.get()),
            List.of(context.get()),
            context.get(),
            context.get(),
            new Server.Peering(host, new Address(address.host(), 2182), address.host()),
            ServerSettings.DEFAULTS,
            () -> Instant.ofEpochMilli(rig.now().toMillis()),
            rig.meters);
    server.admin().keepSlowLog(() -> Instant.EPOCH, SlowLog.Examiner.NONE, _ -> {});
    server.admin().setSlowThreshold(Duration.ofMillis(100));
    host.listen(address, Call.MAX_FRAME_BYTES, server.clientAcceptors());
  }
}
