package io.signalbox.store.replica;

import io.signalbox.runtime.Loop;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.protocol.StoreTuning;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * Syncs checkpoints and copies in steps that grow with the time that a sync takes, so that slow
 * syncs alone do not keep them far from their pace. It belongs to the files' loop.
 */
final class SyncSteps {
  private static final long MAX_STEP_BYTES = 16 << 20;

  private final Loop files;

  /** How long the last sync took that had next to nothing to write. */
  private long bareSyncMillis;

  SyncSteps(Loop files) {
    this.files = files;
  }

  void add(BlockFile.TempFile file, ByteBuffer block) {
    long stepBytes = bareSyncMillis * StoreTuning.MIN_CHECKPOINT_BYTES_PER_SECOND / 1000;
    file.add(block, Math.min(MAX_STEP_BYTES, stepBytes));
  }

  void finishAndPublish(BlockFile.TempFile file) {
    file.finish();
    long finishedNanos = files.nowNanos();
    file.publish();
    bareSyncMillis = Duration.ofNanos(files.nowNanos() - finishedNanos).toMillis();
  }
}
