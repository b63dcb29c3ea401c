package io.signalbox.cli.config;

import io.signalbox.runtime.Address;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The settings that lay a cluster out: where its nodes are, and what each runs with. */
public final class Settings {
  /**
   * Keeps a client from taking, in an empty tree, a lock that another holds in ZooKeeper. It is off
   * because a cluster that is never loaded would never serve. Turn it on for a migration or a
   * restore. Nothing was measured. See journal/decisions/migration/awaiting-an-import.md.
   */
  public static final Setting<Boolean> CLUSTER_AWAIT_IMPORT =
      new Setting<>(
          "cluster.await-import",
          Values::flag,
          "false",
          "Servers grant no session until an import or a restore of their store has finished, so"
              + " that no client finds an empty tree.");

  public static final Setting<String> CLUSTER_NAME =
      new Setting<>(
          "cluster.name",
          Values::text,
          "signalbox",
          "Nodes refuse those of a cluster with another name.");

  public static final Setting<List<Address>> STORE_NODES =
      new Setting<>(
          "store.nodes",
          Values::storeNodes,
          "127.0.0.1:2281",
          "Store nodes through which the others are found, as host:port with commas between. A new"
              + " store is founded by exactly these, which must all have the same list.");

  public static final Setting<String> STORE_DIR =
      new Setting<>("store.dir", Values::text, "data", "Where a store node keeps its data.");

  public static final Setting<Optional<Address>> STORE_ADDRESS =
      new Setting<>(
          "store.address",
          Values.optional(Values::address),
          "",
          "Where a store node listens and the others reach it, as host:port. By default it is the"
              + " one of store.nodes that is on this machine.");

  /**
   * Lets the store outlive a zone. Off, since a node cannot find out its own. Set it if you have
   * three or more. journal/decisions/store/layout.md has the figures of a lost zone.
   */
  public static final Setting<String> STORE_ZONE =
      new Setting<>(
          "store.zone",
          Values::zone,
          "",
          "The rack or availability zone of a store node. Copies are spread so that any one zone"
              + " may be lost.");

  public static final Setting<Integer> STORE_COPIES =
      new Setting<>(
          "store.copies",
          Values.oneOf("3", "5").andThen(Integer::parseInt),
          "3",
          "How many copies a new store keeps of everything: 3 survive any one failure, and"
              + " 5 any two. For a store that exists, run 'signalbox copies'.");

  public static final Setting<Integer> STORE_VOTERS =
      new Setting<>(
          "store.voters",
          Values.oneOf("3", "5").andThen(Integer::parseInt),
          "3",
          "How many nodes of a new store vote, if that is more than its copies. With 5, one node"
              + " down and another's loss of power need no operator. For a store that exists, run"
              + " 'signalbox voters'.");

  public static final Setting<Boolean> STORE_HOLDS_DATA =
      new Setting<>(
          "store.holds-data",
          Values::flag,
          "true",
          "With false, a new store node takes no partitions, and is preferred as a voter of the"
              + " order log.");

  /**
   * Lets a lone node become a cluster without a backup and a restore. It is off because such a node
   * cannot tell itself from an outgrown image of its disk, and so needs the operator at each start.
   * Turn it on if more nodes will follow soon. Nothing was measured. See
   * journal/bugs/store/bug-a-restored-founder-served-alone.md.
   */
  public static final Setting<Boolean> STORE_MAY_GROW =
      new Setting<>(
          "store.may-grow",
          Values::flag,
          "false",
          "With true, a new store of one node may admit more later, but until it has a second voter"
              + " it waits for force-rejoin at every start. It is fixed when the store is founded.");

  /**
   * A second gained 6 to 28% in a store that was saturated. There is one, since any other must be
   * woken for its messages. Raise it if store-main is full. See
   * journal/decisions/store/one-thread-for-a-round.md.
   */
  public static final Setting<Integer> STORE_FRONT_LOOPS =
      new Setting<>(
          "store.front-loops",
          Values.between(1, 64),
          "1",
          "Threads of a store node that talk to servers. The first is its main thread. A second"
              + " raises the peak rate of a node whose main thread is full, and costs wake-ups.");

  public static final Setting<Integer> STORE_SHARD_LOOPS =
      new Setting<>(
          "store.shard-loops",
          Values.between(1, 64),
          "4",
          "Threads of a store node that hold data.");

  public static final Setting<Optional<Long>> STORE_MEMORY =
      new Setting<>(
          "store.memory",
          Values.optional(Values::memoryBytes),
          "",
          "The most memory that a store node's data and heap take together, such as 24g. Empty means"
              + " what -Xmx says, or else its share of 80% of the machine's or container's.");

  public static final Setting<String> SERVER_HOST =
      new Setting<>(
          "server.host",
          Values::host,
          "127.0.0.1",
          "The address on which a server listens. 0.0.0.0 means all of them.");

  /**
   * Keeps reads from crossing zones, a gain that was not measured. Off, since a server cannot find
   * out its zone. Set it if the store nodes have zones. See journal/decisions/store/layout.md.
   */
  public static final Setting<String> SERVER_ZONE =
      new Setting<>(
          "server.zone",
          Values::zone,
          "",
          "The zone of a server. It reads from store nodes with the same store.zone while they do"
              + " well.");

  public static final Setting<Integer> SERVER_PORT =
      new Setting<>(
          "server.port",
          Values::port,
          "2181",
          "The port for ZooKeeper clients. 0 takes any free one.");

  public static final Setting<Optional<String>> SERVER_PEER_HOST =
      new Setting<>(
          "server.peer-host",
          Values.optional(Values::text),
          "",
          "The address on which a server listens for other servers, if not server.host.");

  public static final Setting<Integer> SERVER_PEER_PORT =
      new Setting<>(
          "server.peer-port",
          Values::port,
          "0",
          "The port on which other servers forward writes. 0 takes any free one.");

  public static final Setting<String> SERVER_ADVERTISED_HOST =
      new Setting<>(
          "server.advertised-host",
          Values::text,
          "auto",
          "The name by which other servers reach this one. auto is the peer port's, or for 0.0.0.0 the"
              + " machine's name.");

  public static final Setting<Integer> SERVER_LOOPS =
      new Setting<>(
          "server.loops",
          Values.between(0, 256),
          "0",
          "Threads that serve clients. 0 means three for every four cores, up to 16. Half as many again own contended nodes.");

  public static final Setting<Duration> SERVER_DRAIN_TIME =
      new Setting<>(
          "server.drain-time",
          Values::duration,
          "5s",
          "After SIGTERM, a server spreads the closing of its connections over this long at most.");

  /**
   * Evens sessions out within about a minute of a rolling restart, and empties a starved server,
   * whose write p99 so fell from 254 ms to 70. It is off because a move closes a healthy
   * connection: ClickHouse then loses its session, kazoo its watches, and Curator its leadership.
   * Turn it on if all your clients take a reconnect well, and otherwise use {@code signalbox
   * rebalance}. See journal/decisions/sessions/shedding.md.
   */
  public static final Setting<Boolean> SERVER_REBALANCE =
      new Setting<>(
          "server.rebalance",
          Values::flag,
          "false",
          "A server that has far more than its share of sessions, or is starved of CPU while others"
              + " are not, slowly closes connections so that their clients move.");

  private Settings() {}
}
