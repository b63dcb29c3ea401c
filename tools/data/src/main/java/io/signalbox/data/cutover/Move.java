package io.signalbox.data.cutover;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.server.recovery.ServerLookout;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.Roster;
import io.signalbox.server.schema.cluster.RuleTable;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.cluster.TentativeStop;
import io.signalbox.server.schema.sessions.ExpiryIndex.Membership;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps a store from serving once its tree goes elsewhere, by an export or a planned move. A server
 * that is paused or cut off looks stopped, so it is the store that is stopped
 * (journal/bugs/migration/bug-a-paused-server-is-taken-for-stopped.md).
 */
public final class Move {
  /**
   * What a store shows of who may serve from it.
   *
   * @param lastSign rises whenever a server runs
   * @param mayHaveServers false if every server that it has had has drained
   */
  public record Standing(
      OptionalLong move,
      boolean isReplacedByStandby,
      long lastSign,
      boolean mayHaveServers,
      long lastOrder) {
    /** It may miss. */
    public static Standing in(ReadView view) {
      var _ = StoredFormat.check(view);
      Membership membership = view.get(view.tables().expiry().membership());
      return new Standing(
          Failover.movedBy(view),
          Failover.stoppedFor(view).isPresent(),
          ServerLookout.lastSign(membership),
          !membership.ticks().isEmpty() || !Roster.in(view).entries().isEmpty(),
          view.get(RuleTable.lastOrder()));
    }

    /** Rises whenever a server runs, or an operator gives an order. */
    public long activity() {
      return lastSign + lastOrder;
    }

    public boolean isStopped() {
      return move.isPresent() || isReplacedByStandby;
    }

    private void requireNoStandbyServes() {
      if (isReplacedByStandby) {
        throw new TransferFailure(
            "this cluster was stopped by 'signalbox promote', and its standby serves in its place."
                + " Nothing was changed");
      }
    }
  }

  private final BlockingStore store;
  private final long id;
  private final boolean wasOpen;

  private Move(BlockingStore store, long id, boolean wasOpen) {
    this.store = store;
    this.id = id;
    this.wasOpen = wasOpen;
  }

  /**
   * Returns once no server can answer from the store. It takes an earlier move's stop over, so that
   * one can no longer take it back.
   *
   * @param id unlike any other move's
   */
  public static Move stop(BlockingStore store, long id) {
    AtomicBoolean wasOpen = new AtomicBoolean(true);
    store.transact(
        Standing::in,
        (seen, into) -> {
          seen.requireNoStandbyServes();
          if (!seen.move.equals(OptionalLong.of(id))) {
            wasOpen.set(seen.move.isEmpty());
            Failover.stopForMove(id, into);
          }
        });
    return new Move(store, id, wasOpen.get());
  }

  /**
   * Lets servers use the store again, and tells whether a move or an unfinished promotion had
   * stopped it.
   */
  public static boolean reopen(BlockingStore store) {
    Optional<Long> unfinished = store.look(TentativeStop::id);
    store.transact(
        TentativeStop::id,
        (stop, into) -> {
          if (stop.isPresent() && stop.equals(unfinished)) {
            TentativeStop.takeBack(into);
          }
        });
    Standing standing = store.look(Standing::in);
    standing.requireNoStandbyServes();
    standing.move.ifPresent(it -> new Move(store, it, true).takeBack());
    return standing.move.isPresent() || unfinished.isPresent();
  }

  public long id() {
    return id;
  }

  /**
   * Does work after which the copy may serve, and throws unless the store was stopped throughout.
   * If it throws, a stop that was made for it is taken back.
   */
  public void during(Runnable work) {
    try {
      work.run();
      if (!store.look(Failover::movedBy).equals(OptionalLong.of(id))) {
        throw new TransferFailure(
            "the store has been reopened meanwhile, or stopped for another move");
      }

    } catch (RuntimeException failure) {
      if (wasOpen) {
        takeBack();
      }
      throw failure;
    }
  }

  private void takeBack() {
    store.transact(
        Failover::movedBy,
        (move, into) -> {
          if (move.equals(OptionalLong.of(id))) {
            Failover.resume(into);
          }
        });
  }
}
