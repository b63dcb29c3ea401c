package io.signalbox.data.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.signalbox.data.stream.Moment;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.cluster.Timeline;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Lists an archive's files, so that none can go missing unnoticed. It is text: a line that names
 * the format, a line for each run, file and gap, and a checksum. Times are in milliseconds.
 *
 * @param jumps they end the first run's line, where release 0.4 passes over them
 */
record Manifest(List<Run> runs, List<ClockJump> jumps) {
  static final String NAME = "manifest";
  static final Manifest EMPTY = new Manifest(List.of(), List.of());

  private static final String FORMAT = "Signalbox archive, format 1\n";

  /**
   * The files of one unbroken stream. A {@link Gap} lies between two runs, unless the second {@link
   * Run#followsOn follows on}.
   *
   * @param branch of the tree's history. Release 0.4 noted none, and passes over it
   * @param segments where each {@link ArchiveSegment} begins; there is at least one
   * @param bases what each {@link Base} shows
   * @param end absent for the last run, which may still grow
   */
  record Run(
      long stream,
      Optional<Timeline> branch,
      List<Moment> segments,
      List<Moment> bases,
      Optional<Moment> end) {
    Moment start() {
      return segments.getFirst();
    }

    /** Whether only a planned move lies between the run before and this one. */
    boolean followsOn(Run before) {
      return stream == before.stream
          && branch.filter(Timeline::isOfAMove).isPresent()
          && before.end.filter(it -> it.zxid() == start().zxid()).isPresent();
    }

    /** Less what only the old moments need. */
    private Run without(Predicate<Moment> isOld) {
      List<Moment> kept = fromLast(bases, isOld);
      return kept.size() == bases.size()
          ? this
          : new Run(
              stream,
              branch,
              fromLast(segments, it -> it.zxid() <= kept.getFirst().zxid()),
              kept,
              end);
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
    List<ClockJump> jumps = new ArrayList<>();
    for (String line : body.lines().skip(1).toList()) {
      String[] words = line.split(" ", -1);
      long number = Long.parseUnsignedLong(words[1], 16);
      if (words[0].equals("run")) {
        Stream.of(words)
            .filter(it -> it.startsWith(ClockJump.PREFIX))
            .map(ClockJump::parse)
            .forEach(jumps::add);
        Optional<Timeline> branch =
            Stream.of(words)
                .skip(2)
                .filter(it -> !it.startsWith(ClockJump.PREFIX))
                .findFirst()
                .map(it -> Timeline.decode(ByteBuffer.wrap(HexFormat.of().parseHex(it))));
        runs.add(new Run(number, branch, new ArrayList<>(), new ArrayList<>(), Optional.empty()));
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
    return new Manifest(runs, jumps);
  }

  void write(Folder folder) throws IOException {
    StringBuilder body = new StringBuilder(FORMAT);
    for (Run run : runs) {
      String branch = run.branch.map(it -> " " + HexFormat.of().formatHex(it.encode())).orElse("");
      body.append("run %016x%s".formatted(run.stream, branch));
      if (run.equals(runs.getFirst())) {
        jumps.forEach(it -> body.append(' ').append(it.word()));
      }
      body.append('\n');
      run.segments.forEach(it -> body.append(line("changes", it)));
      run.bases.forEach(it -> body.append(line("base", it)));
      run.end.ifPresent(it -> body.append(line("gap", it)));
    }
    folder.replace(NAME, out -> out.write(sealed(body.toString()).getBytes(US_ASCII)));
  }

  Set<String> files() {
    Set<String> names = new HashSet<>();
    for (Run run : runs) {
      run.segments.forEach(it -> names.add(ArchiveSegment.nameOf(it)));
      run.bases.forEach(it -> names.add(Base.nameOf(it.zxid())));
    }
    return names;
  }

  /** Less whatever lies after that moment. */
  Manifest endedAt(Moment end) {
    Predicate<Moment> isKept = it -> it.zxid() <= end.zxid();
    return new Manifest(
        runs.stream()
            .filter(run -> isKept.test(run.start()))
            .map(
                run ->
                    new Run(
                        run.stream,
                        run.branch,
                        run.segments.stream().filter(isKept).toList(),
                        run.bases.stream().filter(isKept).toList(),
                        run.end.filter(isKept).or(() -> Optional.of(end))))
            .toList(),
        jumps.stream()
            .map(
                it ->
                    new ClockJump(Math.min(it.zxid(), end.zxid()), it.fromMillis(), it.toMillis()))
            .toList());
  }

  /** That of the last run, or else of the newest base that can be read. */
  Optional<Timeline> branch(Folder folder, Consumer<String> warn) {
    for (Run run : runs.reversed()) {
      if (run.branch.isPresent()) {
        return run.branch;
      }
      for (Moment base : run.bases.reversed()) {
        try {
          return Optional.of(Base.noteOf(folder, base.zxid()).timeline());
        } catch (TransferFailure damage) {
          warn.accept(String.valueOf(damage.getMessage()));
        }
      }
    }
    return Optional.empty();
  }

  Manifest withRun(long stream, Timeline branch, Moment start) {
    return new Manifest(
        plus(
            runs,
            new Run(stream, Optional.of(branch), List.of(start), List.of(), Optional.empty())),
        jumps);
  }

  Manifest withSegment(Moment start) {
    Run run = runs.getLast();
    return withLast(new Run(run.stream, run.branch, plus(run.segments, start), run.bases, run.end));
  }

  Manifest withBase(Moment base) {
    Run run = runs.getLast();
    return withLast(new Run(run.stream, run.branch, run.segments, plus(run.bases, base), run.end));
  }

  /** Less what only the moments before that time need. */
  Manifest since(long millis) {
    Predicate<Moment> isOld = it -> it.millis() + jumpedSince(it) <= millis;
    List<Run> kept =
        runs.stream()
            .filter(run -> run.end.filter(isOld).isEmpty())
            .map(run -> run.without(isOld))
            .toList();
    return new Manifest(
        kept, jumps.stream().filter(it -> it.zxid() >= kept.getFirst().start().zxid()).toList());
  }

  Manifest withJump(ClockJump jump) {
    return new Manifest(runs, plus(jumps, jump));
  }

  /** No file ages by that. One of the very zxid of a jump may be from either side of it. */
  private long jumpedSince(Moment moment) {
    return jumps.stream()
        .filter(it -> it.zxid() > moment.zxid() || (it.zxid() == moment.zxid() && it.millis() > 0))
        .mapToLong(ClockJump::millis)
        .sum();
  }

  private Manifest withLast(Run run) {
    return new Manifest(plus(runs.subList(0, runs.size() - 1), run), jumps);
  }

  private static Run ended(Run run, Moment end) {
    return new Run(run.stream, run.branch, run.segments, run.bases, Optional.of(end));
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
    return body + "checksum %08x\n".formatted(ArchiveSegment.checksum(bytes, bytes.length));
  }
}
