package io.signalbox.cli.common;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Rows of text in columns that are as wide as they need to be. */
public final class Table {
  /** What commands a terminal, breaks a line, or changes the direction of text. */
  static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

  private final List<List<String>> rows = new ArrayList<>();

  public Table(String... headings) {
    rows.add(List.of(headings));
  }

  /** Clients choose some of what is shown, and must not get to send a terminal its own commands. */
  public static String cell(Object value) {
    return value.equals("") ? "-" : CONTROL.matcher(value.toString()).replaceAll("?");
  }

  public void add(Object... cells) {
    rows.add(Arrays.stream(cells).map(Table::cell).toList());
  }

  /** A table without rows is nothing at all. Any other begins with a blank line. */
  @Override
  public String toString() {
    if (rows.size() == 1) {
      return "";
    }
    int[] widths = new int[rows.getFirst().size()];
    rows.forEach(row -> Arrays.setAll(widths, i -> Math.max(widths[i], row.get(i).length())));
    StringBuilder text = new StringBuilder("\n");
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int i = 0; i < widths.length; i++) {
        line.append(row.get(i)).repeat(' ', widths[i] + 2 - row.get(i).length());
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
