package io.signalbox.server.peers;

import io.signalbox.runtime.Release;
import io.signalbox.server.report.ClientStats;
import io.signalbox.server.report.Latencies;
import io.signalbox.server.report.ServerStatus;
import org.jspecify.annotations.Nullable;

/**
 * What one server says of itself to another, or to a command.
 *
 * @param nowNanos by its own clock, so it can be compared only with its other reports
 * @param reads how many it has answered since it started, in the buckets of {@code Latencies}
 * @param delays the same for the waits of those that a limit held back. A server of 0.5 gives none.
 * @param storeNode the address of the one in its process, or empty if there is none. A server of
 *     0.6 does not say.
 * @param peaks its slowest requests of late. Nor does it give those.
 */
public record ServerReport(
    String version,
    Release release,
    State state,
    long nowNanos,
    long uptimeMillis,
    int connections,
    long outstanding,
    long watches,
    long[] reads,
    long[] writes,
    long @Nullable [] delays,
    @Nullable String storeNode,
    @Nullable Peaks peaks) {

  /** See {@link Latencies#peaks}. */
  public record Peaks(long[] reads, long[] writes, long[] delays) {}

  public enum State {
    SERVING,
    DRAINING,
    /** It waits for an import or a restore to finish. */
    LOADING,
    WITHOUT_STORE
  }

  public static ServerReport of(
      String version,
      long startedNanos,
      long nowNanos,
      ServerStatus status,
      ClientStats clientStats,
      @Nullable String storeNode) {
    return new ServerReport(
        version,
        Release.CURRENT,
        stateOf(status),
        nowNanos,
        (nowNanos - startedNanos) / 1_000_000,
        clientStats.clients().size(),
        clientStats.outstanding(),
        clientStats.watches(),
        clientStats.reads().buckets(),
        clientStats.writes().buckets(),
        clientStats.delays().buckets(),
        storeNode,
        new Peaks(
            clientStats.reads().peaks(nowNanos),
            clientStats.writes().peaks(nowNanos),
            clientStats.delays().peaks(nowNanos)));
  }

  public long[] knownDelays() {
    return delays == null ? new Latencies().buckets() : delays;
  }

  private static State stateOf(ServerStatus status) {
    if (status.isDraining()) {
      return State.DRAINING;
    }
    return !status.hasStore()
        ? State.WITHOUT_STORE
        : status.isLoading() ? State.LOADING : State.SERVING;
  }
}
