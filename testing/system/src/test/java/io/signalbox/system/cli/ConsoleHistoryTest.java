package io.signalbox.system.cli;

import io.signalbox.system.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The copies that two servers keep of the console's History. Each wait ends only if it is right.
 */
@Tag("deadlines")
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConsoleHistoryTest {
  private static final List<String> SERVERS = List.of("server-1", "server-2");

  private Probes probes;

  @Test
  void itOutlastsARollAndBothAgreeAfterEitherWasPaused(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.up(directory, 1, 2)) {
      probes = new Probes(cluster);
      awaitBoth(past -> past.split("writeP99", -1).length > 3);
      String oldest = pastOf("server-1").split("\"points\":\\[|}")[1];
      awaitBoth(past -> past.contains(oldest));

      cluster.local("roll", "--only=server").orThrow();
      awaitBoth(past -> past.contains(oldest));

      // One of them is the keeper.
      for (int paused = 1; paused <= 2; paused++) {
        String state = "The server " + cluster.server(paused) + "\",\"state\":\"is ";
        Predicate<String> isMissing =
            past -> past.lastIndexOf(state + "missing") > past.lastIndexOf(state + "serving");
        cluster.pause("server-" + paused);
        await("server-" + (3 - paused), isMissing);
        cluster.resume("server-" + paused);
        awaitBoth(past -> past.contains(state + "missing") && !isMissing.test(past));
      }
    }
  }

  private void awaitBoth(Predicate<String> isRight) throws Exception {
    for (String server : SERVERS) {
      await(server, isRight);
    }
  }

  private void await(String server, Predicate<String> isRight) throws Exception {
    while (!isRight.test(pastOf(server))) {
      Thread.sleep(200);
    }
  }

  private String pastOf(String server) throws Exception {
    return probes.get(server, "/api/past?seconds=86400").body();
  }
}
