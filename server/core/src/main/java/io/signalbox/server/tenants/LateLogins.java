package io.signalbox.server.tenants;

import io.signalbox.runtime.Loop;
import io.signalbox.server.serve.Connection;
import java.time.Duration;

/** Finds the logins that a resuming client sends behind its first calls, all in one burst. */
final class LateLogins {
  /** A burst is over after such a pause. */
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** A busy client may never pause. */
  private static final int MAX_LOOKS = 3;

  private LateLogins() {}

  /** Runs the task later, once the connection has those logins, unless it has ceased to serve. */
  static void await(Loop loop, Connection connection, Runnable then) {
    look(loop, connection, Duration.ZERO, MAX_LOOKS, then);
  }

  private static void look(Loop loop, Connection connection, Duration in, int left, Runnable then) {
    loop.schedule(
        in,
        () -> {
          if (!connection.isServing()) {
            return;
          }
          connection.waitingLogins().forEach(connection::foresee);
          if (left == 0
              || !connection.credentials().provenNames().isEmpty()
              || connection.nowNanos() - connection.heardNanos() >= PAUSE.toNanos()) {
            then.run();
          } else {
            look(loop, connection, PAUSE, left - 1, then);
          }
        });
  }
}
