package io.signalbox.store.protocol;

import java.nio.ByteBuffer;

/** A client's link, as the loops that work for it see it. Any loop may call this. */
public interface Caller {
  /**
   * Sends a frame of answers.
   *
   * @param settledCost the cost of the work that ends with this. A link whose unsettled work costs
   *     too much is not read from, and that is what bounds the queues between loops.
   */
  void answer(ByteBuffer answers, int settledCost);
}
