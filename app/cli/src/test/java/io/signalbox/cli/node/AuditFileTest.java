package io.signalbox.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.signalbox.fakes.KnownBug;
import io.signalbox.server.audit.AuditEvent;
import io.signalbox.server.auth.Credentials;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The test takes the place of the writing thread, so it decides how slow the disk is. */
class AuditFileTest {
  private final MeterRegistry meters = new SimpleMeterRegistry();
  @TempDir Path directory;

  @Test
  void theOldestLinesGoWhenAllFilesAreFull() throws IOException {
    AuditFile log = new AuditFile(file(), AuditFile.FILES, meters, "serverStart");
    for (int i = 0; i < 25; i++) {
      log.record(new AuditEvent.Reaped("/" + i));
      log.flush();
    }

    assertThat(directory.toFile().list()).hasSize(AuditFile.FILES);
    assertThat(file()).content().contains("znode=/24\t");
    assertThat(directory.resolve("audit.log.9")).content().contains("znode=/15\t");
  }

  @Test
  void noFloodOfStrangersRotatesAnOrderAwayOrCrowdsItOut() throws IOException {
    AuditFile log = new AuditFile(file(), 15 << 20, meters, "serverStart");
    AuditEvent noise = new AuditEvent.Connected(1, Credentials.NONE, true, true);
    while (meters.counter("signalbox.audit.lost").count() == 0) {
      log.record(noise);
    }
    log.record(new AuditEvent.Ordered("ann@desk", "ban", "user \u00e9ve", ""));
    for (int i = 0; i < 300; i++) {
      log.flush();
      IntStream.range(0, 1000).forEach(_ -> log.record(noise));
    }

    assertThat(Files.readAllLines(directory.resolve("audit.log.changes")))
        .singleElement()
        .asString()
        .contains("\u00e9ve");
    assertThat(Stream.of(directory.toFile().listFiles()).mapToLong(File::length).sum())
        .isLessThan(15 << 20);
  }

  @Test
  void aRestartKeepsNoChangeTwice() throws IOException {
    List<String> lines =
        IntStream.range(0, 100_000).mapToObj(i -> "operation=delete\tzxid=" + i).toList();
    KeptChanges kept = new KeptChanges(file());
    kept.take(Files.write(file(), lines), Long.MAX_VALUE);
    kept.sift(Long.MAX_VALUE);

    new KeptChanges(file()).take(Files.createFile(file()), Long.MAX_VALUE);

    assertThat(Files.readAllLines(directory.resolve("audit.log.changes"))).isEqualTo(lines);
  }

  @Test
  void eventsThatFindNoRoomAreCounted() throws IOException {
    AuditFile log = new AuditFile(file(), Long.MAX_VALUE, meters, "serverStart");
    AuditEvent event = new AuditEvent.Reaped("/" + "x".repeat(8000));
    int fitting = (int) (AuditFile.MAX_WAITING_BYTES / event.heldBytes());
    for (int i = 0; i < fitting + 7; i++) {
      log.record(event);
    }
    log.flush();
    log.record(event);
    log.flush();

    List<String> lines = Files.readAllLines(file());
    assertThat(lines.stream().filter(line -> line.contains("=reap")).count())
        .isEqualTo(fitting + 1);
    assertThat(lines.get(1)).contains("operation=eventsLost\tcount=7\t");
    assertThat(meters.counter("signalbox.audit.lost").count()).isEqualTo(7);
  }

  @Test
  void whatCouldNotBeWrittenIsOwnedUpToOnceTheFileCanBe() throws IOException {
    AuditFile log = new AuditFile(file(), Long.MAX_VALUE, meters, "serverStart");
    Files.delete(file());
    Files.createDirectory(file());
    for (int i = 0; i < 3; i++) {
      log.record(new AuditEvent.Reaped("/lost"));
      log.flush();
    }
    Files.delete(file());
    log.record(new AuditEvent.Reaped("/kept"));
    log.flush();

    assertThat(file()).content().containsSubsequence("count=3\t", "/kept").doesNotContain("/lost");
  }

  /** A server sends the reply as soon as this call returns, and may then crash. */
  @Test
  @ExpectedToFail(
      value = "Lines wait in the heap for up to 50 ms.",
      withExceptions = KnownBug.class)
  void aLineIsInTheFileBeforeAnyReplyCanFollowIt() {
    new AuditFile(file(), Long.MAX_VALUE, meters, "serverStart")
        .record(new AuditEvent.Ended(1, false));

    KnownBug.showsIn(() -> assertThat(file()).content().contains("closeSession"));
  }

  private Path file() {
    return directory.resolve("audit.log");
  }
}
