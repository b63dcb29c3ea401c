package io.signalbox.store.lane;

import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Ticket;
import io.signalbox.store.replica.Sequencer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands out fresh versions during one term as leader, trusting no clock.
 *
 * <p>Whatever a client has seen lies in a complete round, so this lane had committed that round or
 * a later one. If a peer is still in this term <i>after</i> a call arrived, then no later leader
 * had committed anything by then, and this leader's last committed round covers it all.
 *
 * <p>This is Raft's read index. MicroRaft has one, but it travels with appends, one at a time, so
 * reads would wait for syncs and writes for reads.
 */
final class Freshness {
  /** A few questions overlap, so that a call need not wait for the answer to an earlier one. */
  private static final int MAX_OPEN_QUESTIONS = 3;

  /** On a faster network than this, waiting for the open question costs less than a new one. */
  private static final Duration MIN_OVERLAP = Duration.ofNanos(500_000);

  private final Replica replica;
  private final int term;
  private final Sequencer sequencer;

  /** The calls that wait for each open question. The last is {@link #lastQuestion}. */
  private final ArrayDeque<List<Ticket>> asked = new ArrayDeque<>();

  private List<Ticket> waiting = new ArrayList<>();
  private long lastQuestion;
  private long lastQuestionNanos;

  Freshness(Replica replica, int term, Sequencer sequencer) {
    this.replica = replica;
    this.term = term;
    this.sequencer = sequencer;
  }

  /** Tells whether it is time to {@link #advance}. */
  boolean offer(Ticket ticket) {
    waiting.add(ticket);
    return mayAsk();
  }

  void advance() {
    if (waiting.isEmpty() || !mayAsk()) {
      return;
    }
    lastQuestionNanos = replica.loop().nowNanos();

    asked.add(waiting);
    waiting = new ArrayList<>();
    lastQuestion++;
    if (replica.peers().isEmpty()) {
      release(lastQuestion);
    } else {
      ask();
    }
  }

  void tick() {
    if (!asked.isEmpty()) {
      ask();
    }
  }

  /** One peer is enough: with this replica, that makes a majority of three. */
  void receive(Message.SameTerm answer) {
    if (answer.term() == term) {
      release(answer.question());
    }
  }

  void stepDown() {
    asked.add(waiting);
    asked.forEach(tickets -> tickets.forEach(ticket -> ticket.answerAll(Calls.ELSEWHERE)));
  }

  private boolean mayAsk() {
    LaneLog log = replica.log();
    // Until it has committed an entry of its own, a leader may not know all that is committed.
    return log.position(log.commitIndex()).term() == term
        && asked.size() < MAX_OPEN_QUESTIONS
        && (asked.isEmpty()
            || replica.loop().nowNanos() - lastQuestionNanos >= MIN_OVERLAP.toNanos());
  }

  private void ask() {
    replica.sendToPeers(new Message.AskTerm(replica.lane(), term, lastQuestion));
  }

  private void release(long question) {
    while (asked.size() > lastQuestion - question) {
      sequencer.answerWhenComplete(
          replica.log().round(replica.log().commitIndex()), asked.remove());
    }
  }
}
