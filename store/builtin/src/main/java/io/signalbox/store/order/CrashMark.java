package io.signalbox.store.order;

import io.signalbox.runtime.Mark;
import io.signalbox.store.protocol.Incarnation;
import io.signalbox.store.protocol.Position;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What a process leaves in its machine's memory, so that the next can prove that the disk has every
 * promise. That one is then its <i>heir</i>, and no worse than the same process after a pause. The
 * argument is in journal/decisions/store/a-crash-is-a-pause.md.
 */
final class CrashMark {
  private static final int HEIR = 0;
  private static final int TERM = 1;
  private static final int SYNCED_TERM = 2;
  private static final int SYNCED_ROUND = 3;
  private static final int SEALED = 4;
  private static final int KNOWN_COUNT = 5;

  /** From here on, each known incarnation has two slots. */
  private static final int KNOWN = 6;

  private final Mark mark;
  private final OrderLog log;

  CrashMark(Mark mark, OrderLog log) {
    this.mark = mark;
    this.log = log;
  }

  /** The number that was left for an heir, unless the recovered log lacks something. */
  long heirsNumber() {
    Position synced = synced();
    boolean isCurrent =
        log.isWhole()
            && log.term() >= mark.get(TERM)
            && !log.last().isBefore(synced)
            && (mark.get(SEALED) == 0 || log.seal().isPresent());
    return isCurrent ? mark.get(HEIR) : Incarnation.UNNUMBERED;
  }

  /**
   * How far the log may once have reached, if it may be an earlier state of one that a process had.
   * A copy that the machine knows nothing of is taken for one.
   */
  Optional<Position> lostReach() {
    Position reach =
        synced().round() == 0 && mark.isDiskACopy() ? OldDisks.UNKNOWN_REACH : synced();
    return Optional.of(reach)
        .filter(it -> log.last().round() > 0 && OldDisks.fallsShort(log.last(), it));
  }

  private Position synced() {
    return new Position((int) mark.get(SYNCED_TERM), mark.get(SYNCED_ROUND));
  }

  List<Incarnation> known() {
    return IntStream.range(0, (int) mark.get(KNOWN_COUNT))
        .mapToObj(i -> new Incarnation((int) mark.get(KNOWN + 2 * i), mark.get(KNOWN + 2 * i + 1)))
        .toList();
  }

  /** Must come between a sync and any word of it. A kill half way leaves the mark no lower. */
  void onSynced() {
    if (log.isTermSynced()) {
      mark.set(TERM, log.term());
    }
    Position synced = log.synced();
    mark.set(SYNCED_TERM, synced.term());
    mark.set(SYNCED_ROUND, synced.round());
    mark.adoptDisk();
  }

  /** An heir must find the seal, so as to spend it. */
  void onSealed() {
    mark.set(SEALED, 1);
  }

  void erase() {
    mark.set(HEIR, Incarnation.UNNUMBERED);
  }

  void bequeath(long heirsNumber, List<Incarnation> known) {
    erase();
    if (KNOWN + 2 * known.size() <= Mark.SLOTS) {
      onSynced();
      mark.set(SEALED, 0);
      mark.set(KNOWN_COUNT, known.size());
      for (int i = 0; i < known.size(); i++) {
        mark.set(KNOWN + 2 * i, known.get(i).node());
        mark.set(KNOWN + 2 * i + 1, known.get(i).number());
      }
      mark.set(HEIR, heirsNumber);
    }
  }
}
