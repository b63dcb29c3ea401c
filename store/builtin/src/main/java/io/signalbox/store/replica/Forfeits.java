package io.signalbox.store.replica;

import io.signalbox.runtime.Release;
import io.signalbox.store.protocol.EntryList;
import io.signalbox.store.protocol.Forfeit;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.OrderMessage;
import io.signalbox.store.protocol.Report;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** What the {@link Forfeit}s in the order log mean for a replica. It belongs to the data loop. */
final class Forfeits {
  private final int self;
  private final EntryList log;
  private final BiConsumer<Integer, OrderMessage> toLeader;

  Forfeits(int self, EntryList log, BiConsumer<Integer, OrderMessage> toLeader) {
    this.self = self;
    this.log = log;
    this.toLeader = toLeader;
  }

  /**
   * Whether the silent members forfeit these partitions between these rounds. If not, it asks the
   * leader for that. A leader of version 0.2 cannot do it, and they must be wiped.
   */
  boolean obtain(List<Integer> partitions, long round, long throughRound, GossipView view) {
    List<Integer> silent = view.layout().ids().stream().filter(view::isSilent).toList();
    Forfeit forfeit = new Forfeit(silent, partitions);
    if (view.leader()
            .flatMap(view::report)
            .filter(it -> it.release().newestFormat() < Release.FORMAT_0_3)
            .isPresent()
        || log.hasForfeit(forfeit, round, throughRound)) {
      return true;
    }
    view.leader().ifPresent(it -> toLeader.accept(it, new OrderMessage.AskForfeit(round, forfeit)));
    return false;
  }

  /** The round of the last forfeit, if all these peers know that it is committed, or else zero. */
  long roundKnownTo(Stream<Integer> peers, GossipView view) {
    long round = log.forfeitRound();
    return peers.allMatch(it -> view.order(it).committed().round() >= round) ? round : 0;
  }

  /** Whether this node's partition is to go at this round or a later one. */
  boolean isDoomed(int partition, long round) {
    return log.forfeitRound(self, partition) >= round;
  }

  /** Whether the peer has a copy of the partition that counts, at this round or a later one. */
  boolean hasCopy(int node, int partition, long round, GossipView view) {
    Report.Data data = view.data(node);
    return node != self
        && data.roundOf(partition) >= round
        && data.loadedRounds().get(partition) >= log.forfeitRound(node, partition);
  }

  /** Whether the peer may be asked for the section, which others may have done without. */
  boolean mayAsk(int node, ApplyStep.Part part) {
    return part.step()
        .sets
        .partitionsOf(part.id.set())
        .allMatch(partition -> log.forfeitRound(node, partition) < part.step().round());
  }

  /**
   * A peer that has yet to hear of this node's forfeit might take what it must not. This node may
   * not have heard of it either, unless it is level with a leader. A peer that has rejoined has.
   */
  boolean mayAnswer(int node, GossipView view) {
    boolean isLevel =
        view.leader().isPresent() && log.last().round() >= view.leadersLog().committed().round();
    return (isLevel || view.order(node).isJoined())
        && view.order(node).lastRound() >= log.forfeitRound(self);
  }
}
