package io.signalbox.layer.report;

import io.signalbox.layer.access.Access;
import io.signalbox.layer.access.Reader;
import io.signalbox.layer.data.Node;
import io.signalbox.layer.data.Nodes;
import io.signalbox.layer.data.Paths;
import io.signalbox.layer.data.Snapshot;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Measures the tree by walking it, slowly, and only after somebody has asked. So writes keep no
 * counts. Each step reads at its own version: the result is exact for a tree that stands still, and
 * otherwise may or may not include a node that came or went meanwhile. It belongs to one loop.
 */
public final class TreeSurvey {
  /** The walk rests this long for each node, and for each kilobyte: 2,000 a second at most. */
  private static final Duration REST_EACH = Duration.ofNanos(500_000);

  private static final int STEP_NODES = 128;

  /** Directories are listed a few at a time, and in pages, which bounds what waits its turn. */
  private static final int STEP_LISTINGS = 16;

  private static final int PAGE_NAMES = 256;

  /** How long those who start a walk wait for it. A small tree is measured by then. */
  private static final Duration MAX_WAIT = Duration.ofMillis(250);

  /**
   * What a walk found.
   *
   * @param bytes of paths and data
   */
  public record Size(long nodes, long ephemerals, long bytes) {
    static final Size NOTHING = new Size(0, 0, 0);

    Size plus(String path, Node node) {
      return new Size(
          nodes + 1,
          ephemerals + (node.stat().getEphemeralOwner() == 0 ? 0 : 1),
          bytes + path.length() + Math.max(0, node.content().length()));
    }
  }

  private record Listing(String parent, String after) {}

  private record Seen(List<Node> nodes, List<List<String>> names) {}

  private final Access access;
  private final Deque<String> unvisited = new ArrayDeque<>();
  private final Deque<Listing> unlisted = new ArrayDeque<>();
  private Size last;
  private Size soFar = Size.NOTHING;
  private boolean walking;
  private Runnable asker;

  public TreeSurvey(Access access) {
    this.access = access;
  }

  /** Starts a walk unless one is under way, and calls back when it is best to ask for the size. */
  public void refresh(Runnable then) {
    if (walking) {
      then.run();
      return;
    }
    walking = true;
    soFar = Size.NOTHING;
    asker = then;
    access.loop().schedule(MAX_WAIT, () -> release(then));
    unvisited.addAll(Nodes.builtInPaths());
    step();
  }

  /** As the last whole walk found it. Until there has been one, what has been found so far. */
  public Size size() {
    return last == null ? soFar : last;
  }

  private void release(Runnable waiting) {
    if (waiting != null && asker == waiting) {
      asker = null;
      waiting.run();
    }
  }

  private void step() {
    List<String> paths = take(unvisited, STEP_NODES);
    List<Listing> listings = take(unlisted, unvisited.isEmpty() ? STEP_LISTINGS : 0);
    access
        .reader()
        .read(
            Reader.FRESH,
            () -> true,
            snapshot -> look(paths, listings, snapshot),
            seen -> digest(paths, listings, seen));
  }

  private Seen look(List<String> paths, List<Listing> listings, Snapshot snapshot) {
    Nodes nodes = access.tables().nodes();
    return new Seen(
        paths.stream().map(path -> snapshot.get(nodes.node(path))).toList(),
        listings.stream()
            .map(it -> snapshot.get(nodes.createdChildNames(it.parent, it.after, PAGE_NAMES)))
            .toList());
  }

  private void digest(List<String> paths, List<Listing> listings, Seen seen) {
    long cost = paths.size() + listings.size();
    for (int i = 0; i < paths.size(); i++) {
      Node node = seen.nodes.get(i);
      if (node.exists()) {
        soFar = soFar.plus(paths.get(i), node);
        cost += node.content().data() == null ? 0 : node.content().length() / 1024;
        if (node.children().count() > 0) {
          unlisted.push(new Listing(paths.get(i), ""));
        }
      }
    }
    for (int i = 0; i < listings.size(); i++) {
      String parent = listings.get(i).parent;
      List<String> names = seen.names.get(i);
      if (names.size() >= PAGE_NAMES) {
        unlisted.push(new Listing(parent, names.getLast()));
      }
      String prefix = parent.equals(Paths.ROOT) ? parent : parent + "/";
      names.forEach(name -> unvisited.push(prefix + name));
    }
    if (unvisited.isEmpty() && unlisted.isEmpty()) {
      last = soFar;
      walking = false;
      release(asker);
    } else {
      access.loop().schedule(REST_EACH.multipliedBy(cost), this::step);
    }
  }

  private static <T> List<T> take(Deque<T> stack, int atMost) {
    List<T> taken = new ArrayList<>();
    while (taken.size() < atMost && !stack.isEmpty()) {
      taken.add(stack.pop());
    }
    return taken;
  }
}
