package io.signalbox.system.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.clients.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Every promise while a cluster is rolled forward to another build, back, and forward again, and
 * then changes its format. That build is these sources with {@code next-release.patch}, so the
 * release under test really cannot read what it writes.
 */
class UpgradeTest extends PromisesUnderFaults {
  private static final String BUILD_NEXT_RELEASE =
      """
      set -euo pipefail
      source bin/toolchain.sh
      { list_sources; printf 'bin\\0'; } | tar -cf - --null -T - | tar -xf - -C "$1"
      patch --forward --strip=1 --fuzz=1 --ignore-whitespace --directory="$1" <"$2"
      "$1/bin/signalbox" --version
      """;

  @Override
  String options() throws IOException {
    return "--stores=3 --servers=3 --seconds=150 --seed=1 --upgrade-to=" + buildNextRelease();
  }

  @Test
  void confirmingIsRefusedWhileANodeIsOld() {
    assertThat(output())
        .containsPattern(
            "too early: .*cannot confirm the upgrade to Signalbox 0.7.0: .* runs Signalbox 0.6.1");
  }

  @Test
  void anOldNodeStopsAfterwardsAndSaysWhichVersionsMet() {
    assertThat(output())
        .containsPattern(
            "too late: .*server-1 stopped: .*format of Signalbox 0.7, which Signalbox 0.6.1 cannot");
  }

  @Test
  void theNewFormatWasReallyUsed() throws IOException {
    assertThat(logs()).contains("Inflating a node", "Inflating a batch");
    if (hasBuiltInStore()) {
      assertThat(logs()).contains("Inflating a section");
    }
  }

  boolean hasBuiltInStore() {
    return true;
  }

  static Path buildNextRelease() throws IOException {
    Path target = Files.createDirectories(Path.of("target").toAbsolutePath());
    Path home = Files.createTempDirectory(target, "next-release");
    Path patch = Path.of("src/test/resources/next-release.patch").toAbsolutePath();
    var build = new ProcessBuilder("bash", "-c", BUILD_NEXT_RELEASE, "-", "" + home, "" + patch);
    assertThat(Programs.run(build.directory(Path.of("../..").toFile())))
        .contains("signalbox 0.7.0");
    return home.resolve("bin/signalbox");
  }

  private String logs() throws IOException {
    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.list(directory())) {
      for (Path log : files.filter(it -> it.toString().endsWith(".log")).toList()) {
        all.append(Files.readString(log));
      }
    }
    return all.toString();
  }
}
