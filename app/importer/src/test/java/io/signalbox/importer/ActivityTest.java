package io.signalbox.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An import that has loaded its tree looks whether ZooKeeper has gone on. */
@EnabledOnOs(OS.LINUX)
class ActivityTest {
  @TempDir Path folder;
  private FileTxnLog log;
  private DataFiles files;
  private ZooKeeperData data;

  /** Stands for the server: it has the log open until its input ends. */
  private Process holder;

  @BeforeEach
  void readOneTransaction() throws IOException {
    ZooKeeperLibrary.configure();
    FileTxnLog.setPreallocSize(8192);
    log = new FileTxnLog(folder.toFile());
    ReplayTest.append(log, 1, 10);
    var toLog = ProcessBuilder.Redirect.appendTo(folder.resolve("log.1").toFile());
    holder = new ProcessBuilder("cat").redirectOutput(toLog).start();
    files = DataFiles.in(folder, folder);
    data = new ZooKeeperData(new Replay(files, false, _ -> {}), false);
  }

  @AfterEach
  void close() throws IOException {
    holder.destroyForcibly().onExit().join();
    data.close();
    log.close();
  }

  @Test
  void aWriteDuringTheLoadIsSeenAtOnce() throws Exception {
    ReplayTest.append(log, 2, 10);

    assertThat(Activity.of(data, files, _ -> fail("it waits"))).isEqualTo(Activity.WRITING);
  }

  @Test
  void oneJustAfterTheLoadIsWaitedFor() throws Exception {
    assertThat(Activity.of(data, files, _ -> ReplayTest.append(log, 2, 10)))
        .isEqualTo(Activity.WRITING);
  }

  @Test
  void aServerThatWritesNothingIsNoticedToo() throws Exception {
    assertThat(Activity.of(data, files, _ -> {})).isEqualTo(Activity.IDLE);
  }

  @Test
  void oneThatHasStoppedCostsNoWait() throws Exception {
    holder.destroyForcibly().onExit().join();

    assertThat(Activity.of(data, files, _ -> fail("it waits"))).isEqualTo(Activity.NONE);
  }

  @Test
  @ExpectedToFail("Until it writes, it looks like the idle server of a rehearsal")
  void oneThatWritesOnlyLaterDoesNotOvertakeAnImportThatIsServed() throws Exception {
    boolean isServed = Activity.of(data, files, _ -> {}) != Activity.WRITING;
    ReplayTest.append(log, 2, 10);

    assertThat(isServed && data.hasMovedOn()).isFalse();
  }
}
