package io.signalbox.bench.summary;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.regex.Pattern;

/** One role's lines of categories.txt, which says how they are applied. */
final class Categories {
  static final String OTHER = "other";

  private record Line(String category, Pattern frame, Pattern thread) {}

  private final List<Line> lines;

  Categories(String role) throws IOException {
    try (InputStream table = Categories.class.getResourceAsStream("categories.txt")) {
      lines =
          new String(table.readAllBytes(), UTF_8)
              .lines()
              .map(line -> line.split(" *; *", -1))
              .filter(cells -> cells[0].equals(role) || cells[0].equals("any"))
              .map(
                  cells ->
                      new Line(
                          cells[1],
                          Pattern.compile(cells[2]),
                          Pattern.compile(cells.length > 3 ? cells[3] : "")))
              .toList();
    }
  }

  /** The frames come innermost first. */
  String of(String thread, List<String> frames) {
    List<Line> possible =
        lines.stream().filter(line -> line.thread.matcher(thread).find()).toList();
    for (String frame : frames) {
      for (Line line : possible) {
        if (line.frame.matcher(frame).find()) {
          return line.category;
        }
      }
    }
    return OTHER;
  }
}
