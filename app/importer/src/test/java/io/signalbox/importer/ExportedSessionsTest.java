package io.signalbox.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.server.auth.ZooKeeperPasswords;
import io.signalbox.server.schema.Nodes;
import io.signalbox.server.transfer.Item;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which sessions ZooKeeper finds in an export, and so gives back to whoever asks. */
class ExportedSessionsTest {
  private static final long ID = 7;

  @TempDir Path folder;

  @Test
  void oneWhoseClientHasBeenServedIsThere() throws IOException {
    assertThat(exported(new Item.Session(ID, true, 4000, ZooKeeperPasswords.of(ID)))).contains(ID);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void oneWhoseClientMayHaveSeenWhatARestoreLostIsNot() throws IOException {
    assertThat(exported(new Item.Session(ID, true, 4000, ZooKeeperPasswords.of(ID), 100)))
        .isEmpty();
  }

  private Set<Long> exported(Item.Session session) throws IOException {
    ZooKeeperLibrary.configure();
    Export export = new Export();
    Nodes.builtInPaths().forEach(path -> export.add(Item.Node.builtIn(path)));
    export.add(session);
    export.write(0x7_0000_0005L, folder);
    try (Replay replay = new Replay(DataFiles.in(folder, folder), true, _ -> {})) {
      return replay.timeoutsMillis().keySet();
    }
  }
}
