package io.signalbox.importer;

import java.io.IOException;
import java.time.Duration;

/** What can be seen of a ZooKeeper whose files have been read, and which should have stopped. */
enum Activity {
  NONE,

  /** It seems to run, but has logged nothing more. It may yet. */
  IDLE,

  /** It has logged something that was not read. */
  WRITING;

  /**
   * A small tree loads within a pause between two writes, so a server that runs is given longer.
   */
  private static final Duration WATCH = Duration.ofSeconds(3);

  interface Sleep {
    void sleep(Duration time) throws IOException, InterruptedException;
  }

  static Activity of(ZooKeeperData data, DataFiles files, Sleep sleep)
      throws IOException, InterruptedException {
    if (data.hasMovedOn()) {
      return WRITING;
    }
    boolean runs = LocalServer.findSign(files).isPresent();
    if (runs) {
      sleep.sleep(WATCH);
    }
    if (data.hasMovedOn()) {
      return WRITING;
    }
    return runs ? IDLE : NONE;
  }
}
