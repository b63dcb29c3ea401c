package io.signalbox.store.order;

import io.signalbox.store.protocol.Entry;
import io.signalbox.store.protocol.EntryList;
import io.signalbox.store.protocol.GossipView;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.OrderMessage;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Section;
import io.signalbox.store.protocol.SectionId;
import java.util.List;

/**
 * The leader's end of Raft's log replication to one node. It sends each entry at once, without
 * waiting to hear of the last, and goes back only when the node says that it has a gap.
 *
 * <p>Only replicas get an {@linkplain EarlyEntries early entry} before most of them have it, so no
 * quorum can do without them. One that has refused it is sent the sections inside it.
 */
final class Replication {
  private static final int HEARTBEAT_TICKS = 2;

  /** A node that has not answered for this long is taken not to be there. */
  private static final int MAX_SILENT_TICKS = 20;

  private static final int MAX_MESSAGE_BYTES = 256 << 10;
  private static final int MAX_UNANSWERED_BYTES = 4 << 20;

  private final NodeContext context;
  private final OrderLog log;
  private final Consensus consensus;
  private final int term;
  private final int node;
  private final Runnable onCarried;

  private int attempt;
  private long sentRound;
  private long answeredRound;
  private long refusedRound;
  private long silentTicks;
  private long ticks;
  private boolean isWithholding;

  /** The node had no log that it could go on from, and has yet to catch up with this one. */
  private boolean isNewcomer;

  /** Such a node's log is to begin here, if that is later than this one does. */
  private Position newcomersBase = Position.START;

  Replication(
      NodeContext context, OrderLog log, Consensus consensus, int node, Runnable onCarried) {
    this.consensus = consensus;
    this.onCarried = onCarried;
    this.context = context;
    this.log = log;
    this.term = log.term();
    this.node = node;
    this.sentRound = log.last().round();
    this.answeredRound = sentRound;
  }

  boolean isHeard() {
    return silentTicks <= MAX_SILENT_TICKS;
  }

  /** Whether all of the log is with the node, or on its way. */
  boolean isCurrent() {
    return silentTicks <= 2 * HEARTBEAT_TICKS && (sentRound == log.last().round() || isWithholding);
  }

  void onAnswer(OrderMessage.AppendAnswer answer) {
    silentTicks = 0;
    if (answer.attempt() != attempt) {
      return;
    }
    if (answer.accepted()) {
      answeredRound = Math.max(answeredRound, answer.round());
      sentRound = Math.max(sentRound, answeredRound);
    } else {
      attempt++;
      refusedRound = log.last().round();
      answeredRound = answer.round();
      sentRound = answer.round();
      isNewcomer |= sentRound == 0 || sentRound < log.entries().base().round();
      if (sentRound < base().round()) {
        send(List.of(), true);
      }
    }
  }

  /**
   * Lets a newcomer's log begin where this one would, if it were not kept for slower replicas.
   * Entries may carry their sections, which a node that copies its partitions would get twice.
   */
  void spare(GossipView view, long countRound) {
    List<Long> fileRounds = view.data(node).fileRounds();
    if (isNewcomer && !fileRounds.isEmpty()) {
      // A node that has lost only its log keeps the use of its checkpoints.
      long round =
          fileRounds.stream()
              .filter(it -> it >= Math.max(1, log.entries().base().round()))
              .reduce(view.checkpointedByMajority(), Math::min);
      Position base = log.lastDispensable(round, countRound);
      if (log.entries().weight(sentRound, base.round()) > context.tuning().orderSegmentBytes()) {
        newcomersBase = base;
      }
    }
  }

  void tick() {
    silentTicks++;
    if (++ticks % HEARTBEAT_TICKS == 0) {
      send(List.of(), true);
    }
  }

  void advance() {
    isWithholding = false;
    EntryList entries = log.entries();
    while (sentRound < log.last().round()
        && sentRound >= base().round()
        && entries.weight(answeredRound, sentRound) < MAX_UNANSWERED_BYTES
        && context.sender().isWritable(node)) {
      long plainRound = log.early().lastPlainRound(Math.max(sentRound, log.commitRound()));
      List<Entry> next = entries.between(sentRound, plainRound, MAX_MESSAGE_BYTES);
      if (!next.isEmpty()) {
        send(next, next.size() > 1);
        sentRound = next.getLast().round();
      } else if (!sendEarly(entries.next(sentRound).orElseThrow())) {
        isWithholding = true;
        return;
      }
    }
    if (isNewcomer && sentRound == log.last().round()) {
      isNewcomer = false;
      newcomersBase = Position.START;
    }
  }

  private Position base() {
    Position own = log.entries().base();
    return newcomersBase.round() > own.round() ? newcomersBase : own;
  }

  /** Tells whether the node may have the entry yet. */
  private boolean sendEarly(Entry entry) {
    List<Section> sections = log.early().sectionsOf(entry.round());
    if (consensus.isHeldByMost(entry, sentRound)) {
      send(List.of(entry), false);
    } else if (!log.entries().layoutAfter(sentRound).replicas(0).contains(node)) {
      return false;
    } else if (entry.round() <= refusedRound) {
      sendEarly(entry.carrying(sections), List.of());
      onCarried.run();
    } else {
      sendEarly(entry, sections.stream().map(Section::id).toList());
    }
    sentRound = entry.round();
    return true;
  }

  private void sendEarly(Entry entry, List<SectionId> needed) {
    context
        .sender()
        .send(node, new OrderMessage.AppendEarly(append(List.of(entry), false), needed));
  }

  private void send(List<Entry> next, boolean wantsAnswer) {
    EntryList entries = log.entries();
    Position base = base();
    context
        .sender()
        .send(
            node,
            sentRound < base.round()
                ? new OrderMessage.BeginAfter(
                    term, attempt, base, entries.layoutAfter(base.round()))
                : append(next, wantsAnswer));
  }

  private OrderMessage.Append append(List<Entry> next, boolean wantsAnswer) {
    Position previous = log.entries().positionAt(sentRound);
    return new OrderMessage.Append(term, attempt, wantsAnswer, previous, log.commitRound(), next);
  }
}
