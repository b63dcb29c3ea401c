package io.signalbox.data.standby;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.StandbyTable;
import io.signalbox.server.schema.cluster.StandbyTable.State;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Checks the operator's word that a primary is down, by listening for its {@link Pulse} in the
 * standby's store. A silence counts only while it is watched: whatever pauses its observer may have
 * paused the standby's process too
 * (journal/bugs/recovery/bug-forced-promotion-beside-a-live-primary.md).
 */
public final class PrimaryDownCheck {
  /** A link on which an answer takes longer carries no change, since no version lasts so long. */
  public static final Duration OF_A_LOST_PRIMARY = Duration.ofSeconds(5);

  private static final Duration PERIOD = Duration.ofMillis(250);

  /** A longer time between two looks voids it. One that is merely long adds little to it. */
  private static final Duration MAX_GAP = Duration.ofSeconds(3);

  private static final int MAX_PAUSES = 10;

  /** A standby's time also moves on beside a store that only answers, but 0.4 has no other sign. */
  private record News(long pulse, long millis) {
    static News in(ReadView view) {
      long pulse = StandbyTable.pulse(view);
      Optional<State> state =
          StandbyTable.state(view)
              .filter(it -> pulse == 0 || it.verdict().trust() == StandbyTable.Trust.UNCHECKED);
      return new News(pulse, state.map(State::millis).orElse(0L));
    }
  }

  private final BlockingStore store;
  private final InstantSource clock;
  private final Duration span;
  private final BooleanSupplier hasAnswered;
  private final News first;
  private long watchedMillis;
  private long lookedMillis;

  /**
   * Begins to listen.
   *
   * @param hasAnswered whether this process has had a sign of life itself
   */
  public PrimaryDownCheck(
      BlockingStore store, InstantSource clock, Duration span, BooleanSupplier hasAnswered) {
    this.store = store;
    this.clock = clock;
    this.span = span;
    this.hasAnswered = hasAnswered;
    this.first = store.look(News::in);
    this.lookedMillis = clock.millis();
  }

  /** Waits until it has lasted for its whole span, up to now. It is false once it was broken. */
  public boolean holds() {
    for (int pauses = 0; pauses < MAX_PAUSES; store.sleep(PERIOD)) {
      if (!store.look(News::in).equals(first) || hasAnswered.getAsBoolean()) {
        return false;
      }
      long nowMillis = clock.millis();
      if (nowMillis < lookedMillis || nowMillis - lookedMillis > MAX_GAP.toMillis()) {
        watchedMillis = 0;
        pauses++;
      } else {
        watchedMillis += Math.min(nowMillis - lookedMillis, 2 * PERIOD.toMillis());
      }
      lookedMillis = nowMillis;
      if (watchedMillis >= span.toMillis()) {
        return true;
      }
    }
    throw new TransferFailure(
        "this machine or the standby's store stalls too often to tell whether changes still arrive");
  }
}
