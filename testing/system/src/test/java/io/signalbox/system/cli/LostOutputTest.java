package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Launcher;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command whose answer could not be written does not exit with 0. */
class LostOutputTest {
  @Test
  void aFullDiskIsNoSuccess(@TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(directory.resolve("a.properties"), "store.nodes=127.0.0.1:2888\n");

    assertThat(check(file, directory.resolve("out"))).isZero();
    assertThat(check(file, Path.of("/dev/full"))).isOne();
  }

  private static int check(Path file, Path output) throws InterruptedException {
    return Launcher.startWithDescriptors(1024, output, "config", "--config", file).waitFor();
  }
}
