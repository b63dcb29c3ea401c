package io.signalbox.server.session;

import io.signalbox.server.watch.Watcher;
import java.time.Duration;

/**
 * Chooses the moment at which a connection that is sent on to another server stops taking calls.
 * Until then it is served as ever.
 */
final class Departure {
  /** How long it waits for a first step of SASL, which the client may never send. */
  private static final Duration WAIT_FOR_LOGIN = Duration.ofSeconds(1);

  /** The same for a request, from a client that may only listen. */
  private static final Duration WAIT_FOR_REQUEST = Duration.ofMillis(500);

  private final Connection connection;
  private final long beganNanos;

  Departure(Connection connection) {
    this.connection = connection;
    this.beganNanos = connection.nowNanos();
    connection.registry.loop().schedule(WAIT_FOR_REQUEST, connection::flush);
    connection.registry.loop().schedule(WAIT_FOR_LOGIN, connection::flush);
  }

  private boolean isWithin(Duration wait) {
    return connection.nowNanos() - beganNanos < wait.toNanos();
  }

  /** Given that the connection is serving. */
  boolean isDue(Watcher watcher) {
    return connection.hasAskedToClose()
        || !(needsList(watcher) || needsLogin() || wantsReply(watcher));
  }

  /** The calls that it has taken cannot be answered without the list of watches behind them. */
  private boolean needsList(Watcher watcher) {
    return connection.hasCalls() && (watcher.awaitsList() || connection.hasBackloggedWatchList());
  }

  /** kazoo stops for good at a hang-up between the answer to its handshake and the end of SASL. */
  private boolean needsLogin() {
    return connection.receivedFrames() == 1
        ? isWithin(WAIT_FOR_LOGIN) && connection.profile().login().offersSasl()
        : connection.isInKazoosLogin()
            && (connection.hasCalls() || connection.profile().login().isUnderWay());
  }

  /** Its zxid is the only way in which the client can confirm the events ahead of it. */
  private boolean wantsReply(Watcher watcher) {
    return isWithin(WAIT_FOR_REQUEST)
        && connection.callCount() == 0
        && watcher.hasEventsAfterLastReply();
  }
}
