package io.signalbox.store.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.store.layout.Electorate;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Position;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which answers to a poll prove a version fresh. */
class ReadIndexTest {
  private static final Position OLD = new Position(1, 5);
  private static final Position NEW = new Position(1, 6);

  private final ScriptedNodes store = new ScriptedNodes();
  private final ReadIndex readIndex = new ReadIndex(store.dispatcher, store.nodes);
  private final List<Position> given = new ArrayList<>();

  @Test
  void theGreatestAnswerOfAMajorityCountsAndOnlyOnceItHasCommitted() {
    learnOfCommit(OLD);
    ask();
    answer(1, 1, 1, OLD);
    answer(1, 0, 1, NEW);
    assertThat(given).isEmpty();

    learnOfCommit(NEW);
    assertThat(given).containsExactly(NEW);
  }

  @Test
  void aFarRoundOfADeposedLeaderIsNeverGivenOutAndHoldsUpNobody() {
    ask();
    answer(1, 0, 1, new Position(1, 1_000_000));
    answer(1, 1, 1, OLD);
    learnOfCommit(new Position(2, 6));

    assertThat(given).containsExactly(new Position(2, 6));
  }

  /** Raft's Figure 8 again: such an entry can still be replaced. */
  @Test
  void anEntryThatAMajorityHasSyncedInALaterTermIsNotTakenAsCommitted() {
    ask();
    answer(1, 0, 3, NEW);
    answer(1, 1, 3, NEW);

    assertThat(given).isEmpty();
  }

  @Test
  void aPollServesNobodyWhoAskedAfterItWasSent() {
    ask();
    ask();
    answer(1, 0, 1, OLD);
    answer(1, 1, 1, OLD);
    answer(2, 0, 1, NEW);
    answer(2, 1, 1, NEW);

    assertThat(given).containsExactly(OLD, NEW);
  }

  /** Nodes 2 and 3 may have committed more, which neither of the first two has heard of. */
  @Test
  void theMajorityIsOfTheVotersThatTheMostCompleteLogNames() {
    List<Integer> newVoters = List.of(1, 2, 3);
    learnOfCommit(NEW);
    ask();
    answer(1, 0, 1, OLD);
    answer(1, new Message.PollAnswer(1, 1, NEW, newVoters));
    assertThat(given).isEmpty();

    answer(2, new Message.PollAnswer(1, 1, NEW, newVoters));
    assertThat(given).containsExactly(NEW);
  }

  @Test
  void aSharedVoteCountsOnlyWithBothAnswers() {
    Electorate joint = new Electorate(ScriptedNodes.VOTERS).sharing(2, 3);
    learnOfCommit(NEW);
    ask();
    answer(0, new Message.PollAnswer(1, 1, OLD, joint));
    answer(2, new Message.PollAnswer(1, 1, OLD, joint));
    assertThat(given).isEmpty();

    answer(3, new Message.PollAnswer(1, 1, NEW, joint));
    assertThat(given).containsExactly(NEW);
  }

  private void ask() {
    readIndex.ask(fresh -> given.add(fresh.orElseThrow()));
    readIndex.send();
  }

  private void answer(long poll, int node, int term, Position synced) {
    answer(node, new Message.PollAnswer(poll, term, synced, ScriptedNodes.VOTERS));
  }

  private void answer(int node, Message.PollAnswer answer) {
    readIndex.onAnswer(store.links.get(node), new Message.StampedPollAnswer(answer, 1, List.of()));
  }

  private void learnOfCommit(Position position) {
    store.nodes.onCommitted(position);
    readIndex.onCommitted();
  }
}
