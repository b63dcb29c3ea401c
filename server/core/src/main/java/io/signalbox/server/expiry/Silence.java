package io.signalbox.server.expiry;

import static java.util.Objects.requireNonNull;

import io.signalbox.server.clock.StoreClock;
import io.signalbox.server.schema.ExpiryIndex;
import io.signalbox.server.schema.ExpiryIndex.Heartbeat;
import io.signalbox.server.schema.SessionState;
import io.signalbox.server.tree.TreeTransaction;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends a session whose last heartbeat has outlived its timeout.
 *
 * <p>The transaction may be decided a little early, so that a crowd's reads are over when it is
 * due. It is never sent early. A heartbeat that comes meanwhile aborts it, like any other.
 */
final class Silence implements SessionTermination.Cause {
  private final long session;
  private final StoreClock clock;
  private final long earlyNanos;
  private final Consumer<Runnable> afterTick;
  private @Nullable Heartbeat heartbeat;

  /**
   * @param earlyNanos how long before the session is due its end may be decided
   * @param afterTick runs a task once the clock has moved
   */
  Silence(long session, StoreClock clock, long earlyNanos, Consumer<Runnable> afterTick) {
    this.session = session;
    this.clock = clock;
    this.earlyNanos = earlyNanos;
    this.afterTick = afterTick;
  }

  long session() {
    return session;
  }

  @Override
  public boolean ends(SessionState state, TreeTransaction txn) {
    ExpiryIndex expiry = txn.tables().expiry();
    expiry.dependOnHeartbeat(session, state.epoch(), txn.builder());
    List<Heartbeat> last = txn.view().get(expiry.heartbeat(session));
    if (last.isEmpty()) {
      return false;
    }
    heartbeat = last.getFirst().in(state);
    return nanosLeft() <= earlyNanos;
  }

  @Override
  public void whenDue(Runnable task) {
    if (nanosLeft() <= 0) {
      task.run();
    } else {
      afterTick.accept(() -> whenDue(task));
    }
  }

  private long nanosLeft() {
    return requireNonNull(heartbeat).nanosLeft(clock::nanosSince);
  }
}
