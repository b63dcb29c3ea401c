package io.signalbox.history.check;

import io.signalbox.history.Step;
import io.signalbox.history.check.Node.Change;
import io.signalbox.history.check.Node.Sighting;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.data.Stat;

/**
 * Containers and TTL nodes. To reap one that has a child, has never had one or is still young
 * breaks <i>durable</i>, and to leave one for long breaks <i>prompt-cleanup</i>. It expects no
 * client to delete such a node, or to give its name to a node of another kind.
 */
final class Reapings {
  /** A container's default grace, and then what a session's cleanup is allowed. */
  private static final long ALLOWED_NANOS = Duration.ofSeconds(3 + 5).toNanos();

  private final Tree tree;
  private final Timeline timeline;
  private final Excuses excuses;
  private final Lifetimes lifetimes;
  private final Verdict verdict;

  Reapings(Tree tree, Timeline timeline, Excuses excuses, Lifetimes lifetimes, Verdict verdict) {
    this.tree = tree;
    this.timeline = timeline;
    this.excuses = excuses;
    this.lifetimes = lifetimes;
    this.verdict = verdict;
  }

  /** Call it once every node has been replayed. */
  void check() {
    for (Node node : tree.nodes()) {
      if (node.perishable != null) {
        checkDeletes(node);
        node.sightings.forEach(sighting -> checkIsPrompt(node, sighting));
      }
      if (node.parent.perishable != null) {
        node.sightings.forEach(sighting -> checkHasParent(node, sighting));
      }
    }
  }

  private void checkDeletes(Node node) {
    boolean isContainer = node.perishable.op() == OpCode.CREATE_CONTAINER;
    Change create = null;
    Change lastWrite = null;
    for (Change change : node.changes) {
      if (change.type() != EventType.DELETED) {
        create = change.type() == EventType.CREATED ? change : create;
        lastWrite = change.step() == null ? lastWrite : change;
        continue;
      }
      verdict.count(isContainer ? "containers reaped" : "TTL nodes reaped");
      if (isContainer && create != null && !mayHaveHadChild(node, create, change)) {
        report(node, change, "it had never had a child");
      } else if (!isContainer
          && lastWrite != null
          && lifetimes.latestNanosOf(change) - ((Call) lastWrite.source()).sentNanos
              < ttlNanos(node.perishable)) {
        report(node, change, "it had only just been " + lastWrite);
      }
    }
  }

  private static boolean mayHaveHadChild(Node node, Change create, Change delete) {
    return Stream.concat(node.childChanges.stream(), node.possibleChildChanges.stream())
        .anyMatch(child -> child.zxid() > create.afterZxid() && child.afterZxid() < delete.zxid());
  }

  /** A Stat shows that the child was there all the time since its czxid. */
  private void checkHasParent(Node child, Sighting sighting) {
    List<Change> changes = child.parent.changes;
    int first =
        sighting.stat() == null
            ? changes.size()
            : Search.firstAbove(changes, Change::zxid, sighting.stat().getCzxid());
    for (int i = first; i < changes.size() && changes.get(i).zxid() <= sighting.zxid(); i++) {
      if (changes.get(i).type() == EventType.DELETED
          && changes.get(i).afterZxid() >= sighting.stat().getCzxid()) {
        report(child.parent, changes.get(i), sighting.source() + " shows that it had a child");
      }
    }
  }

  private void checkIsPrompt(Node node, Sighting sighting) {
    Stat stat = sighting.stat();
    if (stat == null
        || stat.getNumChildren() > 0
        || (node.perishable.op() == OpCode.CREATE_CONTAINER && stat.getCversion() == 0)) {
      return;
    }
    long seenNanos = sighting.source().sentNanos;
    long changedNanos = timeline.committedByNanos(Math.max(stat.getMzxid(), stat.getPzxid()));
    if (changedNanos < seenNanos) {
      long idleNanos =
          excuses.agingNanos(Math.min(seenNanos, excuses.heldUntilNanos(changedNanos)), seenNanos);
      if (idleNanos > ttlNanos(node.perishable) + ALLOWED_NANOS) {
        verdict.violated(
            Promise.PROMPT_CLEANUP,
            seenNanos,
            "%s found %s, childless and unchanged for %s with a working store"
                .formatted(sighting.source(), node.path, Verdict.seconds(idleNanos)));
      }
    }
  }

  private static long ttlNanos(Step create) {
    return Duration.ofMillis(create.ttlMillis()).toNanos();
  }

  private void report(Node node, Change delete, String though) {
    verdict.violated(
        Promise.DURABLE,
        Node.nanosOf(delete.source()),
        "%s was %s, though %s".formatted(node.path, delete, though));
  }
}
