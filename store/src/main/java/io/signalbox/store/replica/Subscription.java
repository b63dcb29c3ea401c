package io.signalbox.store.replica;

import io.signalbox.store.protocol.Batch;
import io.signalbox.store.protocol.Context;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.View;
import java.util.ArrayDeque;
import java.util.List;

/**
 * One lane's committed batches as they reach a node: in order, without gaps, from whichever replica
 * serves best. Any replica will do, since committed batches are the same on all.
 */
final class Subscription {
  /** An idle lane sends a batch every other tick, so a source this quiet is worth replacing. */
  private static final int MAX_SILENT_TICKS = 4;

  /** Most silences are the whole lane's, so after a while the best source gets another try. */
  private static final int MAX_DETOUR_TICKS = 100;

  /** The source hears of progress at least this often, which is well within its window. */
  private static final int RENEWAL_BYTES = 512 << 10;

  /** Batches that wait for their rounds to be complete. */
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();

  private final ArrayDeque<Batch> unapplied = new ArrayDeque<>();
  private final int lane;
  private final Context context;
  private final List<Integer> replicas;
  private long receivedRound;
  private long appliedRound;
  private long id;
  private int source = -1;
  private int preferred = -1;
  private int silentTicks;
  private int detours;
  private int ticksOnSource;
  private long bytesSinceRenewal;

  /** The latest batch came after one that was lost, as with a link that broke. */
  private boolean hasGap;

  Subscription(int lane, Context context, long afterRound) {
    this.lane = lane;
    this.context = context;
    this.replicas = context.layout().laneReplicas(lane);
    this.receivedRound = afterRound;
    this.appliedRound = afterRound;
  }

  /** The lane has no batch through this round that has not been received. */
  long receivedRound() {
    return receivedRound;
  }

  void receive(Message.Feed feed) {
    hasGap = feed.previousRound() > receivedRound;
    if (!hasGap && feed.batch().round() > receivedRound) {
      batches.add(feed.batch());
      receivedRound = feed.batch().round();
      silentTicks = 0;
    }
  }

  /** Takes the next batch, whose round is complete. */
  Batch take() {
    unapplied.add(batches.peek());
    return batches.remove();
  }

  /** The next batch, or null. */
  Batch peek() {
    return batches.peek();
  }

  void onApplied(long round) {
    appliedRound = round;
    while (!unapplied.isEmpty() && unapplied.peek().round() <= round) {
      bytesSinceRenewal += unapplied.remove().weight();
    }
    if (bytesSinceRenewal >= RENEWAL_BYTES) {
      renew();
    }
  }

  void onView(View view, boolean isTick) {
    boolean silent = isTick && appliedRound == receivedRound && ++silentTicks > MAX_SILENT_TICKS;
    int best = bestSource(view);
    boolean detourEnds =
        isTick
            && source != best
            && (++ticksOnSource > MAX_DETOUR_TICKS || !view.reports().containsKey(source));
    if (silent) {
      // Asking afresh mends a lost message. Asking another mends whatever the view cannot see.
      subscribe(replicas.get((replicas.indexOf(best) + detours++) % replicas.size()));
    } else if (best != preferred || detourEnds) {
      detours = best != preferred ? 0 : detours;
      subscribe(best);
    } else if (isTick && hasGap) {
      subscribe(source);
    } else if (isTick) {
      renew();
    }
    preferred = best;
  }

  /**
   * A replica on this node costs no traffic. Otherwise the followers share the work: the leader is
   * a little sooner, but it already sends each batch twice, and its network limits the lane's rate.
   * Only a node that leads another lane goes to the leader, since its commits wait for this one.
   */
  private int bestSource(View view) {
    int self = context.self();
    // A node that is catching up would otherwise be sent everything twice.
    boolean catchesUp =
        !view.isKeepingUp(self)
            && view.replica(self, lane)
                .filter(own -> own.isCopying() || own.lastRound() > receivedRound)
                .isPresent();
    if (catchesUp || canFeed(view, self)) {
      return self;
    }
    int leader = view.leader(lane).orElse(replicas.getFirst());
    List<Integer> followers =
        replicas.stream().filter(node -> node != leader && canFeed(view, node)).toList();
    boolean leads = view.reports().get(self).lanes().stream().anyMatch(Message.LaneReport::leading);
    return followers.isEmpty() || leads || replicas.contains(self)
        ? leader
        : followers.get(self % followers.size());
  }

  /** A lane commits without its slowest follower, whose log may therefore be far behind. */
  private boolean canFeed(View view, int node) {
    return view.isSound(node, lane)
        && view.replica(node, lane).orElseThrow().lastRound() >= view.requiredRound();
  }

  private void subscribe(int node) {
    source = node;
    hasGap = false;
    ticksOnSource = 0;
    id = context.random().nextLong();
    silentTicks = 0;
    renew();
  }

  private void renew() {
    bytesSinceRenewal = 0;
    context.post().send(source, new Message.Follow(lane, id, receivedRound, appliedRound));
  }
}
