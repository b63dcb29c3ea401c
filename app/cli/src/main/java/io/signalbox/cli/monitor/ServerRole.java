package io.signalbox.cli.monitor;

import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.SecuritySettings;
import io.signalbox.cli.config.Settings;
import io.signalbox.cli.inspect.Questions;
import io.signalbox.server.ServerAdmin;
import io.signalbox.server.report.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server is ready while the store takes its commits and its loops answer reads, and until it
 * drains.
 *
 * @param stopListening closes every port for clients
 */
public record ServerRole(
    ServerAdmin server,
    Runnable stopListening,
    Supplier<Configuration> configuration,
    Supplier<Questions> questions,
    BusyPaths paths)
    implements Role {
  private static final Logger LOG = LoggerFactory.getLogger(ServerRole.class);

  /**
   * By default HAProxy goes on choosing a closed port until three checks have failed, 2 s apart,
   * and each client that it sends there loses 3 s.
   */
  private static final Duration NOTICE_TO_BALANCERS = Duration.ofSeconds(7);

  /** How long after it has stopped listening a server may still have clients to send away. */
  public static Duration longestDrain(Configuration configuration) {
    return noticeIn(configuration).plus(configuration.get(Settings.SERVER_DRAIN_TIME));
  }

  private static Duration noticeIn(Configuration configuration) {
    return configuration.get(SecuritySettings.SERVER_PROXY_PROTOCOL_FROM).isEmpty()
        ? Duration.ZERO
        : NOTICE_TO_BALANCERS;
  }

  @Override
  public CompletableFuture<Readiness> readiness() {
    return Role.<Boolean>ask(done -> server.ping(() -> done.accept(true)))
        .thenCompose(_ -> Role.ask(server::status))
        .thenCompose(
            status ->
                status.isReady()
                    ? Role.<Boolean>ask(server::probe).thenApply(this::ofServing)
                    : CompletableFuture.completedFuture(new Readiness(false, describe(status))));
  }

  /** A full store is no reason to send clients away: they need a server to delete through. */
  private Readiness ofServing(boolean isPrompt) {
    if (!isPrompt) {
      return new Readiness(
          false,
          "The server reaches the store, but a small read has waited for over 2 s, or its commits"
              + " for 5 s. It is overloaded, or a part of the store is out");
    }
    if (server.archiveBacklog().isFull()) {
      return new Readiness(
          true,
          "The server is serving, but the archive's backlog is full, and it takes no more data");
    }
    return new Readiness(
        true,
        server.isStoreFull()
            ? "The server is serving, but the store is full, and takes no more data"
            : "The server is serving");
  }

  @Override
  public CompletableFuture<Optional<String>> objectionToStopping() {
    return Role.ask(server::status)
        .thenComposeAsync(
            status ->
                status.isReady()
                    ? questions
                        .get()
                        .lookAtServers()
                        .thenApply(it -> it.objectionToStopping(server.name()))
                        .exceptionally(_ -> Optional.of("it is not known how the others stand"))
                    : CompletableFuture.completedFuture(Optional.empty()));
  }

  @Override
  public CompletableFuture<List<MetricSnapshot>> metrics() {
    return ServerMetrics.gather(server)
        .thenCombineAsync(readiness(), (figures, readiness) -> figures.metrics(readiness, paths));
  }

  @Override
  public void prepareToStop() {
    stopListening.run();
    Configuration now = configuration.get();
    LOG.info("Draining: clients move to other servers within {} ms", longestDrain(now).toMillis());
    Duration drainTime = now.get(Settings.SERVER_DRAIN_TIME);
    if (Role.<Boolean>ask(done -> server.drain(noticeIn(now), drainTime, done)).join()) {
      LOG.info("Drained: every request that this server took has been answered");
    } else {
      LOG.warn(
          "Stopping with some requests unanswered, since the store or their clients are too slow,"
              + " or with clients that have not closed to show that they have every answer."
              + " Those clients lose their connections, but not their sessions");
    }
  }

  private static String describe(ServerStatus status) {
    if (status.isDraining()) {
      return "The server is draining";
    } else if (status.hasStore()) {
      return "The server waits for an import or a restore to finish, or for a standby's promotion";
    } else if (status.version() == 0) {
      return "The server has not reached the store yet. If this lasts, check that the store runs,"
          + " and that store.nodes and cluster.name are the same as on its nodes";
    }
    return "The server has lost the store, so requests wait. Run 'signalbox status', or for"
        + " FoundationDB fdbcli's: if the store serves, look at this machine's network. If not, no"
        + " session expires meanwhile";
  }
}
