package io.signalbox.importer;

import io.signalbox.layer.data.Acls;
import io.signalbox.layer.data.Lifespan;
import io.signalbox.layer.transfer.Item;
import io.signalbox.layer.transfer.Progress;
import io.signalbox.wire.Handshake;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.data.StatPersisted;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.EphemeralType;

/** A ZooKeeper server's nodes and sessions, as items. */
final class ZooKeeperData {
  /** What ZooKeeper mixes with a session's id to seed its password, which it does not store. */
  private static final long PASSWORD_SEED = 0xB3415C00L;

  /** The owner of a TTL node has these top bits, and its time to live in the others. */
  private static final long TTL_MARK = 0xff00_0000_0000_0000L;

  private static final int TTL_BITS = 40;

  private final List<Item> items = new ArrayList<>();
  private final Set<Long> deadOwners = new LinkedHashSet<>();
  private final Set<String> warnings = new LinkedHashSet<>();
  private final Map<Long, Integer> timeoutsMillis;
  private long zxid;

  private ZooKeeperData(Replay replay) {
    this.timeoutsMillis = replay.timeoutsMillis();
    this.zxid = replay.zxid();
  }

  static ZooKeeperData read(DataFiles files, boolean mayBeIncomplete, Consumer<Progress> progress)
      throws IOException {
    Replay replay = new Replay(mayBeIncomplete, progress);
    replay.run(files);
    ZooKeeperData data = new ZooKeeperData(replay);
    data.addTree(replay.tree(), progress);
    data.addSessions();
    if (mayBeIncomplete) {
      data.coverEveryNode();
    }
    return data;
  }

  long zxid() {
    return zxid;
  }

  List<Item> items() {
    return items;
  }

  /** What will not work as it did. */
  Set<String> warnings() {
    return warnings;
  }

  private void addTree(DataTree tree, Consumer<Progress> progress) {
    if (tree.getNode(ZooDefs.CONFIG_NODE) == null) {
      tree.addConfigNode();
    }
    // The root is there under two names.
    int total = tree.getNodeCount() - 1;
    Deque<String> paths = new ArrayDeque<>(List.of("/"));
    while (!paths.isEmpty()) {
      String path = paths.pop();
      if (path.equals(ZooDefs.CONFIG_NODE)) {
        // It lists the old ensemble, and Curator would go back there.
        items.add(Item.Node.builtIn(path));
        continue;
      }
      DataNode node = tree.getNode(path);
      Set<String> children = node.getChildren();
      items.add(toItem(path, node, tree.getACL(node), children.size()));
      String prefix = path.equals("/") ? path : path + "/";
      children.forEach(name -> paths.push(prefix + name));
      if (path.equals("/zookeeper/quota") && !children.isEmpty()) {
        warnings.add("quotas are kept as nodes, but are not enforced or counted");
      }
      progress.accept(new Progress("Reading the tree", items.size(), total));
    }
  }

  private Item toItem(String path, DataNode node, List<ACL> acl, int children) {
    StatPersisted stat = node.stat;
    Lifespan lifespan = lifespan(stat.getEphemeralOwner());
    long owner = lifespan.isLimited() ? 0 : stat.getEphemeralOwner();
    if (owner != 0 && !timeoutsMillis.containsKey(owner)) {
      deadOwners.add(owner);
    }
    return new Item.Node(
        path,
        node.getData(),
        convert(acl),
        owner,
        lifespan,
        stat.getCzxid(),
        stat.getMzxid(),
        stat.getPzxid(),
        stat.getCtime(),
        stat.getMtime(),
        stat.getVersion(),
        stat.getAversion(),
        // On disk this counts creates alone. Past 2^31 it wraps, where our suffixes keep rising.
        Integer.toUnsignedLong(stat.getCversion()),
        children);
  }

  /** A session of the server whose id is 255 may look like a time to live. */
  private Lifespan lifespan(long owner) {
    if (owner == EphemeralType.CONTAINER_EPHEMERAL_OWNER) {
      return Lifespan.CONTAINER;
    }
    long ttlMillis = owner ^ TTL_MARK;
    return ttlMillis >>> TTL_BITS == 0 && !timeoutsMillis.containsKey(owner)
        ? Lifespan.ofTtl(ttlMillis).orElse(Lifespan.UNLIMITED)
        : Lifespan.UNLIMITED;
  }

  /** In ZooKeeper an empty list allows anything, and a client may have sent null for "". */
  private List<ACL> convert(List<ACL> acl) {
    if (acl == null || acl.isEmpty() || acl.equals(ZooDefs.Ids.OPEN_ACL_UNSAFE)) {
      return ZooDefs.Ids.OPEN_ACL_UNSAFE;
    }
    List<ACL> converted = new ArrayList<>(acl.size());
    for (ACL entry : acl) {
      Id id = new Id(entry.getId().getScheme(), Objects.toString(entry.getId().getId(), ""));
      converted.add(new ACL(entry.getPerms(), id));
      if (Acls.encode(List.of(converted.getLast())).isEmpty()) {
        warnings.add(
            "some ACLs have ids of the scheme '%s' that no client can have here"
                .formatted(id.getScheme()));
      }
    }
    return converted;
  }

  /** ZooKeeper removes a dead owner's nodes when it starts, and so will the cleaners. */
  private void addSessions() {
    timeoutsMillis.forEach(
        (id, millis) -> items.add(new Item.Session(id, true, millis, password(id))));
    deadOwners.forEach(id -> items.add(new Item.Session(id, false, 0, password(id))));
  }

  private static byte[] password(long session) {
    byte[] password = new byte[Handshake.PASSWORD_BYTES];
    new Random(session ^ PASSWORD_SEED).nextBytes(password);
    return password;
  }

  /** A snapshot is taken while writes go on, so without its log it has some beyond its zxid. */
  private void coverEveryNode() {
    for (Item item : items) {
      if (item instanceof Item.Node node) {
        zxid = Math.max(zxid, Math.max(node.mzxid(), node.pzxid()));
      }
    }
  }
}
