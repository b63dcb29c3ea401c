package io.signalbox.store;

import io.signalbox.store.lane.Lane;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.replica.Checkpoints;
import io.signalbox.store.replica.Sequencer;
import io.signalbox.store.replica.Shard;
import java.util.List;
import java.util.Map;

/**
 * The working parts of a node, which exist once it knows its cluster. This is immutable, and each
 * part takes calls from any loop.
 *
 * @param lanes the lanes of which this node has a replica, by number
 * @param shardOf the place in {@code shards} of each partition that this node holds
 */
record Parts(
    Layout layout,
    Map<Integer, Lane> lanes,
    Sequencer sequencer,
    Checkpoints checkpoints,
    List<Shard> shards,
    Map<Integer, Integer> shardOf) {

  void deliver(int sender, Message message) {
    switch (message) {
      case Message.ToLane it -> lane(it.lane()).receive(sender, it);
      case Message.Feed feed -> {
        Codec.require(feed.lane() >= 0 && feed.lane() < layout.lanes(), "a lane");
        sequencer.receive(feed);
      }
      case Message.Trimmed trimmed -> checkpoints.onTrimmed(trimmed.round());
      case Message.AskFilePiece ask -> checkpoints.receive(sender, ask);
      case Message.FilePiece piece -> checkpoints.receive(piece);
      case Message.Hello _, Message.News _, Message.Report _ ->
          Codec.require(false, "a message for one of the node's parts");
    }
  }

  Lane lane(int number) {
    Codec.require(lanes.containsKey(number), "a lane of this node");
    return lanes.get(number);
  }
}
