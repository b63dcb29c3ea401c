package io.signalbox.bench.summary;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedStackTrace;
import jdk.jfr.consumer.RecordedThread;
import jdk.jfr.consumer.RecordingFile;

/** What async-profiler recorded of some processes of one role, in one stretch of time. */
final class Profile {
  private static final String OWN_CODE = "io.signalbox.";

  /** A recording has one object for all the samples that share a stack. */
  private record Stack(String thread, RecordedStackTrace trace) {}

  final Map<String, Long> samplesByCategory = new HashMap<>();
  final Map<String, Long> bytesByCategory = new HashMap<>();

  /** By the innermost of Signalbox's own classes on the stack. */
  final Map<String, Long> bytesByClass = new HashMap<>();

  private final Categories categories;
  private final long fromMillis;
  private final long toMillis;

  Profile(String role, long fromMillis, long toMillis) throws IOException {
    categories = new Categories(role);
    this.fromMillis = fromMillis;
    this.toMillis = toMillis;
  }

  void add(Path recording) throws IOException {
    Map<Stack, Long> samples = new HashMap<>();
    Map<Stack, Long> bytes = new HashMap<>();
    try (RecordingFile file = new RecordingFile(recording)) {
      while (file.hasMoreEvents()) {
        RecordedEvent event = file.readEvent();
        long millis = event.getStartTime().toEpochMilli();
        if (millis < fromMillis || millis > toMillis) {
          continue;
        }
        switch (event.getEventType().getName()) {
          case "jdk.ExecutionSample" ->
              samples.merge(stackOf(event, "sampledThread"), 1L, Long::sum);
          case "jdk.ObjectAllocationInNewTLAB" ->
              bytes.merge(stackOf(event, "eventThread"), event.getLong("tlabSize"), Long::sum);
          default -> {}
        }
      }
    }
    samples.forEach(
        (stack, count) ->
            samplesByCategory.merge(
                categories.of(stack.thread, framesOf(stack)), count, Long::sum));
    bytes.forEach(
        (stack, count) -> {
          List<String> frames = framesOf(stack);
          bytesByCategory.merge(categories.of(stack.thread, frames), count, Long::sum);
          bytesByClass.merge(ownClassIn(frames), count, Long::sum);
        });
  }

  private static Stack stackOf(RecordedEvent event, String threadField) {
    RecordedThread thread = event.getThread(threadField);
    return new Stack(
        thread == null ? "" : String.valueOf(thread.getOSName()), event.getStackTrace());
  }

  private static List<String> framesOf(Stack stack) {
    return stack.trace == null
        ? List.of()
        : stack.trace.getFrames().stream()
            .map(frame -> frame.getMethod().getType().getName() + "." + frame.getMethod().getName())
            .toList();
  }

  private static String ownClassIn(List<String> frames) {
    return frames.stream()
        .filter(frame -> frame.startsWith(OWN_CODE))
        .findFirst()
        .map(frame -> frame.replaceFirst("^[a-z.]+(\\w+).*", "$1"))
        .orElse(Categories.OTHER);
  }
}
