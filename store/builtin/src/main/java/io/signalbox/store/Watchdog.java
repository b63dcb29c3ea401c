package io.signalbox.store;

import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Stalled;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Stops a node that applies nothing while its peers commit, and knows no reason for that. A restart
 * is well tested, and whatever it is stuck in is not. It counts its owner's ticks, so a pause of
 * the process blames nobody.
 */
final class Watchdog {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final long PATIENCE_TICKS = PATIENCE.dividedBy(NodeContext.TICK);

  private final Loop loop;
  private final List<Loop> diskLoops = new ArrayList<>();
  private volatile boolean hasHeardMain;
  private long appliedRound;
  private long stalledTicks;
  private int unansweredLoops;

  Watchdog(Loop loop) {
    this.loop = loop;
  }

  /** Time in which this loop is held up does not count, since it may be waiting for the disk. */
  Loop excusing(Loop diskLoop) {
    diskLoops.add(diskLoop);
    return diskLoop;
  }

  /** The main loop calls this many times a second. A node whose main loop hangs seems cut off. */
  void onMainHeard() {
    hasHeardMain = true;
  }

  /** Throws {@link Stalled} once its patience is over. */
  void tick(GossipView view, int self) {
    Report own = view.report(self).orElseThrow();
    long before = appliedRound;
    appliedRound = own.data().appliedRound();
    boolean isMainSilent = !hasHeardMain;
    hasHeardMain = false;
    if (appliedRound != before || !(isMainSilent || shouldAdvance(own, view))) {
      stalledTicks = 0;
    } else if (unansweredLoops == 0) {
      unansweredLoops = diskLoops.size();
      diskLoops.forEach(it -> it.execute(() -> loop.execute(() -> unansweredLoops--)));
      if (++stalledTicks > PATIENCE_TICKS) {
        throw new Stalled(
            "this node has applied nothing for %d s, %s: %s"
                .formatted(
                    PATIENCE.toSeconds(),
                    isMainSilent
                        ? "and its main thread hangs"
                        : "though the leader has committed round "
                            + view.leadersLog().committed().round(),
                    own));
      }
    }
  }

  private static boolean shouldAdvance(Report own, GossipView view) {
    return own.obstacle().isEmpty()
        && own.order().isJoined()
        && List.of("", Report.Data.REPLAYING).contains(own.data().obstacle())
        && own.data().appliedRound() < view.requiredRound()
        && view.leader()
            .flatMap(view::report)
            .filter(leader -> leader.hears().contains(own.self().id()))
            .filter(leader -> leader.order().committed().round() > own.data().appliedRound())
            .isPresent();
  }
}
