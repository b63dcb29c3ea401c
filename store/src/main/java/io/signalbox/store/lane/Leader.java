package io.signalbox.store.lane;

import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Message.Report;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.Ticket;
import io.signalbox.store.protocol.View;
import io.signalbox.store.protocol.Writer;
import io.signalbox.store.replica.Proposal;
import io.signalbox.store.replica.Sequencer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a replica does during one term as its lane's leader: it turns waiting transactions into
 * batches, and seals the rounds that other lanes have used.
 *
 * <p>An idle lane adds no delay. A busy one sends a batch about once a millisecond, whether or not
 * the last has committed, so batches grow with the load.
 */
final class Leader {
  /** Even an idle lane appends this often: rounds are the store's clock and its sign of life. */
  private static final Duration MAX_IDLE = Duration.ofMillis(100);

  /**
   * A batch takes no more bundles past its lane's share of this. A round passes whole from one
   * stage to the next (wire, disk, feed, resolver), so the stages overlap only if rounds are small.
   */
  private static final int MAX_ROUND_BYTES = 4 << 20;

  /**
   * A round costs every node some twenty wake-ups and a sync, however little it holds. So a batch
   * leaves no sooner after the last than this for each transaction in that but the first: a lone
   * client never waits, and a crowd shares a round.
   */
  private static final Duration GATHER_PER_TRANSACTION = Duration.ofNanos(200_000);

  private static final Duration MAX_GATHER = Duration.ofMillis(1);

  /**
   * While a batch is under way, the next waits this long for each lane of the store, since every
   * lane must seal the round that it begins. A seal does not wait.
   */
  private static final Duration OVERLAP_PER_LANE = Duration.ofMillis(1);

  /** Enough to fill a slow network's round trip. All of them end as unknown if the leader fails. */
  private static final int MAX_BATCHES_UNDER_WAY = 8;

  /** With this much appended but not yet judged, the lane waits for the rest of the store. */
  private static final int MAX_UNJUDGED_BYTES = 8 << 20;

  /** Transactions are refused once this much is waiting: a tenth of a second at full speed. */
  private static final int MAX_QUEUED_BYTES = 16 << 20;

  /** Longer than a failover, and short enough that the client is still listening for a refusal. */
  private static final Duration MAX_QUEUE_TIME = Duration.ofMillis(1500);

  /** Transactions wait while most replicas of some partition are this many periods behind. */
  private static final int MAX_LAG_PERIODS = 2;

  final int term;
  final Freshness freshness;
  final Handover handover;
  private final Replica replica;
  private final LaneLog log;
  private final Consensus consensus;
  private final RoundClock clock;
  private final Sequencer sequencer;
  private final RaftTime.Turns turns;
  private final ArrayDeque<Queued> queue = new ArrayDeque<>();
  private final int[] otherLeaders;
  private final Map<Integer, Replication> followers = new TreeMap<>();
  private long queuedBytes;
  private long unjudgedBytes;
  private long lastAppendNanos;
  private boolean partitionsLag;
  private Loop.Timer pause;
  private long pauseNanos;
  private long gatherNanos;

  private record Queued(Bundle bundle, long sinceNanos) {}

  Leader(
      Replica replica,
      Consensus consensus,
      RoundClock clock,
      Sequencer sequencer,
      RaftTime.Turns turns) {
    this.term = consensus.term();
    this.replica = replica;
    this.log = replica.log();
    this.consensus = consensus;
    this.clock = clock;
    this.sequencer = sequencer;
    this.turns = turns;
    this.freshness = new Freshness(replica, term, sequencer);
    replica.peers().forEach(peer -> followers.put(peer, new Replication(replica, term, peer)));
    this.handover = new Handover(replica, consensus, followers);
    this.otherLeaders = new int[replica.layout().lanes()];
    this.lastAppendNanos = replica.loop().nowNanos();
  }

  /** Tells whether it is time to {@link #advance}. */
  boolean offer(Bundle bundle) {
    if (queuedBytes > MAX_QUEUED_BYTES) {
      bundle.ticket().answerAll(Calls.BUSY);
      return false;
    }
    queuedBytes += bundle.body().remaining();
    queue.add(new Queued(bundle, replica.loop().nowNanos()));
    return pause == null;
  }

  /** Takes a message of this term. */
  void receive(int node, Message.Raft message) {
    followers.get(node).receive(message);
  }

  void onView(View view) {
    for (int lane = 0; lane < otherLeaders.length; lane++) {
      otherLeaders[lane] = view.leader(lane).orElse(view.layout().laneReplicas(lane).getFirst());
    }
    long applied = view.reachedByMajority(Report::appliedRound);
    partitionsLag = Rounds.period(log.lastRound()) - Rounds.period(applied) >= MAX_LAG_PERIODS;
    handover.onView(view);
  }

  void tick() {
    long oldestNanos = replica.loop().nowNanos() - MAX_QUEUE_TIME.toNanos();
    while (!queue.isEmpty() && queue.peek().sinceNanos - oldestNanos < 0) {
      dequeue().ticket().answerAll(Calls.BUSY);
    }
    freshness.tick();
    handover.tick();
    followers.values().forEach(Replication::tick);
  }

  /** Does whatever has become possible. */
  void advance() {
    freshness.advance();
    if (!handover.holdsAppends() && log.lastIndex() - log.commitIndex() < MAX_BATCHES_UNDER_WAY) {
      appendIfDue();
    }
    followers.values().forEach(Replication::advance);
  }

  void stepDown() {
    while (!queue.isEmpty()) {
      dequeue().ticket().answerAll(Calls.ELSEWHERE);
    }
    freshness.stepDown();
    // If this node is cut off it will not learn how they ended, and their clients must move on.
    sequencer.abandon(replica.lane(), log.round(log.commitIndex()));
  }

  private void appendIfDue() {
    boolean hasWork = !queue.isEmpty() && unjudgedBytes < MAX_UNJUDGED_BYTES && !partitionsLag;
    boolean isIdle = log.commitIndex() == log.lastIndex();
    long leastNanos = isIdle ? gatherNanos : OVERLAP_PER_LANE.toNanos() * otherLeaders.length;
    // A clock that has jumped back must hold up nothing.
    long passedNanos = Math.abs(replica.loop().nowNanos() - lastAppendNanos);
    if (clock.highestRound() > log.lastRound()
        || (hasWork ? passedNanos >= leastNanos : isIdle && passedNanos >= MAX_IDLE.toNanos())) {
      endPause();
      append(hasWork ? takeBundles() : List.of());
    } else if (hasWork && (pause == null || pauseNanos != leastNanos)) {
      endPause();
      pauseNanos = leastNanos;
      pause =
          replica
              .loop()
              .schedule(
                  Duration.ofNanos(leastNanos - passedNanos), () -> turns.take(this::endPause));
    }
  }

  private void endPause() {
    if (pause != null) {
      pause.cancel();
      pause = null;
    }
  }

  private List<Bundle> takeBundles() {
    List<Bundle> bundles = new ArrayList<>();
    int bytes = 0;
    int slots = 0;
    while (!queue.isEmpty()
        && bytes < MAX_ROUND_BYTES / replica.layout().lanes()
        && slots + queue.peek().bundle.slots() <= Rounds.MAX_BATCH_SLOTS) {
      bundles.add(dequeue());
      bytes += bundles.getLast().body().remaining();
      slots += bundles.getLast().slots();
    }
    return bundles;
  }

  private void append(List<Bundle> bundles) {
    int bytes = 0;
    int transactions = 0;
    List<Ticket> tickets = new ArrayList<>(bundles.size());
    for (Bundle bundle : bundles) {
      bytes += bundle.body().remaining();
      transactions += bundle.ticket().ids().length;
      tickets.add(bundle.ticket());
    }
    Writer body = new Writer(bytes);
    bundles.forEach(bundle -> body.put(bundle.body()));
    long round = clock.roundAfter(log.lastRound());
    if (!consensus.append(round, body.finish())) {
      tickets.forEach(ticket -> ticket.answerAll(Calls.ELSEWHERE));
      return;
    }
    lastAppendNanos = replica.loop().nowNanos();
    gatherNanos =
        Math.min(MAX_GATHER.toNanos(), GATHER_PER_TRANSACTION.toNanos() * (transactions - 1));
    if (round > clock.highestRound()) {
      clock.hear(round);
      for (int lane = 0; lane < otherLeaders.length; lane++) {
        if (lane != replica.lane()) {
          replica.post().send(otherLeaders[lane], new Message.Seal(lane, round));
        }
      }
    }
    if (!tickets.isEmpty()) {
      unjudgedBytes += body.size();
      Runnable judged =
          () -> replica.loop().execute(() -> turns.take(() -> unjudgedBytes -= body.size()));
      sequencer.expect(new Proposal(replica.lane(), term, round, tickets, judged));
    }
  }

  private Bundle dequeue() {
    Bundle bundle = queue.remove().bundle;
    queuedBytes -= bundle.body().remaining();
    return bundle;
  }
}
