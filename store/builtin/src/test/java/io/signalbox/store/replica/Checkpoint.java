package io.signalbox.store.replica;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.runtime.Disk;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.disk.SpareFile;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Rounds;
import java.nio.ByteBuffer;
import java.util.List;

/** Lets a test of another package see a checkpoint's bytes. */
public final class Checkpoint {
  private Checkpoint() {}

  /** Writes the file of a partition that has one row, and a salted file. */
  public static void writeExample(Disk disk) {
    Partition partition = WholeKeys.newPartition();
    WholeKeys.apply(
        partition,
        new Mutation.Set(new Key(new byte[] {1, 0, 2}), new byte[] {3}),
        Rounds.versionstamp(5, 0));
    PartitionFile file = new PartitionFile(partition, new Position(4, 5), 100);
    BlockFile.write(disk, PartitionFile.name(0), List.of(file.next(), file.next()));
    BlockFile.TempFile salted = new SpareFile(disk, "checkpoint", 1).begin("salted", 0);
    salted.add(ByteBuffer.wrap(new byte[] {1, 2}));
    salted.finish();
    salted.publish();
  }
}
