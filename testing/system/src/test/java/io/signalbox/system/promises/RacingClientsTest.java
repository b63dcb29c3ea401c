package io.signalbox.system.promises;

import io.signalbox.system.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A few clients in a hurry take paths that the crowd of a chaos run does not: one thread runs
 * another loop's tasks, and rows are read before their write has come. See
 * journal/experiments/racing-a-few-clients.md.
 */
@SuppressWarnings("try") // ZooKeeper's close can be interrupted.
class RacingClientsTest {
  private static final int HEATS = 6;

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void everyAnswerIsRight(@TempDir Path directory) throws Exception {
    try (var cluster = LocalCluster.up(directory, 3, 3);
        var racers = new Racers(List.of(cluster.connectString().split(",")))) {
      for (int heat = 0; heat < HEATS; heat++) {
        for (Race race : Race.values()) {
          race.run(racers);
        }
      }
    }
  }
}
