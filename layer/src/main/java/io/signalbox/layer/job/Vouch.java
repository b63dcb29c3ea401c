package io.signalbox.layer.job;

import io.signalbox.layer.data.Snapshot;
import java.util.function.LongPredicate;

/**
 * An origin's word to an owner, which saves that a read for each order: through this version the
 * session was live, at the order's epoch, with a small receipt of an earlier job.
 *
 * <p>Only the first copy of an order bears it, and only that copy's first attempt trusts it. It
 * stays true until the session is fenced, or another copy of the order commits. Either leaves a
 * {@linkplain io.signalbox.layer.data.Feeds#DOUBTS doubt}, and one read of those serves a fold.
 *
 * @param throughVersion negative if nothing is vouched for
 */
record Vouch(long throughVersion) {
  static final Vouch NONE = new Vouch(-1);

  /** Borne by later copies, if the first may be waiting somewhere yet. They must leave a doubt. */
  static final Vouch WITHDRAWN = new Vouch(-2);

  boolean isGiven() {
    return throughVersion >= 0;
  }

  /** For the next copy, after that answer to this one. */
  Vouch after(Answer.Kind answer) {
    return !isGiven() ? this : answer == Answer.Kind.ABANDONED ? WITHDRAWN : NONE;
  }

  /** Whether it is still true at the snapshot's version. It may miss, and then says yes. */
  boolean holds(long session, Snapshot snapshot) {
    if (!isGiven() || throughVersion >= snapshot.version()) {
      return isGiven();
    }
    LongPredicate doubted =
        snapshot.remember(
            this, () -> snapshot.get(snapshot.tables().feeds().doubtsAfter(throughVersion)));
    return !doubted.test(session);
  }
}
