package io.signalbox.importer;

import java.io.IOException;
import java.util.Optional;

/** What can be seen of a ZooKeeper whose files have been read, and which should have stopped. */
final class Activity {
  private Activity() {}

  /** Why it seems to run, unless it does not. One that is idle may write at any time. */
  static Optional<String> sign(ZooKeeperData data, DataFiles files) throws IOException {
    Optional<String> process = LocalServer.findSign(files);
    return data.hasMovedOn() ? Optional.of("its log has grown") : process;
  }
}
