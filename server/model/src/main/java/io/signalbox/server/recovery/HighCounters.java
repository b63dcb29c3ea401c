package io.signalbox.server.recovery;

import io.signalbox.server.schema.cluster.NameOffsets;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The parents whose names are nearest to 2^31, which an offset for all could take across that. Each
 * gets an offset of its own (journal/bugs/recovery/bug-a-margin-took-names-past-an-int.md).
 */
public final class HighCounters {
  /** Each takes two of the few steps that offsets have. */
  private static final int MAX_SPARED = 6;

  private record Parent(long czxid, long nextName) {}

  private final NameOffsets before;
  private final NavigableSet<Parent> highest =
      new TreeSet<>(Comparator.comparingLong(Parent::nextName).thenComparingLong(Parent::czxid));

  public HighCounters(NameOffsets before) {
    this.before = before;
  }

  public void note(long czxid, long counter) {
    long name = counter + before.of(czxid);
    if (counter > 0 && name <= Integer.MAX_VALUE) {
      highest.add(new Parent(czxid, name));
      if (highest.size() > MAX_SPARED) {
        highest.removeFirst();
      }
    }
  }

  /** The offsets, but a parent that would lose over half its room skips as in a restore. */
  public NameOffsets sparedBy(NameOffsets after) {
    NameOffsets spared = after;
    for (Parent parent : highest.reversed()) {
      long step = spared.of(parent.czxid) - before.of(parent.czxid);
      if (step > (Integer.MAX_VALUE - parent.nextName) / 2) {
        long offset = before.of(parent.czxid) + new CounterJump(0, step).step(parent.nextName);
        spared = spared.with(parent.czxid, offset);
      }
    }
    return spared;
  }
}
