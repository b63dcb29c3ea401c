package io.signalbox.store.protocol;

import java.nio.ByteBuffer;

/**
 * One entry of a lane's log: transactions that have been ordered but not yet judged.
 *
 * @param term the Raft term of the leader that made it
 * @param round higher than that of the lane's previous batch
 * @param body see {@link BatchFormat}. Loops share it, so nobody may move its position.
 */
public record Batch(int term, long round, ByteBuffer body) {
  /** About what a batch costs to index and to replay, even when it is empty. */
  private static final int OVERHEAD_BYTES = 256;

  /** What this counts for against any bound on batches. */
  public int weight() {
    return weight(body.remaining());
  }

  public static int weight(int bodyBytes) {
    return OVERHEAD_BYTES + bodyBytes;
  }
}
