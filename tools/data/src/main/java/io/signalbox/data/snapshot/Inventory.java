package io.signalbox.data.snapshot;

import static java.util.stream.Collectors.toSet;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.signalbox.data.item.Item;
import io.signalbox.data.item.ItemChange;
import io.signalbox.data.item.ItemFormat;
import io.signalbox.protocol.Call;
import io.signalbox.protocol.Handshake;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Acls;
import io.signalbox.server.schema.nodes.Quotas;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A summary of all the items of one moment, whatever their order. Taking it shows that they can be
 * loaded, before a store is touched. Taking it again from the store shows that they were.
 */
public final class Inventory {
  private final Hasher64 hasher = Hashing.komihash5_0();
  private final Map<Long, Item.Session> sessions = new LinkedHashMap<>();
  private final Map<Long, Integer> ephemeralsByOwner = new HashMap<>();
  private final Set<String> quotaPaths = new HashSet<>();
  private long zxid;
  private long nodes;
  private long ephemerals;
  private long children;
  private long sumOfHashes;
  private Optional<Item.Rules> rules = Optional.empty();

  /** An empty one, for items that show the moment of this zxid. */
  public Inventory(long zxid) {
    this.zxid = zxid;
  }

  /** Throws {@link TransferFailure} unless the items can be loaded. */
  public static Inventory of(long zxid, Iterator<Item> items) {
    Inventory inventory = new Inventory(zxid);
    items.forEachRemaining(inventory::add);
    inventory.requireWhole();
    return inventory;
  }

  public long zxid() {
    return zxid;
  }

  public Set<Long> liveSessions() {
    return sessions().stream().filter(Item.Session::live).map(Item.Session::id).collect(toSet());
  }

  /** Throws {@link TransferFailure} if no store could hold the item. */
  public void add(Item item) {
    switch (item) {
      case Item.Node node -> addNode(node);
      case Item.Session session -> addSession(session);
      case Item.Rules all -> rules = Optional.of(all);
    }
    sumOfHashes += hash(item);
  }

  /** Throws {@link TransferFailure} if the items seem to be of different moments. */
  public void requireWhole() {
    if (children != nodes - 1) {
      throw new TransferFailure(
          "%,d nodes that have %,d children between them are no tree".formatted(nodes, children));
    }
    Set<Long> missing = new HashSet<>(ephemeralsByOwner.keySet());
    missing.removeAll(sessions.keySet());
    for (long owner : missing) {
      throw new TransferFailure("the session 0x%x owns nodes, but is missing".formatted(owner));
    }
  }

  /**
   * Throws {@link TransferFailure} if a store would pass over some quota. That is for ZooKeeper's
   * items: a copy of a store must be taken as it is.
   */
  public void requireQuotasWithinLimits() {
    if (quotaPaths.size() > Quotas.MAX_QUOTAS) {
      throw new TransferFailure(
          "cannot take %,d quotas, since only %,d are enforced: delete some under %s"
              .formatted(quotaPaths.size(), Quotas.MAX_QUOTAS, Quotas.TREE));
    }
    for (String path : quotaPaths) {
      if (path.length() > Quotas.MAX_PATH_CHARS) {
        throw new TransferFailure(
            "cannot take the quota on %.400s: its path has over %d characters"
                .formatted(path, Quotas.MAX_PATH_CHARS));
      }
    }
  }

  @Override
  public String toString() {
    return describeWithOnly(sessions.keySet());
  }

  /** As {@link #toString}, less all other sessions and their ephemerals. */
  public String describeWithOnly(Set<Long> keptSessions) {
    long kept = keptSessions.stream().mapToLong(it -> ephemeralsByOwner.getOrDefault(it, 0)).sum();
    return "%,d nodes (%,d ephemeral) and %,d sessions, as of zxid 0x%x"
        .formatted(nodes - ephemerals + kept, kept, keptSessions.size(), zxid);
  }

  public long size() {
    return nodes + sessions.size();
  }

  public Optional<Item.Rules> rules() {
    return rules;
  }

  public Collection<Item.Session> sessions() {
    return sessions.values();
  }

  /** Makes it the summary of a later moment. */
  public void update(List<ItemChange> changes, long laterZxid) {
    zxid = laterZxid;
    for (ItemChange change : changes) {
      change.before().ifPresent(this::remove);
      change.after().ifPresent(this::add);
    }
  }

  public boolean matches(Inventory other) {
    return size() == other.size() && sumOfHashes == other.sumOfHashes;
  }

  private void remove(Item item) {
    switch (item) {
      case Item.Node node -> {
        nodes--;
        Quotas.limitedBy(node.path()).ifPresent(quotaPaths::remove);
        children -= node.children();
        if (node.owner() != 0) {
          ephemerals--;
          ephemeralsByOwner.compute(node.owner(), (_, count) -> count == 1 ? null : count - 1);
        }
      }
      case Item.Session session -> sessions.remove(session.id());
      case Item.Rules _ -> rules = Optional.empty();
    }
    sumOfHashes -= hash(item);
  }

  private long hash(Item item) {
    // A session's limit is kept with its heartbeat, which it gets only once all is verified.
    ByteBuffer bytes =
        ItemFormat.encode(item instanceof Item.Session session ? session.unlimited() : item);
    return hasher.hashBytesToLong(bytes.array(), bytes.arrayOffset(), bytes.limit());
  }

  private void addNode(Item.Node node) {
    require(Paths.isValid(node.path()), node, "its path is too long, or not valid");
    require(
        node.data() == null || node.data().length <= Call.MAX_FRAME_BYTES,
        node,
        "it has over 8 MiB of data");
    require(Acls.keep(node.acl()).isPresent(), node, "its ACL is too long");
    require(
        isPast(node.czxid()) && isPast(node.mzxid()) && isPast(node.pzxid()),
        node,
        "it is newer than the rest, so a part of the log is missing");
    nodes++;
    Quotas.limitedBy(node.path()).ifPresent(quotaPaths::add);
    children += node.children();
    if (node.owner() != 0) {
      ephemerals++;
      ephemeralsByOwner.merge(node.owner(), 1, Integer::sum);
    }
  }

  private void addSession(Item.Session session) {
    if (session.password() == null || session.password().length != Handshake.PASSWORD_BYTES) {
      throw new TransferFailure("the session 0x%x has no password".formatted(session.id()));
    }
    sessions.put(session.id(), session);
  }

  private boolean isPast(long itsZxid) {
    return itsZxid >= 0 && itsZxid <= zxid;
  }

  private static void require(boolean condition, Item.Node node, String otherwise) {
    if (!condition) {
      throw new TransferFailure(
          "cannot take the node %.200s: %s".formatted(node.path(), otherwise));
    }
  }
}
