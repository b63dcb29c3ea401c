package io.signalbox.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.server.audit.AuditEvent;
import io.signalbox.server.audit.AuditLines;
import io.signalbox.server.audit.AuditLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the audit log on a thread of its own, into a few files that take turns. A slow or full
 * disk never holds up a client: events that find no room are lost, and a line says how many. Those
 * that any stranger can cause leave a quarter of the room to the others.
 */
final class AuditFile implements AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditFile.class);

  /** Several seconds of a busy server's writes. */
  static final long MAX_WAITING_BYTES = 64L << 20;

  static final int FILES = 10;

  /** The thread looks for events this often, so that no loop pays for waking it. */
  private static final Duration PAUSE = Duration.ofMillis(50);

  private static final int MAX_UNWRITTEN_CHARS = 64 << 10;
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  private record Waiting(long timeMillis, long bytes, AuditEvent event) {}

  private Path file;
  private KeptChanges kept;
  private long maxFileBytes;
  private final Counter lost;
  private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicLong unreportedLosses = new AtomicLong();
  private final StringBuilder unwritten = new StringBuilder();
  private int unwrittenEvents;
  private boolean failing;

  /** Fails if the file cannot be written. All the files together have about so many bytes. */
  AuditFile(Path file, long maxBytes, MeterRegistry meters, String operation) {
    this.file = begin(file, operation);
    this.kept = new KeptChanges(file);
    this.maxFileBytes = maxBytes / (FILES + KeptChanges.FILES);
    this.lost = meters.counter("signalbox.audit.lost");
  }

  /**
   * Notes a reload of the settings, and goes on in the given file. If that fails, nothing changes.
   */
  synchronized void reload(Path next, long maxBytes, String operation) {
    flush();
    Path former = file;
    file = begin(next, operation);
    maxFileBytes = maxBytes / (FILES + KeptChanges.FILES);
    if (!former.equals(next)) {
      kept = new KeptChanges(next);
      noteIn(former, operation);
    }
  }

  /** Notes the reload that turns auditing off. A disk that has failed must not prevent that. */
  synchronized void end(String operation) {
    flush();
    noteIn(file, operation);
  }

  private static void noteIn(Path file, String operation) {
    try {
      var _ = begin(file, operation);
    } catch (CommandFailure failure) {
      LOG.warn("The last line is lost: {}", failure.getMessage());
    }
  }

  private static Path begin(Path file, String operation) {
    try {
      Files.createDirectories(file.toAbsolutePath().getParent());
      return Files.writeString(
          file,
          now() + "\toperation=" + operation + "\tresult=success\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException failure) {
      throw new CommandFailure("cannot write the audit log " + file, failure);
    }
  }

  void startWriting() {
    Thread.ofPlatform()
        .name("audit")
        .daemon()
        .start(
            () -> {
              while (true) {
                LockSupport.parkNanos(PAUSE.toNanos());
                flush();
              }
            });
  }

  @Override
  public void record(AuditEvent event) {
    long bytes = event.heldBytes();
    long allBytes = waitingBytes.addAndGet(bytes);
    if (allBytes > MAX_WAITING_BYTES
        || (allBytes > MAX_WAITING_BYTES * 3 / 4 && AuditLines.needsNoRight(event))) {
      waitingBytes.addAndGet(-bytes);
      lose(1);
    } else {
      waiting.add(new Waiting(System.currentTimeMillis(), bytes, event));
    }
  }

  /** Writes all that is waiting. */
  synchronized void flush() {
    for (Waiting next = waiting.poll(); next != null; next = waiting.poll()) {
      String time = TIME.format(Instant.ofEpochMilli(next.timeMillis));
      unwrittenEvents++;
      AuditLines.of(next.event, line -> addLine(time, line));
      waitingBytes.addAndGet(-next.bytes);
    }
    writeLines();
  }

  private void addLine(String time, String line) {
    unwritten.append(time).append('\t').append(line).append('\n');
    if (unwritten.length() >= MAX_UNWRITTEN_CHARS) {
      writeLines();
    }
  }

  private void writeLines() {
    long losses = unreportedLosses.getAndSet(0);
    if (losses > 0) {
      // A write that failed may have left half a line.
      String gap = now() + "\toperation=eventsLost\tcount=" + losses + "\tresult=failure\n";
      unwritten.insert(0, failing ? "\n" + gap : gap);
    }
    if (unwritten.isEmpty()) {
      return;
    }
    try {
      append(unwritten.toString());
      failing = false;
    } catch (IOException failure) {
      if (!failing) {
        LOG.error(
            "Losing audit events, because {} cannot be written: {}", file, failure.toString());
      }
      failing = true;
      unreportedLosses.addAndGet(losses);
      lose(unwrittenEvents);
    }
    unwritten.setLength(0);
    unwrittenEvents = 0;
  }

  /** It opens the file each time, so that another program may move it away. */
  private void append(String lines) throws IOException {
    if (Files.exists(file) && Files.size(file) >= maxFileBytes) {
      if (Files.exists(aged(FILES - 1))) {
        kept.take(aged(FILES - 1), maxFileBytes);
      }
      for (int age = FILES - 1; age > 0; age--) {
        if (Files.exists(aged(age - 1))) {
          Files.move(aged(age - 1), aged(age), StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
    kept.sift(maxFileBytes);
    Files.write(file, lines.getBytes(UTF_8), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  private Path aged(int age) {
    return age == 0 ? file : file.resolveSibling(file.getFileName() + "." + age);
  }

  private void lose(int events) {
    unreportedLosses.addAndGet(events);
    lost.increment(events);
  }

  private static String now() {
    return TIME.format(Instant.now());
  }
}
