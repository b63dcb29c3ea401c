package io.signalbox.store.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Everything that store nodes say, apart from the {@link Calls} of clients. Between nodes a message
 * goes one way, and may be lost: whoever needs an answer asks again. See {@link RecordCodec}.
 */
public sealed interface Message {
  /**
   * The first frame on every link.
   *
   * @param shape what two nodes must agree on to work together; clients leave it empty
   * @param clusterId zero if the sender knows none yet
   */
  record Hello(int protocol, Role role, String cluster, String shape, long clusterId, int node)
      implements Message {
    /** Changes whenever any frame's layout does. */
    public static final int PROTOCOL = 0x53420007;

    public static Hello fromOutside(Role role, String cluster) {
      return new Hello(PROTOCOL, role, cluster, "", 0, -1);
    }
  }

  /** What a link is for. */
  enum Role {
    CLIENT,
    PEER,
    /** To get one {@link Report}. */
    STATUS,
    /** The operator's command to stop waiting for lost peers. Also gets one {@link Report}. */
    FORCE_REJOIN
  }

  /**
   * What a node tells its clients many times a second.
   *
   * @param round the newest round that can be read here
   * @param leaderTerms for each lane, the term in which this node leads it, or zero
   */
  record News(long clusterId, int nodes, long round, List<Integer> leaderTerms)
      implements Message {}

  /**
   * What a node tells all the others many times a second. Nothing is kept of earlier reports.
   *
   * @param obstacle what keeps the node's partitions from following the lanes, or else empty
   * @param appliedRound the newest round that all its partitions have applied
   * @param checkpointRound the node can restart from its own disk and the rounds after this
   */
  record Report(
      long clusterId,
      int laneCount,
      String obstacle,
      long appliedRound,
      long checkpointRound,
      List<LaneReport> lanes)
      implements Message {
    /** For each lane, the term in which the node leads it, or zero. */
    public List<Integer> leadership() {
      List<Integer> terms =
          new ArrayList<>(Collections.nCopies(Math.clamp(laneCount, 0, Rounds.MAX_LANES), 0));
      for (LaneReport report : lanes) {
        if (report.leading && report.lane >= 0 && report.lane < terms.size()) {
          terms.set(report.lane, report.term);
        }
      }
      return terms;
    }
  }

  /**
   * One replica of one lane.
   *
   * @param obstacle why it neither votes nor acknowledges, or else empty
   * @param syncMicros how long its syncs have lately taken, as a mean over time
   */
  record LaneReport(
      int lane,
      int term,
      boolean leading,
      String obstacle,
      long lastRound,
      long syncMicros,
      long logBytes) {
    public static final String COPYING = "copying the log from node ";

    public boolean isCopying() {
      return obstacle.startsWith(COPYING);
    }

    public boolean isJoined() {
      return obstacle.isEmpty();
    }
  }

  /** A message for a lane's replica. */
  sealed interface ToLane extends Message {
    int lane();
  }

  /** One of Raft's own messages. */
  sealed interface Raft extends ToLane {
    int term();
  }

  /** Its {@code flow} is repeated in the answer, which tells the leader how old that is. */
  record Append(
      int lane, int term, long flow, Position previous, long commitIndex, List<Batch> batches)
      implements Raft {}

  /** In place of a Raft snapshot: the leader's log begins after this entry, which is committed. */
  record FellBehind(int lane, int term, long flow, Position base, long baseRound) implements Raft {}

  record Appended(int lane, int term, long flow, long lastIndex) implements Raft {}

  record AppendRefused(int lane, int term, long flow, long nextIndex) implements Raft {}

  record AskVote(int lane, int term, boolean trial, boolean sticky, Position last)
      implements Raft {}

  record Vote(int lane, int term, boolean trial, boolean granted) implements Raft {}

  record TakeOver(int lane, int term, Position last) implements Raft {}

  /** A place in a log. The later one, by term and then index, is in the more complete log. */
  record Position(int term, long index) implements Comparable<Position> {
    @Override
    public int compareTo(Position other) {
      return term != other.term
          ? Integer.compare(term, other.term)
          : Long.compare(index, other.index);
    }
  }

  /** Another lane has used this round, and waits for this lane to reach it. */
  record Seal(int lane, long round) implements ToLane {}

  /** A leader asks whether it still is one. */
  record AskTerm(int lane, int term, long question) implements ToLane {}

  record SameTerm(int lane, int term, long question) implements ToLane {}

  /** A replica that is rejoining asks how a peer's log stands. */
  record AskLogState(int lane, long question) implements ToLane {}

  /** A replica that is rejoining asks for the next piece of a peer's log. */
  record AskLogPiece(int lane, long question, long afterIndex) implements ToLane {}

  /**
   * Answers either question.
   *
   * @param whole false if the sender knows that it has lost some of its log, or never had one
   * @param previous the entry before the batches: later than was asked, if that has been trimmed
   */
  record LogPiece(
      int lane,
      long question,
      int term,
      boolean whole,
      Position last,
      long commitIndex,
      Position previous,
      long previousRound,
      List<Batch> batches)
      implements ToLane {}

  /**
   * Asks a lane's replica for its committed batches, or says that they are still wanted.
   *
   * @param subscription a new number makes the replica start again from {@code afterRound}
   * @param appliedRound the replica sends only so many bytes past this
   */
  record Follow(int lane, long subscription, long afterRound, long appliedRound)
      implements ToLane {}

  /** A committed batch, and the round of the one before it in its lane. */
  record Feed(int lane, long previousRound, Batch batch) implements Message {}

  /** The batches through this round are gone from the sender's log. */
  record Trimmed(int lane, long round) implements Message {}

  /** Asks for the blocks of a checkpoint file from an offset on, if it still has that round. */
  record AskFilePiece(long question, String name, long round, long offset) implements Message {}

  /** The round tells whether the file has been replaced since the last piece. */
  record FilePiece(long question, long round, List<ByteBuffer> blocks, boolean last)
      implements Message {}
}
