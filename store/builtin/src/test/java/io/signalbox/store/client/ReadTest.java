package io.signalbox.store.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Page;
import io.signalbox.contract.Query;
import io.signalbox.contract.ReadResult;
import io.signalbox.store.protocol.LookupFormat;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Rounds;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** When the answers to a fresh read's first pass will do. The poll has found round 10 of term 2. */
class ReadTest {
  @Test
  void answersThatShareAFreshRoundAreTakenAtThatRound() {
    assertThat(resultOf(new Read.Span(2, 5, 12), new Read.Span(2, 11, 14)))
        .contains(new ReadResult.Found(Rounds.version(11), List.of(Page.EMPTY, Page.EMPTY)));
  }

  @Test
  void freshAnswersThatShareNoRoundAreNotMixed() {
    assertThat(resultOf(new Read.Span(2, 5, 10), new Read.Span(2, 11, 14))).isEmpty();
  }

  @Test
  void whatADeposedLeadersLogLeftUnchangedProvesNothing() {
    assertThat(resultOf(new Read.Span(1, 5, 12))).isEmpty();
    assertThat(resultOf(new Read.Span(2, 5, 12), new Read.Span(1, 5, 12))).isEmpty();
  }

  private static Optional<ReadResult> resultOf(Read.Span... spans) {
    Query get = new Query.Get(new Key(new byte[] {'k'}));
    Read read = new Read(OptionalLong.empty(), Collections.nCopies(spans.length, get), _ -> {});
    read.fresh = Optional.of(new Position(2, 10));
    read.unanswered = spans.length;
    for (int index = 0; index < spans.length; index++) {
      read.add(index, new Read.Answer(LookupFormat.VALUE, Page.EMPTY, spans[index]));
    }
    return read.result();
  }
}
