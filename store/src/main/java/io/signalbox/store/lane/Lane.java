package io.signalbox.store.lane;

import io.signalbox.runtime.Loop;
import io.signalbox.store.disk.Damage;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Context;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Message.LaneReport;
import io.signalbox.store.protocol.Message.Report;
import io.signalbox.store.protocol.Ticket;
import io.signalbox.store.protocol.View;
import io.signalbox.store.replica.Sequencer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's replica of one lane: a log of batches that Raft keeps the same on three nodes. At any
 * moment it is either rejoining or running Raft, and then it may be the leader.
 *
 * <p>It has a loop of its own, which blocks on the disk. Its public methods may be called from any.
 */
public final class Lane {
  private static final Logger LOG = LoggerFactory.getLogger(Lane.class);

  private final Loop loop;
  private final Replica replica;
  private final LaneLog log;
  private final Sequencer sequencer;
  private final Consumer<LaneReport> reports;
  private final RoundClock clock;
  private final Feeds feeds;
  private View view;
  private Rejoin rejoin;
  private Consensus consensus;
  private Leader leader;

  private boolean advanceScheduled;

  public Lane(
      int number,
      Context context,
      Loop syncLoop,
      Loop choreLoop,
      Sequencer sequencer,
      Consumer<LaneReport> reports) {
    this.loop = context.loop();
    this.log = new LaneLog(number, context.disk(), loop, syncLoop, choreLoop, context.tuning());
    this.replica =
        new Replica(
            number,
            context.self(),
            context.layout().laneReplicas(number).stream()
                .filter(node -> node != context.self())
                .toList(),
            context.layout(),
            context.tuning(),
            loop,
            context.post(),
            context.random(),
            log,
            new TermFile(number, context.disk()));
    this.sequencer = sequencer;
    this.reports = reports;
    this.clock = new RoundClock(loop);
    this.feeds = new Feeds(replica);
  }

  /** Must come before any other call. */
  public void start() {
    loop.execute(
        () -> {
          recover();
          turn(this::tick);
        });
  }

  public void commit(Bundle bundle) {
    lead(bundle.ticket(), leading -> leading.offer(bundle));
  }

  public void freshVersion(Ticket ticket) {
    lead(ticket, leading -> leading.freshness.offer(ticket));
  }

  /** See {@link Freshness}. */
  public void poll(Ticket ticket, int term) {
    loop.executeEagerly(
        () -> {
          if (consensus == null || consensus.term() != term) {
            ticket.answerAll(Calls.ELSEWHERE);
          } else if (leader == null) {
            ticket.answerAll(Calls.SAME_TERM);
          } else {
            leader.freshness.claim(ticket);
          }
        });
  }

  /** Acts as if another lane had used the round. The others hear of it as they do of any. */
  public void skipTo(long round) {
    loop.execute(() -> turn(() -> clock.hear(round)));
  }

  public void receive(int node, Message.ToLane message) {
    loop.execute(() -> turn(() -> dispatch(node, message)));
  }

  public void onView(View newView) {
    loop.execute(
        () -> {
          view = newView;
          clock.hear(view.highestRound());
          if (leader != null) {
            turn(() -> leader.onView(view));
          }
        });
  }

  /** See {@link Rejoin#force}. */
  public void forceRejoin() {
    loop.execute(
        () -> {
          if (rejoin != null) {
            LOG.warn("Lane {} is forced to rejoin while {}", replica.lane(), rejoin.obstacle());
            turn(rejoin::force);
          }
        });
  }

  /**
   * Queues a call on the caller's thread if it can, and wakes the lane only if the offer says that
   * the leader could act now. Most calls come while it waits for an answer, which will wake it
   * anyway.
   */
  private void lead(Ticket ticket, Predicate<Leader> offer) {
    loop.executeEagerly(
        () -> {
          if (leader == null) {
            ticket.answerAll(Calls.ELSEWHERE);
          } else if (offer.test(leader) && !advanceScheduled) {
            advanceScheduled = true;
            loop.execute(() -> turn(() -> advanceScheduled = false));
          }
        });
  }

  /** Runs an action, and then does whatever that has made possible. */
  private void turn(Runnable action) {
    try {
      action.run();
      followRole();
      if (consensus != null) {
        consensus.countSynced();
      }
      if (leader != null) {
        leader.advance();
      }
      log.syncLater(() -> turn(() -> {}));
      feeds.advance();

    } catch (Damage damage) {
      onDamage(damage);
      stopRaft();
      recover();
    }
  }

  private void followRole() {
    if (rejoin != null && rejoin.isDone()) {
      consensus = new Consensus(replica, this::turn);

      rejoin = null;
      report();
    }
    if (leader != null && !(consensus.isLeader() && consensus.term() == leader.term)) {
      stepDown();
    }
    if (leader == null && consensus != null && consensus.isLeader()) {
      LOG.info("Leading lane {} in term {}", replica.lane(), consensus.term());
      leader = new Leader(replica, consensus, clock, sequencer, this::turn);
      if (view != null) {
        leader.onView(view);
      }
      report();
    }
  }

  private void dispatch(int node, Message.ToLane message) {
    switch (message) {
      case Message.Raft raft -> onRaft(node, raft);
      case Message.Seal seal -> clock.hear(seal.round());
      case Message.Follow follow -> feeds.follow(node, follow);
      case Message.AskTerm ask -> {
        if (consensus != null && consensus.term() == ask.term()) {
          replica.post().send(node, new Message.SameTerm(ask.lane(), ask.term(), ask.question()));
        }
      }
      case Message.SameTerm answer -> {
        if (leader != null) {
          leader.freshness.receive(answer);
        }
      }
      case Message.AskLogState ask ->
          replica.post().send(node, Rejoin.answer(replica, ask.question(), Long.MAX_VALUE));
      case Message.AskLogPiece ask ->
          replica.post().send(node, Rejoin.answer(replica, ask.question(), ask.afterIndex()));
      case Message.LogPiece piece -> {
        if (rejoin != null) {
          rejoin.receive(node, piece);
        }
      }
    }
  }

  private void onRaft(int node, Message.Raft message) {
    if (consensus == null) {
      return;
    }
    if (message instanceof Message.FellBehind it
        && it.term() >= consensus.term()
        && it.base().index() > log.commitIndex()
        && !log.contains(it.base())) {
      // What this log holds has been trimmed by the leader, or else was never committed.
      stopRaft();
      log.reset(it.base(), it.baseRound());
      consensus = new Consensus(replica, this::turn);
    }

    if (leader != null && message.term() == leader.term) {
      leader.receive(node, message);
    }

    consensus.receive(node, message);
  }

  private void tick() {
    loop.schedule(Context.TICK, () -> turn(this::tick));
    clock.hear(log.lastRound());
    feeds.tick();
    if (rejoin != null) {
      rejoin.tick();
    }
    if (leader != null) {
      leader.tick();
    }
    trim();
    report();
  }

  /**
   * Entries may go once a majority of every partition's replicas no longer need them. While there
   * is room they are kept for the others too, which spares those a copy of all their data. Less is
   * kept for a node that is away, since it may never come back.
   */
  private void trim() {
    if (view != null
        && (view.reports().size() == replica.layout().nodes()
            || log.weight() >= replica.tuning().awayLogBytes())) {
      long round = view.reachedByMajority(Report::checkpointRound);
      if (log.weight() < replica.tuning().maxLogBytes()) {
        for (Report report : view.reports().values()) {
          round = Math.min(round, report.checkpointRound());
        }
      }
      log.trim(round);
    }
  }

  private void recover() {
    log.recover(replica.termFile().isWhole(), this::onDamage);
    rejoin = new Rejoin(replica, () -> view);
  }

  private void onDamage(Damage damage) {
    if (replica.peers().isEmpty()) {
      throw damage;
    }
    LOG.warn("Repairing lane {} from its peers, since {}", replica.lane(), damage.getMessage());
    replica.termFile().markDamaged();
  }

  private void stopRaft() {
    if (consensus != null) {
      consensus.stop();
      consensus = null;
    }
    if (leader != null) {
      stepDown();
    }
  }

  private void stepDown() {
    leader.stepDown();
    leader = null;
    report();
  }

  private void report() {
    reports.accept(
        new LaneReport(
            replica.lane(),
            replica.term(),
            leader != null,
            rejoin == null ? "" : rejoin.obstacle(),
            log.lastRound(),
            log.syncMicros(),
            log.weight()));
  }
}
