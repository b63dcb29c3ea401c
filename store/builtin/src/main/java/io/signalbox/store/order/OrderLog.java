package io.signalbox.store.order;

import io.signalbox.runtime.Invariant;
import io.signalbox.store.disk.CorruptionException;
import io.signalbox.store.disk.WriteAheadLog;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.protocol.Entry;
import io.signalbox.store.protocol.EntryList;
import io.signalbox.store.protocol.Incarnation;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.OwnSections;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.RecordCodec;
import io.signalbox.store.protocol.SectionId;
import io.signalbox.store.protocol.Tag;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's copy of the order log, and its Raft term. All of it is in memory, and every change is
 * also a record of a write-ahead log, so that nothing here ever waits for the disk. Its vote is not
 * kept: a node that starts takes it as cast.
 */
final class OrderLog {
  /** The format in which this log's files last changed. */
  private static final int FILE_FORMAT = 5;

  private static final Logger LOG = LoggerFactory.getLogger(OrderLog.class);
  static final RecordCodec<LogRecord> RECORDS = new RecordCodec<>(LogRecord.class);

  /** An entry takes several times as much heap as its record has bytes. */
  private static final int ORDER_BYTES_PER_UNWRITTEN_BYTE = 16;

  private final WriteAheadLog wal;
  private final CommitFile commitFile;
  private final Layout firstLayout;
  private final List<Integer> alone;
  private final Runnable onSynced;
  private final LongSupplier syncedSections;
  private final EarlyEntries early = new EarlyEntries();
  private final long maxUnwrittenBytes;

  /** What has been appended and is not synced yet, oldest first. */
  private final ArrayDeque<Unsynced> unsynced = new ArrayDeque<>();

  /** For each segment of the write-ahead log. */
  private final TreeMap<Long, End> segmentEnds = new TreeMap<>();

  private EntryList entries;
  private int term;
  private boolean isOpen;
  private boolean whole;
  private long stateCount;
  private long commitRound;
  private long syncedRound;
  private long unchangedRound;

  /** That of the last entry with more in it than the passing of time. */
  private long busyRound;

  private Optional<Seal> seal = Optional.empty();
  private List<Incarnation> incarnations = List.of();

  /** Segments through this one can go once so many records are synced. */
  private long trimmedSegment;

  private long trimCount;

  /** The highest round of any entry, and of any that has counts. */
  private record End(long round, long countRound) {
    static final End NONE = new End(0, 0);

    static End of(Entry entry) {
      return new End(entry.round(), entry.hasCounts() ? entry.round() : 0);
    }

    End atMost(long limit) {
      return new End(Math.min(round, limit), Math.min(countRound, limit));
    }

    End max(End other) {
      return new End(Math.max(round, other.round), Math.max(countRound, other.countRound));
    }
  }

  private record Unsynced(long count, long round) {}

  /** What the write-ahead log holds. */
  sealed interface LogRecord {}

  /** An entry, in place of any after the round before it. */
  @Tag(1)
  record Appended(long previousRound, Entry entry, long commitRound) implements LogRecord {}

  /** An entry that counts only together with these sections: see {@link EarlyEntries}. */
  @Tag(10)
  record AppendedEarly(Appended appended, List<SectionId> sections) implements LogRecord {}

  /** The log now ends at this round, since the sections of the next entry were never synced. */
  @Tag(11)
  record Cut(long round) implements LogRecord {}

  @Tag(2)
  record State(int term, boolean whole) implements LogRecord {}

  /** The log now begins after this entry. Unless it {@code keepsLater} entries, it is empty. */
  @Tag(3)
  record Base(Position position, Layout layout, boolean keepsLater) implements LogRecord {}

  /** The last record of a clean stop: see {@link CleanStop}. */
  @Tag(4)
  record Seal(List<Witness> witnesses) implements LogRecord {}

  /** See {@link Incarnations}. */
  @Tag(9)
  record Processes(List<Incarnation> highest) implements LogRecord {}

  record Witness(int node, long token) {}

  OrderLog(
      NodeContext context,
      WriteAheadLog.Loops loops,
      LongSupplier syncedSections,
      Runnable onSynced) {
    this.firstLayout = context.firstLayout();
    this.alone = List.of(context.self());
    this.onSynced = onSynced;
    this.syncedSections = syncedSections;
    this.commitFile =
        new CommitFile(
            context.disk(), loops.owner(), loops.background(), context.random().nextLong());
    this.maxUnwrittenBytes = context.tuning().maxOrderBytes() / ORDER_BYTES_PER_UNWRITTEN_BYTE;
    this.entries = new EntryList(firstLayout);
    this.wal =
        new WriteAheadLog(
            "order", context.disk(), loops, context.tuning().orderSegmentBytes(), this::onSynced);
    wal.setSecret(context.hasher().logSecret());
    wal.useSecret(FILE_FORMAT);
  }

  /**
   * Reads the log from disk. A damaged one is set aside, if there are peers to refill it. What came
   * before the damage is written again, in case they have no more.
   */
  void recover(boolean hasPeers) {
    ArrayDeque<Appended> found = new ArrayDeque<>();
    Optional<EntryList> salvaged = Optional.empty();
    try {
      wal.scan(
          (location, body) -> replay(location.segment(), RECORDS.decode(body), found),
          damage -> {
            throw damage;
          });
      joinUp(found);
      if (!found.isEmpty()) {
        throw new CorruptionException(
            "order.log.*", "it lacks round " + found.getFirst().previousRound);
      }
    } catch (CorruptionException damage) {
      if (!hasPeers) {
        throw damage;
      }
      LOG.warn("Taking the order log from the leader again, since {}", damage.getMessage());
      joinUp(found);
      entries.truncateAfter(Math.max(commitRound, entries.base().round()));
      salvaged = Optional.of(entries);
      wal.setAside();
      segmentEnds.clear();
      early.forgetAfter(0);
      entries = new EntryList(firstLayout);
      whole = false;
      commitRound = 0;
      seal = Optional.empty();
    }
    requireOwnEnd(hasPeers);
    if (hasPeers) {
      wal.repair();
      isOpen = true;
    }
    commitRound = Math.max(commitRound, entries.base().round());
    early.onCommitRecovered(commitRound);
    busyRound = entries.last().round();
    // A later layout may be from an upgrade that was never confirmed, and is about to be replaced.
    committedLayout().requireKnownFormat();
    syncedRound = entries.last().round();
    salvaged.ifPresent(this::writeAgain);
  }

  /** A log with no peers changes no file before this, and so commits nothing. */
  void open() {
    if (!isOpen) {
      wal.repair();
      isOpen = true;
      sync();
    }
  }

  /** Ends the recovery, given what the disk has of {@link EarlyEntries#uncheckedSections}. */
  void cutToSections(OwnSections.Recovered found) {
    early
        .check(found.sections())
        .ifPresent(
            lacking -> {
              long end = entries.positionAt(lacking - 1).round();
              LOG.info("The order log ends at round {}, where its sections do", end);
              // It may then have acknowledged what it cuts.
              if (found.isDamaged() || end < commitFile.foundRound()) {
                saveState(term, false);
              }
              seal = Optional.empty();
              forgetAfter(end);
              write(new Cut(end));
            });
  }

  /** Takes entries for as long as each follows the last. */
  private void joinUp(ArrayDeque<Appended> found) {
    while (!found.isEmpty() && found.getFirst().previousRound == entries.last().round()) {
      entries.append(found.removeFirst().entry);
    }
  }

  private void writeAgain(EntryList committed) {
    long baseRound = committed.base().round();
    write(new State(term, whole));
    if (baseRound > 0) {
      beginAfter(committed.base(), committed.layoutAfter(baseRound));
    }
    for (Entry entry : committed.between(baseRound, committed.last().round(), Long.MAX_VALUE)) {
      append(last().round(), entry, Optional.empty());
      commit(entry.round());
    }
    sync();
  }

  /** A log that has lost its end is kept, but cannot vouch for what it once acknowledged. */
  private void requireOwnEnd(boolean hasPeers) {
    try {
      commitFile.requireReached(entries.last().round());
    } catch (CorruptionException damage) {
      if (!hasPeers) {
        throw damage;
      }
      LOG.warn("Relying on the other nodes' order logs, since {}", damage.getMessage());
      whole = false;
      seal = Optional.empty();
    }
  }

  /** Notes outside the log how far it has come: see {@link CommitFile}. */
  void noteCommitted() {
    if (isOpen && whole && busyRound > commitFile.writtenRound()) {
      commitFile.write(Math.min(commitRound, syncedRound), committedLayout().format());
    }
  }

  /** See {@link WriteAheadLog#scrub}. Tells its {@link WriteAheadLog#damagedSegment}. */
  long scrub() {
    if (isOpen) {
      wal.scrub();
    }
    return wal.damagedSegment();
  }

  boolean isDamaged() {
    return wal.isDamaged();
  }

  /** Nobody else may change them. */
  EntryList entries() {
    return entries;
  }

  /** The same. */
  EarlyEntries early() {
    return early;
  }

  Position last() {
    return entries.last();
  }

  /** The newest layout, which Raft goes by even before it is committed. */
  Layout layout() {
    return entries.layout();
  }

  Layout committedLayout() {
    return entries.layoutAfter(commitRound);
  }

  /**
   * The oldest layout that may still be in force. A leader proposes a layout only when the last has
   * committed, so the log itself may show more than this node has been told, or had time to note.
   */
  Layout oldestLiveLayout() {
    return entries.layoutAfter(Math.max(commitRound, entries.roundOfPreviousLayout()));
  }

  int term() {
    return term;
  }

  /** Whether, as far as it knows, it has everything that it ever acknowledged. */
  boolean isWhole() {
    return whole;
  }

  boolean isTermSynced() {
    return wal.syncedCount() >= stateCount;
  }

  boolean isSynced() {
    return wal.syncedCount() == wal.appendedCount() && !awaitsSync();
  }

  /** Whether some entry is not synced yet. */
  boolean awaitsSync() {
    return !unsynced.isEmpty();
  }

  /** Whether so much waits for the disk that it should take no more entries. */
  boolean isCongested() {
    return wal.unwrittenBytes() > maxUnwrittenBytes;
  }

  Position committed() {
    return entries.positionAt(commitRound);
  }

  long commitRound() {
    return commitRound;
  }

  Position synced() {
    return entries.positionAt(syncedRound);
  }

  long syncMicros() {
    return wal.syncMicros();
  }

  long slowSyncMicros() {
    return wal.slowSyncMicros();
  }

  /** Present if the log ended in a seal when it was recovered. */
  Optional<Seal> seal() {
    return seal;
  }

  /** As they were last saved. */
  List<Incarnation> incarnations() {
    return incarnations;
  }

  /** The round through which no entry has been added or replaced since the last call. */
  long takeUnchangedRound() {
    long round = unchangedRound;
    unchangedRound = last().round();
    return round;
  }

  void saveState(int newTerm, boolean newWhole) {
    Invariant.check(newTerm >= term, "a term never falls");
    if (newWhole && !whole) {
      wal.deleteSetAside();
    }
    term = newTerm;
    whole = newWhole;
    write(new State(term, whole));
    stateCount = wal.appendedCount();
    sync();
  }

  /** It is about to count as whole only because an operator has said so. */
  void keepSetAside() {
    wal.keepSetAside();
  }

  void saveIncarnations(List<Incarnation> highest) {
    incarnations = highest;
    write(new Processes(highest));
  }

  void saveSeal(List<Witness> witnesses) {
    write(new Seal(witnesses));
    sync();
  }

  /**
   * Adds an entry in place of any after the given round.
   *
   * @param unheld present if it is early
   */
  void append(long previousRound, Entry entry, Optional<List<OwnSections.Logged>> unheld) {
    Invariant.check(previousRound >= commitRound, "a committed entry is never replaced");
    Invariant.check(entry.position().term() <= term, "a term is saved before its entries");
    entry.layout().ifPresent(Layout::requireKnownFormat);
    forgetAfter(previousRound);
    entries.append(entry);
    busyRound = entry.isEmpty() ? busyRound : entry.round();
    Appended appended = new Appended(previousRound, entry, commitRound);
    Optional<List<SectionId>> ids =
        unheld.map(sections -> sections.stream().map(it -> it.section().id()).toList());
    long segment = write(ids.isEmpty() ? appended : new AppendedEarly(appended, ids.get()));
    segmentEnds.merge(segment, End.of(entry), End::max);
    early.onCommitWritten(commitRound, wal.appendedCount());
    unheld.ifPresent(sections -> early.add(entry.round(), sections));
    unsynced.add(new Unsynced(wal.appendedCount(), entry.round()));
    // An only voter commits an entry by syncing it: see CommitFile.
    if (!entry.isEmpty()
        && layout().voters().equals(alone)
        && committedLayout().voters().equals(alone)) {
      wal.noteOnceSynced(entry.round());
    }
  }

  void commit(long round) {
    Invariant.check(round <= last().round(), "a committed entry is in the log");
    if (round > commitRound) {
      entries.layoutAfter(round).requireKnownFormat();
      commitRound = round;
      early.onCommitted(round);
    }
  }

  void sync() {
    if (isOpen) {
      wal.sync();
    }
  }

  /** Drops everything, to go on from a committed entry that the leader has trimmed. */
  void beginAfter(Position base, Layout layout) {
    Invariant.check(base.round() > commitRound, "a committed entry is never replaced");
    layout.requireKnownFormat();
    forgetAfter(commitRound);
    entries.beginAfter(base, layout);
    commitRound = base.round();
    write(new Base(base, layout, false));
    early.onCommitWritten(commitRound, wal.appendedCount());
    unsynced.add(new Unsynced(wal.appendedCount(), base.round()));
  }

  /**
   * Drops the entries of those segments that have none after one round, and no count after another.
   */
  void trimThrough(long round, long countRound) {
    long limit = Math.min(round, Math.min(commitRound, syncedRound));
    long newBase = entries.base().round();
    long segment = 0;
    for (Map.Entry<Long, End> end : segmentEnds.entrySet()) {
      if (!wal.isFinished(end.getKey())
          || end.getValue().round > limit
          || end.getValue().countRound > countRound) {
        break;
      }
      segment = end.getKey();
      newBase = Math.max(newBase, end.getValue().round);
    }
    if (segment > 0 && trimmedSegment == 0) {
      Position base = entries.positionAt(newBase);
      entries.beginAfter(base, entries.layoutAfter(base.round()));
      segmentEnds.headMap(segment, true).clear();
      write(new State(term, whole));
      if (!incarnations.isEmpty()) {
        write(new Processes(incarnations));
      }
      write(new Base(base, entries.layoutAfter(base.round()), true));
      trimmedSegment = segment;
      trimCount = wal.appendedCount();
    }
  }

  /** The last committed entry through one round, up to which no count is from after another. */
  Position lastDispensable(long round, long countRound) {
    long last = entries.base().round();
    for (End end : segmentEnds.values()) {
      if (end.countRound > countRound) {
        break;
      }
      last = Math.max(last, Math.min(end.round, Math.min(round, commitRound)));
    }
    return entries.positionAt(last);
  }

  /** An entry that was replaced may have had a round that the log will never reach again. */
  private void capSegmentEnds(long round) {
    segmentEnds.replaceAll((_, end) -> end.atMost(round));
  }

  private void forgetAfter(long round) {
    if (round < last().round()) {
      capSegmentEnds(round);
    }
    entries.truncateAfter(round);
    early.forgetAfter(round);
    while (!unsynced.isEmpty() && unsynced.getLast().round > round) {
      unsynced.removeLast();
    }
    syncedRound = Math.min(syncedRound, round);
    unchangedRound = Math.min(unchangedRound, round);
  }

  /** Tells which segment the record is in. */
  private long write(LogRecord record) {
    long segment = wal.append(RECORDS.encode(record)).segment();
    segmentEnds.putIfAbsent(segment, End.NONE);
    return segment;
  }

  /** This log or that of the sections has been synced. */
  void onSynced() {
    early.onSynced(wal.syncedCount());
    while (!unsynced.isEmpty()
        && unsynced.getFirst().count <= wal.syncedCount()
        && early.isBacked(unsynced.getFirst().round, syncedSections.getAsLong())) {
      syncedRound = unsynced.removeFirst().round;
    }
    if (trimmedSegment > 0 && trimCount <= wal.syncedCount()) {
      wal.deleteThrough(trimmedSegment);
      trimmedSegment = 0;
    }
    onSynced.run();
  }

  /** The first segments may be gone, so whether the entries join up is checked only at the end. */
  private void replay(long segment, LogRecord record, ArrayDeque<Appended> found) {
    seal = Optional.empty();
    segmentEnds.putIfAbsent(segment, End.NONE);
    switch (record) {
      case Appended appended -> {
        replay(segment, new Cut(appended.previousRound), found);
        found.add(appended);
        commitRound = Math.max(commitRound, appended.commitRound);
        early.onCommitRecovered(commitRound);
        segmentEnds.merge(segment, End.of(appended.entry), End::max);
      }
      case AppendedEarly it -> {
        replay(segment, it.appended, found);
        early.onRecovered(it.appended.entry.round(), it.sections);
      }
      case Cut cut -> {
        while (!found.isEmpty() && found.getLast().entry.round() > cut.round) {
          found.removeLast();
          capSegmentEnds(cut.round);
        }
        early.forgetAfter(cut.round);
      }
      case State state -> {
        term = state.term;
        whole = state.whole;
      }
      case Base base -> {
        if (!base.keepsLater) {
          capSegmentEnds(base.position.round());
          early.forgetAfter(0);
        }
        found.removeIf(each -> !base.keepsLater || each.entry.round() <= base.position.round());
        entries.beginAfter(base.position, base.layout);
      }
      case Processes processes -> incarnations = processes.highest;
      case Seal last -> seal = Optional.of(last);
    }
  }
}
