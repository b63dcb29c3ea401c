package io.signalbox.cli.tree;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Table;
import io.signalbox.cli.config.Configuration;
import io.signalbox.cli.standby.StandbyCommand;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.transfer.BackupFile;
import io.signalbox.data.item.Item;
import io.signalbox.data.item.ItemCounters;
import io.signalbox.data.snapshot.BackupReader;
import io.signalbox.server.schema.cluster.VersionSkips;
import java.nio.file.Path;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One side of a comparison, as it was typed.
 *
 * @param place the file or the servers, or empty for the command's own cluster
 * @param path empty if the other side's is meant
 */
record DiffSide(Kind kind, String place, Optional<String> path) {
  enum Kind {
    HERE(""),
    CLUSTER("cluster:"),
    BACKUP("backup:"),
    DUMP("dump:"),
    ZOOKEEPER("zk://");

    private final String prefix;

    Kind(String prefix) {
      this.prefix = prefix;
    }
  }

  static DiffSide parse(String typed) {
    if (typed.startsWith("/") || typed.startsWith("\"")) {
      return new DiffSide(Kind.HERE, "", Optional.of(NodePath.parse(typed)));
    }
    for (Kind kind : Kind.values()) {
      if (kind != Kind.HERE && typed.startsWith(kind.prefix) && !typed.equals(kind.prefix)) {
        String rest = typed.substring(kind.prefix.length());
        int end = rest.indexOf(kind == Kind.ZOOKEEPER ? "/" : ":/");
        return end < 0
            ? new DiffSide(kind, rest, Optional.empty())
            : new DiffSide(
                kind,
                rest.substring(0, end),
                Optional.of(NodePath.parse(rest.substring(rest.indexOf('/', end)))));
      }
    }
    throw new CommandFailure(
        "'%s' is none of /PATH, cluster:CONFIG, backup:FILE, dump:FILE and zk://SERVERS"
            .formatted(Table.cell(typed)));
  }

  /**
   * The nodes of its subtree, in order. Close the stream.
   *
   * @param digest for ZooKeeper
   */
  Stream<Item.Node> open(String top, ClusterOptions own, @Nullable String digest) {
    return switch (kind) {
      case HERE -> ofCluster(own.configuration(), top);
      case CLUSTER -> ofCluster(StandbyCommand.configurationAt(Path.of(place)), top);
      case BACKUP -> sorted(top, this::readBackup);
      case DUMP -> sorted(top, into -> DumpReader.read(Path.of(place), into));
      case ZOOKEEPER -> {
        ZooKeeperTree tree =
            ServiceLoader.load(ZooKeeperTree.class)
                .findFirst()
                .orElseThrow(
                    () -> new CommandFailure("ZooKeeper's client is not on the classpath"));
        tree.connect(place, digest);
        yield LiveTree.nodesOf(tree, top).onClose(tree::close);
      }
    };
  }

  private static Stream<Item.Node> ofCluster(Configuration configuration, String top) {
    LiveTree tree = LiveTree.toRead(configuration);
    return LiveTree.nodesOf(tree.source(true), top).onClose(tree::close);
  }

  private void readBackup(Consumer<Item.Node> into) {
    Counter counter = new Counter("Read");
    var _ =
        BackupFile.read(
            Path.of(place),
            readers -> {
              BackupReader reader = readers.get();
              VersionSkips skips = reader.versionSkips();
              while (reader.hasNext()) {
                if (reader.next() instanceof Item.Node node) {
                  into.accept(ItemCounters.shown(node, skips));
                  counter.add();
                }
              }
              return true;
            });
  }

  private static Stream<Item.Node> sorted(String top, Consumer<Consumer<Item.Node>> read) {
    SortedNodes nodes = new SortedNodes();
    read.accept(
        node -> {
          if (LiveTree.belongsTo(top, node)) {
            nodes.add(node);
          }
        });
    return LiveTree.stream(nodes.iterator()).onClose(nodes::close);
  }
}
