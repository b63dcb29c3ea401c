package io.signalbox.store.lane;

import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Post;
import io.signalbox.store.protocol.StoreTuning;
import java.util.List;
import java.util.random.RandomGenerator;

/** What the parts of one lane's replica share. All of it belongs to the lane's loop. */
record Replica(
    int lane,
    int self,
    List<Integer> peers,
    Layout layout,
    StoreTuning tuning,
    Loop loop,
    Post post,
    RandomGenerator random,
    LaneLog log,
    TermFile termFile) {

  /** How much of a log goes in one message, in pieces: enough to outrun any load. */
  private static final int PIECES_PER_MESSAGE = 8;

  int term() {
    return Math.max(termFile.term(), log.last().term());
  }

  long messageBytes() {
    return (long) PIECES_PER_MESSAGE * tuning.pieceBytes();
  }

  void sendToPeers(Message message) {
    peers.forEach(peer -> post.send(peer, message));
  }
}
