package io.signalbox.store.lane;

import io.signalbox.store.protocol.Batch;
import io.signalbox.store.protocol.BatchFormat;
import io.signalbox.store.protocol.Message;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sends a lane's committed batches to the nodes that follow this replica. Nothing queues for a slow
 * node: it is sent a window's worth past what it has applied, and the rest waits in the log.
 */
final class Feeds {
  /** Bounds what any node holds in memory of one lane. */
  private static final int WINDOW_BYTES = 8 << 20;

  /** A node that has stopped asking for this many ticks has gone, or follows another replica. */
  private static final int LEASE_TICKS = 6;

  private final Replica replica;
  private final LaneLog log;
  private final Map<Integer, Subscriber> subscribers = new TreeMap<>();

  private static final class Subscriber {
    long subscription;
    long sentRound;
    long appliedRound;
    int silentTicks;
  }

  Feeds(Replica replica) {
    this.replica = replica;
    this.log = replica.log();
  }

  void follow(int node, Message.Follow follow) {
    Subscriber subscriber = subscribers.get(node);
    if (subscriber == null || subscriber.subscription != follow.subscription()) {
      subscriber = new Subscriber();
      subscriber.subscription = follow.subscription();
      subscribers.put(node, subscriber);
    }
    subscriber.sentRound = Math.max(subscriber.sentRound, follow.afterRound());
    subscriber.appliedRound = follow.appliedRound();
    subscriber.silentTicks = 0;
    long baseRound = log.round(log.baseIndex());
    if (subscriber.sentRound < baseRound) {
      replica.post().send(node, new Message.Trimmed(replica.lane(), baseRound));
    }
  }

  void tick() {
    subscribers.values().removeIf(subscriber -> ++subscriber.silentTicks > LEASE_TICKS);
  }

  void advance() {
    subscribers.forEach(this::feed);
  }

  private void feed(int node, Subscriber subscriber) {
    if (subscriber.sentRound >= log.round(log.commitIndex())
        || subscriber.sentRound < log.round(log.baseIndex())) {
      return;
    }
    long sent = log.indexAtRound(subscriber.sentRound);
    long applied = Math.min(sent, log.indexAtRound(subscriber.appliedRound));
    for (; sent < log.commitIndex() && log.weight(applied, sent) < WINDOW_BYTES; sent++) {
      Batch batch = log.read(sent + 1);
      Batch part =
          node == replica.self() ? batch : BatchFormat.forNode(batch, node, replica.layout());
      replica.post().send(node, new Message.Feed(replica.lane(), log.round(sent), part));
      subscriber.sentRound = batch.round();
    }
  }
}
