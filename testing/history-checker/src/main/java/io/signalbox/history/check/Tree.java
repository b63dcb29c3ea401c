package io.signalbox.history.check;

import io.signalbox.history.Event;
import io.signalbox.history.PersistentWatch;
import io.signalbox.history.Reply.Result;
import io.signalbox.history.Step;
import io.signalbox.history.check.Node.Change;
import io.signalbox.history.check.Node.Condition;
import io.signalbox.history.check.Node.Sighting;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.OpCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.zookeeper.data.Stat;

/** Files every write, answer and event of a history under the paths that it says something of. */
final class Tree {
  static final int SUFFIX_DIGITS = 10;

  final Doubts doubts = new Doubts();

  private final Map<String, Node> nodes = new LinkedHashMap<>();

  /** Those that any create has named. */
  private final NavigableSet<String> createdPaths = new TreeSet<>();

  private final Set<Event> exactChanges = new HashSet<>();
  private final Map<Node, List<Change>> childWatchChanges = new HashMap<>();
  private final Map<PersistentWatch, List<Firing>> firings = new HashMap<>();
  private final Writes writes;
  private final Verdict verdict;

  /** A change, and the path that its event names. */
  record Firing(String path, Change change) {
    long zxid() {
      return change.zxid();
    }
  }

  Tree(Transcript transcript, Writes writes, Verdict verdict) {
    this.writes = writes;
    this.verdict = verdict;
    List.of("/", "/zookeeper/quota").forEach(path -> nodes.put(path, new Node(path, null)));
    transcript.calls.stream()
        .flatMap(call -> call.request.steps().stream())
        .filter(step -> step.creates() && !step.isSequential())
        .forEach(step -> createdPaths.add(step.path()));
    writes.commits.forEach(commit -> addCommit(commit.call(), commit.zxid()));
    for (Writes.Unanswered write : writes.inDoubt) {
      for (Step step : write.call().request.steps()) {
        addDoubt(write.call(), step, write.call().floorZxid, write.latestZxid());
      }
    }
    for (Call call : transcript.calls) {
      call.request.steps().stream()
          .filter(Step::isPerishable)
          .forEach(step -> node(step.path()).perishable = step);
      if (call.isPlaced() && !call.isAcknowledgedWrite()) {
        addAnswer(call);
      }
    }
    for (Node node : nodes()) {
      node.sightings.forEach(sighting -> addClaims(node, sighting));
      node.listings.sort(Comparator.comparingLong(Node.Listing::zxid));
    }
    transcript.notices.forEach(this::addClaim);
  }

  /** All but the root and the quotas' parent, which were there before and have other users. */
  List<Node> nodes() {
    return nodes.values().stream().filter(node -> node.parent != null).toList();
  }

  /** The changes that fire a watch, in order. Call it once every node has been replayed. */
  List<Change> changesFor(String path, boolean onChildren) {
    Node node = node(path);
    return onChildren
        ? childWatchChanges.computeIfAbsent(node, Tree::findChildWatchChanges)
        : node.changes;
  }

  /** The same for a persistent watch. */
  List<Firing> firingsOf(PersistentWatch watch) {
    return firings.computeIfAbsent(watch, this::findFirings);
  }

  /** The changes that would be told by just this event. */
  List<Change> changesBehind(Event event) {
    List<Change> changes = changesFor(event.path(), event.type() == EventType.CHILDREN_CHANGED);
    return changes
        .subList(
            Search.firstAbove(changes, Change::zxid, event.zxid() - 1),
            Search.firstAbove(changes, Change::zxid, event.zxid()))
        .stream()
        .filter(change -> change.type() == event.type() && change.isExact())
        .toList();
  }

  /**
   * How many more there are: creates of children, by an unanswered multi, whose names nobody saw.
   */
  long unnamedChangesBehind(Event event) {
    return event.type() != EventType.CHILDREN_CHANGED
        ? 0
        : node(event.path()).possibleChildChanges.stream()
            .filter(
                doubt -> doubt.step() != null && doubt.isExact() && doubt.zxid() == event.zxid())
            .count();
  }

  /** The number that ends a sequential name, or -1. */
  static long suffixOf(String path) {
    String suffix = path.substring(Math.max(0, path.length() - SUFFIX_DIGITS));
    boolean isNumber =
        suffix.length() == SUFFIX_DIGITS && suffix.chars().allMatch(c -> c >= '0' && c <= '9');
    return isNumber ? Long.parseLong(suffix) : -1;
  }

  static String parentOf(String path) {
    return path.substring(0, Math.max(1, path.lastIndexOf('/')));
  }

  private static List<Change> findChildWatchChanges(Node node) {
    Stream<Change> below =
        Stream.concat(node.childChanges.stream(), node.claimedChildChanges.stream())
            .map(
                change ->
                    new Change(
                        EventType.CHILDREN_CHANGED,
                        change.afterZxid(),
                        change.zxid(),
                        change.position(),
                        change.step(),
                        change.source()));
    Stream<Change> own = node.changes.stream().filter(c -> c.type() == EventType.DELETED);
    return Stream.concat(below, own).sorted(Node.IN_COMMIT_ORDER).toList();
  }

  private List<Firing> findFirings(PersistentWatch watch) {
    List<Firing> found = new ArrayList<>();
    for (Node node : watch.recursive() ? nodes() : List.of(node(watch.path()))) {
      if (watch.isFiredBy(EventType.CREATED, node.path)) {
        node.changes.forEach(change -> found.add(new Firing(node.path, change)));
      }
    }
    if (!watch.recursive()) {
      changesFor(watch.path(), true).stream()
          .filter(change -> change.type() == EventType.CHILDREN_CHANGED)
          .forEach(change -> found.add(new Firing(watch.path(), change)));
    }
    found.sort(Comparator.comparingLong(Firing::zxid));
    return found;
  }

  Node node(String path) {
    Node node = nodes.get(path);
    if (node == null) {
      node = new Node(path, node(parentOf(path)));
      nodes.put(path, node);
    }
    return node;
  }

  private void addCommit(Call call, long zxid) {
    List<Step> steps = call.request.steps();
    Map<Node, Integer> createdUnder = new HashMap<>();
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      Result result = call.isPlaced() ? call.reply.results().get(i) : Result.of(0);
      String path = step.path();
      if (step.mayDoNothing()) {
        addEither(call, step, zxid);
        continue;
      }
      if (step.creates()) {
        Node parent = node(parentOf(path));
        parent.sightings.add(new Sighting(zxid, 3 * i, true, null, null, call));
        int earlier = createdUnder.merge(parent, 1, Integer::sum) - 1;
        path =
            !step.isSequential() ? path : call.isPlaced() ? result.path() : writes.pathMadeBy(step);
        if (path == null) {
          addDoubt(call, step, zxid - 1, zxid);
          continue;
        }
        checkName(call, step, result.path() == null ? path : result.path());
        if (step.isSequential()) {
          parent.suffixes.add(new Node.Count(zxid - 1, suffixOf(path) - earlier, call));
        }
      }
      addStep(node(path), new Change(typeOf(step), zxid - 1, zxid, 3 * i + 1, step, call), result);
    }
    if (call.request.op() == OpCode.DELETE) {
      node(steps.getFirst().path()).listings.add(new Node.Listing(zxid - 1, List.of(), call));
    }
  }

  /**
   * Such a step is a write in doubt at one zxid, and a read of what it has left. No other step of
   * its multi may concern its nodes.
   */
  private void addEither(Call call, Step step, long zxid) {
    verdict.count("steps that may have done nothing");
    addDoubt(call, step, zxid - 1, zxid);
    node(step.path())
        .sightings
        .add(new Sighting(zxid, Node.AFTER_EVERY_STEP, step.creates(), null, null, call));
    if (step.op() == OpCode.REMOVE_RECURSIVE) {
      for (String below : createdBelow(step.path())) {
        node(below)
            .sightings
            .add(new Sighting(zxid, Node.AFTER_EVERY_STEP, false, null, null, call));
      }
    }
  }

  private Set<String> createdBelow(String path) {
    return createdPaths.subSet(path + '/', path + (char) ('/' + 1));
  }

  private void addStep(Node node, Change change, Result result) {
    Step step = change.step();
    Call call = (Call) change.source();
    long zxid = change.zxid();
    if (step.version() != Step.ANY_VERSION || !step.changes()) {
      boolean present = step.op() != OpCode.CHECK_NOT_EXISTS;
      node.sightings.add(
          new Sighting(zxid, change.position() - 1, present, null, conditionOf(step, true), call));
    }
    if (step.changes()) {
      node.add(change);
      exactChanges.add(new Event(zxid, change.type(), node.path));
      if (change.type() != EventType.DATA_CHANGED) {
        exactChanges.add(new Event(zxid, EventType.CHILDREN_CHANGED, node.parent.path));
      }
    }
    if (result.stat() != null) {
      node.sightings.add(
          new Sighting(zxid, change.position() + 1, true, result.stat(), null, call));
    }
  }

  private void checkName(Call call, Step step, String path) {
    boolean isRight = path.equals(step.path());
    if (step.isSequential()) {
      verdict.exercised(Promise.SEQUENTIAL);
      isRight =
          path.startsWith(step.path())
              && path.length() == step.path().length() + SUFFIX_DIGITS
              && suffixOf(path) >= 0;
    }
    if (!isRight) {
      verdict.violated(Promise.SEQUENTIAL, Node.nanosOf(call), call + " made the path " + path);
    }
  }

  private void addDoubt(Call call, Step step, long afterZxid, long zxid) {
    if (!step.changes()) {
      return;
    }
    Change doubt = new Change(typeOf(step), afterZxid, zxid, 0, step, call);
    doubts.add(doubt);
    if (step.op() == OpCode.REMOVE_RECURSIVE && step.operands().number() > 1) {
      createdBelow(step.path())
          .forEach(below -> addDoubt(call, Step.delete(below, Step.ANY_VERSION), afterZxid, zxid));
    }
    if (doubt.type() != EventType.DATA_CHANGED) {
      node(parentOf(step.path())).possibleChildChanges.add(doubt);
    }
    if (step.creates() && !step.isSequential()) {
      node(step.path()).hasDoubtfulCreate = true;
    }
  }

  /** A read or a refusal. A step of a failed multi counts unless an earlier one bears on it. */
  private void addAnswer(Call call) {
    List<Step> steps = call.request.steps();
    Set<String> touched = new HashSet<>();
    for (int i = 0; i < Math.min(steps.size(), call.reply.results().size()); i++) {
      Step step = steps.get(i);
      Result result = call.reply.results().get(i);
      if (!touched.contains(step.path()) && !touched.contains(parentOf(step.path()))) {
        addOutcome(call, step, result);
      }
      if (result.error() != 0 && call.request.op() != OpCode.MULTI_READ) {
        return;
      }
      if (step.changes()) {
        touched.add(step.path());
      }
    }
  }

  private void addOutcome(Call call, Step step, Result result) {
    long zxid = call.reply.zxid();
    int error = result.error();
    String path = step.path();
    boolean present = error != ErrorCode.NO_NODE.code();
    Condition condition = null;
    if (step.looksAtNoNode()
        || error == ErrorCode.NO_AUTH.code()
        || (step.mayDoNothing() && error == 0)) {
      return;
    } else if (step.op() == OpCode.CHECK_NOT_EXISTS) {
      present = error != 0;
    } else if (step.op() == OpCode.CHECK_STAT && error == ErrorCode.BAD_VERSION.code()) {
      verdict.count("Stats that had changed");
    } else if (!step.creates()) {
      condition = present ? conditionOf(step, error != ErrorCode.BAD_VERSION.code()) : null;
    } else if (step.isSequential() && error == ErrorCode.NODE_EXISTS.code()) {
      verdict.violated(Promise.SEQUENTIAL, call.answeredNanos, call + " was given a used name");
      return;
    } else if (!present || step.isSequential()) {
      path = parentOf(path);
    } else {
      present = error == ErrorCode.NODE_EXISTS.code();
    }
    result
        .below()
        .forEach((below, it) -> addOutcome(call, Step.read(OpCode.GET_DATA, below, false), it));
    Node node = node(path);
    node.sightings.add(
        new Sighting(zxid, Node.AFTER_EVERY_STEP, present, result.stat(), condition, call));
    if (result.children() != null && node.parent != null) {
      node.listings.add(new Node.Listing(zxid, result.children(), call));
      for (String name : result.children()) {
        Node child = node(path + "/" + name);
        child.firstListedZxid = Math.min(child.firstListedZxid, zxid);
        child.lastListedZxid = Math.max(child.lastListedZxid, zxid);
      }
    }
  }

  /** The zxids in a Stat name changes, which may be those of writes that were never answered. */
  private void addClaims(Node node, Sighting sighting) {
    Stat stat = sighting.stat();
    if (stat == null) {
      return;
    }
    List<Event> claims = new ArrayList<>();
    claims.add(new Event(stat.getCzxid(), EventType.CREATED, node.path));
    if (stat.getMzxid() != stat.getCzxid()) {
      claims.add(new Event(stat.getMzxid(), EventType.DATA_CHANGED, node.path));
    }
    if (stat.getPzxid() != stat.getCzxid()) {
      claims.add(new Event(stat.getPzxid(), EventType.CHILDREN_CHANGED, node.path));
    }
    claims.forEach(claim -> addClaim(claim, sighting.source()));
  }

  /** An event that contradicts the write with its zxid is no evidence: {@link Deliveries} sees. */
  private void addClaim(Connection.Notice notice) {
    Event event = notice.event();
    Call write = writes.at(event.zxid());
    boolean isKnown =
        write != null
            && write.isPlaced()
            && write.request.steps().stream().noneMatch(Step::mayDoNothing);
    if (event.zxid() > 0 && !isKnown && !event.path().equals("/")) {
      addClaim(event, notice);
    }
  }

  private void addClaim(Event claim, Connection.Arrival source) {
    if (!exactChanges.add(claim)) {
      return;
    }
    Change change = Change.inferred(claim.type(), claim.zxid() - 1, claim.zxid(), source);
    if (claim.type() == EventType.CHILDREN_CHANGED) {
      // A recursive remove takes the children before their parent.
      boolean isFirst =
          doubts.about(claim.path(), change.afterZxid(), change.zxid()).stream()
              .anyMatch(doubt -> doubt.step().op() == OpCode.REMOVE_RECURSIVE);
      node(claim.path()).claimedChildChanges.add(isFirst ? change.first() : change);
    } else {
      node(claim.path()).add(change);
    }
  }

  private static Condition conditionOf(Step step, boolean met) {
    return step.version() == Step.ANY_VERSION && met ? null : new Condition(step.version(), met);
  }

  private static EventType typeOf(Step step) {
    return step.creates()
        ? EventType.CREATED
        : step.deletes() ? EventType.DELETED : EventType.DATA_CHANGED;
  }
}
