package io.signalbox.store.protocol;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says that some partitions do without the writes of some bundles, which an operator has given up.
 * It enters the order log before any replica goes on without them. So every replica that knows of
 * it passes them over, whether or not it has them. What a partition was between the first of them
 * and this entry counts no longer, since it may have been made without that knowledge.
 *
 * <p>A replica asks for what it lacks. The leader widens that to every partition and every later
 * bundle, so that no transaction is left half done, or without what it had read.
 *
 * <p>Some copy from before must therefore outlast it, however late it commits. So a <i>notice</i>,
 * which names no bundles, comes first. While that is open, a node that has it keeps its checkpoints
 * and logs as they are. The next layout or the next term closes it. The forfeit can only be that
 * next layout, and is made only for a replica that has both the notice and such a checkpoint on
 * disk.
 *
 * <p>A store that has lost a node cannot confirm an upgrade, so this cannot wait for a new format.
 * In the log it has the form of empty bundles of no client, which version 0.2 passes over.
 *
 * @param silent the members that could not be asked for the writes
 * @param bundles the first versionstamp of each, in rising order
 */
public record Forfeit(List<Integer> silent, List<Integer> partitions, List<Long> bundles) {
  /** A client's id is never this. */
  private static final long NO_CLIENT = 0;

  private static final int NODE = 0;
  private static final int PARTITION = 1;
  private static final int BUNDLE = 2;

  static Forfeit of(List<OrderedBundle> fields) {
    return new Forfeit(
        values(fields, NODE).map(Long::intValue).toList(),
        values(fields, PARTITION).map(Long::intValue).toList(),
        values(fields, BUNDLE).toList());
  }

  List<OrderedBundle> asBundles() {
    return Stream.of(fields(NODE, silent), fields(PARTITION, partitions), fields(BUNDLE, bundles))
        .flatMap(List::stream)
        .toList();
  }

  public Forfeit notice() {
    return new Forfeit(silent, partitions, List.of());
  }

  public boolean isNotice() {
    return bundles.isEmpty();
  }

  public long firstRound() {
    return Rounds.ofVersion(bundles.getFirst());
  }

  public boolean givesUp(long bundle) {
    return Collections.binarySearch(bundles, bundle) >= 0;
  }

  private static Stream<Long> values(List<OrderedBundle> fields, int kind) {
    return fields.stream().filter(it -> it.firstPosition() == kind).map(OrderedBundle::sequence);
  }

  private static List<OrderedBundle> fields(int kind, List<? extends Number> values) {
    return values.stream()
        .map(
            it ->
                new OrderedBundle(NO_CLIENT, it.longValue(), kind, List.of(), List.of(), List.of()))
        .toList();
  }
}
