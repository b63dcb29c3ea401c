package io.signalbox.server.clock;

import io.signalbox.contract.Limits;
import io.signalbox.server.schema.ExpiryIndex.Age;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Tells how old a versionstamp is at least, without trusting anyone's wall clock. Whatever a
 * version includes is at least as old as the moment at which this server first saw that version. An
 * age may therefore be too low, which makes an expiry late, but never too high.
 *
 * <p>Its clock runs only while the store is seen to commit. Nobody can send a heartbeat during an
 * outage, so an outage must not make a session older. A long wait for a tick that then succeeds is
 * either a short outage or a slow store, and only repetition tells which. So of all such waits
 * since a versionstamp, the longest is left out of its age. One stall costs a session nothing, and
 * a slow store makes an expiry late by one wait, however long the timeout.
 */
public final class StoreClock {
  /** This much of the time between two ticks always counts. */
  static final Duration MAX_STEP = Duration.ofMillis(500);

  /** A store that commits less often than versions last serves nobody, so it is out, not slow. */
  static final Duration MAX_SLOW_STEP = Limits.VERSION_LIFETIME;

  /** Ages are told apart for this long past the horizon too, but only roughly. */
  public static final Duration COARSE_SPAN = Duration.ofMinutes(5);

  private static final int COARSE_INTERVALS = 50;

  /** Observations are kept this close together, which is by how much an age may be too low. */
  private static final Duration FINEST = Duration.ofMillis(150);

  /** Very long timeouts get coarser observations, so that all the observations fit in one value. */
  private static final int MAX_INTERVALS = 2000;

  /** When a version was first seen, by this clock, plus the longest wait since. */
  private record Observation(long version, long seenNanos, long forgivenNanos) {
    Observation forgiving(long waitNanos) {
      return waitNanos <= forgivenNanos
          ? this
          : new Observation(version, seenNanos + waitNanos - forgivenNanos, waitNanos);
    }
  }

  /** In order of version, and so of time. */
  private List<Observation> observations = new ArrayList<>();

  private long horizonNanos;
  private long clockNanos;
  private long lastTickNanos;

  /** Ages will be told apart at least up to the horizon. */
  public StoreClock(Duration horizon) {
    horizonNanos = horizon.toNanos();
  }

  public void extendHorizon(long nanos) {
    horizonNanos = Math.max(horizonNanos, nanos);
  }

  /** As {@link #tick}, if the store has failed a call since the last one. */
  public void tickAfterFailure(long version, long nowNanos) {
    advance(Math.min(nowNanos - lastTickNanos, MAX_STEP.toNanos()), version, nowNanos);
  }

  /** Notes that the store has just committed something, at this version. */
  public void tick(long version, long nowNanos) {
    long stepNanos = nowNanos - lastTickNanos;
    advance(
        stepNanos > MAX_SLOW_STEP.toNanos() ? MAX_STEP.toNanos() : stepNanos, version, nowNanos);
  }

  private void advance(long stepNanos, long version, long nowNanos) {
    clockNanos += observations.isEmpty() ? 0 : stepNanos;
    long waitNanos = stepNanos - MAX_STEP.toNanos();
    if (waitNanos > 0) {
      keepThoseThatTell(observations.stream().map(each -> each.forgiving(waitNanos)).toList());
    }
    lastTickNanos = nowNanos;
    if (observations.isEmpty() || version > observations.getLast().version) {
      observations.add(new Observation(version, clockNanos, 0));
    }
    if (observations.size() > 2 * MAX_INTERVALS) {
      thin();
    }
  }

  /** How old the versionstamp was, at least, at the last tick. */
  public long nanosSince(long versionstamp) {
    int found =
        Collections.binarySearch(
            observations,
            new Observation(versionstamp, 0, 0),
            Comparator.comparingLong(Observation::version));
    int first = found >= 0 ? found : -found - 1;
    return first == observations.size() ? 0 : clockNanos - observations.get(first).seenNanos;
  }

  /** The newest version that was at least this old at the last tick, or zero. */
  public long versionAged(Duration age) {
    for (Observation observation : observations.reversed()) {
      if (clockNanos - observation.seenNanos >= age.toNanos()) {
        return observation.version;
      }
    }
    return 0;
  }

  public List<Age> toPublish() {
    thin();
    return observations.stream()
        .map(each -> new Age(each.version, clockNanos - each.seenNanos, each.forgivenNanos))
        .toList();
  }

  /** Takes in what another has published, in the commit that has the given versionstamp. */
  public void learn(List<Age> published, long versionstamp) {
    if (versionstamp > observations.getLast().version) {
      // The clock stands at the last tick, when they were not that old yet. More will come.
      return;
    }
    long publishedNanos = clockNanos - nanosSince(versionstamp);
    List<Observation> all = new ArrayList<>(observations);
    for (Age age : published) {
      all.add(new Observation(age.version(), publishedNanos - age.nanos(), age.forgivenNanos()));
    }
    keepThoseThatTell(all);
    thin();
  }

  private void keepThoseThatTell(List<Observation> candidates) {
    List<Observation> all = new ArrayList<>(candidates);
    all.sort(
        Comparator.comparingLong((Observation observation) -> -observation.version)
            .thenComparingLong(Observation::seenNanos));
    List<Observation> newestFirst = new ArrayList<>();
    for (Observation observation : all) {
      // An observation says nothing if a later version was seen no later.
      if (newestFirst.isEmpty() || observation.seenNanos < newestFirst.getLast().seenNanos) {
        newestFirst.add(observation);
      }
    }
    observations = new ArrayList<>(newestFirst.reversed());
  }

  /** Drops observations that are not needed. That can only make a versionstamp seem younger. */
  private void thin() {
    long fineNanos =
        Math.max(FINEST.toNanos(), horizonNanos / (MAX_INTERVALS - 2 * COARSE_INTERVALS));
    List<Observation> kept = new ArrayList<>();
    for (int i = 0; i < observations.size() - 1; i++) {
      long nextNanos = observations.get(i + 1).seenNanos;
      long pastHorizonNanos = clockNanos - nextNanos - horizonNanos;
      long spacingNanos =
          pastHorizonNanos > 0 ? COARSE_SPAN.toNanos() / COARSE_INTERVALS : fineNanos;
      boolean dense = !kept.isEmpty() && nextNanos - kept.getLast().seenNanos <= spacingNanos;
      if (pastHorizonNanos <= COARSE_SPAN.toNanos() && !dense) {
        kept.add(observations.get(i));
      }
    }
    kept.add(observations.getLast());
    observations = kept;
  }
}
