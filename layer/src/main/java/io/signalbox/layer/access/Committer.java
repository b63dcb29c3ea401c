package io.signalbox.layer.access;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Outcome;
import io.signalbox.contract.Store;
import io.signalbox.layer.Tuning;
import io.signalbox.layer.data.Effects;
import io.signalbox.layer.data.Snapshot;
import io.signalbox.layer.data.Tables;
import io.signalbox.layer.tree.Draft;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes one loop's {@link Work} through read, decide and commit, until it has happened.
 *
 * <p>Work that would only conflict with other work is put on the same <i>track</i>. A track has one
 * transaction in flight, and <i>folds</i> all that has gathered meanwhile into the next one. No
 * outcome leaves a fold before it commits, since later work may rest on earlier work.
 */
public final class Committer {
  /** After this many conflicts in a row, new and departing followers may be the cause. */
  private static final int MAX_CONFLICTS_WITH_FOLLOWERS = 2;

  private final Store store;
  private final Tables tables;
  private final Versions versions;
  private final InstantSource wallClock;
  private final Tuning tuning;
  private final Map<String, Track> tracks = new HashMap<>();
  private final Counter attempts;
  private final Counter folded;
  private final DistributionSummary committedBytes;

  Committer(
      Store store,
      Tables tables,
      Versions versions,
      InstantSource wallClock,
      Tuning tuning,
      MeterRegistry meters) {
    this.tuning = tuning;
    this.store = store;
    this.tables = tables;
    this.versions = versions;
    this.wallClock = wallClock;
    this.attempts = meters.counter("signalbox.commit.attempts");
    this.folded = meters.counter("signalbox.commit.folded");
    this.committedBytes = meters.summary("signalbox.commit.bytes");
  }

  /** Gives the work a transaction of its own. No callback runs inside this call. */
  public void submit(Work work) {
    new Track(null).add(work);
  }

  /** Puts the work at the end of the named track. No callback runs inside this call. */
  public void submit(String track, Work work) {
    tracks.computeIfAbsent(track, Track::new).add(work);
  }

  private final class Track {
    private final String name;

    /** Bounded by those who submit: a session, for one, has one piece of work at a time. */
    private final Deque<Work> waiting = new ArrayDeque<>(2);

    private List<Work> fold = List.of();
    private boolean running;
    private int conflicts;

    Track(String name) {
      this.name = name;
    }

    void add(Work work) {
      waiting.add(work);
      if (!running) {
        running = true;
        versions.recent(0, version -> begin(version, Integer.MAX_VALUE), this::retry);
      }
    }

    private void begin(long version, int maxWorks) {
      fold = new ArrayList<>();
      int slots = 0;
      long bytes = 0;
      while (!waiting.isEmpty() && fold.size() < maxWorks) {
        Work work = waiting.peek();
        slots += work.slots();
        bytes += work.weightBytes();
        if (!fold.isEmpty() && (slots > store.stamps().maxSlots() || bytes > tuning.foldBytes())) {
          break;
        }
        fold.add(waiting.remove());
        version = Math.max(version, work.minVersion());
      }
      Snapshot snapshot = new Snapshot(store, tables, version);
      Draft draft = new Draft(snapshot, 0, tuning.crowd());
      fold.forEach(work -> work.prefetch(draft));
      snapshot.load(() -> decide(snapshot), this::retry);
    }

    private void decide(Snapshot snapshot) {
      long misses = snapshot.misses();
      Draft draft = new Draft(snapshot, wallClock.millis(), tuning.crowd());
      fold.forEach(work -> work.apply(draft));
      Effects effects = draft.finish(conflicts >= MAX_CONFLICTS_WITH_FOLLOWERS);
      if (snapshot.misses() != misses) {
        snapshot.load(() -> decide(snapshot), this::retry);
      } else if (effects.changeNothing()) {
        finish(snapshot.version());
      } else if (effects.sizeBytes() > Limits.MAX_TRANSACTION_BYTES) {
        split(snapshot.version());
      } else {
        commit(effects, snapshot.version(), Math.max(1, draft.slots()));
      }
    }

    private void commit(Effects effects, long readVersion, int slots) {
      attempts.increment();
      store.commit(
          effects.toTransaction(readVersion, slots),
          outcome -> {
            if (outcome instanceof Outcome.Committed committed) {
              committedBytes.record(effects.sizeBytes());
              folded.increment(fold.size() - 1);
              versions.learn(committed.version());
              finish(committed.version());
            } else {
              conflicts += outcome == Outcome.Aborted.CONFLICT ? 1 : 0;
              retry();
            }
          });
    }

    private void finish(long version) {
      conflicts = 0;
      List<Work> finished = fold;
      fold = List.of();
      finished.forEach(work -> work.done(version));
      if (!stopIfIdle()) {
        versions.recent(version, next -> begin(next, Integer.MAX_VALUE), this::retry);
      }
    }

    private void split(long version) {
      int size = fold.size();
      if (size == 1) {
        fold.getFirst().shrink();
      }
      unfold();
      begin(version, Math.max(1, size / 2));
    }

    private void retry() {
      unfold();
      List<Work> unwanted = new ArrayList<>();
      waiting.removeIf(work -> !work.isWanted() && unwanted.add(work));
      unwanted.forEach(Work::dropped);
      if (!stopIfIdle()) {
        versions.fresh(version -> begin(version, Integer.MAX_VALUE), this::retry);
      }
    }

    private void unfold() {
      fold.reversed().forEach(waiting::addFirst);
      fold = List.of();
    }

    private boolean stopIfIdle() {
      if (waiting.isEmpty()) {
        tracks.remove(name);
      }
      return waiting.isEmpty();
    }
  }
}
