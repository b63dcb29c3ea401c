package io.signalbox.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** What bin/fuzz starts from and a sample of what it came to, replayed without Jazzer. */
class BadInputTest {
  static final List<String> PORTS = List.of("client", "store", "peer");

  private static final int MUTANTS_PER_EXAMPLE = 25;

  /** If they were turned away at the door, the fuzzer would never get past it. */
  @ParameterizedTest
  @FieldSource("PORTS")
  void theFirstExampleIsAnswered(String name) {
    Port port = Port.named(name);
    byte[] example = port.examples().getFirst();
    int sentBytes = port.greeting().length + example.length;

    assertThat(Siege.lay(port, example)).isGreaterThan(sentBytes + 16L);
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
  void theCorpusDoesNoHarm(String name) throws IOException {
    Port port = Port.named(name);
    assertThat(Files.readAllLines(Path.of("src/test/resources/corpus", name + ".base64")))
        .isNotEmpty()
        .allSatisfy(line -> assertHarmless(port, Base64.getDecoder().decode(line)));
  }

  private static void assertHarmless(Port port, byte[] input) {
    assertThatCode(() -> Siege.lay(port, input))
        .as(Base64.getEncoder().encodeToString(input))
        .doesNotThrowAnyException();
  }
}
