package io.signalbox.server.inspect;

import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.limits.Detour;
import io.signalbox.server.peers.Lookups;
import io.signalbox.server.peers.RollCall;
import io.signalbox.server.peers.ServerReport;
import io.signalbox.server.peers.Servers;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.cluster.Roster;
import io.signalbox.server.schema.sessions.ServerMember;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a server may stop, and steers its clients when it does. It belongs to one loop, and
 * fails as the {@link Inspector} does.
 *
 * @param network the one between nodes
 */
public record ServerRestarts(Loop loop, Store store, Network network) {
  /**
   * The longest that the Java client sleeps before an attempt. That is behind one address, which no
   * server can tell from a list of all.
   */
  private static final int ATTEMPT_MILLIS = 2000;

  /** A balancer may try the stopped server for so long before it hangs up. */
  private static final int STOPPED_SERVER_MILLIS = 3000;

  /** Behind one address kazoo doubles its pause at each, which soon outgrows any timeout. */
  private static final int MAX_DETOURS = 6;

  /** Clients are steered to a server until it has this much of what each would have anyway. */
  private static final double MAX_SHARE = 1.25;

  /**
   * One that has answered, named by its address for clients.
   *
   * @param storeNode as in its {@link ServerReport}
   */
  public record Server(
      String name,
      ServerMember member,
      ServerReport.State state,
      int sessions,
      @Nullable String storeNode) {
    boolean serves() {
      return state == ServerReport.State.SERVING;
    }

    /** A standby's servers wait for a promotion, and that is all that they can do. */
    public boolean isUp() {
      return serves() || state == ServerReport.State.LOADING;
    }
  }

  /**
   * How the servers stand.
   *
   * @param servers those that have answered, the emptiest first
   * @param absent those that should be there and have not
   */
  public record Look(List<Server> servers, List<String> absent, RollCall.Listed listed) {
    public Optional<Server> find(String name) {
      return servers.stream().filter(it -> it.name.equals(name)).findFirst();
    }

    /** Why its clients would have nowhere to go. One that serves nobody may always stop. */
    public Optional<String> objectionToStopping(String name) {
      if (find(name).map(it -> !it.serves()).orElseGet(() -> processOf(name).isEmpty())) {
        return Optional.empty();
      }
      List<ServerMember> others =
          servers.stream()
              .filter(it -> it.serves() && !it.name.equals(name))
              .map(Server::member)
              .toList();
      if (others.isEmpty()) {
        return Optional.of("no other server is serving");
      }
      long homeless = find(name).map(Server::sessions).orElse(0) - listed.rooms().freeAt(others);
      return Optional.of(
              "the other servers have no room for %d of its sessions".formatted(homeless))
          .filter(_ -> homeless > 0);
    }

    /** The process that goes by this name, if it answers or at least ticks. */
    public Optional<ServerMember> processOf(String name) {
      return find(name)
          .map(Server::member)
          .or(
              () ->
                  listed.roster().entries().stream()
                      .filter(it -> it.name().equals(name))
                      .map(Roster.Entry::member)
                      .filter(listed.members()::contains)
                      .findAny());
    }
  }

  public CompletableFuture<Look> look() {
    return new Lookups(store, Tables.of(store.versionstamps()))
        .read(RollCall.Listed::in)
        .thenCompose(
            listed ->
                new Servers(loop, network)
                    .askForReports(listed.members())
                    .thenApply(replies -> lookOf(listed, replies)));
  }

  /** The orders hold for a few seconds. A server of 0.5 passes over them. */
  public CompletableFuture<Servers.Replies> steer(Map<ServerMember, Detour.Order> orders) {
    return new Servers(loop, network).order(orders);
  }

  /**
   * What to tell the others while a server drains. Its clients go to the emptiest of those that
   * have been restarted, and to as many of them as it takes not to overload one.
   *
   * @param servers the emptiest first
   */
  public static Map<ServerMember, Detour.Order> detours(
      List<Server> servers, Server leaving, Set<String> restarted) {
    List<Server> others =
        servers.stream().filter(it -> it.serves() && !it.equals(leaving)).toList();
    double most =
        MAX_SHARE * servers.stream().mapToInt(Server::sessions).sum() / Math.max(1, others.size());
    Map<ServerMember, Detour.Order> orders = new HashMap<>();
    double room = -1;
    for (Server server : others) {
      if (restarted.contains(server.name) && room < leaving.sessions) {
        orders.put(server.member, Detour.Order.NONE);
        room = Math.max(0, room) + Math.max(0, most - server.sessions);
      }
    }
    // Whatever the order of its addresses, a client is served again in half its timeout.
    int detours = Math.min(MAX_DETOURS, others.size() - orders.size());
    int awayMillis = (detours + 2) * ATTEMPT_MILLIS + STOPPED_SERVER_MILLIS;
    Detour.Order passOn =
        orders.isEmpty()
            ? Detour.Order.NONE
            : new Detour.Order(leaving.member.id(), 2 * awayMillis);
    others.reversed().stream()
        .filter(it -> !orders.containsKey(it.member))
        .limit(detours)
        .toList()
        .forEach(it -> orders.put(it.member, passOn));
    others.forEach(it -> orders.putIfAbsent(it.member, Detour.Order.NONE));
    return orders;
  }

  private static Look lookOf(RollCall.Listed listed, Servers.Replies replies) {
    List<Server> servers =
        replies.byServer().entrySet().stream()
            .map(
                it ->
                    new Server(
                        it.getValue().name(),
                        it.getKey(),
                        it.getValue().givenReport().state(),
                        it.getValue().givenReport().connections(),
                        it.getValue().givenReport().storeNode()))
            .sorted(Comparator.comparingInt(Server::sessions).thenComparing(Server::name))
            .toList();
    return new Look(servers, listed.roster().missingFrom(replies.byServer().keySet()), listed);
  }
}
