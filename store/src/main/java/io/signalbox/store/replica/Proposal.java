package io.signalbox.store.replica;

import io.signalbox.store.protocol.Ticket;
import java.util.List;

/**
 * The clients that wait on a batch which this node appended as leader. A lane, a term and a round
 * name one batch, so the lane's committed log tells for certain whether it made it.
 *
 * @param tickets for the batch's transactions, in order
 * @param onAnswered runs on the sequencer's loop, once they have all been answered
 */
public record Proposal(int lane, int term, long round, List<Ticket> tickets, Runnable onAnswered) {
  void answerAll(byte answer) {
    tickets.forEach(ticket -> ticket.answerAll(answer));
    onAnswered.run();
  }
}
