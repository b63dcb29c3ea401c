package io.signalbox.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The same seed gives the same run. */
class DeterminismTest {
  private static final int SEEDS = 16;

  /**
   * What the other JVM runs. It takes the seeds backwards, so no run can lean on an earlier one.
   */
  public static void main(String[] arguments) {
    fingerprints(LongStream.range(0, SEEDS).map(i -> SEEDS - i)).forEach(System.out::println);
  }

  private static List<String> fingerprints(LongStream seeds) {
    return seeds.parallel().mapToObj(seed -> Run.of(seed).fingerprint()).toList();
  }

  /** Identity hashes, and the order of {@code Set.of}, differ only from one JVM to another. */
  @Test
  void anotherJvmMakesTheSameRunsAndDifferentSeedsMakeDifferentOnes() throws Exception {
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx2g",
                "-XX:ActiveProcessorCount=4",
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:hashCode=3",
                "-cp",
                System.getProperty("java.class.path"),
                DeterminismTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    List<String> here = fingerprints(LongStream.rangeClosed(1, SEEDS));
    List<String> there = new String(other.getInputStream().readAllBytes(), UTF_8).lines().toList();

    assertThat(there.reversed()).isEqualTo(here).doesNotHaveDuplicates();
  }

  @Test
  void aSecondRunTellsTheSameStory() {
    assertThat(Run.of(1).trace().lines().toList())
        .hasSizeGreaterThan(1000)
        .isEqualTo(Run.of(1).trace().lines().toList());
  }
}
