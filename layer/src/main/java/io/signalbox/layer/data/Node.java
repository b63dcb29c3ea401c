package io.signalbox.layer.data;

import org.apache.zookeeper.data.Stat;

/** A node of the tree, in the three parts that change apart from each other. */
public record Node(Identity identity, Content content, Children children) {
  /** What is at a path that has no node. */
  public static final Node NONE = new Node(null, null, Children.NEVER_ANY);

  /**
   * What only a create, a delete or a change of ACL touches.
   *
   * @param owner the session of an ephemeral node, or zero
   * @param acl as {@link Acls} encodes it
   */
  public record Identity(long czxid, long ctime, long owner, int aversion, byte[] acl) {}

  /**
   * What setData touches.
   *
   * @param length of the data, or -1 if it is null
   * @param data null also if it is big, and lies in chunks that have not been read
   */
  public record Content(long mzxid, long mtime, int version, int length, byte[] data) {
    public static Content of(long mzxid, long mtime, int version, byte[] data) {
      return new Content(mzxid, mtime, version, data == null ? -1 : data.length, data);
    }

    public boolean isAtHand() {
      return data != null || length < 0;
    }
  }

  /**
   * What a child's create or delete touches. Both counts only rise, so siblings add to them without
   * conflict, and deletes do not disturb the sequential suffix, which is {@code created}.
   *
   * @param builtIn children that have always been there
   * @param pzxid zero until the first child
   */
  public record Children(int builtIn, long created, long deleted, long pzxid) {
    public static final Children NEVER_ANY = new Children(0, 0, 0, 0);

    public long count() {
      return builtIn + created - deleted;
    }

    public Children plusOne(long zxid) {
      return new Children(builtIn, created + 1, deleted, zxid);
    }

    public Children minusOne(long zxid) {
      return new Children(builtIn, created, deleted + 1, zxid);
    }
  }

  public boolean exists() {
    return identity != null;
  }

  public long pzxid() {
    return children.pzxid == 0 ? identity.czxid : children.pzxid;
  }

  public Node with(Identity changed) {
    return new Node(changed, content, children);
  }

  public Node with(Content changed) {
    return new Node(identity, changed, children);
  }

  public Node with(Children changed) {
    return new Node(identity, content, changed);
  }

  public Stat stat() {
    return new Stat(
        identity.czxid,
        content.mzxid,
        identity.ctime,
        content.mtime,
        content.version,
        (int) (2 * children.created - children.count()),
        identity.aversion,
        identity.owner,
        Math.max(0, content.length),
        (int) children.count(),
        pzxid());
  }
}
