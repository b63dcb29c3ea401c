package io.signalbox.server.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.signalbox.server.transfer.TransferFailure;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Lists an archive's files, so that none can go missing unnoticed. It is text: a line that names
 * the format, a line for each run, file and gap, and a checksum. Times are in milliseconds.
 */
record Manifest(List<Run> runs) {
  static final String NAME = "manifest";
  static final Manifest EMPTY = new Manifest(List.of());

  private static final String FORMAT = "Signalbox archive, format 1\n";

  /**
   * The files of one unbroken stream. A {@link Gap} lies between any two runs.
   *
   * @param segments where each {@link Segment} begins; there is at least one
   * @param bases what each {@link Base} shows
   * @param end absent for the last run, which may still grow
   */
  record Run(long stream, List<Moment> segments, List<Moment> bases, Optional<Moment> end) {
    Moment start() {
      return segments.getFirst();
    }

    /** Less what only the moments before that time need. */
    private Run since(long millis) {
      List<Moment> kept = fromLast(bases, base -> base.millis() <= millis);
      return kept.size() == bases.size()
          ? this
          : new Run(
              stream, fromLast(segments, it -> it.zxid() <= kept.getFirst().zxid()), kept, end);
    }
  }

  static Manifest read(Folder folder) {
    String text;
    try (InputStream in = folder.open(NAME)) {
      text = new String(in.readAllBytes(), US_ASCII);
    } catch (IOException failure) {
      throw folder.unreadable(NAME, failure);
    }
    String body = text.substring(0, Math.max(0, text.lastIndexOf("checksum ")));
    if (!text.equals(sealed(body))) {
      throw folder.damage(NAME, "its checksum is wrong");
    } else if (!body.startsWith(FORMAT)) {
      throw new TransferFailure(folder.pathOf(NAME) + " is of a later version of Signalbox");
    }
    List<Run> runs = new ArrayList<>();
    for (String line : body.lines().skip(1).toList()) {
      String[] words = line.split(" ", -1);
      long number = Long.parseUnsignedLong(words[1], 16);
      if (words[0].equals("run")) {
        runs.add(new Run(number, new ArrayList<>(), new ArrayList<>(), Optional.empty()));
        continue;
      }
      Moment moment = new Moment(number, Long.parseLong(words[2]));
      Run run = runs.getLast();
      switch (words[0]) {
        case "changes" -> run.segments.add(moment);
        case "base" -> run.bases.add(moment);
        default -> runs.set(runs.size() - 1, ended(run, moment));
      }
    }
    return new Manifest(runs);
  }

  void write(Folder folder) throws IOException {
    StringBuilder body = new StringBuilder(FORMAT);
    for (Run run : runs) {
      body.append("run %016x\n".formatted(run.stream));
      run.segments.forEach(it -> body.append(line("changes", it)));
      run.bases.forEach(it -> body.append(line("base", it)));
      run.end.ifPresent(it -> body.append(line("gap", it)));
    }
    folder.replace(NAME, out -> out.write(sealed(body.toString()).getBytes(US_ASCII)));
  }

  Set<String> files() {
    Set<String> names = new HashSet<>();
    for (Run run : runs) {
      run.segments.forEach(it -> names.add(Segment.nameOf(it)));
      run.bases.forEach(it -> names.add(Base.nameOf(it.zxid())));
    }
    return names;
  }

  Manifest endedAt(Moment end) {
    return withLast(ended(runs.getLast(), end));
  }

  Manifest withRun(long stream, Moment start) {
    return new Manifest(plus(runs, new Run(stream, List.of(start), List.of(), Optional.empty())));
  }

  Manifest withSegment(Moment start) {
    Run run = runs.getLast();
    return withLast(new Run(run.stream, plus(run.segments, start), run.bases, run.end));
  }

  Manifest withBase(Moment base) {
    Run run = runs.getLast();
    return withLast(new Run(run.stream, run.segments, plus(run.bases, base), run.end));
  }

  /** Less what only the moments before that time need. */
  Manifest since(long millis) {
    return new Manifest(
        runs.stream()
            .filter(run -> run.end.filter(end -> end.millis() < millis).isEmpty())
            .map(run -> run.since(millis))
            .toList());
  }

  private Manifest withLast(Run run) {
    return new Manifest(plus(runs.subList(0, runs.size() - 1), run));
  }

  private static Run ended(Run run, Moment end) {
    return new Run(run.stream, run.segments, run.bases, Optional.of(end));
  }

  /** From the last that matches, or else all. Those that match come first. */
  private static List<Moment> fromLast(List<Moment> moments, Predicate<Moment> matches) {
    int count = (int) moments.stream().takeWhile(matches).count();
    return moments.subList(Math.max(0, count - 1), moments.size());
  }

  private static <T> List<T> plus(List<T> list, T more) {
    return Stream.concat(list.stream(), Stream.of(more)).toList();
  }

  private static String line(String word, Moment moment) {
    return "%s %016x %s\n".formatted(word, moment.zxid(), moment.millis());
  }

  private static String sealed(String body) {
    byte[] bytes = body.getBytes(US_ASCII);
    return body + "checksum %08x\n".formatted(Segment.checksum(bytes, bytes.length));
  }
}
