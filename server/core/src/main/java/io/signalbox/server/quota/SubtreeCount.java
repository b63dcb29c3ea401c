package io.signalbox.server.quota;

import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Nodes;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Usage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * Adds up a subtree's {@link Usage}, in steps that each read a bounded amount. It goes depth first,
 * so it holds a few pages of names for each level, however large the subtree is.
 */
public final class SubtreeCount {
  /** Nodes in one step. Each may bring 16 kB. */
  private static final int STEP_WEIGHT = 128;

  private sealed interface Task {}

  private record Visit(String path) implements Task {}

  private record Listing(String path, String afterName, int limit) implements Task {}

  private final Deque<Task> tasks = new ArrayDeque<>();
  private final Predicate<Node> isCounted;
  private final int stepWeight;
  private Usage total = Usage.ZERO;

  public SubtreeCount(String path) {
    this(path, _ -> true);
  }

  /** One that counts only some of the nodes. */
  public SubtreeCount(String path, Predicate<Node> isCounted) {
    this(path, isCounted, STEP_WEIGHT);
  }

  /** One that reads so many nodes in a step. */
  public SubtreeCount(String path, int stepWeight) {
    this(path, _ -> true, stepWeight);
  }

  private SubtreeCount(String path, Predicate<Node> isCounted, int stepWeight) {
    this.stepWeight = stepWeight;
    this.isCounted = isCounted;
    tasks.add(new Visit(path));
  }

  public boolean isDone() {
    return tasks.isEmpty();
  }

  /** Of the nodes that have been visited so far. */
  public Usage total() {
    return total;
  }

  /** Takes the next step and says so, unless the read view misses: then nothing has changed. */
  public boolean step(ReadView view) {
    Nodes nodes = view.tables().nodes();
    long misses = view.misses();
    List<Task> found = new ArrayList<>();
    Usage sum = total;
    int taken = 0;
    int weight = 0;
    for (var next = tasks.iterator(); next.hasNext() && weight < stepWeight; taken++) {
      switch (next.next()) {
        case Visit(String path) -> {
          Node node = view.get(nodes.node(path));
          sum = node.exists() && isCounted.test(node) ? sum.plus(Usage.of(node)) : sum;
          weight++;
          if (node.exists() && node.children().count() > 0) {
            // One more than there are, so that a short page shows the end.
            found.add(
                new Listing(path, "", Math.clamp(node.children().count() + 1L, 1, stepWeight - 1)));
          }
        }
        case Listing page -> {
          var names = view.get(nodes.createdChildNames(page.path, page.afterName, page.limit()));
          names.forEach(name -> found.add(new Visit(page.path + "/" + name)));
          weight += page.limit();
          if (names.size() == page.limit()) {
            found.add(new Listing(page.path, names.getLast(), stepWeight - 1));
          }
        }
      }
    }
    if (view.misses() != misses) {
      return false;
    }
    for (; taken > 0; taken--) {
      tasks.pop();
    }
    found.reversed().forEach(tasks::push);
    total = sum;
    return true;
  }
}
