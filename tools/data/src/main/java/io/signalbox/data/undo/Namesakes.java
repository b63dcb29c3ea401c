package io.signalbox.data.undo;

import static java.util.Objects.requireNonNull;

import io.signalbox.data.archive.PastNode;
import io.signalbox.data.archive.Subtree;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.events.NodeChange;
import io.signalbox.server.schema.events.UndoNote;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.SequentialName;
import io.signalbox.server.tree.PutBack;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Tells which node of an undo's moment a later change is to. A queue that was made anew gives its
 * old names to other jobs. Neither such a namesake nor anything under it is a node of that moment,
 * and the job that it has displaced comes back under a new name. A job with the same data is no
 * namesake, since it may be the same one, submitted again.
 *
 * <p>A node's <i>source</i> is its path at that moment, and its <i>place</i> is where it belongs
 * now.
 */
final class Namesakes {
  /** Names that a restore has skipped, and that no node at that path has given out. */
  private record Spare(long first, long count) {}

  private final Map<String, PastNode> then;
  private final long zxid;
  private final Subtree original;
  private final NameOffsets offsets;

  /** The sources in whose place a namesake is. */
  private final Set<String> displaced = new HashSet<>();

  /** By source. */
  private final Map<String, String> newNames = new HashMap<>();

  /** The other way round: by the parent's source and the new name. */
  private final Map<String, String> sources = new HashMap<>();

  /** By source, checksums of the data that a numbered node has been given since. */
  private final Map<String, Set<Long>> laterData = new HashMap<>();

  /** By a queue's place, in their order. */
  private final Map<String, List<Spare>> spares = new HashMap<>();

  /** By a queue's place, its counter after the last namesake. */
  private final Map<String, Long> taken = new HashMap<>();

  /**
   * @param original must be given each change after this is
   */
  Namesakes(Map<String, PastNode> then, long zxid, Subtree original, NameOffsets offsets) {
    this.then = then;
    this.zxid = zxid;
    this.original = original;
    this.offsets = offsets;
  }

  /** Takes the next change, and gives the {@link #sourceOf source} of its node. */
  Optional<String> follow(NodeChange change, Deletions deletions) {
    String path = change.path();
    Optional<String> before = sourceOf(path);
    switch (change.effect()) {
      case NodeChange.Created job -> {
        UndoNote.of(change.author()).formerNumber().ifPresent(number -> rename(number, path));
        if (change.author().kind() == Author.Kind.CLIENT && Paths.looksNumbered(path)) {
          before.ifPresent(source -> noteCreate(source, path, job, deletions.fateOf(source)));
        }
        return sourceOf(path);
      }
      case NodeChange.Deleted _ -> {
        displaced.remove(claimantOf(path));
        spares.remove(path);
        taken.remove(path);
      }
      case NodeChange.DataSet set when Paths.looksNumbered(path) ->
          before.ifPresent(
              it -> laterData.computeIfAbsent(it, _ -> new HashSet<>()).add(checksum(set.data())));
      case NodeChange.CounterRaised(long by) when by > 0 && original.nodes().containsKey(path) -> {
        long end = requireNonNull(original.nodes().get(path)).numbers().counter() + by;
        long first = original.highestAt(path).counter();
        spares.computeIfAbsent(path, _ -> new ArrayList<>()).add(new Spare(first, end - first));
      }
      default -> {}
    }
    return before;
  }

  /** Empty unless a node of that moment belongs at the path, and no namesake is in its way. */
  Optional<String> sourceOf(String place) {
    return Optional.ofNullable(claimantOf(place))
        .filter(source -> then.containsKey(source) && !displaced.contains(source));
  }

  /** Whether a node of that moment belongs at the path. */
  boolean isPlace(String path) {
    return then.containsKey(claimantOf(path));
  }

  String placeOf(String source) {
    if (newNames.isEmpty()) {
      return source;
    }
    String ancestor = Paths.ROOT;
    String place = Paths.ROOT;
    for (String name : namesIn(source)) {
      ancestor = Paths.child(ancestor, name);
      place = Paths.child(place, newNames.getOrDefault(ancestor, name));
    }
    return place;
  }

  boolean isDisplaced(String source) {
    return displaced.contains(source);
  }

  /**
   * A free path for a displaced job. It follows from the old number and from the stream alone, so
   * the jobs keep their order, runs that overlap choose the same, and no client's create is in the
   * way.
   */
  Optional<String> spareFor(String place) {
    String queue = Paths.parent(place);
    SequentialName name = SequentialName.of(place);
    long index = name.number() - offsetOf(requireNonNull(original.nodes().get(queue)));
    return spares.getOrDefault(queue, List.of()).stream()
        .filter(spare -> index < spare.count)
        .map(spare -> name.withNumber(name.number() + spare.first))
        .filter(path -> !original.nodes().containsKey(path) && !isPlace(path))
        .findFirst();
  }

  /** Skips enough names for all the jobs that are displaced in a queue. */
  PutBack makingSpares(String queue) {
    long count = requireNonNull(taken.get(queue));
    return PutBack.raising(queue, original.highestAt(queue).counter() + count);
  }

  private void noteCreate(String source, String path, NodeChange.Created job, Deletions.Fate fate) {
    if (original.nodes().get(Paths.parent(path)) instanceof PastNode queue
        && queue.identity().czxid() > zxid
        && SequentialName.of(path).number() == queue.numbers().counter() + offsetOf(queue)
        && (fate != Deletions.Fate.SELECTED || !mayBeAgain(source, job))) {
      displaced.add(source);
      taken.put(Paths.parent(path), queue.numbers().counter() + 1);
    }
  }

  private boolean mayBeAgain(String source, NodeChange.Created job) {
    PastNode old = requireNonNull(then.get(source));
    return old.canBeKnownBy(job.data().length())
        && (Arrays.equals(old.data(), job.data().bytes())
            || laterData.getOrDefault(source, Set.of()).contains(checksum(job.data())));
  }

  private void rename(long formerNumber, String path) {
    if (claimantOf(SequentialName.of(path).withNumber(formerNumber)) instanceof String source
        && displaced.remove(source)) {
      newNames.put(source, Paths.name(path));
      sources.put(Paths.child(Paths.parent(source), Paths.name(path)), source);
    }
  }

  /** The source that would have this place. There is none under a namesake, or at a former name. */
  private @Nullable String claimantOf(String place) {
    if (newNames.isEmpty() && displaced.isEmpty()) {
      return place;
    }
    String source = Paths.ROOT;
    for (String name : namesIn(place)) {
      if (displaced.contains(source)) {
        return null;
      }
      source = Paths.child(source, name);
      source = sources.getOrDefault(source, source);
      if (!newNames.getOrDefault(source, name).equals(name)) {
        return null;
      }
    }
    return source;
  }

  private long offsetOf(PastNode queue) {
    return offsets.of(queue.identity().czxid());
  }

  private static List<String> namesIn(String path) {
    return path.length() <= 1 ? List.of() : List.of(path.substring(1).split("/"));
  }

  private static long checksum(NodeChange.Data data) {
    CRC32C sum = new CRC32C();
    if (data.bytes() != null) {
      sum.update(data.bytes());
    }
    return (long) data.length() << Integer.SIZE | sum.getValue();
  }
}
