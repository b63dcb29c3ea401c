package io.signalbox.data.standby;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.access.Progress;
import io.signalbox.data.item.Item;
import io.signalbox.data.load.Occupancy;
import io.signalbox.data.snapshot.Backup;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.stream.Moment;
import io.signalbox.data.stream.ReaderHost;
import io.signalbox.data.stream.StreamState;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.StandbyTable;
import io.signalbox.server.schema.cluster.StandbyTable.Loss;
import io.signalbox.server.schema.cluster.StandbyTable.Phase;
import io.signalbox.server.schema.cluster.StandbyTable.Source;
import io.signalbox.server.schema.cluster.StandbyTable.Standing;
import io.signalbox.server.schema.cluster.StandbyTable.State;
import io.signalbox.server.schema.cluster.StandbyTable.Trust;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.events.ChangeStream.Cursor;
import io.signalbox.server.schema.events.ChangeStream.Role;
import io.signalbox.server.schema.events.StreamPosition;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one store a copy of another: it gives it a base, has a {@link Follower} apply the changes,
 * and tells the primary which of those are safe. It may be killed at any point.
 */
public final class Standby {
  /** The least time between two steps, once it has caught up. */
  private static final Duration PERIOD = Duration.ofMillis(50);

  /** A {@link Backup} of the primary, whose items can be read more than once. */
  public interface Base extends Iterable<Item>, AutoCloseable {
    long zxid();

    @Override
    void close();
  }

  /** A queue that takes no memory, and need not outlast the process. Any thread may use it. */
  public interface Overflow extends AutoCloseable {
    /** False if there is no room, or it is closed. */
    boolean offer(byte[] item);

    Optional<byte[]> poll();

    @Override
    void close();
  }

  /** What a standby needs of its process. */
  public interface Host extends ReaderHost, Consumer<Progress> {
    /** Tells of each version that the copy {@linkplain Backup.Sink#pass passes}. */
    Base copyBase(LongConsumer passed);

    Overflow newOverflow();
  }

  /** Why a standby does not go on. */
  public enum End {
    PROMOTED,
    TAKEN_OVER,
    TURNED_OFF,
    /** The primary has another history now, or has moved. It has warned of which. */
    LEFT_BEHIND
  }

  private final BlockingStore primary;
  private final BlockingStore store;
  private final BlockingStore reads;
  private final String location;
  private final InstantSource clock;
  private final RandomGenerator random;
  private final Host host;
  private final long reader;

  /** Those of its ids that may hold the import lock. */
  private final Set<Long> loaders = new HashSet<>();

  /** Null after a failure. */
  private @Nullable Run run;

  private record Run(Replica replica, Follower follower) {}

  /** Null unless a base has been begun, and is not yet followed on from. */
  private @Nullable BacklogSpooler spooler;

  private Moment end = new Moment(0, 0);

  /**
   * A promotion that shows no life for so long loses the lock. It doubles, for one that is slow.
   */
  private long promotionSeconds = 10;

  /**
   * @param reads the same store, on a loop that its commits do not keep busy
   * @param location where the primary's configuration is, for a promotion to find
   */
  public Standby(
      BlockingStore primary,
      BlockingStore store,
      BlockingStore reads,
      String location,
      InstantSource clock,
      RandomGenerator random,
      Host host) {
    this.primary = primary;
    this.store = store;
    this.reads = reads;
    this.location = location;
    this.clock = clock;
    this.random = random;
    this.host = host;
    this.reader = random.nextLong();
  }

  /** Makes a primary forget its standby. */
  public static void turnOff(BlockingStore primary) {
    primary.transact(
        PrimaryState::in,
        (state, into) -> {
          if (state.tentativeStop().isPresent()) {
            throw new TransferFailure(
                "a promotion has stopped the primary, and did not finish: run 'signalbox promote' again."
                    + " If the standby has served no client and never will, run 'signalbox reopen' on the primary first");
          }
          requireServing(state);
          if (state.stream().cursor().isPresent()) {
            primary.tables().stream().leave(Role.STANDBY, state.stream().readers(), into);
            Failover.forgetLongestTimeout(into);
          }
        });
  }

  /** Waits until the primary serves, and has a branch with which to compare. */
  public void awaitPrimary() {
    while (true) {
      try {
        var _ = primary.look(PrimaryState::in);
        return;
      } catch (TransferFailure _) {
        primary.sleep(PERIOD);
      }
    }
  }

  /**
   * Shuts clients out of the store, or takes it over from an earlier process. A refusal changes no
   * node.
   */
  public void start() {
    Occupancy own = store.look(Occupancy::of);
    own.standby().ifPresent(Standby::requireUnpromoted);
    if (own.standby().orElse(null) instanceof State it && it.verdict().trust() == Trust.FORKED) {
      throw new TransferFailure(it.verdict().advice().orElseThrow());
    }
    if (store.look(Failover::stoppedFor).isPresent()) {
      throw new TransferFailure(
          "this store was stopped for good by a promotion: give the standby a new, empty one");
    }
    PrimaryState seen = primary.look(PrimaryState::in);
    seen.stream().requireUsable();
    Replica replica;
    if (own.standby().orElse(null) instanceof State state) {
      requireSource(seen, state);
      replica =
          take(
              (_, now) -> {
                requireUnpromoted(now);
                if (!seen.is(now.source())) {
                  throw Replica.takenOver();
                }
              });
    } else {
      replica = claim(own, seen);
    }
    State state = replica.state();

    end = new Moment(state.zxid(), state.millis());
    if (state.phase() == Phase.FOLLOWING && primary.look(PrimaryState::in).leadsOnFrom(state)) {
      host.say("Going on from " + end);
    } else if (seen.stream().cursor().isEmpty()) {
      join(state);
    }
  }

  /**
   * Applies what is new, and waits until there may be more. After a {@link TransferFailure} it can
   * be called again.
   */
  public Optional<End> step() {
    Run current = run;
    run = null;
    if (current == null) {
      return resume();
    }
    long begunMillis = clock.millis();
    try {
      if (!current.follower.step()) {
        current.replica.flush();
        return Optional.empty();
      }
    } catch (Contradiction contradiction) {
      current.replica.note(contradiction);
      return Optional.empty();
    }
    State durable = current.replica.durable();
    end = new Moment(durable.zxid(), durable.millis());
    if (current.follower.hasCaughtUp()) {
      long restMillis = begunMillis + PERIOD.toMillis() - clock.millis();
      if (restMillis > 0) {
        primary.sleep(Duration.ofMillis(Math.min(restMillis, PERIOD.toMillis())));
      }
    }
    run = current;
    return Optional.empty();
  }

  /** The store is known to have every change through this. */
  public Moment end() {
    return end;
  }

  private Optional<End> resume() {
    long holder = holder();
    if (store.look(StandbyTable::state).filter(State::isPromoted).isPresent()) {
      return endPromoted();
    } else if (holder != Replica.NOBODY && !loaders.contains(holder)) {
      return awaitPromotion(holder);
    }
    Replica replica =
        take(
            (loader, now) -> {
              if (now.isPromoted() || (loader != Replica.NOBODY && !loaders.contains(loader))) {
                throw Replica.takenOver();
              }
            });
    try {
      return resume(replica);
    } catch (Contradiction contradiction) {
      replica.note(contradiction);
      return Optional.empty();
    }
  }

  private Optional<End> resume(Replica replica) throws Contradiction {
    State state = replica.state();
    Source source = state.source();
    Trust trust = state.verdict().trust();
    if (trust == Trust.FORKED) {
      return leaveOff(state.verdict().advice().orElseThrow());
    }
    Follower follower = new Follower(primary, replica, clock, reader, host::maxBacklogBytes);
    PrimaryState seen = follower.primary();
    if (state.phase() == Phase.FOLLOWING && trust != Trust.DIFFERS) {
      seen.requireHistoryOf(state);
    }
    if (seen.stream().cursor().isEmpty() || seen.hasStandbyBesides(source)) {
      return Optional.of(End.TURNED_OFF);
    } else if (seen.whyNotToFollow().orElse(null) instanceof String objection) {
      return leaveOff(objection);
    } else if (state.phase() != Phase.FOLLOWING) {
      loadBase(replica);
    } else if (trust == Trust.SOUND && spooler != null) {
      spooler.drainInto(replica, clock);
      closeSiphon();
    } else if (trust == Trust.SOUND && seen.leadsOnFrom(state)) {
      if (!source.location().equals(location)) {
        replica.commit(state.of(new Source(source.timeline(), source.stream(), location)), _ -> {});
      }
      run = new Run(replica, follower);
    } else {
      host.warn(whyToCopy(state) + ", so the tree is copied again");
      loadBase(replica);
    }
    return Optional.empty();
  }

  /**
   * A primary that was taken for down may only have been cut off. So this process stays until it
   * has reached that and stopped it (journal/bugs/recovery/bug-a-cut-off-primary-serves-on.md).
   */
  private Optional<End> endPromoted() {
    State state = store.look(StandbyTable::state).orElseThrow();
    if (!state.loss().isNothing()) {
      host.say(
          "This cluster was promoted without its primary. Trying to reach that, to stop it for good");
      Source source = state.source();
      PrimaryState seen = primary.look(PrimaryState::onItsLastBranch);
      if (seen.stream().cursor().isPresent()
          && !seen.hasStandbyBesides(source)
          && !seen.stream().hasMoved()) {
        Handover.stopForGood(primary, source);
        host.say("The primary is stopped for good");
      }
    }
    return Optional.of(End.PROMOTED);
  }

  private String whyToCopy(State state) {
    return switch (state.verdict().trust()) {
      case SOUND -> "the primary has not kept the changes after " + end;
      case UNCHECKED -> "release 0.4 has written this standby, and may have skipped writes";
      case DIFFERS, FORKED -> state.verdict().reason();
    };
  }

  private Optional<End> leaveOff(String why) {
    host.warn(why);
    return Optional.of(End.LEFT_BEHIND);
  }

  private long holder() {
    return store.look(view -> view.get(view.tables().importLock().state())).loader();
  }

  /**
   * If it ended during a promotion and were started again, it would take the lock from that. So it
   * waits, and goes on itself if that gives up or dies while the primary serves.
   */
  private Optional<End> awaitPromotion(long holder) {
    Optional<State> before = store.look(StandbyTable::state);
    for (long second = 0; second < promotionSeconds; second++) {
      if (store.look(StandbyTable::state).filter(State::isPromoted).isPresent()) {
        return endPromoted();
      } else if (holder() != holder) {
        return Optional.empty();
      }
      store.sleep(Duration.ofSeconds(1));
    }
    if (primary.look(Failover::stoppedFor).isPresent()) {
      return Optional.empty();
    } else if (holder >= 0) {
      return Optional.of(End.TAKEN_OVER);
    } else if (store.look(StandbyTable::state).equals(before)) {
      host.warn(
          "a promotion has shown no life for %d s, so this standby follows on"
              .formatted(promotionSeconds));
      promotionSeconds *= 2;
      Replica.giveBack(store, holder);
    }
    return Optional.empty();
  }

  private Replica take(BiConsumer<Long, State> check) {
    Replica replica = Replica.take(store, newLoader(), check);
    loaders.retainAll(Set.of(replica.loader()));
    replica.readOn(reads);
    return replica;
  }

  private long newLoader() {
    long loader = random.nextLong(1, Long.MAX_VALUE);
    loaders.add(loader);
    return loader;
  }

  /** Makes an empty store a standby. */
  private Replica claim(Occupancy own, PrimaryState seen) {
    own.requireEmpty();
    requireServing(seen);
    if (seen.stream().cursor().isPresent()) {
      throw hasAnother();
    }
    Timeline timeline = BackupNote.ancestryOf(primary, clock.instant());
    if (store.look(Timeline::in).equals(Optional.of(timeline))) {
      throw new TransferFailure("the standby and the primary are the same cluster");
    }
    var state =
        new State(
            Phase.LOADING,
            new Source(timeline, random.nextLong(), location),
            StreamPosition.START,
            clock.millis(),
            0,
            Loss.NONE,
            Standing.ofCopyAt(0, 0));
    // A store that cannot raise its zxids must say so now, and not in a disaster.
    store.skipPast(Takeover.toTheCeiling(state, timeline, clock.instant()).aboveZxid());
    long loader = newLoader();
    store.transact(
        Occupancy::of,
        (now, into) -> {
          if (now.importLock().loader() != loader) {
            if (now.standby().isPresent()) {
              throw Replica.takenOver();
            }
            now.requireEmpty();
            now.emptyAndLock(loader, 0, store.tables(), into);
            StandbyTable.write(state, into);
          }
        });
    return new Replica(store, loader);
  }

  /** Has the primary keep its changes from now on, in the stream after the state's. */
  private void join(State state) {
    Cursor first =
        Cursor.first(
            Role.STANDBY,
            state.source().stream() + 1,
            reader,
            state.millis(),
            host.maxBacklogBytes());
    primary.transact(
        PrimaryState::in,
        (seen, into) -> {
          seen.stream().requireUsable();
          requireServing(seen);
          requireSource(seen, state);
          if (!seen.stream().records(first.stream())) {
            primary.tables().importLock().dependOn(into);
            ChangeStream.join(first, seen.stream().readers(), into);
          }
        });
  }

  /**
   * The old tree stays until the whole of the new one is on this side, and needs the primary no
   * more.
   */
  private void loadBase(Replica old) {
    closeSiphon();
    State before = old.state();
    join(before);
    var source =
        new Source(
            BackupNote.ancestryOf(primary, clock.instant()),
            before.source().stream() + 1,
            location);
    long begunMillis = clock.millis();
    BacklogSpooler beside = new BacklogSpooler(primary, source, reader, host);
    spooler = beside;
    try (Base base = host.copyBase(beside::pass)) {
      StreamPosition position = StreamPosition.ofVersion(base.zxid());
      skipChanges(source, position, begunMillis);
      beside.keepAllAfter(position);
      BaseLoad load = new BaseLoad(store, base);
      var state =
          new State(
              Phase.FOLLOWING,
              source,
              position,
              begunMillis,
              primary.look(Failover::longestTimeoutMillis),
              Loss.NONE,
              Standing.ofCopyAt(base.zxid(), Math.min(begunMillis, load.lastChangeMillis())));
      load.run(old.loader(), newLoader(), state, host);
      end = new Moment(base.zxid(), begunMillis);
      host.say("Copied and verified %,d nodes. Following from %s".formatted(load.nodes(), end));
    }
  }

  private void closeSiphon() {
    if (spooler != null) {
      spooler.close();
      spooler = null;
    }
  }

  /** So that the backlog need not have room for both the copying and the loading of a base. */
  private void skipChanges(Source source, StreamPosition through, long millis) {
    long maxBytes = host.maxBacklogBytes();
    primary.transact(
        view -> StreamState.of(Role.STANDBY, view),
        (seen, into) -> {
          if (seen.timeline().filter(source.timeline()::isOfTheSameCopyAs).isEmpty()) {
            throw new TransferFailure("the primary has begun a new history during the copy");
          } else if (seen.hasAllAfter(source.stream(), through)) {
            Cursor old = seen.cursor().orElseThrow();
            long bytes = seen.readers().appendedBytes();
            primary.tables().stream()
                .advance(old.moved(reader, through, millis, bytes, maxBytes), seen.readers(), into);
          }
        });
  }

  private static void requireUnpromoted(State state) {
    if (state.isPromoted()) {
      throw new TransferFailure(
          state.phase() == Phase.PROMOTED
              ? "this cluster has been promoted, and is a standby no more"
              : "the promotion of this cluster has begun: run 'signalbox promote' again to finish it");
    }
  }

  private static void requireServing(PrimaryState seen) {
    if (seen.stoppedFor().isPresent()) {
      throw new TransferFailure("the primary was stopped for good by a promotion");
    }
  }

  private static void requireSource(PrimaryState seen, State state) {
    if (!seen.is(state.source())) {
      throw new TransferFailure(
          "this is the standby of another cluster (%s), and was left as it is: name that one, or use a new store"
              .formatted(state.source().location()));
    } else if (seen.whyNotToFollow().orElse(null) instanceof String objection) {
      throw new TransferFailure(objection);
    } else if (seen.hasStandbyBesides(state.source())) {
      throw hasAnother();
    }
  }

  private static TransferFailure hasAnother() {
    return new TransferFailure(
        "the primary has another standby. To give that up, run 'signalbox standby --off' first");
  }
}
