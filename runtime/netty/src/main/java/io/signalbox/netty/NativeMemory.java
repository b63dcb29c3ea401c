package io.signalbox.netty;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.signalbox.runtime.Memory;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * Memory outside the heap, on {@link HugePages} where the kernel gives them. A thread that touches
 * memory for the first time stalls, on a virtual machine for seconds a GB, so one of its own does
 * that a few regions ahead.
 */
@SuppressWarnings("restricted") // An arena would touch its memory before the kernel is advised.
public final class NativeMemory implements Memory {
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int SMALL_PAGE_BYTES = 4 << 10;
  private static final int MAX_REGION_BYTES = 32 << 20;
  private static final int LEAST_REGIONS = 128;
  private static final int REGIONS_AHEAD = 2;

  private static final MethodHandle ALIGNED_ALLOC =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("aligned_alloc"),
              FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));

  private final int regionBytes;
  private final BlockingQueue<ByteBuffer> touched = new ArrayBlockingQueue<>(REGIONS_AHEAD);

  private NativeMemory(int regionBytes) {
    this.regionBytes = regionBytes;
  }

  /** For a process that will take up to about so much, and keeps it until it ends. */
  public static Memory start(long mostBytes) {
    long share = Long.highestOneBit(mostBytes / LEAST_REGIONS);
    NativeMemory memory = new NativeMemory(Math.clamp(share, HUGE_PAGE_BYTES, MAX_REGION_BYTES));
    Thread.ofPlatform().name("store-memory").daemon().start(memory::touchAhead);
    return memory;
  }

  @Override
  public int regionBytes() {
    return regionBytes;
  }

  @Override
  public ByteBuffer newRegion() {
    return touched.poll() instanceof ByteBuffer region ? region : allocate();
  }

  private void touchAhead() {
    try {
      while (true) {
        ByteBuffer region = allocate();
        for (int at = 0; at < regionBytes; at += SMALL_PAGE_BYTES) {
          region.put(at, (byte) 0);
        }
        touched.put(region);
      }
    } catch (InterruptedException _) {
      // Regions are then touched by those who use them.
    }
  }

  private ByteBuffer allocate() {
    MemorySegment region;
    try {
      region =
          (MemorySegment) ALIGNED_ALLOC.invokeExact((long) HUGE_PAGE_BYTES, (long) regionBytes);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    if (region.address() == 0) {
      throw new OutOfMemoryError("the system has no more memory for the store's data");
    }
    HugePages.askFor(region.address(), regionBytes);
    return region.reinterpret(regionBytes).asByteBuffer();
  }
}
