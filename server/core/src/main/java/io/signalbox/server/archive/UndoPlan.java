package io.signalbox.server.archive;

import static java.util.Objects.requireNonNull;

import io.signalbox.runtime.Release;
import io.signalbox.server.archive.Deletions.Fate;
import io.signalbox.server.archive.PastNode.Highest;
import io.signalbox.server.schema.Author;
import io.signalbox.server.schema.Lifespan;
import io.signalbox.server.schema.NodeChange;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.tree.PutBack;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares a subtree as it was with its target as it is, and says what is left to put back. It is
 * told of every later change, the restore's own among them. So it needs no record of progress: a
 * second run works out the same from the archive.
 */
public final class UndoPlan {
  /** What is to be done with one of the nodes that the subtree had. */
  public enum Verdict {
    UNCHANGED,
    CREATE,
    OVERWRITE,
    /** It is there with other data, another ACL or another lifespan, and stays so. */
    DIFFERS,
    /** A deletion of it was not selected. */
    STAYS_DELETED,
    /** It would be created, but its parent stays deleted, or is an ephemeral now. */
    HAS_NO_PARENT
  }

  private final Undo.Request request;
  private final Map<String, PastNode> then;
  private final Subtree target;
  private final Deletions deletions;

  /** The paths of {@link #then}, level by level. */
  private final List<String> paths;

  /** Those that differed at the beginning. Each is set once, and clients' later writes stand. */
  private final Set<String> toOverwrite = new HashSet<>();

  /** Those whose data or ACL were set while the node of that moment was still there. */
  private final Set<String> setSince = new HashSet<>();

  /** In a copy elsewhere: what some restore has created there, and what has become of that. */
  private final Set<String> copied = new HashSet<>();

  /** As of the last {@link #verdicts}. */
  private final Set<String> parentsOfWanted = new HashSet<>();

  /** The paths at which another job is, which only has the name of the one that was there. */
  private final Set<String> namesakes = new HashSet<>();

  private Deletions deletedCopies;
  private boolean hasBegun;
  private boolean mayMakePersistent;
  private long selectedButYounger;
  private long created;

  UndoPlan(Undo.Request request, Subtree source, Subtree target) {
    this.request = request;
    this.then = source.nodes();
    this.target = target;
    this.deletions = new Deletions(request.choice());
    this.deletedCopies = new Deletions(request.choice());
    this.paths =
        then.keySet().stream()
            .collect(Collectors.groupingBy(Paths::depth, TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .flatMap(level -> level.stream().sorted())
            .toList();
    target.keepHighestOnlyAt(path -> then.containsKey(request.sourceOf(path)));
  }

  Deletions deletions() {
    return deletions;
  }

  long selectedButYounger() {
    return selectedButYounger;
  }

  long created() {
    return created;
  }

  List<String> outdated() {
    Map<String, Verdict> verdicts = verdicts();
    return setSince.stream()
        .filter(path -> request.isInPlace() && verdicts.get(path) == Verdict.CREATE)
        .sorted()
        .toList();
  }

  /**
   * The operator's choice is of the changes up to here.
   *
   * @param format the store's
   */
  void begin(int format) {
    mayMakePersistent = format >= Release.FORMAT_0_5;
    hasBegun = true;
    if (request.overwrites()) {
      paths.stream()
          .filter(path -> now(path) instanceof PastNode it && compare(path, it) == Verdict.DIFFERS)
          .forEach(toOverwrite::add);
    }
  }

  void apply(NodeChange change) {
    target.apply(change);
    if (change.author().kind() == Author.Kind.RESTORE
        && change.effect() instanceof NodeChange.Created) {
      deletions.noteReturn(change.path());
    } else if (isNamesake(change)) {
      namesakes.add(change.path());
    } else if (isDeletion(change)
        && then.containsKey(change.path())
        && !namesakes.remove(change.path())) {
      boolean isOfSuccessor =
          deletions.isGone(change.path()) && deletions.fateOf(change.path()) == Fate.REAPED;
      selectedButYounger += isOfSuccessor && !hasBegun && request.choice().selects(change) ? 1 : 0;
      deletions.note(change.path(), change, !hasBegun);
    } else if (isDeletion(change) && !hasBegun && Subtree.contains(request.path(), change.path())) {
      selectedButYounger += request.choice().selects(change) ? 1 : 0;
    } else if (isSet(change)
        && then.containsKey(change.path())
        && deletions.fateOf(change.path()) == Fate.NEVER_DELETED) {
      setSince.add(change.path());
    }
    if (!Subtree.contains(request.to(), change.path())) {
      return;
    }
    String path = request.sourceOf(change.path());
    if (change.author().kind() == Author.Kind.RESTORE) {
      toOverwrite.remove(path);
      created += hasBegun && change.effect() instanceof NodeChange.Created ? 1 : 0;
      if (!request.isInPlace()) {
        copied.add(path);
      }
    } else if (isDeletion(change) && path.equals(request.path()) && !hasBegun) {
      // An earlier copy has been thrown away whole.
      copied.clear();
      deletedCopies = new Deletions(request.choice());
    } else if (isDeletion(change) && copied.contains(path)) {
      deletedCopies.note(path, change, false);
    }
  }

  /** Each path that the subtree had, after its parent. */
  Map<String, Verdict> verdicts() {
    Set<String> wanted = new HashSet<>();
    parentsOfWanted.clear();
    for (String path : paths.reversed()) {
      Fate fate = fateOf(path);
      if (now(path) == null
          && (fate == Fate.SELECTED || (fate == Fate.REAPED && parentsOfWanted.contains(path)))) {
        wanted.add(path);
        parentsOfWanted.add(Paths.parent(path));
      }
    }
    Map<String, Verdict> verdicts = LinkedHashMap.newLinkedHashMap(paths.size());
    for (String path : paths) {
      if (wanted.contains(path)) {
        boolean hasParent = hasParent(path) || verdicts.get(Paths.parent(path)) == Verdict.CREATE;
        verdicts.put(path, hasParent ? Verdict.CREATE : Verdict.HAS_NO_PARENT);
      } else {
        verdicts.put(
            path, now(path) instanceof PastNode it ? compare(path, it) : Verdict.STAYS_DELETED);
      }
    }
    return verdicts;
  }

  /** What is to be written for a verdict that may be some changes old. */
  Optional<PutBack> step(String path, Verdict verdict) {
    PastNode old = requireNonNull(then.get(path));
    PastNode now = now(path);
    String to = request.targetOf(path);

    boolean creates = now == null && verdict == Verdict.CREATE && fateOf(path) != Fate.CONSUMED;
    boolean overwrites =
        now != null && verdict == Verdict.OVERWRITE && compare(path, now) == Verdict.OVERWRITE;
    boolean raises = now != null && hasStartedAgain(path, now) && !now.isUnusedContainer();
    if (!creates && !overwrites && !raises) {
      return Optional.empty();
    }
    Highest next = highestAt(path).next();
    return Optional.of(
        new PutBack(
            to,
            creates || overwrites ? old.data() : null,
            old.identity().acl(),
            old.identity().lifespan(),
            next.version(),
            next.aversion(),
            (creates && !old.isUnusedContainer()) || raises ? next.counter() : 0,
            overwrites,
            creates && parentsOfWanted.contains(path)));
  }

  /** Whether the node could be created now. The root's parent is the caller's concern. */
  boolean hasParent(String path) {
    return path.equals(request.path())
        || (now(Paths.parent(path)) instanceof PastNode parent && !parent.isEphemeral());
  }

  private Verdict compare(String path, PastNode now) {
    PastNode old = requireNonNull(then.get(path));
    Lifespan lifespan = old.identity().lifespan();
    boolean isSame = now.hasDataAndAclOf(old);
    if (now.isEphemeral()) {
      return Verdict.DIFFERS;
    } else if (isSame && now.identity().lifespan().equals(lifespan)) {
      return Verdict.UNCHANGED;
    }
    // No node is given an end, and no data that had none are put into a node that keeps one.
    boolean hasGotAnEnd = now.identity().lifespan().isLimited() && !lifespan.isLimited();
    boolean canBeSet = hasGotAnEnd ? mayMakePersistent : !isSame;
    return canBeSet && toOverwrite.contains(path) ? Verdict.OVERWRITE : Verdict.DIFFERS;
  }

  /** The target's paths that were made anew, so that their names have started again at zero. */
  List<String> startedAgain(boolean areUnusedContainers) {
    return paths.stream()
        .filter(
            path ->
                now(path) instanceof PastNode it
                    && hasStartedAgain(path, it)
                    && it.isUnusedContainer() == areUnusedContainers)
        .map(request::targetOf)
        .toList();
  }

  private boolean hasStartedAgain(String path, PastNode now) {
    return !now.isEphemeral()
        && now.numbers().counter() < highestAt(path).counter()
        && fateOf(path) != Fate.NEVER_DELETED;
  }

  private Highest highestAt(String path) {
    return target.highestAt(request.targetOf(path)).max(requireNonNull(then.get(path)).numbers());
  }

  /** A copy lacks what has been consumed from it, and, given a choice, from the original. */
  private Fate fateOf(String path) {
    Fate fate = deletions.fateOf(path);
    if (request.isInPlace() || (request.choice().isMade() && fate == Fate.CONSUMED)) {
      return fate;
    }
    fate = deletedCopies.fateOf(path);
    return fate == Fate.NEVER_DELETED ? Fate.SELECTED : fate;
  }

  private @Nullable PastNode now(String path) {
    return target.nodes().get(request.targetOf(path));
  }

  /**
   * A queue that was made anew gives its old names to new jobs. The same data may be the same job.
   */
  private boolean isNamesake(NodeChange change) {
    return request.isInPlace()
        && change.effect() instanceof NodeChange.Created job
        && Paths.looksNumbered(change.path())
        && then.get(change.path()) instanceof PastNode old
        && !Arrays.equals(old.data(), job.data().bytes())
        && deletions.fateOf(Paths.parent(change.path())) != Fate.NEVER_DELETED;
  }

  private static boolean isSet(NodeChange change) {
    return change.effect() instanceof NodeChange.DataSet
        || change.effect() instanceof NodeChange.AclSet;
  }

  private static boolean isDeletion(NodeChange change) {
    return change.effect() instanceof NodeChange.Deleted deleted && !deleted.wasEphemeral();
  }
}
