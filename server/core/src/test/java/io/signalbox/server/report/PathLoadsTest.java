package io.signalbox.server.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PathLoadsTest {
  private static final Load READ = new Load(1, 0, 50, 0, 0);

  private final PathLoads paths = new PathLoads();

  @Test
  void aHotPathStandsOutAmongManyColdOnesWhoseLoadIsTheirDirectorys() {
    for (int i = 0; i < 160_000; i++) {
      paths.add(i % 16 == 0 ? "/hot" : "/teams/cold/" + i + "/state", READ);
    }

    assertThat(BusySubtree.rank(paths.folded(), Load.Measure.REQUESTS))
        .extracting(BusySubtree::path, it -> it.load().reads())
        .containsExactly(tuple("/teams/cold", 150_000.0), tuple("/hot", 10_000.0));
  }

  @Test
  void aRareRequestIsKeptIfItIsLargeByAnotherMeasure() {
    paths.add("/a/blob", new Load(0, 1, 1e6, 0, 0));
    IntStream.range(0, 10_000).forEach(i -> paths.add("/" + i, READ));

    assertThat(BusySubtree.rank(paths.folded(), Load.Measure.WRITES))
        .extracting(BusySubtree::path)
        .containsExactly("/a/blob");
    assertThat(BusySubtree.rank(paths.folded(), Load.Measure.READS))
        .extracting(BusySubtree::path)
        .containsExactly("/");
  }

  @Test
  void aVeryLongOrDeepPathCountsForAnAncestor() {
    paths.add("/long/" + "x".repeat(8000), READ);
    paths.add("/d".repeat(4000), READ);

    assertThat(paths.folded()).containsOnlyKeys("/long", "/d".repeat(16));
  }
}
