package io.signalbox.cli.monitor;

import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.signalbox.store.StoreNode;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.StoreStatus.Health;
import io.signalbox.store.protocol.Report;
import io.signalbox.store.protocol.StoreTuning;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store node is ready once it has caught up with a store that serves. So a rolling restart that
 * waits for readiness never has two nodes out at once.
 */
public record StoreRole(StoreNode node, StoreTuning tuning) implements Role {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRole.class);

  @Override
  public CompletableFuture<Readiness> readiness() {
    return Role.ask(node::status).thenApplyAsync(it -> new Readiness(isReady(it), describe(it)));
  }

  @Override
  public CompletableFuture<Optional<String>> objectionToStopping() {
    return Role.ask(node::status).thenApplyAsync(it -> it.objectionToStopping(node.address()));
  }

  @Override
  public CompletableFuture<List<MetricSnapshot>> metrics() {
    return Role.ask(node::status).thenApplyAsync(this::metrics);
  }

  @Override
  public void expectStop() {
    node.expectStop();
  }

  @Override
  public void prepareToStop() {
    StoreStatus status = Role.ask(node::status).join();
    if (self(status).isEmpty() || status.view().orElseThrow().layout().members().size() == 1) {
      return;
    }
    if (isReady(status) && status.objectionToStopping(node.address()).isPresent()) {
      LOG.warn("Stopping with no node to spare: the store may stop until this one is back");
    }
    StoreNode.Stopped stopped = Role.ask(node::prepareToStop).join();
    if (stopped.handedOver()) {
      LOG.info("Stopping: another node leads the order log");
    } else {
      LOG.warn("Stopping without a successor to lead the order log");
    }
    if (stopped.sealed()) {
      LOG.info("Its log is sealed, so it can come back even while another node is down");
    }
  }

  /** Empty while it is no member. */
  private Optional<Integer> self(StoreStatus status) {
    return status.nodeAt(node.address());
  }

  private boolean hasCaughtUp(StoreStatus status) {
    return self(status).filter(status::hasCaughtUp).isPresent();
  }

  private boolean isReady(StoreStatus status) {
    return status.health() != Health.UNAVAILABLE && hasCaughtUp(status);
  }

  private String describe(StoreStatus status) {
    List<Integer> unheard =
        status.view().stream()
            .flatMap(view -> view.layout().ids().stream().filter(it -> view.report(it).isEmpty()))
            .map(other -> other + 1)
            .toList();
    String text =
        hasCaughtUp(status) && status.health() == Health.UNAVAILABLE
            ? "The store node is waiting for the rest of the store"
            : "The store node is " + status.describe(node.address());
    if (!unheard.isEmpty()) {
      return text + ". It does not hear nodes " + unheard + ": see to them, and stop no other";
    }
    return isReady(status) ? text : text + ". If this lasts, see 'signalbox status'";
  }

  private List<MetricSnapshot> metrics(StoreStatus status) {
    Optional<Report> own = self(status).flatMap(it -> status.view().orElseThrow().report(it));
    return Stream.of(
            ofStore(status),
            ofOrderLog(status, own.map(Report::order).orElse(Report.Order.NONE)),
            ofData(status, own.map(Report::data).orElse(Report.Data.NONE)))
        .flatMap(List::stream)
        .toList();
  }

  private List<MetricSnapshot> ofStore(StoreStatus status) {
    return List.of(
        Metrics.flag("signalbox_store_ready", "1 while /ready answers 200.", isReady(status)),
        Metrics.flag(
            "signalbox_store_redundant",
            "Whether the store would survive the failure of any one node.",
            status.health() == Health.REDUNDANT),
        Metrics.gauge(
            "signalbox_store_nodes",
            "How many members the store has.",
            status.view().map(it -> it.layout().members().size()).orElse(0)),
        Metrics.gauge(
            "signalbox_store_nodes_heard",
            "How many members this node hears, itself included.",
            status.view().map(it -> it.reports().size()).orElse(0)),
        Metrics.gauge(
            "signalbox_store_partitions_to_move",
            "How many of the store's partitions are moving, or have yet to.",
            status.view().isPresent() ? status.partitionsToMove() : 0));
  }

  private static List<MetricSnapshot> ofOrderLog(StoreStatus status, Report.Order order) {
    return List.of(
        Metrics.flag(
            "signalbox_store_leader", "Whether this node leads the order log.", order.leading()),
        Metrics.flag(
            "signalbox_store_order_joined",
            "Whether this node has rejoined the order log since it started.",
            order.isJoined()),
        Metrics.gauge(
            "signalbox_store_order_term",
            "The order log's term, which each election raises.",
            order.term()),
        Metrics.gauge(
            "signalbox_store_order_lag_seconds",
            "How far this node's order log is behind at least, in steps of 1.25 s.",
            status.lagOf(order.lastRound()).toMillis() / 1e3),
        Metrics.gauge(
            "signalbox_store_order_fsync_seconds",
            "How long this node's syncs of the order log have lately taken.",
            order.syncMicros() / 1e6),
        Metrics.gauge(
            "signalbox_store_order_log_bytes",
            "The size of this node's order log, as far as it is not trimmed yet.",
            order.logBytes()));
  }

  private List<MetricSnapshot> ofData(StoreStatus status, Report.Data data) {
    return List.of(
        Metrics.gauge(
            "signalbox_store_lag_seconds",
            "How far this node's data is behind at least, in steps of 1.25 s.",
            status.lagOf(data.appliedRound()).toMillis() / 1e3),
        Metrics.gauge(
            "signalbox_store_sections_fsync_seconds",
            "How long this node's syncs of its partitions' log have lately taken.",
            data.syncMicros() / 1e6),
        Metrics.gauge(
            "signalbox_store_sections_log_bytes",
            "The size of this node's partitions' log, as far as it is not trimmed yet.",
            data.logBytes()),
        Metrics.gauge(
            "signalbox_store_data_bytes",
            "The memory that this node's data takes, with its last versions.",
            data.usedBytes()),
        Metrics.gauge(
            "signalbox_store_data_limit_bytes",
            "The size of this node's data at which the store refuses to grow.",
            tuning.maxDataBytes()),
        Metrics.flag(
            "signalbox_store_memory_full",
            "Whether this node's data is past the high-water mark of its memory.",
            data.memoryIsFull()),
        Metrics.flag(
            "signalbox_store_disk_full",
            "Whether this node's disk is past its high-water mark.",
            data.diskIsFull()));
  }
}
