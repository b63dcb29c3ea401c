package io.signalbox.runtime;

/**
 * A few numbers in memory that may outlive the process, but never the machine. One process has them
 * at a time. The next finds either every store that was made, or only zeros. A store costs no
 * system call.
 */
public interface Mark {
  int SLOTS = 256;

  /** One that lasts only as long as somebody keeps the object. */
  static Mark inHeap() {
    long[] slots = new long[SLOTS];
    return new Mark() {
      @Override
      public long get(int slot) {
        return slots[slot];
      }

      @Override
      public void set(int slot, long value) {
        slots[slot] = value;
      }
    };
  }

  long get(int slot);

  void set(int slot, long value);

  /** Whether the disk's files are known to be copies of those that a process wrote. */
  default boolean isDiskACopy() {
    return false;
  }

  /** From now on they count as the originals. */
  default void adoptDisk() {}
}
