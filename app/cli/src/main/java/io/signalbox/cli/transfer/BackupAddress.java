package io.signalbox.cli.transfer;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.data.snapshot.BackupReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What an operator has named, on a disk or in S3: one backup, or with a slash at the end a series
 * of them, each named by its time.
 *
 * @param name is empty for a series
 */
record BackupAddress(BackupFolder folder, String name) implements AutoCloseable {
  private static final Pattern IN_S3 =
      Pattern.compile("(?i)s3://([a-z0-9][\\w.-]+)(?:/(.*/)?(.*))?");

  private static final DateTimeFormatter NAMES =
      DateTimeFormatter.ofPattern("'signalbox-'uuuuMMdd'T'HHmmss'Z.bak'").withZone(ZoneOffset.UTC);

  static BackupAddress open(String text, WorkDirectory work) {
    Matcher parts = IN_S3.matcher(text);
    if (parts.matches() && !text.substring("s3://".length()).contains("//")) {
      String prefix = Optional.ofNullable(parts.group(2)).orElse("");
      try {
        return new BackupAddress(
            ServiceLoader.load(BackupFolder.S3.class)
                .findFirst()
                .orElseThrow(() -> new CommandFailure("S3's client is not on the classpath"))
                .open(parts.group(1), prefix, work.newScratch()),
            Optional.ofNullable(parts.group(3)).orElse(""));
      } catch (IOException failure) {
        throw new CommandFailure("cannot use " + text, failure);
      }
    } else if (text.isEmpty() || text.matches("(?i)(s3:/|[a-z0-9]+://).*")) {
      throw new CommandFailure("'%s' is neither a path nor s3://BUCKET/KEY".formatted(text));
    } else if (text.endsWith("/")) {
      return new BackupAddress(new LocalFolder(Path.of(text)), "");
    }
    Path file = Path.of(text);
    return new BackupAddress(
        new LocalFolder(file.resolveSibling("")), file.getFileName().toString());
  }

  boolean isSeries() {
    return name.isEmpty();
  }

  /** Spares the operator the wait for a backup that could not be stored. */
  void requireWritable() throws IOException {
    folder.requireWritable(name);
  }

  /** The names of the folder's series, newest first. Its other files are never touched. */
  List<String> series() throws IOException {
    return folder.names().stream()
        .filter(it -> timeOf(it).isPresent())
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  /** It follows all of the series, even if one was named by a clock that was ahead. */
  static String nextName(List<String> series, Instant now) {
    Instant time = now.truncatedTo(ChronoUnit.SECONDS);
    Instant least =
        series.stream()
            .findFirst()
            .flatMap(BackupAddress::timeOf)
            .map(it -> it.plusSeconds(1))
            .orElse(time);
    return NAMES.format(least.isAfter(time) ? least : time);
  }

  private static Optional<Instant> timeOf(String name) {
    try {
      return Optional.of(NAMES.parse(name, Instant::from));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  /** Itself, or the newest of its series. */
  BackupAddress newest() {
    return isSeries() ? new BackupAddress(folder, requireSeries().getFirst()) : this;
  }

  List<String> requireSeries() {
    try {
      List<String> series = series();
      if (series.isEmpty()) {
        throw new CommandFailure("%s has no backup that is named by its time".formatted(this));
      }
      return series;
    } catch (IOException failure) {
      throw new CommandFailure("cannot list " + this, failure);
    }
  }

  /** As {@link BackupFile#read}. */
  <T> T read(Function<Supplier<BackupReader>, T> use) {
    try {
      return folder.read(name, file -> BackupFile.read(file, use));
    } catch (IOException failure) {
      throw new CommandFailure("cannot read " + this, failure);
    }
  }

  @Override
  public String toString() {
    return folder.addressOf(name);
  }

  @Override
  public void close() {
    folder.close();
  }
}
