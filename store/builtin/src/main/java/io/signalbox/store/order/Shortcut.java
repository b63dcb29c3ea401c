package io.signalbox.store.order;

import io.signalbox.runtime.Release;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.StoreTuning;
import java.time.Duration;
import java.util.List;

/**
 * Decides whether a bundle is ordered without waiting for its replicas' syncs, so that its commit
 * takes one sync in place of two. That is safe where the replicas all vote, since each acknowledges
 * the entry only together with its sections.
 *
 * <p>As a rule the entry is then {@linkplain EarlyEntries early}. In a store with little to do it
 * <i>carries</i> the sections instead, so that each node syncs only one file. Those bytes stay in
 * every node's heap until the next checkpoint. See
 * journal/decisions/store/one-sync-at-every-rate.md.
 */
final class Shortcut {
  private static final long TICKS_PER_SECOND = Duration.ofSeconds(1).dividedBy(OrderNode.TICK);

  /** A larger section may take much longer to reach one replica than another. */
  private static final int MAX_EARLY_BYTES = 1 << 20;

  /** Every server commits at least this often. */
  private static final int RELAPSE_TICKS = 8;

  private static final int PAUSE_GROWTH = 8;

  enum Kind {
    CARRY,
    ORDER_EARLY,
    NONE
  }

  private final int self;
  private final StoreTuning tuning;
  private final OrderLog log;
  private long carriedBytesPerSecond;
  private long hurriedBytesPerSecond;
  private long epoch;
  private boolean mayCarry;
  private boolean mayOrderEarly;
  private long bytesThisSecond;
  private long bytesLastSecond;
  private long ticks;
  private long pausedThroughTicks = -1;
  private long pauseTicks;

  Shortcut(int self, StoreTuning tuning, OrderLog log) {
    this.self = self;
    this.tuning = tuning;
    this.log = log;
  }

  /** Counts a section that has come. */
  Kind forSection(int bytes, boolean isPatient) {
    long mostCarried = isPatient ? carriedBytesPerSecond : hurriedBytesPerSecond;
    bytesThisSecond += bytes;
    if (epoch != log.layout().epoch()) {
      return Kind.NONE;
    } else if (mayCarry && Math.max(bytesThisSecond, bytesLastSecond) <= mostCarried) {
      return Kind.CARRY;
    }
    return mayOrderEarly && ticks > pausedThroughTicks && bytes <= MAX_EARLY_BYTES
        ? Kind.ORDER_EARLY
        : Kind.NONE;
  }

  /**
   * A voter lacked a section. As a rule it was only late, but a client that reaches only the leader
   * must not delay every entry. So the pause is short, and grows if the next follows at once.
   */
  void pause() {
    if (ticks > pausedThroughTicks) {
      boolean isRelapse = ticks <= pausedThroughTicks + RELAPSE_TICKS;
      pauseTicks = Math.clamp(isRelapse ? PAUSE_GROWTH * pauseTicks : 0, 1, TICKS_PER_SECOND);
    }
    pausedThroughTicks = ticks + pauseTicks;
  }

  /**
   * Only the layout and the format bear on safety, and those are the log's own. Half of the log's
   * room is kept for entries that carry nothing, however long a checkpoint takes.
   */
  void onView(GossipView view, long uncheckpointedBytes) {
    Layout layout = log.layout();
    epoch = layout.epoch();
    List<Integer> replicas = layout.votingReplicas();
    boolean haveRoom = view.reports().values().stream().noneMatch(it -> it.data().diskIsFull());
    carriedBytesPerSecond =
        tuning.carriedBytesPerSecond(view.data(self).usedBytes(), view.orderRoomBytes(tuning));
    hurriedBytesPerSecond =
        tuning.hurriedBytesPerSecond(view.data(self).usedBytes(), view.orderRoomBytes(tuning));
    mayCarry =
        replicas.equals(layout.voters())
            && view.hearsAll()
            && haveRoom
            && uncheckpointedBytes < view.orderRoomBytes(tuning) / 2;
    // An only voter's CommitFile knows of one log alone.
    mayOrderEarly =
        replicas.contains(self)
            && replicas.size() > 1
            && log.committedLayout().format() >= Release.FORMAT_0_6
            && haveRoom
            && replicas.stream().noneMatch(it -> view.isSilent(it) || view.hasStuckDisk(it));
  }

  void tick() {
    if (++ticks % TICKS_PER_SECOND == 0) {
      bytesLastSecond = bytesThisSecond;
      bytesThisSecond = 0;
    }
  }
}
