package io.signalbox.cli.archive;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.data.access.Progress;
import io.signalbox.data.archive.Archive;
import io.signalbox.data.archive.When;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.keys.Paths;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** An archive that a command reads, and the moments that its operator names in it. */
public final class OpenArchive {
  /** For each option that takes a moment. */
  public static final String MOMENTS =
      "T is a zxid (0x1f00040000) or a time: '2027-01-31 14:30:05', with or without a zone,"
          + " 'today 14:30', '10m ago' or 'now'.";

  private static final DateTimeFormatter SHOWN =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSXXX", Locale.ROOT);

  /** An archiver that runs is no further behind than this. */
  private static final Duration LAG = Duration.ofSeconds(2);

  private static final Duration MAX_SKEW = Duration.ofMinutes(1);
  private static final Duration POLL = Duration.ofMillis(50);

  private final Archive archive;
  private final Times times;

  /** It waits a moment for a running archiver, so that the archive has all that came before. */
  public OpenArchive(Path directory, Consumer<Progress> progress) {
    Instant now = Instant.now();
    Archive latest =
        new Archive(ArchiveDirectory.existing(directory), ForkJoinPool.commonPool(), progress);
    while (When.time(now).isAfter(latest.end())
        && When.time(Instant.now().minus(LAG)).isBefore(latest.end())) {
      LockSupport.parkNanos(POLL.toNanos());
      latest = latest.reopened();
    }
    archive = latest;
    times = new Times(ZoneId.systemDefault(), now, archive.start(), archive.end());
  }

  public Archive archive() {
    return archive;
  }

  /** When it was opened. */
  public When now() {
    return When.time(times.now());
  }

  /** Reads an option's value, and tells the operator how it was understood. */
  public When when(String option, String text) {
    Times.Meaning meaning = times.parse(text);
    archive.requireUndamagedAt(meaning.when());
    if (!meaning.when().isZxid()) {
      if (When.time(times.now().plus(MAX_SKEW)).isBefore(archive.end())) {
        throw new CommandFailure(
            "the archive ends at %s, which is ahead of this machine's clock, so one of them has wrong times: name a zxid"
                .formatted(archive.end()));
      }
      String zone = meaning.assumedZone().map(it -> ", assuming the time zone " + it).orElse("");
      System.err.println("signalbox: " + option + " is " + show(meaning.when().value()) + zone);
    }
    return archive.resolve(meaning.when());
  }

  /** In this machine's zone, in a form that {@link #when} reads. */
  public static String show(long millis) {
    return SHOWN.format(Instant.ofEpochMilli(millis).atZone(ZoneId.systemDefault()));
  }

  /** What a column of sessions shows. */
  public static String sessionOf(Author author) {
    return switch (author.kind()) {
      case CLIENT, SESSION_END -> "0x" + Long.toHexString(author.session());
      case REAPER -> "(reaper)";
      case RESTORE -> "(restore)";
    };
  }

  /** A node's path as it was typed, less the slash that a directory's may end in. */
  public static String nodePath(String typed) {
    String path = typed.replaceFirst("(?<=[^/])/$", "");
    if (!Paths.isValid(path)) {
      throw new CommandFailure("'" + typed + "' is not a node's path, as /routes/north is");
    }
    return path;
  }
}
