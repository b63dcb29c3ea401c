package io.signalbox.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Transaction;
import io.signalbox.fakes.Simulation;
import io.signalbox.store.SimulatedCluster;
import io.signalbox.store.protocol.Batch;
import io.signalbox.store.protocol.BatchFormat;
import io.signalbox.store.protocol.Caller;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Context;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Ticket;
import io.signalbox.store.protocol.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SequencerTest {
  private static final Layout LAYOUT = new Layout(1, 3, 1);

  @Test
  void aProposalIsCommittedByItsOwnBatch() {
    assertThat(answersWhenItsRoundIsFedFrom(1)).containsExactly(Calls.COMMITTED);
  }

  /** A deposed leader's node can be fed by a peer before its lane has noticed anything. */
  @Test
  void aProposalIsNotCommittedByALaterLeadersBatchOfTheSameRound() {
    assertThat(answersWhenItsRoundIsFedFrom(2)).containsExactly(Calls.ELSEWHERE);
  }

  private static List<Byte> answersWhenItsRoundIsFedFrom(int term) {
    Simulation simulation = new Simulation(1);
    var loop = simulation.newProcess().newLoop();
    var sequencer =
        new Sequencer(
            new Context(0, LAYOUT, SimulatedCluster.TINY, null, loop, null, null), List.of());
    sequencer.start(new Sequencer.Snapshot(0, Resolver.emptyState(1)));
    List<Byte> answers = new ArrayList<>();
    Caller caller = (frame, _) -> answers.add(frame.get(1 + Long.BYTES));
    Writer body = new Writer(64);
    BatchFormat.put(
        body, Transaction.blind(List.of(new Mutation.Clear(new Key(new byte[1])))), LAYOUT);

    sequencer.expect(new Proposal(0, 1, 7, List.of(new Ticket(caller, new long[1], 0)), () -> {}));
    sequencer.receive(
        new Message.Feed(0, 0, new Batch(term, 7, BatchFormat.join(List.of(body.finish())))));
    simulation.runFor(Duration.ZERO);
    return answers;
  }
}
