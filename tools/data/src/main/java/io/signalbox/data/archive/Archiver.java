package io.signalbox.data.archive;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.stream.Moment;
import io.signalbox.data.stream.ReaderHost;
import io.signalbox.data.stream.StreamReader;
import io.signalbox.data.stream.StreamState;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.events.ChangeStream.Cursor;
import io.signalbox.server.schema.events.NodeChange;
import io.signalbox.server.schema.events.StreamPosition;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * Moves changes from the store's stream into an archive. It removes none from the store before it
 * is durable, so it may be killed at any point. If the stream has been dropped meanwhile, it
 * records the gap and starts a new run, with a new base. Where the store's history forks, a new run
 * goes on with the same backlog. If the archive has changes that the store has lost, that run is
 * left to a new archive. Each fork in a backlog ends a run.
 */
public final class Archiver {
  /** How often it reads the stream, once it has caught up. */
  private static final Duration PERIOD = Duration.ofMillis(200);

  /** Another archiver that does not move the cursor for this long is taken to be dead. */
  private static final Duration RIVAL_SILENCE = Duration.ofSeconds(5);

  /** The reader in a cursor whose archive has ended, so that a new one may have its backlog. */
  private static final long NOBODY = 0;

  /** What an archiver needs of its process. */
  public interface Host extends ReaderHost {
    /** Starts to write a {@link Base} of a zxid that is yet to come, and does not wait. */
    CompletableFuture<Base.Written> copyBase();

    /** Compresses the changes, which is most of the work. */
    Executor helpers();
  }

  private final BlockingStore store;
  private final StreamReader reader;
  private final ArchiveWriter archive;
  private final InstantSource clock;
  private final ArchiveClock times;
  private final RandomGenerator random;
  private final Host host;
  private final long id;

  /** Empty while the archive is, or has nothing that names it. */
  private Optional<Timeline> branch;

  /** Where this process has seen its cursor. */
  private long cursorZxid;

  private boolean hasToldOfStop;

  /** As {@link Cursor#bytes}. It may be too low until the archiver has caught up. */
  private long readBytes;

  /** The limit under which an inherited backlog grew. It holds until that has been read. */
  private long inheritedMaxBytes;

  private CompletableFuture<?> advancing = CompletableFuture.completedFuture(true);

  public Archiver(
      BlockingStore store,
      Folder folder,
      Duration keep,
      InstantSource clock,
      RandomGenerator random,
      Host host)
      throws IOException {
    this.store = store;
    this.reader = new StreamReader(store);
    this.archive = new ArchiveWriter(folder, keep, host);
    this.branch = archive.branch();
    this.clock = clock;
    this.times = new ArchiveClock(archive.floorMillis(), host::warn);
    this.random = random;
    this.host = host;
    this.id = random.nextLong();
  }

  /** Becomes the stream's reader, and turns it on if need be. */
  public void start() throws IOException {
    StreamState state = look();
    state.requireUsable();
    times.pass(archive.end().millis());
    if (branch.filter(it -> !state.isClusterOf(it, archive.stream())).isPresent()
        || (branch.isEmpty() && state.version() < archive.end().zxid())) {
      throw new TransferFailure(
          "the archive is of another cluster. This store is empty or another, as a restored one is: name a"
              + " new directory");
    }
    OptionalLong fork = forkIn(state);
    if (fork.isEmpty() && archive.canGoOnFrom(state)) {
      fork = compareBacklog();
      if (fork.isEmpty()) {
        store.transact(StreamState::in, this::takeOver);
        branch = branch.or(state::timeline);
        archive.deleteOldFiles(times.agreedMillis());
        host.say("Going on from " + archive.end());
        return;
      }
    }
    if (lossAt(fork, state).orElse(null) instanceof String loss) {
      leaveBacklog();
      throw new TransferFailure(loss);
    } else if (isOpenToThis(state)) {
      adoptBacklog(fork.orElse(end().zxid()));
      return;
    }
    if (state.isOn()) {
      store.sleep(RIVAL_SILENCE);
      if (!store.look(StreamState::in).cursor().equals(state.cursor())) {
        throw new TransferFailure("another archiver of this store is running");
      }
      if (isLeft(state) && !archive.isOf(state.cursor().orElseThrow().stream())) {
        throw new TransferFailure("the store has lost writes: name a new directory");
      }
      Cursor cursor = state.cursor().orElseThrow();
      // One that has never moved may be that of a start which was killed before it wrote a file.
      if (cursor.zxid() != 0 && !archive.isOf(cursor.stream())) {
        throw new TransferFailure(
            ("the store keeps its changes since %s for another archive: name that directory, or"
                    + " mount its disk. To give that archive up, run 'signalbox archive --off' first")
                .formatted(new Moment(cursor.zxid(), cursor.millis())));
      }
      if (fork.isEmpty() || !archive.hasReachedCursorIn(state)) {
        host.warn(
            "the changes that the store kept do not follow on from this archive, and are dropped");
      }
    }
    archive.deleteOldFiles(times.agreedMillis());
    beginRun(fork);
  }

  /**
   * Archives what is new, and waits until there may be more. After a {@link TransferFailure} it can
   * be called again.
   *
   * @return false if the stream has been turned off, another archiver has taken it over, or the
   *     store has lost changes that the archive has
   */
  public boolean step() throws IOException {
    long askedMillis = clock.millis();
    StreamState look = look();
    OptionalLong fork = forkIn(look);
    if (lossAt(fork, look).orElse(null) instanceof String loss) {
      leaveBacklog();
      host.warn(loss);
      return false;
    } else if (!isMine(look)) {
      return false;
    } else if (fork.isPresent() || !archive.canGoOnFrom(look)) {
      beginRun(fork);
      return true;
    }
    cursorZxid = look.cursor().orElseThrow().zxid();
    if (!times.canDate()) {
      store.sleep(PERIOD);
      return true;
    }
    var stretch = reader.read(archive.position(), look.end()).orElse(null);
    if (stretch == null) {
      return true;
    }
    if (look.isStopped() && stretch.changes().isEmpty()) {
      if (!hasToldOfStop) {
        host.warn(
            "this cluster has been stopped, and its tree goes on elsewhere. The archive ends at "
                + end());
      }
      hasToldOfStop = true;
      store.sleep(PERIOD);
      return true;
    }
    // The zxids after a stopped store's last change may be given out by another.
    StreamPosition through = look.isStopped() ? stretch.afterLastChange() : stretch.through();
    boolean hasCaughtUp = through.equals(look.end());
    append(stretch.changes(), through, hasCaughtUp);
    inheritedMaxBytes = hasCaughtUp ? 0 : inheritedMaxBytes;
    readBytes = hasCaughtUp ? look.readers().appendedBytes() : readBytes + stretch.bytes();

    if (advancing.isDone()) {
      Cursor next = movedToTheEnd(look.cursor().orElseThrow());
      advancing =
          store.beginToTry(
              StreamState::in,
              (state, into) -> {
                if (isMine(state) && state.hasAllAfter(next.stream(), next.position())) {
                  store.tables().stream().advance(next, state.readers(), into);
                }
              });
    }
    if (hasCaughtUp) {
      long restMillis = askedMillis + PERIOD.toMillis() - clock.millis();
      store.sleep(Duration.ofMillis(Math.clamp(restMillis, 0, PERIOD.toMillis())));
    }
    return true;
  }

  /** It has every change through this. */
  public Moment end() {
    return archive.end();
  }

  private void append(List<NodeChange> changes, StreamPosition through, boolean hasCaughtUp)
      throws IOException {
    if (times.followJump(changes, hasCaughtUp)) {
      archive.noteJump(times.floorMillis());
    }
    changes.replaceAll(times::putInOrder);
    long millis = hasCaughtUp ? times.caughtUp() : times.floorMillis();
    archive.append(changes, through, millis, times.floorMillis());
  }

  /** Archives what the store has kept from before a fork, which belongs to the old run. */
  private void readThrough(StreamPosition fork) throws IOException {
    while (archive.position().isBefore(fork)) {
      StreamState look = look();
      if (!archive.canGoOnFrom(look) || look.end().isBefore(fork)) {
        return;
      }
      if (!times.canDate()) {
        store.sleep(PERIOD);
      } else if (reader.read(archive.position(), look.end()).orElse(null)
          instanceof StreamReader.Stretch kept) {
        kept.changes().removeIf(it -> it.zxid() > fork.zxid());
        append(kept.changes(), fork.isBefore(kept.through()) ? fork : kept.through(), false);
      }
    }
  }

  private OptionalLong forkIn(StreamState state) {
    return branch
        .map(it -> state.partsAfter(it, archive.stream(), archive.position(), cursorZxid))
        .orElse(OptionalLong.empty());
  }

  private Optional<String> lossAt(OptionalLong fork, StreamState state) {
    if (fork.isEmpty() || archive.zxidsBetween(fork.getAsLong(), Long.MAX_VALUE).getCount() == 0) {
      return Optional.empty();
    }
    String problem =
        branch.stream().allMatch(state::isOnOrAfter)
            ? "the store has lost writes after zxid 0x%x".formatted(fork.getAsLong())
            : "the store lacks writes of a copy that has served in its place, as after a planned move that was taken back";
    return Optional.of(
        "%s. This archive keeps them, and ends at %s: name a new directory, which gets the changes since then"
            .formatted(problem, end()));
  }

  /**
   * The store still has the archive's changes from its cursor on, unless it was set back while no
   * archiver ran. Then the result is that cursor's zxid.
   */
  private OptionalLong compareBacklog() {
    while (true) {
      StreamState state = store.look(StreamState::in);
      if (!archive.canGoOnFrom(state)) {
        return forkIn(state);
      }
      long from = Math.max(state.cursor().orElseThrow().zxid(), archive.startZxid());
      if (reader.read(StreamPosition.ofVersion(from), state.end()).orElse(null)
          instanceof StreamReader.Stretch kept) {
        long through = Math.min(kept.through().zxid(), end().zxid());
        long sum =
            kept.changes().stream().mapToLong(NodeChange::zxid).filter(it -> it <= through).sum();
        return sum == archive.zxidsBetween(from, through).getSum()
            ? OptionalLong.empty()
            : OptionalLong.of(from);
      }
    }
  }

  private boolean isMine(StreamState state) {
    return state.cursor().filter(cursor -> cursor.reader() == id).isPresent();
  }

  /** A stream that was dropped a moment ago is taken too, and the first step then finds the gap. */
  private void takeOver(StreamState state, TransactionBuilder into) {
    Cursor old = state.cursor().orElse(null);
    if (old != null && old.stream() == archive.stream() && old.zxid() <= archive.end().zxid()) {
      readBytes = old.bytes();
      inheritedMaxBytes = old.maxBacklogBytes();
      store.tables().stream().advance(movedToTheEnd(old), state.readers(), into);
    }
  }

  private Cursor movedToTheEnd(Cursor old) {
    long maxBytes = Math.max(inheritedMaxBytes, host.maxBacklogBytes());
    return old.moved(id, archive.position(), archive.end().millis(), readBytes, maxBytes);
  }

  private static boolean isLeft(StreamState state) {
    return state.isOn() && state.cursor().orElseThrow().reader() == NOBODY;
  }

  /** Whether the backlog is no archive's, and does not follow on from this one. */
  private boolean isOpenToThis(StreamState state) {
    return isLeft(state)
        ? archive.isEmpty()
        : state.cursor().filter(it -> it.isUnclaimed() && !it.isDropped()).isPresent()
            && !archive.hasReachedCursorIn(state);
  }

  private void leaveBacklog() {
    changeCursor(state -> state.records(archive.stream()), it -> it.renamed(it.stream(), NOBODY));
  }

  private void changeCursor(Predicate<StreamState> isDue, UnaryOperator<Cursor> change) {
    store.transact(
        StreamState::in,
        (state, into) -> {
          if (isDue.test(state)) {
            Cursor next = change.apply(state.cursor().orElseThrow());
            store.tables().stream().advance(next, state.readers(), into);
          }
        });
  }

  /** The stream gets a new name first, so that no earlier run or base is taken to lead up to it. */
  private void adoptBacklog(long afterZxid) throws IOException {
    long stream = random.nextLong();
    changeCursor(this::isOpenToThis, it -> it.renamed(stream, it.reader()));
    if (!beginRunWithBacklog(stream, afterZxid)) {
      throw new TransferFailure("another archiver of this store is running");
    }
  }

  /**
   * Begins a run just before the first change that the store has kept after the zxid. The gap then
   * has only the history that is lost. False if the store does not record that stream.
   */
  private boolean beginRunWithBacklog(long stream, long afterZxid) throws IOException {
    Timeline present = BackupNote.ancestryOf(store, clock.instant());
    for (StreamState look = look(); look.records(stream); look = look()) {
      Cursor cursor = look.cursor().orElseThrow();
      var after = StreamPosition.ofVersion(Math.max(afterZxid, cursor.zxid()));
      if (times.canDate()
          && store.await(reader.fetch(after, look.end())).orElse(null)
              instanceof StreamReader.Fetched fetched
          && reader.decode(fetched).orElse(null) instanceof StreamReader.Stretch kept) {
        times.pass(fetched.commits().isEmpty() ? times.agreedMillis() : cursor.millis());
        kept.changes().stream().findFirst().ifPresent(times::putInOrder);
        StreamPosition start = reader.startOf(fetched);
        Timeline then = branchAfter(start.zxid(), present);
        if (archive.isOf(stream) && hasOnlyMoved(present, start.zxid())) {
          start = StreamPosition.ofVersion(Math.min(afterZxid, end().zxid()));
        }
        archive.beginRun(afterZxid, stream, then, start, times.floorMillis());
        branch = Optional.of(then);
        cursorZxid = 0;
        store.transact(StreamState::in, this::takeOver);
        return true;
      }
      store.sleep(PERIOD);
    }
    return false;
  }

  /** Whether only planned moves, which lose nothing, lie between the archive and the zxid. */
  private boolean hasOnlyMoved(Timeline present, long zxid) {
    List<Timeline.Fork> forks =
        branch.map(present::forksSince).orElse(List.of()).stream()
            .filter(fork -> fork.lastZxid() <= zxid)
            .toList();
    return !forks.isEmpty() && forks.stream().allMatch(it -> it.cause() == Timeline.Cause.MOVE);
  }

  /** Names the branch that has the next change after the zxid, so that later forks are noticed. */
  private static Timeline branchAfter(long zxid, Timeline present) {
    return present.forks().stream()
        .takeWhile(fork -> fork.lastZxid() > zxid)
        .reduce((_, older) -> older)
        .map(
            it -> new Timeline(present.tree(), it.parent(), present.year(), present.namesSkipped()))
        .orElse(present);
  }

  private void beginRun(OptionalLong fork) throws IOException {
    if (fork.isPresent()) {
      readThrough(StreamPosition.ofVersion(fork.getAsLong()));
      if (archive.hasReachedCursorIn(look())
          && beginRunWithBacklog(archive.stream(), fork.getAsLong())) {
        return;
      }
    }
    Timeline present = BackupNote.ancestryOf(store, clock.instant());
    Cursor cursor =
        Cursor.first(
            ChangeStream.Role.ARCHIVER,
            random.nextLong(),
            id,
            clock.millis(),
            host.maxBacklogBytes());
    store.transact(
        StreamState::in,
        (state, into) -> {
          if (state.isLoading()) {
            throw new TransferFailure("an import or a restore of this store has begun");
          } else if (!state.records(cursor.stream())) {
            store.tables().importLock().dependOn(into);
            ChangeStream.join(cursor, state.readers(), into);
          }
        });
    StreamState look = look();
    readBytes = look.readers().appendedBytes();
    times.pass(times.agreedMillis());
    long millis = times.floorMillis();
    archive.beginRun(fork.orElse(Long.MAX_VALUE), cursor.stream(), present, look.end(), millis);
    branch = Optional.of(present);
    cursorZxid = 0;
  }

  /** It also reads the clocks. */
  private StreamState look() {
    record Seen(StreamState state, List<ExpiryIndex.LastTick> ticks) {}
    ArchiveClock.Reading before = readClocks();
    Seen seen =
        store.await(
            store.beginToLook(
                view ->
                    new Seen(
                        StreamState.in(view),
                        view.get(view.tables().expiry().membership()).ticks())));
    times.note(before, readClocks(), seen.ticks);
    return seen.state;
  }

  private ArchiveClock.Reading readClocks() {
    return new ArchiveClock.Reading(clock.millis(), Duration.ofNanos(store.nowNanos()).toMillis());
  }
}
