package io.signalbox.layer.expiry;

import io.signalbox.layer.data.Expiry.Age;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Knows a least age for any stamp, with no trust in anyone's wall clock: whatever a version
 * includes is at least as old as the moment at which that version was first seen.
 *
 * <p>Its clock runs only while the store is seen to commit. Nobody can send a heartbeat during an
 * outage, so an outage must not make a session older.
 */
final class Ages {
  /** The most that the time between two pulses counts for. The rest of it was an outage. */
  static final Duration MAX_STEP = Duration.ofMillis(500);

  /** Ages are told apart for this long past the horizon too, but only roughly. */
  static final Duration TAIL = Duration.ofMinutes(5);

  private static final int TAIL_INTERVALS = 50;

  /** Sightings are kept this close together, which is by how much an age may be too low. */
  private static final Duration FINEST = Duration.ofMillis(150);

  /** Very long timeouts get coarser sightings, so that all the sightings fit in one value. */
  private static final int MAX_INTERVALS = 2000;

  /** When a version was first seen, by this clock. */
  private record Sighting(long version, long seenNanos) {}

  /** In order of version, and so of time. */
  private List<Sighting> sightings = new ArrayList<>();

  private long horizonNanos;
  private long clockNanos;
  private long lastPulseNanos;

  /** Ages will be told apart at least up to the horizon. */
  Ages(Duration horizon) {
    horizonNanos = horizon.toNanos();
  }

  void extendHorizon(long nanos) {
    horizonNanos = Math.max(horizonNanos, nanos);
  }

  /** Notes that the store has just committed something, at this version. */
  void pulse(long version, long nowNanos) {
    if (!sightings.isEmpty()) {
      clockNanos += Math.min(nowNanos - lastPulseNanos, MAX_STEP.toNanos());
    }
    lastPulseNanos = nowNanos;
    if (sightings.isEmpty() || version > sightings.getLast().version) {
      sightings.add(new Sighting(version, clockNanos));
    }
    if (sightings.size() > 2 * MAX_INTERVALS) {
      thin();
    }
  }

  /** How old the stamp was, at least, at the last pulse. */
  long nanosSince(long stamp) {
    int found =
        Collections.binarySearch(
            sightings, new Sighting(stamp, 0), Comparator.comparingLong(Sighting::version));
    int first = found >= 0 ? found : -found - 1;
    return first == sightings.size() ? 0 : clockNanos - sightings.get(first).seenNanos;
  }

  /** The newest version that was at least this old at the last pulse, or zero. */
  long versionAged(Duration age) {
    for (Sighting sighting : sightings.reversed()) {
      if (clockNanos - sighting.seenNanos >= age.toNanos()) {
        return sighting.version;
      }
    }
    return 0;
  }

  List<Age> toPublish() {
    thin();
    return sightings.stream()
        .map(sighting -> new Age(sighting.version, clockNanos - sighting.seenNanos))
        .toList();
  }

  /** Takes in what another has published, in the commit that has the given stamp. */
  void learn(List<Age> published, long stamp) {
    if (stamp > sightings.getLast().version) {
      // The clock stands at the last pulse, when they were not that old yet. More will come.
      return;
    }
    long publishedNanos = clockNanos - nanosSince(stamp);
    List<Sighting> all = new ArrayList<>(sightings);
    published.forEach(age -> all.add(new Sighting(age.version(), publishedNanos - age.nanos())));
    all.sort(
        Comparator.comparingLong((Sighting sighting) -> -sighting.version)
            .thenComparing(Sighting::seenNanos));
    List<Sighting> newestFirst = new ArrayList<>();
    for (Sighting sighting : all) {
      // A sighting says nothing if a later version was seen no later.
      if (newestFirst.isEmpty() || sighting.seenNanos < newestFirst.getLast().seenNanos) {
        newestFirst.add(sighting);
      }
    }
    sightings = new ArrayList<>(newestFirst.reversed());
    thin();
  }

  /** Drops sightings that are not needed. That can only make a stamp seem younger. */
  private void thin() {
    long fineNanos =
        Math.max(FINEST.toNanos(), horizonNanos / (MAX_INTERVALS - 2 * TAIL_INTERVALS));
    List<Sighting> kept = new ArrayList<>();
    for (int i = 0; i < sightings.size() - 1; i++) {
      long nextNanos = sightings.get(i + 1).seenNanos;
      long pastHorizonNanos = clockNanos - nextNanos - horizonNanos;
      long spacingNanos = pastHorizonNanos > 0 ? TAIL.toNanos() / TAIL_INTERVALS : fineNanos;
      boolean crowded = !kept.isEmpty() && nextNanos - kept.getLast().seenNanos <= spacingNanos;
      if (pastHorizonNanos <= TAIL.toNanos() && !crowded) {
        kept.add(sightings.get(i));
      }
    }
    kept.add(sightings.getLast());
    sightings = kept;
  }
}
