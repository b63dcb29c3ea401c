package io.signalbox.store.replica;

import io.signalbox.runtime.DiskException;
import io.signalbox.runtime.Loop;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.protocol.NodeContext;
import java.time.Duration;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a node's checkpoints in turn, so that damage is found while the data are still in memory.
 * It belongs to the data loop.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  private static final long MIN_REST_TICKS = Duration.ofSeconds(1).dividedBy(NodeContext.TICK);

  /** That is 4 MB a second. */
  private static final long BYTES_PER_TICK = 200 << 10;

  private final NodeContext context;
  private final Loop files;
  private final BitSet damaged = new BitSet();
  private long restTicks = MIN_REST_TICKS;
  private int next;

  Scrubber(NodeContext context, Loop files) {
    this.context = context;
    this.files = files;
  }

  void tick() {
    restTicks--;
  }

  boolean isDamaged(int partition) {
    return damaged.get(partition);
  }

  void noteReplaced(int partition) {
    damaged.clear(partition);
  }

  /** Tells whether it has begun to read a file. If so, none may change until it calls back. */
  boolean checkIfDue(IntPredicate hasFile, Runnable done) {
    if (restTicks > 0) {
      return false;
    }
    int partition = next;
    next = (next + 1) % context.firstLayout().partitions();
    if (!hasFile.test(partition)) {
      return false;
    }
    Consumer<OptionalLong> finish =
        bytes ->
            context
                .loop()
                .execute(
                    () -> {
                      damaged.set(partition, bytes.isEmpty());
                      restTicks = Math.max(MIN_REST_TICKS, bytes.orElse(0) / BYTES_PER_TICK);
                      done.run();
                    });
    files.execute(
        () -> {
          try {
            readOn(new BlockFile.Reader(context.disk(), PartitionFile.name(partition)), 0, finish);
          } catch (DiskException damage) {
            onDamage(damage, finish);
          }
        });
    return true;
  }

  /** A block at a time. It tells the file's size, or nothing if that is damaged or unreadable. */
  private void readOn(BlockFile.Reader reader, long bytes, Consumer<OptionalLong> done) {
    try {
      int more = reader.next().remaining();
      if (more > 0) {
        files.execute(() -> readOn(reader, bytes + more, done));
        return;
      }
      done.accept(OptionalLong.of(bytes));
    } catch (DiskException damage) {
      onDamage(damage, done);
    }
    reader.close();
  }

  private static void onDamage(DiskException damage, Consumer<OptionalLong> done) {
    LOG.warn("Writing a checkpoint again, since {}. See to this disk", damage.getMessage());
    done.accept(OptionalLong.empty());
  }
}
