package io.signalbox.bench.summary;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/** Rows of cells, in columns no wider than they must be. The first is flush left. */
final class Table {
  private final List<List<String>> rows = new ArrayList<>();

  void add(String first, List<String> rest) {
    List<String> row = new ArrayList<>(rest);
    row.addFirst(first);
    rows.add(row);
  }

  void print(PrintWriter out) {
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        String cell = row.get(column);
        String padding = " ".repeat(width(column) - cell.length());
        line.append(column == 0 ? cell + padding : " " + padding + cell);
      }
      out.println(line.toString().stripTrailing());
    }
    out.flush();
  }

  private int width(int column) {
    return rows.stream()
        .mapToInt(row -> column < row.size() ? row.get(column).length() : 0)
        .max()
        .orElse(0);
  }
}
