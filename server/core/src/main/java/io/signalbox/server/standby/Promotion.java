package io.signalbox.server.standby;

import io.signalbox.contract.Limits;
import io.signalbox.server.archive.Moment;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.schema.Ancestry;
import io.signalbox.server.schema.Author;
import io.signalbox.server.schema.Failover;
import io.signalbox.server.schema.ImportLock;
import io.signalbox.server.schema.NodeChange;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.RuleTable;
import io.signalbox.server.schema.SessionState;
import io.signalbox.server.schema.StandbyTable;
import io.signalbox.server.schema.StandbyTable.Loss;
import io.signalbox.server.schema.StandbyTable.Phase;
import io.signalbox.server.schema.StandbyTable.State;
import io.signalbox.server.schema.StandbyTable.Trust;
import io.signalbox.server.schema.StandbyTable.Verdict;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.tenants.Eviction;
import io.signalbox.server.transfer.BlockingStore;
import io.signalbox.server.transfer.Item;
import io.signalbox.server.transfer.Leap;
import io.signalbox.server.transfer.Progress;
import io.signalbox.server.transfer.TransferFailure;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * Makes a standby serve. Each step leaves its mark in one of the stores, so it may be interrupted
 * and run again, or run twice at once.
 */
public final class Promotion {
  /**
   * A cluster that serves.
   *
   * @param end it has every change of the primary through this
   * @param isNew false if it had been promoted before
   * @param isPrimaryStopped whether the primary is known never to serve again
   * @param verdict whether the tree may lack earlier writes too
   */
  public record Result(
      Moment end,
      Loss loss,
      Leap leap,
      Ancestry ancestry,
      boolean isNew,
      boolean isPrimaryStopped,
      Verdict verdict) {}

  /** Brings the tree as far as it will come, and ends the phase in which it follows. */
  private interface Completion {
    void run(Replica replica) throws Refusal;
  }

  /** Outlasts a fail-over in either store. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final String STILL_THERE =
      "changes still arrive from the primary, so it is not down: run this where 'signalbox standby' runs, and without --primary-is-down";

  private final BlockingStore store;
  private final InstantSource clock;
  private final RandomGenerator random;
  private final Consumer<Progress> progress;

  /** The last of its ids. */
  private long loader = Replica.NOBODY;

  public Promotion(
      BlockingStore store,
      InstantSource clock,
      RandomGenerator random,
      Consumer<Progress> progress) {
    this.store = store;
    this.clock = clock;
    this.random = random;
    this.progress = progress;
  }

  /** Where a restore of this state would start its zxids. */
  static long zxidsAbove(State state, Instant now) {
    Duration age = Duration.ofMillis(Math.max(0, now.toEpochMilli() - state.millis()));
    long ceiling = state.source().ancestry().ceilingAt(now);
    return Math.max(
        Leap.over(state.zxid(), age).aboveZxid(),
        ceiling <= Limits.MAX_SKIPPED_VERSIONSTAMP ? ceiling : 0);
  }

  /** Where the standby last found its primary's configuration. */
  public String primaryLocation() {
    return state().source().location();
  }

  /** Whether an earlier run has come so far that the rest needs neither the primary nor a word. */
  public boolean hasBegun() {
    return state().phase() != Phase.FOLLOWING;
  }

  /** Whether that is the store which the standby follows. */
  public boolean follows(BlockingStore primary) {
    return primary.look(PrimaryState::in).is(state().source());
  }

  /** Stops the primary for good, once it has checked that nothing is lost. */
  public Result afterStopping(BlockingStore primary) {
    State first = state();
    var handover = new Handover(primary, store, first.source(), clock, random, progress);
    if (first.phase() != Phase.FOLLOWING) {
      handover.stopForGood();
    }
    try {
      promote(
          handover::headway,
          replica -> {
            handover.complete(replica);
            // A primary that was itself promoted may still be waiting out a lost lock.
            Loss loss =
                primary.look(Failover::hasEmbargo)
                    ? new Loss(0, longestTimeoutMillis(replica))
                    : Loss.NONE;
            State state = replica.state();
            replica.commit(
                state.with(state.standing().judged(Verdict.SOUND)).promoting(loss),
                this::announceRules);
          });
    } catch (Refusal | TransferFailure failure) {
      String ofPrimary = handover.abandon();
      throw giveUp(failure, ofPrimary);
    }
    // Another run may have promoted it without the primary.
    if (!state().loss().isNothing()) {
      handover.stopForGood();
    }
    return result(first, true);
  }

  /** Goes by the operator's word that the primary has not served for so long, and never will. */
  public Result afterLosing(Duration downFor, Silence silence) {
    State first = state();
    long wordMillis = clock.millis();
    if (first.phase() == Phase.FOLLOWING && !silence.holds()) {
      throw new TransferFailure(STILL_THERE + ". Nothing was changed");
    }
    try {
      promote(
          _ -> 0,
          replica -> {
            if (!silence.holds()) {
              throw new Refusal(STILL_THERE);
            }
            State state = replica.state();
            // The primary was up when the standby last heard from it, whatever the operator says.
            long silentMillis = Math.max(0, wordMillis - state.millis());
            long downMillis = Math.min(downFor.toMillis(), silentMillis);
            Loss loss =
                new Loss(
                    Math.max(1, silentMillis - downMillis),
                    (int) Math.max(0, longestTimeoutMillis(replica) - downMillis));
            raiseCounters(replica, marginFor(loss) - Draft.LEAD.counterMargin());
            if (state.verdict().trust() != Trust.SOUND) {
              // An ephemeral whose deletion was skipped must still expire.
              store.forEachNode(node -> replica.owners().note(node.owner()));
            }
            replica.commit(
                replica.state().promoting(loss),
                into -> {
                  // A pause from here on outdates the transaction's version.
                  if (!silence.holds()) {
                    throw new TransferFailure(STILL_THERE);
                  }
                  StandbyTable.dependOnPulse(into);
                  announceRules(into);
                });
          });
    } catch (Refusal refusal) {
      throw giveUp(refusal, "The standby was not promoted");
    } catch (TransferFailure failure) {
      throw giveUp(failure, "Run 'signalbox promote' again");
    }
    return result(first, false);
  }

  /** After a failure the standby's store may not answer, so its own process takes the lock back. */
  private TransferFailure giveUp(Exception cause, String outcome) {
    if (cause instanceof Refusal) {
      Replica.giveBack(store, loader);
    }
    return new TransferFailure(cause.getMessage() + ". " + outcome);
  }

  private void announceRules(TransactionBuilder into) {
    RuleTable.announce(store.look(view -> view.get(RuleTable.lastOrder())) + 1, into);
  }

  private State state() {
    State state =
        store
            .look(StandbyTable::state)
            .orElseThrow(
                () ->
                    new TransferFailure(
                        "this cluster is no standby: --config or --dir must name the one that is to serve"));
    requireWhole(state);
    return state;
  }

  private static void requireWhole(State state) {
    if (state.phase() == Phase.LOADING) {
      throw new TransferFailure(
          "this standby has no whole tree yet: let 'signalbox standby' finish its copy, or restore a backup or an archive");
    }
  }

  /** It tries again for as long as the headway rises. */
  private void promote(ToLongFunction<State> headway, Completion completion) throws Refusal {
    long reached = -1;
    Instant giveUp = Instant.MAX;
    for (State state = state(); state.phase() != Phase.PROMOTED; ) {
      try {
        loader = Replica.loaderOfPromotion(random);
        Replica replica = Replica.take(store, loader, (_, now) -> requireWhole(now));
        if (replica.state().phase() == Phase.FOLLOWING) {
          completion.run(replica);
        }
        open(replica);
        return;
      } catch (TransferFailure failure) {
        state = state();
        if (headway.applyAsLong(state) > reached) {
          reached = headway.applyAsLong(state);
          giveUp = clock.instant().plus(PATIENCE);
        } else if (state.phase() != Phase.PROMOTED && clock.instant().isAfter(giveUp)) {
          throw failure;
        }
        // Two promotions take the lock from each other until one has had time to finish.
        store.sleep(Duration.ofMillis(random.nextLong(100, 2000)));
      }
    }
  }

  private Result result(State first, boolean isPrimaryStopped) {
    if (store.look(Failover::stoppedFor).isPresent()) {
      throw new TransferFailure(
          "this cluster was promoted, but has since been stopped for good, and its own standby serves"
              + " in its place"
              + (isPrimaryStopped ? ". Its primary is stopped too" : ""));
    }
    State state = state();
    Ancestry ancestry = store.look(view -> view.get(Ancestry.stored())).orElseThrow();
    return new Result(
        new Moment(state.zxid(), state.millis()),
        state.loss(),
        new Leap(ancestry.branch(), marginFor(state.loss())),
        ancestry,
        first.phase() != Phase.PROMOTED,
        isPrimaryStopped,
        state.verdict());
  }

  /** Starts the old sessions' clocks, which is after the primary's stop, and lets clients in. */
  private void open(Replica replica) {
    State state = replica.state();
    Instant now = clock.instant();
    long aboveZxid =
        state.loss().isNothing()
            ? Math.max(state.zxid(), store.look(ReadView::version) - 1)
            : zxidsAbove(state, now);
    store.skipPast(aboveZxid);
    int longestMillis = longestTimeoutMillis(replica);
    Map<Long, Integer> timeouts = replica.owners().timeouts();
    replica.commitForEach(
        timeouts.keySet(),
        (session, into) -> {
          int millis = timeouts.getOrDefault(session, Owners.UNKNOWN);
          startSession(session, millis == Owners.UNKNOWN ? longestMillis : millis, into);
        });
    Tables tables = store.tables();
    replica.commit(
        state.in(Phase.PROMOTED),
        into -> {
          if (state.loss().embargoMillis() > 0) {
            long session = random.nextLong(1, Long.MAX_VALUE);
            startSession(session, state.loss().embargoMillis(), into);
            Failover.imposeEmbargo(session, into);
          }
          StandbyTable.forgetOwners(into);
          tables.storeTime().writeSource(state.millis(), into);
          state.source().ancestry().restored(aboveZxid, marginFor(state.loss()), now).write(into);
          tables.importLock().open(state.zxid(), true, into);
        });
  }

  /** Nobody can resume it, so it keeps its ephemerals until it expires. */
  private void startSession(long session, int timeoutMillis, TransactionBuilder into) {
    var state =
        new SessionState(
            true,
            ImportLock.State.LOADED_EPOCH,
            timeoutMillis,
            0,
            Eviction.unknownPassword(random));
    store.tables().sessions().write(session, state, into);
    store.tables().expiry().writeHeartbeat(session, timeoutMillis, 0, into);
  }

  /** If no server of the primary has told its limit, it is taken to be the usual one. */
  private static int longestTimeoutMillis(Replica replica) {
    int told = replica.state().longestTimeoutMillis();
    int limit = told > 0 ? told : (int) ServerSettings.DEFAULTS.maxSessionTimeout().toMillis();
    return replica.owners().timeouts().values().stream().reduce(limit, Math::max);
  }

  private static long marginFor(Loss loss) {
    return Math.max(
        Draft.LEAD.counterMargin(), Leap.over(0, Duration.ofMillis(loss.millis())).counterMargin());
  }

  /**
   * For a standby that has missed more than its counters' lead covers. To do it twice only skips
   * more names.
   */
  private void raiseCounters(Replica replica, long margin) {
    if (margin == 0) {
      return;
    }
    Leap leap = new Leap(0, margin);
    State state = replica.state();
    List<NodeChange> raises = new ArrayList<>();
    store.forEachNode(
        node -> {
          long by = ((Item.Node) leap.raise(node)).childrenCreated() - node.childrenCreated();
          if (by > 0) {
            raises.add(
                new NodeChange(
                    node.pzxid(),
                    state.millis(),
                    Author.REAPER,
                    node.path(),
                    new NodeChange.CounterRaised(by)));
          }
          progress.accept(new Progress("Reading counters", raises.size(), 0));
        });
    long done = 0;
    for (List<NodeChange> portion : Replica.portions(raises)) {
      replica.applyOwn(portion, state.position());
      done += portion.size();
      progress.accept(new Progress("Raising counters", done, raises.size()));
    }
  }
}
