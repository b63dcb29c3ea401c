package io.signalbox.server;

import io.signalbox.contract.Loss;
import io.signalbox.server.schema.ChangeStream;
import io.signalbox.server.schema.Losses;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.transfer.Branching;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles the store's {@link Losses} by beginning a branch. Every server that sees one tries, on
 * its timekeeper's loop, and all but the first conflict.
 */
final class LossSettlement {
  private static final Logger LOG = LoggerFactory.getLogger(LossSettlement.class);

  private final StoreContext context;
  private final InstantSource wallClock;
  private boolean isUnderWay;

  LossSettlement(StoreContext context, InstantSource wallClock) {
    this.context = context;
    this.wallClock = wallClock;
  }

  /** Any loop may call this. */
  void onLoss() {
    context.loop().execute(this::begin);
  }

  private void begin() {
    if (!isUnderWay) {
      isUnderWay = true;
      LOG.warn(
          "The store may have lost writes to force-rejoin. Every session ends, zxids and sequential"
              + " names jump ahead, and new ephemerals wait for the longest session timeout");
      takeStep(wallClock.instant());
    }
  }

  /** The time stays as it was, or the zxid to skip past would keep rising. */
  private void takeStep(Instant now) {
    context.readRunner().read(ReadRunner.FRESH, () -> true, view -> next(view, now), Runnable::run);
  }

  private Runnable next(ReadView view, Instant now) {
    List<Loss> losses = Losses.unsettled(view.get(ChangeStream.markers()));
    boolean isBeingLoaded = view.get(view.tables().importLock().state()).isLocked();
    if (losses.isEmpty()) {
      return () -> isUnderWay = false;
    }
    TransactionBuilder settlement = new TransactionBuilder();
    Losses.settle(losses, settlement);
    view.tables().importLock().dependOn(settlement);
    // A load or a promotion begins its own branch.
    if (!isBeingLoaded) {
      Branching branching = Branching.afterLoss(view, losses.getFirst().keptVersion(), now);
      if (view.version() <= branching.aboveZxid()) {
        return () -> context.store().skipPast(branching.aboveZxid(), _ -> takeStep(now));
      }
      int maxTimeoutMillis = Math.toIntExact(context.settings().maxSessionTimeout().toMillis());
      branching.write(view, maxTimeoutMillis, settlement);
    }
    long version = view.version();
    return () -> context.store().commit(settlement.toTransaction(version, 1), _ -> takeStep(now));
  }
}
