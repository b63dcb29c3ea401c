package io.signalbox.history.check;

import io.signalbox.history.Step;
import io.signalbox.history.check.Node.Change;
import io.signalbox.history.check.Node.Sighting;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Checks that a connection's writes take effect without a gap (<i>ordered</i>): none is lost if a
 * later one commits. Only an unanswered write can be, and one that left no trace may just have been
 * refused. So this judges the sets, deletes and creates that nothing can have refused. It assumes
 * that no quota or store was full.
 */
final class Gaps {
  private final Tree tree;
  private final Guards guards;
  private final Verdict verdict;
  private final IdentityHashMap<Call, Long> zxids = new IdentityHashMap<>();
  private final Map<String, Integer> writesByPath = new HashMap<>();

  /** The tree must have been {@linkplain Replay replayed}, so that it has the unseen changes. */
  Gaps(Transcript transcript, Tree tree, Writes writes, Guards guards, Verdict verdict) {
    this.tree = tree;
    this.guards = guards;
    this.verdict = verdict;
    transcript.calls.stream()
        .flatMap(call -> call.request.steps().stream())
        .filter(Step::changes)
        .forEach(step -> writesByPath.merge(step.path(), 1, Integer::sum));
    writes.commits.stream()
        .filter(commit -> commit.call().reply == null)
        .forEach(commit -> zxids.put(commit.call(), commit.zxid()));
  }

  void check(Connection connection) {
    Call later = null;
    for (Call call : connection.calls.reversed()) {
      if (zxids.containsKey(call)) {
        later = call;
      } else if (later != null && call.reply == null && call.request.steps().size() == 1) {
        checkTookEffect(call, later);
      }
    }
  }

  private void checkTookEffect(Call call, Call later) {
    Step step = call.request.steps().getFirst();
    long laterZxid = zxids.get(later);
    Optional<Call> proof =
        switch (call.request.op()) {
          case OpCode.SET_DATA -> proofOfLostSet(step, call.floorZxid, laterZxid);
          case OpCode.DELETE -> proofOfLostDelete(step, call.floorZxid, laterZxid);
          case OpCode.CREATE, OpCode.CREATE2 -> proofOfLostCreate(step, call.floorZxid, laterZxid);
          default -> Optional.empty();
        };
    proof.ifPresent(
        witness ->
            verdict.violated(
                Promise.ORDERED,
                call.sentNanos,
                "%s was lost, going by %s, but the later %s took effect at zxid %d"
                    .formatted(call, witness, later, laterZxid)));
  }

  /** Its node was there throughout, and had the version that it names, if any. */
  private Optional<Call> proofOfLostSet(Step step, long afterZxid, long beforeZxid) {
    Node node = tree.node(step.path());
    Optional<Sighting> witness =
        witnessOfLife(node, afterZxid, beforeZxid)
            .filter(it -> hadVersion(it, step, afterZxid) && !guards.isEverReserved(node.path));
    witness.ifPresent(
        _ -> verdict.count("unanswered sets that a later write shows must have committed"));
    return witness
        .filter(_ -> node.changes.stream().noneMatch(it -> mayBeOf(it, afterZxid, beforeZxid)))
        .map(Sighting::source);
  }

  /** Its node has outlived it, and has never had a child. */
  private Optional<Call> proofOfLostDelete(Step step, long afterZxid, long beforeZxid) {
    Node node = tree.node(step.path());
    return witnessOfLife(node, afterZxid, beforeZxid)
        .filter(it -> hadVersion(it, step, afterZxid) && it.stat().getCversion() == 0)
        .filter(_ -> !guards.isEverReserved(node.parent.path))
        .map(Sighting::source);
  }

  /** Its parent was there throughout, and nothing else can have made or removed its node. */
  private Optional<Call> proofOfLostCreate(Step step, long afterZxid, long beforeZxid) {
    Node parent = tree.node(Tree.parentOf(step.path()));
    if (step.flags() != Step.PERSISTENT
        || writesByPath.get(step.path()) > 1
        || Tree.suffixOf(step.path()) >= 0
        || guards.isEverReserved(parent.path)) {
      return Optional.empty();
    }
    String name = step.path().substring(step.path().lastIndexOf('/') + 1);
    return witnessOfLife(parent, afterZxid, beforeZxid)
        .filter(it -> it.stat().getEphemeralOwner() == 0)
        .flatMap(_ -> parent.listings.stream().filter(it -> it.zxid() >= beforeZxid).findFirst())
        .filter(listing -> !listing.sortedNames().contains(name))
        .map(Node.Listing::source);
  }

  /** The first Stat to show that a node was there all the time between the zxids. */
  private static Optional<Sighting> witnessOfLife(Node node, long afterZxid, long beforeZxid) {
    return node.sightings.stream()
        .filter(it -> it.zxid() >= beforeZxid && it.stat() != null)
        .filter(it -> it.stat().getCzxid() <= afterZxid)
        .findFirst();
  }

  private static boolean hadVersion(Sighting witness, Step step, long sinceZxid) {
    return step.version() == Step.ANY_VERSION
        || (witness.stat().getVersion() == step.version()
            && witness.stat().getMzxid() <= sinceZxid);
  }

  /** Whether it is a set of unknown origin, which may lie between the zxids. */
  private static boolean mayBeOf(Change change, long afterZxid, long beforeZxid) {
    return change.type() == EventType.DATA_CHANGED
        && change.step() == null
        && change.zxid() > afterZxid
        && change.afterZxid() < beforeZxid;
  }
}
