package io.signalbox.server.schema.sessions;

import java.util.List;
import java.util.Map;

/**
 * The live servers and the store's time, as a server's loops are told them after each tick. It is
 * immutable.
 *
 * @param members the servers that have ticked lately
 * @param withdrawn those of them that are too slow to own contended nodes, by their ids
 * @param agingThrough marks with versionstamps through here are due to be renewed
 * @param lapsedThrough marks with versionstamps through here count for nothing
 */
public record ClusterView(
    List<ServerMember> members,
    Map<Long, Pace> withdrawn,
    long agingThrough,
    long lapsedThrough,
    Tick tick) {
  public static final ClusterView NONE =
      new ClusterView(List.of(), Map.of(), 0, 0, new Tick(0, 0, 0));

  /**
   * The tick itself.
   *
   * @param sentNanos when it left this server
   * @param agedThrough since this version, sessions have aged by a second and a half or more
   */
  public record Tick(long version, long sentNanos, long agedThrough) {}
}
