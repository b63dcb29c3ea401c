package io.signalbox.cli.pod;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.inspect.StoreSummary;
import io.signalbox.cli.store.Resizing;
import io.signalbox.cli.store.StoreQuestion;
import io.signalbox.runtime.Address;
import io.signalbox.store.StoreOperator;
import io.signalbox.store.StoreStatus;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Holds a store node's pod, which goes on serving, until the store can do without it. A disruption
 * budget governs only evictions, and this also sees rolling updates, scaling and deletions. See
 * journal/decisions/operations/a-chart-without-a-controller.md.
 */
final class Departure {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** To hold a node of a store that has been out at so many looks would only delay its repair. */
  private static final int MAX_OUT_LOOKS = 30;

  private final Configuration configuration;
  private final Address self;
  private final StorePod own;
  private int outLooks;

  Departure(Configuration configuration, Address self, StorePod own) {
    this.configuration = configuration;
    this.self = self;
    this.own = own;
  }

  /** The kubelet stops the container once this returns, and also if it throws. */
  void await() {
    String printed = "";
    while (obstacleOrFailure().orElse(null) instanceof String why) {
      if (!why.equals(printed)) {
        System.out.println("This pod is to stop, but serves on for now: " + why);
        printed = why;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    System.out.println("This pod stops now");
  }

  private Optional<String> obstacleOrFailure() {
    try {
      return obstacle();
    } catch (RuntimeException failure) {
      return Optional.of(
          failure instanceof CommandFailure ? "" + failure.getMessage() : "" + failure);
    }
  }

  private Optional<String> obstacle() {
    StorePod.Fate fate = own.fate();
    if (fate == StorePod.Fate.SHUT_DOWN || fate == StorePod.Fate.CONTAINER_ONLY) {
      return Optional.empty();
    }
    StoreStatus status = ask();
    if (hasLongBeenOut(status)) {
      return Optional.empty();
    } else if (status.view().isEmpty()) {
      // On a starved machine this process may only have been too slow to hear them.
      return Optional.of("no member of the store answers");
    }
    if (!(status.nodeAt(self).orElse(null) instanceof Integer node)) {
      return Optional.empty();
    } else if (fate == StorePod.Fate.SURPLUS) {
      own.giveUpTurn();
      new Resizing(configuration).remove(node);
      return Optional.empty();
    }
    Optional<String> objection = status.objectionToStopping(self);
    if (objection.isPresent()) {
      own.giveUpTurn();
      return objection;
    }
    // The pod whose turn it was may have stopped since the store was asked.
    return own.takeTurn()
        .map("it is the turn of "::concat)
        .or(() -> ask().objectionToStopping(self));
  }

  private boolean hasLongBeenOut(StoreStatus status) {
    // Nodes that cannot be asked may well serve, unless an uninstall is why they cannot.
    boolean mayServe =
        status.health() != StoreStatus.Health.UNAVAILABLE
            || (status.view().isPresent()
                && !own.isLockedOut()
                && StoreSummary.of(status).health() == StoreSummary.Health.UNKNOWN);
    outLooks = mayServe ? 0 : outLooks + 1;
    return outLooks > MAX_OUT_LOOKS;
  }

  private StoreStatus ask() {
    return StoreQuestion.ask(StoreOperator::status, configuration);
  }
}
