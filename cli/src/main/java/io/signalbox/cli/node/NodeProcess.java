package io.signalbox.cli.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.signalbox.cli.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Settings;
import io.signalbox.cli.local.Supervision;
import io.signalbox.host.FileDisk;
import io.signalbox.host.Host;
import io.signalbox.layer.LayerSettings;
import io.signalbox.layer.Server;
import io.signalbox.layer.Tuning;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.store.StoreClient;
import io.signalbox.store.StoreNode;
import io.signalbox.store.StoreSettings;
import io.signalbox.wire.Call;
import java.lang.ref.Reference;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * The one place where logic is given real threads, sockets, disks, clocks and randomness. It runs
 * on the main thread. There is no way to stop: a node must survive a crash, so that is how it ends.
 */
final class NodeProcess {
  private static final int MAX_DEFAULT_LOOPS = 16;

  private final Configuration configuration;
  private final Supervision supervision;
  private final Host host;
  private final Network betweenNodes;
  private final MeterRegistry meters = new SimpleMeterRegistry();

  NodeProcess(Configuration configuration, Supervision supervision) {
    this.configuration = configuration;
    this.supervision = supervision;
    ((Logger) LoggerFactory.getLogger("io.signalbox"))
        .setLevel(Level.toLevel(configuration.get(Settings.LOG_LEVEL)));
    supervision.announceRunning();
    host = new Host();
    betweenNodes = supervision.betweenNodes(host.network());
  }

  /** Starts the store node with this index, from 0, and tells where it listens. */
  Address startStore(List<Address> nodes, int self) {
    StoreSettings settings = storeSettings(nodes);
    FileDisk disk = FileDisk.open(Path.of(configuration.get(Settings.STORE_DIR)));
    return StoreNode.start(settings, self, host::newLoop, betweenNodes, disk, new SecureRandom())
        .address();
  }

  /** Starts a server, and tells where it listens for clients. */
  Address startServer(List<Address> storeNodes) {
    List<Server.Seat> serving = new ArrayList<>();
    for (int number = 1; number <= loopCount(); number++) {
      serving.add(newSeat("server-" + number, storeNodes));
    }
    String listenHost = configuration.get(Settings.SERVER_HOST);
    Address peerAddress = new Address(listenHost, configuration.get(Settings.SERVER_PEER_PORT));
    Server server =
        Server.start(
            serving,
            newSeat("timekeeper", storeNodes),
            new Server.Peering(betweenNodes, peerAddress, advertisedHost(listenHost)),
            layerSettings(),
            InstantSource.system(),
            meters);
    return host.network()
        .listen(
            new Address(listenHost, configuration.get(Settings.SERVER_PORT)),
            Call.MAX_FRAME_BYTES,
            server.clientAcceptors(),
            new FourLetterWords(meters).answers())
        .address();
  }

  /** Returns once the store has answered. */
  void awaitStore(List<Address> storeNodes) {
    Loop loop = host.newLoop("startup");
    StoreClient store = newStoreClient(loop, storeNodes);
    boolean answered = false;
    while (!answered) {
      CompletableFuture<OptionalLong> version = new CompletableFuture<>();
      loop.execute(() -> store.freshVersion(version::complete));
      answered = version.join().isPresent();
    }
    loop.execute(store::close);
  }

  /** Says that the node is up, and never returns. */
  void run(String announcement) {
    System.out.println(announcement);
    supervision.announceListening();
    while (true) {
      LockSupport.park();
      Reference.reachabilityFence(supervision);
    }
  }

  private StoreSettings storeSettings(List<Address> nodes) {
    try {
      StoreSettings settings =
          StoreSettings.of(configuration.get(Settings.CLUSTER_NAME), nodes)
              .withLoops(
                  configuration.get(Settings.STORE_FRONT_LOOPS),
                  configuration.get(Settings.STORE_SHARD_LOOPS));
      int lanes = configuration.get(Settings.STORE_LANES);
      return lanes == 0 ? settings : settings.withLanes(lanes);
    } catch (IllegalArgumentException invalid) {
      throw new CommandFailure(invalid.getMessage());
    }
  }

  private Server.Seat newSeat(String name, List<Address> storeNodes) {
    Loop loop = host.newLoop(name);
    return new Server.Seat(loop, newStoreClient(loop, storeNodes), new SecureRandom());
  }

  private String advertisedHost(String listenHost) {
    String chosen = configuration.get(Settings.SERVER_ADVERTISED_HOST);
    if (!chosen.equals("auto")) {
      return chosen;
    }
    try {
      boolean everywhere = InetAddress.getByName(listenHost).isAnyLocalAddress();
      return everywhere ? InetAddress.getLocalHost().getHostName() : listenHost;
    } catch (UnknownHostException e) {
      throw new CommandFailure(
          "cannot tell this server's name (" + e.getMessage() + "): set server.advertised-host");
    }
  }

  private LayerSettings layerSettings() {
    return new LayerSettings(
        configuration.get(Settings.SESSION_MIN_TIMEOUT),
        configuration.get(Settings.SESSION_MAX_TIMEOUT),
        configuration.get(Settings.CONTAINER_GRACE),
        SecretFiles.load(configuration),
        Tuning.DEFAULTS);
  }

  private StoreClient newStoreClient(Loop loop, List<Address> storeNodes) {
    return new StoreClient(
        loop, betweenNodes, configuration.get(Settings.CLUSTER_NAME), storeNodes);
  }

  /** By default a quarter of the cores is left to the collector and the kernel. */
  private int loopCount() {
    int chosen = configuration.get(Settings.SERVER_LOOPS);
    int cores = Runtime.getRuntime().availableProcessors();
    return chosen > 0 ? chosen : Math.clamp(cores * 3 / 4, 1, MAX_DEFAULT_LOOPS);
  }
}
