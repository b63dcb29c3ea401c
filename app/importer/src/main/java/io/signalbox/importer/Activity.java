package io.signalbox.importer;

import java.io.IOException;
import java.time.Duration;

/** What can be seen of a ZooKeeper whose files have been read, and which should have stopped. */
enum Activity {
  NONE,

  /** Some process has its log open, but has added nothing. It may yet. */
  IDLE,

  /** It has logged something that was not read. */
  WRITING;

  /** A small tree loads within a pause between two writes, so a log that is open gets longer. */
  private static final Duration WATCH = Duration.ofSeconds(3);

  interface Sleep {
    void sleep(Duration time) throws IOException, InterruptedException;
  }

  static Activity of(ZooKeeperData data, DataFiles files, Sleep sleep)
      throws IOException, InterruptedException {
    if (data.hasMovedOn()) {
      return WRITING;
    }
    boolean isOpen = LocalProcesses.withFileOpenIn(files.logFolder().toRealPath()).isPresent();
    if (isOpen) {
      sleep.sleep(WATCH);
    }
    if (data.hasMovedOn()) {
      return WRITING;
    }
    return isOpen ? IDLE : NONE;
  }
}
