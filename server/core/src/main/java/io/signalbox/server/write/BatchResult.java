package io.signalbox.server.write;

import io.signalbox.protocol.Reply;
import java.util.List;

/** How one loop's execution of a batch ended. Its route says where such batches belong. */
public sealed interface BatchResult {
  /**
   * The batch has taken effect.
   *
   * @param version includes it
   * @param firstZxid that of the first reply; the others count up from it
   * @param replies to its first calls, ready to send. The remaining calls were not executed.
   */
  record Executed(long version, long firstZxid, List<Reply> replies, Route route)
      implements BatchResult {}

  /** The version shows the batch's receipt, or else that its connection has been fenced. */
  record Settled(long version, Route route) implements BatchResult {}

  /** The batch belongs at another routing key, by marks that the version shows. */
  record Redirected(long version, Route route) implements BatchResult {}

  /**
   * The loop gave up, or fell silent. The batch may have taken effect, or may yet.
   *
   * @param wasTried false if only an outage is known to have stood in its way, or other batches
   */
  record Abandoned(boolean wasTried) implements BatchResult {
    Abandoned() {
      this(false);
    }
  }
}
