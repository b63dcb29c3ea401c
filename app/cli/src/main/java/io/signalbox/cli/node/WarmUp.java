package io.signalbox.cli.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import io.signalbox.cli.config.ClientSettings;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.config.Settings;
import io.signalbox.cli.tls.Networks;
import io.signalbox.cli.warm.ScratchClient;
import io.signalbox.cli.warm.ScratchDisk;
import io.signalbox.cli.warm.ScratchNetwork;
import io.signalbox.netty.NativeMemory;
import io.signalbox.netty.NettyRuntime;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Disk;
import io.signalbox.runtime.Mark;
import io.signalbox.runtime.Network;
import io.signalbox.store.disk.StoreFiles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Has the JVM compile a node's code before the node takes work. A whole scratch cluster with its
 * clients runs inside the process, and is thrown away. It has threads, ports on loopback, disks and
 * meters of its own, and none of the node's settings. See journal/decisions/requests/warming-up.md.
 */
public final class WarmUp {
  /**
   * Counted from the JVM's start, so that a server is ready within 10 s. Tests set it later, since
   * a starved JVM may take all of that to start.
   */
  private static final Duration END =
      Duration.ofMillis(Long.getLong("signalbox.warm-up.end-ms", 7_500));

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** A store node catches up meanwhile, and a small one needs all its heap for that. */
  private static final long MIN_HEAP_BYTES = 1 << 30;

  /** Its garbage may fill the heap, and the process then has some 400 MB outside that. */
  private static final long MIN_SPARE_MEMORY_BYTES = 1 << 30;

  /** The scratch cluster takes over a thousand, and the real node must not find them all gone. */
  private static final int MIN_FILE_DESCRIPTORS = 4096;

  private static final long REPLAYED_BYTES = 512 << 20;
  private static final int CLIENTS = 400;

  private final LongAdder successes = new LongAdder();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final List<ScratchDisk> disks = Stream.generate(ScratchDisk::new).limit(3).toList();

  private WarmUp() {}

  /** Warms up for as long as the cluster does well without this node, which may be not at all. */
  static void under(Cover cover) {
    LongPredicate goesOn = _ -> cover.holds() && isBefore(END);
    try (cover) {
      if (!goesOn.test(0)) {
        return;
      }
      var log = LoggerFactory.getLogger(WarmUp.class);
      log.info("Warming up for some seconds, since the cluster serves without this node");
      try {
        long requests = run(goesOn);
        if (cover.holds()) {
          log.info("Warmed up on {} made-up requests", requests);
        } else {
          log.info("Warming up no further: this node has work to do");
        }
      } catch (IllegalStateException broken) {
        log.warn("The warm-up failed, so this node will be slow at first", broken);
      }
      // Much of the garbage is old by now, and an idle node might keep it for hours.
      Thread.ofPlatform().name("after-warm-up").daemon().start(System::gc);
    }
  }

  static boolean isBefore(Duration uptime) {
    return ManagementFactory.getRuntimeMXBean().getUptime() < uptime.toMillis();
  }

  /** A store node with this much on its disk has seconds of real work to do before it serves. */
  static boolean isDoneByReplay(Disk disk) {
    long bytes = 0;
    for (String name : StoreFiles.on(disk)) {
      try (Disk.File file = disk.open(name)) {
        bytes += file.size();
      }
    }
    return bytes >= REPLAYED_BYTES;
  }

  /** Without its second compiler, a JVM is as fast as it will get within a second. */
  static boolean canPay() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long heapBytes = Runtime.getRuntime().maxMemory();
    long nodeBytes = Math.max(heapBytes, Long.getLong("signalbox.memory", 0));
    return jvm.getVMOption("TieredStopAtLevel").getValue().equals("4")
        && heapBytes >= MIN_HEAP_BYTES
        && ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        && unix.getMaxFileDescriptorCount() >= MIN_FILE_DESCRIPTORS
        // In a container this is its limit.
        && unix.getTotalMemorySize() - nodeBytes >= MIN_SPARE_MEMORY_BYTES;
  }

  /**
   * Tells how many requests succeeded, which is also what the condition is given.
   *
   * @throws IllegalStateException if the scratch cluster broke
   */
  static long run(LongPredicate goesOn) {
    WarmUp warmUp = new WarmUp();
    // Each thread is in the group of the one that started it.
    ThreadGroup threads = new ThreadGroup("warm-up");
    var filters = ((LoggerContext) LoggerFactory.getILoggerFactory()).getTurboFilterList();
    TurboFilter silence = new Silence(threads);
    filters.add(silence);
    CompletableFuture.runAsync(
            () -> warmUp.play(goesOn), Thread.ofPlatform().group(threads).name("warm-up")::start)
        .handle((_, thrown) -> thrown != null && warmUp.failure.complete(thrown))
        .join();
    filters.remove(silence);
    if (warmUp.failure.isDone()) {
      throw new IllegalStateException(warmUp.failure.join());
    }
    return warmUp.successes.sum();
  }

  private void play(LongPredicate goesOn) {
    Configuration scratch =
        new Configuration(Map.of())
            .with(Settings.CLUSTER_NAME, UUID.randomUUID())
            .with(Settings.STORE_MEMORY, "128m")
            .with(Settings.STORE_SHARD_LOOPS, 2)
            .with(Settings.SERVER_HOST, "127.0.0.1")
            .with(ClientSettings.SESSION_MIN_TIMEOUT, "1s")
            .with(Settings.SERVER_PORT, 0)
            .with(Settings.SERVER_PEER_PORT, 0)
            .with(Settings.SERVER_LOOPS, 2);
    List<Address> store = Stream.of(1, 2, 3).map(it -> new Address("127.0.0.1", it)).toList();
    NativeMemory memory = NativeMemory.start(0);
    try (NettyRuntime host = new NettyRuntime(failure::complete)) {
      Network loopback = Networks.betweenNodes(host, scratch);
      var nodes = new NodeProcess(scratch, host, new ScratchNetwork(loopback));
      for (int i = 0; i < store.size(); i++) {
        nodes.startStore(store, store.get(i), disks.get(i), _ -> memory, _ -> Mark.inHeap());
      }
      List<Address> servers = List.of(nodes.startServer(store), nodes.startServer(store));
      new ScratchClient.Crowd(host.newLoop("clients"), loopback, servers, successes).start(CLIENTS);
      while (goesOn.test(successes.sum()) && !failure.isDone() && hasRoom()) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    } finally {
      memory.release();
    }
  }

  private boolean hasRoom() {
    long usedBytes = disks.stream().mapToLong(ScratchDisk::usedBytes).sum();
    return usedBytes < Runtime.getRuntime().maxMemory() / 4;
  }

  /** What the scratch nodes say would be taken for news of the real one. */
  private static final class Silence extends TurboFilter {
    private final ThreadGroup threads;

    Silence(ThreadGroup threads) {
      this.threads = threads;
    }

    @Override
    public FilterReply decide(
        Marker marker, Logger logger, Level level, String text, Object[] values, Throwable cause) {
      boolean isScratch = threads.parentOf(Thread.currentThread().getThreadGroup());
      return isScratch ? FilterReply.DENY : FilterReply.NEUTRAL;
    }
  }
}
