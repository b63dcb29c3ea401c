package io.signalbox.store;

import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Stalled;
import io.signalbox.store.order.OrderNode;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stops a node that applies nothing while its peers commit, and knows no reason for that. A restart
 * is well tested, and whatever it is stuck in is not. It counts its owner's ticks, so a pause of
 * the process blames nobody. It also tells which {@link DiskLoop} hangs.
 */
final class Watchdog {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final long PATIENCE_TICKS = PATIENCE.dividedBy(NodeContext.TICK);
  private static final long MAX_MAINS_CALLS = PATIENCE.dividedBy(OrderNode.TICK);

  private final Loop loop;
  private final List<Loop> diskLoops = new ArrayList<>();
  private final Map<Chore, DiskLoop> chores = new EnumMap<>(Chore.class);

  /** How often the main loop has called since the last tick. */
  private final AtomicLong mainsCalls = new AtomicLong();

  private long appliedRound;
  private long stalledTicks;
  private int unansweredLoops;

  /** Work on the disk that no commit waits for. */
  enum Chore {
    CHECKPOINTS("disk hangs at a checkpoint"),
    SMALL_FILES("disk hangs at a new or small file"),
    READS("disk hangs at an old file of a log");

    private final String obstacle;

    Chore(String obstacle) {
      this.obstacle = obstacle;
    }
  }

  Watchdog(Loop loop) {
    this.loop = loop;
  }

  /** Time in which this loop is held up does not count, since it may be waiting for the disk. */
  Loop excusing(Loop diskLoop) {
    diskLoops.add(diskLoop);
    return diskLoop;
  }

  /** The same for the loop of a chore, which is to be used in place of the given one. */
  Loop watching(Chore chore, Loop diskLoop) {
    DiskLoop watched = new DiskLoop(excusing(diskLoop));
    chores.put(chore, watched);
    return watched;
  }

  private boolean hangs(Chore chore) {
    return chores.get(chore) instanceof DiskLoop it && it.hangs();
  }

  /** In the operator's words. */
  Optional<String> hungChore() {
    return chores.keySet().stream().filter(this::hangs).findFirst().map(it -> it.obstacle);
  }

  /**
   * The main loop calls this once in each of its ticks, and seldom besides. A node whose main loop
   * hangs seems cut off. One whose control loop hangs trims no log, so that throws {@link Stalled}.
   */
  void onMainHeard() {
    if (mainsCalls.incrementAndGet() > MAX_MAINS_CALLS) {
      throw new Stalled(
          "this node's control thread has hung for %d s".formatted(PATIENCE.toSeconds()));
    }
  }

  /** In place of a {@link #tick}, for a node that is no member any more. */
  void rest() {
    mainsCalls.set(0);
  }

  /** Throws {@link Stalled} once its patience is over. */
  void tick(GossipView view, int self) {
    Report own = view.report(self).orElseThrow();
    long before = appliedRound;
    appliedRound = own.data().appliedRound();
    boolean isMainSilent = mainsCalls.getAndSet(0) == 0;
    chores.values().forEach(DiskLoop::tick);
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
