package io.signalbox.store.replica;

import io.signalbox.store.protocol.EntryList;
import io.signalbox.store.protocol.Forfeit;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.OrderMessage;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** What the committed {@link Forfeit}s mean for a replica. It belongs to the data loop. */
final class Forfeits {

  private final int self;
  private final EntryList log;
  private final LocalPartitions localPartitions;
  private final BiConsumer<Integer, OrderMessage> toLeader;
  private long commitRound;
  private long leastFileRound;

  Forfeits(
      int self,
      EntryList log,
      LocalPartitions localPartitions,
      BiConsumer<Integer, OrderMessage> toLeader) {

    this.self = self;
    this.log = log;
    this.localPartitions = localPartitions;
    this.toLeader = toLeader;
  }

  /** Gives those that have committed since the last call. */
  List<Forfeit> commit(long round) {
    long before = commitRound;
    commitRound = round;
    SortedMap<Long, Forfeit> found = log.forfeits(before, round);
    return found.isEmpty()
        ? List.of()
        : found.values().stream().filter(it -> !it.isNotice()).toList();
  }

  /** Asks the leader for one. */
  void ask(List<Integer> partitions, List<ApplyStep.Part> parts, GossipView view) {
    // What it has only in memory may not last until the forfeit commits.
    if (localPartitions
        .in(LocalPartitions.State.LOADED)
        .anyMatch(it -> localPartitions.file(it).round() < log.base().round())) {
      leastFileRound = log.base().round();
      return;
    }
    List<Integer> silent = view.layout().ids().stream().filter(view::isSilent).toList();
    List<Long> bundles = parts.stream().map(it -> it.step().versionstampOf(it.bundle)).toList();
    var ask = new OrderMessage.AskForfeit(new Forfeit(silent, partitions, bundles), commitRound);
    view.leader().ifPresent(it -> toLeader.accept(it, ask));
  }

  /** Whether no checkpoint may be replaced, since a forfeit could yet make the new one void. */
  boolean keepsCheckpoints() {
    return log.hasOpenNotice(commitRound);
  }

  /** It needs checkpoints from this round or later before it can ask. */
  long leastFileRound() {
    return leastFileRound;
  }

  /** The partitions that do without this bundle. */
  List<Integer> partitionsWithout(long bundle) {
    return log.partitionsWithout(bundle, commitRound);
  }

  /** Whether a checkpoint or a copy from this round may have writes that were given up. */
  boolean isVoid(int partition, long round) {
    return lastRound(partition, it -> it.firstRound() <= round) > round;
  }

  /** No copy of the partition from this round on is void. */
  long firstSafeRound(int partition) {
    return lastRound(partition, _ -> true);
  }

  /** Whether the peer has the partition at this round or a later one. */
  boolean hasCopy(int node, int partition, long round, GossipView view) {
    return node != self && view.data(node).roundOf(partition) >= round;
  }

  /** The round of the partition's last such forfeit, or zero. */
  private long lastRound(int partition, Predicate<Forfeit> isWanted) {
    for (Map.Entry<Long, Forfeit> it : log.forfeits(0, commitRound).reversed().entrySet()) {
      Forfeit forfeit = it.getValue();
      if (!forfeit.isNotice()
          && isWanted.test(forfeit)
          && forfeit.partitions().contains(partition)) {
        return it.getKey();
      }
    }
    return 0;
  }
}
