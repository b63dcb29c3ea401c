package io.signalbox.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Settings;
import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Transaction;
import io.signalbox.netty.NettyRuntime;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.store.StoreClient;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.StoreStatus;
import io.signalbox.storechecker.Client;
import io.signalbox.storechecker.RecordedRun;
import io.signalbox.storechecker.Verdict;
import io.signalbox.system.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Store processes under recorded load. Nodes count from zero. */
final class LoadedCluster implements AutoCloseable {
  static final int NODES = 3;

  /** Not a promise of speed: a test that gets this far is stuck, even on two busy cores. */
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int COMMITS_THAT_SHOW_SERVICE = 300;

  final LocalCluster processes;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final NettyRuntime host = new NettyRuntime(failures::add);
  private final String clusterName;
  private final List<Address> addresses;
  private final Client operator;
  private final RecordedRun run;

  LoadedCluster(Path directory, String... settings) {
    processes = LocalCluster.up(directory, NODES, 0, settings);
    Configuration configuration = new Configuration(Configuration.read(processes.configuration()));
    clusterName = configuration.get(Settings.CLUSTER_NAME);
    addresses = configuration.get(Settings.STORE_NODES);
    operator = connect();
    run =
        RecordedRun.start(
            "history",
            Stream.generate(this::connect).limit(4).toList(),
            new RecordedRun.Load(6, Duration.ofMillis(20), true),
            1,
            System::nanoTime);
  }

  static String name(int node) {
    return "store-" + (node % NODES + 1);
  }

  StoreStatus status() {
    CompletableFuture<StoreStatus> status = new CompletableFuture<>();
    Loop loop = operator.loop();
    loop.execute(
        () ->
            new StoreOperator(loop, host.network(), clusterName, addresses)
                .status(status::complete));
    return status.join();
  }

  /** The leader of the order log. */
  int leader() {
    int[] leader = new int[1];
    await("a leader", () -> (leader[0] = status().leader().orElse(-1)) >= 0);
    return leader[0];
  }

  void awaitCommits() {
    long goal = run.acknowledgedCount() + COMMITS_THAT_SHOW_SERVICE;
    await("commits", () -> run.acknowledgedCount() >= goal);
  }

  void awaitRecovery() {
    await("recovery", () -> status().allHaveCaughtUp());
    awaitCommits();
  }

  /** Until the status says that nothing is served, and then through one more commit's timeout. */
  void expectNoService() {
    await(
        "the status to show no service", () -> status().health() == StoreStatus.Health.UNAVAILABLE);
    assertThat(commit(List.of(new Mutation.Clear(new Key(new byte[] {'?'})))))
        .isNotInstanceOf(Outcome.Committed.class);
  }

  /** Writes over one key until every node has a checkpoint, and has trimmed its log. */
  void writeUntilLogsAreTrimmed() {
    Mutation big = new Mutation.Set(new Key(new byte[] {'?'}), new byte[Limits.MAX_VALUE_BYTES]);
    for (int node = 0; node < NODES; node++) {
      Path disk = processes.disk(name(node));
      await(
          "a checkpoint and a trimmed log in " + disk,
          () -> {
            boolean trimmed =
                Directories.list(disk, "sections\\.log\\.0+1").isEmpty()
                    && !Directories.list(disk, "partition-\\d+").isEmpty();
            if (!trimmed) {
              commit(Collections.nCopies(40, big));
            }
            return trimmed;
          });
    }
  }

  void await(String what, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - startNanos)
          .as(() -> "the wait for " + what + ", with\n" + status().render() + failures)
          .isLessThan(PATIENCE.toNanos());
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  void checkHistory() {
    Verdict verdict = run.finish().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join().check();
    assertThat(failures).isEmpty();
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.counts()).containsKeys("reads", "commits CONFLICT", "watches fired");
  }

  @Override
  public void close() {
    host.close();
    processes.close();
  }

  private Outcome commit(List<Mutation> mutations) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    operator
        .loop()
        .execute(() -> operator.store().commit(Transaction.blind(mutations), outcome::complete));
    return outcome.join();
  }

  private Client connect() {
    Loop loop = host.newLoop("client");
    return new Client(loop, new StoreClient(loop, host.network(), clusterName, addresses));
  }
}
