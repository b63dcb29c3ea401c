package io.signalbox.data.tree;

import io.signalbox.data.item.Item;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A live tree, as a {@link Walk} reads it. Several batches of reads may be under way at once. */
public interface TreeSource {
  /** The most names that a source need give at once. */
  int PAGE_NAMES = 2048;

  /** One thing to be read. */
  sealed interface Question {}

  /** A node. Unless it is asked for whole, its data may be {@linkplain TooLarge too large}. */
  record NodeAt(String path, boolean isWhole) implements Question {}

  /** The first children after a name, which may be empty. */
  record ChildrenOf(String path, String after) implements Question {}

  /** What was read. */
  sealed interface Answer {}

  /**
   * A node with the Stat that a client reads. Its data are null if the source leaves them out.
   *
   * @param nextName the number of its next sequential child, or zero if it has never had a child
   */
  record Found(Item.Node node, int dataBytes, long nextName) implements Answer {
    public Found(Item.Node node, int dataBytes) {
      this(node, dataBytes, Subtrees.nextName(node));
    }

    /** The node for a copy or a dump, whose counter is its next name. */
    public Item.Node withCounter() {
      return node.withChildrenCreated(nextName - node.lifespan().firstName());
    }
  }

  record TooLarge(int dataBytes) implements Answer {}

  record Missing() implements Answer {}

  /**
   * They are sorted.
   *
   * @param nextName their parent's at that moment, or zero if the source does not tell
   */
  record Names(List<String> names, boolean hasMore, long nextName) implements Answer {}

  /** The answers are in the order of the questions. */
  CompletableFuture<List<Answer>> ask(List<Question> questions);

  <T> T await(CompletableFuture<T> asked);

  default Answer answer(Question question) {
    return await(ask(List.of(question))).getFirst();
  }

  default Optional<Found> node(String path) {
    return answer(new NodeAt(path, true)) instanceof Found it ? Optional.of(it) : Optional.empty();
  }
}
