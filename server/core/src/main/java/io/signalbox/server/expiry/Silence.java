package io.signalbox.server.expiry;

import static java.util.Objects.requireNonNull;

import io.signalbox.server.clock.StoreClock;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.server.schema.sessions.ExpiryIndex.Heartbeat;
import io.signalbox.server.schema.sessions.ImportLock;
import io.signalbox.server.schema.sessions.SessionState;
import io.signalbox.server.tree.TreeTransaction;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends a session whose last heartbeat has outlived its timeout.
 *
 * <p>The transaction may be decided a little early, so that a crowd's reads are over when it is
 * due. It is never sent early. A heartbeat that comes meanwhile aborts it, like any other.
 */
final class Silence implements SessionTermination.Cause {
  /** Of the 3.5 s from when a session is due until its locks must be gone. */
  private static final Duration TIME_TO_SPARE = Duration.ofMillis(2500);

  private final long session;
  private final StoreClock clock;
  private final long earlyNanos;
  private final Consumer<Runnable> afterTick;
  private final Consumer<Runnable> inTurn;
  private final BooleanSupplier holdsUpOthers;
  private @Nullable Heartbeat heartbeat;

  /**
   * @param earlyNanos how long before the session is due its end may be decided
   * @param afterTick runs a task once the clock has moved
   * @param inTurn runs a task that is due, at the pace of its crowd
   * @param holdsUpOthers whether there is no room for more sessions to be ended
   */
  Silence(
      long session,
      StoreClock clock,
      long earlyNanos,
      Consumer<Runnable> afterTick,
      Consumer<Runnable> inTurn,
      BooleanSupplier holdsUpOthers) {
    this.inTurn = inTurn;
    this.holdsUpOthers = holdsUpOthers;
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
    if (state.epoch() == ImportLock.State.LOADED_EPOCH || state.wasMoved()) {
      last = LoadedSessions.aging(last, txn.view());
    }
    if (last.isEmpty()) {
      return false;
    }
    heartbeat = last.getFirst().in(state);
    return nanosLeft() <= earlyNanos;
  }

  @Override
  public void whenDue(Runnable task) {
    if (nanosLeft() <= 0) {
      inTurn.accept(task);
    } else {
      afterTick.accept(() -> whenDue(task));
    }
  }

  /** One that another has ended may be of any age. */
  @Override
  public boolean hasTimeFor(long nanos) {
    return heartbeat != null
        && !holdsUpOthers.getAsBoolean()
        && nanos - nanosLeft() < TIME_TO_SPARE.toNanos();
  }

  private long nanosLeft() {
    return requireNonNull(heartbeat).nanosLeft(clock::nanosSince);
  }
}
