package io.signalbox.bench.report;

import java.util.LinkedHashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * What the machine gave while a stage was measured, and whether that was a quiet host. The limits
 * were fixed before any run was judged by them, but the allowance for our own load came later. No
 * latency has a say. Their reasons are in journal/decisions/testing/a-quiet-host-and-a-floor.md.
 */
public final class Host {
  public static final String QUIET = "quietHost";

  private static final double MAX_STOLEN_SHARE = 1.0 / 32;
  private static final double MAX_SLOWDOWN = 1.25;

  /** How much more the run's own threads may slow a core, if they keep all the others busy. */
  private static final double OWN_SLOWDOWN = 0.5;

  private static final double MAX_SYNC_MILLIS = 2;

  private final Histogram syncMicros = new Histogram(2);
  private int cores;
  private long elapsedNanos;
  private long idleNanos;
  private long stolenNanos;
  private long probes;
  private long probeNanos;
  private long probesAtRest;
  private long probeNanosAtRest;
  private long fastestProbeNanos = Long.MAX_VALUE;

  /** Adds a stretch, and for how long its cores had no work, or had work and were kept from it. */
  public void addTime(int cores, long elapsedNanos, long idleNanos, long stolenNanos) {
    this.cores = Math.max(this.cores, cores);
    this.elapsedNanos += elapsedNanos;
    this.idleNanos += idleNanos;
    this.stolenNanos += stolenNanos;
  }

  /** Adds the time of a fixed run of work, beside the least that it has ever taken here. */
  public void addProbe(long nanos, long fastestNanos) {
    probes++;
    probeNanos += nanos;
    fastestProbeNanos = Math.min(fastestProbeNanos, fastestNanos);
  }

  /** The same, just before or after the stage, while no load is offered. */
  public void addProbeAtRest(long nanos, long fastestNanos) {
    probesAtRest++;
    probeNanosAtRest += nanos;
    fastestProbeNanos = Math.min(fastestProbeNanos, fastestNanos);
  }

  public void addSync(long nanos) {
    syncMicros.recordValue(nanos / 1000);
  }

  void add(Host more) {
    addTime(more.cores, more.elapsedNanos, more.idleNanos, more.stolenNanos);
    probes += more.probes;
    probeNanos += more.probeNanos;
    probesAtRest += more.probesAtRest;
    probeNanosAtRest += more.probeNanosAtRest;
    fastestProbeNanos = Math.min(fastestProbeNanos, more.fastestProbeNanos);
    syncMicros.add(more.syncMicros);
  }

  /**
   * Those of its figures that were measured.
   *
   * @param usedCores what is known to have run. Linux counts a core that the host is slow to wake
   *     as both idle and stolen, so what is left over bounds the idle cores.
   */
  Map<String, Object> figures(double usedCores) {
    Map<String, Object> figures = new LinkedHashMap<>();
    boolean isQuiet = true;
    if (elapsedNanos > 0) {
      double stolen = (double) stolenNanos / elapsedNanos;
      double idle = (double) idleNanos / elapsedNanos;
      figures.put("idleCores", Math.clamp(cores - stolen - usedCores, 0, idle));
      figures.put("stolenCores", stolen);
      isQuiet = stolen < MAX_STOLEN_SHARE * cores;
    }
    if (probes > 0) {
      double slowdown = (double) probeNanos / probes / fastestProbeNanos;
      figures.put("probeMicros", probeNanos / 1e3 / probes);
      figures.put("coreSlowdown", slowdown);
      double excused = 0;
      if (probesAtRest > 0 && elapsedNanos > 0) {
        // Under load a core's other hardware thread may be ours. At rest it is a neighbour's.
        double atRest = (double) probeNanosAtRest / probesAtRest / fastestProbeNanos;
        figures.put("coreSlowdownAtRest", atRest);
        excused = atRest < MAX_SLOWDOWN ? OWN_SLOWDOWN * Math.min(1, usedCores / cores) : 0;
      }
      isQuiet &= slowdown < MAX_SLOWDOWN + excused;
    }
    if (syncMicros.getTotalCount() > 0) {
      double millis = syncMicros.getValueAtPercentile(50) / 1e3;
      figures.put("syncP50Ms", millis);
      figures.put("syncMaxMs", syncMicros.getMaxValue() / 1e3);
      isQuiet &= millis < MAX_SYNC_MILLIS;
    }
    if (elapsedNanos > 0 && probes > 0) {
      figures.put(QUIET, isQuiet);
    }
    return figures;
  }
}
