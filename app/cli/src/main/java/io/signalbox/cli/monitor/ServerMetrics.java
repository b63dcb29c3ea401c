package io.signalbox.cli.monitor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.management.UnixOperatingSystemMXBean;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.signalbox.server.ServerAdmin;
import io.signalbox.server.report.ClientStats;
import io.signalbox.server.report.Latencies;
import io.signalbox.server.report.ServerStatus;
import io.signalbox.server.report.TreeSizeEstimator;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A server's metrics at one moment, for Prometheus and for the four-letter words. */
record ServerMetrics(
    ServerStatus status,
    int missingServers,
    Optional<TreeSizeEstimator.Size> tree,
    ClientStats clientStats) {

  /** A number that ZooKeeper reports too, by ZooKeeper's name for it. */
  record Metric(String name, String help, double value) {
    String text() {
      return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
    }
  }

  /** Completes on none of the server's loops, so that they spend no time on text. */
  static CompletableFuture<ServerMetrics> gather(ServerAdmin server) {
    CompletableFuture<Optional<TreeSizeEstimator.Size>> tree = Role.ask(server::treeSize);
    CompletableFuture<ServerStatus> status = tree.thenCompose(_ -> Role.ask(server::status));
    return status
        .thenCompose(_ -> Role.ask(server::clientStats))
        .thenApplyAsync(
            clientStats ->
                new ServerMetrics(
                    status.join(), server.missingServers().size(), tree.join(), clientStats));
  }

  int expectedServers() {
    return status.servers() + missingServers;
  }

  /** Servers are all alike, but tools raise an alarm unless an ensemble has exactly one leader. */
  String mode() {
    return expectedServers() <= 1 ? "standalone" : status.isFirst() ? "leader" : "follower";
  }

  List<Metric> asInZooKeeper() {
    Latencies latency = clientStats.requests();
    List<Metric> figures = new ArrayList<>();
    figures.addAll(
        List.of(
            new Metric(
                "avg_latency",
                "The mean latency since the start, in milliseconds.",
                NANOSECONDS.toMicros(latency.meanNanos()) / 1000.0),
            new Metric(
                "max_latency",
                "The highest latency since the start, in milliseconds.",
                (double) NANOSECONDS.toMillis(latency.maxNanos())),
            new Metric(
                "min_latency",
                "The lowest latency since the start, in milliseconds.",
                (double) NANOSECONDS.toMillis(latency.minNanos())),
            new Metric(
                "packets_received", "Frames from clients since the start.", clientStats.received()),
            new Metric("packets_sent", "Frames to clients since the start.", clientStats.sent()),
            new Metric(
                "num_alive_connections",
                "Clients' connections to this server.",
                clientStats.clients().size()),
            new Metric(
                "outstanding_requests",
                "Requests that this server has yet to answer.",
                clientStats.outstanding()),
            new Metric(
                "watch_count", "Watches that this server's clients hold.", clientStats.watches()),
            new Metric(
                "uptime",
                "Milliseconds since the start.",
                ManagementFactory.getRuntimeMXBean().getUptime())));
    // A figure that is not known is left out. A zero would set off alarms.
    tree.ifPresent(
        size ->
            figures.addAll(
                List.of(
                    new Metric("znode_count", "Nodes in the whole tree.", size.nodes()),
                    new Metric(
                        "ephemerals_count",
                        "Ephemeral nodes in the whole tree.",
                        size.ephemerals()),
                    new Metric(
                        "approximate_data_size",
                        "Bytes of paths and data, estimated from a slow walk of the tree.",
                        size.bytes()))));
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix) {
      figures.add(
          new Metric(
              "open_file_descriptor_count",
              "File descriptors in use.",
              unix.getOpenFileDescriptorCount()));
      figures.add(
          new Metric(
              "max_file_descriptor_count",
              "The limit on file descriptors.",
              unix.getMaxFileDescriptorCount()));
    }
    return figures;
  }

  List<MetricSnapshot> metrics(Role.Readiness readiness, BusyPaths paths) {
    List<MetricSnapshot> metrics = new ArrayList<>(paths.scrape());
    asInZooKeeper().forEach(it -> metrics.add(Metrics.gauge(it.name, it.help, it.value)));
    metrics.addAll(
        List.of(
            Metrics.flag(
                "signalbox_server_ready", "1 while /ready answers 200.", readiness.isReady()),
            Metrics.gauge(
                "signalbox_servers",
                "How many servers the cluster has, as this one sees it.",
                status.servers()),
            Metrics.gauge(
                "signalbox_servers_missing",
                "How many more should be there: they ran, and were neither drained nor forgotten.",
                missingServers),
            Metrics.gauge(
                "signalbox_store_silence_seconds",
                "The time since this server's last sign of life reached the store. It sends ten a second.",
                status.silence().toNanos() / 1e9),
            Metrics.histogram(
                "signalbox_read_seconds",
                "The time from a read's arrival to its reply.",
                clientStats.reads()),
            Metrics.histogram(
                "signalbox_write_seconds",
                "The time from a write's arrival to its reply.",
                clientStats.writes())));
    return metrics;
  }
}
