package io.signalbox.store.lane;

import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.BatchFormat;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Message.Report;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.Ticket;
import io.signalbox.store.protocol.View;
import io.signalbox.store.replica.Proposal;
import io.signalbox.store.replica.Sequencer;
import java.nio.ByteBuffer;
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
 * <p>An idle lane adds no delay. A busy one sends batches at its {@link Cadence}, whether or not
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
   * No node takes in more of a round than about this many batches, however many lanes there are.
   */
  private static final int MAX_SHARES = 4;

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
  private final Cadence cadence;
  private final int maxBatchBytes;
  private final int[] otherLeaders;
  private final Map<Integer, Replication> followers = new TreeMap<>();
  private long queuedBytes;
  private long unjudgedBytes;
  private long lastAppendNanos;
  private boolean partitionsLag;
  private Loop.Timer pause;
  private long pauseNanos;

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
    this.cadence = new Cadence(otherLeaders.length);
    this.maxBatchBytes = MAX_ROUND_BYTES / Math.min(MAX_SHARES, otherLeaders.length);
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
    long leastNanos = cadence.leastNanos(isIdle, queuedBytes >= maxBatchBytes);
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
        && bytes < maxBatchBytes
        && slots + queue.peek().bundle.slots() <= Rounds.MAX_BATCH_SLOTS) {
      bundles.add(dequeue());
      bytes += bundles.getLast().body().remaining();
      slots += bundles.getLast().slots();
    }
    return bundles;
  }

  private void append(List<Bundle> bundles) {
    List<Ticket> tickets = bundles.stream().map(Bundle::ticket).toList();
    ByteBuffer body = BatchFormat.join(bundles.stream().map(Bundle::body).toList());
    int bytes = body.remaining();
    long round = clock.roundAfter(log.lastRound());
    if (!consensus.append(round, body)) {
      tickets.forEach(ticket -> ticket.answerAll(Calls.ELSEWHERE));
      return;
    }
    lastAppendNanos = replica.loop().nowNanos();
    cadence.onAppended(tickets.stream().mapToInt(ticket -> ticket.ids().length).sum());
    if (round > clock.highestRound()) {
      clock.hear(round);
      for (int lane = 0; lane < otherLeaders.length; lane++) {
        if (lane != replica.lane()) {
          replica.post().send(otherLeaders[lane], new Message.Seal(lane, round));
        }
      }
    }
    if (!tickets.isEmpty()) {
      unjudgedBytes += bytes;
      long sentNanos = lastAppendNanos;
      Runnable judged =
          () -> replica.loop().execute(() -> turns.take(() -> onJudged(bytes, sentNanos)));
      sequencer.expect(new Proposal(replica.lane(), term, round, tickets, judged));
    }
  }

  private void onJudged(int bytes, long sentNanos) {
    unjudgedBytes -= bytes;
    cadence.onJudged(replica.loop().nowNanos() - sentNanos);
  }

  private Bundle dequeue() {
    Bundle bundle = queue.remove().bundle;
    queuedBytes -= bundle.body().remaining();
    return bundle;
  }
}
