package io.signalbox.importer;

import static java.util.Objects.requireNonNull;

import io.signalbox.data.item.Item;
import io.signalbox.data.item.ItemCounters;
import io.signalbox.data.snapshot.Backup;
import io.signalbox.data.snapshot.Inventory;
import io.signalbox.server.auth.ZooKeeperPasswords;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.cluster.VersionSkips;
import io.signalbox.server.schema.keys.ItemId;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Lifespan;
import io.signalbox.server.schema.nodes.SequentialName;
import io.signalbox.server.schema.sessions.Passwords;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.StatPersisted;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.EphemeralType;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.ZxidUtils;

/** Gathers items in memory, and has ZooKeeper's own code write them as one snapshot. */
final class Export implements Backup.Sink {
  /** ZooKeeper's default jute.maxbuffer. */
  private static final int USUAL_MAX_DATA_BYTES = 0xfffff;

  private final Map<ItemId, Item> items = new HashMap<>();
  private final Set<String> warnings = new LinkedHashSet<>();

  /** The live sessions whose passwords ZooKeeper will refuse. */
  private final Set<Long> lockedOut = new HashSet<>();

  private boolean mayWrapCounters;
  private boolean mayEndSessions;
  private int trustedMillis;

  @Override
  public void add(Item item) {
    items.put(item.itemId(), item.withoutFirstName());
  }

  @Override
  public void revise(ItemId itemId, Optional<Item> item) {
    items.compute(itemId, (_, _) -> item.map(Item::withoutFirstName).orElse(null));
  }

  /** ZooKeeper makes a sequential name of the counter alone. */
  void addToCounters(NameOffsets offsets) {
    items.replaceAll((_, item) -> ItemCounters.addOffset(item, offsets));
  }

  /** ZooKeeper would give a node the versions again that it may have had in lost history. */
  void skipVersions(VersionSkips skips) {
    items.replaceAll(
        (_, item) -> {
          Item raised = ItemCounters.withVersionsSkipped(item, skips);
          if (raised != item) {
            warnings.add(
                "this tree has lost history, so versions that may have been used there are skipped."
                    + " A write that names a version from before the export may be refused once");
          }
          return raised;
        });
  }

  /** Has {@link #write} warn of a sequential counter that does not fit, and not refuse it. */
  void letCountersWrap() {
    mayWrapCounters = true;
  }

  /**
   * For items that lack later writes. ZooKeeper would give a session back to a client that has seen
   * those, and believes in a lock that is not there.
   */
  void endSessions() {
    items.replaceAll(
        (_, item) ->
            item instanceof Item.Session session
                ? new Item.Session(session.id(), false, session.timeoutMillis(), session.password())
                : item);
  }

  /** Has {@link #write} end the sessions that it would otherwise refuse to give to ZooKeeper. */
  void endDoubtfulSessions() {
    mayEndSessions = true;
  }

  /**
   * Writes the items, which show the moment of the zxid, into an empty folder, and sums up what it
   * wrote.
   */
  String write(long zxid, Path folder) throws IOException {
    Inventory inventory = Inventory.of(zxid, items.values().iterator());
    // To ZooKeeper a zxid's high half is an epoch, and the low half must have room to count in.
    long firstZxid = ZxidUtils.makeZxid(ZxidUtils.getEpochFromZxid(zxid) + 1, 0);
    Map<Long, Integer> timeoutsMillis = liveSessions();
    Path file = folder.resolve(Util.makeSnapshotName(firstZxid));
    try {
      DataTree tree = buildTree(timeoutsMillis.keySet(), firstZxid);
      new FileSnap(folder.toFile()).serialize(tree, timeoutsMillis, file.toFile(), true);
    } catch (KeeperException failure) {
      throw new TransferFailure("the nodes are no tree: " + failure.getMessage());
    }
    return inventory.describeWithOnly(timeoutsMillis.keySet());
  }

  /** For how long clients may trust the locks that {@link #write} has left out. */
  Duration trustInOmittedLocks() {
    return Duration.ofMillis(trustedMillis);
  }

  /** What the operator must know or do before ZooKeeper starts. */
  Set<String> warnings() {
    return warnings;
  }

  private Map<Long, Integer> liveSessions() {
    Map<Long, Integer> timeoutsMillis = new HashMap<>();
    int doubtful = 0;
    for (Item item : items.values()) {
      if (item instanceof Item.Session session && session.live()) {
        boolean isAccepted = Arrays.equals(session.password(), ZooKeeperPasswords.of(session.id()));
        if (Passwords.isWithheld(session.password())) {
          // ZooKeeper derives a password from the id, and its client may still have that one.
          trustedMillis = Math.max(trustedMillis, session.timeoutMillis());
          warnings.add(
              "sessions that an eviction, a restore or a promotion has taken from their clients have yet to expire. An export leaves them out, and waits for their timeouts");
        } else if (isAccepted && session.isRestored()) {
          doubtful++;
          trustedMillis = Math.max(trustedMillis, session.timeoutMillis());
        } else {
          timeoutsMillis.put(session.id(), session.timeoutMillis());
          if (!isAccepted) {
            lockedOut.add(session.id());
          }
        }
      }
    }
    if (doubtful > 0) {
      String problem =
          "%,d sessions have not reconnected since a restore or a cold start of the store, which may have lost their locks"
              .formatted(doubtful);
      if (!mayEndSessions) {
        throw new TransferFailure(
            problem
                + ", and ZooKeeper would revive them. Let the servers run until those have come"
                + " or expired, or end them with --force");
      }
      warnings.add(
          problem
              + ". They and their ephemerals are left out, and an export waits for their timeouts");
    }
    if (!lockedOut.isEmpty()) {
      warnings.add(
          "%,d of %,d sessions have a password that ZooKeeper will not accept, and will expire there."
                  .formatted(lockedOut.size(), timeoutsMillis.size())
              + " To keep them, restart the servers with session.exportable=true and export again");
    }
    leaveQueuesIfNeeded(timeoutsMillis);
    return timeoutsMillis;
  }

  /**
   * A client whose password ZooKeeper refuses would take a lock with its old place in a queue. So
   * would any that gives its session up while an export waits for omitted locks. Their sessions are
   * left out too, or a patient client would resume one whose lock is gone.
   */
  private void leaveQueuesIfNeeded(Map<Long, Integer> timeoutsMillis) {
    Set<Long> queued = new HashSet<>();
    for (Item item : items.values()) {
      if (item instanceof Item.Node node
          && timeoutsMillis.containsKey(node.owner())
          && items.get(new ItemId.Path(Paths.parent(node.path()))) instanceof Item.Node parent
          && SequentialName.isBelow(node.path(), parent.childrenCreated())) {
        queued.add(node.owner());
      }
    }
    if (trustedMillis > 0 || queued.stream().anyMatch(lockedOut::contains)) {
      for (long session : queued) {
        trustedMillis = Math.max(trustedMillis, requireNonNull(timeoutsMillis.remove(session)));
        warnings.add(
            "all sessions that own sequential ephemerals are left out, and an export waits for their timeouts");
      }
    }
  }

  private DataTree buildTree(Set<Long> liveSessions, long firstZxid) throws KeeperException {
    List<Item.Node> nodes = new ArrayList<>();
    for (Item item : items.values()) {
      if (item instanceof Item.Node node) {
        nodes.add(node);
      }
    }
    nodes.sort(Comparator.comparingInt(node -> node.path().length()));
    DataTree tree =
        new DataTree() {
          // ZooKeeper counts each quota afresh when it loads a snapshot.
          @Override
          public void updateQuotaStat(String prefix, long bytes, int count) {}

          @Override
          public boolean serializeZxidDigest(OutputArchive out) {
            return false;
          }

          // This follows the digest, so a reader would take it for one.
          @Override
          public boolean serializeLastProcessedZxid(OutputArchive out) {
            return false;
          }
        };
    for (Item.Node node : nodes) {
      plant(node, tree);
    }
    // Creating a child moves its parent's Stat, so the Stats come afterwards.
    nodes.forEach(node -> tree.getNode(node.path()).stat = stat(node));
    // An ensemble's leader would delete these as it starts, but without telling its followers.
    for (Item.Node node : nodes) {
      if (node.owner() != 0 && !liveSessions.contains(node.owner())) {
        tree.deleteNode(node.path(), firstZxid);
      }
    }
    return tree;
  }

  private void plant(Item.Node node, DataTree tree) throws KeeperException {
    if (tree.getNode(node.path()) == null) {
      tree.createNode(node.path(), node.data(), node.acl(), 0, -1, 0, 0);
    } else {
      tree.setData(node.path(), node.data(), 0, 0, 0);
      tree.setACL(node.path(), node.acl(), 0);
    }
    if (node.childrenCreated() > Integer.MAX_VALUE) {
      String problem =
          "%.200s has had %,d children, and ZooKeeper cannot count so far: new sequential names"
                  .formatted(node.path(), node.childrenCreated())
              + " there would sort before the old";
      if (!mayWrapCounters) {
        throw new TransferFailure(problem + ". Make that node anew, or export with --force");
      }
      warnings.add(problem);
    }
    if (node.lifespan().hasTtl()) {
      warnings.add(
          "some nodes have a TTL. ZooKeeper deletes those as it starts, unless it has"
              + " extendedTypesEnabled=true");
    }
    if (node.data() != null && node.data().length > USUAL_MAX_DATA_BYTES) {
      warnings.add("some nodes have over 1 MB of data, so ZooKeeper needs a higher jute.maxbuffer");
    }
  }

  private static StatPersisted stat(Item.Node node) {
    return new StatPersisted(
        node.czxid(),
        node.mzxid(),
        node.ctime(),
        node.mtime(),
        node.version(),
        (int) node.childrenCreated(),
        node.aversion(),
        owner(node),
        node.pzxid());
  }

  /** ZooKeeper keeps a node's lifespan where it keeps an ephemeral's owner. */
  private static long owner(Item.Node node) {
    if (node.lifespan().equals(Lifespan.CONTAINER)) {
      return EphemeralType.CONTAINER_EPHEMERAL_OWNER;
    }
    return node.lifespan().hasTtl()
        ? EphemeralType.TTL.toEphemeralOwner(node.lifespan().ttlMillis())
        : node.owner();
  }
}
