package io.signalbox.server.watch;

import io.signalbox.server.flow.Lane;
import io.signalbox.server.flow.Scheduler;
import io.signalbox.server.flow.Turn;
import io.signalbox.server.txn.StoreContext;
import org.jspecify.annotations.Nullable;

/**
 * One connection's turn in {@link Lane#RESTORING}. Sessions that have yet to restore their watches
 * have one share of that lane, those with over a page of them another, replays a third, and the
 * packing of logs a fourth.
 */
public final class RestoringTurn {
  private final StoreContext context;
  private @Nullable Turn turn;
  private boolean isLong;

  public RestoringTurn(StoreContext context) {
    this.context = context;
  }

  /** Asks for room for a page of subscriptions, and tells whether the lane has that now. */
  public boolean awaitToRestore(Runnable start) {
    return await("restores", pageRows(), start).isInShare();
  }

  /** Reads on behind so many subscriptions. It may take seconds if they have filled a page. */
  public void awaitToReadOn(int rows, Runnable start) {
    if (isLong || turn == null || rows < pageRows()) {
      start.run();
    } else {
      isLong = true;
      end();
      var _ = await("long restores", rows, start);
    }
  }

  /** Runs the task at once if it has a turn, or the last page has had only a few rows. */
  public void awaitToReplay(int lastRows, Runnable start) {
    if (turn != null || lastRows <= Lane.ROWS_A_PIECE) {
      start.run();
    } else {
      var _ = await("replays", lastRows, start);
    }
  }

  /**
   * For a job that packs about so many rows. It goes on at once if there is room, and else the
   * oldest first.
   */
  void awaitToPack(long rows, long begunNanos, Runnable start) {
    end();
    boolean[] waits = {false};
    Runnable later =
        () -> {
          if (waits[0]) {
            start.run();
          }
        };
    if (await("packs", Math.clamp(rows, 1, pageRows()), begunNanos, later).isInShare()) {
      start.run();
    } else {
      waits[0] = true;
    }
  }

  private Turn await(String share, int rows, Runnable start) {
    return await(share, rows, 0, start);
  }

  private Turn await(String share, int rows, long rank, Runnable start) {
    turn = context.scheduler().await(Lane.RESTORING, share, rank, bytesOf(rows), _ -> start.run());
    return turn;
  }

  /** The session has turned out to have so many subscriptions. */
  public void resize(int rows) {
    if (turn != null) {
      turn.resize(bytesOf(rows));
    }
  }

  boolean isHeld() {
    return turn != null;
  }

  public void end() {
    if (turn != null) {
      turn.end();
      turn = null;
    }
  }

  private int pageRows() {
    return context.settings().tuning().catchUpRows();
  }

  /** It works on a page at a time. */
  private long bytesOf(int rows) {
    Scheduler scheduler = context.scheduler();
    int pieces = Math.ceilDiv(Math.min(rows, pageRows()), Lane.ROWS_A_PIECE);
    return Lane.RESTORING.bytesOf(pieces, context.commitTime(), scheduler.budgetBytes());
  }
}
