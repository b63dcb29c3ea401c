package io.signalbox.server.schema.cluster;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Row;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.nodes.Node;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What is added to a parent's counter to make a sequential name. After a loss it skips names where
 * no counter can be raised: under parents that do not exist yet, or under all in one transaction.
 * Servers have it as a marker. Those of 0.4 pass over that, so it needs the format of 0.5.
 *
 * @param steps in the order of their zxids
 */
public record NameOffsets(List<Step> steps) {
  public static final NameOffsets NONE = new NameOffsets(List.of());

  /** Below the czxid of every node, even the root's. */
  public static final long EVERY_PARENT = -1;

  /** Markers should be small. */
  private static final int MAX_STEPS = 16;

  private static final Key MARKER = Keyspace.registrations(Keyspace.NAME_OFFSETS);

  /** The offset of the parents that were created after the zxid, and no later than the next's. */
  public record Step(long afterZxid, long offset) {}

  /** A negative czxid is that of a parent which the same transaction creates. */
  public long of(long parentCzxid) {
    for (int i = steps.size() - 1; i >= 0; i--) {
      if (parentCzxid < 0 || parentCzxid > steps.get(i).afterZxid) {
        return steps.get(i).offset;
      }
    }
    return 0;
  }

  /** The number of the node's next sequential child, were it created now if it is missing. */
  public long nextName(Node node) {
    return node.exists() ? node.nextName() + of(node.identity().czxid()) : ofNewParent();
  }

  public long ofNewParent() {
    return of(Long.MAX_VALUE);
  }

  /** No parent has more. */
  public long highest() {
    return steps.stream().mapToLong(Step::offset).max().orElse(0);
  }

  /** These, with so many more names skipped under each parent that is created after the zxid. */
  public NameOffsets skipping(long names, long afterZxid) {
    if (names == 0) {
      return this;
    }
    List<Step> next = new ArrayList<>();
    steps.stream().filter(it -> it.afterZxid < afterZxid).forEach(next::add);
    next.add(new Step(afterZxid, of(afterZxid + 1) + names));
    steps.stream()
        .filter(it -> it.afterZxid > afterZxid)
        .forEach(it -> next.add(new Step(it.afterZxid, it.offset + names)));
    return fewOf(next);
  }

  /** These, with another offset for the parents that have this very czxid. */
  public NameOffsets with(long czxid, long offset) {
    List<Step> next = new ArrayList<>();
    steps.stream().filter(it -> it.afterZxid < czxid - 1).forEach(next::add);
    next.add(new Step(czxid - 1, offset));
    next.add(new Step(czxid, of(czxid + 1)));
    steps.stream().filter(it -> it.afterZxid > czxid).forEach(next::add);
    return fewOf(next);
  }

  private static NameOffsets fewOf(List<Step> next) {
    while (next.size() > MAX_STEPS) {
      Step oldest = next.removeFirst();
      next.set(0, new Step(oldest.afterZxid, Math.max(oldest.offset, next.getFirst().offset)));
    }
    return new NameOffsets(List.copyOf(next));
  }

  public static NameOffsets in(List<Row> markers) {
    for (int i = 0; i < markers.size(); i++) {
      if (markers.get(i).key().equals(MARKER)) {
        return decode(markers.get(i).valueBuffer());
      }
    }
    return NONE;
  }

  void announce(TransactionBuilder into) {
    if (!steps.isEmpty()) {
      into.add(new Mutation.Set(MARKER, encode()));
    }
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(1 + 2 * Long.BYTES * steps.size());
    out.put((byte) steps.size());
    steps.forEach(it -> out.putLong(it.afterZxid).putLong(it.offset));
    return out.array();
  }

  static NameOffsets decode(ByteBuffer in) {
    int count = in.get();
    return new NameOffsets(
        Stream.generate(() -> new Step(in.getLong(), in.getLong())).limit(count).toList());
  }
}
