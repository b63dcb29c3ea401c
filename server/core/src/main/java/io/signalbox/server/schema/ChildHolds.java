package io.signalbox.server.schema;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;

/**
 * Marks the nodes whose children must stay as they are for a moment, because cleanups or reapings
 * keep aborting a client's request. Such a <i>hold</i> only makes those wait, and not for long. No
 * answer rests on it, so it may be removed at any time. It is new in the format 0.3.
 */
public final class ChildHolds {
  private ChildHolds() {}

  /** It aborts no cleanup, and goes with its node. */
  public static void place(String path, TransactionBuilder into) {
    into.dependOn(Keyspace.node(path, Keyspace.EXISTENCE));
    into.add(new Mutation.Set(key(path), Keyspace.PRESENT));
  }

  public static void release(String path, TransactionBuilder into) {
    into.add(new Mutation.Clear(key(path)));
  }

  public static RangeRead<Boolean> isHeld(String path) {
    return new RangeRead<>(Range.startingWith(key(path)), 1, rows -> !rows.isEmpty());
  }

  private static Key key(String path) {
    return Keyspace.node(path, Keyspace.CHILDREN_HELD);
  }
}
