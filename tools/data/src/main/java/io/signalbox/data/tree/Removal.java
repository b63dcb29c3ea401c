package io.signalbox.data.tree;

import io.signalbox.data.item.Item;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.tree.Edit;
import io.signalbox.server.tree.Edit.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/**
 * Deletes a subtree, children first. It keeps no record of its progress, since what is left of the
 * subtree is all that a second run has to do. A node that is created meanwhile may stay, with its
 * ancestors. One that is made anew after it was read does stay, so a batch can be sent again.
 */
public final class Removal {
  /** A node whose descendants are still coming. */
  private static final class Open {
    final Item.Node node;
    final long batch;
    boolean keepsChild;

    Open(Item.Node node, long batch) {
      this.node = node;
      this.batch = batch;
    }
  }

  private final Editor editor;
  private final boolean takesEphemerals;
  private final Deque<Open> open = new ArrayDeque<>();
  private List<Edit> batch = new ArrayList<>();
  private long batches;
  private long batchBytes;

  /** Those that have descendants in earlier batches, and so must wait for those. */
  private final List<Edit> late = new ArrayList<>();

  private long lateBytes;

  private Removal(Editor editor, boolean takesEphemerals) {
    this.editor = editor;
    this.takesEphemerals = takesEphemerals;
  }

  /** Deletes the nodes, which come in {@linkplain Subtrees#ORDER order}, but for the root. */
  public static void run(Iterator<Item.Node> nodes, boolean takesEphemerals, Editor editor) {
    Removal removal = new Removal(editor, takesEphemerals);
    editor.perform(
        takesEphemerals ? "begun, with ephemerals" : "begun",
        () -> {
          nodes.forEachRemaining(removal::take);
          while (!removal.open.isEmpty()) {
            removal.close();
          }
          removal.flushLate();
        },
        () -> "%d deleted".formatted(editor.count(Result.DELETED)));
  }

  private void take(Item.Node node) {
    if (node.path().equals(Paths.ROOT)) {
      return;
    }
    while (!open.isEmpty() && !Subtrees.contains(open.peek().node.path(), node.path())) {
      close();
    }
    open.push(new Open(node, batches));
  }

  private void close() {
    Open closed = open.pop();
    String path = closed.node.path();
    if (editor.isDry()) {
      boolean isSpared = closed.node.owner() != 0 && !takesEphemerals;
      if (!open.isEmpty()) {
        open.peek().keepsChild |= isSpared || closed.keepsChild;
      }
      editor.note(
          path,
          isSpared ? Result.EPHEMERAL : closed.keepsChild ? Result.HAS_CHILDREN : Result.DELETED);
      return;
    }
    Edit edit = Edit.remove(path, closed.node.czxid(), takesEphemerals);
    if (closed.batch == batches) {
      batch.add(edit);
      batchBytes += edit.weightBytes();
      if (batchBytes >= Editor.BATCH_BYTES || batch.size() >= editor.maxEdits()) {
        flush();
      }
    } else {
      late.add(edit);
      lateBytes += edit.weightBytes();
      if (lateBytes >= Editor.BATCH_BYTES) {
        flushLate();
      }
    }
  }

  private void flush() {
    editor.submit(batch);
    batch = new ArrayList<>();
    batchBytes = 0;
    batches++;
  }

  private void flushLate() {
    flush();
    editor.drain();
    editor.commit(late);
    late.clear();
    lateBytes = 0;
  }
}
