package io.signalbox.server.standby;

import io.signalbox.contract.Limits;
import io.signalbox.contract.Outcome;
import io.signalbox.server.archive.Moment;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.schema.Ancestry;
import io.signalbox.server.schema.Author;
import io.signalbox.server.schema.ChangeStream.Cursor;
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
import java.util.function.Function;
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
   */
  public record Result(
      Moment end,
      Loss loss,
      Leap leap,
      Ancestry ancestry,
      boolean isNew,
      boolean isPrimaryStopped) {}

  /** Outlasts a fail-over in either store. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** In this time a standby that reaches its primary moves on, even if nothing is written. */
  private static final Duration SEVERAL_STEPS = Duration.ofMillis(500);

  private final BlockingStore store;
  private final InstantSource clock;
  private final RandomGenerator random;
  private final Consumer<Progress> progress;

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

  /** Stops the primary for good, and loses nothing. */
  public Result afterStopping(BlockingStore primary) {
    stop(primary);
    return promote(
        true,
        replica -> {
          new Follower(primary, replica, clock).finish(progress);
          // A primary that was itself promoted may still be waiting out a lost lock.
          return primary.look(Failover::hasEmbargo)
              ? new Loss(0, longestTimeoutMillis(replica))
              : Loss.NONE;
        });
  }

  /** Goes by the operator's word that the primary has not served for so long, and never will. */
  public Result afterLosing(Duration downFor) {
    long wordMillis = clock.millis();
    State before = state();
    store.sleep(SEVERAL_STEPS);
    State after = state();
    if (after.phase() == Phase.FOLLOWING && after.millis() != before.millis()) {
      throw new TransferFailure(
          "changes still arrive from the primary, so it is not down. Nothing was changed: run this"
              + " where 'signalbox standby' runs");
    }
    return promote(
        false,
        replica -> {
          State state = replica.state();
          // The primary was up when the standby last heard from it, whatever the operator says.
          long silentMillis = Math.max(0, wordMillis - state.millis());
          long downMillis = Math.min(downFor.toMillis(), silentMillis);
          Loss loss =
              new Loss(
                  Math.max(1, silentMillis - downMillis),
                  (int) Math.max(0, longestTimeoutMillis(replica) - downMillis));
          raiseCounters(replica, marginFor(loss) - Draft.LEAD.counterMargin());
          return loss;
        });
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

  private void stop(BlockingStore primary) {
    // In this order, a standby that is still running cannot seem to be behind its own cursor.
    long confirmed = primary.look(PrimaryState::in).stream().cursor().map(Cursor::zxid).orElse(0L);
    State state = state();
    long stream = state.source().stream();
    Consumer<PrimaryState> check =
        seen -> {
          if (!seen.is(state.source())) {
            throw new TransferFailure("that is not this standby's primary");
          } else if (seen.stoppedFor().orElse(stream) != stream) {
            throw new TransferFailure(
                "the primary was stopped for another standby, which serves in its place");
          } else if (state.phase() == Phase.FOLLOWING
              && (!seen.stream().records(stream)
                  || seen.version() < state.zxid()
                  || confirmed > state.zxid())) {
            throw new TransferFailure(
                "the primary has not kept the changes that this standby lacks, and was left as it is: run"
                    + " 'signalbox standby' until it has caught up");
          }
        };
    check.accept(primary.look(PrimaryState::in));
    if (state.phase() == Phase.FOLLOWING) {
      // What may be slow, or fail, comes while the primary still serves.
      store.skipPast(zxidsAbove(state, clock.instant()));
      if (store
          .tryToCommit(
              store.look(ReadView::version), List.of(_ -> TransactionBuilder.probeForRoom()))
          .contains(Outcome.Aborted.FULL)) {
        throw new TransferFailure("the standby's store is full, so the primary was left as it is");
      }
    }
    primary.transact(
        PrimaryState::in,
        (seen, into) -> {
          check.accept(seen);
          if (seen.stoppedFor().isEmpty()) {
            Failover.stop(stream, into);
          }
        });
  }

  /** The function brings the tree as far as it will come, and says what it may lack. */
  private Result promote(boolean isPrimaryStopped, Function<Replica, Loss> complete) {
    boolean isNew = state().phase() != Phase.PROMOTED;
    long reachedZxid = -1;
    Instant giveUp = Instant.MAX;
    for (State state = state(); state.phase() != Phase.PROMOTED; state = state()) {
      if (state.zxid() > reachedZxid) {
        reachedZxid = state.zxid();
        giveUp = clock.instant().plus(PATIENCE);
      }
      try {
        Replica replica =
            Replica.take(store, random.nextLong(1, Long.MAX_VALUE), (_, now) -> requireWhole(now));
        if (replica.state().phase() == Phase.FOLLOWING) {
          Loss loss = complete.apply(replica);
          long lastOrder = store.look(view -> view.get(RuleTable.lastOrder()));
          replica.commit(
              replica.state().promoting(loss), into -> RuleTable.announce(lastOrder + 1, into));
        }
        open(replica);
      } catch (TransferFailure failure) {
        if (clock.instant().isAfter(giveUp)) {
          throw new TransferFailure(
              failure.getMessage()
                  + (isPrimaryStopped ? ". The primary is stopped" : "")
                  + ". Run 'signalbox promote' again");
        }
        // Two promotions take the lock from each other until one has had time to finish.
        store.sleep(Duration.ofMillis(random.nextLong(100, 2000)));
      }
    }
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
        isNew,
        isPrimaryStopped);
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
      replica.apply(portion, state, _ -> {});
      done += portion.size();
      progress.accept(new Progress("Raising counters", done, raises.size()));
    }
  }
}
