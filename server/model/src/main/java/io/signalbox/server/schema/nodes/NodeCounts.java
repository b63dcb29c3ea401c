package io.signalbox.server.schema.nodes;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.signalbox.contract.Key;
import io.signalbox.contract.Range;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.Snapshot;
import io.signalbox.server.schema.keys.TransactionBuilder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How many nodes the tree has, and how many of them are ephemeral. The counts are exact, because
 * they change in the transaction that creates or deletes. That costs such a transaction one atomic
 * add, however many nodes it touches, and never a conflict.
 *
 * <p>Both counts share one 64-bit counter: the nodes in its low half, the ephemerals in its high
 * half. A stripe alone may be negative and borrow from its other half, but their sum never is.
 */
public record NodeCounts(long nodes, long ephemerals) {
  /** So that no one group of the store takes a write from every transaction. */
  private static final int STRIPES = 32;

  private static final List<Key> KEYS =
      IntStream.range(0, STRIPES).mapToObj(Keyspace::nodeCount).toList();

  /** The counts at a read view's version. It may miss. */
  public static NodeCounts in(Snapshot view) {
    long sum = KEYS.stream().mapToLong(key -> view.get(stripe(key))).sum();
    return new NodeCounts(
        Nodes.builtInPaths().size() + Integer.toUnsignedLong((int) sum), sum >>> Integer.SIZE);
  }

  /** Counts the change from one state of a path to another. */
  static void note(String path, Node before, Node after, TransactionBuilder into) {
    long change = weight(after) - weight(before);
    if (change != 0) {
      into.countNodes(KEYS.get(Math.floorMod(path.hashCode(), STRIPES)), change);
    }
  }

  private static long weight(Node node) {
    return !node.exists() ? 0 : node.identity().owner() == 0 ? 1 : 1 + (1L << Integer.SIZE);
  }

  private static RangeRead<Long> stripe(Key key) {
    return new RangeRead<>(
        Range.startingWith(key),
        1,
        rows ->
            rows.isEmpty()
                ? 0
                : ByteBuffer.wrap(rows.getFirst().value()).order(LITTLE_ENDIAN).getLong());
  }

  /**
   * Makes the transaction conflict with the delete of any child of the node, but with no create.
   */
  public static void dependOnDeletesUnder(String path, TransactionBuilder into) {
    into.dependOn(Keyspace.node(path, Keyspace.CHILDREN_DELETED));
  }
}
