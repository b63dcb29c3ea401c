package io.signalbox.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Java settles once how long it remembers a name, so this takes a process of its own. */
class MovedHostTest {
  @Test
  void aNameFollowsItsHostWithinSecondsAndOutlastsItsNameServer(@TempDir Path folder)
      throws Exception {
    Path output = folder.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "-Djdk.net.hosts.file=" + folder.resolve("hosts"),
                LookUps.class.getName())
            .redirectOutput(output.toFile())
            .start();

    assertThat(process.waitFor()).isZero();
    assertThat(Files.readAllLines(output))
        .containsExactly("unknown", "192.0.2.1", "192.0.2.2", "192.0.2.2");
  }

  /** Looks one name up after each change to the file that stands in for a name server. */
  static final class LookUps {
    /** The cache goes by a clock that no test can wind on. */
    private static final Duration PAST_LIFETIME = Duration.ofMillis(1100);

    private LookUps() {}

    public static void main(String[] arguments) throws Exception {
      Class.forName(Signalbox.class.getName());
      Path hosts = Path.of(System.getProperty("jdk.net.hosts.file"));
      for (String entry : new String[] {"", "192.0.2.1 node", "192.0.2.2 node", ""}) {
        Files.writeString(hosts, entry + "\n");
        Thread.sleep(PAST_LIFETIME);
        try {
          System.out.println(InetAddress.getByName("node").getHostAddress());
        } catch (UnknownHostException _) {
          System.out.println("unknown");
        }
      }
    }
  }
}
