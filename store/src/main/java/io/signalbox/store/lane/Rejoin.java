package io.signalbox.store.lane;

import io.signalbox.runtime.DiskException;
import io.signalbox.store.protocol.Batch;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Message.LogPiece;
import io.signalbox.store.protocol.Message.Position;
import io.signalbox.store.protocol.View;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Brings a replica's log up to date while Raft is not running on it, so that it neither votes nor
 * acknowledges until it holds all that it may ever have promised to hold.
 *
 * <p>A replica that starts cannot tell whether its disk is an old copy. So it asks <i>all</i> its
 * peers, adopts their highest term and copies the most complete log. Whatever it once acknowledged
 * was in the leader's log too, and whoever it voted for has that term, so it then keeps every
 * promise that it has forgotten. An empty or a damaged disk is just a very old one.
 */
final class Rejoin {
  /** Ticks without an answer after which a donor is given up. */
  private static final int PATIENCE_TICKS = 20;

  private static final int NOBODY = -1;

  private final Replica replica;
  private final LaneLog log;

  /** Gives null until there is one. */
  private final Supplier<View> views;

  private final Map<Integer, LogPiece> states = new TreeMap<>();
  private long question;
  private int term;
  private int donor = NOBODY;
  private Position goal;
  private long askedIndex;
  private int silentTicks;

  private boolean triedFollower;
  private boolean forced;
  private boolean done;

  Rejoin(Replica replica, Supplier<View> views) {
    this.views = views;
    this.replica = replica;
    this.log = replica.log();
    this.term = replica.term();
    survey();
  }

  /** Answers a peer that is rejoining. Every replica does so, even while it is itself. */
  static LogPiece answer(Replica replica, long question, long afterIndex) {
    LaneLog log = replica.log();
    long previous = Math.clamp(afterIndex, log.baseIndex(), log.lastIndex());
    return new LogPiece(
        replica.lane(),
        question,
        replica.term(),
        replica.termFile().isWhole(),
        log.last(),
        log.commitIndex(),
        log.position(previous),
        log.round(previous),
        log.read(previous, log.lastIndex(), replica.messageBytes()));
  }

  boolean isDone() {
    return done;
  }

  /** What it is waiting for, in the operator's words. */
  String obstacle() {
    if (donor != NOBODY) {
      return Message.LaneReport.COPYING + (donor + 1);
    }
    if (states.size() == replica.peers().size()) {
      return "most replicas have lost their logs";
    }
    return replica.peers().stream()
        .filter(peer -> !states.containsKey(peer))
        .map(peer -> "node " + (peer + 1))
        .collect(Collectors.joining(" and ", "waiting to hear from ", ""));
  }

  /** Goes on with whichever peers have answered, at the risk of losing acknowledged entries. */
  void force() {
    forced = true;
    if (donor == NOBODY) {
      decide();
    }
  }

  void tick() {
    if (donor == NOBODY) {
      replica.sendToPeers(new Message.AskLogState(replica.lane(), question));
    } else if (++silentTicks > PATIENCE_TICKS) {
      survey();
    }
  }

  void receive(int node, LogPiece piece) {
    if (piece.question() != question) {
      return;
    }
    term = Math.max(term, piece.term());
    if (donor == NOBODY) {
      states.put(node, piece);
      decide();
    } else {
      take(piece);
    }
  }

  /** The question is new, so that only what a peer knew after this replica started is counted. */
  private void survey() {
    donor = NOBODY;
    forced = false;
    states.clear();
    question = replica.random().nextLong();
    tick();
    decide();
  }

  private void decide() {
    View view = views.get();
    long whole = states.values().stream().filter(LogPiece::whole).count();
    whole += replica.termFile().isWhole() ? 1 : 0;
    // Three emptied disks look like a new lane too, unless some node has applied its rounds.
    boolean laneIsNew = term == 0 && view != null && view.showsNewStore();
    boolean safe =
        states.size() == replica.peers().size()
            && (whole >= replica.layout().majority() || laneIsNew || replica.peers().isEmpty());
    if (!safe && !forced) {
      return;
    }

    int best = NOBODY;
    Position bestLast = log.last();
    for (Map.Entry<Integer, LogPiece> state : states.entrySet()) {
      if (state.getValue().last().compareTo(bestLast) > 0) {
        best = state.getKey();
        bestLast = state.getValue().last();
      }
    }
    if (best == NOBODY) {
      finish();
    } else {
      donor = spareLeader(best, view);
      goal = bestLast;
      ask(log.commitIndex());
    }
  }

  /**
   * A copy would hold up every commit at the leader, whose follower has the same entries a moment
   * later. If that proves not to have reached the goal, the next try goes to the leader.
   */
  private int spareLeader(int best, View view) {
    int lane = replica.lane();
    if (!triedFollower && view != null && view.leader(lane).equals(Optional.of(best))) {
      triedFollower = true;
      return states.keySet().stream()
          .filter(peer -> peer != best && view.isKeepingUp(peer) && view.isSound(peer, lane))
          .findAny()
          .orElse(best);
    }
    return best;
  }

  private void ask(long afterIndex) {
    question = replica.random().nextLong();
    askedIndex = afterIndex;
    silentTicks = 0;
    replica.post().send(donor, new Message.AskLogPiece(replica.lane(), question, afterIndex));
  }

  private void take(LogPiece piece) {
    if (piece.last().compareTo(goal) < 0 || piece.last().compareTo(log.last()) < 0) {
      survey();
      return;
    }
    if (!log.contains(piece.previous())) {
      if (!forced && piece.previous().index() <= log.commitIndex()) {
        // The most complete of all logs has every committed entry, unless some were given up.
        throw new DiskException(
            "this disk has writes to lane %d that its peers have lost, as after force-rejoin: wipe it"
                .formatted(replica.lane()));
      }
      if (piece.previous().index() <= askedIndex) {
        // The donor has replaced entries that it sent earlier.
        survey();
        return;
      }
      log.reset(piece.previous(), piece.previousRound());
    }
    long index = piece.previous().index();
    for (Batch batch : piece.batches()) {
      if (!log.contains(new Position(batch.term(), ++index))) {
        if (index <= log.lastIndex()) {
          log.truncateFrom(index);
        }
        log.append(batch);
      }
      log.commit(Math.min(index, piece.commitIndex()));
    }
    if (index == piece.last().index()) {
      finish();
    } else {
      ask(index);
      // Unsynced bytes that pile up would stall this disk later, once the replica counts.
      log.sync();
    }
  }

  private void finish() {
    log.sync();
    replica.termFile().save(term);
    done = true;
  }
}
