package io.signalbox.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.BasicCallsOnly;
import io.signalbox.fakes.LatencyModel;
import io.signalbox.fakes.ModelStore;
import io.signalbox.fakes.SimulatedNetwork;
import io.signalbox.fakes.Simulation;
import io.signalbox.protocol.Call;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.runtime.Release;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.config.ServerTuning;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.TransactionBuilder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Servers over a model store, and scripted clients, in virtual time. */
final class Rig {
  final Simulation simulation;
  final ModelStore store;
  final LatencyModel timedStore;
  final SimulatedNetwork network;
  final MeterRegistry meters = new SimpleMeterRegistry();
  final Loop clientLoop;

  /** Where a server that is started on a host listens for the others. */
  Function<String, Address> peerAddress = host -> new Address(host, 2182);

  boolean mayCrashRequests;

  private final ServerSettings settings;
  private final List<Node> servers = new ArrayList<>();
  private boolean hasBasicCallsOnly;
  private DearReads dearReads;

  /** A server's process. Its expirer is a process apart, so that a test can stop either. */
  record Node(
      Simulation.Process process,
      Simulation.Process cleaner,
      List<ModelStore.Handle> handles,
      Server server) {
    ServerAdmin admin() {
      return server.admin();
    }

    /** That of its serving loop. */
    ModelStore.Handle store() {
      return handles.getFirst();
    }

    /** Cuts all its loops off from the store, or ends that. */
    void setCut(boolean cut) {
      handles.forEach(handle -> handle.setCut(cut));
    }

    void kill() {
      process.kill();
      cleaner.kill();
    }

    void pause() {
      process.pause();
      cleaner.pause();
    }

    void resume() {
      process.resume();
      cleaner.resume();
    }
  }

  Rig(int serverCount) {
    this(1, serverCount);
  }

  Rig(long seed, int serverCount) {
    this(seed, serverCount, ServerSettings.DEFAULTS);
  }

  Rig(long seed, int serverCount, ServerSettings settings) {
    this(seed, serverCount, settings, null);
  }

  /** Its servers stand on a store that has these latencies, and {@link #store} is not used. */
  Rig(int serverCount, LatencyModel.Latencies latencies) {
    this(1, serverCount, ServerSettings.DEFAULTS, latencies);
  }

  Rig(long seed, int serverCount, ServerSettings settings, LatencyModel.Latencies latencies) {
    this(new Simulation(seed), serverCount, settings, latencies);
  }

  private Rig(
      Simulation simulation,
      int serverCount,
      ServerSettings settings,
      LatencyModel.Latencies latencies) {
    this.settings = settings;
    this.simulation = simulation;
    timedStore = latencies == null ? null : new LatencyModel(simulation, latencies);
    store = new ModelStore(simulation);
    network = new SimulatedNetwork(simulation);
    clientLoop = simulation.newProcess().newLoop();
    startServers(serverCount);
  }

  /** Another cluster in the same virtual time, with one server. */
  Rig neighbour() {
    return new Rig(simulation, 1, settings, null);
  }

  /** The same, {@linkplain #ofOldFormat of the old format}. */
  Rig neighbourOfOldFormat() {
    return new Rig(simulation, 0, settings, null).inOldFormat(1);
  }

  /** Starts servers that derive all but the store's basic calls, as they do on FoundationDB. */
  Rig withServersOnBasicCalls(int count) {
    hasBasicCallsOnly = true;
    startServers(count);
    return this;
  }

  /** The same, with reads that wait in that line. */
  Rig withServersOn(DearReads line, int count) {
    dearReads = line;
    return withServersOnBasicCalls(count);
  }

  private void startServers(int count) {
    for (int i = 0; i < count; i++) {
      startServer();
    }
    runFor(Duration.ofSeconds(1));
  }

  /** A tree in the format of the release before, whose upgrade nobody confirms. */
  static Rig ofOldFormat(int serverCount) {
    return ofOldFormat(serverCount, ServerSettings.DEFAULTS);
  }

  static Rig ofOldFormat(int serverCount, ServerSettings settings) {
    return new Rig(1, 0, settings).inOldFormat(serverCount);
  }

  private Rig inOldFormat(int serverCount) {
    commit(into -> StoredFormat.mark(Release.CURRENT.oldestFormat(), into));
    startServers(serverCount);
    return this;
  }

  /** Writes to the store, past the servers. */
  void commit(Consumer<TransactionBuilder> write) {
    TransactionBuilder builder = new TransactionBuilder();
    write.accept(builder);
    Store handle = store.connect(clientLoop);
    long version = this.<OptionalLong>ask(handle::freshVersion).orElseThrow();
    this.<Outcome>ask(done -> handle.commit(builder.toTransaction(version, 1), done));
  }

  static ServerSettings withMinTimeout(Duration least) {
    ServerSettings usual = ServerSettings.DEFAULTS;
    return new ServerSettings(
        least,
        usual.maxSessionTimeout(),
        usual.containerGrace(),
        usual.secrets(),
        usual.limits(),
        usual.tuning(),
        usual.audit(),
        usual.migration(),
        usual.rebalance());
  }

  /** The usual settings, but for these two. */
  static ServerSettings tuned(int readBudgetBytes, Duration feedRetention) {
    return tuned(readBudgetBytes, feedRetention, ServerTuning.DEFAULTS.listPieceBytes());
  }

  static ServerSettings withListPieceBytes(int bytes) {
    ServerTuning usual = ServerTuning.DEFAULTS;
    return tuned(usual.readBudgetBytes(), usual.feedRetention(), bytes);
  }

  private static ServerSettings tuned(int readBudgetBytes, Duration feedRetention, int pieceBytes) {
    ServerSettings usual = ServerSettings.DEFAULTS;
    ServerTuning tuning = usual.tuning();
    return new ServerSettings(
        usual.minSessionTimeout(),
        usual.maxSessionTimeout(),
        usual.containerGrace(),
        usual.secrets(),
        usual.limits(),
        new ServerTuning(
            tuning.fanOutLimit(),
            tuning.groupCommitBytes(),
            tuning.batchCalls(),
            tuning.terminationItems(),
            readBudgetBytes,
            tuning.catchUpRows(),
            tuning.decideAheadWorks(),
            tuning.lightReadBytes(),
            tuning.lightAccesses(),
            tuning.markLifetime(),
            feedRetention,
            pieceBytes));
  }

  /** Starts another server, and returns its number. */
  int startServer() {
    return startServer(settings);
  }

  /** The same, for one that is set up unlike the others. */
  int startServer(ServerSettings settings) {
    return startServer(settings, Duration.ZERO);
  }

  /** The same, for one whose wall clock is ahead. */
  int startServer(ServerSettings settings, Duration ahead) {
    return startServer(settings, () -> ahead);
  }

  /** Likewise, with a wall clock that may jump. */
  int startServer(ServerSettings settings, Supplier<Duration> ahead) {
    int number = servers.size();
    InstantSource clock =
        () -> Instant.ofEpochMilli(simulation.nowNanos() / 1_000_000).plus(ahead.get());
    Simulation.Process process = simulation.newProcess();
    Simulation.Process cleaning = simulation.newProcess();
    // The loops of one server share a clock.
    cleaning.setClock(
        Duration.ofNanos(process.newLoop().nowNanos() - cleaning.newLoop().nowNanos()), 1);
    List<ModelStore.Handle> handles = new ArrayList<>();
    Function<Simulation.Process, Server.LoopContext> loopContext =
        owner -> {
          Loop loop = owner.newLoop();
          handles.add(store.connect(loop));
          Store handle =
              timedStore == null ? handles.getLast() : timedStore.newClient().handle(loop);
          handle = dearReads == null ? handle : dearReads.handle(loop, handle);
          return new Server.LoopContext(
              loop,
              hasBasicCallsOnly ? new BasicCallsOnly(loop, handle) : handle,
              simulation.random());
        };
    String name = address(number).host();
    Network host = network.host(name);
    Address peer = peerAddress.apply(name);
    Server server =
        Server.start(
            List.of(loopContext.apply(process)),
            List.of(loopContext.apply(process)),
            loopContext.apply(process),
            loopContext.apply(cleaning),
            new Server.Peering(network.host(peer.host()), peer, peer.host()),
            settings,
            clock,
            meters);
    host.listen(address(number), Call.MAX_FRAME_BYTES, server.clientAcceptors());
    servers.add(new Node(process, cleaning, handles, server));

    return number;
  }

  Node server(int number) {
    return servers.get(number);
  }

  static Address address(int server) {
    return new Address("server-" + server, 2181);
  }

  /** A new session of ten seconds, which pings as a stock client does. */
  Client connect(int server) {
    Client client = new Client(this, 10_000);
    assertThat(client.connect(server)).isTrue();
    return client;
  }

  void runFor(Duration duration) {
    simulation.runFor(duration);
  }

  void await(BooleanSupplier condition) {
    assertThat(simulation.runUntil(condition, Duration.ofSeconds(60)))
        .as("the awaited condition holds within a virtual minute")
        .isTrue();
    assertThat(mayCrashRequests || count("requests.crashed") == 0)
        .as("no request has met an exception")
        .isTrue();
  }

  /** The answer to a question that takes a callback. */
  <T> T ask(Consumer<Consumer<T>> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    question.accept(answer::complete);
    await(answer::isDone);
    return answer.join();
  }

  /**
   * Runs until the condition holds, and gives the most bytes of rows that were on their way to a
   * server at once. It finds that by pausing the server until all that it has asked for has come.
   */
  long mostBytesUnderWay(int server, BooleanSupplier done) {
    store.setMaxDelay(Duration.ofMillis(5));
    Duration deadline = now().plusSeconds(30);
    long most = 0;
    while (!done.getAsBoolean()) {
      assertThat(now()).isLessThan(deadline);
      long before = store.scannedBytes();
      runFor(Duration.ofNanos(1000));
      server(server).process().pause();
      runFor(Duration.ofMillis(10));
      most = Math.max(most, store.scannedBytes() - before);
      server(server).process().resume();
    }
    return most;
  }

  double count(String counter) {
    return meters.counter("signalbox." + counter).count();
  }

  Duration now() {
    return Duration.ofNanos(simulation.nowNanos());
  }

  /** The keys in the store, {@linkplain #textOf as text}, that match. */
  List<String> keys(Predicate<String> matches) {
    return store.contents().keySet().stream().map(Rig::textOf).filter(matches).toList();
  }

  /** Matches a transaction that changes the node. */
  static Predicate<Transaction> touching(String path) {
    return transaction ->
        transaction.mutations().stream()
            .anyMatch(mutation -> textOf(mutation.leastKey()).startsWith("n" + path + "\\x00"));
  }

  /** A subscriber's key begins with D or C wherever it lies, so that none passes for its node. */
  static String textOf(Key key) {
    char item = key.length() > 0 && key.bytes()[0] == 'n' ? Keyspace.item(key) : 0;
    return switch (item) {
      case Keyspace.DATA_SUBSCRIBERS -> key.withFirstByte('D').toString();
      case Keyspace.CHILD_SUBSCRIBERS -> key.withFirstByte('C').toString();
      default -> key.toString();
    };
  }

  /** Matches a transaction that changes the session's state or its receipt. */
  static Predicate<Transaction> writesFor(Client client) {
    byte[] group = "s%016x".formatted(client.session).getBytes(UTF_8);
    return transaction ->
        transaction.mutations().stream().anyMatch(mutation -> begins(mutation.leastKey(), group));
  }

  private static boolean begins(Key key, byte[] prefix) {
    return key.length() >= prefix.length
        && Arrays.equals(key.bytes(), 0, prefix.length, prefix, 0, prefix.length);
  }

  static boolean isHeartbeat(Transaction transaction) {
    return transaction.mutations().stream()
        .allMatch(mutation -> begins(mutation.leastKey(), new byte[] {'x'}));
  }

  static Predicate<Transaction> heartbeatOf(Client client) {
    return transaction ->
        isHeartbeat(transaction)
            && transaction.mutations().stream()
                .map(Mutation::leastKey)
                .anyMatch(
                    key ->
                        ByteBuffer.wrap(key.bytes()).getLong(key.groupLength() + 2)
                            == client.session);
  }
}
