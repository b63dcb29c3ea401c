package io.signalbox.cli.config;

import com.sun.management.OperatingSystemMXBean;
import io.signalbox.cli.common.CommandFailure;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Chooses a node's heap. A JVM must be told that as it starts, so the launcher first runs this in a
 * small one. See journal/decisions/operations/sizing-the-heap-in-java.md.
 *
 * @param totalBytes the machine's memory, or its cgroup's limit, as from systemd's MemoryMax
 * @param availableBytes what is free of it, or zero if that cannot be told
 * @param nodes how many share it
 * @param given the operator's JVM options
 */
public record NodeMemory(long totalBytes, long availableBytes, int nodes, String given) {
  private static final long MIB = 1 << 20;
  private static final long MIN_HEAP = 64 * MIB;
  private static final long MAX_HEAP = 2048 * MIB;
  private static final long MIN_SERVER_HEAP = 512 * MIB;

  /** ZGC would need more memory mappings for a larger one than Linux allows by default. */
  private static final long MAX_SERVER_HEAP = 20 * 1024 * MIB;

  private static final String STORE_HEAP = "signalbox.store-heap";

  /**
   * With very much memory a store node's heap is this part of it, up to twice the usual most. Its
   * order log then has more room, and so calls for fewer checkpoints of all that data.
   */
  private static final int MEMORY_PER_LARGE_HEAP = 16;

  /**
   * What is in flight has bounds that do not shrink with the heap, and in a small one ZGC gives
   * each large value 2 MB.
   */
  private static final long BURST = 256 * MIB;

  /** Prints the options that follow the operator's, for the command in the arguments. */
  public static void main(String[] arguments) {
    long total =
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    var memory =
        new NodeMemory(
            total,
            Math.min(total, availableOnMachine()),
            Math.max(1, Integer.parseInt(environment("SIGNALBOX_NODES_HERE").orElse("1"))),
            environment("SIGNALBOX_JAVA_OPTS").orElse(""));
    List<String> options =
        switch (arguments[0]) {
          case "store" -> memory.forStore(configured(arguments));
          case "combined" -> memory.forCombined(configured(arguments));
          default -> memory.forServer();
        };
    System.out.println(String.join(" ", options));
  }

  /** The part of this process's heap by which its store node sets its bounds. */
  public static long heapOfStoreNode() {
    return Long.getLong(STORE_HEAP, Runtime.getRuntime().maxMemory());
  }

  /** The same for its server. */
  public static long heapOfServer() {
    return Runtime.getRuntime().maxMemory() - Long.getLong(STORE_HEAP, 0);
  }

  /**
   * A thread that touches memory for the first time stalls, on a virtual machine for seconds a GB.
   * So a server takes a part of the free memory before it serves. It goes beyond that only if it
   * must: otherwise the collector would fill all that it may with garbage.
   */
  List<String> forServer() {
    long heap = serversFirstHeap();
    if (heap / MIB <= MIN_HEAP / MIB || last("-Xm[sx]|RAMPercentage|HeapSize").isPresent()) {
      return List.of();
    }
    List<String> options = new ArrayList<>();
    options.add(size("-Xms", heap));
    options.add(size("-XX:SoftMaxHeapSize=", heap));
    addUnlessGiven(options, "AlwaysPreTouch", "-XX:+AlwaysPreTouch");
    addUnlessGiven(options, "ZUncommit\\b", "-XX:-ZUncommit");
    return options;
  }

  /**
   * A store node keeps its data outside the heap, so the heap gets only a share of its memory. That
   * is store.memory, or else what would have been the largest heap. The node touches its initial
   * heap in the background, so that a restart does not wait for that.
   */
  List<String> forStore(Optional<Long> configured) {
    boolean hasMax = given.contains("-Xmx");
    long memory = configured.orElseGet(this::largestHeap);
    if ((configured.isPresent() && hasMax) || memory < MIN_HEAP) {
      return List.of();
    }
    return options(memory, memory, storesLargestHeap(memory), storesUsualHeap(memory));
  }

  /**
   * Both roles share the memory that a store node alone would have, and each sets its bounds by its
   * own part of the heap. With both store.memory and -Xmx, the latter is the heap.
   */
  List<String> forCombined(Optional<Long> configured) {
    long all = largestHeap();
    long memory = configured.orElse(all - Math.min(MAX_SERVER_HEAP, all / 8 * 3));
    long ofStore = storesLargestHeap(memory);
    long ofServer = Math.clamp(all - memory, Math.min(all / 2, MIN_SERVER_HEAP), MAX_SERVER_HEAP);
    if (configured.isPresent() && given.contains("-Xmx")) {
      ofStore = Math.min(ofStore, all / 2);
      ofServer = all - ofStore;
    }
    long usual =
        Math.min(ofStore, storesUsualHeap(memory))
            + Math.min(ofServer, Math.max(MIN_HEAP, serversFirstHeap()));
    // A server's buffers lie outside the heap, and it bounds them by its part of that.
    List<String> options = options(memory, memory + ofServer, ofStore + ofServer, usual);
    options.add("-D" + STORE_HEAP + "=" + ofStore);
    return options;
  }

  private long serversFirstHeap() {
    return Math.min(MAX_HEAP, availableBytes / 10 / ((nodes + 2) / 2));
  }

  private static long storesLargestHeap(long memory) {
    return Math.min(storesHeapLimit(memory), MIN_HEAP + memory / 4 + BURST);
  }

  private static long storesUsualHeap(long memory) {
    return Math.min(storesHeapLimit(memory) / 2, MIN_HEAP + memory / 4);
  }

  private static long storesHeapLimit(long memory) {
    return Math.clamp(memory / MEMORY_PER_LARGE_HEAP, MAX_HEAP, 2 * MAX_HEAP);
  }

  private List<String> options(long memory, long direct, long largest, long soft) {
    boolean isTouched = !given.contains("-Xmx") || given.contains("-Xms");
    List<String> options = new ArrayList<>();
    addUnlessGiven(options, "MaxDirectMemorySize", "-XX:MaxDirectMemorySize=" + direct);
    options.add("-Dsignalbox.memory=" + memory);
    options.add(size("-Xmx", largest));
    options.add(size("-XX:SoftMaxHeapSize=", soft));
    options.add(size("-Xms", isTouched ? soft : MIN_HEAP));
    return options;
  }

  /** The node itself says what is wrong with its options or its file. */
  static Optional<Long> configured(String... arguments) {
    try {
      return ConfigurationOptions.peek(Settings.STORE_MEMORY, arguments);
    } catch (CommandFailure | InvalidPathException _) {
      return Optional.empty();
    }
  }

  private long largestHeap() {
    if (last("(?:-Xmx|-XX:MaxHeapSize=)([0-9]{1,18})([kKmMgGtT]?)").orElse(null)
        instanceof MatchResult size) {
      String unit = size.group(2).toLowerCase(Locale.ROOT);
      return Long.parseLong(size.group(1)) << (unit.isEmpty() ? 0 : 10 + 10 * "kmgt".indexOf(unit));
    }
    double part =
        last("MaxRAMPercentage=([0-9]+(\\.[0-9]+)?)")
            .map(percent -> Double.parseDouble(percent.group(1)) / 100)
            .orElse(0.8 / nodes);
    return (long) (totalBytes * part) / MIB * MIB;
  }

  private void addUnlessGiven(List<String> options, String name, String option) {
    if (last(name).isEmpty()) {
      options.add(option);
    }
  }

  /** Of an option that is given twice, the JVM takes the last. */
  private Optional<MatchResult> last(String regex) {
    return Pattern.compile(regex).matcher(given).results().reduce((_, later) -> later);
  }

  private static String size(String option, long bytes) {
    return option + bytes / MIB + "m";
  }

  private static Optional<String> environment(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isEmpty());
  }

  /** The JDK's figure for free memory leaves out the page cache, which Linux would give up. */
  private static long availableOnMachine() {
    try {
      for (String line : Files.readAllLines(Path.of("/proc/meminfo"))) {
        if (line.startsWith("MemAvailable:")) {
          return Long.parseLong(line.replaceAll("\\D", "")) << 10;
        }
      }
    } catch (IOException _) {
      // This is no Linux.
    }
    return 0;
  }
}
