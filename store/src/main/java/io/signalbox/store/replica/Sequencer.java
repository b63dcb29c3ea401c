package io.signalbox.store.replica;

import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.Batch;
import io.signalbox.store.protocol.BatchFormat;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Context;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.Ticket;
import io.signalbox.store.protocol.View;
import io.signalbox.store.protocol.Writer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Merges the lanes into the store's one order, has each batch judged, and passes it to the shards.
 * A round is <i>complete</i> once every lane has committed it or a later one, and nothing is
 * judged, answered or applied before that. The order is by round, then lane, then position.
 *
 * <p>It belongs to the node's control loop. Its methods may be called from any, unless they say so.
 */
public final class Sequencer {
  /** Calls for a fresh version must not pile up for as long as some lane is down. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /** The resolver takes about a tenth of a millisecond for this much. */
  private static final int MAX_EAGER_ROUND_BYTES = 64 << 10;

  private final Context context;
  private final Loop loop;
  private final List<Shard> shards;
  private final long[] shardRounds;

  /** For each lane, oldest first. */
  private final List<ArrayDeque<Proposal>> proposals = new ArrayList<>();

  private final List<Waiter> waiters = new ArrayList<>();

  /** For each lane, or empty while the node's data is being loaded. */
  private final List<Subscription> subscriptions = new ArrayList<>();

  private Resolver resolver;
  private long completeRound;
  private long appliedRound;
  private long judgedWeight;

  /** Calls for a fresh version. */
  private record Waiter(long round, List<Ticket> tickets, long sinceNanos) {}

  /** The resolver's state at the end of a round. */
  record Snapshot(long round, long[] resolverState) {}

  public Sequencer(Context context, List<Shard> shards) {
    this.context = context;
    this.loop = context.loop();
    this.shards = shards;
    this.shardRounds = new long[shards.size()];
    for (int lane = 0; lane < context.layout().lanes(); lane++) {
      proposals.add(new ArrayDeque<>());
    }
  }

  /** The newest round that every shard has applied. Only on the sequencer's loop. */
  public long appliedRound() {
    return appliedRound;
  }

  /** The weight of all the batches that have been judged. Only on the sequencer's loop. */
  public long judgedWeight() {
    return judgedWeight;
  }

  /** Only on the sequencer's loop. */
  public void onView(View view, boolean isTick) {
    subscriptions.forEach(subscription -> subscription.onView(view, isTick));
    while (!waiters.isEmpty()
        && loop.nowNanos() - waiters.getFirst().sinceNanos > MAX_WAIT.toNanos()) {
      waiters.removeFirst().tickets.forEach(ticket -> ticket.answerAll(Calls.BUSY));
    }
  }

  public void receive(Message.Feed feed) {
    Runnable task =
        () -> {
          if (!subscriptions.isEmpty()) {
            subscriptions.get(feed.lane()).receive(feed);
            merge();
          }
        };
    if (feed.batch().weight() * proposals.size() <= MAX_EAGER_ROUND_BYTES) {
      loop.executeEagerly(task);
    } else {
      loop.execute(task);
    }
  }

  /** Answers the proposal's clients once its fate is known. */
  public void expect(Proposal proposal) {
    loop.executeEagerly(
        () -> {
          if (proposal.round() <= completeRound) {
            proposal.answerAll(Calls.UNKNOWN);
          } else {
            proposals.get(proposal.lane()).add(proposal);
          }
        });
  }

  /** Answers a lane's proposals after a round as unknown. */
  public void abandon(int lane, long afterRound) {
    loop.execute(() -> answerIf(lane, round -> round > afterRound, Calls.UNKNOWN));
  }

  /** Answers calls for a fresh version, which must include the given round. */
  public void answerWhenComplete(long round, List<Ticket> tickets) {
    loop.executeEagerly(
        () -> {
          Waiter waiter = new Waiter(round, tickets, loop.nowNanos());
          if (!tryAnswer(waiter)) {
            waiters.add(waiter);
          }
        });
  }

  /** Goes on from a checkpoint, which the shards have loaded. */
  void start(Snapshot snapshot) {
    loop.execute(
        () -> {
          resolver = new Resolver(snapshot.resolverState);
          completeRound = snapshot.round;
          appliedRound = snapshot.round;
          Arrays.fill(shardRounds, snapshot.round);
          for (int lane = 0; lane < proposals.size(); lane++) {
            subscriptions.add(new Subscription(lane, context, completeRound));
            answerIf(lane, each -> each <= completeRound, Calls.UNKNOWN);
          }
        });
  }

  /** Stops passing batches to the shards, and then runs the action on the sequencer's loop. */
  void stop(Runnable stopped) {
    loop.execute(
        () -> {
          subscriptions.clear();
          stopped.run();
        });
  }

  /** Calls back on the sequencer's loop, by when every shard has been given the same round. */
  void snapshot(Consumer<Snapshot> done) {
    loop.execute(() -> done.accept(new Snapshot(completeRound, resolver.copyState())));
  }

  private void merge() {

    long round = subscriptions.stream().mapToLong(Subscription::receivedRound).min().orElse(0);
    if (round <= completeRound) {
      return;
    }
    List<Judged> judged = new ArrayList<>();
    for (int lane = nextLane(round); lane >= 0; lane = nextLane(round)) {
      Batch batch = subscriptions.get(lane).take();
      judged.add(new Judged(lane, batch, resolver.judge(batch)));
      judgedWeight += batch.weight();
    }
    completeRound = round;
    // The shards go first, so that a client who hears of a version seldom waits to read at it.
    for (int i = 0; i < shards.size(); i++) {
      int shard = i;
      shards.get(i).apply(judged, round, () -> loop.executeEagerly(() -> onApplied(shard, round)));
    }
    judged.forEach(this::answer);
    for (int lane = 0; lane < proposals.size(); lane++) {
      // The lane has passed these by.
      answerIf(lane, each -> each <= round, Calls.ELSEWHERE);
    }
    waiters.removeIf(this::tryAnswer);
  }

  /** The lane whose batch is next in the merged order, or -1 if none is left through the round. */
  private int nextLane(long throughRound) {
    int next = -1;
    long lowestRound = throughRound + 1;
    for (int lane = 0; lane < subscriptions.size(); lane++) {
      Batch head = subscriptions.get(lane).peek();
      if (head != null && head.round() < lowestRound) {
        next = lane;
        lowestRound = head.round();
      }
    }
    return next;
  }

  private void onApplied(int shard, long round) {
    shardRounds[shard] = round;
    long slowest = Arrays.stream(shardRounds).min().orElseThrow();
    if (slowest > appliedRound) {
      appliedRound = slowest;
      subscriptions.forEach(subscription -> subscription.onApplied(slowest));
    }
  }

  private void answer(Judged judged) {
    Batch batch = judged.batch();
    var waiting = proposals.get(judged.lane()).iterator();
    while (waiting.hasNext()) {
      Proposal proposal = waiting.next();
      if (proposal.round() == batch.round() && proposal.term() == batch.term()) {
        waiting.remove();
        BatchFormat.Heads transaction = new BatchFormat.Heads(batch);
        proposal.tickets().forEach(ticket -> answer(ticket, judged, transaction));
        proposal.onAnswered().run();
        return;
      }
    }
  }

  private static void answer(Ticket ticket, Judged judged, BatchFormat.Heads transaction) {
    Writer out = Calls.answers(ticket.ids().length * (2 * Long.BYTES + 1));
    for (long id : ticket.ids()) {
      transaction.next();
      byte verdict = judged.verdicts()[transaction.position()];
      out.putLong(id).putByte(verdict);
      if (verdict == Calls.COMMITTED) {
        out.putLong(Rounds.stamp(judged.batch().round(), judged.lane(), transaction.position()));
      }
    }
    ticket.caller().answer(out.finish(), ticket.cost());
  }

  private void answerIf(int lane, LongPredicate round, byte answer) {
    var waiting = proposals.get(lane).iterator();
    while (waiting.hasNext()) {
      Proposal proposal = waiting.next();
      if (round.test(proposal.round())) {
        waiting.remove();
        proposal.answerAll(answer);
      }
    }
  }

  private boolean tryAnswer(Waiter waiter) {
    if (waiter.round > completeRound) {
      return false;
    }
    for (Ticket ticket : waiter.tickets) {
      Writer out = Calls.answers(2 * Long.BYTES + 1).putLong(ticket.ids()[0]);
      out.putByte(Calls.VERSION).putLong(Rounds.version(completeRound));
      ticket.caller().answer(out.finish(), ticket.cost());
    }
    return true;
  }
}
