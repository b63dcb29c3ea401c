package io.signalbox.server.quota;

import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Nodes;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Usage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Adds up a subtree's {@link Usage}, in steps that each read a bounded amount. It goes depth first,
 * so it holds a few pages of names for each level, however large the subtree is.
 */
public final class SubtreeCount {
  /** Nodes in one step. Each may bring 16 kB. */
  public static final int STEP_WEIGHT = 128;

  private sealed interface Task {}

  private record Visit(String path) implements Task {}

  private record Listing(String path, String afterName, int limit) implements Task {}

  private final Deque<Task> tasks = new ArrayDeque<>();
  private final Consumer<Node> visitor;

  private Usage total = Usage.ZERO;

  public SubtreeCount(String path) {
    this(path, _ -> {});
  }

  /** One that shows each node to a visitor, perhaps more than once. */
  public SubtreeCount(String path, Consumer<Node> visitor) {
    this.visitor = visitor;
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
    return step(view, STEP_WEIGHT);
  }

  /** The same for a step of so many nodes. */
  public boolean step(ReadView view, int stepWeight) {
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
          if (node.exists()) {
            visitor.accept(node);
          }
          sum = sum.plus(Usage.of(node));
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
