package io.signalbox.server.tenants;

import io.signalbox.runtime.Loop;
import io.signalbox.server.serve.Backlog;
import io.signalbox.server.serve.Connection;
import java.time.Duration;

/** Finds the logins that a resuming client sends behind its first calls, all in one burst. */
final class LateLogins {
  /** A burst is over after such a pause. */
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** A busy client may never pause. */
  private static final int MAX_LOOKS = 3;

  /** After a pause of the {@link Backlog}. They outlast a rest of the link, which may follow. */
  private static final int LOOKS_AFTER_OWN_PAUSE = 6;

  private final Loop loop;
  private final Connection connection;
  private final Runnable then;

  /** No limit delays a call for longer. */
  private final long untilNanos;

  private int looksLeft = MAX_LOOKS;

  /** Whether the server has paused in reading, so that a silence may be its own doing. */
  private boolean hasPaused;

  private LateLogins(Loop loop, Connection connection, Runnable then) {
    this.loop = loop;
    this.connection = connection;
    this.then = then;
    this.untilNanos =
        connection.nowNanos() + connection.lease().timeoutNanos() / 3 - PAUSE.toNanos();
  }

  /** Runs the task later, once the connection has those logins, unless it has ceased to serve. */
  static void await(Loop loop, Connection connection, Runnable then) {
    loop.schedule(Duration.ZERO, new LateLogins(loop, connection, then)::look);
  }

  private void look() {
    if (!connection.isServing()) {
      return;
    }
    connection.waitingLogins().forEach(connection::foresee);
    if (connection.cutPauseShort()) {
      hasPaused = true;
      looksLeft = LOOKS_AFTER_OWN_PAUSE;
    }
    long nowNanos = connection.nowNanos();
    if (looksLeft-- == 0
        || !connection.credentials().provenNames().isEmpty()
        || nowNanos - untilNanos >= 0
        || !connection.isReading()
        || (!hasPaused && nowNanos - connection.heardNanos() >= PAUSE.toNanos())) {
      then.run();
    } else {
      loop.schedule(PAUSE, this::look);
    }
  }
}
