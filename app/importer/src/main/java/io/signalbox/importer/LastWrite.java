package io.signalbox.importer;

import java.time.Duration;
import java.util.Optional;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * What is known of an ensemble's last acknowledged write, from looks at its members.
 *
 * <p>ZooKeeper acknowledges a write once any majority has logged it, so no one log is sure to have
 * them all, not even the leader's. But once <i>the others</i>, who are the members besides the
 * followed one, are too few for a quorum, every further write is in the followed log. The leader's
 * zxid at such a moment covers all the earlier ones.
 *
 * <p>That holds only for as long as the others are watched. After a time without a look, as when
 * this process was paused, they count as having had a quorum and a leader of their own.
 */
final class LastWrite {
  /** Time for a leader to apply what it has committed, and so to show it in its zxid. */
  private static final Duration SETTLING = Duration.ofMillis(100);

  /**
   * In a longer gap between answers the others may have replaced a leader that has yet to find out.
   */
  private static final Duration SHORTEST_ELECTION = Duration.ofSeconds(2);

  /** A member cannot be started, win an election and be stopped again in less. */
  private static final Duration LONGEST_UNWATCHED = Duration.ofSeconds(3);

  /** By then a leader that was replaced has found out: ZooKeeper's usual limit is 10 s. */
  private static final Duration LONGEST_DEPOSED = Duration.ofSeconds(15);

  private long zxid;
  private long lookedNanos;

  /** Since when the leader has answered without a gap, and without a new doubt. */
  private long steadyNanos;

  private long answeredNanos;
  private boolean hasLeader;
  private boolean othersHaveQuorum = true;
  private long quorumEndedNanos;
  private boolean missed;

  /** The doubt has lasted for an election or longer, so one more answer does not end it. */
  private boolean mayBeDeposed;

  private boolean known;

  LastWrite(long nowNanos) {
    lookedNanos = nowNanos;
  }

  /** The highest that a leader has shown. */
  synchronized long zxid() {
    return zxid;
  }

  /** Whether every acknowledged write is either at most {@link #zxid} or in the followed log. */
  synchronized boolean isKnown() {
    return known;
  }

  /** Whether the others may have served under a leader that was not seen. */
  synchronized boolean mayHaveBeenMissed() {
    return missed;
  }

  synchronized boolean hasLeader() {
    return hasLeader;
  }

  /** Whether those that may still run could make a quorum. */
  synchronized void onOthers(boolean haveQuorum, long askedNanos, long nowNanos) {
    requireWatchedUntil(nowNanos);
    lookedNanos = askedNanos - lookedNanos > 0 ? askedNanos : lookedNanos;
    if (!othersHaveQuorum && askedNanos - quorumEndedNanos < 0) {
      // A slow look, which a later one has overtaken.
      return;
    } else if (haveQuorum) {
      known = false;
      missed |= !hasLeader;
    } else if (othersHaveQuorum) {
      quorumEndedNanos = nowNanos;
    }
    othersHaveQuorum = haveQuorum;
  }

  synchronized void onLeader(long itsZxid, long askedNanos) {
    boolean isNew = ZxidUtils.getEpochFromZxid(itsZxid) > ZxidUtils.getEpochFromZxid(zxid);
    if (itsZxid < zxid) {
      return;
    } else if (isNew) {
      missed = false;
    } else if (isLonger(answeredNanos, askedNanos, SHORTEST_ELECTION)) {
      if (othersHaveQuorum || missed) {
        doubtFrom(askedNanos);
      }
    } else if (mayBeDeposed ? hasShownItsQuorum(itsZxid, askedNanos) : othersHaveQuorum) {
      missed = false;
    }
    mayBeDeposed &= missed;
    requireWatchedUntil(askedNanos);
    known |= !othersHaveQuorum && !missed && isLonger(quorumEndedNanos, askedNanos, SETTLING);
    answeredNanos = askedNanos;
    zxid = itsZxid;
    hasLeader = true;
  }

  /**
   * No leader has answered, and this is how the others were found straight afterwards. However idle
   * it seemed, it may have committed more since its last answer, so its end shows nothing.
   */
  synchronized void onLeaderLost(long askedNanos, boolean haveQuorum, long nowNanos) {
    hasLeader = false;
    onOthers(haveQuorum, askedNanos, nowNanos);
  }

  /** Why a log that ends at this zxid may lack an acknowledged write, unless it cannot. */
  synchronized Optional<String> doubtAbout(long loggedZxid) {
    if (loggedZxid < zxid) {
      return Optional.of(
          "ZooKeeper has committed the zxid 0x%x, but this server's log ends at 0x%x"
              .formatted(zxid, loggedZxid));
    } else if (known) {
      return Optional.empty();
    } else if (zxid == 0) {
      return Optional.of("no leader of the ensemble has been seen to answer 'srvr'");
    }
    return Optional.of(
        missed
            ? "the other members ran on without the leader or were not watched, and may have acknowledged writes"
            : "the leader stopped before the other members were seen to be too few for a quorum");
  }

  private void requireWatchedUntil(long nowNanos) {
    if (isLonger(lookedNanos, nowNanos, LONGEST_UNWATCHED)) {
      doubtFrom(nowNanos);
    }
  }

  private void doubtFrom(long nowNanos) {
    known = false;
    missed = true;
    mayBeDeposed = true;
    steadyNanos = nowNanos;
  }

  /** A leader that has just woken still says that it leads, and may finish an old commit. */
  private boolean hasShownItsQuorum(long itsZxid, long askedNanos) {
    return isLonger(steadyNanos, askedNanos, LONGEST_DEPOSED)
        || (itsZxid > zxid && isLonger(steadyNanos, answeredNanos, SHORTEST_ELECTION));
  }

  private static boolean isLonger(long fromNanos, long toNanos, Duration limit) {
    return toNanos - fromNanos > limit.toNanos();
  }
}
