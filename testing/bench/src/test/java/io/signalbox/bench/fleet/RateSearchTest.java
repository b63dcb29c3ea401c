package io.signalbox.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  private final List<Integer> tried = new ArrayList<>();

  @Test
  void itEndsWithinFivePercentOfAnyCapacityInAFewSteps() {
    for (int capacity = 10_000; capacity < 200_000; capacity += 997) {
      int limit = capacity;

      assertThat(search(rate -> rate <= limit)).isBetween((int) (limit / 1.05), limit);
      assertThat(tried).hasSizeLessThanOrEqualTo(11);
    }
  }

  @Test
  void oneStallInAnyStepDoesNotChangeTheResult() {
    int undisturbed = search(rate -> rate <= 70_000);
    int steps = tried.size();

    for (int step = 1; step <= steps; step++) {
      int stalled = step;
      assertThat(search(rate -> rate <= 70_000 && tried.size() != stalled)).isEqualTo(undisturbed);
    }
  }

  @Test
  void aServiceThatHoldsNoRateGetsZero() {
    assertThat(search(_ -> false)).isZero();
    assertThat(tried).hasSizeLessThan(10);
  }

  private int search(IntPredicate holds) {
    tried.clear();
    RateSearch search = new RateSearch(30_000);
    do {
      tried.add(search.rate());
    } while (search.advance(holds.test(search.rate())));
    return search.highest();
  }
}
