package io.signalbox.system.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.Launcher;
import io.signalbox.system.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code signalbox copies} on real store processes under load, whose history is checked. */
class ChangeOfCopiesTest {
  @Test
  void threeCopiesBecomeFiveSurviveTwoLossesAndBecomeThree(@TempDir Path directory) {
    try (LoadedCluster cluster = new LoadedCluster(directory, "--zones=3", "store.copies=3")) {
      LocalCluster nodes = cluster.processes;
      String dir = "--dir=" + directory;
      assertRefused(Launcher.run("copies", 5, dir), "the store has 3: add 2 more first");
      assertRefused(Launcher.run("copies", 4, dir), "a store keeps 3 or 5");
      nodes.local("add", "store").orThrow();
      nodes.local("add", "store").orThrow();

      Process interrupted = Launcher.start("copies", 5, dir);
      assertThat(interrupted.inputReader(UTF_8).lines().anyMatch(it -> it.startsWith("Copied")))
          .isTrue();
      interrupted.destroyForcibly();
      String leader = "store-" + (cluster.leader() + 1);
      nodes.kill(leader);
      cluster.awaitCommits();
      nodes.start(leader);
      assertThat(Launcher.run("copies", 5, "--config", nodes.configuration(), "--json").orThrow())
          .contains("{\"copies\":5,\"wantedCopies\":5,\"voters\":[1,2,3,4,5],");
      cluster.awaitRecovery();
      assertThat(Launcher.run("copies", dir).orThrow()).contains("any two nodes", "any one zone");

      List<String> wiped = List.of("store-1", "store-2");
      wiped.forEach(nodes::kill);
      wiped.forEach(nodes::wipe);
      cluster.awaitCommits();
      wiped.forEach(nodes::start);
      cluster.awaitRecovery();

      List.of("store-2", "store-4").forEach(nodes::kill);
      cluster.awaitCommits();
      assertThat(Launcher.run("copies", 3, dir).orThrow())
          .contains("keeps 3 copies", "any one node", "any one zone");
      nodes.kill("store-3");
      cluster.awaitCommits();

      cluster.checkHistory();
    }
  }

  private static void assertRefused(Launcher.Result result, String reason) {
    assertThat(result.output()).hasLineCount(1).contains(reason);
    assertThat(result.status()).isEqualTo(1);
  }
}
