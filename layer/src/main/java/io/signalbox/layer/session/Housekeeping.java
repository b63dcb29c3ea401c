package io.signalbox.layer.session;

import io.signalbox.layer.data.Watch;
import java.util.List;

/**
 * Decides when a session drops what its client no longer needs, and what that is.
 *
 * <p>Even if the client's latest frames were held up, it has been sending for a whole timeout since
 * the last round. So it has what was sent before that: without it, it would have hung up by now.
 */
final class Housekeeping {
  /** A zero trims nothing. */
  record Chores(List<Watch> unused, long trimThrough) {
    boolean isEmpty() {
      return unused.isEmpty() && trimThrough == 0;
    }
  }

  private final Connection connection;
  private final Lease lease;
  private final Watches watches;

  /** How long the client had attended at the last round, and how far its events had been sent. */
  private long roundNanos;

  private long deliveredAtRound;

  /** Whether the log grew in the period before that round, and whether it has since. */
  private boolean logHadGrown;

  private boolean logHasGrown;

  Housekeeping(Connection connection, Lease lease, Watches watches, boolean mayHaveLog) {
    this.connection = connection;
    this.lease = lease;
    this.watches = watches;
    this.logHasGrown = mayHaveLog;
    // Sessions that came together should not keep house together.
    this.roundNanos = Math.floorMod(lease.session(), lease.timeoutNanos() / 2);
  }

  void noteLogged() {
    logHasGrown = true;
  }

  /** A round costs a commit, so a call waits for one only if the session is never idle. */
  boolean isDue(boolean idle) {
    return connection.attendedNanos() - roundNanos >= lease.timeoutNanos() * (idle ? 3 : 4) / 2;
  }

  /** Go's list may wait long behind its requests, and until it ends no follow is known unused. */
  void postpone() {
    roundNanos = connection.attendedNanos();
  }

  /** Begins a round, given that every event through the zxid has been sent. */
  Chores begin(long deliveredThrough) {
    long trimThrough = logHadGrown ? deliveredAtRound : 0;
    lease.noteReceived(deliveredAtRound);
    deliveredAtRound = deliveredThrough;
    roundNanos = connection.attendedNanos();
    logHadGrown = logHasGrown;
    logHasGrown = watches.ignoresAny();
    List<Watch> unused = watches.dropUnused();
    logHasGrown |= !unused.isEmpty();
    return new Chores(unused, trimThrough);
  }
}
