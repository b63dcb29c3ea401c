package io.signalbox.server.write;

import io.signalbox.server.txn.TailView;

/**
 * Saves a batch the read of its session. The session's own loop knows from its feed that the
 * session was live through a version, and that the batch, being new, had no receipt then. The hint
 * passes that knowledge to whichever loop executes the batch.
 *
 * <p>It stays true until the session is fenced, or another copy of the batch commits. Either leaves
 * a <i>revocation</i> in a feed that the executing loop tails. Only a batch's first attempt bears a
 * hint.
 */
public sealed interface LivenessHint {
  /** The session was live through this version. */
  record Through(long version) implements LivenessHint {}

  enum Absent implements LivenessHint {
    NONE,

    /** Borne by later copies, if the first may yet be waiting somewhere. They revoke its hint. */
    WITHDRAWN
  }

  /** Whether it is still true at the watermark. */
  default boolean holds(long session, TailView tail) {
    return this instanceof Through(long version) && !tail.mayBeRevokedAfter(version, session);
  }

  /** The hint for the next copy of the batch, given whether this copy is known to have ended. */
  default LivenessHint next(boolean isOver) {
    return this instanceof Absent ? this : isOver ? Absent.NONE : Absent.WITHDRAWN;
  }
}
