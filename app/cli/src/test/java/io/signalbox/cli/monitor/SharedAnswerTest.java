package io.signalbox.cli.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A crowd that asks for figures costs little more than one asker. */
class SharedAnswerTest {
  private final List<CompletableFuture<String>> made = new ArrayList<>();
  private final SharedAnswer answer =
      new SharedAnswer(
          () -> {
            made.add(new CompletableFuture<>());
            return made.getLast();
          });

  @Test
  void aCrowdSharesOneTextAndALaterAskerGetsANewOne() {
    var crowd = Stream.generate(answer).limit(9000).toList();
    made.getFirst().complete("first");
    var later = answer.get();
    made.getLast().complete("second");

    assertThat(made).hasSize(2);
    assertThat(crowd).allMatch(each -> each.join().equals("first"));
    assertThat(later).isCompletedWithValue("second");
  }

  @Test
  void aLongTextGoesToAFew() {
    var crowd = Stream.generate(answer).limit(9000).toList();
    made.getFirst().complete("x".repeat(2 << 20));

    assertThat(crowd).filteredOn(each -> !each.join().equals(SharedAnswer.BUSY)).hasSize(8);
  }

  @Test
  void aFailureIsNotKept() {
    var first = answer.get();
    made.getFirst().completeExceptionally(new IllegalStateException());

    assertThat(first).isCompletedExceptionally();
    assertThat(answer.get()).isNotDone();
  }
}
