package io.signalbox.runtime;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A flat directory of append-only files. Calls block, may come from any loop, and throw {@link
 * DiskException} when they fail.
 *
 * <p>Changes to names are durable when they return. A file's bytes are durable only once synced: a
 * crash may keep any part of the rest, in any order. It may also leave junk after the last byte,
 * unless the file has been truncated since that was appended.
 */
public interface Disk {
  /** The file in which an operator finds the {@linkplain #note note}. It is never listed. */
  String LOCK_NAME = "lock";

  /** The names of all files, sorted. */
  List<String> list();

  /** Opens a file that exists. */
  File open(String name);

  /** Makes an empty file, in place of any of that name. It is durable once it has been renamed. */
  File create(String name);

  /** Gives a file another name at one stroke, in place of any of that name. */
  void rename(String from, String to);

  /**
   * As {@link #rename}, but the file that is replaced gets the other's name, so that its room can
   * be used again. A disk that cannot do that frees it. Neither file may be open.
   */
  default void exchange(String from, String to) {
    rename(from, to);
  }

  /** Harmless if there is no such file. */
  void delete(String name);

  /**
   * Keeps one number beside the files, without waiting for the disk. It outlives the process, but
   * after a power failure an earlier one may be there, or zero.
   */
  void note(long number);

  long lastNote();

  /** Makes the note zero, and waits until no earlier one can come back. */
  void clearNote();

  /** About how many more bytes it would take. */
  long freeBytes();

  /**
   * An open file, which outlives a change to its name. One loop reads and writes it, while another
   * may sync and close it.
   */
  interface File extends AutoCloseable {
    long size();

    /** Reads a part of the file, which must all be there, into a new array. */
    ByteBuffer read(long offset, int length);

    /** Adds a copy of the buffers' remaining bytes. Positions stay. */
    void append(ByteBuffer... parts);

    /** Makes the file exactly this long, and all of it durable. It must not grow. */
    void truncate(long size);

    /**
     * Makes the file empty but keeps its room, since a sync that need not grow a file takes half as
     * long. Until it is truncated, what it held may show as junk after its last byte.
     */
    void rewind();

    /** Makes durable all that was appended before this call. */
    void sync();

    /** Harmless if it is closed already. */
    @Override
    void close();
  }
}
