package io.signalbox.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.signalbox.system.clients.Programs;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The web console as a viewer on another machine sees it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RemoteConsoleTest {
  @Test
  void aViewerLogsInOverHttpsAndIsToldOfAMissingServer(@TempDir Path directory) throws Exception {
    Path modules = Path.of("target/node/node_modules").toAbsolutePath();
    Programs.need("chromium", "/usr/bin/chromium");
    Programs.need("playwright-core", modules.resolve("playwright-core").toString());
    Programs.need("openssl", "/usr/bin/openssl");
    Programs.need("util-linux", "/usr/bin/unshare");
    assumeTrue(
        isolated("ip", "link", "add", "type", "veth").start().waitFor() == 0,
        "needs iproute2, and the right to make namespaces");

    ProcessBuilder tour =
        isolated(Programs.SOURCES.resolve("remote-console.sh"), "../../bin/signalbox", directory);
    tour.environment().put("NODE_PATH", modules.toString());
    tour.environment().put("SIGNALBOX_JAVA_OPTS", "-Xmx1g -XX:TieredStopAtLevel=1");

    assertThat(Programs.run(tour)).contains("toured");
  }

  private static ProcessBuilder isolated(Object... words) {
    var unshare = Stream.of("unshare", "--net", "--pid", "--mount-proc", "--kill-child");
    return Programs.command(Stream.concat(unshare, Stream.of(words)).toArray());
  }
}
