package io.signalbox.cli.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.signalbox.data.item.Item;
import io.signalbox.fakes.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DumpCountersTest {
  private static final String BARE = "{\"path\":\"/q\"}";
  private static final String ABSENT = "";

  private long liveNextName;
  private String fields = "";

  @ParameterizedTest
  @ValueSource(strings = {BARE, ABSENT, "{\"path\":\"/q\",\"nextSequence\":25000}"})
  void timesAndIdsMoveNoCounter(String parent) {
    assertThat(counters(parent, new Random(1).longs(25_000, 0, Long.MAX_VALUE).boxed()))
        .allSatisfy((_, counter) -> assertThat(counter).isZero());
    assertThat(counters(parent, days(1_790_000_005_123L, 86_400_000))).isEmpty();
    assertThat(counters(parent, days(1_790_000_000L, 86_400))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {BARE, ABSENT})
  void jobsWithoutACounterAreCovered(String parent) {
    assertThat(counters(parent, jobs(15, 20))).containsExactly(Map.entry("/q", 20L));
    assertThat(counters(parent, jobs(70_000, 70_001))).containsExactly(Map.entry("/q", 70_001L));
    assertThat(counters(parent, jobs(0, 150_000))).containsExactly(Map.entry("/q", 150_000L));
  }

  @Test
  void aCounterStandsButForJobsThatFollowCloselyOnIt() {
    String parent = "{\"path\":\"/q\",\"nextSequence\":6000}";

    assertThat(counters(parent, jobs(100, 6000))).isEmpty();
    assertThat(counters(parent, jobs(6200, 9000))).containsExactly(Map.entry("/q", 9000L));
    assertThat(counters(parent, jobs(500_000, 500_010))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {500_000, 147_400_000, 1_500_000_000})
  void highNumbersNeedACounterFromTheDumpOrTheTree(long first) {
    for (String parent : List.of(BARE, ABSENT)) {
      assertThatThrownBy(() -> counters(parent, jobs(first, first + 2)))
          .isInstanceOfSatisfying(
              DumpCounters.Doubt.class, it -> assertThat(it.nextName()).isEqualTo(first + 2));
    }
    assertThat(counters("{\"path\":\"/q\",\"nextSequence\":0}", jobs(first, first + 2))).isEmpty();

    liveNextName = first;
    assertThat(counters(ABSENT, jobs(first, first + 2))).containsEntry("/q", first + 2);
  }

  @Test
  void aLargeDirectoryThatHasGivenOutNoNameNeedsNoCounter() {
    String parent = "{\"path\":\"/q\",\"nextSequence\":240}";

    assertThat(counters(parent, days(1_790_000_000L, 86_400))).containsEntry("/q", 0L);
    assertThat(counters(parent, days(1_790_000_000L, 86_400).skip(1))).isEmpty();
    assertThat(counters(parent, jobs(0, 240))).isEmpty();
    assertThat(counters(parent, days(1_790_000_000_123L, 86_400_000))).containsEntry("/q", 0L);
    Stream<?> withAJob =
        Stream.concat(days(1_790_000_005_123L, 86_400_000).skip(1), Stream.of("worker10000000239"));
    assertThat(counters(parent, withAJob)).isEmpty();
  }

  @Test
  void jobsOfAPriorityQueueAreKnownTogether() {
    assertThat(counters(ABSENT, prioritized(2990))).containsEntry("/q", 3000L);
    assertThatThrownBy(() -> counters(ABSENT, prioritized(147_400_000)))
        .isInstanceOf(DumpCounters.Doubt.class);
  }

  @Test
  void scatteredJobsOfAPriorityQueueAreInDoubt() {
    Stream<String> jobs =
        LongStream.range(1, 9)
            .mapToObj(it -> "queue-1%08X%010d".formatted(it % 2, it * 31_000_000));

    assertThatThrownBy(() -> counters(ABSENT, jobs))
        .isInstanceOfSatisfying(
            DumpCounters.Doubt.class, it -> assertThat(it.nextName()).isEqualTo(248_000_001));
  }

  @Test
  void soAreThoseOverABillionUnlessTheyAreNamedByTheirTimes() {
    fields = ",\"ctime\":1799582400000";

    assertThatThrownBy(() -> counters(ABSENT, Stream.of("job-1500000123", "job-1500900456")))
        .isInstanceOf(DumpCounters.Doubt.class);
    assertThat(counters(ABSENT, days(1_790_000_000L, 86_400))).isEmpty();
    assertThat(counters(ABSENT, days(1_800_000_005_123L, 1_000_000))).isEmpty();
    assertThat(counters(ABSENT, new Random(1).longs(50, 1_000_000_000, 9_999_999_999L).boxed()))
        .isEmpty();
  }

  @Test
  @ExpectedToFail(value = "Such a name is also a time", withExceptions = KnownBug.class)
  void evenOnLinesThatHaveOnlyTheirPaths() {
    Throwable doubt =
        catchThrowable(() -> counters(ABSENT, Stream.of("job-1500000123", "job-1500900456")));

    KnownBug.showsIn(() -> assertThat(doubt).isInstanceOf(DumpCounters.Doubt.class));
  }

  @Test
  void numbersThatNoCounterReachesAreNoJobs() {
    assertThat(counters(ABSENT, jobs(4_155_550_100L, 4_155_550_110L))).isEmpty();
  }

  private static Stream<String> prioritized(long first) {
    return LongStream.range(first, first + 10)
        .mapToObj(it -> "queue-1%08X%010d".formatted(it % 2, it));
  }

  private static Stream<Long> days(long first, long aDay) {
    return LongStream.range(0, 240).mapToObj(day -> first + day * aDay);
  }

  private static Stream<String> jobs(long from, long to) {
    return LongStream.range(from, to).mapToObj("job-%010d"::formatted);
  }

  private Map<String, Long> counters(String parent, Stream<?> names) {
    List<String> lines = new ArrayList<>(parent.isEmpty() ? List.of() : List.of(parent));
    names.map(it -> "{\"path\":\"/q/%s\"%s}".formatted(it, fields)).sorted().forEach(lines::add);
    DumpCounters counters =
        new DumpCounters(
            _ -> liveNextName,
            doubt -> {
              throw doubt;
            });
    for (int i = 0; i < lines.size(); i++) {
      Item.Node node = DumpLine.parse(lines.get(i), i + 1L);
      counters.add(node, node.path());
    }
    return counters.finish();
  }
}
