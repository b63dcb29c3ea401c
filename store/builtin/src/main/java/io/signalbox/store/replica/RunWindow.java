package io.signalbox.store.replica;

import io.signalbox.store.protocol.Section;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the runs of some partitions out of committed sections, and has them applied a window at a
 * time, once their pages have been prefetched. It touches no other partition.
 */
final class RunWindow {
  private final Prefetch prefetch;
  private final @Nullable Partition[] partitions;
  private final boolean[] isOwn;
  private final Consumer<Run> applier;

  /**
   * By one more than the partition of a run, the round after which it concerns this window. Half of
   * what a node replays is in its checkpoints already.
   */
  private final long[] concernsAfter;

  /** The numbers of such runs, in a part of a section. */
  private final int[] picked = new int[256];

  /** The first so many of these are the next runs to apply. */
  private final Run[] window = Stream.generate(Run::new).limit(Prefetch.WINDOW).toArray(Run[]::new);

  private int runCount;

  RunWindow(
      Prefetch prefetch, @Nullable Partition[] partitions, boolean[] isOwn, Consumer<Run> applier) {
    this.prefetch = prefetch;
    this.partitions = partitions;
    this.isOwn = isOwn;
    this.applier = applier;
    this.concernsAfter = new long[partitions.length + 1];
    for (int number = 0; number < partitions.length; number++) {
      concernsAfter[number + 1] = isOwn[number] ? 0 : Long.MAX_VALUE;
    }
  }

  /** Passes over the partition's runs through this round from now on. */
  void setFirstRound(int number, long round) {
    concernsAfter[number + 1] = round;
  }

  void apply(List<ApplyStep> steps) {
    for (ApplyStep step : steps) {
      for (ApplyStep.Part part : step.parts) {
        collect(step, part);
      }
    }
    applyWindow();
    for (int i = 0; i < window.length && window[i].bytes != Access.NOTHING; i++) {
      window[i].close();
    }
  }

  private void collect(ApplyStep step, ApplyStep.Part part) {
    Section section = part.section.orElseThrow();
    BitSet aborted = part.bundle.aborted();
    long round = step.round();
    long versionstamp = step.versionstampOf(part.bundle);
    for (int first = 0; first < section.runCount(); first += picked.length) {
      for (int k = 0, count = pick(section, first, round); k < count; k++) {
        int i = picked[k];
        int number = section.partition(i);
        int each = Math.max(0, number);
        do {
          // A wide clear is in every section, and must not reach a later write of another's.
          if (isOwn[each] && part.isFor(each, number == Section.EVERY_PARTITION)) {
            Run run = window[runCount];
            run.partition = each;
            run.hash = section.groupHash(i);
            run.round = round;
            int transaction = run.open(section.bytes(), section.start(i), versionstamp);
            if (!aborted.get(transaction) && ++runCount == Prefetch.WINDOW) {
              applyWindow();
            }
          }
        } while (number == Section.EVERY_PARTITION && ++each < partitions.length);
      }
    }
  }

  /** It has no branch, which the processor would guess wrong for each run. */
  private int pick(Section section, int first, long round) {
    int count = 0;
    for (int i = first, end = Math.min(section.runCount(), first + picked.length); i < end; i++) {
      picked[count] = i;
      count += (int) ((concernsAfter[section.partition(i) + 1] - round) >>> (Long.SIZE - 1));
    }
    prefetch.fetchRuns(section, picked, count);
    return count;
  }

  private void applyWindow() {
    prefetch.fetch(window, 0, runCount, partitions);
    for (int i = 0; i < runCount; i++) {
      applier.accept(window[i]);
    }
    runCount = 0;
  }
}
