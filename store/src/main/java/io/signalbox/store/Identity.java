package io.signalbox.store;

import io.signalbox.runtime.Disk;
import io.signalbox.runtime.DiskException;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.disk.Damage;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.RecordCodec;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Which cluster a disk belongs to, and as which node. Names repeat, so a cluster also has a random
 * id, which its first node draws when all nodes have empty disks. A node touches none of its data
 * until most nodes have shown the same id, and stops if most show another.
 */
final class Identity {
  private static final String FILE = "identity";

  private final StoreSettings settings;
  private final int self;
  private final Disk disk;
  private long clusterId;

  Identity(StoreSettings settings, int self, Disk disk) {
    this.settings = settings;
    this.self = self;
    this.disk = disk;
    disk.list().stream().filter(name -> name.endsWith(BlockFile.DRAFT)).forEach(disk::delete);
    try {
      Message.Hello stored =
          (Message.Hello) RecordCodec.decode(BlockFile.readFirstBlock(disk, FILE));
      clusterId = stored.clusterId();
      if (!stored.equals(hello())) {
        throw new DiskException(
            "this disk belongs to %s, but the configuration says %s"
                .formatted(describe(stored), describe(hello())));
      }
    } catch (Damage missingOrCorrupt) {
      if (settings.nodes().size() == 1 && !disk.list().isEmpty()) {
        throw missingOrCorrupt;
      }
    }
  }

  /** Zero while it has none. */
  long clusterId() {
    return clusterId;
  }

  /** How this node introduces itself. */
  Message.Hello hello() {
    return new Message.Hello(
        Message.Hello.PROTOCOL,
        Message.Role.PEER,
        settings.cluster(),
        settings.shape(),
        clusterId,
        self);
  }

  /**
   * Takes an id if it can, given those of the peers in earshot, and tells whether most share it.
   */
  boolean confirm(Collection<Long> peerIds, RandomGenerator random) {
    int nodes = settings.nodes().size();
    List<Long> known = peerIds.stream().filter(id -> id != 0).distinct().toList();
    boolean heardAll = peerIds.size() == nodes - 1;
    for (long id : known) {
      boolean isMost = Collections.frequency(peerIds, id) > nodes / 2;
      if (clusterId == 0 && (isMost || (heardAll && known.size() == 1))) {
        adopt(id);
      } else if (isMost && id != clusterId) {
        throw new DiskException(
            "this disk belongs to another cluster that is also named '%s' (its id is %x, not %x)"
                .formatted(settings.cluster(), clusterId, id));
      }
    }
    if (clusterId == 0 && self == 0 && heardAll && known.isEmpty()) {
      adopt(random.nextLong(1, Long.MAX_VALUE));
    }
    return clusterId != 0 && 1 + Collections.frequency(peerIds, clusterId) > nodes / 2;
  }

  static String describe(Message.Hello hello) {
    return "node %d of cluster '%s', with %s (format %x)"
        .formatted(hello.node() + 1, hello.cluster(), hello.shape(), hello.protocol());
  }

  private void adopt(long id) {
    clusterId = id;
    BlockFile.write(disk, FILE, List.of(RecordCodec.encode(hello())));
  }
}
