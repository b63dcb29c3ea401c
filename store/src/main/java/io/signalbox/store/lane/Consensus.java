package io.signalbox.store.lane;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import io.signalbox.runtime.Invariant;
import io.signalbox.store.lane.RaftMessages.Endpoint;
import io.signalbox.store.lane.RaftMessages.Parcel;
import io.signalbox.store.protocol.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/**
 * One run of MicroRaft over a {@link LaneLog}. Raft elects leaders and decides which entries are
 * committed, and that is all: its members never change, its snapshots are empty and never travel,
 * and {@link Replication} sends its appends.
 *
 * <p>It never waits for the log's syncs, which happen on another loop. A leader counts its own
 * copy, and a follower acknowledges, as far as those have come. To Raft that is only a slow
 * network.
 */
final class Consensus {
  // In Raft's time: a heartbeat every 100 ms, and a leader given up after 400 ms of silence.
  private static final int HEARTBEAT_SECONDS = 1;
  private static final int HEARTBEAT_TIMEOUT_SECONDS = 4;
  private static final int ELECTION_TIMEOUT_MILLIS = 800;

  /**
   * Each replica waits this much longer than the one before it. Raft's own randomness comes to 10
   * ms of ours, so little that two candidates could split the vote many times in a row.
   */
  private static final int ELECTION_STAGGER_MILLIS = 300;

  /** A leader has a few batches under way, so only a run of failed elections adds more. */
  private static final int MAX_UNCOMMITTED_ENTRIES = 1000;

  private final Replica replica;
  private final LaneLog log;
  private final RaftTime time;
  private final RaftMessages messages;
  private final RaftNodeImpl raft;

  /** A follower's latest acknowledgement, while the log is not synced that far. */
  private Message.Appended held;

  private int heldFor;
  private long acknowledgedIndex;

  /** Starts from the log and the term as they are on disk. */
  Consensus(Replica replica, RaftTime.Turns turns) {
    this.replica = replica;
    this.log = replica.log();
    this.time = new RaftTime(replica.loop(), turns);
    this.messages = new RaftMessages(replica.lane());

    Seams seams = new Seams();
    this.raft =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(replica.lane())
                .setConfig(config())
                .setRestoredState(restoredState())
                .setExecutor(time)
                .setClock(time)
                .setRandom(new Random(replica.random().nextLong()))
                .setStore(seams)
                .setTransport(seams)
                .setStateMachine(seams)
                .build();
    call(raft::start);
  }

  int term() {
    return raft.getTerm().getTerm();
  }

  boolean isLeader() {
    return raft.getLocalEndpoint().equals(raft.getTerm().getLeaderEndpoint());
  }

  void receive(int node, Message.Raft message) {
    switch (message) {
      case Message.Append it when !log.contains(it.previous()) ->
          refuse(node, it.term(), it.flow(), 0);
      case Message.FellBehind it -> refuse(node, it.term(), it.flow(), it.base().index());
      // Raft would begin its own search for the place to go on from.
      case Message.AppendRefused it when it.term() <= term() -> {}
      default -> call(() -> raft.handle(messages.toRaft(node, message)));
    }
  }

  /** Acts on what has been synced since the last call. */
  void countSynced() {
    long synced = log.syncedIndex();
    if (raft.state().leaderState() instanceof LeaderState leading
        && leading.flushedLogIndex() < synced) {
      leading.flushedLogIndex(synced);
      call(() -> time.execute(raft::tryAdvanceCommitIndex));
    }
    if (held == null) {
      return;
    }
    // Entries are replaced only in a later term, and the log was synced before that was taken up.
    if (held.lastIndex() <= synced || held.term() < term()) {
      replica.post().send(heldFor, held);
      held = null;
    } else if (synced != acknowledgedIndex) {
      replica
          .post()
          .send(heldFor, new Message.Appended(held.lane(), held.term(), held.flow(), synced));
    }
    acknowledgedIndex = synced;
  }

  /** Appends a batch to the log, and tells whether it could. */
  boolean append(long round, ByteBuffer body) {
    long before = log.lastIndex();
    call(() -> raft.replicate(new Parcel(round, body)));
    return log.lastIndex() > before;
  }

  void handOver(int node) {
    call(() -> raft.transferLeadership(new Endpoint(node)));
  }

  void stop() {
    time.stop();
  }

  /**
   * Raft hears only of the leader and its term. The leader goes on from the commit index, where
   * Raft would have it search backwards by one entry a round trip.
   */
  private void refuse(int node, int term, long flow, long sharedIndex) {
    int lane = replica.lane();
    var heartbeat =
        new Message.Append(
            lane, term, Replication.NO_ANSWER, new Message.Position(0, 0), 0, List.of());
    call(() -> raft.handle(messages.toRaft(node, heartbeat)));
    if (term == term()) {
      long next = Math.max(sharedIndex, log.commitIndex()) + 1;
      replica.post().send(node, new Message.AppendRefused(lane, term, flow, next));
    }
  }

  private void call(Runnable intoRaft) {
    intoRaft.run();
    time.rethrow();
    Invariant.check(raft.getStatus() == RaftNodeStatus.ACTIVE, "Raft keeps running");
  }

  private RaftConfig config() {
    // At each multiple of the interval Raft keeps the last tenth of it, and would take entries from
    // before its restored snapshot to be there. So choose one whose next multiple is not that near.
    int interval = replica.tuning().raftSnapshotEntries();
    while (interval - log.commitIndex() % interval <= interval / 10 + 1) {
      interval++;
    }
    int rank = replica.layout().laneReplicas(replica.lane()).indexOf(replica.self());
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(HEARTBEAT_SECONDS)
        .setLeaderHeartbeatTimeoutSecs(HEARTBEAT_TIMEOUT_SECONDS)
        .setLeaderElectionTimeoutMillis(ELECTION_TIMEOUT_MILLIS + rank * ELECTION_STAGGER_MILLIS)
        .setCommitCountToTakeSnapshot(interval)
        .setMaxPendingLogEntryCount(MAX_UNCOMMITTED_ENTRIES)
        .setTransferSnapshotsFromFollowersEnabled(false)
        .build();
  }

  private RestoredRaftState restoredState() {
    RaftModelFactory models = messages.models;
    Endpoint self = new Endpoint(replica.self());
    List<RaftEndpoint> nodes = new ArrayList<>();
    replica.layout().laneReplicas(replica.lane()).forEach(node -> nodes.add(new Endpoint(node)));
    RaftGroupMembersView members =
        models
            .createRaftGroupMembersViewBuilder()
            .setMembers(nodes)
            .setVotingMembers(nodes)
            .build();
    SnapshotEntry committed =
        models
            .createSnapshotEntryBuilder()
            .setIndex(log.commitIndex())
            .setTerm(log.position(log.commitIndex()).term())
            .setSnapshotChunks(List.of())
            .setGroupMembersView(members)
            .build();
    List<LogEntry> uncommitted = new ArrayList<>();
    for (long index = log.commitIndex() + 1; index <= log.lastIndex(); index++) {
      uncommitted.add(
          messages.entry(log.position(index).term(), index, new Parcel(log.round(index), null)));
    }
    return new RestoredRaftState(
        models
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(self)
            .setVoting(true)
            .build(),
        members,
        // It may have voted in this term and forgotten, so it must vote for nobody else.
        models
            .createRaftTermPersistentStateBuilder()
            .setTerm(replica.term())
            .setVotedFor(self)
            .build(),
        committed,
        uncommitted);
  }

  /** All that Raft calls. */
  private final class Seams implements RaftStore, Transport, StateMachine {
    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
      time.guarded(
          () -> {
            // A vote vouches for the whole log, and a new leader counts all of it as synced.
            log.sync();
            replica.termFile().save(state.getTerm());
          });
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
      time.guarded(
          () -> {
            for (LogEntry entry : entries) {
              Invariant.check(entry.getIndex() == log.lastIndex() + 1, "Raft's log is this log");
              log.append(((Parcel) entry.getOperation()).unpack(entry.getTerm()));
            }
          });
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
      time.guarded(() -> log.truncateFrom(index));
    }

    @Override
    public void flush() {}

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      if (message instanceof AppendEntriesRequest || message instanceof InstallSnapshotRequest) {
        return;
      }
      time.guarded(
          () -> {
            Message.Raft ours = messages.fromRaft(message);
            int node = ((Endpoint) target).node();
            if (!(ours instanceof Message.Appended appended)) {
              replica.post().send(node, ours);
            } else if (appended.flow() != Replication.NO_ANSWER) {
              held = appended;
              heldFor = node;
            }
          });
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {
      time.guarded(() -> log.commit(commitIndex));
      return null;
    }

    @Override
    public Object getNewTermOperation() {
      return new Parcel(log.lastRound() + 1, LaneLog.EMPTY);
    }

    // The members come from the layout, and the log is trimmed by checkpoints, not by snapshots.

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunks) {}

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void deleteSnapshotChunks(long index, int count) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}
  }
}
