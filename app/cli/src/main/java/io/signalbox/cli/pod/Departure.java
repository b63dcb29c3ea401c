package io.signalbox.cli.pod;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.inspect.StoreSummary;
import io.signalbox.runtime.Address;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Rounds;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Holds a store node's pod, which goes on serving, until the store can do without it. A disruption
 * budget governs only evictions, and this also sees rolling updates, scaling and deletions. In
 * doubt, the node is needed. See journal/decisions/operations/a-chart-without-a-controller.md.
 */
final class Departure {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** To hold a node of a store that has been out at so many looks would only delay its repair. */
  private static final int MAX_OUT_LOOKS = 30;

  /** An uninstall takes the servers too. None has used the store at so many looks. */
  private static final int MAX_UNUSED_LOOKS = 15;

  /** Time for an API server to start, and for a pod that has a token to go first. */
  private static final int MIN_SPARE_LOOKS_WITHOUT_RIGHTS = 30;

  /** A turn by the store's clock. The node may go only early in it, so that the next sees that. */
  private static final int TURN_PERIODS = 16;

  private static final int EARLY_PERIODS = 4;

  /** What the hook asks of the store. Each call blocks, and may throw. */
  interface Store {
    StoreStatus status();

    /** Returns once the node is no member. */
    void remove(int node);

    /** The versionstamp of the last sign of life of any server. Empty if it cannot be read. */
    OptionalLong lastTick();

    /** Whether this pod's node passes the kubelet's probe. */
    boolean isOwnNodeLive();
  }

  private final Store store;
  private final Address self;
  private final StorePod own;
  private int outLooks;
  private int unusedLooks;
  private int spareLooks;
  private OptionalLong lastTick = OptionalLong.empty();

  Departure(Store store, Address self, StorePod own) {
    this.store = store;
    this.self = self;
    this.own = own;
  }

  /** The kubelet stops the container once this returns. */
  void await() {
    String printed = "";
    while (look().orElse(null) instanceof String why) {
      if (!why.equals(printed)) {
        System.out.println("This pod is to stop, but serves on for now: " + why);
        printed = why;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    System.out.println("This pod stops now");
  }

  /** Why the pod may not stop yet. */
  Optional<String> look() {
    try {
      return obstacle();
    } catch (RuntimeException failure) {
      spareLooks = 0;
      return Optional.of(
          failure instanceof CommandFailure ? "" + failure.getMessage() : "" + failure);
    }
  }

  private Optional<String> obstacle() {
    StorePod.Fate fate = own.fate();
    if (fate == StorePod.Fate.SHUT_DOWN || fate == StorePod.Fate.CONTAINER_ONLY) {
      return Optional.empty();
    }
    StoreStatus status = store.status();
    boolean mayBeUninstalled = own.isLockedOut() || own.isOrphaned();
    unusedLooks = mayBeUninstalled && isUnused(status) ? unusedLooks + 1 : 0;
    outLooks = isOut(fate, status) ? outLooks + 1 : 0;
    Optional<String> objection = status.objectionToStopping(self);
    spareLooks = own.isLockedOut() && objection.isEmpty() ? spareLooks + 1 : 0;
    if (unusedLooks > MAX_UNUSED_LOOKS || outLooks > MAX_OUT_LOOKS) {
      return Optional.empty();
    } else if (status.view().isEmpty()) {
      return Optional.of("no member of the store answers");
    }
    if (!(status.nodeAt(self).orElse(null) instanceof Integer node)) {
      return objection;
    } else if (fate == StorePod.Fate.SURPLUS) {
      own.giveUpTurn();
      store.remove(node);
      return Optional.empty();
    } else if (objection.isPresent()) {
      own.giveUpTurn();
      return objection;
    } else if (own.isLockedOut()) {
      return Optional.of("Kubernetes refuses its token, so it waits for a turn by the clock")
          .filter(_ -> spareLooks < MIN_SPARE_LOOKS_WITHOUT_RIGHTS || !isTurnOf(node, status));
    }
    // The pod whose turn it was may have stopped since the store was asked.
    return own.takeTurn()
        .map("it is the turn of "::concat)
        .or(() -> store.status().objectionToStopping(self));
  }

  private boolean isOut(StorePod.Fate fate, StoreStatus status) {
    if (status.health() != StoreStatus.Health.UNAVAILABLE) {
      return false;
    } else if (own.isLockedOut()) {
      // An uninstall also takes the names by which the other nodes could be asked.
      return true;
    } else if (fate == StorePod.Fate.SURPLUS) {
      // No pod takes its place, so to stop it repairs nothing, and takes its data away.
      return false;
    }
    // Nodes that cannot be asked may well serve: this process may be starved, or cut off.
    return status.answerCount() == 0
        ? !store.isOwnNodeLive()
        : StoreSummary.of(status).health() != StoreSummary.Health.UNKNOWN;
  }

  private boolean isUnused(StoreStatus status) {
    if (status.health() == StoreStatus.Health.UNAVAILABLE) {
      // The other pods may have finished counting first.
      return unusedLooks > 0;
    }
    OptionalLong before = lastTick;
    lastTick = store.lastTick();
    return lastTick.isPresent() && lastTick.equals(before);
  }

  /** Every member reads the same time from the order log, and they have it in rotation. */
  private static boolean isTurnOf(int node, StoreStatus status) {
    GossipView view = status.view().orElseThrow();
    List<Integer> members = view.layout().ids();
    long period =
        Rounds.period(
            view.reports().values().stream()
                .mapToLong(it -> it.order().lastRound())
                .max()
                .orElse(0));
    return period / TURN_PERIODS % members.size() == members.indexOf(node)
        && period % TURN_PERIODS < EARLY_PERIODS;
  }
}
