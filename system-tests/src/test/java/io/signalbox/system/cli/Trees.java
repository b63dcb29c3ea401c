package io.signalbox.system.cli;

import io.signalbox.system.LocalCluster;
import io.signalbox.system.RawClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/** What the tests of import, backup and restore have in common. */
final class Trees {
  /** So many that no step of a transfer is over before a test can interrupt it. */
  static final int BULK_NODES = 100_000;

  private static final int NODES_IN_A_DIRECTORY = 1000;

  private Trees() {}

  static String bulkPath(int number) {
    return "/bulk/" + number / NODES_IN_A_DIRECTORY + "/" + number;
  }

  static void plantBulk(ZooKeeper client) throws KeeperException, InterruptedException {
    client.multi(List.of(create("/bulk")));
    for (int first = 0; first < BULK_NODES; first += NODES_IN_A_DIRECTORY) {
      List<Op> creates = new ArrayList<>(List.of(create("/bulk/" + first / NODES_IN_A_DIRECTORY)));
      for (int number = first; number < first + NODES_IN_A_DIRECTORY; number++) {
        creates.add(create(bulkPath(number)));
      }
      client.multi(creates);
    }
  }

  static Op create(String path) {
    return Op.create(path, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
  }

  /** All that a client can learn of every node. */
  static Map<String, String> dump(ZooKeeper client) throws KeeperException, InterruptedException {
    Map<String, String> nodes = new TreeMap<>();
    for (List<String> paths = new ArrayList<>(List.of("/")); !paths.isEmpty(); ) {
      String path = paths.removeLast();
      Stat stat = new Stat();
      String data = Arrays.toString(client.getData(path, false, stat));
      nodes.put(path, stat + " " + client.getACL(path, null) + " " + data);
      for (String name : client.getChildren(path, false)) {
        paths.add((path.equals("/") ? "" : path) + "/" + name);
      }
    }
    return nodes;
  }

  /** Reads a command's output until a line has the text. */
  static void awaitLine(Process process, String text) throws IOException {
    StringBuilder output = new StringBuilder();
    for (String line; (line = process.inputReader().readLine()) != null; ) {
      if (line.contains(text)) {
        return;
      }
      output.append(line).append('\n');
    }
    throw new AssertionError("it ended without saying '" + text + "':\n" + output);
  }

  /** Whether the first server says anything at all to a new client. */
  static boolean answers(LocalCluster cluster) throws IOException {
    try (RawClient client = RawClient.connect(cluster.address(1))) {
      return client.handshake(RawClient.newSession(Duration.ofSeconds(4))).isPresent();
    }
  }
}
