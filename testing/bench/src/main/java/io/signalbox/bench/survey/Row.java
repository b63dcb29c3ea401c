package io.signalbox.bench.survey;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A workload with its numbers, written NAME:CLIENTS:A:B. {@link Kind} says what A and B are. */
record Row(Kind kind, int clients, List<Integer> sizes) {
  /** The rows that a word stands for: itself, or those of a group in groups.txt. */
  static List<Row> named(String word) {
    if (word.contains(":")) {
      return List.of(parse(word));
    }
    List<Row> rows = new ArrayList<>();
    for (String line : groups()) {
      if (line.startsWith(word + " ")) {
        Stream.of(line.split(" +")).skip(1).map(Row::named).forEach(rows::addAll);
      }
    }
    if (rows.isEmpty()) {
      throw new IllegalArgumentException("There is no group '" + word + "'.");
    }
    return rows;
  }

  static List<String> groups() {
    try (var text = Row.class.getResourceAsStream("groups.txt")) {
      return new String(text.readAllBytes(), UTF_8).lines().toList();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Row parse(String text) {
    List<String> words = List.of(text.split(":", -1));
    Kind kind =
        Stream.of(Kind.values())
            .filter(it -> it.name().equalsIgnoreCase(words.getFirst()))
            .findAny()
            .orElseThrow(
                () -> new IllegalArgumentException("There is no workload '" + text + "'."));
    if (words.size() != 2 + kind.sizeCount()
        || !words.stream().skip(1).allMatch(word -> word.matches("[1-9]\\d{0,7}"))) {
      throw new IllegalArgumentException("'" + text + "' is not of the form " + kind.form() + ".");
    }
    return new Row(
        kind,
        Integer.parseInt(words.get(1)),
        words.stream().skip(2).map(Integer::valueOf).toList());
  }

  int size(int index) {
    return index < sizes.size() ? sizes.get(index) : 0;
  }

  @Override
  public String toString() {
    return kind.name().toLowerCase(Locale.ROOT)
        + ":"
        + clients
        + sizes.stream().map(size -> ":" + size).collect(Collectors.joining());
  }
}
