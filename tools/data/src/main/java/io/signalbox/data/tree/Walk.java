package io.signalbox.data.tree;

import static java.util.Objects.requireNonNull;

import io.signalbox.data.item.Item;
import io.signalbox.data.tree.TreeSource.Answer;
import io.signalbox.data.tree.TreeSource.ChildrenOf;
import io.signalbox.data.tree.TreeSource.Found;
import io.signalbox.data.tree.TreeSource.Missing;
import io.signalbox.data.tree.TreeSource.Names;
import io.signalbox.data.tree.TreeSource.NodeAt;
import io.signalbox.data.tree.TreeSource.Question;
import io.signalbox.data.tree.TreeSource.TooLarge;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.SequentialName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives the nodes of a subtree in {@linkplain Subtrees#ORDER order}. It meets every node that is
 * there throughout, and no path twice, but it is no snapshot. It leaves {@link Subtrees#SYSTEM} out
 * unless it begins there.
 *
 * <p>What is still to be given is one list, in which a question stands for its answer. It asks the
 * questions near the head, whatever their levels, so a deep tree fills its batches as a flat one
 * does. It holds about one window for each level, however large the subtree is.
 */
public final class Walk implements Iterator<Found> {
  /** A small node weighs one. */
  private static final int BATCH_WEIGHT = 256;

  private static final int MAX_BATCHES = 4;
  private static final int WINDOW_WEIGHT = 16 * BATCH_WEIGHT;
  private static final int BYTES_A_WEIGHT = 2048;

  /** A parent as it was given, and its counter when a page of its children was read. */
  private record Parent(long pzxid, long nextName, long laterName) {
    boolean hasNumberedSince(Item.Node child) {
      return child.czxid() > pzxid
          && SequentialName.isBelow(child.path(), laterName)
          && !SequentialName.isBelow(child.path(), nextName);
    }
  }

  private static final Parent NO_PARENT = new Parent(0, 0, 0);

  private static final class Place {
    final Parent parent;
    final int depth;
    int weight;
    boolean isAsked;
    @Nullable Question question;
    @Nullable Found found;
    @Nullable Place next;

    Place(Parent parent, int depth, int weight, @Nullable Question question, @Nullable Place next) {
      this.parent = parent;
      this.depth = depth;
      this.weight = weight;
      this.question = question;
      this.next = next;
    }
  }

  private record Batch(List<Place> places, CompletableFuture<List<Answer>> answers) {}

  private final TreeSource source;
  private final int maxDepth;
  private final boolean keepsToCounters;
  private final Deque<Batch> batches = new ArrayDeque<>();
  private @Nullable Place head;
  private int givenWeight;

  public Walk(TreeSource source, String path) {
    this(source, path, Integer.MAX_VALUE);
  }

  /** It goes only so many levels below the path. */
  public Walk(TreeSource source, String path, int maxDepth) {
    this(source, path, maxDepth, false);
  }

  /**
   * One for a copy or a dump. It passes over the sequential children that came after it had read
   * their parent, so the counter that it gives is above all that it gives of those.
   */
  public static Walk withinCounters(TreeSource source, String path) {
    return new Walk(source, path, Integer.MAX_VALUE, true);
  }

  private Walk(TreeSource source, String path, int maxDepth, boolean keepsToCounters) {
    this.keepsToCounters = keepsToCounters;
    this.source = source;
    this.maxDepth = maxDepth;
    this.head = new Place(NO_PARENT, 0, 1, new NodeAt(path, false), null);
  }

  @Override
  public boolean hasNext() {
    while (head != null && head.found == null) {
      if (head.question == null) {
        head = head.next;
      } else {
        askAhead();
        take(batches.remove());
      }
    }
    return head != null;
  }

  @Override
  public Found next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    Place first = requireNonNull(head);
    head = first.next;
    givenWeight += first.weight;
    if (givenWeight >= BATCH_WEIGHT) {
      givenWeight = 0;
      while (!batches.isEmpty() && batches.peek().answers.isDone()) {
        take(batches.remove());
      }
      askAhead();
    }
    return requireNonNull(first.found);
  }

  private void askAhead() {
    Place place = head;
    for (int ahead = 0; place != null && ahead < WINDOW_WEIGHT && batches.size() < MAX_BATCHES; ) {
      List<Place> places = new ArrayList<>();
      List<Question> questions = new ArrayList<>();
      for (int weight = 0; place != null && weight < BATCH_WEIGHT && ahead < WINDOW_WEIGHT; ) {
        if (place.question != null && !place.isAsked) {
          place.isAsked = true;
          places.add(place);
          questions.add(place.question);
          weight += place.weight;
        }
        ahead += place.weight;
        place = place.next;
      }
      if (!places.isEmpty()) {
        batches.add(new Batch(places, source.ask(questions)));
      }
    }
  }

  private void take(Batch batch) {
    List<Answer> answers = source.await(batch.answers);
    for (int i = 0; i < answers.size(); i++) {
      Place place = batch.places.get(i);
      Question question = requireNonNull(place.question);
      place.question = null;
      place.isAsked = false;
      place.weight = 0;
      switch (answers.get(i)) {
        case Missing _ -> {}
        case Found found -> takeNode(place, found);
        case Names names -> takeNames(place, ((ChildrenOf) question).path(), names);
        case TooLarge(int dataBytes) -> {
          place.question = new NodeAt(((NodeAt) question).path(), true);
          place.weight = dataBytes / BYTES_A_WEIGHT;
        }
      }
    }
  }

  private void takeNode(Place place, Found found) {
    Item.Node node = found.node();
    if (keepsToCounters && place.parent.hasNumberedSince(node)) {
      return;
    }
    place.found = found;
    place.weight =
        node.acl().size() + (node.data() == null ? 0 : found.dataBytes() / BYTES_A_WEIGHT);
    if (node.children() > 0 && place.depth < maxDepth) {
      int names = Math.clamp(node.children(), 1, TreeSource.PAGE_NAMES);
      Parent parent = new Parent(node.pzxid(), found.nextName(), 0);
      place.next =
          new Place(parent, place.depth, names, new ChildrenOf(node.path(), ""), place.next);
    }
  }

  private static void takeNames(Place place, String path, Names page) {
    Parent parent = new Parent(place.parent.pzxid, place.parent.nextName, page.nextName());
    if (page.hasMore()) {
      var rest = new ChildrenOf(path, page.names().getLast());
      place.next = new Place(parent, place.depth, TreeSource.PAGE_NAMES, rest, place.next);
    }
    for (String name : page.names().reversed()) {
      var child = new NodeAt(Paths.child(path, name), false);
      if (!child.path().equals(Subtrees.SYSTEM)) {
        place.next = new Place(parent, place.depth + 1, 1, child, place.next);
      }
    }
  }
}
