package io.signalbox.cli.tree;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.transfer.Target;
import io.signalbox.cli.transfer.TransferReport;
import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.item.Item;
import io.signalbox.data.stream.StreamState;
import io.signalbox.data.tree.PlainDirectory;
import io.signalbox.data.tree.StoreTree;
import io.signalbox.data.tree.Subtrees;
import io.signalbox.data.tree.TreeSource;
import io.signalbox.data.tree.TreeSource.Found;
import io.signalbox.data.tree.Walk;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.keys.Paths;
import java.time.Duration;
import java.util.Iterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The cluster that a command works on. */
final class LiveTree implements AutoCloseable {
  /** Outlasts an election. Work that has begun waits longer. */
  private static final Duration FIRST_ANSWER = Duration.ofSeconds(5);

  private final Target target;

  /** Warns if clients are served another tree than this one, or none. */
  static LiveTree toRead(Configuration configuration) {
    return new LiveTree(
        configuration, it -> TransferReport.warn(it + ", so this may be out of date"));
  }

  /** Throws if they are. */
  static LiveTree toChange(Configuration configuration) {
    return new LiveTree(
        configuration,
        it -> {
          throw new CommandFailure(it + ", so nothing was changed");
        });
  }

  private LiveTree(Configuration configuration, Consumer<String> ifNotServed) {
    target = new Target(configuration);
    try {
      store().requireAnswer(FIRST_ANSWER);
      StreamState state = store().look(StreamState::in);
      if (state.isStopped()) {
        ifNotServed.accept(
            state.hasMoved()
                ? "this cluster was stopped for an export or a planned move"
                : "this cluster was stopped for good by 'signalbox promote'");
      } else if (state.isLoading()) {
        ifNotServed.accept(
            "the import or restore of this store has not finished, or it is a standby");
      } else if (target.awaitsLoad()) {
        ifNotServed.accept("this cluster awaits an import or a restore (cluster.await-import)");
      }
    } catch (RuntimeException failure) {
      target.close();
      throw failure;
    }
  }

  BlockingStore store() {
    return target.blocking();
  }

  BlockingStore storeOnNewLoop() {
    return target.blockingOnNewLoop("transfer");
  }

  TreeSource source(boolean withData) {
    return new StoreTree(store(), withData);
  }

  Found require(String path, boolean withData) {
    return source(withData).node(path).orElseThrow(() -> noNode(path));
  }

  /** Throws unless a node could be created under it. */
  void requireParentOf(String path) {
    String parent = Paths.parent(path);
    if (source(false).node(parent).filter(it -> it.node().owner() == 0).isEmpty()) {
      throw new CommandFailure(
          "%s is missing or ephemeral: make it first, with 'signalbox tree set --create'"
              .formatted(NodePath.shown(parent)));
    }
  }

  /** The subtree in order, without /zookeeper unless it lies in that. */
  Stream<Item.Node> nodesToDump(String path) {
    return walk(path).map(Found::withCounter);
  }

  /** The same, but plain directories have no counters. */
  Stream<Item.Node> nodesToCopy(String path) {
    TreeSource names = source(false);
    return walk(path).map(it -> PlainDirectory.toCopy(names, it));
  }

  private Stream<Found> walk(String path) {
    require(path, false);
    return stream(Walk.withinCounters(source(true), path));
  }

  /** The number of the node's next sequential child, were it to be created now if it is missing. */
  long nextName(String path) {
    return store()
        .look(view -> NameOffsets.in(view.get(ChangeStream.markers())).nextName(view.node(path)));
  }

  static Stream<Item.Node> nodesOf(TreeSource source, String path) {
    return stream(new Walk(source, path)).map(Found::node);
  }

  static boolean belongsTo(String top, Item.Node node) {
    return Subtrees.contains(top, node.path())
        && Subtrees.isSystem(node.path()) == Subtrees.isSystem(top);
  }

  static <T> Stream<T> stream(Iterator<T> items) {
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(items, 0), false);
  }

  static CommandFailure noNode(String path) {
    return new CommandFailure("there is no node " + NodePath.shown(path));
  }

  static void requireWritable(String path) {
    if (Subtrees.isSystem(path)) {
      throw new CommandFailure(
          "/zookeeper is the cluster's own, and is not changed here. Set quotas with a client, and"
              + " addresses with 'signalbox addresses'");
    }
  }

  @Override
  public void close() {
    target.close();
  }
}
