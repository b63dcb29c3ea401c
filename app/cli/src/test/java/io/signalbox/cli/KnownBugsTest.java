package io.signalbox.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A test whose setup has broken must not pass for one that shows a known bug. */
class KnownBugsTest {
  private static final Pattern EXPECTATION =
      Pattern.compile("^ +@ExpectedToFail\\b.*?\\bvoid \\w+", Pattern.DOTALL | Pattern.MULTILINE);

  @Test
  void eachTestThatIsExpectedToFailSaysHow() throws IOException {
    List<String> expectations = new ArrayList<>();
    for (String folder : List.of("app", "runtime", "server", "store", "testing", "tools")) {
      try (Stream<Path> files = Files.walk(Path.of("../..", folder), 2)) {
        for (Path tests : files.filter(it -> it.endsWith("src")).toList()) {
          expectations.addAll(expectationsIn(tests));
        }
      }
    }
    assertThat(expectations)
        .isNotEmpty()
        .allMatch(it -> it.matches("(?s).*withExceptions = (KnownBug|\\w+Exception)\\.class.*"));
  }

  private static List<String> expectationsIn(Path sources) throws IOException {
    List<String> found = new ArrayList<>();
    try (Stream<Path> files = Files.walk(sources)) {
      for (Path file : files.filter(it -> it.toString().endsWith("Test.java")).toList()) {
        EXPECTATION.matcher(Files.readString(file)).results().forEach(it -> found.add(it.group()));
      }
    }
    return found;
  }
}
