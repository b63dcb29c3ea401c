package io.signalbox.data.cutover;

import io.signalbox.server.recovery.CounterJump;
import io.signalbox.server.schema.cluster.Margin;
import io.signalbox.server.schema.cluster.Timeline;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;

/**
 * The note that a restore or a promotion leaves for the later ones of the same tree. There are too
 * few sequential names for a ceiling such as zxids have, so only this can tell how far another
 * copy's counters were raised.
 *
 * @param aboveZxid also names the branch that it began, if any
 * @param namesSkipped as in the {@link Timeline} of the tree that it made
 */
public record LastRestore(Instant date, long backupZxid, long aboveZxid, long namesSkipped) {
  /** If the original took writes for longer after a restore, that was a rehearsal. */
  private static final Duration MAX_OVERLAP = Duration.ofHours(1);

  /** No backup has this zxid. */
  private static final long NO_COPY = 0;

  /** The note of a store's present branch, as of a later zxid. */
  public static LastRestore of(Timeline branch, long zxid, Instant now) {
    return new LastRestore(now, zxid, branch.branch(), branch.namesSkipped());
  }

  /**
   * The note of a subtree's restore, which begins no branch. A copy from before the zxid lacks the
   * counters that it has raised.
   */
  public static LastRestore ofSubtree(
      Timeline branch, long zxid, long highestCounter, Instant now) {
    return new LastRestore(now, NO_COPY, zxid, branch.namesSkipped() + highestCounter);
  }

  /** As {@link Notes#clearing}, given the notes of the copy's tree. */
  public static CounterJump clearing(
      CounterJump alone, Plan.Copy copy, Stream<LastRestore> notes, Instant now) {
    return notes
        .filter(note -> !note.isKnownTo(copy))
        .filter(note -> !copy.lastWrite().isAfter(note.date.plus(MAX_OVERLAP)))
        .map(note -> note.clearedBy(alone, copy, now))
        .reduce(alone, CounterJump::atLeast);
  }

  public boolean isOfTheSameBranch(LastRestore other) {
    return aboveZxid == other.aboveZxid && namesSkipped == other.namesSkipped;
  }

  private boolean isKnownTo(Plan.Copy copy) {
    return backupZxid == NO_COPY
        ? copy.zxid() > aboveZxid
        : copy.timeline().hasComeThrough(aboveZxid);
  }

  private CounterJump clearedBy(CounterJump alone, Plan.Copy copy, Instant now) {
    Duration served = Duration.between(date, now).abs();
    long ahead = namesSkipped - copy.timeline().namesSkipped();
    long margin;
    if (copy.zxid() == backupZxid || backupZxid == NO_COPY) {
      margin = ahead + Margin.usedIn(served);
    } else {
      // All of them: what the copy's tree skipped may only have made up for what it had lost.
      margin =
          alone.counterMargin()
              + (ahead == 0 ? 0 : namesSkipped)
              + Math.max(0, Margin.usedIn(Duration.between(date, copy.date())));
    }
    return new CounterJump(CounterJump.zxidsAfter(aboveZxid, served), margin);
  }
}
