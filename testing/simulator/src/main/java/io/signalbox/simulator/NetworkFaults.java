package io.signalbox.simulator;

import static io.signalbox.simulator.Episodes.HOLDS_MESSAGES;

import io.signalbox.fakes.Simulation;
import io.signalbox.history.Reach;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What can happen between hosts. The workload harms single client connections by itself.
 *
 * @param nodes the servers and the store's nodes
 */
record NetworkFaults(World world, Episodes episodes, Supplier<List<Machine>> nodes) {
  List<Fault> all() {
    return List.of(
        new Fault("isolation", this::isolate),
        new Fault("partition", () -> partition(false)),
        new Fault("one-way partition", () -> partition(true)),
        new Fault("clog", this::clog),
        new Fault("reset", this::reset),
        new Fault("delay", this::delay));
  }

  /** Its clients still reach it, so it has every chance to give them a stale answer. */
  private void isolate() {
    Machine victim = world.dice().among(nodes.get());
    cut("isolation", List.of(victim.name), nodeHosts(), false, victim.reachOfAStop());
  }

  /** Cuts a store node and a server off from all other nodes. */
  void maroon(StoreMachine node, ServerMachine server) {
    List<String> island = List.of(node.name, server.name);
    List<String> mainland = nodeHosts().stream().filter(host -> !island.contains(host)).toList();
    island.forEach(one -> mainland.forEach(other -> world.network().cut(one, other)));
    slowDown(
        "island",
        node,
        island,
        () -> island.forEach(one -> mainland.forEach(other -> world.network().heal(one, other))));
  }

  /**
   * Cuts a store node off from its peers, and each server from one of those. A server may then hear
   * a deposed leader and a follower, and nothing of the new leader.
   */
  void depose(StoreMachine node, List<StoreMachine> all, List<ServerMachine> servers) {
    List<String> peers = all.stream().filter(each -> each != node).map(each -> each.name).toList();
    List<List<String>> routes = new ArrayList<>();
    peers.forEach(peer -> routes.add(List.of(node.name, peer)));
    servers.forEach(server -> routes.add(List.of(server.name, world.dice().among(peers))));
    routes.forEach(route -> world.network().cut(route.getFirst(), route.getLast()));
    slowDown(
        "deposal",
        node,
        routes,
        () -> routes.forEach(route -> world.network().heal(route.getFirst(), route.getLast())));
  }

  /**
   * If the node leads the order log, it goes on believing so long after the others have replaced
   * it.
   */
  private void slowDown(String kind, StoreMachine node, List<?> victims, Runnable heal) {
    Simulation.Process process = node.process();
    // A server's leases rest on its clock's rate.
    process.setClock(Duration.ZERO, node.guest == null ? 1.0 / world.dice().scaled(1, 10) : 1);
    episodes.begin(
        kind,
        victims.toString(),
        Episodes.reachOf(nodeHosts()),
        HOLDS_MESSAGES,
        world.dice().millis(500, 4000),
        Duration.ofMillis(500),
        () -> {
          process.setClock(Duration.ZERO, 1);
          heal.run();
        });
  }

  /** A host may be on neither side, and then talks to both. */
  private void partition(boolean oneWay) {
    List<List<String>> sides = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    hosts().forEach(host -> sides.get(world.dice().from(0, 4) / 2).add(host));
    cut(oneWay ? "one-way partition" : "partition", sides.get(0), sides.get(1), oneWay);
  }

  /** Cuts several routes one by one, and frees them in another order. */
  private void clog() {
    for (int routes = world.dice().from(1, 4); routes > 0; routes--) {
      cut("clog", List.of(anyHost()), List.of(anyHost()), true);
    }
  }

  private void cut(String kind, List<String> from, List<String> to, boolean oneWay) {
    List<String> ends =
        from.stream()
            .flatMap(
                one ->
                    to.stream()
                        .filter(other -> talk(one, other))
                        .flatMap(other -> Stream.of(one, other)))
            .distinct()
            .toList();
    cut(kind, from, to, oneWay, Episodes.reachOf(ends));
  }

  /** A cut of a route that nothing takes excuses nothing. Clients reach only servers. */
  private static boolean talk(String one, String other) {
    return one.startsWith("server-")
        || other.startsWith("server-")
        || (!one.equals(Cluster.CLIENTS) && !other.equals(Cluster.CLIENTS));
  }

  private void cut(String kind, List<String> from, List<String> to, boolean oneWay, Reach reach) {
    for (String one : from) {
      for (String other : to) {
        if (oneWay) {
          world.network().cutOneWay(one, other);
        } else {
          world.network().cut(one, other);
        }
      }
    }
    episodes.begin(
        kind,
        from + " to " + to,
        reach,
        HOLDS_MESSAGES,
        () -> from.forEach(one -> to.forEach(other -> world.network().heal(one, other))));
  }

  /** Loses whatever is in flight, several times over: the usual cause of an unknown outcome. */
  private void reset() {
    String victim = anyHost();
    Duration duration = world.dice().millis(10, 1000);
    for (int times = world.dice().from(1, 10); times > 0; times--) {
      world
          .simulation()
          .after(duration.dividedBy(times), () -> world.network().reset(victim, anyHost()));
    }
    episodes.begin(
        "reset", victim, Episodes.reachOf(nodeHosts()), 0, duration, Duration.ZERO, () -> {});
  }

  private void delay() {
    Duration delay = world.dice().millis(10, 600);
    world.setNetworkDelay(delay);
    episodes.begin(
        "delay",
        "of up to " + delay.toMillis() + " ms",
        Reach.EVERYTHING,
        HOLDS_MESSAGES,
        world.dice().millis(100, 4000),
        delay,
        () -> world.setNetworkDelay(world.shape().maxNetworkDelay()));
  }

  private String anyHost() {
    return world.dice().among(hosts());
  }

  private List<String> hosts() {
    return Stream.concat(Stream.of(Cluster.CLIENTS), nodeHosts().stream()).toList();
  }

  private List<String> nodeHosts() {
    return nodes.get().stream().map(node -> node.name).toList();
  }
}
