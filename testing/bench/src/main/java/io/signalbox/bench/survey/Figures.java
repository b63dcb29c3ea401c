package io.signalbox.bench.survey;

import com.google.gson.Gson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/**
 * What one row came to. The percentiles are those of a round, and the CPU is for one operation.
 * {@code failure} is empty if the row ran to its end.
 */
public record Figures(
    String row,
    double rate,
    double p50Millis,
    double p99Millis,
    double serverMicros,
    double storeMicros,
    long wrong,
    String failure) {
  public static final String HEADING =
      "row, operations/s, a round's p50/p99 ms, CPU us server+store";

  public static List<Figures> read(Path file) throws IOException {
    return List.of(new Gson().fromJson(Files.readString(file), Figures[].class));
  }

  static void write(List<Figures> rows, Path file) throws IOException {
    Files.writeString(file, new Gson().toJson(rows));
  }

  public boolean isSound() {
    return wrong == 0 && failure.isEmpty();
  }

  public String line() {
    return String.format(
            Locale.ROOT,
            "%s %.0f %.2f/%.1f %.0f+%.0f",
            row,
            rate,
            p50Millis,
            p99Millis,
            serverMicros,
            storeMicros)
        + (wrong == 0 ? "" : " WRONG " + wrong)
        + (failure.isEmpty() ? "" : " FAILED " + failure);
  }
}
