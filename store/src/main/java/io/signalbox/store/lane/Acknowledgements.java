package io.signalbox.store.lane;

import io.signalbox.store.protocol.Message;

/**
 * Holds a follower's acknowledgement back until the entries that it covers are synced, which
 * happens on another loop. Meanwhile the lane's loop is free to confirm fresh versions and to feed
 * committed batches, so reads never wait for a disk. To Raft this is only a slow network.
 */
final class Acknowledgements {
  private final Replica replica;
  private int leader;
  private boolean syncing;

  /** Only the latest matters: a leader that asks again no longer waits for the earlier one. */
  private Message.Appended held;

  Acknowledgements(Replica replica) {
    this.replica = replica;
  }

  void sendOnceSynced(int node, Message.Appended acknowledgement) {
    if (acknowledgement.flow() == 0) {
      // The append only told of a commit, and the leader waits for no answer to that.
      return;
    }
    leader = node;
    held = acknowledgement;
    advance();
  }

  void drop() {
    held = null;
  }

  private void advance() {
    LaneLog log = replica.log();
    if (held == null) {
      return;
    }
    // Entries are replaced only in a later term, and the log was synced before that was taken up.
    if (held.lastIndex() <= log.syncedIndex() || held.term() < replica.term()) {
      replica.post().send(leader, held);
      held = null;
    } else if (!syncing) {
      syncing = true;
      log.syncLater(
          () -> {
            syncing = false;
            advance();
          });
    }
  }
}
