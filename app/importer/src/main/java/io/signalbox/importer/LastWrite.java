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
 */
final class LastWrite {
  /** Time for a leader to apply what it has committed, and so to show it in its zxid. */
  private static final Duration SETTLING = Duration.ofMillis(100);

  /**
   * In a longer gap between answers the others may have replaced a leader that has yet to find out.
   */
  private static final Duration SHORTEST_ELECTION = Duration.ofSeconds(2);

  private long zxid;
  private long answeredNanos;
  private boolean hasLeader;
  private boolean othersHaveQuorum = true;
  private long quorumEndedNanos;
  private boolean missed;
  private boolean known;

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
    } else if (othersHaveQuorum) {
      missed = isLonger(answeredNanos, askedNanos, SHORTEST_ELECTION);
    }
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
            ? "the other members ran on without the leader, and may have acknowledged writes"
            : "the leader stopped before the other members were seen to be too few for a quorum");
  }

  private static boolean isLonger(long fromNanos, long toNanos, Duration limit) {
    return toNanos - fromNanos > limit.toNanos();
  }
}
