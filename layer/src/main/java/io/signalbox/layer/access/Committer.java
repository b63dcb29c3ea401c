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
import io.signalbox.runtime.Loop;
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
 *
 * <p>Work that is unlikely to conflict with anything is folded too, only to share a transaction's
 * cost, and only with what comes in the same turn of the loop. So it waits for nothing.
 *
 * <p>Under overload work waits here, before it has a version. Waiting in the store instead would
 * stretch the time in which each transaction can be aborted, and heartbeats would wait there too.
 */
public final class Committer {
  /** After this many conflicts in a row a fold stops depending on followers, and then shrinks. */
  private static final int MAX_CONFLICTS_IN_FULL = 2;

  /** Unrelated pieces of work in one transaction. One conflict costs each of them an attempt. */
  private static final int MAX_COMPANIONS = 32;

  /** Work between read and commit, a named track counting as one. It is 50 ms of a loop's time. */
  private static final int MAX_UNDER_WAY = 512;

  private final Loop loop;
  private final Store store;
  private final Tables tables;
  private final Versions versions;
  private final InstantSource wallClock;
  private final Tuning tuning;
  private final Map<String, Track> tracks = new HashMap<>();

  private final Counter attempts;
  private final Counter folded;
  private final DistributionSummary committedBytes;

  /** Tracks that wait for room, in order. */
  private final Deque<Track> queue = new ArrayDeque<>();

  /** The track in the queue that companions may still join, or null. */
  private Track company;

  private int underWay;
  private boolean startScheduled;

  Committer(
      Loop loop,
      Store store,
      Tables tables,
      Versions versions,
      InstantSource wallClock,
      Tuning tuning,
      MeterRegistry meters) {
    this.loop = loop;
    this.store = store;
    this.tables = tables;
    this.versions = versions;
    this.wallClock = wallClock;
    this.tuning = tuning;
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

  /** Lets the work share a transaction with any other. No callback runs inside this call. */
  public void submitInCompany(Work work) {
    if (company == null || company.waiting.size() == MAX_COMPANIONS) {
      company = new Track(null);
    }
    company.add(work);
  }

  private void scheduleStart() {
    if (!startScheduled && !queue.isEmpty()) {
      startScheduled = true;
      loop.execute(this::startQueued);
    }
  }

  private void startQueued() {
    startScheduled = false;
    while (!queue.isEmpty() && underWay < MAX_UNDER_WAY) {
      Track track = queue.remove();
      company = track == company ? null : company;
      track.start();
    }
  }

  private final class Track {
    private final String name;

    /** Bounded by those who submit: a session, for one, has one piece of work at a time. */
    private final Deque<Work> waiting = new ArrayDeque<>(2);

    private List<Work> fold = List.of();
    private boolean active;

    /** Its share of what is under way. */
    private int share;

    private int conflicts;

    /**
     * Halved when a fold keeps failing, since all that waits meanwhile would only make it riskier.
     */
    private int maxWorks = Integer.MAX_VALUE;

    /** What the last fold committed, from which the next can guess what to read. */
    private Draft committed;

    Track(String name) {
      this.name = name;
    }

    void add(Work work) {
      waiting.add(work);
      if (!active) {
        active = true;
        queue.add(this);
        scheduleStart();
      }
    }

    void start() {
      share = name == null ? waiting.size() : 1;
      underWay += share;
      versions.recent(this::begin, this::retry);
    }

    private void begin(long version) {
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
      draft.expectToFollow(committed);
      fold.forEach(work -> work.prefetch(draft));
      snapshot.load(() -> decide(snapshot), this::retry);
    }

    private void decide(Snapshot snapshot) {
      long misses = snapshot.misses();
      Draft draft = new Draft(snapshot, wallClock.millis(), tuning.crowd());
      fold.forEach(work -> work.apply(draft));
      Effects effects = draft.finish(conflicts >= MAX_CONFLICTS_IN_FULL);
      if (snapshot.misses() != misses) {
        snapshot.load(() -> decide(snapshot), this::retry);
      } else if (effects.changeNothing()) {
        finish(snapshot.version());
      } else if (effects.sizeBytes() > Limits.MAX_TRANSACTION_BYTES) {
        split(snapshot.version());
      } else {
        commit(draft, effects);
      }
    }

    private void commit(Draft draft, Effects effects) {
      attempts.increment();
      store.commit(
          effects.toTransaction(draft.snapshot().version(), Math.max(1, draft.slots())),
          outcome -> {
            committed = outcome instanceof Outcome.Committed ? draft : null;
            if (outcome instanceof Outcome.Committed(long _, long version)) {
              committedBytes.record(effects.sizeBytes());
              folded.increment(fold.size() - 1);
              versions.learn(version);
              finish(version);
            } else if (outcome == Outcome.Aborted.CONFLICT) {
              onConflict();
            } else {
              retry();
            }
          });
    }

    private void finish(long version) {
      conflicts = 0;
      maxWorks = (int) Math.min(Integer.MAX_VALUE, 2L * maxWorks);
      List<Work> finished = fold;
      fold = List.of();
      finished.forEach(work -> work.done(version));
      makeRoom();
    }

    private void onConflict() {
      if (name == null) {
        // Companions part, so that only the one at fault is delayed again.
        fold.stream().skip(1).forEach(work -> new Track(null).retryAlone(work));
        share -= fold.size() - 1;
        fold = fold.subList(0, 1);
      }
      if (++conflicts > MAX_CONFLICTS_IN_FULL) {
        maxWorks = Math.max(1, fold.size() / 2);
      }
      retry();
    }

    private void retryAlone(Work work) {
      active = true;
      share = 1;
      conflicts = 1;
      waiting.add(work);
      retry();
    }

    private void split(long version) {
      if (fold.size() == 1) {
        fold.getFirst().shrink();
      }
      maxWorks = Math.max(1, fold.size() / 2);
      unfold();
      begin(version);
    }

    private void retry() {
      unfold();
      List<Work> unwanted = new ArrayList<>();
      waiting.removeIf(work -> !work.isWanted() && unwanted.add(work));
      unwanted.forEach(Work::dropped);
      if (waiting.isEmpty()) {
        makeRoom();
      } else {
        versions.fresh(this::begin, this::retry);
      }
    }

    private void unfold() {
      fold.reversed().forEach(waiting::addFirst);
      fold = List.of();
    }

    /** With more to do, it goes to the back of the queue. */
    private void makeRoom() {
      underWay -= share;
      if (waiting.isEmpty()) {
        tracks.remove(name);
      } else {
        queue.add(this);
      }
      scheduleStart();
    }
  }
}
