package io.signalbox.netty;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.ByteOrder.BIG_ENDIAN;

import io.netty.util.internal.PlatformDependent;
import io.signalbox.runtime.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Memory outside the heap, on {@link HugePages} where the kernel gives them. A thread that touches
 * memory for the first time stalls, on a virtual machine for seconds a GB, so one of its own does
 * that a few regions ahead.
 *
 * <p>All the regions lie in one range of addresses, which takes no memory where it is not used. So
 * an access needs no table of regions.
 */
@SuppressWarnings("restricted") // An arena would touch all of its memory.
public final class NativeMemory extends Memory {
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int SMALL_PAGE_BYTES = 4 << 10;
  private static final int MAX_REGION_BYTES = 32 << 20;
  private static final int LEAST_REGIONS = 128;
  private static final int REGIONS_AHEAD = 2;

  private static final int READABLE = 1;
  private static final int WRITABLE = 3;
  private static final int NOT_NEEDED = 4;
  private static final int PRIVATE_ANONYMOUS = PlatformDependent.isOsx() ? 0x1002 : 0x22;

  private static final ValueLayout.OfChar CHAR =
      ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(BIG_ENDIAN);
  private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(BIG_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(BIG_ENDIAN);

  /** The compiler drops most checks of a constant segment. {@link #place} checks the bounds. */
  private static final MemorySegment PROCESS = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  static {
    // Loading the classes of these later would discard all compiled code that touches the memory.
    try (Arena confined = Arena.ofConfined()) {
      confined.allocate(1).copyFrom(MemorySegment.ofArray(new byte[1]));
    }
  }

  private final MemorySegment all = reserve();
  private final long base = all.address();
  private final AtomicLong nextRegion = new AtomicLong(HUGE_PAGE_BYTES);

  private final int regionBytes;
  private final BlockingQueue<Long> touched = new ArrayBlockingQueue<>(REGIONS_AHEAD);

  private final Thread toucher =
      Thread.ofPlatform().name("store-memory").daemon().unstarted(this::touchAhead);

  private NativeMemory(int regionBytes) {
    this.regionBytes = regionBytes;
  }

  /** For a node that will take up to about so much. */
  public static NativeMemory start(long mostBytes) {
    long share = Long.highestOneBit(mostBytes / LEAST_REGIONS);
    NativeMemory memory = new NativeMemory(Math.clamp(share, HUGE_PAGE_BYTES, MAX_REGION_BYTES));
    memory.toucher.start();
    return memory;
  }

  /** Gives all of it back to the system, once its node has stopped. */
  public void release() {
    toucher.interrupt();
    while (toucher.isAlive()) {
      Thread.onSpinWait();
    }
    change("madvise", all.asSlice(0, nextRegion.get()), NOT_NEEDED);
  }

  @Override
  public int regionBytes() {
    return regionBytes;
  }

  @Override
  public long newRegion() {
    return touched.poll() instanceof Long region ? region : allocate();
  }

  @Override
  public char getChar(long address) {
    return PROCESS.get(CHAR, place(address));
  }

  @Override
  public void putChar(long address, char value) {
    PROCESS.set(CHAR, place(address), value);
  }

  @Override
  public int getInt(long address) {
    return PROCESS.get(INT, place(address));
  }

  @Override
  public void putInt(long address, int value) {
    PROCESS.set(INT, place(address), value);
  }

  @Override
  public long getLong(long address) {
    return PROCESS.get(LONG, place(address));
  }

  @Override
  public void putLong(long address, long value) {
    PROCESS.set(LONG, place(address), value);
  }

  @Override
  public void get(long address, byte[] target, int offset, int length) {
    MemorySegment.copy(PROCESS, JAVA_BYTE, place(address), target, offset, length);
  }

  @Override
  public void put(long address, byte[] source, int offset, int length) {
    MemorySegment.copy(source, offset, PROCESS, JAVA_BYTE, place(address), length);
  }

  @Override
  public void copy(long source, long target, int length) {
    // The shorter call would inline loops for small sizes, which are slower.
    MemorySegment.copy(
        PROCESS, JAVA_BYTE, place(source), PROCESS, JAVA_BYTE, place(target), length);
  }

  /** The reserve goes on past the last address, so no access from there can leave it. */
  private long place(long address) {
    return base + Objects.checkIndex(address, MAX_BYTES);
  }

  private void touchAhead() {
    try {
      while (true) {
        long region = allocate();
        for (int at = 0; at < regionBytes; at += SMALL_PAGE_BYTES) {
          putLong(region + at, 0);
        }
        touched.put(region);
      }
    } catch (InterruptedException _) {
      // Regions are then touched by those who use them.
    }
  }

  private long allocate() {
    long region = nextRegion.getAndAdd(regionBytes);
    change("mprotect", all.asSlice(region, regionBytes), WRITABLE);
    HugePages.askFor(all.address() + region, regionBytes);

    return region;
  }

  private static void change(String call, MemorySegment part, int how) {
    var type = FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    call(call, type, part.address(), part.byteSize(), how);
  }

  /** What cannot be written does not count, even for a kernel that never overcommits. */
  private static MemorySegment reserve() {
    var mmap =
        FunctionDescriptor.of(
            JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    long bytes = MAX_BYTES + HUGE_PAGE_BYTES + Integer.MAX_VALUE;
    long start = call("mmap", mmap, 0L, bytes, READABLE, PRIVATE_ANONYMOUS, -1, 0L);
    return MemorySegment.ofAddress(start + Math.floorMod(-start, HUGE_PAGE_BYTES))
        .reinterpret(MAX_BYTES);
  }

  private static long call(String name, FunctionDescriptor type, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    Number result;
    try {
      result =
          (Number)
              linker
                  .downcallHandle(linker.defaultLookup().findOrThrow(name), type)
                  .invokeWithArguments(arguments);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    if (result.longValue() == -1) {
      throw new OutOfMemoryError("the system has no more memory for the store's data");
    }
    return result.longValue();
  }
}
