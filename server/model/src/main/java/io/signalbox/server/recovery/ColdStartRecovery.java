package io.signalbox.server.recovery;

import static io.signalbox.server.recovery.CounterJump.ifReachable;

import io.signalbox.contract.Loss;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Release;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.Losses;
import io.signalbox.server.schema.cluster.Restarts;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.StoreTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What follows the store's {@link Restarts}, any of which may have been on snapshots of its disks.
 * Zxids go by time, so they jump at each one and nothing is used up. Sequential names do not, so
 * they jump only if a process can prove a loss
 * (journal/decisions/recovery/every-cold-start-may-be-a-rollback.md).
 */
public final class ColdStartRecovery {
  /** A clock that is further ahead of the store's last date is taken to be wrong. */
  private static final Duration MAX_AGE = Duration.ofDays(366);

  private ColdStartRecovery() {}

  /**
   * Moves the store's versions on, and then settles the signs. Several may run at once, and any may
   * be interrupted. Call it on the loop. It fails if the store does not serve for long.
   */
  public static CompletableFuture<Boolean> start(Loop loop, Store store, Instant now) {
    record Plan(List<Row> signs, long aboveZxid) {}
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    TransferAccess access = new TransferAccess(loop, store, outcome);
    access.lookAfresh(
        view -> new Plan(unsettled(view), aboveZxid(view, now)),
        plan ->
            access.skipPast(
                plan.signs.isEmpty() ? 0 : plan.aboveZxid,
                () ->
                    access.transact(
                        view -> settle(plan.signs, view), it -> it, () -> outcome.complete(true))));
    return outcome;
  }

  /**
   * For a process that has {@linkplain Loss.Outlived outlived} a loss: the restart at which that
   * happened, unless the store knows of it or has settled a loss since. It may miss.
   */
  public static Optional<Loss> lossAt(long lostVersion, ReadView view) {
    List<Row> markers = view.get(ChangeStream.markers());
    return Restarts.in(markers).lastBefore(lostVersion).stream()
        // A leader of 0.5 may have signed nothing, and an older sign would be taken for its own.
        .filter(_ -> StoredFormat.check(markers) >= Release.FORMAT_0_6)
        .filter(kept -> !Losses.anyKept(kept, lostVersion, markers))
        .filter(kept -> Failover.sessionsEndedThrough(markers) <= kept)
        .mapToObj(Loss::new)
        .findAny();
  }

  /** It writes even without a loss: only a commit shows that the view had the store's last sign. */
  public static void report(Optional<Loss> loss, TransactionBuilder into) {
    Losses.dependOn(into);
    loss.ifPresent(it -> Losses.report(it, into));
    // Aborts each write under way.
    into.add(new Mutation.Add(Keyspace.backup(), 0));
  }

  /** No history that went on from this state can have given out a higher one by now. */
  private static long aboveZxid(ReadView view, Instant now) {
    Timeline timeline = view.get(Timeline.stored()).orElse(null);
    var dated = StoreTime.lastDated(view.version(), view).orElse(null);
    // A load or a promotion makes a jump of its own.
    if (view.get(view.tables().importLock().state()).isLocked() || timeline == null) {
      return 0;
    } else if (dated == null) {
      return ifReachable(timeline.ceilingAt(now));
    }
    Instant date = Instant.ofEpochMilli(dated.millis());
    Instant end = now.isAfter(date.plus(MAX_AGE)) ? date.plus(MAX_AGE) : now;
    Duration age = date.isBefore(end) ? Duration.between(date, end) : Duration.ZERO;
    // A restore or a promotion may have left the tree above its ceiling.
    long byAge = CounterJump.over(dated.version(), age).aboveZxid();
    return Math.max(ifReachable(timeline.ceilingAt(end)), ifReachable(byAge));
  }

  /** A sign that is newer than the jump needs a jump of its own. */
  private static TransactionBuilder settle(List<Row> signs, ReadView view) {
    TransactionBuilder into = new TransactionBuilder();
    List<Row> markers = view.get(ChangeStream.markers());
    Restarts.settle(
        signs.stream().filter(markers::contains).toList(), markers, view.version(), into);
    return into;
  }

  /** The signs that await a jump. It may miss. */
  public static List<Row> unsettled(ReadView view) {
    return Restarts.unsettled(view.get(ChangeStream.markers()));
  }
}
