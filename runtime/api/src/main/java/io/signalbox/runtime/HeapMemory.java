package io.signalbox.runtime;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.BIG_ENDIAN;

import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Small arrays, which go with their node. A process that also has a real node should not use them.
 */
public class HeapMemory extends Memory {
  private static final VarHandle CHARS = byteArrayViewVarHandle(char[].class, BIG_ENDIAN);
  private static final VarHandle INTS = byteArrayViewVarHandle(int[].class, BIG_ENDIAN);
  private static final VarHandle LONGS = byteArrayViewVarHandle(long[].class, BIG_ENDIAN);

  private final long firstAddress;
  private volatile byte[][] regions = {};

  public HeapMemory() {
    this(MIN_REGION_BYTES);
  }

  /** The address must be one that a region may have. */
  public HeapMemory(long firstAddress) {
    this.firstAddress = firstAddress;
  }

  @Override
  public int regionBytes() {
    return MIN_REGION_BYTES;
  }

  @Override
  public synchronized long newRegion() {
    byte[][] more = Arrays.copyOf(regions, regions.length + 1);
    more[more.length - 1] = new byte[MIN_REGION_BYTES];
    regions = more;
    return firstAddress + (more.length - 1L) * MIN_REGION_BYTES;
  }

  @Override
  public char getChar(long address) {
    return (char) CHARS.get(regionOf(address), offsetOf(address));
  }

  @Override
  public void putChar(long address, char value) {
    CHARS.set(regionOf(address), offsetOf(address), value);
  }

  @Override
  public int getInt(long address) {
    return (int) INTS.get(regionOf(address), offsetOf(address));
  }

  @Override
  public void putInt(long address, int value) {
    INTS.set(regionOf(address), offsetOf(address), value);
  }

  @Override
  public long getLong(long address) {
    return (long) LONGS.get(regionOf(address), offsetOf(address));
  }

  @Override
  public void putLong(long address, long value) {
    LONGS.set(regionOf(address), offsetOf(address), value);
  }

  @Override
  public void get(long address, byte[] target, int offset, int length) {
    System.arraycopy(regionOf(address), offsetOf(address), target, offset, length);
  }

  @Override
  public void put(long address, byte[] source, int offset, int length) {
    System.arraycopy(source, offset, regionOf(address), offsetOf(address), length);
  }

  @Override
  public void copy(long source, long target, int length) {
    if (length > 0) {
      System.arraycopy(
          regionOf(source), offsetOf(source), regionOf(target), offsetOf(target), length);
    }
  }

  private byte[] regionOf(long address) {
    return regions[(int) ((address - firstAddress) / MIN_REGION_BYTES)];
  }

  private static int offsetOf(long address) {
    return (int) address & MIN_REGION_BYTES - 1;
  }
}
