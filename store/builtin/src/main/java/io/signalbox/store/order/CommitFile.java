package io.signalbox.store.order;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Release;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.disk.CorruptionException;
import io.signalbox.store.disk.SpareFile;
import java.nio.ByteBuffer;

/**
 * A file beside the order log that names a round which the log has had, synced and committed. A log
 * that has lost its end looks just like one that was torn by a crash, and only this tells them
 * apart. No commit waits for it, so it runs a moment behind.
 *
 * <p>An only voter covers that moment with the disk's {@linkplain Disk#note note}, which only a
 * power failure can lose. That counts only beside this file, so that an operator has one thing to
 * delete.
 */
final class CommitFile {
  static final String NAME = "committed";

  private final Disk disk;
  private final SpareFile spare;
  private final Loop owner;
  private final Loop background;
  private long foundRound;
  private long writtenRound;
  private boolean writing;

  CommitFile(Disk disk, Loop owner, Loop background, long seed) {
    this.disk = disk;
    this.spare = new SpareFile(disk, NAME, seed);
    this.owner = owner;
    this.background = background;
  }

  /** Throws {@link CorruptionException} if the log, which ends at this round, once went further. */
  void requireReached(long lastRound) {
    if (!disk.list().contains(NAME)) {
      disk.clearNote();
      return;
    }
    foundRound = BlockFile.readFirstBlock(disk, NAME).getLong();
    requireReached(lastRound, foundRound, NAME);
    requireReached(lastRound, disk.lastNote(), Disk.LOCK_NAME);
  }

  private static void requireReached(long lastRound, long round, String witness) {
    if (lastRound < round) {
      throw new CorruptionException(
          "order.log.*",
          "it ends at round %d, but the file '%s' shows that it had committed round %d"
              .formatted(lastRound, witness, round));
    }
  }

  /** Does nothing while the disk is busy with the last one. */
  void write(long round, int format) {
    if (writing || round <= writtenRound) {
      return;
    }
    writing = true;
    writtenRound = round;
    background.execute(
        () -> {
          BlockFile.TempFile file =
              format >= Release.FORMAT_0_6
                  ? spare.begin(NAME, Long.MAX_VALUE)
                  : new BlockFile.TempFile(disk, NAME);
          file.add(ByteBuffer.allocate(Long.BYTES).putLong(0, round));
          file.finish();
          file.publish();
          owner.execute(() -> writing = false);
        });
  }

  /** What it named when the node started. */
  long foundRound() {
    return foundRound;
  }

  long writtenRound() {
    return writtenRound;
  }
}
