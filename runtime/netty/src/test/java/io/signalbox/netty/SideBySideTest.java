package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.runtime.DiskException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SideBySideTest {
  @Test
  void eachOfMorePartsThanThreadsHasRunOnceWhenItReturns() {
    int[] runs = new int[1000];

    SideBySide.run(
        IntStream.range(0, runs.length).<Runnable>mapToObj(i -> () -> runs[i]++).toList());

    assertThat(runs).containsOnly(1);
  }

  @Test
  void aFailureIsTheCallersOnceAllHaveEnded() {
    var failure = new DiskException("cannot read");
    AtomicInteger begun = new AtomicInteger();
    Runnable failing =
        () -> {
          begun.incrementAndGet();
          throw failure;
        };
    List<Runnable> parts = Collections.nCopies(8, failing);

    assertThatThrownBy(() -> SideBySide.run(parts)).isSameAs(failure);
    assertThat(begun).hasValue(parts.size());
  }
}
