package io.signalbox.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Release;
import io.signalbox.store.disk.BlockFile;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's value lies beyond the end of every node's order log, and looks like a record. */
class ForgedRecordTest {
  private final Story story = new Story(3, Story.NO_CHECKPOINTS);

  @ParameterizedTest
  @ValueSource(ints = {Release.FORMAT_0_4, Release.FORMAT_0_5})
  void itIsNoProofThatTheEndIsDamaged(int format) {
    writeAndCrashIn(format);
    for (int node = 0; node < 3; node++) {
      forge(story.cluster.disks[node], 100, new byte[0]);
    }

    story.cluster.restart();
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  /** That takes a file which is used again, and so a segment from after the confirmation. */
  @Test
  void itIsNotReplayedEvenIfItLiesRightAtTheEnd() {
    writeAndCrashIn(Release.FORMAT_0_5);
    story.cluster.restart();
    story.awaitCaughtUp();
    story.cluster.crash();
    for (int node = 0; node < 3; node++) {
      forge(story.cluster.disks[node], 0, new byte[] {99});
    }

    story.cluster.restart();
    story.awaitCaughtUp();
    story.assertNothingLost();
  }

  private void writeAndCrashIn(int format) {
    story.foundInTheFormatOf02();
    story.letPass(1000);
    story.raiseFormat(format);
    story.write(100);
    assertThat(story.view().layout().format()).isEqualTo(format);
    story.letPass(30);
    story.cluster.crash();
  }

  /** The record has all that can be known without the secret, and says that the gap was synced. */
  private static void forge(SimulatedDisk disk, int gapBytes, byte[] body) {
    String name =
        disk.list().stream()
            .filter(it -> it.matches("order\\.log\\.\\d+") && disk.writtenBytes(it) > 20)
            .toList()
            .getLast();
    long number = Long.parseLong(name.substring("order.log.".length()));
    long end = disk.writtenBytes(name);
    Disk.File file = disk.open(name);
    file.truncate(end);
    file.append(ByteBuffer.allocate(gapBytes));
    ByteBuffer header =
        ByteBuffer.allocate(16)
            .putInt(body.length)
            .putInt(BlockFile.checksum(ByteBuffer.wrap(body), 0))
            .putInt((int) file.size());
    header.putInt(BlockFile.checksum(header.slice(0, 12), number << Integer.SIZE ^ file.size()));
    file.append(header.flip(), ByteBuffer.wrap(body));
    file.sync();
  }
}
