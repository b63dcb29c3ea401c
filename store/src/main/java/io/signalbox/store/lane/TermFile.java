package io.signalbox.store.lane;

import io.signalbox.runtime.Disk;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.disk.Damage;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A replica's Raft term on disk. Its vote is not kept: a replica that starts takes it as cast.
 *
 * <p>The file is first written when the replica joins its lane, and is removed before a damaged log
 * is cut short. So it also says that the replica is <i>whole</i>: as far as it knows, it has lost
 * nothing.
 */
final class TermFile {
  private final Disk disk;
  private final String name;
  private int term;
  private boolean whole;

  TermFile(int lane, Disk disk) {
    this.disk = disk;
    this.name = "lane-" + lane + ".term";
    try {
      term = BlockFile.readFirstBlock(disk, name).getInt();
      whole = true;
    } catch (Damage missingOrCorrupt) {
      // Peers know every term that matters, and a replica without peers needs only its log's.
      whole = false;
    }
  }

  int term() {
    return term;
  }

  boolean isWhole() {
    return whole;
  }

  void save(int newTerm) {
    if (!whole || newTerm != term) {
      BlockFile.write(disk, name, List.of(ByteBuffer.allocate(Integer.BYTES).putInt(0, newTerm)));
      term = newTerm;
      whole = true;
    }
  }

  void markDamaged() {
    disk.delete(name);
    whole = false;
  }
}
