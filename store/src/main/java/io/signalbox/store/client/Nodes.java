package io.signalbox.store.client;

import io.signalbox.runtime.Address;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Pace;
import io.signalbox.store.protocol.Rounds;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's connection to each node, and its opinion of them. A node is <i>usable</i> while it
 * sends news and keeps pace with the others. One that is not, when another is, loses its link and
 * so its calls: that is how a frozen or cut-off node is left, which closes no socket by itself.
 */
final class Nodes {
  static final Duration TICK = Duration.ofMillis(25);

  private static final Logger LOG = LoggerFactory.getLogger(Nodes.class);

  /** About when a silent leader's own followers give up on it. */
  private static final int MAX_SILENT_TICKS = ticks(Duration.ofMillis(400));

  private static final int MAX_LAG_TICKS = ticks(Duration.ofMillis(500));

  /** With no better node to go to, a silent link is still made anew after this long. */
  private static final int MAX_HOPELESS_TICKS = ticks(Duration.ofSeconds(2));

  private static final int SHUN_TICKS = ticks(Duration.ofSeconds(1));

  private final Connection[] connections;
  private final IntFunction<Connection> connect;
  private final Pace pace = new Pace(MAX_LAG_TICKS);
  private long requiredRound;
  private Layout layout;
  private int[][] laneReplicas;
  private int[][] partitionReplicas;
  private int rotation;
  private boolean warned;

  Nodes(int count, IntFunction<Connection> connect) {
    this.connections = new Connection[count];
    this.connect = connect;
  }

  /** Null until some node has spoken. */
  Layout layout() {
    return layout;
  }

  Iterable<Connection> connections() {
    return Arrays.asList(connections);
  }

  /** The first cluster to speak is the one for good: versions mean nothing in any other. */
  boolean recognizes(Message.News news, Address address) {
    int lanes = news.leaderTerms().size();
    boolean fits = news.nodes() == connections.length && lanes > 0 && lanes <= Rounds.MAX_LANES;
    if (fits && layout == null) {
      layout = new Layout(news.clusterId(), news.nodes(), lanes);
      laneReplicas = table(lanes, layout::laneReplicas);
      partitionReplicas = table(layout.partitions(), layout::partitionReplicas);
    }
    if (fits && news.clusterId() == layout.clusterId() && lanes == layout.lanes()) {
      return true;
    }
    if (!warned) {
      warned = true;
      LOG.error(
          "Ignoring the store at {}, which is node of a cluster of {} with the id {}: that is not"
              + " the cluster that this process was configured for, or first spoke to",
          address,
          news.nodes(),
          Long.toHexString(news.clusterId()));
    }
    return false;
  }

  void tick() {
    long highestRound = 0;
    boolean anyUsable = false;
    for (int node = 0; node < connections.length; node++) {
      if (connections[node] == null || connections[node].closed) {
        connections[node] = connect.apply(node);
      }
      Connection connection = connections[node];
      connection.silentTicks++;
      connection.unansweredTicks++;
      connection.shunnedTicks = Math.max(0, connection.shunnedTicks - 1);
      highestRound = Math.max(highestRound, connection.news == null ? 0 : connection.news.round());
      anyUsable |= isUsable(connection);
    }
    pace.tick(highestRound);
    requiredRound = pace.requiredRound();
    for (Connection connection : connections) {
      if (connection.silentTicks > MAX_HOPELESS_TICKS
          || (anyUsable && !isUsable(connection) && !connection.isIdle())) {
        connection.close();
      }
    }
  }

  /** The usable node that claims the lane in the highest term, or null. */
  Connection leaderOf(int lane) {
    Connection leader = null;
    int highestTerm = 0;
    for (int node : laneReplicas[lane]) {
      Connection connection = connections[node];
      if (isUsable(connection)
          && !connection.disownsLeadership
          && connection.news.leaderTerms().get(lane) > highestTerm) {
        leader = connection;
        highestTerm = connection.news.leaderTerms().get(lane);
      }
    }
    return leader;
  }

  /**
   * Every third node of the ring together hold all partitions. Among equally prompt nodes, a send's
   * lookups go to one such set, so that they make few frames, and the three sets take turns.
   */
  void rotate() {
    rotation = (rotation + 1) % 3;
  }

  /**
   * The usable replica that has kept a read waiting least long, or null. So one that is slow, or
   * behind a stalled network, holds up a few reads and not a third of them.
   */
  Connection replicaOf(int partition) {
    return choose(partitionReplicas[partition], null);
  }

  /** A usable replica of the lane but the given one, or null. */
  Connection otherReplicaOf(int lane, Connection except) {
    return choose(laneReplicas[lane], except);
  }

  private Connection choose(int[] replicas, Connection except) {

    int first = Math.floorMod(rotation - replicas[0], replicas.length);
    Connection best = null;
    for (int i = 0; i < replicas.length; i++) {
      Connection connection = connections[replicas[(first + i) % replicas.length]];
      if (connection != except
          && isUsable(connection)
          && (best == null || isPrompter(connection, best))) {
        best = connection;
      }
    }
    return best;
  }

  void shun(Connection connection) {
    connection.shunnedTicks = SHUN_TICKS;
  }

  private static boolean isPrompter(Connection one, Connection other) {
    return one.shunnedTicks != other.shunnedTicks
        ? one.shunnedTicks < other.shunnedTicks
        : one.owedNanos < other.owedNanos;
  }

  private boolean isUsable(Connection connection) {
    return connection.news != null
        && connection.silentTicks <= MAX_SILENT_TICKS
        && connection.news.round() >= requiredRound;
  }

  private static int[][] table(int count, IntFunction<List<Integer>> replicas) {
    int[][] table = new int[count][];
    Arrays.setAll(table, i -> replicas.apply(i).stream().mapToInt(node -> node).toArray());
    return table;
  }

  private static int ticks(Duration duration) {
    return (int) duration.dividedBy(TICK);
  }
}
