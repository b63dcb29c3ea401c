package io.signalbox.data.item;

import io.signalbox.server.schema.keys.ItemId;
import io.signalbox.server.schema.nodes.Lifespan;
import io.signalbox.server.schema.nodes.Nodes;
import java.util.List;
import org.apache.zookeeper.data.ACL;
import org.jspecify.annotations.Nullable;

/** A node, a session or the rules, whole, and apart from how any store keeps it. */
public sealed interface Item {
  ItemId itemId();

  /** The item for a reader that knows no {@link Lifespan#firstName}. */
  default Item withoutFirstName() {
    return this;
  }

  /** All the limits and bans, if there are any. */
  record Rules(byte[] bytes) implements Item {
    @Override
    public ItemId itemId() {
      return new ItemId.Rules();
    }
  }

  /**
   * A node with its data, its ACL and its Stat.
   *
   * @param data may be null
   * @param owner the session of an ephemeral node, or zero
   * @param childrenCreated how many it has ever had, which is the next sequential suffix
   */
  record Node(
      String path,
      byte @Nullable [] data,
      List<ACL> acl,
      long owner,
      Lifespan lifespan,
      long czxid,
      long mzxid,
      long pzxid,
      long ctime,
      long mtime,
      int version,
      int aversion,
      long childrenCreated,
      long children)
      implements Item {
    /** One of the nodes that an empty store has, as it has it. */
    public static Node builtIn(String path) {
      return Items.builtIn(path);
    }

    /** As a copy of the tree has it: see {@link Nodes#CONFIG}. */
    Node withoutAddresses() {
      if (!path.equals(Nodes.CONFIG)) {
        return this;
      }
      Node blank = builtIn(path);
      return new Node(
          path,
          blank.data,
          acl,
          owner,
          lifespan,
          czxid,
          blank.mzxid,
          pzxid,
          ctime,
          blank.mtime,
          blank.version,
          aversion,
          childrenCreated,
          children);
    }

    public Node withChildrenCreated(long count) {
      return with(lifespan, count);
    }

    Node withVersions(int ofData, int ofAcl) {
      return new Node(
          path,
          data,
          acl,
          owner,
          lifespan,
          czxid,
          mzxid,
          pzxid,
          ctime,
          mtime,
          ofData,
          ofAcl,
          childrenCreated,
          children);
    }

    /** For a container. If that has had a child, its next sequential name stays the same. */
    Node withFirstName(long number) {
      long count = childrenCreated == 0 ? 0 : childrenCreated + lifespan.firstName() - number;
      return with(Lifespan.ofContainer(number), count);
    }

    @Override
    public Node withoutFirstName() {
      return lifespan.firstName() == 0 ? this : withFirstName(0);
    }

    private Node with(Lifespan other, long count) {
      return new Node(
          path, data, acl, owner, other, czxid, mzxid, pzxid, ctime, mtime, version, aversion,
          count, children);
    }

    @Override
    public ItemId itemId() {
      return new ItemId.Path(path);
    }
  }

  /**
   * What a client needs to resume its session.
   *
   * @param live false if it has ended, and some of its ephemerals are yet to be removed
   * @param seenLimit if it was loaded and its client has not come since, the zxid that the load
   *     showed. If it has been silent since a cold start of the store, the last zxid before that. A
   *     client that has seen more has seen what was lost, however often it is moved on.
   * @param isRestored whether it has such a limit from a backup or a cold start. Then only its
   *     client can tell whether anything was lost.
   */
  record Session(
      long id, boolean live, int timeoutMillis, byte[] password, long seenLimit, boolean isRestored)
      implements Item {
    static final long NO_LIMIT = Long.MAX_VALUE;

    public Session(long id, boolean live, int timeoutMillis, byte[] password) {
      this(id, live, timeoutMillis, password, NO_LIMIT);
    }

    public Session(long id, boolean live, int timeoutMillis, byte[] password, long seenLimit) {
      this(id, live, timeoutMillis, password, seenLimit, false);
    }

    public boolean isLimited() {
      return seenLimit != NO_LIMIT;
    }

    public Session unlimited() {
      return limitedTo(NO_LIMIT, false);
    }

    Session limitedTo(long zxid, boolean byRestore) {
      return new Session(id, live, timeoutMillis, password, zxid, byRestore);
    }

    @Override
    public ItemId itemId() {
      return new ItemId.Session(id);
    }
  }
}
