package io.signalbox.bench.run;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.signalbox.bench.report.Host;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Watches the machine itself: its steal, the speed of a core, and the time of a sync. Its thread
 * takes about a thousandth of a core.
 */
final class HostProbe implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final int ROUNDS = 20_000;

  /** The least of so many tries is free of interrupts. */
  private static final int TRIES = 3;

  /** Enough for the JVM's better compiler to take the work. */
  private static final int WARM_UP_SAMPLES = 500;

  private static final int SAMPLES_AT_REST = 25;
  private static final Duration INTERVAL_AT_REST = Duration.ofMillis(10);

  private static final int BLOCK_BYTES = 4096;

  /** The whole machine's idle and stolen time, as Linux counts them. */
  private record Times(int cores, long atNanos, long idleNanos, long stolenNanos) {
    private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();
    private static final int IDLE_COLUMN = 4;
    private static final int IO_WAIT_COLUMN = 5;
    private static final int STOLEN_COLUMN = 8;

    /** Null on another system. */
    static Times read() {
      try {
        List<String> lines = Files.readAllLines(Path.of("/proc/stat"));
        String[] all = lines.getFirst().split(" +", -1);
        return new Times(
            (int) lines.stream().filter(line -> line.startsWith("cpu")).count() - 1,
            System.nanoTime(),
            (Long.parseLong(all[IDLE_COLUMN]) + Long.parseLong(all[IO_WAIT_COLUMN])) * TICK_NANOS,
            Long.parseLong(all[STOLEN_COLUMN]) * TICK_NANOS);
      } catch (IOException _) {
        return null;
      }
    }
  }

  private final FileChannel file;
  private final ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
  private volatile boolean isClosed;
  private long fastestNanos = Long.MAX_VALUE;

  /** Used by the next run of the work, so that the compiler cannot leave one out. */
  private long result = 1;

  /** Null between stages. */
  private Host current;

  /** Syncs a file of its own in that directory, or none if it is null. */
  HostProbe(Path directory) throws IOException {
    file =
        directory == null
            ? null
            : FileChannel.open(
                Files.createTempFile(directory, "sync-probe", ""), WRITE, DELETE_ON_CLOSE);
  }

  HostProbe start() {
    Thread.ofPlatform().name("host-probe").daemon().start(this::run);
    return this;
  }

  /** Adds what it sees to the host's figures, until the call that it gives. */
  synchronized Runnable begin(Host host) {
    current = host;
    Times before = Times.read();
    return () -> end(host, before);
  }

  /** Takes a quarter of a second, in which the caller must offer no load. */
  void sampleAtRest(Host host) {
    for (int sample = 0; sample < SAMPLES_AT_REST; sample++) {
      LockSupport.parkNanos(INTERVAL_AT_REST.toNanos());
      synchronized (this) {
        host.addProbeAtRest(timeWork(), fastestNanos);
      }
    }
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    if (file != null) {
      file.close();
    }
  }

  private synchronized void end(Host host, Times before) {
    current = null;
    Times now = Times.read();
    if (before != null && now != null) {
      host.addTime(
          now.cores,
          now.atNanos - before.atNanos,
          Math.max(0, now.idleNanos - before.idleNanos),
          now.stolenNanos - before.stolenNanos);
    }
  }

  private void run() {
    for (int sample = 0; sample < WARM_UP_SAMPLES; sample++) {
      timeWork();
    }
    try {
      while (!isClosed) {
        LockSupport.parkNanos(INTERVAL.toNanos());
        long workNanos = timeWork();
        long syncNanos = file == null ? 0 : timeSync();
        note(workNanos, syncNanos);
      }
    } catch (IOException failure) {
      if (!isClosed) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private synchronized void note(long workNanos, long syncNanos) {
    if (current != null) {
      current.addProbe(workNanos, fastestNanos);
      if (file != null) {
        current.addSync(syncNanos);
      }
    }
  }

  private synchronized long timeWork() {
    long leastNanos = Long.MAX_VALUE;
    for (int tried = 0; tried < TRIES; tried++) {
      long beganNanos = System.nanoTime();
      result = work(result);
      leastNanos = Math.min(leastNanos, System.nanoTime() - beganNanos);
    }
    fastestNanos = Math.min(fastestNanos, leastNanos);
    return leastNanos;
  }

  /**
   * Five independent chains of additions fill a core's adders. So they slow down when the core's
   * other hardware thread is busy, which the steal does not show.
   */
  private static long work(long seed) {
    long a = seed, b = seed + 1, c = seed + 2, d = seed + 3, e = seed + 4;
    long v = 5, w = 6, x = 7, y = 8, z = 9;
    for (int round = 0; round < ROUNDS; round++) {
      a += v;
      b += w;
      c += x;
      d += y;
      e += z;
      v ^= a;
      w ^= b;
      x ^= c;
      y ^= d;
      z ^= e;
    }
    return v + w + x + y + z;
  }

  /** The block is written in place, as a log's are, so the file system has nothing to add. */
  private long timeSync() throws IOException {
    long beganNanos = System.nanoTime();
    file.write(block.clear().putLong(0, result), 0);
    file.force(false);
    return System.nanoTime() - beganNanos;
  }
}
