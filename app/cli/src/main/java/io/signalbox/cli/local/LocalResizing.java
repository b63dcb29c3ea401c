package io.signalbox.cli.local;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.inspect.ForgetCommand;
import io.signalbox.cli.store.Resizing;
import io.signalbox.runtime.Address;
import io.signalbox.store.StoreStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Adds nodes to a local cluster and removes them. Several commands may do so at once. */
final class LocalResizing {
  private LocalResizing() {}

  /** Returns once a store node carries its share, or a server serves. */
  static void add(
      Path directory, LocalPlan.Kind kind, Optional<String> zone, boolean isWithoutData) {
    if (isWithoutData && kind != LocalPlan.Kind.STORE) {
      throw new CommandFailure("--without-data is for a store node");
    }
    Cluster before = Cluster.open(directory);
    if (before.nodes().stream().noneMatch(LocalNode::isRunning)) {
      throw new CommandFailure(
          "the cluster in " + directory + " is not running: 'local up' starts it");
    }
    if (kind == LocalPlan.Kind.STORE) {
      // With no member to admit it, a new node has nothing to wait for.
      new Resizing(before.configuration().forBuiltInStore("use fdbcli")).status();
    }
    String name = Cluster.add(directory, kind, zone, isWithoutData);
    Cluster cluster = Cluster.open(directory);
    LocalNode node = cluster.node(name);
    Startup startup = new Startup(cluster);
    if (node.isStore()) {
      startup.startListening(node);
      StoreStatus status =
          new Resizing(cluster.configuration()).awaitJoining(node.address(), startup::checkAlive);
      System.out.print(status.render());
    } else if (!startup.start(node)) {
      System.out.println(name + " does not serve yet: see 'signalbox status'");
    }
    Cluster.publishConnectString(directory);
    System.out.println("Added " + name + " at " + node.address());
  }

  /** Forgets the missing servers on ports that the cluster no longer has. */
  static void forgetFormerServers(Cluster cluster) {
    List<Address> planned = cluster.plan().clientAddresses();
    try {
      ForgetCommand.forget(
          cluster.configuration(),
          name -> planned.stream().noneMatch(it -> it.port() == Address.parse(name).port()));
    } catch (CommandFailure failure) {
      System.out.println(
          "A server that was killed may still count as missing, since " + failure.getMessage());
    }
  }

  /** Returns once the node is drained and stopped, and its disk is deleted. Its log stays. */
  static void remove(Path directory, String name) {
    Cluster cluster = Cluster.open(directory);
    LocalNode node = cluster.node(name);
    if (node.isStore()) {
      Resizing resizing = new Resizing(cluster.configuration());
      if (resizing.status().nodeAt(node.address()).isEmpty()) {
        // Or it might yet be admitted.
        node.kill();
      }
      resizing
          .status()
          .nodeAt(node.address())
          .ifPresent(id -> System.out.print(resizing.remove(id).render()));
    }
    node.stop();
    Cluster.drop(directory, name);
    node.deleteDisk();
    if (node.hasServer()) {
      forgetFormerServers(Cluster.open(directory));
    }
    Cluster.publishConnectString(directory);
    System.out.println("Removed " + name);
  }
}
