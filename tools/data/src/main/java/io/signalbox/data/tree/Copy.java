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
 */
public final class Copy {
  private static final int BATCHES_A_ROUND = 16;

  /** A number that is further ahead of its parent's counter is something else, such as a time. */
  private static final long MAX_LEAD = 100_000_000;

  /** A node whose descendants are still coming. */
  private static final class Open {
    final String path;
    final Edit edit;
    final boolean mayBeReaped;
    long nextName;
    long children;

    Open(Edit edit, boolean mayBeReaped, long nextName) {
      this.path = edit.path();
      this.edit = edit;
      this.mayBeReaped = mayBeReaped;
      this.nextName = nextName;
    }

    /** The counter was read before the children, so those of a busy queue may have passed it. */
    void count(String child) {
      children++;
      if (Paths.looksNumbered(child)) {
        long number = SequentialName.of(child).number();
        if (number >= nextName && number - nextName < MAX_LEAD) {
          nextName = number + 1;
        }
      }
    }
  }

  private final Editor editor;
  private final UnaryOperator<String> placeOf;
  private final boolean overwrites;
  private final Deque<Open> open = new ArrayDeque<>();
  private final List<Edit> batch = new ArrayList<>();
  private long batchBytes;
  private final List<Edit> ancestors = new ArrayList<>();
  private final List<List<Edit>> round = new ArrayList<>();

  /** The last round's batches. One goes for each that is read, so reads and writes overlap. */
  private final Deque<List<Edit>> ready = new ArrayDeque<>();

  /** They wait until the children that they count are there. */
  private final List<Edit> skips = new ArrayList<>();

  private long skipBytes;

  private Copy(Editor editor, UnaryOperator<String> placeOf, boolean overwrites) {
    this.editor = editor;
    this.placeOf = placeOf;
    this.overwrites = overwrites;
  }

  /**
   * Copies the nodes, each to its place.
   *
   * @param nodes in {@linkplain Subtrees#ORDER order}
   * @param source what the audit logs call them
   */
  public static void run(
      Iterator<Item.Node> nodes,
      String source,
      UnaryOperator<String> placeOf,
      boolean overwrites,
      Editor editor) {
    Copy copy = new Copy(editor, placeOf, overwrites);
    editor.perform(
        "begun, from %s%s".formatted(source, overwrites ? ", overwriting" : ""),
        () -> {
          nodes.forEachRemaining(copy::take);
          while (!copy.open.isEmpty()) {
            copy.close();
          }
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
    while (!open.isEmpty() && !Subtrees.contains(open.peek().path, place)) {
      close();
    }
    Edit ifOrphaned = null;
    if (open.peek() instanceof Open parent && parent.path.equals(Paths.parent(place))) {
      parent.count(place);
      ifOrphaned = parent.mayBeReaped || editor.isDry() ? parent.edit : null;
    }
    Edit edit = Edit.put(place, node.data(), node.acl(), node.lifespan(), overwrites, ifOrphaned);
    open.push(new Open(edit, node.lifespan().isLimited(), Subtrees.nextName(node)));
    batch.add(edit);
    batchBytes += edit.weightBytes();
    if (batchBytes >= Editor.BATCH_BYTES || batch.size() >= editor.maxEdits()) {
      endBatch();
      if (round.size() == BATCHES_A_ROUND) {
        endRound();
      }
    }
  }

  private void close() {
    Open closed = open.pop();
    // One that was created again has not counted its earlier children.
    long surelyCounted = closed.mayBeReaped ? Math.min(1, closed.children) : closed.children;
    if (closed.nextName > surelyCounted && !editor.isDry()) {
      skips.add(Edit.skipNames(closed.path, closed.nextName));
      skipBytes += skips.getLast().weightBytes();
      if (skipBytes >= (long) BATCHES_A_ROUND * Editor.BATCH_BYTES) {
        flushAll();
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
    endBatch();
    endRound();
    ready.forEach(editor::submit);
    ready.clear();
    editor.drain();
    editor.commit(skips);
    skips.clear();
    skipBytes = 0;
  }
}
