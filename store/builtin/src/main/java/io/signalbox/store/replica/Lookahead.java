package io.signalbox.store.replica;

import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.ReplicaSets;
import io.signalbox.store.protocol.Entry;
import io.signalbox.store.protocol.EntryList;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.NodeContext;
import io.signalbox.store.protocol.OrderedBundle;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Section;
import io.signalbox.store.protocol.SectionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The next entries that a node will apply, committed or not, each joined with the sections that it
 * needs. So it knows which sections are lacking, and which groups are about to change.
 *
 * <p>The second is what lets a fresh read take one trip. A node can say of a group that it is
 * unchanged through the last entry that it has <i>received</i>, which is a sync and a hop ahead of
 * the last that it can know to be committed.
 */
final class Lookahead {
  private static final int MAX_STEPS = 1024;
  private static final int FEW_TRANSACTIONS = 4;
  private static final int MAX_LACKING = 8192;
  private static final int MAX_BYTES = 16 << 20;

  /**
   * Later sections that were in memory may take up all of {@link #MAX_BYTES}. Those before them
   * must still be fetched many at a time, or a node that is nearly there never gets there.
   */
  private static final int MAX_BYTES_WITH_FETCHED = 2 * MAX_BYTES;

  /** Few enough to stay in a cache. A read whose group shares a slot may wait for a round. */
  private static final int MAX_GROUP_SLOTS = 1 << 16;

  private final int self;
  private final KeyHasher hasher;
  private final EntryList log;
  private final SectionLog sections;
  private final LocalPartitions localPartitions;
  private final Forfeits forfeits;
  private final ArrayDeque<ApplyStep> complete = new ArrayDeque<>();

  /** From the first step that lacks a section on. */
  private final ArrayDeque<ApplyStep> incomplete = new ArrayDeque<>();

  private final Map<SectionId, ApplyStep.Part> lacking = new LinkedHashMap<>();

  /** By some bits of a group's hash, a round after which no complete step changes it. */
  private final long[] changedRounds;

  private ReplicaSets sets;
  private long[] neededAfter;
  private Position taken = Position.START;
  private Position lastComplete = Position.START;
  private long plannedRound;
  private long everyGroupChangedRound;
  private long bytes;

  /** A group is the same at all of these rounds, in the log of this term's leader. */
  record Unchanged(int term, long firstRound, long lastRound) {
    static final Unchanged UNKNOWN = new Unchanged(-1, 0, 0);
  }

  Lookahead(
      EntryList log,
      SectionLog sections,
      LocalPartitions localPartitions,
      Forfeits forfeits,
      NodeContext context) {
    this.self = context.self();
    this.hasher = context.hasher();
    this.forfeits = forfeits;
    this.log = log;
    this.sections = sections;
    this.localPartitions = localPartitions;
    this.changedRounds =
        new long[Math.min(MAX_GROUP_SLOTS, 4 * context.tuning().conflictBuckets())];
    this.sets = new ReplicaSets(log.layout());
    this.neededAfter = localPartitions.neededAfter(sets);
  }

  /** The last entry that has been taken. */
  Position taken() {
    return taken;
  }

  /** Starts again after this entry, since the log or the node's partitions have changed. */
  void restart(Position after) {
    complete.clear();
    incomplete.clear();
    lacking.clear();
    Arrays.fill(changedRounds, 0);
    taken = after;
    lastComplete = after;
    plannedRound = after.round();
    everyGroupChangedRound = after.round();
    bytes = 0;
    Layout layout = log.layoutAfter(after.round());
    sets = sets.layout() == layout ? sets : new ReplicaSets(layout);
    neededAfter = localPartitions.neededAfter(sets);
  }

  /** Whether it has looked at an entry after this round. */
  boolean hasPassed(long round) {
    return plannedRound > round;
  }

  /** Takes in more entries. It stops at a change of layout, until that has been taken. */
  void extend() {
    while (complete.size() + incomplete.size() < MAX_STEPS
        && lacking.size() < MAX_LACKING
        && bytes < MAX_BYTES
        && log.layoutAfter(plannedRound) == sets.layout()
        && log.next(plannedRound).orElse(null) instanceof Entry entry) {
      ApplyStep step = new ApplyStep(entry, sets, self);
      for (OrderedBundle bundle : step.bundles) {
        List<Integer> without = forfeits.partitionsWithout(step.versionstampOf(bundle));
        for (OrderedBundle.SectionName name : bundle.sections()) {
          if (entry.round() > neededAfter[name.set()]
              && (without.isEmpty() || !takers(step, name.set(), without).isEmpty())) {
            ApplyStep.Part part = step.new Part(bundle, bundle.idOf(name), without);
            sections
                .cached(part.id)
                .ifPresentOrElse(section -> fill(part, section), () -> lacking.put(part.id, part));
          }
        }
      }

      // Until its scan ends, nobody can tell whether the log lacks these.
      for (int i = 0;
          i < step.carried.size() && step.lacking > 0 && sections.scan().isEmpty();
          i++) {
        Section section = Section.of(step.carried.get(i), hasher);
        // A peer may have been sent an early entry without its sections, and ask for them.
        if (offer(section) && !sections.isCongested()) {
          sections.add(section);
        }
      }
      sections.onEntry(step);
      incomplete.add(step);
      plannedRound = entry.round();
    }
    noteComplete();
  }

  /** The partitions here that take this set's section of the step. */
  List<Integer> takers(ApplyStep step, int set, List<Integer> without) {
    return localPartitions
        .partitions()
        .filter(it -> step.comesWith(it, set))
        .filter(it -> localPartitions.takes(it, step.round()) && !without.contains(it))
        .boxed()
        .toList();
  }

  /** Tells whether the section was lacking. */
  boolean offer(Section section) {
    ApplyStep.Part part = lacking.remove(section.id());
    if (part != null) {
      fill(part, section);
    }
    return part != null;
  }

  /** The same for one that nobody has asked for, and that it can find again if it holds enough. */
  void offerIfRoom(Section section) {
    if (lacking.get(section.id()) instanceof ApplyStep.Part part && hasRoomFor(part)) {
      offer(section);
    }
  }

  boolean lacksAny() {
    return !lacking.isEmpty();
  }

  /** In the order of the log. While it holds enough, only what the first incomplete step lacks. */
  Stream<ApplyStep.Part> lacking() {
    return lacking.values().stream().takeWhile(this::hasRoomFor);
  }

  /** The section that stands between the node and a committed entry, if one does. */
  Optional<ApplyStep.Part> blocker(long commitRound) {
    return complete.isEmpty()
        ? lacking().findFirst().filter(part -> part.step().round() <= commitRound)
        : Optional.empty();
  }

  /** The next steps that are complete and committed. */
  List<ApplyStep> take(long commitRound, long enoughBytes) {
    List<ApplyStep> steps = new ArrayList<>(2);
    long takenBytes = 0;
    while (!complete.isEmpty()
        && complete.getFirst().round() <= commitRound
        && takenBytes < enoughBytes) {
      steps.add(complete.removeFirst());
      takenBytes += steps.getLast().sizeBytes();
      taken = steps.getLast().entry.position();
    }
    bytes -= takenBytes;
    return steps;
  }

  /** A range that spans groups is wide, and has no hash. */
  Unchanged unchanged(boolean isWide, long groupHash) {
    long changed =
        isWide
            ? lastComplete.round()
            : Math.max(everyGroupChangedRound, changedRounds[slotOf(groupHash)]);
    return new Unchanged(lastComplete.term(), changed, lastComplete.round());
  }

  /** Whether only a few transactions wait to be applied, as when a few clients take turns. */
  boolean hasFew() {
    return complete.size() <= FEW_TRANSACTIONS
        && complete.stream().mapToInt(ApplyStep::transactions).sum() <= FEW_TRANSACTIONS;
  }

  private boolean hasRoomFor(ApplyStep.Part part) {
    return bytes < MAX_BYTES_WITH_FETCHED || part.step() == incomplete.getFirst();
  }

  private void fill(ApplyStep.Part part, Section section) {
    part.section = Optional.of(section);
    part.step().lacking--;
    bytes += section.sizeBytes();
  }

  private void noteComplete() {
    while (!incomplete.isEmpty() && incomplete.getFirst().lacking == 0) {
      ApplyStep step = incomplete.removeFirst();
      for (ApplyStep.Part part : step.parts) {
        Section section = part.section.orElseThrow();
        for (int run = 0; run < section.runCount(); run++) {
          if (section.partition(run) == Section.EVERY_PARTITION) {
            everyGroupChangedRound = step.round();
          } else {
            changedRounds[slotOf(section.groupHash(run))] = step.round();
          }
        }
      }
      if (step.entry.forfeit().isPresent()) {
        everyGroupChangedRound = step.round();
      }
      complete.add(step);
      lastComplete = step.entry.position();
    }
  }

  private int slotOf(long groupHash) {
    return (int) (groupHash >>> Integer.SIZE) & changedRounds.length - 1;
  }
}
