package io.signalbox.store.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.store.layout.Layout;
import io.signalbox.store.protocol.OrderMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Raft's rules for changing the voters: chapter 4 of Ongaro's thesis, and its erratum. */
class VoterChangeTest {
  private final ScriptedVoter voter = new ScriptedVoter(3);

  /** A change that an earlier leader began may still be on some disk, and could be elected. */
  @Test
  void aLeaderChangesNoLayoutBeforeAnEntryOfItsOwnHasCommitted() {
    voter.elect();
    voter.showApplicant(3);
    assertThat(layoutsSent()).isEmpty();

    voter.receive(1, new OrderMessage.Synced(2, 1));
    voter.showApplicant(3);
    assertThat(layoutsSent()).hasSize(1);
  }

  /** The majorities of two layouts that are two changes apart need not meet. */
  @Test
  void aLeaderChangesNoLayoutWhileTheLastChangeHasNotCommitted() {
    voter.elect();
    voter.receive(1, new OrderMessage.Synced(2, 1));
    voter.showApplicant(3);
    voter.showApplicant(4);
    assertThat(layoutsSent()).hasSize(1);

    voter.receive(1, new OrderMessage.Synced(2, 2));
    voter.showApplicant(4);
    assertThat(layoutsSent()).hasSize(2);
  }

  @Test
  void aChangeCommitsWithAMajorityOfItsOwnVoters() {
    voter.appendVoters(0, 1, 2, 3);
    voter.receive(1, new OrderMessage.Synced(1, 1));
    assertThat(voter.commitRound()).isZero();

    voter.receive(3, new OrderMessage.Synced(1, 1));
    assertThat(voter.commitRound()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0", "3, 0"})
  void halfOfASharedVoteDoesNotCount(int peer, long commitRound) {
    voter.appendVoters(voter.layout.electorate().sharing(2, 3));
    voter.receive(peer, new OrderMessage.Synced(1, 1));
    assertThat(voter.commitRound()).isEqualTo(commitRound);

    voter.receive(2, new OrderMessage.Synced(1, 1));
    voter.receive(3, new OrderMessage.Synced(1, 1));
    assertThat(voter.commitRound()).isEqualTo(1);
  }

  @Test
  void aCandidateWithHalfAVoteNeedsTheOtherHalfOrEveryWholeOne() {
    voter.appendVoters(voter.layout.electorate().sharing(0, 3));
    voter.grantPreVotes(1);
    assertThat(voter.sentTo(1, OrderMessage.AskVote.class)).isEmpty();

    voter.grantPreVotes(1, 3);
    assertThat(voter.sentTo(1, OrderMessage.AskVote.class)).isNotEmpty();
  }

  /** The change may have committed elsewhere, and a client must then ask the new voters. */
  @Test
  void aPollIsToldOfAChangeThatIsSyncedThoughNotKnownToBeCommitted() {
    voter.appendVoters(0, 1, 2, 3);

    assertThat(voter.pollAnswer().orElseThrow().voters()).containsExactly(0, 1, 2, 3);
  }

  @Test
  void aCandidateThatIsNoVoterHasNoVoteOfItsOwn() {
    voter.appendVoters(1, 2);
    voter.grantPreVotes(1);
    assertThat(voter.sentTo(1, OrderMessage.AskVote.class)).isEmpty();

    voter.grantPreVotes(2);
    assertThat(voter.sentTo(1, OrderMessage.AskVote.class)).isNotEmpty();
  }

  private List<Layout> layoutsSent() {
    return voter.sentTo(1, OrderMessage.Append.class).stream()
        .flatMap(append -> append.entries().stream())
        .flatMap(entry -> entry.layout().stream())
        .toList();
  }
}
