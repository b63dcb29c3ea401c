package io.signalbox.server.schema.nodes;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.Bytes;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Permission;
import io.signalbox.server.schema.cluster.NameOffsets;
import io.signalbox.server.schema.keys.Versionstamps;
import io.signalbox.server.schema.sessions.ClusterView;
import java.util.Arrays;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * A node of the tree, in the parts that change apart from each other.
 *
 * @param mark null unless writers have fought over it
 */
public record Node(
    @Nullable Identity identity,
    @Nullable Content content,
    Children children,
    @Nullable ContentionMark mark) {
  /** What is at a path that has no node. */
  public static final Node NONE = new Node(null, null, Children.NEVER_ANY, null);

  /** The version after this one, of data or of an ACL. It is never -1, which means any. */
  public static int nextVersion(int version) {
    return version == -2 ? 0 : version + 1;
  }

  /**
   * What only a create, a delete or a change of ACL touches.
   *
   * @param owner the session of an ephemeral node, or zero
   * @param acl as {@link Acls} encodes it
   */
  public record Identity(
      long czxid, long ctime, long owner, Lifespan lifespan, int aversion, byte[] acl) {
    public Identity withAcl(byte[] other, int itsVersion) {
      return new Identity(czxid, ctime, owner, lifespan, itsVersion, other);
    }

    public Identity persistent() {
      return with(Lifespan.UNLIMITED);
    }

    public Identity with(Lifespan other) {
      return new Identity(czxid, ctime, owner, other, aversion, acl);
    }
  }

  /**
   * What setData touches.
   *
   * @param length of the data, or -1 if it is null
   * @param source has the data at the offset. It is null also if they are big, and lie in chunks
   *     that have not been read.
   */
  public record Content(
      long mzxid, long mtime, int version, int length, byte @Nullable [] source, int offset) {
    /** Far more sets of one node than can commit while a read version lasts. */
    private static final int MAX_UNSEEN_SETS = 1 << 23;

    public static Content of(long mzxid, long mtime, int version, byte @Nullable [] data) {
      return new Content(mzxid, mtime, version, data == null ? -1 : data.length, data, 0);
    }

    /** Null unless they are {@linkplain #isAtHand at hand}. It may make a copy. */
    public byte @Nullable [] data() {
      return source == null || source.length == length
          ? source
          : Arrays.copyOfRange(source, offset, offset + length);
    }

    /** For data that are at hand. Returns where they end. */
    public int copyData(byte[] to, int at) {
      if (source == null) {
        return at;
      }
      System.arraycopy(source, offset, to, at, length);
      return at + length;
    }

    /** Whether the node has had that version, and so never will again. Versions may wrap. */
    public boolean hasPassed(int expected) {
      return version - expected > 0;
    }

    /** Whether sets that do not see each other could take the version to -1. */
    public boolean isAboutToWrap() {
      return version < 0 && version > -MAX_UNSEEN_SETS;
    }

    public boolean isAtHand() {
      return source != null || length < 0;
    }
  }

  /**
   * What a child's create or delete touches. The counts only rise, so siblings add to them without
   * conflict, and deletes do not disturb the sequential suffix, which is {@code created}.
   *
   * @param builtIn children that have always been there
   * @param common creates, less those that are {@code reserved}
   * @param reserved creates by transactions that were decided ahead of time
   * @param pzxid zero until the first child
   */
  public record Children(int builtIn, long common, long reserved, long deleted, long pzxid) {
    public static final Children NEVER_ANY = new Children(0, 0, 0, 0, 0);

    public long created() {
      return common + reserved;
    }

    public long count() {
      return builtIn + created() - deleted;
    }

    /** ZooKeeper's cversion. */
    int version() {
      return (int) (2 * created() - count());
    }

    public Children plusOne(long zxid, boolean isReserved) {
      return new Children(
          builtIn, common + (isReserved ? 0 : 1), reserved + (isReserved ? 1 : 0), deleted, zxid);
    }

    /** As if so many more had come and gone. */
    public Children skipping(long names, long zxid) {
      return new Children(builtIn, common + names, reserved, deleted + names, zxid);
    }

    public Children minusOne(long zxid) {
      return new Children(builtIn, common, reserved, deleted + 1, zxid);
    }
  }

  /**
   * Says that writers have conflicted on the node, and should all send their batches to one owner.
   * Clients never see it.
   *
   * @param colocated whether it has the routing key that all colocated nodes share, and not its own
   *     path
   * @param whole whether even those who delete its children must go
   */
  public record ContentionMark(long versionstamp, boolean colocated, boolean whole) {
    /** A mark for the current transaction to write. */
    public static ContentionMark drafted(boolean colocated, boolean whole) {
      return new ContentionMark(Versionstamps.pending(0), colocated, whole);
    }

    /** A drafted mark that asks for all that either of the two does. */
    public ContentionMark with(ContentionMark other) {
      return drafted(colocated || other.colocated, whole || other.whole);
    }

    public boolean includes(ContentionMark other) {
      return (colocated || !other.colocated) && (whole || !other.whole);
    }
  }

  public boolean exists() {
    return identity != null;
  }

  /** Only a node that exists may be asked. */
  @Override
  public Identity identity() {
    return requireNonNull(identity, "there is no node");
  }

  /** Only a node that exists may be asked. */
  @Override
  public Content content() {
    return requireNonNull(content, "there is no node");
  }

  /** Whether nothing has replaced the identity since the other state. Either may be absent. */
  public boolean sharesIdentityWith(Node other) {
    return identity == other.identity;
  }

  /** The same for the content. */
  public boolean sharesContentWith(Node other) {
    return content == other.content;
  }

  /** Whether both are states of one node, which was not deleted between them. */
  public boolean isSameNodeAs(Node other) {
    return exists() && other.exists() && identity().czxid == other.identity().czxid;
  }

  /**
   * Whether a full store must refuse to put this in the other's place. New data count unless they
   * are under half as long, since a store keeps the old ones for a while too.
   */
  public boolean outgrows(Node before) {
    return exists()
        && (identity != before.identity
            || (content != before.content
                && 2L * Math.max(0, content().length) >= before.content().length));
  }

  /** For a node that exists. The answer rests on its identity. */
  public boolean allows(Permission permission, Caller caller) {
    return Acls.allow(identity().acl, permission, caller);
  }

  /** The number of its next sequential child, before any {@link NameOffsets}. */
  public long nextName() {
    return children.created() + identity().lifespan.firstName();
  }

  /** Its counter must stay zero: any other says that it has had a child, and has it reaped. */
  public boolean isUnusedContainer() {
    return identity().lifespan.isContainer() && children.created() == 0;
  }

  /** For a container. */
  public Node withFirstName(long number) {
    return with(identity().with(Lifespan.ofContainer(number)));
  }

  public long pzxid() {
    return children.pzxid == 0 ? identity().czxid : children.pzxid;
  }

  public Node with(Identity changed) {
    return new Node(changed, content, children, mark);
  }

  public Node with(Content changed) {
    return new Node(identity, changed, children, mark);
  }

  public Node with(Children changed) {
    return new Node(identity, content, changed, mark);
  }

  public Node with(ContentionMark changed) {
    return new Node(identity, content, children, changed);
  }

  /** The mark, unless there is none or it has lapsed. */
  public @Nullable ContentionMark liveMark(ClusterView clusterView) {
    return mark != null && mark.versionstamp > clusterView.lapsedThrough() ? mark : null;
  }

  /** Writes its Stat as it goes on the wire, and returns where that ends. */
  public int putStat(byte[] to, int at) {
    Identity identity = identity();
    Content content = content();
    at = Bytes.putLong(to, at, identity.czxid);
    at = Bytes.putLong(to, at, content.mzxid);
    at = Bytes.putLong(to, at, identity.ctime);
    at = Bytes.putLong(to, at, content.mtime);
    at = Bytes.putInt(to, at, content.version);
    at = Bytes.putInt(to, at, children.version());
    at = Bytes.putInt(to, at, identity.aversion);
    at = Bytes.putLong(to, at, identity.owner);
    at = Bytes.putInt(to, at, Math.max(0, content.length));
    at = Bytes.putInt(to, at, (int) children.count());
    return Bytes.putLong(to, at, pzxid());
  }

  public Stat stat() {
    Identity identity = identity();
    Content content = content();
    return new Stat(
        identity.czxid,
        content.mzxid,
        identity.ctime,
        content.mtime,
        content.version,
        children.version(),
        identity.aversion,
        identity.owner,
        Math.max(0, content.length),
        (int) children.count(),
        pzxid());
  }
}
