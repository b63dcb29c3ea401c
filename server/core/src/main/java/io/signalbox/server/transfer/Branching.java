package io.signalbox.server.transfer;

import io.signalbox.contract.Limits;
import io.signalbox.server.schema.Ancestry;
import io.signalbox.server.schema.ChangeStream;
import io.signalbox.server.schema.Failover;
import io.signalbox.server.schema.NameOffsets;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.StoredFormat;
import io.signalbox.server.schema.TransactionBuilder;
import java.time.Duration;
import java.time.Instant;

/**
 * Begins a branch in a store that has lost the end of its own history. Move the store past {@link
 * #aboveZxid}, and then {@link #write} this, before anybody is served.
 *
 * @param ancestry that of the new branch
 */
public record Branching(long aboveZxid, Ancestry ancestry, int longestTimeoutMillis) {
  /**
   * It may miss.
   *
   * @param keptZxid through which the history is whole
   */
  public static Branching afterLoss(ReadView view, long keptZxid, Instant now) {
    Ancestry old = view.get(Ancestry.stored()).orElseGet(() -> Ancestry.first(keptZxid, now));
    long keptMillis =
        view.get(view.tables().expiry().membership()).ticks().stream()
            .filter(tick -> tick.versionstamp() <= keptZxid)
            .flatMapToLong(tick -> tick.wallMillis().stream())
            .max()
            .orElse(now.toEpochMilli());

    Duration lost = Duration.ofMillis(Math.max(0, now.toEpochMilli() - keptMillis));
    long ceiling = old.covering(keptZxid, now).ceilingAt(now);
    // An hour more, since a server that ticks on leaves no sign of when the history ends.
    Leap byAge = Leap.over(keptZxid, lost.plusHours(1));
    long above =
        Math.max(
            Leap.zxidsAfter(keptZxid, lost),
            ceiling <= Limits.MAX_SKIPPED_VERSIONSTAMP ? ceiling : 0);
    Leap leap = new Leap(Math.min(above, Limits.MAX_SKIPPED_VERSIONSTAMP), byAge.counterMargin());
    int format = StoredFormat.check(view.get(ChangeStream.markers()));
    return new Branching(
        leap.aboveZxid(),
        leap.skippingNames(
            leap.branch(old, keptZxid, Ancestry.Cause.LOSS, now), NameOffsets.EVERY_PARENT, format),
        Failover.longestTimeoutMillis(view));
  }

  /**
   * Does it all for a store that an operator has set back, and on which no server has run since.
   *
   * @param zxidsWentBack false if the store's versions have gone on rising, as after fdbrestore
   */
  public static void afterSetBack(
      BlockingStore store, boolean zxidsWentBack, int maxTimeoutMillis, Instant now) {
    long keptZxid = store.look(Move.Standing::in).lastSign();
    Branching branching = store.look(view -> afterLoss(view, keptZxid, now));
    if (zxidsWentBack) {
      store.skipPast(branching.aboveZxid);
    }
    store.transact(view -> view, (view, into) -> branching.write(view, maxTimeoutMillis, into));
  }

  /**
   * No session from before it can be resumed, and no ephemeral is created until the clients of the
   * lost history have stopped trusting theirs.
   *
   * @param view the transaction's, from after the store was moved
   * @param maxTimeoutMillis the longest that this server grants
   */
  public void write(ReadView view, int maxTimeoutMillis, TransactionBuilder into) {
    ancestry.write(into);
    Failover.endSessionsThrough(view.version(), into);
    int embargoMillis = Math.max(maxTimeoutMillis, longestTimeoutMillis);
    Failover.imposeEmbargo(view.version(), embargoMillis, view.tables(), into);
  }
}
