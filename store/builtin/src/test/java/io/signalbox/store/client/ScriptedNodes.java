package io.signalbox.store.client;

import io.signalbox.fakes.SimulatedNetwork;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.store.SimulatedCluster;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Planner;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Position;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A client's view of four nodes, of which the first three vote and the first leads term 1. No time
 * passes and nothing that the client sends arrives: the test speaks for the nodes.
 */
final class ScriptedNodes {
  static final List<Integer> VOTERS = List.of(0, 1, 2);

  final Dispatcher dispatcher;
  final NodeConnections nodes;
  final List<NodeConnection> links;

  ScriptedNodes() {
    Simulation simulation = new Simulation(1);
    Loop loop = simulation.newProcess().newLoop();
    Network network = new SimulatedNetwork(simulation).host("client");
    List<Member> members =
        IntStream.range(0, 4)
            .mapToObj(id -> new Member(id, SimulatedCluster.address(id), "", true, false))
            .toList();
    Layout layout = Planner.first(members, 3, 1).withVoters(VOTERS);
    dispatcher = new Dispatcher(loop, network, "test", List.of(), List::of, "");
    nodes =
        new NodeConnections(
            members.stream().map(Member::address).toList(),
            List::of,
            "",
            address -> new NodeConnection(dispatcher, loop, network, address, "test"));
    nodes.tick();
    links = List.copyOf(nodes.connections());
    for (int node = 0; node < links.size(); node++) {
      nodes.onWelcome(links.get(node), new Message.Welcome(1, node, 7, layout));
      nodes.onNews(
          links.get(node), new Message.News(node == 0 ? 1 : 0, new Position(1, 1), 1, true));
    }
  }
}
