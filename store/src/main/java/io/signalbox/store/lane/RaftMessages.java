package io.signalbox.store.lane;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.signalbox.store.protocol.Batch;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Message.Position;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Translates between MicroRaft's messages and ours. */
final class RaftMessages {
  final RaftModelFactory models = new DefaultRaftModelFactory();
  private final Replica replica;
  private final int lane;

  /** A node, to Raft. */
  record Endpoint(int node) implements RaftEndpoint {
    @Override
    public Object getId() {
      return node;
    }
  }

  /**
   * What Raft takes for an entry's content. Raft holds many entries in memory, so the body is taken
   * out when it is written to the log, and read from there when it is sent.
   */
  static final class Parcel {
    private final long round;
    private ByteBuffer body;

    Parcel(long round, ByteBuffer body) {
      this.round = round;
      this.body = body;
    }

    Batch unpack(int term) {
      Batch batch = new Batch(term, round, body);
      body = null;
      return batch;
    }
  }

  RaftMessages(Replica replica) {
    this.replica = replica;
    this.lane = replica.lane();
  }

  LogEntry entry(int term, long index, Parcel parcel) {
    return models
        .createLogEntryBuilder()
        .setTerm(term)
        .setIndex(index)
        .setOperation(parcel)
        .build();
  }

  Message.Raft fromRaft(RaftMessage message) {
    int term = message.getTerm();
    return switch (message) {
      case AppendEntriesRequest it -> append(it);
      case InstallSnapshotRequest it ->
          fellBehind(term, it.getFlowControlSequenceNumber(), it.getSnapshotIndex());
      case AppendEntriesSuccessResponse it ->
          new Message.Appended(lane, term, it.getFlowControlSequenceNumber(), it.getLastLogIndex());
      case AppendEntriesFailureResponse it ->
          new Message.AppendRefused(
              lane, term, it.getFlowControlSequenceNumber(), it.getExpectedNextIndex());
      case PreVoteRequest it ->
          new Message.AskVote(
              lane, term, true, true, new Position(it.getLastLogTerm(), it.getLastLogIndex()));
      case VoteRequest it ->
          new Message.AskVote(
              lane,
              term,
              false,
              it.isSticky(),
              new Position(it.getLastLogTerm(), it.getLastLogIndex()));
      case PreVoteResponse it -> new Message.Vote(lane, term, true, it.isGranted());
      case VoteResponse it -> new Message.Vote(lane, term, false, it.isGranted());
      case TriggerLeaderElectionRequest it ->
          new Message.TakeOver(lane, term, new Position(it.getLastLogTerm(), it.getLastLogIndex()));
      default -> throw new IllegalStateException("snapshots never travel, yet got " + message);
    };
  }

  private Message.Raft append(AppendEntriesRequest request) {
    long flow = request.getFlowControlSequenceNumber();
    long previous = request.getPreviousLogIndex();
    if (previous < replica.log().baseIndex()) {
      return fellBehind(request.getTerm(), flow, 0);
    }
    return new Message.Append(
        lane,
        request.getTerm(),
        flow,
        new Position(request.getPreviousLogTerm(), previous),
        request.getCommitIndex(),
        replica
            .log()
            .read(previous, previous + request.getLogEntries().size(), replica.messageBytes()));
  }

  private Message.Raft fellBehind(int term, long flow, long snapshotIndex) {
    return new Message.FellBehind(
        lane, term, flow, Math.max(snapshotIndex, replica.log().baseIndex()));
  }

  RaftMessage toRaft(int node, Message.Raft message) {
    Endpoint sender = new Endpoint(node);
    return switch (message) {
      case Message.Append it -> append(sender, it);
      case Message.FellBehind it -> append(sender, probe(it.term(), it.flow()));
      case Message.Appended it ->
          models
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(lane)
              .setSender(sender)
              .setTerm(it.term())
              .setFlowControlSequenceNumber(it.flow())
              .setLastLogIndex(it.lastIndex())
              .build();
      case Message.AppendRefused it ->
          models
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(lane)
              .setSender(sender)
              .setTerm(it.term())
              .setFlowControlSequenceNumber(it.flow())
              .setExpectedNextIndex(it.nextIndex())
              .build();
      case Message.AskVote it -> askVote(sender, it);
      case Message.Vote it -> vote(sender, it);
      case Message.TakeOver it ->
          models
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(lane)
              .setSender(sender)
              .setTerm(it.term())
              .setLastLogTerm(it.last().term())
              .setLastLogIndex(it.last().index())
              .build();
    };
  }

  /**
   * An append from the very start of the log. Raft answers it with its commit index, and the leader
   * goes on from there, where it would otherwise search backwards by one entry a round trip.
   */
  private Message.Append probe(int term, long flow) {
    return new Message.Append(lane, term, flow, new Position(0, 0), 0, List.of());
  }

  private RaftMessage append(Endpoint sender, Message.Append sent) {
    LaneLog log = replica.log();
    boolean fits = log.commitIndex() == 0 || log.contains(sent.previous());
    Message.Append append = fits ? sent : probe(sent.term(), sent.flow());
    List<LogEntry> entries = new ArrayList<>(append.batches().size());
    long index = append.previous().index();
    for (Batch batch : append.batches()) {
      entries.add(entry(batch.term(), ++index, new Parcel(batch.round(), batch.body())));
    }
    return models
        .createAppendEntriesRequestBuilder()
        .setGroupId(lane)
        .setSender(sender)
        .setTerm(append.term())
        .setFlowControlSequenceNumber(append.flow())
        .setPreviousLogTerm(append.previous().term())
        .setPreviousLogIndex(append.previous().index())
        .setCommitIndex(append.commitIndex())
        .setLogEntries(entries)
        .build();
  }

  private RaftMessage askVote(Endpoint sender, Message.AskVote ask) {
    return ask.trial()
        ? models
            .createPreVoteRequestBuilder()
            .setGroupId(lane)
            .setSender(sender)
            .setTerm(ask.term())
            .setLastLogTerm(ask.last().term())
            .setLastLogIndex(ask.last().index())
            .build()
        : models
            .createVoteRequestBuilder()
            .setGroupId(lane)
            .setSender(sender)
            .setTerm(ask.term())
            .setLastLogTerm(ask.last().term())
            .setLastLogIndex(ask.last().index())
            .setSticky(ask.sticky())
            .build();
  }

  private RaftMessage vote(Endpoint sender, Message.Vote vote) {
    return vote.trial()
        ? models
            .createPreVoteResponseBuilder()
            .setGroupId(lane)
            .setSender(sender)
            .setTerm(vote.term())
            .setGranted(vote.granted())
            .build()
        : models
            .createVoteResponseBuilder()
            .setGroupId(lane)
            .setSender(sender)
            .setTerm(vote.term())
            .setGranted(vote.granted())
            .build();
  }
}
