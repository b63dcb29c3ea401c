package io.signalbox.store.order;

import io.signalbox.store.protocol.Entry;
import io.signalbox.store.protocol.EntryList;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.OrderMessage;
import io.signalbox.store.protocol.Position;
import java.util.List;

/**
 * The leader's end of Raft's log replication to one node. It sends each entry at once, without
 * waiting to hear of the last, and goes back only when the node says that it has a gap.
 */
final class Replication {
  private static final int HEARTBEAT_TICKS = 2;

  /** A node that has not answered for this long is taken not to be there. */
  private static final int MAX_SILENT_TICKS = 20;

  private static final int MAX_MESSAGE_BYTES = 256 << 10;
  private static final int MAX_UNANSWERED_BYTES = 4 << 20;

  private final NodeContext context;
  private final OrderLog log;
  private final int term;
  private final int node;

  private int attempt;
  private long sentRound;
  private long answeredRound;
  private long silentTicks;
  private long ticks;

  Replication(NodeContext context, OrderLog log, int node) {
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
    return silentTicks <= 2 * HEARTBEAT_TICKS && sentRound == log.last().round();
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
      answeredRound = answer.round();
      sentRound = answer.round();
      if (sentRound < log.entries().base().round()) {
        send(List.of(), true);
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
    EntryList entries = log.entries();
    while (sentRound < log.last().round()
        && sentRound >= entries.base().round()
        && entries.weight(answeredRound, sentRound) < MAX_UNANSWERED_BYTES
        && context.sender().isWritable(node)) {
      List<Entry> next = entries.between(sentRound, Long.MAX_VALUE, MAX_MESSAGE_BYTES);
      send(next, next.size() > 1);
      sentRound = next.getLast().round();
    }
  }

  private void send(List<Entry> next, boolean wantsAnswer) {
    EntryList entries = log.entries();
    Position base = entries.base();
    context
        .sender()
        .send(
            node,
            sentRound < base.round()
                ? new OrderMessage.BeginAfter(
                    term, attempt, base, entries.layoutAfter(base.round()))
                : new OrderMessage.Append(
                    term,
                    attempt,
                    wantsAnswer,
                    entries.positionAt(sentRound),
                    log.commitRound(),
                    next));
  }
}
