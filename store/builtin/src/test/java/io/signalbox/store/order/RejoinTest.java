package io.signalbox.store.order;

import static io.signalbox.store.protocol.Position.START;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.store.layout.Layout;
import io.signalbox.store.protocol.Entry;
import io.signalbox.store.protocol.OrderMessage;
import io.signalbox.store.protocol.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A voter that has just started, and cannot tell what it has forgotten. */
class RejoinTest {
  private static final Position FIRST = new Position(1, 1);
  private static final int LONGER_THAN_ITS_PATIENCE_MILLIS = 500;

  @Test
  void aVoterThatHasHeardOnlyOnePeerPromisesNothing() {
    ScriptedVoter voter = restarted(3);
    // This leader may have been deposed long ago, by the other peer and this very voter.
    voter.answerSurvey(1, 1, true, START);
    voter.letPass(LONGER_THAN_ITS_PATIENCE_MILLIS);
    voter.append(1, 1, START, FIRST);
    assertThat(voter.acknowledgedRound()).isZero();
    assertThat(voter.poll()).isEmpty();
    assertThat(voter.preVote(1, 2, FIRST)).isEmpty();

    voter.answerSurvey(2, 1, false, START);
    assertThat(voter.acknowledgedRound()).isEqualTo(1);
    assertThat(voter.poll()).contains(FIRST);
    assertThat(voter.preVote(1, 2, FIRST)).isPresent();
  }

  @Test
  void aVoterThatIsCatchingUpStandsForTheEntriesThatItMayHaveLost() {
    ScriptedVoter voter = restarted(3);
    voter.answerSurvey(1, 1, true, FIRST);
    voter.answerSurvey(2, 1, false, START);
    assertThat(voter.preVote(2, 2, START)).isEmpty();
    assertThat(voter.preVote(1, 2, FIRST)).isPresent();
    assertThat(voter.poll()).isEmpty();

    voter.append(1, 1, START, FIRST);
    assertThat(voter.poll()).contains(FIRST);
  }

  @Test
  void anAnswerToAnEarlierProcessesSurveyIsIgnored() {
    ScriptedVoter voter = restarted(3);
    long question = voter.sentTo(2, OrderMessage.Survey.class).getLast().question();
    voter.restart();
    voter.answerSurvey(1, 1, true, START);
    var voterSets = List.of(voter.layout.voters());
    voter.receive(
        2, new OrderMessage.SurveyAnswer(question, 1, false, true, true, false, START, voterSets));

    assertThat(voter.poll()).isEmpty();
  }

  /** Or else its old acknowledgement and one more could commit an entry that it never hears of. */
  @Test
  void oneOfFiveThatCannotReachTheLeaderFirstMovesItsWitnessesToANewTerm() {
    ScriptedVoter voter = restarted(5);
    for (int peer = 2; peer < 5; peer++) {
      voter.answerSurvey(peer, 1, false, START);
    }
    voter.letPass(LONGER_THAN_ITS_PATIENCE_MILLIS);
    assertThat(voter.poll()).isEmpty();

    for (int peer = 2; peer < 5; peer++) {
      int term = voter.sentTo(peer, OrderMessage.Survey.class).getLast().term();
      assertThat(term).isGreaterThan(1);
      voter.answerSurvey(peer, term, false, START);
    }
    assertThat(voter.poll()).isPresent();
  }

  @Test
  void halfOfFourVotersAreNotEnough() {
    ScriptedVoter voter = restarted(4);
    voter.answerSurvey(1, 1, true, START);
    voter.answerSurvey(2, 1, false, START);
    assertThat(voter.poll()).isEmpty();

    voter.answerSurvey(3, 1, false, START);
    assertThat(voter.poll()).isPresent();
  }

  @Test
  void aPeerThatIsItselfRejoiningIsNoWitness() {
    ScriptedVoter voter = restarted(5);
    voter.answerSurvey(1, 1, true, START);
    voter.answerSurvey(2, 1, false, START);
    voter.answerSurvey(3, 1, false, false, false, START);
    assertThat(voter.poll()).isEmpty();

    voter.answerSurvey(3, 1, false, START);
    assertThat(voter.poll()).isPresent();
  }

  /** It was sent them all at once, and lost power before it could note that any had committed. */
  @Test
  void aVoterDoesNotWaitForNodesThatItsOwnLogShowsToBeGone() {
    ScriptedVoter voter = new ScriptedVoter(5);
    Layout four = voter.layout.withVoters(List.of(0, 1, 2, 3));
    Layout three = four.withVoters(List.of(0, 1, 2));
    Layout removed = three.withMembers(three.members().subList(0, 3));
    Position last = new Position(1, 3);
    List<Entry> entries =
        List.of(
            Entry.of(FIRST, four), Entry.of(new Position(1, 2), three), Entry.of(last, removed));
    voter.receive(1, new OrderMessage.Append(1, 0, true, START, 0, entries));
    voter.restart();

    for (int term = 1; term <= 2; term++) {
      voter.answerSurvey(1, term, false, false, false, last);
      voter.answerSurvey(2, term, false, false, false, last);
    }

    assertThat(voter.poll()).contains(last);
  }

  @Test
  void aForceGivesUpTheLogOfAPeerThatAnsweredAndThenDied() {
    ScriptedVoter voter = restarted(3);
    voter.answerSurvey(1, 1, true, FIRST);
    voter.answerSurvey(2, 1, false, START);
    voter.forceRejoin(1);
    for (int second = 0; second < 5; second++) {
      voter.letPass(1000);
      int term = voter.sentTo(2, OrderMessage.Survey.class).getLast().term();
      voter.answerSurvey(2, Math.max(1, term), false, START);
    }

    int term = voter.sentTo(2, OrderMessage.Survey.class).getLast().term();
    assertThat(voter.preVote(2, term + 1, START)).isPresent();
    assertThat(voter.poll()).as("before a leader has noted the loss").isEmpty();

    Position noted = new Position(term + 1, 1);
    voter.append(2, term + 1, START, noted);
    voter.receive(2, new OrderMessage.Synced(term + 1, 1));
    voter.letPass(50);
    assertThat(voter.poll()).contains(noted);
  }

  @Test
  void aForceKeepsTheLogOfAPeerThatFallsSilentOnlyAfterIt() {
    ScriptedVoter voter = restarted(3);
    voter.answerSurvey(1, 1, true, FIRST);
    voter.forceRejoin(2);
    voter.letPass(100);
    voter.answerSurvey(1, 1, true, FIRST);
    voter.letPass(10_000);

    assertThat(voter.poll()).isEmpty();
    assertThat(voter.preVote(2, Integer.MAX_VALUE, START)).isEmpty();
  }

  @Test
  void aVoterRemembersThroughARestartWhichProcessOfAPeerHasBeenReplaced() {
    ScriptedVoter voter = new ScriptedVoter(3);
    voter.receive(2, 8, new OrderMessage.Survey(0, 1, 0));
    voter.append(1, 1, START, FIRST);
    voter.restart();
    voter.receive(2, 7, new OrderMessage.AskPreVote(0, 2, true, FIRST));

    assertThat(voter.sentTo(2, OrderMessage.class).getLast())
        .isEqualTo(new OrderMessage.Superseded());
  }

  private static ScriptedVoter restarted(int voters) {
    ScriptedVoter voter = new ScriptedVoter(voters);
    voter.restart();
    return voter;
  }
}
