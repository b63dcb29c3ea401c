package io.signalbox.data.snapshot;

import io.signalbox.contract.Store;
import io.signalbox.data.access.Progress;
import io.signalbox.data.item.Item;
import io.signalbox.data.item.ItemScan;
import io.signalbox.runtime.Loop;
import io.signalbox.server.recovery.TransferAccess;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.events.BackupChangeLog;
import io.signalbox.server.schema.keys.ItemId;
import io.signalbox.server.schema.keys.TransactionBuilder;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Finds every item as it was at one version, though no version lasts long enough to read them all.
 *
 * <p>It starts a {@link BackupChangeLog}, and copies everything at whatever versions it can. Then
 * it goes round: take a fresh version, and read again all that the change log has named since the
 * last. Each round has only the last one's changes to read. The first that is over while its
 * version can still be read makes the whole copy true of that version, since whatever it did not
 * read has not changed.
 */
public final class Backup {
  /** Where the items go. Its calls come from the backup's loop. */
  public interface Sink {
    /** The first copy of an item. No item comes twice. */
    void add(Item item);

    /** Takes the place of all that was said of the item. It is empty if that is gone. */
    void revise(ItemId itemId, Optional<Item> item);

    /** The items will show this version or a later one. */
    default void pass(long version) {}
  }

  private static final Duration RENEWAL = Duration.ofSeconds(1);

  /** Another backup that shows no sign of life for this long is taken to be dead. */
  private static final Duration RIVAL_SILENCE = Duration.ofSeconds(5);

  /** Rounds shrink by the ratio of writing to reading. If these are too few, that is about one. */
  private static final int MAX_ROUNDS = 20;

  /** Entries read at once from each stripe of the change log. */
  private static final int PAGE_ENTRIES = 1000;

  private record Observation(boolean loading, long backup, long lease) {}

  private final CompletableFuture<Long> outcome = new CompletableFuture<>();
  private final TransferAccess access;
  private final BackupChangeLog changeLog;
  private final long id;
  private final Sink sink;
  private final Consumer<Progress> progress;

  /** All that the change log has named through this version has been read again. */
  private long readThrough;

  private long itemsRead;
  private int rounds;
  private boolean stopping;

  private Backup(Loop loop, Store store, long id, Sink sink, Consumer<Progress> progress) {
    this.access = new TransferAccess(loop, store, outcome);
    access.requireOneHistory();
    this.changeLog = access.tables().changeLog();
    this.id = id;
    this.sink = sink;
    this.progress = progress;
  }

  /**
   * Starts one, from any thread. The result is the version that the sink's items show.
   *
   * @param id not zero, and unlike any other backup's. It is negative for an archive's base, which
   *     comes at times that nobody chose, and so makes other backups wait and not fail.
   */
  public static CompletableFuture<Long> start(
      Loop loop, Store store, long id, Sink sink, Consumer<Progress> progress) {
    Backup backup = new Backup(loop, store, id, sink, progress);
    loop.execute(backup::awaitRival);
    return backup.outcome;
  }

  private Observation look(ReadView view) {
    StoredFormat.check(view);
    return new Observation(
        view.get(access.tables().importLock().state()).isLocked(),
        view.get(changeLog.backup()),
        view.get(changeLog.lease()));
  }

  /** With no server running, nobody else stops the change log of a backup that has died. */
  private void awaitRival() {
    access.refresh(
        () ->
            access.look(
                this::look,
                rival ->
                    access.later(
                        rival.backup == 0 ? Duration.ZERO : RIVAL_SILENCE,
                        () -> awaitBase(rival))));
  }

  private void awaitBase(Observation earlier) {
    if (earlier.backup >= 0) {
      startChangeLog(earlier);
      return;
    }
    Consumer<Observation> decide =
        now -> {
          if (now.lease == earlier.lease) {
            startChangeLog(earlier);
          } else {
            progress.accept(new Progress("Waiting for an archive's base", 0, 0));
            awaitRival();
          }
        };
    access.refresh(() -> access.look(this::look, decide));
  }

  private void startChangeLog(Observation earlier) {
    access.transact(
        this::look,
        observation -> {
          TransactionBuilder builder = new TransactionBuilder();
          if (observation.loading) {
            throw new TransferFailure(
                "the import or restore of this store has not finished, or it is a standby");
          } else if (observation.backup != 0
              && observation.backup != id
              && observation.lease != earlier.lease) {
            throw new TransferFailure("another backup of this store is running");
          } else if (observation.backup != id) {
            access.tables().importLock().dependOn(builder);
            changeLog.start(id, builder);
          }
          return builder;
        },
        () -> access.refresh(this::copyEverything));
  }

  private void copyEverything() {
    readThrough = access.version();
    access.later(RENEWAL, this::renew);
    ItemScan scan =
        new ItemScan(
            access,
            1,
            (_, item) -> {
              item.ifPresent(sink::add);
              progress.accept(new Progress("Copying", ++itemsRead, 0));
            });
    scan.addTree();
    scan.addSessions();
    scan.run(this::nextRound);
  }

  private void renew() {
    access.transact(
        view -> {
          if (rounds == 0) {
            sink.pass(view.version());
          }
          return view.get(changeLog.backup());
        },
        running -> {
          TransactionBuilder builder = new TransactionBuilder();
          if (!stopping) {
            requireOwn(running);
            changeLog.renew(readThrough, builder);
          }
          return builder;
        },
        () -> access.later(RENEWAL, this::renew));
  }

  private void requireOwn(long running) {
    if (running != id) {
      throw new TransferFailure("the backup was held up for too long, and was given up for dead");
    }
  }

  private void nextRound() {
    if (++rounds > MAX_ROUNDS) {
      throw new TransferFailure(
          "nodes change faster than the backup can read them: give it more CPU, or a quieter hour");
    }
    access.refresh(() -> new Round(access.version()).begin());
  }

  private void stop(long version) {
    stopping = true;
    // The look also fails if the format has been raised under an older release.
    access.transact(
        this::look,
        observation -> {
          TransactionBuilder builder = new TransactionBuilder();
          if (observation.backup == id) {
            changeLog.stop(builder);
          }
          return builder;
        },
        () -> access.refresh(() -> outcome.complete(version)));
  }

  private final class Round {
    private final long version;
    private final SequencedSet<ItemId> changed = new LinkedHashSet<>();
    private int stripesLeft = BackupChangeLog.STRIPES;

    Round(long version) {
      this.version = version;
    }

    /** An id is never put back, so if it is there now, the change log has been whole all along. */
    void begin() {
      sink.pass(version);
      access.look(
          view -> view.get(changeLog.backup()),
          running -> {
            requireOwn(running);
            for (int stripe = 0; stripe < BackupChangeLog.STRIPES; stripe++) {
              readChangeLog(stripe, BackupChangeLog.Entry.lastOf(readThrough));
            }
          });
    }

    private void readChangeLog(int stripe, BackupChangeLog.Entry after) {
      access.look(
          view -> view.get(changeLog.entries(stripe, after, version, PAGE_ENTRIES)),
          entries -> {
            entries.forEach(entry -> changed.addAll(entry.itemIds()));
            if (entries.size() == PAGE_ENTRIES) {
              readChangeLog(stripe, entries.getLast());
            } else if (--stripesLeft == 0) {
              readAgain();
            }
          });
    }

    private void readAgain() {
      String stage = "Catching up, round " + rounds;
      itemsRead = 0;
      // It gives way to clients, but less with each round, since it must outrun them in the end.
      ItemScan scan =
          new ItemScan(
              access,
              1 << rounds,
              (itemId, item) -> {
                sink.revise(itemId, item);
                progress.accept(new Progress(stage, ++itemsRead, changed.size()));
              });
      changed.add(new ItemId.Rules());
      scan.addAll(changed.reversed().iterator());
      scan.run(this::end);
    }

    private void end() {
      readThrough = version;
      if (access.version() == version) {
        stop(version);
      } else {
        nextRound();
      }
    }
  }
}
