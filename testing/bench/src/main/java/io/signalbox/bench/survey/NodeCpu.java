package io.signalbox.bench.survey;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The nanoseconds that the threads of some processes have run. It leaves out the compilers. */
record NodeCpu(Map<Path, Long> threads) {
  static NodeCpu of(List<Long> pids) {
    Map<Path, Long> threads = new HashMap<>();
    for (long pid : pids) {
      try (var tasks = Files.list(Path.of("/proc/" + pid + "/task"))) {
        tasks.forEach(task -> read(task, threads));
      } catch (IOException _) {
        // The process has ended, or this is not Linux.
      }
    }
    return new NodeCpu(threads);
  }

  double microsSince(NodeCpu earlier) {
    return threads.entrySet().stream()
            .mapToLong(now -> now.getValue() - earlier.threads.getOrDefault(now.getKey(), 0L))
            .sum()
        / 1e3;
  }

  private static void read(Path task, Map<Path, Long> into) {
    try {
      if (!Files.readString(task.resolve("comm")).contains("Compiler")) {
        String times = Files.readString(task.resolve("schedstat"));
        into.put(task, Long.parseLong(times.substring(0, times.indexOf(' '))));
      }
    } catch (IOException _) {
      // The thread has ended.
    }
  }
}
