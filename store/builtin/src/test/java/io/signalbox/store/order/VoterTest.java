package io.signalbox.store.order;

import static io.signalbox.store.protocol.Position.START;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.runtime.FormatMismatch;
import io.signalbox.runtime.Release;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.protocol.Entry;
import io.signalbox.store.protocol.OrderMessage;
import io.signalbox.store.protocol.Position;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Raft's rules for acknowledging, committing and voting. */
class VoterTest {
  private static final Position FIRST = new Position(1, 1);
  private static final Position SECOND = new Position(1, 2);

  private final ScriptedVoter voter = new ScriptedVoter(3);

  @Test
  void itStopsBeforeItLogsALayoutInAFormatThatItLacks() {
    ScriptedVoter voter = new ScriptedVoter(3);
    Layout newer = voter.layout.withFormat(Release.CURRENT.newestFormat() + 1);
    List<Entry> entries = List.of(Entry.of(new Position(1, 1), newer));

    assertThatThrownBy(
            () -> voter.receive(1, new OrderMessage.Append(1, 0, true, Position.START, 0, entries)))
        .isInstanceOf(FormatMismatch.class);
    assertThat(voter.acknowledgedRound()).isZero();
  }

  @Test
  void anEntryIsAcknowledgedOnlyOnceItIsSynced() {
    voter.stallSyncs(50);
    voter.append(1, 1, START, FIRST);
    assertThat(voter.acknowledgedRound()).isZero();
    assertThat(voter.poll()).contains(START);

    voter.letPass(50);
    assertThat(voter.acknowledgedRound()).isEqualTo(1);
    assertThat(voter.poll()).contains(FIRST);
  }

  @Test
  void anEntryThatReplacesASyncedOneWaitsForItsOwnSync() {
    voter.append(1, 1, START, FIRST);
    voter.stallSyncs(50);
    voter.append(2, 2, START, new Position(2, 1));
    assertThat(voter.poll()).contains(START);

    voter.letPass(50);
    assertThat(voter.poll()).contains(new Position(2, 1));
  }

  /** Figure 8 of the Raft paper: node 1 may hold an entry of term 2, and could still be elected. */
  @Test
  void aMajorityCommitsAnOlderTermsEntryOnlyUnderOneOfThePresentTerm() {
    voter.append(2, 3, START, FIRST);
    voter.receive(2, new OrderMessage.Synced(3, 1));
    assertThat(voter.acknowledgedRound()).isEqualTo(1);
    assertThat(voter.commitRound()).isZero();

    voter.append(2, 3, FIRST, new Position(3, 2));
    voter.receive(2, new OrderMessage.Synced(3, 2));
    assertThat(voter.commitRound()).isEqualTo(2);
  }

  @Test
  void whatWasSyncedInAnEarlierTermCommitsNothingInThisOne() {
    voter.receive(1, new OrderMessage.Synced(1, 1));
    voter.append(2, 2, START, new Position(2, 1));
    assertThat(voter.commitRound()).isZero();
    voter.receive(1, new OrderMessage.Synced(1, 1));
    assertThat(voter.commitRound()).isZero();

    voter.receive(1, new OrderMessage.Synced(2, 1));
    assertThat(voter.commitRound()).isEqualTo(1);
  }

  @Test
  void itTellsTheOperatorIfALeadersLogJumpsOverCommittedEntries() {
    voter.append(1, 1, START, FIRST, SECOND);
    voter.receive(1, new OrderMessage.Synced(1, 2));
    assertThat(voter.commitRound()).isEqualTo(2);

    assertThatThrownBy(() -> voter.append(2, 2, FIRST, new Position(2, 9)))
        .hasMessageContaining("wipe it if force-rejoin gave them up");
  }

  @Test
  void aNewLeadersCommitRoundCoversOnlyEntriesKnownToBeItsOwn() {
    voter.append(1, 1, START, FIRST, SECOND);
    voter.receive(2, new OrderMessage.Append(2, 0, true, FIRST, 2, List.of()));

    assertThat(voter.commitRound()).isEqualTo(1);
  }

  @Test
  void anEntryThatAnEarlierLeaderLeftIsNotAcknowledgedToThisOne() {
    voter.append(1, 1, START, FIRST, SECOND);
    voter.append(2, 2, FIRST);

    assertThat(voter.sentTo(2, OrderMessage.Synced.class).getLast())
        .isEqualTo(new OrderMessage.Synced(2, 1));
  }

  /** Until then it cannot tell what has committed, and polls that saw a later round would wait. */
  @Test
  void aNewLeaderAppendsAnEntryAtOnce() {
    voter.append(1, 1, START, FIRST);
    voter.elect();

    assertThat(voter.poll()).contains(new Position(2, 2));
  }

  @Test
  void aCandidateThatGetsNoVotesWaitsLongerEachTime() {
    voter.grantPreVotes(1, 2);
    for (int i = 0; i < 3; i++) {
      voter.grantPreVotes(1, 2);
    }
    int asked = voter.sentTo(1, OrderMessage.AskPreVote.class).size();
    voter.letPass(1500);

    assertThat(voter.sentTo(1, OrderMessage.AskPreVote.class)).hasSize(asked);
  }

  /** Half a second is the longest round trip over which the store still commits. */
  @Test
  void candidatesThatKeepFailingDriftFurtherApartThanARoundTrip() {
    Duration first = waitAfterThreeFailures(new ScriptedVoter(5, 0));
    Duration last = waitAfterThreeFailures(new ScriptedVoter(5, 4));

    assertThat(last.minus(first)).isGreaterThan(Duration.ofMillis(500));
  }

  private static Duration waitAfterThreeFailures(ScriptedVoter candidate) {
    for (int i = 0; i < 4; i++) {
      candidate.grantPreVotes(1, 2);
    }
    Duration stood = candidate.now();
    candidate.grantPreVotes(1, 2);
    return candidate.now().minus(stood);
  }

  @Test
  void aDeposedLeadersEntriesAreRefused() {
    voter.receive(2, new OrderMessage.Synced(2, 0));
    voter.append(1, 1, START, FIRST);

    assertThat(voter.sentTo(1, OrderMessage.AppendAnswer.class).getLast().accepted()).isFalse();
    assertThat(voter.poll()).contains(START);
  }

  @Test
  void aVoteGoesOnlyToALogThatIsAtLeastAsComplete() {
    voter.append(1, 1, START, FIRST);
    long token = voter.preVote(2, 2, FIRST).orElseThrow();
    // The candidate's log falls behind between the two questions.
    voter.append(1, 1, FIRST, SECOND);

    voter.receive(2, new OrderMessage.AskVote(2, 0, token, FIRST));
    assertThat(voter.hasVotedFor(2)).isFalse();
    voter.receive(1, new OrderMessage.AskVote(2, 0, token, SECOND));
    assertThat(voter.hasVotedFor(1)).isTrue();
  }

  @Test
  void aLongLogOfAnEarlierTermIsLessCompleteThanAShortOneOfALater() {
    voter.append(1, 2, START, new Position(2, 1));

    assertThat(voter.preVote(2, 3, new Position(1, 9))).isEmpty();
    assertThat(voter.preVote(2, 3, new Position(2, 1))).isPresent();
  }

  @Test
  void aVoteIsSentOnlyOnceItsTermIsSynced() {
    long token = voter.preVote(2, 2, START).orElseThrow();
    voter.stallSyncs(50);
    voter.receive(2, new OrderMessage.AskVote(2, 0, token, START));
    assertThat(voter.hasVotedFor(2)).isFalse();

    voter.letPass(50);
    assertThat(voter.hasVotedFor(2)).isTrue();
  }

  @Test
  void aVoterHasOneVoteInATermEvenAcrossARestart() {
    long token = voter.preVote(1, 2, START).orElseThrow();
    voter.receive(1, new OrderMessage.AskVote(2, 0, token, START));
    voter.receive(2, new OrderMessage.AskVote(2, 0, token, START));
    assertThat(voter.hasVotedFor(1)).isTrue();
    assertThat(voter.hasVotedFor(2)).isFalse();

    voter.restartOn(voter.emptyDisk());
    voter.answerSurvey(1, 2, true, START);
    voter.answerSurvey(2, 2, false, START);
    assertThat(voter.preVote(2, 2, START)).isEmpty();
    assertThat(voter.preVote(2, 3, START)).isPresent();
  }

  /** The candidate may hold a vote that the restarted node has forgotten. */
  @Test
  void aPeersRestartVoidsThePreVotesGivenBeforeIt() {
    long token = voter.preVote(1, 2, START).orElseThrow();
    voter.receive(2, new OrderMessage.Survey(0, 77, 0));
    voter.receive(1, new OrderMessage.AskVote(2, 0, token, START));

    assertThat(voter.hasVotedFor(1)).isFalse();
  }
}
