package io.signalbox.server.recovery;

import io.signalbox.contract.Loss;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Release;
import io.signalbox.server.quota.QuotaCache;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.Losses;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.StandbyTable;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.keys.TransactionBuilder;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Takes a store that has lost the end of its history through all the steps of a {@link Branching}.
 * Several may run at once, and any may be interrupted. One of them begins the branch.
 */
public final class DataLossRecovery {
  /** How the loss is known. */
  public sealed interface Cause {
    /** Through which the history is surely whole. */
    long keptZxid();

    /** Nothing that was kept is later. */
    long lastZxid();
  }

  /** The store has said so. */
  public record Forced(Loss loss) implements Cause {
    @Override
    public long keptZxid() {
      return loss.keptVersion();
    }

    @Override
    public long lastZxid() {
      return loss.keptVersion();
    }
  }

  /** An operator has. */
  public record SetBack(
      long keptZxid,
      long lastZxid,
      boolean zxidsWentBack,
      BiFunction<Timeline, CounterJump, CounterJump> clear)
      implements Cause {}

  private final TransferAccess access;
  private final Store store;
  private final QuotaCache quotas;
  private final Cause cause;
  private final int maxTimeoutMillis;
  private final Instant now;
  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();

  /**
   * @param maxTimeoutMillis the longest that a server grants
   */
  public DataLossRecovery(Loop loop, Store store, Cause cause, int maxTimeoutMillis, Instant now) {
    this.access = new TransferAccess(loop, store, outcome);
    this.store = store;
    this.quotas = new QuotaCache(loop, store, access.tables());
    this.cause = cause;
    this.maxTimeoutMillis = maxTimeoutMillis;
    this.now = now;
  }

  /** Call it once, on the loop. It fails if the store does not serve for long. */
  public CompletableFuture<Boolean> start() {
    record Found(boolean isLocked, OptionalLong millis) {}
    access.lookAfresh(
        view -> {
          var _ = StoredFormat.check(view);
          return new Found(isLocked(view), Branching.dateOf(view, cause.lastZxid()));
        },
        found -> {
          if (found.isLocked || found.millis.isPresent()) {
            plan(found.millis.orElse(now.toEpochMilli()));
          } else {
            new TreePass(access, store)
                .findLastWrite(it -> plan(it == 0 ? now.toEpochMilli() : it));
          }
        });
    return outcome;
  }

  private void plan(long keptMillis) {
    record Plan(Branching branching, boolean isLocked, NameOffsets offsets) {}
    BiFunction<Timeline, CounterJump, CounterJump> widen =
        (old, alone) ->
            cause instanceof SetBack it
                ? it.clear.apply(old, alone.atLeast(new CounterJump(restored(old, keptMillis), 0)))
                : alone;
    access.lookAfresh(
        view ->
            new Plan(
                Branching.afterLoss(view, cause.keptZxid(), keptMillis, now, widen),
                isLocked(view),
                NameOffsets.in(view.get(ChangeStream.markers()))),
        plan -> {
          Runnable raise =
              plan.isLocked
                  ? () -> finish(Optional.empty())
                  : () -> passThroughTree(plan.branching, plan.offsets);
          if (plan.isLocked || (cause instanceof SetBack it && !it.zxidsWentBack)) {
            raise.run();
          } else {
            access.skipPast(plan.branching.aboveZxid(), raise);
          }
        });
  }

  /**
   * Versions that go by time also jump at each of the store's recoveries. Such a store makes no
   * jump at a cold start, so it can go as high as any other restore.
   */
  private long restored(Timeline old, long keptMillis) {
    if (store.versionstamps().perSecond().isEmpty()) {
      return 0;
    }
    Duration lost = Duration.ofMillis(Math.max(0, now.toEpochMilli() - keptMillis));

    return Math.max(
        CounterJump.zxidsAfter(cause.keptZxid(), lost), CounterJump.ifReachable(old.leadAt(now)));
  }

  private void passThroughTree(Branching all, NameOffsets before) {
    HighCounters high = new HighCounters(before);
    OldPlaces places =
        new OldPlaces(access, store, quotas, before, this::isOpen, now.toEpochMilli());
    new TreePass(access, store)
        .forEachNode(
            (path, node) -> {
              high.note(node.identity().czxid(), node.nextName());
              places.note(path, node);
            },
            places::delete,
            () -> {
              Timeline spared = all.timeline().with(high.sparedBy(all.timeline().nameOffsets()));
              finish(
                  Optional.of(
                      new Branching(all.counterJump(), spared, all.longestTimeoutMillis())));
            });
  }

  private void finish(Optional<Branching> branching) {
    access.transact(view -> decide(branching, view), it -> it, () -> outcome.complete(true));
  }

  /** A store that is locked gets no branch, since its load or its promotion begins one. */
  private TransactionBuilder decide(Optional<Branching> branching, ReadView view) {
    TransactionBuilder into = new TransactionBuilder();
    if (!isOpen(view, into) || isLocked(view) == branching.isPresent()) {
      return new TransactionBuilder();
    }
    view.tables().importLock().dependOn(into);
    Losses.settle(Losses.unsettled(view.get(ChangeStream.markers())), into);
    if (branching.isPresent()) {
      branching.get().write(view, maxTimeoutMillis, into);
      view.tables().storeTime().writeDate(view.version(), now.toEpochMilli(), into);
    } else {
      StandbyTable.state(view)
          .ifPresent(it -> StandbyTable.noteOwnLoss(now.toEpochMilli() - it.millis(), into));
    }
    if (cause instanceof SetBack) {
      // A new mark ends any server that was only paused.
      StoredFormat.mark(formatOf(view), into);
    }
    return into;
  }

  /**
   * Whether this loss, and no earlier one, is yet to be settled. The transaction depends on that.
   */
  private boolean isOpen(ReadView view, TransactionBuilder into) {
    Losses.dependOn(into);
    var markers = view.get(ChangeStream.markers());
    return switch (cause) {
      case Forced(Loss loss) -> Losses.unsettled(markers).indexOf(loss) == 0;
      case SetBack it -> Failover.sessionsEndedThrough(markers) < it.lastZxid;
    };
  }

  private static boolean isLocked(ReadView view) {
    return view.get(view.tables().importLock().state()).isLocked();
  }

  private static int formatOf(ReadView view) {
    return StoredFormat.check(view).orElse(Release.CURRENT.newestFormat());
  }
}
