package io.signalbox.cli.monitor;

import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.signalbox.store.StoreNode;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.StoreStatus.Health;
import io.signalbox.store.protocol.Message.LaneReport;
import io.signalbox.store.protocol.Message.Report;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store node is ready once it has caught up with a store that serves. So a rolling restart that
 * waits for readiness never has two nodes out at once.
 *
 * @param self the node's place in the store's list, from zero
 */
public record StoreRole(StoreNode node, int self) implements Role {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRole.class);

  @Override
  public CompletableFuture<Readiness> readiness() {
    return Role.ask(node::status).thenApplyAsync(it -> new Readiness(isReady(it), describe(it)));
  }

  @Override
  public CompletableFuture<List<MetricSnapshot>> metrics() {
    return Role.ask(node::status).thenApplyAsync(this::metrics);
  }

  @Override
  public void prepareToStop() {
    StoreStatus status = Role.ask(node::status).join();
    if (status.view().layout().nodes() == 1) {
      return;
    }
    if (isReady(status) && status.health() == Health.FRAGILE) {
      LOG.warn("Stopping while another node is out: the store may stop until both are back");
    }
    if (Role.ask(node::handOver).join()) {
      LOG.info("Stopping: other nodes lead all lanes");
    } else {
      LOG.warn("Stopping without a successor for some lane. Those who remain will elect one");
    }
  }

  private boolean isReady(StoreStatus status) {
    return status.health() != Health.UNAVAILABLE && status.hasCaughtUp(self);
  }

  private String describe(StoreStatus status) {
    List<Integer> unheard =
        IntStream.range(0, status.view().layout().nodes())
            .filter(other -> !status.view().reports().containsKey(other))
            .mapToObj(other -> other + 1)
            .toList();
    String text =
        status.hasCaughtUp(self) && status.health() == Health.UNAVAILABLE
            ? "The store node is waiting for the rest of the store"
            : "The store node is " + status.describe(self);
    if (!unheard.isEmpty()) {
      return text + ". It does not hear nodes " + unheard + ": see to them, and stop no other";
    }
    return isReady(status) ? text : text + ". If this lasts, see 'signalbox status'";
  }

  private List<MetricSnapshot> metrics(StoreStatus status) {
    Report own = status.view().reports().get(self);
    List<LaneReport> lanes = own == null ? List.of() : own.lanes();
    long appliedRound = own == null ? 0 : own.appliedRound();
    return List.of(
        Metrics.flag("signalbox_store_ready", "As /ready says.", isReady(status)),
        Metrics.flag(
            "signalbox_store_redundant",
            "Whether the store would survive the failure of any one node.",
            status.health() == Health.REDUNDANT),
        Metrics.gauge(
            "signalbox_store_nodes_heard", "This one too.", status.view().reports().size()),
        Metrics.gauge(
            "signalbox_store_lag_seconds",
            "How far this node's data is behind at least, in steps of 1.25 s.",
            status.lagOf(appliedRound).toMillis() / 1e3),
        eachLane(
            "lag_seconds",
            "How far this replica's log is behind at least, in steps of 1.25 s.",
            lanes,
            lane -> status.lagOf(lane.lastRound()).toMillis() / 1e3),
        eachLane("leader", "Whether this node leads it.", lanes, lane -> lane.leading() ? 1 : 0),
        eachLane("joined", "Whether this replica votes.", lanes, lane -> lane.isJoined() ? 1 : 0),
        eachLane("term", "Rises with each election.", lanes, LaneReport::term),
        eachLane("fsync_seconds", "A recent mean.", lanes, lane -> lane.syncMicros() / 1e6),
        eachLane("log_bytes", "What is not trimmed yet.", lanes, LaneReport::logBytes));
  }

  private static MetricSnapshot eachLane(
      String name, String help, List<LaneReport> lanes, ToDoubleFunction<LaneReport> value) {
    return Metrics.gauges(
        "signalbox_lane_" + name,
        help,
        lanes.stream()
            .collect(
                Collectors.toMap(
                    lane -> Labels.of("lane", Integer.toString(lane.lane())),
                    value::applyAsDouble)));
  }
}
