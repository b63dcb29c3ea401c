package io.signalbox.importer;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.jute.InputArchive;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.KeeperException.NodeExistsException;
import org.apache.zookeeper.Quotas;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.jspecify.annotations.Nullable;

/**
 * ZooKeeper's own tree, which names each node that it is about to change. So nothing here needs to
 * know what a multi or the end of a session does.
 *
 * <p>A snapshot is written while writes go on, so it has some nodes from later in the log. Such a
 * one is removed if it stands in the way of a create, or lies below a delete, since the log goes on
 * to make it again, with all that has happened to it.
 */
final class ObservedTree extends DataTree {
  /** The way of summing that ZooKeeper has had since it first logged digests. */
  static final int DIGEST_VERSION = 2;

  /** Stands for one that the snapshot lacks, until the log tells it. No client can set this. */
  static final List<ACL> UNKNOWN_ACL = List.of(new ACL(0, new Id("", "unknown")));

  /** Null while nobody observes, as during the superclass's constructor. */
  private @Nullable Consumer<String> observer;

  private Optional<Long> snapshotDigest = Optional.empty();
  private boolean hasSkipped;
  private final Set<Long> newOwners = new HashSet<>();
  private final Set<String> nonAsciiPaths = new HashSet<>();

  /** The digest that came with the snapshot, if nothing was written while that was taken. */
  Optional<Long> snapshotDigest() {
    return snapshotDigest;
  }

  /** Whether a node has been taken past a change that it never had, since this was last asked. */
  boolean takeSkip() {
    boolean had = hasSkipped;
    hasSkipped = false;
    return had;
  }

  /** Whether the session has created an ephemeral, since this was last asked of any. */
  boolean takeNewOwner(long session) {
    boolean has = session != 0 && newOwners.contains(session);
    newOwners.clear();
    return has;
  }

  /** Whether its digest depends on the character set, in whose bytes each path is summed. */
  boolean hasNonAsciiPaths() {
    return !nonAsciiPaths.isEmpty();
  }

  @Override
  public void deserialize(InputArchive in, String tag) throws IOException {
    super.deserialize(in, tag);
    List<String> withUnknownAcls = new ArrayList<>();
    walk(
        "/",
        path -> {
          notePath(path);
          if (!hasKnownAcl(getNode(path))) {
            withUnknownAcls.add(path);
          }
        });
    // All let go of their numbers first, since the table will give those to other ACLs.
    replaceAcls(withUnknownAcls, null);
    replaceAcls(withUnknownAcls, UNKNOWN_ACL);
  }

  /** Gives the path and all below it, each after its parent. */
  void walk(String top, Consumer<String> visitor) {
    Deque<String> left = new ArrayDeque<>(List.of(top));
    while (left.poll() instanceof String path) {
      visitor.accept(path);
      String prefix = path.equals("/") ? path : path + "/";
      getNode(path).getChildren().forEach(name -> left.push(prefix + name));
    }
  }

  /** A node names its ACL by a number, in a table that was written before any node. */
  private boolean hasKnownAcl(DataNode node) {
    try {
      getACL(node);
      return true;
    } catch (RuntimeException notInTheTable) {
      return false;
    }
  }

  private void replaceAcls(List<String> paths, @Nullable List<ACL> acl) throws IOException {
    try {
      for (String path : paths) {
        setACL(path, acl, getNode(path).stat.getAversion());
      }
    } catch (NoNodeException failure) {
      throw new IOException(failure);
    }
  }

  /** The digest leaves out ZooKeeper's own nodes. */
  private void notePath(String path) {
    if (!path.startsWith("/zookeeper/") && path.chars().anyMatch(c -> c > 0x7f)) {
      nonAsciiPaths.add(path);
    }
  }

  /** Another optional part may stand in this one's place, so no checksum is asked for. */
  @Override
  public boolean deserializeZxidDigest(InputArchive in, long snapshotZxid) {
    try {
      if (in.readLong("zxid") == snapshotZxid && in.readInt("version") == DIGEST_VERSION) {
        snapshotDigest = Optional.of(in.readLong("digest"));
      }
    } catch (IOException _) {
      // It has none.
    }
    return false;
  }

  /** From now on the observer is given each path before its node, or its Stat, changes. */
  void observe(Consumer<String> beforeChange) {
    observer = beforeChange;
  }

  @Override
  public void createNode(
      String path,
      byte[] data,
      List<ACL> acl,
      long owner,
      int parentCversion,
      long zxid,
      long time,
      Stat created)
      throws NoNodeException, NodeExistsException {
    announceWithParent(path);
    if (olderNode(path, zxid) != null) {
      // Before 3.6 a race could log a create that then failed.
      throw new NodeExistsException(path);
    } else if (getNode(path) != null) {
      deleteNode(path, zxid);
    }
    newOwners.add(owner);
    if (parentCversion != -1 && olderNode(parentOf(path), zxid) instanceof DataNode parent) {
      hasSkipped |= parentCversion - parent.stat.getCversion() > 1;
    }
    super.createNode(path, data, acl, owner, parentCversion, zxid, time, created);
    notePath(path);
  }

  @Override
  public void deleteNode(String path, long zxid) throws NoNodeException {
    if (getNode(path) == null) {
      // Its parent's Stat changes all the same.
      deleteLeaf(path, zxid);
      return;
    }
    List<String> subtree = new ArrayList<>();
    walk(path, subtree::add);
    for (String each : subtree.reversed()) {
      deleteLeaf(each, zxid);
    }
  }

  private void deleteLeaf(String path, long zxid) throws NoNodeException {
    announceWithParent(path);
    super.deleteNode(path, zxid);
    nonAsciiPaths.remove(path);
  }

  @Override
  public Stat setData(String path, byte[] data, int version, long zxid, long time)
      throws NoNodeException {
    announce(path);
    if (olderNode(path, zxid) instanceof DataNode node) {
      hasSkipped |= version - node.stat.getVersion() > 1;
    }
    return super.setData(path, data, version, zxid, time);
  }

  @Override
  public Stat setACL(String path, @Nullable List<ACL> acl, int version) throws NoNodeException {
    announce(path);
    return super.setACL(path, acl, version);
  }

  @Override
  public void updateQuotaStat(String prefix, long bytes, int count) {
    announce(Quotas.statPath(prefix));
    super.updateQuotaStat(prefix, bytes, count);
  }

  private void announceWithParent(String path) {
    announce(path);
    announce(parentOf(path));
  }

  private static String parentOf(String path) {
    return path.substring(0, Math.max(1, path.lastIndexOf('/')));
  }

  /** A snapshot may have a later node of the same name. ZooKeeper's own change without the log. */
  private @Nullable DataNode olderNode(String path, long zxid) {
    DataNode node = getNode(path);
    return node != null && node.stat.getCzxid() < zxid && !path.startsWith("/zookeeper/")
        ? node
        : null;
  }

  private void announce(String path) {
    if (observer != null) {
      observer.accept(path);
    }
  }
}
