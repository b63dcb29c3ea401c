package io.signalbox.chaos;

import io.signalbox.history.ClientKind;
import io.signalbox.history.Entry;
import io.signalbox.history.HistoryFile;
import io.signalbox.history.Reach;
import io.signalbox.history.Recorder;
import io.signalbox.history.load.Load;
import io.signalbox.history.load.Workload;
import io.signalbox.netty.NettyRuntime;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A workload on real sockets that is being recorded to a file. Any thread may call it. */
final class Recording implements AutoCloseable {
  /** Longer than the checker allows for recovery, with time to read the whole tree after it. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(90);

  private final NettyRuntime host = new NettyRuntime();
  private final Loop loop = host.newLoop("load");
  private final HistoryFile file;
  private final Recorder recorder;
  private final Workload workload;
  private final String root;
  private final List<Address> servers;
  private volatile boolean isWide;

  Recording(Path path, Load load, RandomGenerator random) throws IOException {
    root = load.root();
    servers = load.servers();
    file = new HistoryFile(Files.newOutputStream(path));
    recorder = new Recorder(loop, file);
    workload = new Workload(loop, host.network(), recorder, load, random);
    workload.includeBigValues();
    workload.includeOfficialClients(
        (network, owner) -> new OfficialClient(loop, network, load, random, owner));
  }

  /** Call it before {@link #start}. */
  void includeKeeperClients() {
    workload.includeKeeperClients();
  }

  /** Call it before {@link #start}. Sockets hold megabytes, so it must be behind by more. */
  void includeSlowListener() {
    workload.includeSlowListener(8);
  }

  /** For combined nodes, where a fault of a store node is one of a server too. */
  void widenEveryReach() {
    isWide = true;
  }

  /** See {@link Entry.Limited}. It tells the path under which the clients work. */
  String declareLimited() {
    CompletableFuture.runAsync(recorder::limited, loop).join();
    return root;
  }

  /** Tells whether the cluster let the clients start. */
  boolean start() {
    return await(workload::start);
  }

  /** Tells whether the cluster served every client again, and let the tree be read. */
  boolean finish() {
    return await(workload::finish);
  }

  /** Tells how long the clients will stay away. */
  Duration loseRack() {
    return CompletableFuture.supplyAsync(workload::loseRack, loop).join();
  }

  void trouble(Consumer<Workload> trouble) {
    loop.execute(() -> trouble.accept(workload));
  }

  /** Returns once it is on record, so that the fault cannot come first. */
  void faultBegan(String what, long maxHoldNanos, Reach reach) {
    Reach whole = isWide ? reach.withEveryNode() : reach;
    CompletableFuture.runAsync(() -> recorder.faultBegan(what, maxHoldNanos, whole), loop).join();
  }

  /** The same for a fault of these nodes. */
  void faultBegan(String what, long maxHoldNanos, List<String> nodes) {
    List<String> touched =
        IntStream.range(0, servers.size())
            .filter(index -> nodes.contains("server-" + (index + 1)))
            .mapToObj(index -> servers.get(index).toString())
            .toList();
    faultBegan(what, maxHoldNanos, new Reach(touched.size() < nodes.size(), touched, false));
  }

  /** See {@link Entry.Undisturbed}. */
  void declareUndisturbed() {
    loop.execute(recorder::undisturbed);
  }

  void faultEnded(String what) {
    loop.execute(() -> recorder.faultEnded(what));
  }

  /** Notes when a backup begins and ends, for {@link BackupsAsReads}. */
  void aroundBackup(int number, Runnable backup) {
    String label = BackupsAsReads.label(number, root);
    int connection =
        CompletableFuture.supplyAsync(() -> recorder.opened(0, ClientKind.JAVA, label), loop)
            .join();
    backup.run();
    loop.execute(() -> recorder.closed(connection, false));
  }

  @Override
  public void close() throws IOException {
    host.close();
    file.close();
  }

  private boolean await(Consumer<Runnable> work) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    loop.execute(() -> work.accept(() -> done.complete(true)));
    return done.completeOnTimeout(false, MAX_WAIT.toMillis(), TimeUnit.MILLISECONDS).join();
  }
}
