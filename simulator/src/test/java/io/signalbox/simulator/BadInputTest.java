package io.signalbox.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** What bin/fuzz starts from and what it has found, replayed without Jazzer. */
class BadInputTest {
  static final List<String> PORTS = List.of("client", "store", "peer");

  private static final int MUTANTS_PER_EXAMPLE = 25;

  /** If they were turned away at the door, the fuzzer would never get past it. */
  @ParameterizedTest
  @FieldSource("PORTS")
  void theFirstExampleIsAnswered(String name) {
    Port port = Port.named(name);
    byte[] example = port.examples().getFirst();
    long sentBytes = port.greeting().length + example.length;

    assertThat(Siege.lay(port, example)).isGreaterThan(sentBytes + 16);
  }

  @ParameterizedTest
  @FieldSource("PORTS")
  void theExamplesDoNoHarmEvenWithAByteChanged(String name) {
    Port port = Port.named(name);
    SplittableRandom random = new SplittableRandom(1);
    for (byte[] example : port.examples()) {
      assertHarmless(port, example);
      for (int i = 0; i < MUTANTS_PER_EXAMPLE; i++) {
        byte[] mutant = example.clone();
        mutant[random.nextInt(mutant.length)] = (byte) random.nextInt(-2, 3);
        assertHarmless(port, mutant);
      }
    }
  }

  @ParameterizedTest
  @FieldSource("PORTS")
  void noInputThatOnceDidHarmStillDoes(String name) throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("src/test/resources"))) {
      for (Path file : files.filter(it -> it.getParent().endsWith("harmful/" + name)).toList()) {
        assertHarmless(Port.named(name), Files.readAllBytes(file));
      }
    }
  }

  private static void assertHarmless(Port port, byte[] input) {
    assertThatCode(() -> Siege.lay(port, input))
        .as(HexFormat.of().formatHex(input))
        .doesNotThrowAnyException();
  }
}
