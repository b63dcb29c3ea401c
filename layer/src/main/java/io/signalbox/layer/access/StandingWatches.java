package io.signalbox.layer.access;

import io.signalbox.contract.Store;
import io.signalbox.layer.data.Notices;
import io.signalbox.layer.data.Snapshot;
import io.signalbox.layer.data.Tables;
import io.signalbox.layer.data.Watch;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One loop's copy of the {@link Notices}: every standing watch that has followers, and some that no
 * longer do. It costs a read for each version that transactions start from, which they all share.
 */
final class StandingWatches {
  /** Reads in flight: a transaction seldom waits for a turn, and few loads of all can overlap. */
  private static final int MAX_READS = 4;

  /** A notice aborts every write under way only if it is the first for this long. */
  private static final Duration WARY = Duration.ofSeconds(10);

  private record Waiter(long version, Runnable then, Runnable failed) {}

  private final Loop loop;
  private final Store store;
  private final Tables tables;
  private final Set<Watch> watches = new HashSet<>();
  private final Set<Watch> view = Collections.unmodifiableSet(watches);

  /** Bounded by the transactions under way. */
  private List<Waiter> waiters = new ArrayList<>();

  /** The copy has every notice through here. */
  private long through;

  /**
   * The versions being read at. A transaction waits only for its own, so a bad one harms no other.
   */
  private final Set<Long> reading = new HashSet<>();

  private long lapsedAtLoad;
  private long waryUntilNanos;

  /** Whether the next read is to replace the copy. */
  private boolean isOutworn = true;

  StandingWatches(Loop loop, Store store, Tables tables) {
    this.loop = loop;
    this.waryUntilNanos = loop.nowNanos();
    this.store = store;
    this.tables = tables;
  }

  /** The copy, which goes on changing. A later one serves an earlier version just as well. */
  Notices.Copy copy() {
    return new Notices.Copy(view, loop.nowNanos() - waryUntilNanos < 0);
  }

  /** Starts to bring the copy up to the version. */
  void want(long version) {
    if (version > through && reading.size() < MAX_READS && reading.add(version)) {
      read(new Snapshot(store, tables, version), isOutworn ? 0 : through);
      isOutworn = false;
    }
  }

  /** Runs one of the tasks, perhaps inside this call: the first if the copy reaches the version. */
  void whenThrough(long version, Runnable then, Runnable failed) {
    if (version <= through) {
      then.run();
    } else {
      waiters.add(new Waiter(version, then, failed));
      want(version);
    }
  }

  private void read(Snapshot snapshot, long after) {
    long misses = snapshot.misses();
    Notices.Latest latest = snapshot.get(tables.notices().after(after));
    if (snapshot.misses() != misses) {
      snapshot.load(() -> read(snapshot, after), () -> endRead(snapshot.version()));
      return;
    }
    if (snapshot.version() > through) {
      through = snapshot.version();
      takeIn(latest, after == 0);
    }
    endRead(snapshot.version());
  }

  private void takeIn(Notices.Latest latest, boolean isAll) {
    if (isAll) {
      watches.clear();
      lapsedAtLoad = latest.lapsed();
    }
    if (!latest.notices().isEmpty()) {
      waryUntilNanos = loop.nowNanos() + WARY.toNanos();
    }
    latest.notices().forEach(notice -> watches.add(notice.watch()));
    // Loading all again only once half of it is stale costs a constant for each notice.
    isOutworn = 2 * Math.abs(latest.lapsed() - lapsedAtLoad) > watches.size();
  }

  private void endRead(long version) {
    reading.remove(version);
    List<Waiter> waiting = waiters;
    waiters = new ArrayList<>();
    // The newest goes first, since its read will do for all.
    waiting.stream()
        .mapToLong(Waiter::version)
        .filter(other -> other != version)
        .max()
        .ifPresent(this::want);
    for (Waiter waiter : waiting) {
      if (waiter.version == version && version > through) {
        waiter.failed.run();
      } else {
        whenThrough(waiter.version, waiter.then, waiter.failed);
      }
    }
  }
}
