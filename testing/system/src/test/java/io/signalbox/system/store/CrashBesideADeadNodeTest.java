package io.signalbox.system.store;

import static io.signalbox.system.store.LoadedCluster.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.system.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** With one real node down, a second is killed under load. Only its newest disk may serve. */
@EnabledOnOs(OS.LINUX)
class CrashBesideADeadNodeTest {
  private static final String DOWN = name(0);
  private static final String CRASHED = name(1);
  private static final String SURVIVOR = name(2);

  private LoadedCluster cluster;
  private LocalCluster nodes;

  @Test
  void theHistoryKeepsEveryRule(@TempDir Path directory) throws IOException {
    try (LoadedCluster started = new LoadedCluster(directory.resolve("cluster"))) {
      cluster = started;
      nodes = started.processes;
      cluster.awaitCommits();

      nodes.kill(DOWN);
      for (String node : new String[] {CRASHED, SURVIVOR, CRASHED}) {
        nodes.kill(node);
        nodes.start(node);
        cluster.awaitCommits();
      }
      nodes.start(DOWN);
      cluster.awaitRecovery();

      rollBack(directory.resolve("old"));
      cloneAndGoBack(directory.resolve("original"));
      leaveOnlyALaggard();
      nodes.wipe(CRASHED);
      expectItToWait();

      cluster.checkHistory();
    }
  }

  /** The copy is of the running process, so nothing but the mark shows it to be old. */
  private void rollBack(Path old) throws IOException {
    nodes.pause(CRASHED);
    Directories.copyFiles(nodes.disk(CRASHED), old);
    nodes.resume(CRASHED);
    cluster.awaitRecovery();
    leaveOnlyALaggard();
    putBack(old);
    expectItToWait();
  }

  /** The mark is hidden while the clone runs, as it would be on another machine. */
  private void cloneAndGoBack(Path original) throws IOException {
    long store = cluster.status().view().orElseThrow().report(1).orElseThrow().clusterId();
    Object user = Files.getAttribute(nodes.directory(), "unix:uid");
    Path mark = Path.of("/dev/shm/signalbox-%s/%x-2".formatted(user, store));
    nodes.kill(CRASHED);
    Directories.copyFiles(nodes.disk(CRASHED), original);
    Path hidden = Files.move(mark, Path.of(mark + "-hidden"));
    nodes.start(CRASHED);
    cluster.awaitRecovery();
    leaveOnlyALaggard();
    putBack(original);
    Files.move(hidden, mark, StandardCopyOption.REPLACE_EXISTING);
    expectItToWait();
  }

  private void leaveOnlyALaggard() {
    nodes.kill(SURVIVOR);
    cluster.awaitCommits();
    nodes.kill(DOWN);
    nodes.kill(CRASHED);
    nodes.start(SURVIVOR);
  }

  private void putBack(Path copy) throws IOException {
    Directories.delete(nodes.disk(CRASHED));
    Directories.copyFiles(copy, nodes.disk(CRASHED));
  }

  private void expectItToWait() {
    nodes.start(CRASHED);
    cluster.expectNoService();
    assertThat(cluster.status().describe(1)).contains("waiting");
    nodes.start(DOWN);
    cluster.awaitRecovery();
  }
}
