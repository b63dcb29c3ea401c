package io.signalbox.store;

import io.signalbox.conformance.StoreUnderTest;
import io.signalbox.fakes.InterceptedNetwork;
import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.SimulatedMarks;
import io.signalbox.fakes.SimulatedNetwork;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.HeapMemory;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.StoreTuning;
import io.signalbox.storechecker.Client;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Store nodes on simulated hosts and disks, all in the test's thread. Nodes count from zero. */
public final class SimulatedCluster implements StoreUnderTest {
  /** So small that a few writes roll segments, take checkpoints, trim logs and split copies. */
  public static final StoreTuning TINY = StoreTuning.small(1 << 10, 4 << 10, 1 << 20);

  /**
   * Small files too, but so large a cache that the order log carries 128 kB of sections a second.
   */
  public static final StoreTuning CARRYING =
      new StoreTuning(12, 1 << 12, 64 << 10, 512 << 10, 1 << 20, 8 << 20, 4 << 10, 1L << 40, 0);

  /** Room for the nodes that a test adds. */
  private static final int MAX_ADDED = 16;

  public final Simulation simulation;
  public final SimulatedNetwork network;
  public final Shape shape;
  public final StoreTuning tuning;

  /** The nodes that it was born with. */
  public final List<Address> seeds;

  public final SimulatedDisk[] disks;

  /** What each machine has in its memory. It outlives a process, but not a loss of power. */
  public final SimulatedMarks[] marks;

  private final Simulation.Process[] processes;
  private final Map<Integer, Map<String, Simulation.SimulatedLoop>> loops = new TreeMap<>();
  private final Map<Integer, StoreNode> nodes = new TreeMap<>();

  private final Map<Integer, Long> nanosAStoredByte = new TreeMap<>();
  private final Map<Integer, Long> takenBytes = new TreeMap<>();
  private final Map<Integer, String> zones = new TreeMap<>();
  private final Bottleneck bottleneck;
  private final Map<Route, Long> stuckThrough = new HashMap<>();

  private final Map<Route, Duration> delays = new HashMap<>();
  private Consumer<ByteBuffer> onSent = _ -> {};
  private long linksMade;
  private StoreClient shared;
  private int clients;
  private int size;
  private boolean unruly;
  private StoreSettings.Growth growth = StoreSettings.Growth.CONFIRMED_BY_CALLER;
  private boolean addedNodesListThemselves;

  private record Route(Loop from, Address to) {}

  public SimulatedCluster(long seed, int nodes, StoreTuning tuning) {
    this(seed, Shape.of(nodes), tuning);
  }

  public SimulatedCluster(long seed, Shape shape, StoreTuning tuning) {
    this.shape = shape;
    this.tuning = tuning;
    simulation = new Simulation(seed);
    network = new SimulatedNetwork(simulation);
    bottleneck = new Bottleneck(simulation);
    seeds = IntStream.range(0, shape.nodes()).mapToObj(SimulatedCluster::address).toList();
    disks = new SimulatedDisk[shape.nodes() + MAX_ADDED];
    marks = Stream.generate(SimulatedMarks::new).limit(disks.length).toArray(SimulatedMarks[]::new);
    processes = new Simulation.Process[disks.length];
    seeds.forEach(_ -> add());
  }

  public static long logSecretOf(SimulatedDisk disk) {
    Identity.Stored stored = Identity.RECORDS.decode(BlockFile.readFirstBlock(disk, Identity.FILE));
    return new KeyHasher(stored.clusterId(), stored.first()).logSecret();
  }

  public static Address address(int node) {
    return new Address(host(node), 2281);
  }

  /** Starts one more node with an empty disk, lists it on the others, and tells its number. */
  public int add() {
    int added = size;
    wipe(added);
    start(added);
    size++;
    nodes.values().forEach(node -> node.setSeeds(addresses()));
    return added;
  }

  /** Of every node that there has ever been. */
  public List<Address> addresses() {
    return IntStream.range(0, Math.max(size, shape.nodes()))
        .mapToObj(SimulatedCluster::address)
        .toList();
  }

  public static String host(int node) {
    return "store-" + (node + 1);
  }

  public void start(int node) {
    start(
        node,
        Stream.concat(addresses().stream(), Stream.of(address(node)))
            .distinct()
            .filter(
                it -> node < seeds.size() || addedNodesListThemselves || !it.equals(address(node)))
            .toList(),
        tuning);
  }

  /** Starts it with a {@code store.nodes} and sizes of its own. */
  public void start(int node, List<Address> itsSeeds, StoreTuning itsTuning) {
    Simulation.Process process = simulation.newProcess();
    processes[node] = process;
    Map<String, Simulation.SimulatedLoop> named = new TreeMap<>();
    loops.put(node, named);
    nodes.put(
        node,
        StoreNode.start(
            StoreSettings.of("test", itsSeeds, address(node))
                .withRole(zones.getOrDefault(node, shape.zoneOf(node)), node >= shape.orderOnly())
                .withCopies(shape.copies())
                .withVoters(shape.voters())
                .withGrowth(growth)
                .withLoops(2, 2)
                .withTuning(itsTuning),
            name -> named.computeIfAbsent(name, _ -> process.newLoop()),
            new InterceptedNetwork(
                network.host(host(node)),
                (loop, link) -> bottleneck.before(loop, link, sender(loop, link))),
            disks[node],
            memoryOf(node),
            marks[node],
            simulation.random()));
  }

  /** From now on a node's threads take time to put data in its memory. */
  void slowDownApplying(int node, long bytesASecond) {
    nanosAStoredByte.put(node, 1_000_000_000 / bytesASecond);
  }

  /** The most memory that the node's process has had for its data. */
  long takenBytes(int node) {
    return takenBytes.getOrDefault(node, 0L);
  }

  private HeapMemory memoryOf(int node) {
    takenBytes.remove(node);
    return new HeapMemory() {
      @Override
      public synchronized long newRegion() {
        takenBytes.merge(node, (long) regionBytes(), Long::sum);
        return super.newRegion();
      }

      @Override
      public void put(long address, byte[] source, int offset, int length) {
        super.put(address, source, offset, length);
        if (nanosAStoredByte.get(node) instanceof Long nanos) {
          simulation.block(Duration.ofNanos(nanos * length));
        }
      }
    };
  }

  private Consumer<ByteBuffer> sender(Loop loop, Link link) {
    UnrulySender sender = new UnrulySender(loop, link, simulation.random(), () -> unruly);
    long number = ++linksMade;
    return frame -> {
      onSent.accept(frame);
      if (number > stuckThrough.getOrDefault(new Route(loop, link.peer()), 0L)) {
        Duration delay = delays.get(new Route(loop, link.peer()));
        if (delay == null) {
          sender.accept(frame);
        } else {
          loop.schedule(delay, () -> sender.accept(frame));
        }
      }
    };
  }

  /** The link from this loop of a node to another loses all that is sent. A new link works. */
  public void stick(int from, String loop, int to) {
    stuckThrough.put(new Route(loops(from).get(loop), address(to)), linksMade);
  }

  /** The same, but new links are no better. */
  public void stickForGood(int from, String loop, int to) {
    stuckThrough.put(new Route(loops(from).get(loop), address(to)), Long.MAX_VALUE);
  }

  /** All that this loop of a node sends to another node comes so much later. */
  public void delay(int from, String loop, int to, Duration delay) {
    delays.put(new Route(loops(from).get(loop), address(to)), delay);
  }

  /** Shows each frame that a node sends on a link of its own making, which is to another node. */
  void onSent(Consumer<ByteBuffer> listener) {
    onSent = listener;
  }

  /** How many links the nodes have opened. */
  public long linksMade() {
    return linksMade;
  }

  public StoreNode node(int node) {
    return nodes.get(node);
  }

  /** The node's process, to pause, resume or kill. */
  public Simulation.Process process(int node) {
    return processes[node];
  }

  /** The loops of the node's process, by name. */
  public Map<String, Simulation.SimulatedLoop> loops(int node) {
    return loops.get(node);
  }

  /** Tells how many unsynced bytes were lost. */
  public long losePower(int node) {
    processes[node].kill();
    marks[node].losePower();
    return disks[node].losePower();
  }

  public void wipe(int node) {
    disks[node] = new SimulatedDisk(simulation.random());
  }

  /** Cuts a node off from the other nodes, though not from clients. */
  public void cut(int node) {
    IntStream.range(0, size)
        .filter(other -> other != node)
        .forEach(other -> network.cut(host(node), host(other)));
  }

  /** From now on a node that is added has its own address among its seeds. */
  public void listAddedNodesAsSeeds() {
    addedNodesListThemselves = true;
  }

  public void setZoneOfNewNodes(String zone) {
    IntStream.range(size, disks.length).forEach(node -> zones.put(node, zone));
  }

  Bottleneck bottleneck() {
    return bottleneck;
  }

  /** For the nodes that start from now on. */
  public void setGrowth(StoreSettings.Growth growth) {
    this.growth = growth;
  }

  /** See {@link UnrulySender}. */
  public void setUnruly(boolean unruly) {
    this.unruly = unruly;
  }

  /** The host is named {@code client-1}, {@code client-2} and so on. */
  @Override
  public Client connect() {
    Loop loop = simulation.newProcess().newLoop();
    if (shared != null) {
      return new Client(loop, shared.sharedWith(loop));
    }
    return new Client(
        loop,
        new StoreClient(
            loop, network.host("client-" + ++clients), "test", seeds, shape.zoneOf(clients)));
  }

  /** From now on all new clients share one set of links, as the loops of a server do. */
  public SimulatedCluster sharingLinks() {
    shared =
        new StoreClient(simulation.newProcess().newLoop(), network.host("clients"), "test", seeds);
    return this;
  }

  @Override
  public void runUntil(CompletableFuture<?> future, Duration limit) {
    simulation.runUntil(future::isDone, limit);
  }

  @Override
  public long nowNanos() {
    return simulation.nowNanos();
  }

  @Override
  public void crash() {
    IntStream.range(0, size).forEach(this::losePower);
  }

  @Override
  public void restart() {
    IntStream.range(0, size).forEach(this::start);
  }

  @Override
  public void close() {}
}
