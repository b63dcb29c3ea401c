package io.signalbox.store.lane;

import io.signalbox.store.protocol.Batch;
import io.signalbox.store.protocol.Message;
import java.util.List;

/**
 * Sends a leader's log to one follower during one term, without waiting for answers. These are
 * Raft's own appends, and its rules judge them at the other end and count the acknowledgements. But
 * MicroRaft would send one and wait for the follower's sync, so a batch could not overlap the last,
 * and a follower would hear of no commit while its disk stalled.
 */
final class Replication {
  /** Marks an append that only tells of a commit, and is not answered. */
  static final long NO_ANSWER = 0;

  /** Bounds what a follower holds that it has not synced. */
  private static final int WINDOW_BYTES = 8 << 20;

  /** Well within the uncommitted entries that a follower's Raft has room for. */
  private static final int MAX_MESSAGE_ENTRIES = 256;

  private final int node;

  private final Replica replica;
  private final LaneLog log;
  private final int term;

  /** Counts ticks, and is repeated in answers. */
  private long flow = 1;

  /** When it last went back. Every append that was on its way then is refused too. */
  private long rewoundFlow;

  private long sentIndex;
  private long answeredIndex;
  private long matchIndex;
  private long toldCommitIndex;
  private boolean sentLately;

  /** Takes it that the follower lacks only the entry that opens the term. */
  Replication(Replica replica, int term, int node) {
    this.replica = replica;
    this.log = replica.log();
    this.term = term;
    this.node = node;
    this.sentIndex = log.lastIndex() - 1;
    this.answeredIndex = sentIndex;
  }

  long lagEntries() {
    return log.lastIndex() - matchIndex;
  }

  void receive(Message.Raft answer) {
    if (answer instanceof Message.Appended appended) {
      matchIndex = Math.max(matchIndex, appended.lastIndex());
      answeredIndex = Math.max(answeredIndex, matchIndex);
      sentIndex = Math.max(sentIndex, matchIndex);
    } else if (answer instanceof Message.AppendRefused refused && refused.flow() > rewoundFlow) {
      rewoundFlow = flow;
      sentIndex = Math.clamp(refused.nextIndex() - 1, 0, log.lastIndex());
      answeredIndex = sentIndex;
    }
  }

  /** An empty append is the heartbeat, and its answer makes up for whatever was lost. */
  void tick() {
    flow++;
    if (sentIndex < log.baseIndex()) {
      var base = log.position(log.baseIndex());
      replica
          .post()
          .send(
              node,
              new Message.FellBehind(replica.lane(), term, flow, base, log.round(base.index())));
    } else if (!sentLately) {
      send(flow, List.of());
    }
    sentLately = false;
  }

  void advance() {
    if (sentIndex < log.baseIndex()) {
      return;
    }
    if (sentIndex < log.lastIndex()
        && log.weight(Math.max(answeredIndex, log.baseIndex()), sentIndex) < WINDOW_BYTES
        && replica.post().isWritable(node)) {
      long through = Math.min(log.lastIndex(), sentIndex + MAX_MESSAGE_ENTRIES);
      send(flow, log.read(sentIndex, through, replica.messageBytes()));
      sentLately = true;
    } else if (toldCommitIndex < Math.min(log.commitIndex(), sentIndex)) {
      send(NO_ANSWER, List.of());
    }
  }

  private void send(long number, List<Batch> batches) {
    toldCommitIndex = log.commitIndex();
    var previous = log.position(sentIndex);
    replica
        .post()
        .send(
            node,
            new Message.Append(replica.lane(), term, number, previous, toldCommitIndex, batches));
    sentIndex += batches.size();
  }
}
