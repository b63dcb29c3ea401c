package io.signalbox.server.tree;

import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.SequentialName;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * A node read as a lock or an election. No server knows who holds one, since it is only an
 * agreement among clients, so this goes by what the usual recipes do.
 *
 * <p>Only a child whose number the counter has passed contends. If any is named as a recipe names
 * its contenders, only such children do. Otherwise those do that are ephemeral and were numbered by
 * a sequential create. The lowest number holds the lock. If it is a reader's, so do all the readers
 * before the first writer.
 *
 * <p>An ephemeral that contends stands for its parent's lock. Any other is a lock of its own.
 *
 * @param contenders their paths: the holders, and then the waiters in their order
 * @param isGuess whether the contenders have no recipe's names, and so may only be a group's
 *     members
 */
public record LockOrder(String path, List<String> contenders, int holders, boolean isGuess) {
  /** The order is not that of the names, so all must be listed to find the first. */
  private static final int MAX_CHILDREN = 100_000;

  /** So many children without a recipe's name are read. If all contend, so do the rest. */
  private static final int MAX_READ = 5_000;

  /** A promotion or a restore raises a counter by more, and leaves the pzxid as it is. */
  private static final long MIN_SKIPPED_BY_RECOVERY = 100_000;

  /** The names of Curator, kazoo, Go's client and ZooKeeper's own recipe. */
  private static final Pattern RECIPE =
      Pattern.compile("((.*-)?(lock|latch)-|.*__(lock|rlock|READ|WRIT)__)\\d{10}");

  private static final Pattern READER = Pattern.compile(".*(__READ__|__rlock__)\\d+|read-.*");

  /** Curator's semaphore. How many of these are held depends on a number that no node has. */
  private static final Pattern LEASE = Pattern.compile("_c_.*-lease-\\d{10}");

  /** The tree at one moment. */
  public interface Source {
    Node node(String path);

    List<String> childNames(String path);

    /** The most that {@link NameOffsets} add to the numbers of the node's children. */
    long nameOffset(Node parent);
  }

  /** Its methods may miss. */
  private record Stored(ReadView view) implements Source {
    @Override
    public Node node(String path) {
      return view.node(path);
    }

    @Override
    public List<String> childNames(String path) {
      return view.get(view.tables().nodes().childNames(path));
    }

    @Override
    public long nameOffset(Node parent) {
      return NameOffsets.in(view.get(ChangeStream.markers())).of(parent.identity().czxid());
    }
  }

  /** As the store has it. It may miss. */
  public static LockOrder of(
      String path, ReadView view, Function<String, RuntimeException> refusal) {
    return of(path, new Stored(view), refusal);
  }

  /**
   * Reads a node that exists.
   *
   * @param refusal makes what is thrown if it is no lock, from the reason
   */
  public static LockOrder of(String path, Source tree, Function<String, RuntimeException> refusal) {
    if (isEphemeral(tree.node(path))) {
      if (Paths.looksNumbered(path)) {
        LockOrder queue = ofChildren(Paths.parent(path), tree, refusal);
        if (queue.contenders.contains(path)) {
          return queue;
        }
      }
      return new LockOrder(path, List.of(path), 1, false);
    }
    LockOrder queue = ofChildren(path, tree, refusal);
    if (queue.contenders.isEmpty() && !tree.childNames(path).isEmpty()) {
      throw refusal.apply(
          path
              + " cannot be read as a lock, since none of its children is a sequential ephemeral."
              + " If it is a semaphore, its leases are among them or below them");
    }
    return queue;
  }

  private static LockOrder ofChildren(
      String path, Source tree, Function<String, RuntimeException> refusal) {
    Node parent = tree.node(path);
    if (parent.children().count() > MAX_CHILDREN) {
      throw refusal.apply(path + " has too many children to be read as a lock");
    }
    // The parent of these children is absent only if it has been missed.
    long next = parent.exists() ? parent.nextName() + tree.nameOffset(parent) : 0;
    List<String> numbered =
        tree.childNames(path).stream()
            .filter(it -> SequentialName.isBelow(it, next))
            .sorted(Comparator.comparingLong(LockOrder::numberOf))
            .toList();
    List<String> names = numbered.stream().filter(RECIPE.asMatchPredicate()).toList();
    boolean isGuess = names.isEmpty() && !numbered.isEmpty();
    if (isGuess) {
      if (numbered.stream().anyMatch(LEASE.asMatchPredicate())) {
        throw refusal.apply(
            path
                + " cannot be read as a lock, since it has a semaphore's leases. Only its clients"
                + " know how many of those are held");
      }
      List<String> read =
          numbered.stream()
              .limit(MAX_READ)
              .filter(it -> isEphemeral(tree.node(Paths.child(path, it))))
              .toList();
      if (numbered.size() > MAX_READ && read.size() < MAX_READ) {
        throw refusal.apply(path + " has too many children to be read as a lock");
      }
      List<Node> nodes = read.stream().map(it -> tree.node(Paths.child(path, it))).toList();
      names =
          !mayBeSequential(read, nodes, parent, next)
              ? List.of()
              : numbered.size() > MAX_READ ? numbered : read;
    }
    long readers = names.stream().takeWhile(READER.asMatchPredicate()).count();
    return new LockOrder(
        path,
        names.stream().map(name -> Paths.child(path, name)).toList(),
        Math.clamp(readers, Math.min(1, names.size()), names.size()),
        isGuess);
  }

  /** A counter gives numbers out in rising order, and stands just above the last. */
  private static boolean mayBeSequential(
      List<String> names, List<Node> nodes, Node parent, long next) {
    for (int i = 1; i < nodes.size(); i++) {
      if (nodes.get(i).identity().czxid() < nodes.get(i - 1).identity().czxid()
          || numberOf(names.get(i)) == numberOf(names.get(i - 1))) {
        return false;
      }
    }
    if (names.isEmpty() || nodes.getLast().identity().czxid() != parent.pzxid()) {
      return true;
    }
    long skipped = next - 1 - numberOf(names.getLast());
    return skipped == 0 || skipped >= MIN_SKIPPED_BY_RECOVERY;
  }

  private static long numberOf(String name) {
    return SequentialName.of(name).number();
  }

  private static boolean isEphemeral(Node node) {
    return node.exists() && node.identity().owner() != 0;
  }
}
