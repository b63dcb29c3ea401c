package io.signalbox.data.tree;

import io.signalbox.data.item.Item;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Acls;
import io.signalbox.server.schema.nodes.SequentialName;
import io.signalbox.server.tree.Edit;
import io.signalbox.server.tree.Edit.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Gives a tree that serves some nodes, with their data, their ACLs, their kinds and the numbers of
 * their next sequential children. A node that is there already is left alone, so a second run
 * finishes what the first began. Ephemerals are left out, since a copied lock would never go.
 *
 * <p>Batches commit side by side, so none may need another. The few nodes of a batch that can have
 * descendants in later ones are therefore committed first, for several batches at once. A container
 * or a node with a TTL may be reaped before all its children have come. So each of those creates it
 * again if need be, as any node does in a dry run.
 *
 * <p>It guesses no counter. Each goes with its node, and again with each of that node's children.
 */
public final class Copy {
  private static final int BATCHES_A_ROUND = 16;

  /** A node whose descendants are still coming. */
  private static final class Open {
    final Edit edit;
    final boolean mayBeReaped;
    final long nextName;
    final long originalsNextName;
    final boolean isOfAJob;

    Open(Edit edit, Item.Node node, long nextName, boolean isOfAJob) {
      this.edit = edit;
      this.mayBeReaped = node.lifespan().isLimited();
      this.nextName = nextName;
      this.originalsNextName = Subtrees.nextName(node);
      this.isOfAJob = isOfAJob;
    }
  }

  private final Editor editor;
  private final UnaryOperator<String> placeOf;
  private final Map<String, Long> nextNames;
  private final boolean overwrites;
  private final Deque<Open> open = new ArrayDeque<>();
  private final List<Edit> batch = new ArrayList<>();
  private long batchBytes;
  private final List<Edit> ancestors = new ArrayList<>();
  private final List<List<Edit>> round = new ArrayList<>();

  /** The last round's batches. One goes for each that is read, so reads and writes overlap. */
  private final Deque<List<Edit>> ready = new ArrayDeque<>();

  private Copy(
      Editor editor,
      UnaryOperator<String> placeOf,
      Map<String, Long> nextNames,
      boolean overwrites) {
    this.nextNames = nextNames;
    this.editor = editor;
    this.placeOf = placeOf;
    this.overwrites = overwrites;
  }

  /**
   * Copies the nodes, each to its place.
   *
   * @param nodes in {@linkplain Subtrees#ORDER order}
   * @param source what the audit logs call them
   * @param nextNames by their places, the least counters of parents that are not among the nodes,
   *     or need another than they have there
   */
  public static void run(
      Iterator<Item.Node> nodes,
      String source,
      UnaryOperator<String> placeOf,
      Map<String, Long> nextNames,
      boolean overwrites,
      Editor editor) {
    Copy copy = new Copy(editor, placeOf, nextNames, overwrites);
    editor.perform(
        "begun, from %s%s".formatted(source, overwrites ? ", overwriting" : ""),
        () -> {
          nodes.forEachRemaining(copy::take);
          copy.flushAll();
        },
        () ->
            "%d created, %d set".formatted(editor.count(Result.CREATED), editor.count(Result.SET)));
  }

  /** Why a node cannot be copied to a place, if that can be told without the tree. */
  public static Optional<String> obstacle(Item.Node node, String place) {
    if (!Paths.isValid(place)) {
      return Optional.of("its path would have more than %,d bytes".formatted(Paths.MAX_PATH_BYTES));
    }
    if (Subtrees.isSystem(place)) {
      return Optional.of("/zookeeper is the cluster's own");
    }
    return Acls.encode(node.acl()).isPresent()
        ? Optional.empty()
        : Optional.of("its ACL is not one that a client could set");
  }

  private void take(Item.Node node) {
    String place = placeOf.apply(node.path());
    if (node.owner() != 0) {
      editor.note(place, Result.EPHEMERAL);
      return;
    } else if (obstacle(node, place).orElse(null) instanceof String obstacle) {
      throw new TransferFailure("cannot copy %.200s: %s".formatted(node.path(), obstacle));
    }
    while (!open.isEmpty() && !Subtrees.contains(open.peek().edit.path(), place)) {
      open.pop();
    }
    long own = nextNames.getOrDefault(place, Subtrees.nextName(node));
    long parents = place.equals(Paths.ROOT) ? 0 : nextNames.getOrDefault(Paths.parent(place), 0L);
    boolean isOfAJob = false;
    Edit ifOrphaned = null;
    if (open.peek() instanceof Open parent && parent.edit.path().equals(Paths.parent(place))) {
      parents = parent.nextName;
      isOfAJob = parent.isOfAJob || SequentialName.isBelow(place, parent.originalsNextName);
      ifOrphaned = parent.mayBeReaped || editor.isDry() ? parent.edit : null;
    }
    // A line that was written by hand, with no counter above it, means whatever has its path.
    isOfAJob |= node.ctime() != 0 && SequentialName.isBelow(place, parents);
    editor.noteCounter(Math.max(own, parents));
    var counters =
        new Edit.Counters(own, parents, isOfAJob ? new Edit.Job(node.path(), node.ctime()) : null);
    Edit edit =
        Edit.put(place, node.data(), node.acl(), node.lifespan(), counters, overwrites, ifOrphaned);
    open.push(new Open(edit, node, own, isOfAJob));
    batch.add(edit);
    batchBytes += edit.weightBytes();
    if (batchBytes >= Editor.BATCH_BYTES || batch.size() >= editor.maxEdits()) {
      endBatch();
      if (round.size() == BATCHES_A_ROUND) {
        endRound();
      }
    }
  }

  private void endBatch() {
    List<Edit> rest = new ArrayList<>(batch.size());
    for (Edit edit : batch) {
      (Subtrees.contains(edit.path(), batch.getLast().path()) ? ancestors : rest).add(edit);
    }
    round.add(rest);
    batch.clear();
    batchBytes = 0;
    if (!ready.isEmpty()) {
      editor.submit(ready.remove());
    }
  }

  private void endRound() {
    editor.commit(ancestors);
    ready.addAll(round);
    ancestors.clear();
    round.clear();
  }

  private void flushAll() {
    // No batch follows, so this one stays whole, and its parents' counters come out exact.
    round.add(batch);
    endRound();
    ready.forEach(editor::submit);
    ready.clear();
    editor.drain();
  }
}
