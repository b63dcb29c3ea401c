package io.signalbox.cli.tree;

import static java.util.Objects.requireNonNull;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.data.item.Item;
import io.signalbox.protocol.Call;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads a dump that a person may have edited, with any line ends, blank lines and a BOM. */
final class DumpReader {
  /** The most data that a node can have, with every byte escaped, and room for the rest. */
  private static final int MAX_LINE_BYTES = 6 * Call.MAX_FRAME_BYTES + (1 << 20);

  private final Path file;
  private final Consumer<Item.Node> into;
  private final Counter counter = new Counter("Read");
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private long number = 1;

  private DumpReader(Path file, Consumer<Item.Node> into) {
    this.file = file;
    this.into = into;
  }

  /** The name - stands for the standard input. */
  static InputStream open(Path file) throws IOException {
    return file.toString().equals("-") ? System.in : Files.newInputStream(file);
  }

  /** Gives the nodes in the order of their lines. */
  static void read(Path file, Consumer<Item.Node> into) {
    try (InputStream in = open(file)) {
      new DumpReader(file, into).readAll(in);
    } catch (IOException failure) {
      throw new CommandFailure("cannot read " + file, failure);
    }
  }

  /** Of a node that it has given. */
  static long lineOf(Item.Node node) {
    return node.czxid();
  }

  /** Whether the line of a node that it has given says what its counter is. */
  static boolean hasCounter(Item.Node node) {
    return node.pzxid() != 0;
  }

  static CommandFailure mistake(Path file, long line, String cause) {
    String name = file.toString().equals("-") ? "the standard input" : file.toString();
    return new CommandFailure("%s, line %d: %s".formatted(name, line, cause));
  }

  private void readAll(InputStream in) throws IOException {
    byte[] buffer = new byte[1 << 16];
    byte last = 0;
    for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
      int start = 0;
      for (int i = 0; i < length; last = buffer[i++]) {
        if (buffer[i] == '\n' || buffer[i] == '\r') {
          line.write(buffer, start, i - start);
          start = i + 1;
          if (buffer[i] == '\r' || last != '\r') {
            endLine();
          }
        }
      }
      line.write(buffer, start, length - start);
      if (line.size() > MAX_LINE_BYTES) {
        throw mistake(file, number, "it is longer than any node's");
      }
    }
    endLine();
  }

  private void endLine() {
    if (!(DumpLine.text(line.toByteArray()) instanceof String typed)) {
      throw mistake(file, number, "it is not UTF-8");
    }
    // Files that were joined have a mark at the start of each.
    String text = (typed.startsWith("\uFEFF") ? typed.substring(1) : typed).strip();
    if (!text.isEmpty()) {
      into.accept(parse(text));
      counter.add();
    }
    line.reset();
    number++;
  }

  private Item.Node parse(String text) {
    try {
      return DumpLine.parse(text, number);
    } catch (CommandFailure failure) {
      throw mistake(file, number, requireNonNull(failure.getMessage()));
    }
  }
}
