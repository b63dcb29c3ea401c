package io.signalbox.runtime;

/**
 * The memory that a node manages by itself. It comes in regions of one size, which the node keeps
 * until it ends. No access may cross the end of a region. Numbers are big-endian, and need not be
 * aligned. Any loop may call this.
 *
 * <p>It is no interface, so that a process with only one kind makes these calls without any check.
 */
public abstract class Memory {
  public static final int MIN_REGION_BYTES = 128 << 10;

  /** Every address is positive, and less than this. */
  public static final long MAX_BYTES = 256L << 30;

  /** A power of two, and at least {@link #MIN_REGION_BYTES}. */
  public abstract int regionBytes();

  /** Its address is a multiple of {@link #MIN_REGION_BYTES}. It may hold any bytes at first. */
  public abstract long newRegion();

  public abstract char getChar(long address);

  public abstract int getInt(long address);

  public abstract long getLong(long address);

  public abstract void putChar(long address, char value);

  public abstract void putInt(long address, int value);

  public abstract void putLong(long address, long value);

  public abstract void get(long address, byte[] target, int offset, int length);

  public abstract void put(long address, byte[] source, int offset, int length);

  /** The two may overlap. */
  public abstract void copy(long source, long target, int length);
}
