package io.signalbox.store;

import io.signalbox.runtime.Disk;
import io.signalbox.store.disk.BlockFile;
import io.signalbox.store.disk.CorruptionException;
import io.signalbox.store.disk.StoreFiles;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.Redundancy;
import java.util.Optional;

/**
 * What was fixed when a store was founded, or a node joined it, and no setting can change.
 *
 * @param self the node as a member, if it is one
 * @param staysAlone whether the store has one node, and can never admit another
 */
public record Founding(Redundancy redundancy, Optional<Member> self, boolean staysAlone) {
  /**
   * Deletes the files of a node that its store has removed, so that it can join as a new one. It
   * tells whether it did, and leaves any other disk alone.
   */
  public static boolean emptyIfRemoved(Disk disk) {
    if (on(disk).filter(it -> it.self.isEmpty()).isEmpty()) {
      return false;
    }
    // The identity goes last, so that after a crash the rest is still known to be of no use.
    StoreFiles.on(disk).stream().filter(it -> !it.equals(Identity.FILE)).forEach(disk::delete);
    disk.delete(Identity.FILE);
    return true;
  }

  /** Empty if the disk does not say. It changes nothing there. */
  public static Optional<Founding> on(Disk disk) {
    try {
      Identity.Stored stored =
          Identity.RECORDS.decode(BlockFile.readFirstBlock(disk, Identity.FILE));
      Layout layout = stored.latest();
      boolean staysAlone =
          layout.members().size() == 1 && !disk.list().contains(Identity.MAY_GROW_FILE);
      return Optional.of(
          new Founding(layout.redundancy(), layout.member(stored.node()), staysAlone));
    } catch (CorruptionException missingOrCorrupt) {
      return Optional.empty();
    }
  }
}
