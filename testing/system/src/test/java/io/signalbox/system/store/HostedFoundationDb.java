package io.signalbox.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Limits;
import io.signalbox.foundationdb.FoundationDb;
import io.signalbox.foundationdb.FoundationDbSettings;
import io.signalbox.localfdb.LocalFoundationDb;
import io.signalbox.netty.NettyRuntime;
import io.signalbox.runtime.Loop;
import io.signalbox.storechecker.Client;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** One prefix of a running FoundationDB, with handles on real threads in the test's process. */
final class HostedFoundationDb extends InRealTime {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Throwable> firstFailure = new CompletableFuture<>();
  private final LocalFoundationDb cluster;
  private final FoundationDb connections;
  private final NettyRuntime host;

  HostedFoundationDb(LocalFoundationDb cluster, String prefix) {
    this.cluster = cluster;
    connections =
        FoundationDb.open(
            new FoundationDbSettings(
                cluster.clusterFile(), prefix, Optional.empty(), 2, Duration.ofSeconds(60), 0));
    host =
        new NettyRuntime(
            failure -> {
              failures.add(failure);
              firstFailure.complete(failure);
            });
    connections.followStatus(host.newLoop("status"));
  }

  @Override
  public Client connect() {
    Loop loop = host.newLoop("client");
    return new Client(loop, connections.newStore(loop));
  }

  @Override
  public Duration idleAge() {
    return Limits.MAX_IDLE_AGE;
  }

  @Override
  public void crash() {
    cluster.names().forEach(cluster::kill);
  }

  @Override
  public void restart() {
    List<String> stopped =
        cluster.names().stream().filter(name -> !cluster.isRunning(name)).toList();
    if (!stopped.isEmpty()) {
      stopped.forEach(cluster::start);
      // The suite expects a definite outcome from a store that it is not harming.
      cluster.awaitSettled();
    }
  }

  /** Waits for what would have stopped a server, and closes the handles. */
  Throwable awaitStop() {
    Throwable failure = firstFailure.orTimeout(60, TimeUnit.SECONDS).join();
    host.close();
    failures.clear();
    return failure;
  }

  @Override
  public void close() {
    List<Throwable> whileRunning = List.copyOf(failures);
    host.close();
    connections.close();
    restart();
    assertThat(whileRunning).as("what loops threw").isEmpty();
  }
}
