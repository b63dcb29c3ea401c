package io.signalbox.store.disk;

import io.signalbox.runtime.Disk;
import java.util.SplittableRandom;

/**
 * Writes each of a series of {@link BlockFile}s over the one that the last replaced, so that the
 * disk neither finds nor frees room for them. That is a form of format 0.6. A restart deletes the
 * spare. It belongs to a loop that may wait for the disk, and has one file under way at a time.
 */
public final class SpareFile {
  private final Disk disk;
  private final String draft;
  private final SplittableRandom salts;

  /**
   * Touches no file yet.
   *
   * @param name what the spare's name begins with
   * @param seed a random number
   */
  public SpareFile(Disk disk, String name, long seed) {
    this.disk = disk;
    this.draft = name + BlockFile.TEMP_SUFFIX;
    this.salts = new SplittableRandom(seed);
  }

  /**
   * Begins the next file of this name.
   *
   * @param mostBytes a longer spare is given up, since the new file would waste it
   */
  public BlockFile.TempFile begin(String name, long mostBytes) {
    return BlockFile.TempFile.salted(disk, name, draft, emptyFile(mostBytes), salts.nextLong());
  }

  /** Gives its room back to the disk. */
  public void discard() {
    disk.delete(draft);
  }

  private Disk.File emptyFile(long mostBytes) {
    if (disk.list().contains(draft)) {
      Disk.File old = disk.open(draft);
      if (old.size() <= mostBytes && BlockFile.isSalted(old)) {
        old.rewind();
        return old;
      }
      old.close();
      discard();
    }
    return disk.create(draft);
  }
}
