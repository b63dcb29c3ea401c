package io.signalbox.store.order;

import io.signalbox.store.protocol.OwnSections;
import io.signalbox.store.protocol.Section;
import io.signalbox.store.protocol.SectionId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The <i>early</i> entries of one node's order log: those that were made before most replicas had
 * synced their sections. Such an entry is in the log only together with those sections, until a
 * synced record of the log says that it has committed. See
 * journal/decisions/store/one-sync-at-every-rate.md.
 */
final class EarlyEntries {
  private final TreeMap<Long, Early> byRound = new TreeMap<>();

  /** While the log is being recovered, the sections that each has yet to be shown to have. */
  private final TreeMap<Long, List<SectionId>> unchecked = new TreeMap<>();

  /** The entries through this round have let go of their sections. */
  private long releasedRound;

  private static final class Early {
    List<Section> sections;

    /** So many records of the log of sections have them all. */
    final long sectionCount;

    /** So many records of the order log say that it has committed. */
    long commitCount = Long.MAX_VALUE;

    Early(List<Section> sections, long sectionCount) {
      this.sections = sections;
      this.sectionCount = sectionCount;
    }
  }

  /** One that carries its sections needs none from the other log. */
  void add(long round, List<OwnSections.Logged> logged) {
    long count = logged.stream().mapToLong(OwnSections.Logged::count).max().orElse(0);
    byRound.put(round, new Early(logged.stream().map(it -> it.section()).toList(), count));
  }

  /** Empty unless the entry is early, and has yet to commit. */
  List<Section> sectionsOf(long round) {
    return byRound.get(round) instanceof Early early ? early.sections : List.of();
  }

  /** Whether the entry is durable once its own record is. */
  boolean isBacked(long round, long syncedSections) {
    return !(byRound.get(round) instanceof Early early) || early.sectionCount <= syncedSections;
  }

  /** No entry after the given round and through this one is early. */
  long lastPlainRound(long afterRound) {
    return byRound.higherKey(afterRound) instanceof Long round ? round - 1 : Long.MAX_VALUE;
  }

  /** The order log's record of this number says that the round has committed. */
  void onCommitWritten(long round, long count) {
    for (Early early : byRound.headMap(round, true).descendingMap().values()) {
      if (early.commitCount <= count) {
        return;
      }
      early.commitCount = count;
    }
  }

  /** No follower is sent their sections any more, and the record of the commit may never sync. */
  void onCommitted(long round) {
    byRound
        .subMap(releasedRound, false, round, true)
        .values()
        .forEach(it -> it.sections = List.of());
    releasedRound = round;
  }

  void onSynced(long count) {
    while (!byRound.isEmpty() && byRound.firstEntry().getValue().commitCount <= count) {
      byRound.pollFirstEntry();
    }
  }

  void forgetAfter(long round) {
    byRound.tailMap(round, false).clear();
    unchecked.tailMap(round, false).clear();
  }

  void onRecovered(long round, List<SectionId> ids) {
    unchecked.put(round, ids);
  }

  void onCommitRecovered(long round) {
    unchecked.headMap(round, true).clear();
  }

  List<SectionId> uncheckedSections() {
    return unchecked.values().stream().flatMap(List::stream).toList();
  }

  /** Gives the round of the first recovered entry that lacks a section, if any does. */
  OptionalLong check(List<Section> found) {
    Map<SectionId, Section> byId = new HashMap<>();
    found.forEach(section -> byId.put(section.id(), section));
    while (!unchecked.isEmpty()) {
      Map.Entry<Long, List<SectionId>> next = unchecked.pollFirstEntry();
      if (!byId.keySet().containsAll(next.getValue())) {
        return OptionalLong.of(next.getKey());
      }
      byRound.put(next.getKey(), new Early(next.getValue().stream().map(byId::get).toList(), 0));
    }
    return OptionalLong.empty();
  }
}
