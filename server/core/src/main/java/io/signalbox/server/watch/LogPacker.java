package io.signalbox.server.watch;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Loop;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.LogPack;
import io.signalbox.server.schema.events.LogPosition;
import io.signalbox.server.schema.events.LongAcls;
import io.signalbox.server.schema.events.WatchTables;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.nodes.Acls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the part of a session's log that has been sent, and is kept only in case it has not
 * arrived, and weighs what it leaves. The session waits only for each commit.
 *
 * <p>That part is first <i>packed</i>, so that minutes of a busy listener's events take less of the
 * store than seconds of new ones. A log reads the same packed or not, so changes that the client
 * was not let see, or was not listening for, are weighed too.
 *
 * <p>When its {@link Retention} says so, a stretch is <i>folded</i>: the events of the persistent
 * watches, from the log and from the shared feed, become packs that stand in for both. So does a
 * stretch that a long replay has yet to send, unless that would lose anything. Where only busy
 * watches have events, a fold takes the {@link SharedPacks} as they are.
 */
final class LogPacker {
  /** A handful of entries is not worth a commit. */
  private static final int MIN_PACKED_BYTES = 1000;

  /** A commit takes packs until they store so much, or are so many. It may take a second. */
  private static final int MAX_COMMIT_BYTES = 256 * 1024;

  private static final int MAX_COMMIT_PACKS = 512;

  private static final Duration STUCK_READ = Duration.ofSeconds(2);

  private enum Kind {
    PACK,
    FOLD,
    FOLD_UNSENT
  }

  private final Watcher watcher;
  private final Retention retention;
  private final long session;
  private final RestoringTurn turn;
  private LogPosition packed = new LogPosition.EndOf(0);
  private @Nullable Job job;

  LogPacker(Watcher watcher, Retention retention) {
    this.watcher = watcher;
    this.retention = retention;
    this.session = watcher.identity.session();
    this.turn = new RestoringTurn(watcher.context);
  }

  /** Takes up whatever is due. A fold waits for nothing else. */
  void begin() {
    LogPosition trimmed = new LogPosition.EndOf(retention.trimmedThrough());
    packed = packed.compareTo(trimmed) > 0 ? packed : trimmed;
    if (retention.isFoldDue()) {
      job = new Job(Kind.FOLD, trimmed, retention.foldThrough());
    } else if (job != null) {
      return;
    } else {
      long unsent = retention.takeUnsentToFold();
      if (unsent > 0) {
        job = new Job(Kind.FOLD_UNSENT, new LogPosition.EndOf(retention.foldUnsentAfter()), unsent);
      } else if (packed.compareTo(new LogPosition.EndOf(retention.packThrough())) < 0) {
        job = new Job(Kind.PACK, packed, retention.packThrough());
      }
    }
    if (job != null) {
      job.awaitTurn();
    }
  }

  /** Gives up what it is doing. */
  void stop() {
    job = null;
    turn.end();
  }

  /** Whether it is still at one stretch, though a replay holds back so much that another is due. */
  boolean isBehind() {
    return job != null && retention.hasUnsentToFold();
  }

  boolean isReady() {
    return job != null && job.isReady;
  }

  /** Commits the packs that are ready, as a step, and then reads on. */
  void commit() {
    requireNonNull(job).commit();
  }

  private final class Job {
    private final Kind kind;
    private final boolean folds;
    private final long throughZxid;
    private final LogReader reader = new LogReader(watcher.context, session);
    private final NavigableSet<Change> read = new TreeSet<>();
    private final List<LogPack> sealed = new ArrayList<>();
    private final long lastZxid;
    private final long begunNanos = watcher.context.loop().nowNanos();

    /** The watches whose changes come from {@link SharedPacks}, and have come through this zxid. */
    private final Set<Watch> busy = new LinkedHashSet<>();

    private long busyThrough = Long.MAX_VALUE;

    /** Their next run, while it is unknown whether the session has other events amid it. */
    private SharedPacks.@Nullable Run run;

    private List<Change> pack = new ArrayList<>();
    private int plainBytes;
    private int sealedBytes;
    private boolean isReady;

    Job(Kind kind, LogPosition after, long throughZxid) {
      this.kind = kind;
      this.folds = kind != Kind.PACK;
      this.throughZxid = throughZxid;
      this.lastZxid = kind == Kind.FOLD ? retention.lastToFold() : throughZxid;
      reader.addLog(after, lastZxid, after.zxid());
      if (kind == Kind.FOLD_UNSENT) {
        reader.checkSharedAfter(watcher.client.received());
      }
      if (folds) {
        Set<Watch> owed = new LinkedHashSet<>();
        watcher.watches.all().stream()
            .filter(it -> kind == Kind.FOLD_UNSENT || it.toldZxid() > after.zxid())
            .forEach(it -> (kind == Kind.FOLD && it.takeWasBusy() ? busy : owed).add(it.watch));
        reader.addShared(owed, after.zxid(), lastZxid);
        noteBusyThrough(busy.isEmpty() ? lastZxid : after.zxid());
      }
    }

    private void noteBusyThrough(long zxid) {
      busyThrough = zxid < lastZxid ? zxid : Long.MAX_VALUE;
    }

    private boolean isWanted() {
      return job == this && watcher.client.isOpen();
    }

    private void awaitTurn() {
      if (isWanted()) {
        long rows = kind == Kind.FOLD_UNSENT ? Long.MAX_VALUE : retention.loggedEvents();
        turn.awaitToPack(rows, begunNanos, this::fill);
      }
    }

    private void fill() {
      if (job != this) {
        return;
      }
      if (reader.overtakenThrough() > 0) {
        // A replay finds out for itself what has overtaken it, and whether that has lost anything.
        retention.noteFolded(kind == Kind.FOLD_UNSENT ? 0 : reader.overtakenThrough());
        stop();
        begin();
        return;
      }
      while (!read.isEmpty()
          && reader.hasRead(read.first())
          && read.first().zxid() <= busyThrough) {
        int bytes = LogPack.plainBytes(read.first());
        if (plainBytes + bytes > LogPack.MAX_BYTES && (!seal() || offersIfFull())) {
          return;
        }
        plainBytes += bytes;
        pack.add(read.removeFirst());
      }
      if (run instanceof SharedPacks.Run next) {
        fillWith(next);
      } else if (busyThrough < lastZxid && reader.hasRead(new LogPosition.EndOf(busyThrough))) {
        Runnable goOn = afterReading();
        watcher.feedReader.packs.runAfter(
            busy,
            busyThrough,
            session,
            next -> {
              run = next;
              goOn.run();
            });
      } else if (!reader.isFinished()) {
        readOn();
      } else if (seal()) {
        offer();
      }
    }

    private void readOn() {
      long version = watcher.context.tail().watermark();
      reader.readOn(version, this::isWanted, this::take, afterReading());
    }

    /** A read that is stuck, on a part of the store that is out, must not keep others waiting. */
    private Runnable afterReading() {
      Loop.Timer stuck =
          watcher
              .context
              .loop()
              .schedule(
                  STUCK_READ,
                  () -> {
                    if (job == this) {
                      turn.end();
                    }
                  });
      return () -> {
        stuck.cancel();
        if (turn.isHeld()) {
          fill();
        } else {
          awaitTurn();
        }
      };
    }

    private void fillWith(SharedPacks.Run next) {
      long afterZxid = busyThrough;
      boolean fitsAsItIs =
          next.isWhole()
              && next.afterZxid() == afterZxid
              && next.throughZxid() <= lastZxid
              && (read.isEmpty() || read.first().zxid() > next.throughZxid())
              && next.samples().stream().allMatch(watcher.client::maySee);
      if (fitsAsItIs && !reader.hasRead(new LogPosition.EndOf(next.throughZxid()))) {
        readOn();
        return;
      }
      run = null;
      noteBusyThrough(next.isWhole() ? next.throughZxid() : lastZxid);
      if (!next.isWhole()) {
        reader.addShared(busy, afterZxid, lastZxid);
      } else if (!fitsAsItIs) {
        next.packs().stream()
            .flatMap(it -> it.changes().stream())
            .filter(it -> it.zxid() > afterZxid && it.zxid() <= lastZxid)
            .forEach(this::take);
      } else if (!next.packs().isEmpty()) {
        if (!seal()) {
          return;
        }
        next.packs().forEach(this::add);
        if (!hasRoom() || offersIfFull()) {
          return;
        }
      }
      fill();
    }

    private boolean offersIfFull() {
      boolean isFull = sealed.size() >= MAX_COMMIT_PACKS || sealedBytes >= MAX_COMMIT_BYTES;
      if (isFull) {
        offer();
      }
      return isFull;
    }

    private void take(Change change) {
      if (!folds) {
        read.add(change);
      } else if (kind == Kind.FOLD_UNSENT) {
        takeUnsent(change);
      } else if (watcher.watches.concernedBy(change).stream()
              .anyMatch(it -> it.wasToldThrough(change))
          && watcher.client.maySee(change)) {
        // The client has been let see it, so a long ACL is not worth its room.
        read.add(
            change.acl().length > LongAcls.MAX_INLINE_BYTES ? change.withAcl(Acls.OPEN) : change);
      }
    }

    /** A pack has no place for a one-shot watch's event, or for a long ACL that is still needed. */
    private void takeUnsent(Change change) {
      for (LocalSubscription local : watcher.watches.concernedBy(change)) {
        boolean isPersistent = local.watch.isPersistent();
        if (isPersistent && LogReader.hasItsAcl(change)) {
          read.add(change);
        } else if (job == this
            && (isPersistent || local.mayBeHeldAt(watcher.identity.lastZxidSeen()))) {
          stop();
        }
      }
    }

    /** Tells whether the job goes on, which a fold does only while its packs have room. */
    private boolean seal() {
      if (pack.isEmpty()) {
        return true;
      }
      long unpackedBytes = pack.stream().mapToLong(WatchTables::loggedBytes).sum();
      if (folds || !sealed.isEmpty() || (pack.size() > 1 && unpackedBytes >= MIN_PACKED_BYTES)) {
        add(LogPack.of(pack));
      } else {
        noteStored(pack.getLast(), unpackedBytes);
      }
      pack = new ArrayList<>();
      plainBytes = 0;
      return hasRoom();
    }

    private void add(LogPack row) {
      sealed.add(row);
      sealedBytes += row.storedBytes();
    }

    private boolean hasRoom() {
      if (folds
          && !(kind == Kind.FOLD
              ? retention.mayFoldOn(sealedBytes)
              : retention.mayFoldUnsent(sealedBytes))) {
        stop();
      }
      return job == this;
    }

    private void offer() {
      turn.end();
      if (folds || !sealed.isEmpty()) {
        isReady = true;
        watcher.context.loop().execute(watcher::noteChores);
      } else {
        goOn();
      }
    }

    private void commit() {
      isReady = false;
      SessionUpdate update = watcher.newUpdate();
      List<LogPack> rows = sealed.stream().flatMap(this::untrimmed).toList();
      sealed.clear();
      sealedBytes = 0;
      rows.forEach(row -> write(row, update));
      if (folds && isLastPack()) {
        update.trim(throughZxid);
      }
      watcher.commitAsStep(
          update,
          () -> {
            rows.forEach(row -> noteStored(row.last(), row.storedBytes()));
            goOn();
          });
    }

    private Stream<LogPack> untrimmed(LogPack row) {
      long trimmed = retention.trimmedThrough();
      if (row.last().zxid() <= trimmed) {
        return Stream.empty();
      }
      return Stream.of(
          row.first().zxid() > trimmed
              ? row
              : LogPack.of(row.changes().stream().filter(it -> it.zxid() > trimmed).toList()));
    }

    private void write(LogPack row, SessionUpdate update) {
      Tables tables = watcher.context.tables();
      update.add(
          row.storedBytes(),
          folds
              ? into -> tables.unconfirmed().keepFolded(session, row, into)
              : into -> tables.watchTables().pack(session, row, into));
    }

    private boolean isLastPack() {
      return read.isEmpty() && reader.isFinished() && busyThrough >= lastZxid;
    }

    private void noteStored(LogPosition last, long storedBytes) {
      retention.noteStored(last.zxid(), storedBytes);
      packed = folds ? packed : new LogPosition.At(last.zxid(), last.ordinal());
    }

    private void goOn() {
      if (!isLastPack()) {
        awaitTurn();
        return;
      }
      if (folds) {
        retention.noteFolded(throughZxid);
        watcher.client.noteReceived(retention.received());
      } else {
        packed = new LogPosition.EndOf(throughZxid);
      }
      job = null;
      begin();
    }
  }
}
