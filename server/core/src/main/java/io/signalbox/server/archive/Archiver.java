package io.signalbox.server.archive;

import io.signalbox.server.schema.Ancestry;
import io.signalbox.server.schema.ChangeStream;
import io.signalbox.server.schema.ChangeStream.Cursor;
import io.signalbox.server.schema.NodeChange;
import io.signalbox.server.schema.TransactionBuilder;
import io.signalbox.server.transfer.BlockingStore;
import io.signalbox.server.transfer.TransferFailure;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Moves changes from the store's stream into an archive. It removes none from the store before it
 * is durable, so it may be killed at any point. If the stream has been dropped meanwhile, it
 * records the gap and starts a new run, with a new base.
 */
public final class Archiver {
  /** How often it reads the stream, once it has caught up. */
  private static final Duration PERIOD = Duration.ofMillis(200);

  /** Another archiver that does not move the cursor for this long is taken to be dead. */
  private static final Duration RIVAL_SILENCE = Duration.ofSeconds(5);

  /** What an archiver needs of its process. */
  public interface Host extends ReaderHost {
    /** Starts to write a {@link Base} of a zxid that is yet to come, and does not wait. */
    CompletableFuture<Base.Written> copyBase();
  }

  private final BlockingStore store;
  private final StreamReader reader;
  private final ArchiveWriter archive;
  private final InstantSource clock;
  private final RandomGenerator random;
  private final Host host;
  private final long id;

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
    this.clock = clock;
    this.random = random;
    this.host = host;
    this.id = random.nextLong();
  }

  /** Becomes the stream's reader, and turns it on if need be. */
  public void start() throws IOException {
    StreamState state = store.look(StreamState::in);
    state.requireUsable();
    if (state.version() < archive.end().zxid()) {
      throw new TransferFailure(
          ("the archive reaches %s, and this store is only at zxid 0x%x, so it is empty or"
                  + " another: name a new directory")
              .formatted(archive.end(), state.version()));
    }
    if (archive.canGoOnFrom(state)) {
      store.transact(StreamState::in, this::takeOver);
      host.say("Going on from " + archive.end());
      return;
    }
    if (archive.ancestry().orElse(null) instanceof Ancestry archived
        && store
            .look(view -> view.get(Ancestry.stored()))
            .filter(archived::isOfTheSameCopyAs)
            .isEmpty()) {
      throw new TransferFailure(
          "the archive is of another cluster, or of the one from which this was restored: name a"
              + " new directory");
    }
    if (state.isOn()) {
      store.sleep(RIVAL_SILENCE);
      if (!store.look(StreamState::in).cursor().equals(state.cursor())) {
        throw new TransferFailure("another archiver of this store is running");
      }
      Cursor cursor = state.cursor().orElseThrow();
      // One that has never moved may be that of a start which was killed before it wrote a file.
      if (cursor.zxid() != 0 && !archive.isOf(cursor.stream())) {
        throw new TransferFailure(
            ("the store keeps its changes since %s for another archive: name that directory, or"
                    + " mount its disk. To give that archive up, run 'signalbox archive --off' first")
                .formatted(new Moment(cursor.zxid(), cursor.millis())));
      }
      host.warn(
          "the changes that the store kept do not follow on from this archive, and are dropped");
    }
    beginRun();
  }

  /**
   * Archives what is new, and waits until there may be more. After a {@link TransferFailure} it can
   * be called again.
   *
   * @return false if the stream has been turned off, or another archiver has taken it over
   */
  public boolean step() throws IOException {
    long askedMillis = clock.millis();
    StreamState look = store.await(store.beginToLook(StreamState::in));
    long answeredMillis = clock.millis();
    if (!isMine(look)) {
      return false;
    } else if (!archive.canGoOnFrom(look)) {
      beginRun();
      return true;
    }
    var stretch = reader.read(archive.position(), look.end()).orElse(null);
    if (stretch == null) {
      return true;
    }
    boolean hasCaughtUp = stretch.through().equals(look.end());
    long millis = putTimesInOrder(stretch.changes(), answeredMillis);
    archive.append(
        stretch.changes(), stretch.through(), hasCaughtUp ? Math.max(millis, askedMillis) : millis);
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

  private void beginRun() throws IOException {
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
    StreamState look = store.look(StreamState::in);
    readBytes = look.readers().appendedBytes();
    long millis = Math.max(clock.millis(), archive.end().millis());
    archive.beginRun(cursor.stream(), look.end(), millis);
  }

  /**
   * Servers' clocks differ. So each change's time is moved, if need be, to no earlier than the last
   * one's, and no later than when the archiver knew of it.
   *
   * @return the last time
   */
  private long putTimesInOrder(List<NodeChange> changes, long knownMillis) {
    long millis = archive.end().millis();
    for (int i = 0; i < changes.size(); i++) {
      millis = Math.max(millis, Math.min(changes.get(i).millis(), knownMillis));
      changes.set(i, changes.get(i).at(millis));
    }
    return millis;
  }
}
