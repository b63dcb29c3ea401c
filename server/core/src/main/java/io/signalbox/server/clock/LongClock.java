package io.signalbox.server.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.signalbox.contract.Outcome;
import io.signalbox.runtime.Release;
import io.signalbox.server.schema.ExpiryIndex.Age;
import io.signalbox.server.schema.ExpiryIndex.LastTick;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.StoreTime;
import io.signalbox.server.schema.StoreTime.LastSet;
import io.signalbox.server.schema.StoreTime.Origin;
import io.signalbox.server.schema.StoreTime.Reading;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Tells how long ago a node was set, at least, and sharply however long ago that is. While the
 * {@link StoreClock} still knows the set's age well, it is dated in {@link StoreTime}.
 *
 * <p>One server advances that time by what its own clock has run. Whoever takes over counts from
 * the last reading's commit, and so loses a moment.
 *
 * <p>A set from before a load, or before the store clock ran, has only its {@code mtime}. So within
 * seconds of a load or the confirmed upgrade, a reading notes what the wall clocks show: the {@link
 * Origin}. What those do from then on makes no such set older.
 */
public final class LongClock {
  /** A reading must itself stay well within the sharp span. */
  private static final Duration INTERVAL = StoreClock.SHARP_SPAN.dividedBy(8);

  /** A new server knows ages least well, and no set is dated so soon. */
  private static final Duration FIRST_WAIT = StoreClock.SHARP_SPAN.dividedBy(2);

  /** How soon a missing origin is noticed. */
  private static final Duration LOOK_INTERVAL = Duration.ofSeconds(1);

  /** Servers that start together are all up by then. */
  private static final Duration START_SPAN = Duration.ofMinutes(1);

  private final StoreContext context;
  private final StoreTime table;
  private final StoreClock clock;
  private final SteadyWallClock wallClock;
  private long dueNanos;
  private long lookNanos;

  /** Of the last reading that this server wrote, and how far that was ahead of its own clock. */
  private long ownVersionstamp;

  private long leadMillis;

  public LongClock(StoreContext context, StoreClock clock, AgreedWallClock agreed) {
    this.context = context;
    this.table = context.tables().storeTime();
    this.clock = clock;
    this.wallClock = new SteadyWallClock(agreed);
    this.lookNanos = context.loop().nowNanos();
    this.dueNanos = context.loop().nowNanos() + FIRST_WAIT.toNanos();
  }

  /** Advances the store time if that is due, and this server's duty. Two would do no harm. */
  public void onTick(long version, List<LastTick> others, boolean isOnDuty) {
    long nowNanos = context.loop().nowNanos();
    if (nowNanos - lookNanos < 0) {
      return;
    }
    lookNanos = nowNanos + LOOK_INTERVAL.toNanos();
    wallClock.onTicks(version, others, nowNanos);
    if (isOnDuty && context.tail().format() >= Release.FORMAT_0_3) {
      context
          .readRunner()
          .read(
              version,
              () -> true,
              view -> new Found(view.version(), view.get(table.reading()), origin(view)),
              this::advance);
    }
  }

  private record Found(long version, Optional<Reading> last, Optional<Origin> origin) {}

  /** The first server to start may have the one fast clock, so those that follow have a say. */
  private boolean needsNoting(Optional<Origin> origin) {
    return wallClock.servers() > origin.map(Origin::servers).orElse(0)
        && origin.map(it -> clock.nanosSince(it.versionstamp())).orElse(0L) < START_SPAN.toNanos();
  }

  private void advance(Found found) {
    long nowNanos = context.loop().nowNanos();
    boolean notesOrigin = needsNoting(found.origin);
    if (nowNanos - dueNanos >= 0) {
      dueNanos = nowNanos + INTERVAL.toNanos();
    } else if (!notesOrigin) {
      return;
    }
    long ownMillis = NANOSECONDS.toMillis(clock.nanosRun());
    long nowMillis = found.last.map(this::nowMillis).orElse(0L);
    Map<Long, Long> versions = new TreeMap<>();
    for (Age age : clock.toPublish()) {
      versions.put(age.version(), nowMillis - NANOSECONDS.toMillis(age.nanos()));
    }
    TransactionBuilder reading = new TransactionBuilder();
    table.write(nowMillis, versions, reading);
    if (notesOrigin) {
      long notedMillis = found.origin.map(Origin::wallMillis).orElse(Long.MAX_VALUE);
      long wallMillis = Math.min(notedMillis, wallClock.millis(nowNanos) - nowMillis);
      table.writeOrigin(wallMillis, wallClock.servers(), reading);
    }
    context
        .store()
        .commit(
            reading.toTransaction(found.version, 1),
            outcome -> {
              if (outcome instanceof Outcome.Committed committed) {
                ownVersionstamp = committed.firstVersionstamp();
                leadMillis = nowMillis - ownMillis;
              }
            });
  }

  private long nowMillis(Reading last) {
    long millis = last.millis() + NANOSECONDS.toMillis(clock.nanosSince(last.versionstamp()));
    return last.versionstamp() == ownVersionstamp
        ? Math.max(millis, NANOSECONDS.toMillis(clock.nanosRun()) + leadMillis)
        : millis;
  }

  /**
   * How long ago the node was set, at least. It may miss.
   *
   * @param neededMillis below this age the set is dated, if it has not been, for the next time
   */
  public long millisSinceSet(
      String path, long mzxid, long neededMillis, ReadView view, TransactionBuilder into) {
    long roughMillis = NANOSECONDS.toMillis(clock.nanosSince(mzxid));
    Optional<Reading> reading = view.get(table.reading());
    long misses = view.misses();
    Optional<LastSet> kept = view.get(table.lastSet(path)).filter(it -> it.mzxid() == mzxid);
    if (reading.isEmpty() || view.misses() != misses) {
      return roughMillis;
    }
    Optional<LastSet> set = kept.or(() -> date(mzxid, view));
    long millis =
        Math.max(roughMillis, set.map(it -> nowMillis(reading.get()) - it.millis()).orElse(0L));
    if (kept.isEmpty() && millis < neededMillis) {
      set.ifPresent(it -> table.write(path, it, into));
    }
    return millis;
  }

  /** How long ago a set was that only its {@code mtime} dates. It may miss. */
  public long millisSinceMtime(long mtime, long mzxid, ReadView view) {
    Optional<Reading> reading = view.get(table.reading());
    Optional<Origin> origin = origin(view);
    if (reading.isEmpty() || origin.isEmpty()) {
      return wallClock.millis(context.loop().nowNanos()) - mtime;
    }
    // The wall clocks may have been years behind at the origin.
    long leastNanos = clock.nanosSince(Math.max(mzxid, origin.get().versionstamp()));
    return Math.max(
        NANOSECONDS.toMillis(leastNanos),
        origin.get().wallMillis() + nowMillis(reading.get()) - mtime);
  }

  /** One from before a load will not do, since the store time leaves out every outage since. */
  private Optional<Origin> origin(ReadView view) {
    long opened = view.get(context.tables().importLock().opened());
    return view.get(table.origin()).filter(it -> it.versionstamp() > opened);
  }

  private Optional<LastSet> date(long mzxid, ReadView view) {
    return view.get(table.versions())
        .map(versions -> versions.ceilingEntry(mzxid))
        .map(first -> new LastSet(mzxid, first.getValue()));
  }
}
