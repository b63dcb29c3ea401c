package io.signalbox.store.lane;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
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

  RaftMessages(int lane) {
    this.lane = lane;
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

  RaftMessage toRaft(int node, Message.Raft message) {
    Endpoint sender = new Endpoint(node);
    return switch (message) {
      case Message.Append it -> append(sender, it);
      case Message.FellBehind _ -> throw new IllegalStateException("Raft is not told of trimming");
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

  private RaftMessage append(Endpoint sender, Message.Append append) {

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
