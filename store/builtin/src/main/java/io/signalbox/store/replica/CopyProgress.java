package io.signalbox.store.replica;

import io.signalbox.store.protocol.NodeContext;
import java.time.Duration;

/**
 * Whether one attempt at a copy is worth holding back the store's writers for, as either of its
 * ends sees it. That takes an earlier attempt which ran out of memory, or this one would likely end
 * by itself. And it must never have stood still, or it might not end even so.
 */
final class CopyProgress {
  private static final long PATIENCE_TICKS = Duration.ofSeconds(5).dividedBy(NodeContext.TICK);

  private boolean mayHoldBackWriters;
  private long ticksSincePiece;

  CopyProgress(boolean isRetry) {
    mayHoldBackWriters = isRetry;
  }

  void tick() {
    mayHoldBackWriters &= ++ticksSincePiece <= PATIENCE_TICKS;
  }

  void onPiece(boolean isLast) {
    ticksSincePiece = 0;
    mayHoldBackWriters &= !isLast;
  }

  boolean mayHoldBackWriters() {
    return mayHoldBackWriters;
  }
}
