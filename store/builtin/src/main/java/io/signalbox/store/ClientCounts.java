package io.signalbox.store;

import static java.util.Objects.requireNonNull;

import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.PeerSender;
import io.signalbox.store.protocol.Report;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the voters that are out of the clients' reach, though their peers hear them well. Every
 * client keeps a link to every node, so such a voter has fewer working links than another. That
 * shows a firewall's rule, and also a path that passes only small packets.
 */
final class ClientCounts {
  /** Longer than the nodes take to agree that a client has come or gone. */
  private static final long PATIENCE_TICKS = Duration.ofMillis(1250).dividedBy(NodeContext.TICK);

  private final Map<Integer, Count> counts = new TreeMap<>();

  private static final class Count {
    int clients;
    long ticksBehind;
  }

  void hear(int node, int clients) {
    counts.computeIfAbsent(node, _ -> new Count()).clients = clients;
  }

  /** Tells the other voters this one's count. One that lacks a third of the highest is behind. */
  void tick(GossipView view, int self, int clients, PeerSender sender) {
    List<Integer> voters = view.layout().voters();
    if (voters.contains(self)) {
      voters.forEach(node -> sender.send(node, new Message.Clients(clients)));
    }
    hear(self, clients);
    counts.keySet().removeIf(node -> view.isSilent(node) || !voters.contains(node));
    int most = counts.values().stream().mapToInt(it -> it.clients).max().orElse(0);
    for (Count count : counts.values()) {
      boolean isBehind = count.clients < most && 3 * count.clients <= 2 * most;
      count.ticksBehind = isBehind ? count.ticksBehind + 1 : 0;
    }
  }

  /** This node's report as an operator gets it, who may well reach it though servers do not. */
  Report forOperator(Report report) {
    int self = report.self().id();
    if (!report.obstacle().isEmpty() || !outOfReach().contains(self)) {
      return report;
    }
    boolean hasNone = requireNonNull(counts.get(self)).clients == 0;
    return report.withObstacle(hasNone ? Report.OUT_OF_REACH : Report.PARTLY_OUT_OF_REACH);
  }

  List<Integer> outOfReach() {
    return counts.entrySet().stream()
        .filter(it -> it.getValue().ticksBehind > PATIENCE_TICKS)
        .map(Map.Entry::getKey)
        .toList();
  }
}
