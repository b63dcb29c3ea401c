package io.signalbox.system.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.signalbox.system.Transcript;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/** Clients in other languages, as {@code bin/install-test-clients} leaves them. */
public final class Programs {
  /** The one that sees the distribution's packages. */
  public static final String PYTHON = "/usr/bin/python3";

  public static final Path SOURCES = Path.of("src/test/clients");

  private Programs() {}

  /** Skips the test unless the package's file is there. */
  public static void need(String packageName, String file) {
    assumeTrue(Files.exists(Path.of(file)), "needs the package " + packageName);
  }

  /** Skips the test unless the program is on the PATH, or where it has been installed for tests. */
  public static Path find(String name) {
    String folders = System.getenv("PATH") + ":/usr/sbin:target/minio/bin";
    Optional<Path> found =
        Stream.of(folders.split(":"))
            .map(it -> Path.of(it, name))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(found.isPresent(), "needs the program " + name);
    return found.get().toAbsolutePath();
  }

  public static void needKazoo() {
    need("python3-kazoo", "/usr/lib/python3/dist-packages/kazoo");
  }

  public static ProcessBuilder command(Object... words) {
    return new ProcessBuilder(Arrays.stream(words).map(Object::toString).toList())
        .redirectErrorStream(true);
  }

  /** The output of a program that has to succeed. */
  public static String run(ProcessBuilder command) throws IOException {
    Process process = command.start();
    String output = Transcript.of(process);
    assertThat(process.onExit().join().exitValue()).as(output).isZero();
    return output;
  }
}
