package io.signalbox.cli.archive;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Lengths of time as people type them: 7d, 90 minutes, 1h30m. */
public final class Spans implements ITypeConverter<Duration> {
  private static final Pattern PART =
      Pattern.compile(
          "(\\d{1,7}(?:\\.\\d+)?) ?(ms|s|secs?|seconds?|m|mins?|minutes?|h|hours?|d|days?|w|weeks?)"
              + "(?![a-z]) ?");

  @Override
  public Duration convert(String text) {
    return parse(text.strip())
        .filter(Duration::isPositive)
        .orElseThrow(
            () -> new TypeConversionException("'" + text + "' is no time such as 7d, 12h or 30m"));
  }

  static Optional<Duration> parse(String text) {
    if (text.isEmpty() || !PART.matcher(text).replaceAll("").isEmpty()) {
      return Optional.empty();
    }
    double millis =
        PART.matcher(text)
            .results()
            .mapToDouble(
                it -> Double.parseDouble(it.group(1)) * unit(it.group(2)).getDuration().toMillis())
            .sum();
    return Optional.of(Duration.ofMillis(Math.round(millis)));
  }

  private static ChronoUnit unit(String word) {
    return switch (word.charAt(0)) {
      case 's' -> ChronoUnit.SECONDS;
      case 'm' -> word.equals("ms") ? ChronoUnit.MILLIS : ChronoUnit.MINUTES;
      case 'h' -> ChronoUnit.HOURS;
      case 'd' -> ChronoUnit.DAYS;
      default -> ChronoUnit.WEEKS;
    };
  }
}
