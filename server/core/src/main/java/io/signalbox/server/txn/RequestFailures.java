package io.signalbox.server.txn;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.runtime.Invariant;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an exception within the request that met it. That is safe only while a request is being
 * decided, which changes nothing that others use. Its client is told that the connection is lost,
 * and a session ends its connection after any such reply.
 */
public final class RequestFailures {
  public static final ErrorCode ERROR = ErrorCode.CONNECTION_LOSS;

  private static final Logger LOG = LoggerFactory.getLogger(RequestFailures.class);

  private RequestFailures() {}

  /** Whether these replies to a step end its connection. Nothing may take effect behind them. */
  public static boolean endConnection(List<Reply> replies) {
    return replies.size() == 1 && replies.getFirst().error() == ERROR;
  }

  /** Counts it, and logs ever fewer, since a client may repeat its request without end. */
  public static void contain(RuntimeException thrown, MeterRegistry meters) {
    passOnIfInvariant(thrown);
    Counter failures = meters.counter("signalbox.requests.crashed");
    failures.increment();
    long count = (long) failures.count();
    if (count < 16 || Long.bitCount(count) == 1) {
      LOG.error(
          "A request failed inside the server, and its connection is closed ({} so far)",
          count,
          thrown);
    }
  }

  /** A broken invariant may concern anything, and so stops the process. */
  public static void passOnIfInvariant(RuntimeException thrown) {
    if (thrown instanceof Invariant.Broken) {
      throw thrown;
    }
  }
}
