package io.signalbox.cli.roll;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import io.signalbox.runtime.Address;
import io.signalbox.server.inspect.ServerRestarts;
import io.signalbox.server.inspect.ServerRestarts.Look;
import io.signalbox.server.inspect.ServerRestarts.Server;
import io.signalbox.server.limits.Detour;
import io.signalbox.server.peers.RollCall;
import io.signalbox.server.peers.Rooms;
import io.signalbox.server.peers.ServerReport;
import io.signalbox.server.schema.cluster.Roster;
import io.signalbox.server.schema.sessions.ServerMember;
import io.signalbox.store.Statuses;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a roll makes of the servers' reports. No server's name is like a store node's. */
class RollRulesTest {
  private static final String NEEDED = Statuses.address(1).toString();

  @Test
  void aServerMayNotStopWithAStoreNodeThatIsNeeded() {
    assertThat(objectionBesideADeadStoreNode(NEEDED).orElseThrow()).contains("in its process");
    assertThat(objectionBesideADeadStoreNode("")).isEmpty();
  }

  @Test
  void aServerThatNamesNoStoreNodeMayHaveAny() {
    assertThat(objectionBesideADeadStoreNode(null).orElseThrow()).contains("does not say");
  }

  @Test
  void besideTheOnlyStoreNodeJustTheServerThatNamesItIsHeld() {
    Server silent = server(0, null);
    Server combined = server(1, Statuses.address(0).toString());
    var nodes = new Cohabitation(Statuses.ofLoneNode(), look(silent, combined));

    assertThat(nodes.objectionOfStoreTo(new Node(false, silent.name()))).isEmpty();
    assertThat(nodes.possibleStoreNodesOf(new Node(false, silent.name()))).isEmpty();
    assertThat(nodes.objectionOfStoreTo(new Node(false, combined.name()))).isPresent();
  }

  @Test
  @ExpectedToFail(value = "Nothing tells it from a plain one", withExceptions = KnownBug.class)
  void aCombinedNodeThatDoesNotSaySoIsHeldIfItHasTheOnlyCopy() {
    Server combined = server(0, null);
    var nodes = new Cohabitation(Statuses.ofLoneNode(), look(combined, server(1, "")));

    KnownBug.showsIn(
        () -> assertThat(nodes.objectionOfStoreTo(new Node(false, combined.name()))).isPresent());
  }

  @Test
  void aStoreNodeMayNotStopWithTheLastServer() {
    var nodes = new Cohabitation(Statuses.of(List.of(0, 1, 2), 9), look(server(0, NEEDED)));

    assertThat(nodes.objectionOfServersTo(Statuses.address(1)).orElseThrow())
        .contains("no other server");
    assertThat(nodes.objectionOfServersTo(Statuses.address(2))).isEmpty();
  }

  /** It sleeps 2 s before each of three attempts, and one of them hangs for 3 s. */
  @Test
  void aDetourLeavesAJavaClientBehindOneAddressHalfItsTimeout() {
    assertThat(detoursAmong(3)).extracting(Detour.Order::minTimeoutMillis).containsExactly(18_000);
  }

  @Test
  void noClientTakesMoreThanSixDetours() {
    assertThat(detoursAmong(20)).hasSize(6);
  }

  private static List<Detour.Order> detoursAmong(int count) {
    List<Server> servers = IntStream.range(0, count).mapToObj(it -> server(it, "")).toList();
    return ServerRestarts.detours(servers, servers.get(1), Set.of(servers.getFirst().name()))
        .values()
        .stream()
        .filter(it -> !it.equals(Detour.Order.NONE))
        .toList();
  }

  private static Optional<String> objectionBesideADeadStoreNode(@Nullable String storeNode) {
    Server server = server(0, storeNode);
    return new Cohabitation(Statuses.of(List.of(1, 2), 9), look(server, server(1, "")))
        .objectionOfStoreTo(new Node(false, server.name()));
  }

  private static Server server(int number, @Nullable String storeNode) {
    Address address = new Address("127.0.1." + (number + 1), 2181);
    return new Server(
        address.toString(),
        new ServerMember(number + 1, address),
        ServerReport.State.SERVING,
        10,
        storeNode);
  }

  private static Look look(Server... servers) {
    return new Look(
        List.of(servers),
        List.of(),
        new RollCall.Listed(List.of(), new Roster(List.of()), new Rooms(Map.of())));
  }
}
