package io.signalbox.history.check;

import io.signalbox.history.Step;
import io.signalbox.history.check.Node.Change;
import io.signalbox.history.check.Node.Sighting;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Judges, each at its own zxid, the refusals that say that a subtree has too many nodes: NOTEMPTY,
 * and QUOTAEXCEEDED (<i>fresh</i>). It counts every node that may have been there then. {@link
 * Replay} judges the refusals that concern one node. It assumes that a quota limits only a count,
 * and is never changed.
 */
final class Refusals {
  private static final Pattern LIMITS = Pattern.compile("/zookeeper/quota(/.*)/zookeeper_limits");
  private static final String HARD_COUNT = "countHardLimit=";

  /** A recursive remove may give up on a subtree that has kept changing for so long. */
  private static final long CHANGING_NANOS = Duration.ofSeconds(2).toNanos();

  private final Transcript transcript;
  private final Tree tree;
  private final Verdict verdict;
  private final Map<String, Integer> quotas = new HashMap<>();
  private final Map<String, List<Node>> subtrees = new HashMap<>();
  private final Map<Node, List<Sighting>> absences = new HashMap<>();

  /** The tree must have been {@linkplain Replay replayed}, so that it has the unseen changes. */
  Refusals(Transcript transcript, Tree tree, Verdict verdict) {
    this.transcript = transcript;
    this.tree = tree;
    this.verdict = verdict;
  }

  void check() {
    transcript.calls.forEach(call -> call.request.steps().forEach(this::noteQuota));
    for (Call call : transcript.calls) {
      if (call.isPlaced()
          && (call.reply.is(ErrorCode.NOT_EMPTY) || call.reply.is(ErrorCode.QUOTA_EXCEEDED))) {
        int failed = (int) call.reply.results().stream().takeWhile(it -> it.error() == 0).count();
        verdict.count("refusals for too many nodes");
        if (!mayBeTrue(call, failed)) {
          verdict.violated(Promise.FRESH, call.answeredNanos, call + " had room at its own zxid");
        }
      }
    }
  }

  private void noteQuota(Step step) {
    Matcher path = LIMITS.matcher(step.creates() ? step.path() : "");
    if (path.matches() && step.data().startsWith(HARD_COUNT)) {
      quotas.put(path.group(1), Integer.parseInt(step.data().substring(HARD_COUNT.length())));
    }
  }

  private boolean mayBeTrue(Call call, int failed) {
    Step step = call.request.steps().get(failed);
    if (call.reply.is(ErrorCode.QUOTA_EXCEEDED)) {
      return quotas.entrySet().stream()
          .filter(quota -> isWithin(step.path(), quota.getKey()))
          .anyMatch(quota -> mostNodes(quota.getKey(), call, failed) >= quota.getValue());
    } else if (step.op() == OpCode.REMOVE_RECURSIVE) {
      return mostNodes(step.path(), call, failed) > step.operands().number()
          || (call.answeredNanos - call.sentNanos >= CHANGING_NANOS
              && mayHaveChanged(step.path(), call.floorZxid, call.reply.zxid()));
    }
    return mostNodes(step.path(), call, failed) > 1;
  }

  /** As the step of the call finds the subtree. */
  private long mostNodes(String root, Call call, int step) {
    long zxid = call.reply.zxid();
    long most =
        call.request.steps().subList(0, step).stream()
            .filter(it -> it.creates() && isWithin(it.path(), root))
            .count();
    for (Node node : subtree(root)) {
      most += mayExist(node, zxid) ? 1 : 0;
      most +=
          node.possibleChildChanges.stream()
              .filter(it -> it.step() != null && it.step().isSequential() && it.afterZxid() < zxid)
              .count();
    }
    return most;
  }

  private boolean mayExist(Node node, long zxid) {
    int next = Search.firstAbove(node.changes, Change::zxid, zxid);
    Change last = next == 0 ? null : node.changes.get(next - 1);
    if ((last != null && last.type() != EventType.DELETED)
        || (next < node.changes.size() && node.changes.get(next).afterZxid() < zxid)) {
      return true;
    }
    List<Sighting> absent = absences.computeIfAbsent(node, Refusals::absencesOf);
    int later = Search.firstAbove(absent, Sighting::zxid, zxid - 1);
    long absentZxid =
        Math.max(
            last == null ? 0 : last.afterZxid(), later == 0 ? 0 : absent.get(later - 1).zxid() - 1);
    return tree.doubts.about(node.path, absentZxid, zxid).stream()
        .anyMatch(it -> it.type() == EventType.CREATED);
  }

  private static List<Sighting> absencesOf(Node node) {
    return node.sightings.stream()
        .filter(it -> !it.present())
        .sorted(Node.IN_COMMIT_ORDER)
        .toList();
  }

  private boolean mayHaveChanged(String root, long afterZxid, long zxid) {
    return Stream.concat(
            subtree(root).stream()
                .flatMap(
                    it -> Stream.concat(it.changes.stream(), it.possibleChildChanges.stream())),
            tree.doubts.about(root, afterZxid, zxid).stream())
        .anyMatch(
            it ->
                it.type() != EventType.DATA_CHANGED
                    && it.zxid() > afterZxid
                    && it.afterZxid() < zxid);
  }

  private List<Node> subtree(String root) {
    return subtrees.computeIfAbsent(
        root, _ -> tree.nodes().stream().filter(it -> isWithin(it.path, root)).toList());
  }

  private static boolean isWithin(String path, String root) {
    return path.equals(root) || path.startsWith(root + "/");
  }
}
