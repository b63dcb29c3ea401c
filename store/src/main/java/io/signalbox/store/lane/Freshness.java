package io.signalbox.store.lane;

import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Ticket;
import io.signalbox.store.replica.Sequencer;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands out fresh versions during one term as leader, trusting no clock.
 *
 * <p>Whatever a client has seen lies in a complete round, so this lane had committed that round or
 * a later one. If a peer is still in this term <i>after</i> a call arrived, then no later leader
 * had committed anything by then, and this leader's last committed round covers it all.
 *
 * <p>This is Raft's read index. A client usually gets the peer's word itself, side by side with the
 * leader's {@linkplain #claim claim}, which saves a round trip. Otherwise the leader asks, once for
 * all who are waiting.
 */
final class Freshness {
  private final Replica replica;
  private final LaneLog log;
  private final int term;
  private final Sequencer sequencer;

  /** The calls that came before the open question was asked, and those that came since. */
  private List<Ticket> asked = List.of();

  private List<Ticket> waiting = new ArrayList<>();
  private long question;

  Freshness(Replica replica, int term, Sequencer sequencer) {
    this.replica = replica;
    this.log = replica.log();
    this.term = term;
    this.sequencer = sequencer;
  }

  /** Answers with a version that is fresh only to a client that has a peer's word too. */
  void claim(Ticket ticket) {
    if (knowsAllCommitted()) {
      answer(List.of(ticket));
    } else {
      ticket.answerAll(Calls.ELSEWHERE);
    }
  }

  /** Tells whether it is time to {@link #advance}. */
  boolean offer(Ticket ticket) {
    waiting.add(ticket);
    return asked.isEmpty();
  }

  void advance() {
    if (asked.isEmpty() && !waiting.isEmpty() && knowsAllCommitted()) {
      asked = waiting;
      waiting = new ArrayList<>();
      question++;
      if (replica.peers().isEmpty()) {
        release();
      } else {
        tick();
      }
    }
  }

  void tick() {
    if (!asked.isEmpty()) {
      replica.sendToPeers(new Message.AskTerm(replica.lane(), term, question));
    }
  }

  /** One peer is enough: with this replica, that makes a majority of three. */
  void receive(Message.SameTerm answer) {
    if (answer.term() == term && answer.question() == question && !asked.isEmpty()) {
      release();
    }
  }

  void stepDown() {
    waiting.addAll(asked);
    waiting.forEach(ticket -> ticket.answerAll(Calls.ELSEWHERE));
  }

  /** Not until it has committed an entry of its own. */
  private boolean knowsAllCommitted() {
    return log.position(log.commitIndex()).term() == term;
  }

  private void release() {
    answer(asked);
    asked = List.of();
  }

  private void answer(List<Ticket> tickets) {
    sequencer.answerWhenComplete(log.round(log.commitIndex()), tickets);
  }
}
