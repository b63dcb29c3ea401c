package io.signalbox.server.txn;

import io.signalbox.server.tree.Wants;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ReadTrip} that sets out before its work has come. That work is then decided and
 * committed at the trip's version like any other, so the store checks all that it relies on.
 */
public final class EarlyTrip {
  private final ReadTrip trip;
  private final Consumer<Wants> rows;
  private @Nullable UnitOfWork work;
  private Runnable instead = () -> {};
  private boolean hasEnded;
  private boolean hasFailed;

  /**
   * @param rows asks for what the work will, and is run again when that has come
   */
  public EarlyTrip(TransactionRunner runner, long version, Consumer<Wants> rows) {
    this.rows = rows;
    this.trip = new ReadTrip(runner, version, Map.of());
  }

  public void send() {
    rows.accept(trip.wants);
    if (trip.wants.needsFreshVersion()) {
      end(true);
    } else {
      trip.view.load(() -> end(false), () -> end(true));
    }
  }

  /**
   * Gives the work a transaction of its own.
   *
   * @param instead runs if this trip will not do, perhaps inside this call
   */
  public void submit(UnitOfWork expected, Runnable instead) {
    work = expected;
    this.instead = instead;
    if (hasEnded) {
      begin(expected);
    }
  }

  private void end(boolean isFailure) {
    hasEnded = true;
    hasFailed = isFailure;
    if (work != null) {
      begin(work);
    }
  }

  private void begin(UnitOfWork expected) {
    // A quota may have been set meanwhile.
    rows.accept(trip.wants);
    if (hasFailed || trip.wants.needsFreshVersion() || !trip.hasRoomFor(expected.minVersion())) {
      instead.run();
    } else {
      trip.addUngrouped(expected);
      trip.send();
    }
  }
}
