package io.signalbox.data.undo;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Outcome;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.access.Progress;
import io.signalbox.data.archive.PastNode;
import io.signalbox.data.archive.PastNode.Highest;
import io.signalbox.data.archive.Subtree;
import io.signalbox.data.cutover.CounterNote;
import io.signalbox.data.cutover.Notes;
import io.signalbox.data.item.Item;
import io.signalbox.data.item.Items;
import io.signalbox.data.snapshot.BackupReader;
import io.signalbox.data.stream.StreamState;
import io.signalbox.data.undo.UndoPlan.Verdict;
import io.signalbox.server.quota.QuotaCache;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.cluster.Margin;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.VersionSkips;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Lifespan;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.SequentialName;
import io.signalbox.server.tree.PutBack;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a store that serves the nodes which a backup has in one subtree, and it lacks. With no
 * record of what happened since, it cannot tell a consumed job from a deleted one, and skips as
 * many sequential names as the {@link Margin} of a loss.
 *
 * <p>Nor can it tell whether a name was sequential, so each node comes back under its own name or
 * not at all (journal/bugs/recovery/bug-an-undo-from-a-backup-invented-a-node.md).
 */
public final class BackupUndo {
  /**
   * With one more for each minute of the backup's age, this is all that an ACL's version skips. A
   * later loss only lifts that to a floor, so it must stay far below the margin of any loss
   * (journal/bugs/recovery/bug-an-acl-version-came-again-after-an-undo.md).
   */
  private static final long ACL_MARGIN = 1000;

  /**
   * What is done for one of the backup's nodes.
   *
   * @param place its path in the store
   * @param isLeftOut whether it has no parent, or another node is in its way
   */
  public record Result(String path, String place, Verdict verdict, boolean isLeftOut) {}

  /**
   * @param reapableMillis from when its absence need not mean that a client has deleted it
   */
  private record Decision(
      Result result, boolean takesChildren, Optional<PutBack> step, long reapableMillis) {}

  private static final long NEVER = Long.MAX_VALUE;

  private final BlockingStore store;
  private final Undo.Request request;

  /** The path that was asked for, or its queue, whose counter may have to be raised. */
  private final String root;

  private final InstantSource clock;
  private final Subtree then;
  private final long backupMillis;
  private final int ephemerals;
  private final VersionSkips lost;
  private final VersionSkips lostBefore;
  private final NameOffsets offsets;
  private final NameOffsets oldOffsets;

  /** Whether the path that was asked for may be a job in a queue. */
  private final boolean isJob;

  private final QuotaCache quotas;
  private final Map<String, Decision> decisions = new LinkedHashMap<>();
  private final CounterNote note;

  /** Reads the whole backup, and changes nothing. */
  public BackupUndo(
      BlockingStore store,
      BackupReader backup,
      String path,
      String to,
      Notes notes,
      InstantSource clock) {
    this.note = new CounterNote(store, notes, clock);
    this.store = store;
    this.clock = clock;
    this.request = new Undo.Request(path, to, backup.zxid(), Deletions.Choice.NONE, false, false);
    this.lostBefore = backup.versionSkips();
    this.oldOffsets = lostBefore.names();
    this.then = new Subtree(request.widePath());
    long lastSet = 0;
    while (backup.hasNext()) {
      if (backup.next() instanceof Item.Node node) {
        lastSet = Math.max(lastSet, node.mtime());
        if (node.path().equals(request.widePath()) || isAskedFor(node.path())) {
          then.add(node);
        }
      }
    }
    this.isJob = request.isOfAJob(then, oldOffsets);
    this.root = request.isInPlace() && isJob ? request.widePath() : path;
    then.nodes().keySet().removeIf(it -> !Subtree.contains(root, it));
    backupMillis = backup.note().map(it -> it.begun().toEpochMilli()).orElse(lastSet);
    ephemerals = then.dropEphemerals();
    request.requireRestorable(
        then.nodes().keySet().stream().filter(this::isAskedFor).collect(Collectors.toSet()),
        ephemerals);

    StreamState state = store.look(StreamState::in);
    if (state.isLoading() || state.format() == 0) {
      throw new TransferFailure(
          "--path needs a store that serves, and this one is new, is being loaded, or is a standby");
    } else if (!store.look(request::hasParent)) {
      throw new TransferFailure(request.lackOfParent());
    }
    lost = store.look(view -> VersionSkips.in(view.get(ChangeStream.markers())));
    offsets = store.look(view -> NameOffsets.in(view.get(ChangeStream.markers())));
    quotas = store.newQuotaCache();
  }

  /** How many of the subtree's nodes were ephemeral, and so are left out. */
  public int ephemerals() {
    return ephemerals;
  }

  /** Without an author it is a dry run. */
  public List<Result> run(@Nullable Author author, Consumer<Progress> progress) {
    decisions.clear();
    if (author != null && isJob && !request.isInPlace()) {
      note.leave(SequentialName.of(request.path()).number() + 1, 0);
      JobElsewhere.raiseItsQueue(store, request, author, clock);
    }
    List<String> paths = then.levelByLevel();
    int batchBytes = Undo.BATCH_BYTES;
    Instant giveUp = clock.instant().plus(Undo.PATIENCE);
    while (decisions.size() < paths.size()) {
      progress.accept(new Progress("Restoring", decisions.size(), paths.size()));
      if (attempt(firstOf(paths.subList(decisions.size(), paths.size()), batchBytes), author)) {
        batchBytes = Math.min(Undo.BATCH_BYTES, 2 * batchBytes);
        giveUp = clock.instant().plus(Undo.PATIENCE);
      } else if (clock.instant().isAfter(giveUp)) {
        throw unfinished(
            "the store has taken nothing for %d s".formatted(Undo.PATIENCE.toSeconds()));
      } else {
        batchBytes = Math.max(1, batchBytes / 4);
      }
    }
    note.renew();
    return decisions.values().stream()
        .map(Decision::result)
        .filter(it -> isAskedFor(it.path))
        .toList();
  }

  private boolean isAskedFor(String path) {
    return Subtree.contains(request.path(), path);
  }

  private List<String> firstOf(List<String> paths, int maxBytes) {
    int depth = Paths.depth(paths.getFirst());
    int end = 0;
    for (long bytes = 0;
        bytes < maxBytes && end < paths.size() && Paths.depth(paths.get(end)) == depth;
        end++) {
      bytes +=
          old(paths.get(end)).creation(paths.get(end), Highest.NONE, false, null).weightBytes();
    }
    return paths.subList(0, end);
  }

  /** Commits from the version that it has read, and tells whether that worked. */
  private boolean attempt(List<String> batch, @Nullable Author author) {
    // A parent may have gone since its own turn, as a container without children soon does.
    List<String> ancestors =
        batch.stream()
            .filter(it -> !it.equals(root))
            .map(Paths::parent)
            .distinct()
            .flatMap(it -> reapableFrom(it).stream())
            .distinct()
            .toList();
    List<String> places =
        Stream.concat(ancestors.stream(), batch.stream())
            .map(request::targetOf)
            .flatMap(it -> it.equals(Paths.ROOT) ? Stream.of(it) : Stream.of(it, Paths.parent(it)))
            .distinct()
            .toList();
    Map<String, Optional<PastNode>> now = new HashMap<>();
    long version =
        store.readNodes(
            places,
            (path, node) -> now.put(path, node.map(it -> new PastNode(Items.toNode(it), null))));
    if (!now.keySet().containsAll(places)) {
      return false;
    }
    long nowMillis = clock.millis();
    Map<String, Decision> made = new LinkedHashMap<>();
    for (String path : batch) {
      made.put(path, decide(path, now, made, author == null, nowMillis));
    }
    List<PutBack> steps = made.values().stream().flatMap(it -> it.step.stream()).toList();
    if (author != null && !steps.isEmpty()) {
      note.leave(
          steps.stream().mapToLong(PutBack::counter).reduce(0, Math::max),
          Margin.over(ageAt(nowMillis)));
      Outcome outcome =
          store
              .tryToCommit(
                  version,
                  List.of(
                      view ->
                          PutBack.transaction(
                              QuotaBounds.check(steps, view), author, nowMillis, view, quotas)))
              .getFirst();
      if (outcome == Outcome.Aborted.FULL) {
        throw unfinished("the store is full");
      } else if (!(outcome instanceof Outcome.Committed)) {
        return false;
      }
    }
    decisions.putAll(made);
    steps.forEach(it -> noteChildOf(request.sourceOf(it.path())));
    return true;
  }

  /** The node and its ancestors, for as long as they go by themselves. */
  private List<String> reapableFrom(String path) {
    List<String> paths = new ArrayList<>();
    for (String it = path; decisions.get(it) instanceof Decision made; it = Paths.parent(it)) {
      if (made.reapableMillis == NEVER) {
        break;
      }
      paths.add(it);
    }
    return paths;
  }

  /** A container that has had a child waits for no others. */
  private void noteChildOf(String child) {
    if (!child.equals(root) && old(Paths.parent(child)).identity().lifespan().isContainer()) {
      decisions.computeIfPresent(
          Paths.parent(child),
          (_, it) -> it.reapableMillis == NEVER ? it : new Decision(it.result, true, it.step, 0));
    }
  }

  /**
   * @param made the batch's decisions, to which it adds those for ancestors that come again
   */
  private Decision decide(
      String path,
      Map<String, Optional<PastNode>> nodes,
      Map<String, Decision> made,
      boolean isDryRun,
      long nowMillis) {
    PastNode old = old(path);
    String place = request.targetOf(path);
    PastNode now = requireNonNull(nodes.get(place)).orElse(null);
    if (!path.equals(root) && !requireNonNull(decisions.get(Paths.parent(path))).takesChildren) {
      return leaving(path, Verdict.HAS_NO_PARENT);
    } else if (now == null && hasLapsed(old, nowMillis)) {
      return leaving(path, Verdict.STAYS_DELETED);
    } else if (now == null && !isDryRun && !provideParent(path, nodes, made, nowMillis)) {
      return leaving(path, Verdict.HAS_NO_PARENT);
    } else if (now == null) {
      return creating(path, nowMillis);
    } else if (now.isEphemeral() || (!path.equals(root) && mayBeAnotherJob(path, nodes))) {
      return leaving(path, Verdict.DIFFERS);
    }
    Verdict verdict = now.hasDataAndAclOf(old) ? Verdict.UNCHANGED : Verdict.DIFFERS;
    Node state = now.state();
    boolean hasGoneOn =
        state.isSameNodeAs(old.state())
            && offsets.nextName(state) >= oldOffsets.nextName(old.state());
    long counter =
        hasGoneOn
            ? 0
            : counterOf(old, offsets.of(state.identity().czxid()), state.identity().ctime());
    return new Decision(
        new Result(path, place, verdict, false),
        true,
        Optional.of(PutBack.raising(place, counter)).filter(_ -> counter > state.nextName()),
        reapableMillis(state.identity().lifespan(), state.content().mtime(), 0));
  }

  private Decision creating(String path, long nowMillis) {
    PastNode old = old(path);
    String place = request.targetOf(path);
    PutBack step =
        old.creation(place, numbersAbove(old, nowMillis), old.state().children().count() > 0, null);
    return new Decision(
        new Result(path, place, Verdict.CREATE, false),
        true,
        Optional.of(step),
        reapableMillis(step.lifespan(), nowMillis, PutBack.TIME_FOR_CHILDREN.toMillis()));
  }

  private static long reapableMillis(Lifespan lifespan, long mtime, long containersMillis) {
    return !lifespan.isLimited()
        ? NEVER
        : mtime + (lifespan.hasTtl() ? lifespan.ttlMillis() : containersMillis);
  }

  /** Tells whether the node has a parent, once those that were reaped meanwhile are made again. */
  private boolean provideParent(
      String path,
      Map<String, Optional<PastNode>> nodes,
      Map<String, Decision> made,
      long nowMillis) {
    Deque<String> reaped = new ArrayDeque<>();
    for (String child = path; ; child = Paths.parent(child)) {
      String parent = Paths.parent(child);
      Optional<PastNode> now = requireNonNull(nodes.get(Paths.parent(request.targetOf(child))));
      if (now.filter(it -> !it.isEphemeral()).isPresent() || made.containsKey(parent)) {
        reaped.forEach(it -> made.put(it, creating(it, nowMillis)));
        return true;
      } else if (now.isPresent()
          || !(decisions.get(parent) instanceof Decision earlier)
          || earlier.reapableMillis > nowMillis) {
        return false;
      }
      reaped.push(parent);
    }
  }

  /** They lie above those that can have followed the backup's. */
  private Highest numbersAbove(PastNode old, long nowMillis) {
    Highest had = old.numbers(lost).max(old.numbers(lostBefore));
    return new Highest(
        Node.nextVersion((int) (had.version() + margin(Math.max(0, had.version()), nowMillis))),
        Node.nextVersion((int) (had.aversion() + ACL_MARGIN + ageAt(nowMillis).toMinutes())),
        counterOf(old, offsets.ofNewParent(), nowMillis));
  }

  /**
   * With the successor's offset, it lies above what the backup's node can have given out before
   * that was made. It goes by the successor's ctime, so a second run works out the same.
   */
  private long counterOf(PastNode old, long offset, long ctime) {
    long counter =
        old.numbers().counter() + Math.max(0, oldOffsets.of(old.identity().czxid()) - offset);
    return counter + margin(counter + offset, ctime);
  }

  private long margin(long number, long untilMillis) {
    return Margin.stepFrom(number, Margin.over(ageAt(untilMillis)));
  }

  private Duration ageAt(long millis) {
    return Duration.ofMillis(Math.max(0, millis - backupMillis));
  }

  /**
   * Whether a queue may have given the name out again. Such a node must not get the old one's
   * children. Either kind of undo raises both versions of a node, by which it is known whatever its
   * data.
   */
  private boolean mayBeAnotherJob(String path, Map<String, Optional<PastNode>> nodes) {
    String place = request.targetOf(path);
    PastNode old = old(path);
    PastNode now = requireNonNull(nodes.get(place)).orElseThrow();
    Node queue = requireNonNull(nodes.get(Paths.parent(place))).orElseThrow().state();
    boolean isRestored =
        now.numbers().aversion() > old.numbers().aversion()
            && now.numbers().version() > old.numbers().version();
    return SequentialName.isBelow(place, offsets.nextName(queue))
        && !now.state().isSameNodeAs(old.state())
        && !isRestored
        && !(old.canBeKnownBy(now.state().content().length())
            && Arrays.equals(now.data(), old.data()));
  }

  private static boolean hasLapsed(PastNode node, long nowMillis) {
    Lifespan lifespan = node.identity().lifespan();
    return lifespan.hasTtl()
        && node.state().children().count() == 0
        && node.state().content().mtime() + lifespan.ttlMillis() < nowMillis;
  }

  private Decision leaving(String path, Verdict verdict) {
    var result =
        new Result(path, request.targetOf(path), verdict, verdict != Verdict.STAYS_DELETED);
    return new Decision(result, false, Optional.empty(), NEVER);
  }

  private PastNode old(String path) {
    return requireNonNull(then.nodes().get(path));
  }

  private static TransferFailure unfinished(String why) {
    return new TransferFailure(why + ". The restore has not finished: run it again");
  }
}
