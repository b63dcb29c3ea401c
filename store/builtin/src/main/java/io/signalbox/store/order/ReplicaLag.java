package io.signalbox.store.order;

import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Placement;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.Report;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.StoreTuning;
import java.util.Comparator;
import java.util.List;

/**
 * Holds a leader's bundles back while the replicas cannot apply them as fast as they are ordered. A
 * replica that is away or still catching up is not waited for: it logs new sections all the same.
 *
 * <p>One current replica can answer all of a partition's reads, so bundles stop only while it has
 * none. The rest of its majority may fall far behind. From then on the leader orders as many bytes
 * as the last of them applies (journal/decisions/store/one-slow-survivor.md).
 */
final class ReplicaLag {
  /** A replica that is so many periods behind is no longer current. */
  private static final int CURRENT_PERIODS = 2;

  /** Half a minute outlasts a peer's restart, and bounds the wait if the current replica fails. */
  private static final int FAR_PERIODS = 24;

  /** What it has not applied is in no checkpoint, and may take this part of the order log. */
  private static final int ORDER_LOG_DIVISOR = 4;

  private static final long NO_LIMIT = Long.MAX_VALUE;

  private final OrderLog log;
  private final StoreTuning tuning;
  private boolean lacksCurrentReplica;

  /** What the slowest replica that is far behind has applied. */
  private long slowestRound;

  /** How much of the order log that replica may have left to apply. */
  private long allowedBytes = NO_LIMIT;

  ReplicaLag(OrderLog log, StoreTuning tuning) {
    this.log = log;
    this.tuning = tuning;
  }

  boolean holdsBundles() {
    return lacksCurrentReplica
        || (allowedBytes != NO_LIMIT && bytesAfter(slowestRound) > allowedBytes);
  }

  void onView(GossipView view) {
    lacksCurrentReplica = false;
    slowestRound = Long.MAX_VALUE;
    if (!view.reports().values().stream().allMatch(it -> isCurrent(it.data()))) {
      view.layout().placements().stream()
          .map(Placement::replicas)
          .distinct()
          .forEach(replicas -> note(replicas, view));
    }
    if (slowestRound == Long.MAX_VALUE) {
      allowedBytes = NO_LIMIT;
    } else if (allowedBytes == NO_LIMIT) {
      allowedBytes = bytesAfter(slowestRound);
    }
  }

  private void note(List<Integer> replicas, GossipView view) {
    List<Report.Data> foremost =
        replicas.stream()
            .map(view::data)
            .filter(it -> it.obstacle().isEmpty())
            .sorted(Comparator.comparingLong(Report.Data::appliedRound).reversed())
            .limit(Layout.majority(replicas))
            .toList();
    if (!foremost.isEmpty()) {
      lacksCurrentReplica |= !isCurrent(foremost.getFirst());
      if (isFarBehind(foremost.getLast())) {
        slowestRound = Math.min(slowestRound, foremost.getLast().appliedRound());
      }
    }
  }

  private boolean isCurrent(Report.Data replica) {
    return periodsBehind(replica) < CURRENT_PERIODS;
  }

  /** One whose log grew much longer would give up its partitions, and copy them instead. */
  private boolean isFarBehind(Report.Data replica) {
    return !isCurrent(replica)
        && (periodsBehind(replica) >= FAR_PERIODS
            || replica.logBytes() > tuning.keptLogBytes()
            || bytesAfter(replica.appliedRound()) > tuning.maxOrderBytes() / ORDER_LOG_DIVISOR);
  }

  private long periodsBehind(Report.Data replica) {
    return Rounds.period(log.commitRound()) - Rounds.period(replica.appliedRound());
  }

  private long bytesAfter(long round) {
    return log.entries().weight(round, Long.MAX_VALUE);
  }
}
