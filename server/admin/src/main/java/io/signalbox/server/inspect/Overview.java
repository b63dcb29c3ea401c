package io.signalbox.server.inspect;

import io.signalbox.server.peers.ServerReport;
import io.signalbox.server.report.Latencies;
import io.signalbox.server.schema.nodes.NodeCounts;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * How all the servers stand, and what they have served in the last few seconds.
 *
 * @param tree absent if the store does not answer. The servers are then those last known.
 * @param unanswered the servers that did not answer, by their addresses for other servers
 * @param missing the servers that should be there, and are down or cut off from the store, by their
 *     addresses for clients. Only the store can tell, so there are none without it.
 * @param delays the requests that limits held back, and for how long. The latencies leave that out.
 */
public record Overview(
    List<Server> servers,
    List<String> unanswered,
    List<String> missing,
    Optional<NodeCounts> tree,
    Traffic reads,
    Traffic writes,
    Traffic delays,
    List<HotPath> hotPaths) {

  /** One server, named by its address for clients. */
  public record Server(
      String name,
      String version,
      ServerReport.State state,
      long uptimeMillis,
      int connections,
      long outstanding,
      long watches,
      Traffic reads,
      Traffic writes) {}

  /** Requests a second, as in a {@link Top.Row}. */
  public record HotPath(String path, boolean isHidden, double reads, double writes) {
    static HotPath of(Top.Row row) {
      return new HotPath(row.name(), row.isHidden(), row.reads(), row.writes());
    }
  }

  /**
   * The percentiles are interpolated within buckets that double, of which the last ends at the
   * slowest request. They are zero if nothing came.
   */
  public record Traffic(double perSecond, double p50Millis, double p99Millis) {
    /** From the requests a second in each of the buckets of {@link Latencies}. */
    static Traffic of(double[] rates, long slowestNanos) {
      double total = Arrays.stream(rates).sum();
      return new Traffic(
          total,
          millisAt(0.5 * total, rates, slowestNanos),
          millisAt(0.99 * total, rates, slowestNanos));
    }

    private static double millisAt(double rank, double[] rates, long slowestNanos) {
      double below = 0;
      double lowNanos = 0;
      for (int bucket = 0; bucket < Latencies.BOUNDS && rank > 0; bucket++) {
        double highNanos = Math.min(Latencies.boundNanos(bucket), slowestNanos);
        if (below + rates[bucket] >= rank) {
          return (lowNanos + (highNanos - lowNanos) * (rank - below) / rates[bucket]) / 1e6;
        }
        below += rates[bucket];
        lowNanos = highNanos;
      }
      return lowNanos / 1e6;
    }
  }

  public long serving() {
    return servers.stream().filter(it -> it.state == ServerReport.State.SERVING).count();
  }

  /** How many servers should be serving. */
  public int expected() {
    return servers.size() + unanswered.size() + missing.size();
  }

  Overview with(List<HotPath> shown) {
    return new Overview(servers, unanswered, missing, tree, reads, writes, delays, shown);
  }
}
