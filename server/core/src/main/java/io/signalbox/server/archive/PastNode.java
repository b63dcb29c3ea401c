package io.signalbox.server.archive;

import io.signalbox.server.schema.Acls;
import io.signalbox.server.schema.Author;
import io.signalbox.server.schema.Lifespan;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.NodeChange;
import io.signalbox.server.transfer.Item;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A node as a {@link Subtree} has replayed it so far. */
final class PastNode {
  final long owner;
  final Lifespan lifespan;
  final long czxid;
  final long ctime;

  /** Null if it comes from a base. */
  @Nullable Author creator;

  NodeChange.Data data;
  byte[] acl;
  long mzxid;
  long mtime;
  long pzxid;
  int version;
  int aversion;
  long counter;
  long children;

  /** The highest numbers that a path has had. Versions go on through the negative ones. */
  record Highest(int version, int aversion, long counter) {
    static final Highest NONE = new Highest(0, 0, 0);

    Highest max(Highest other) {
      return new Highest(
          later(version, other.version),
          later(aversion, other.aversion),
          Math.max(counter, other.counter));
    }

    /** A container is reaped once its counter says that it has had a child, so zero stays. */
    Highest next() {
      return new Highest(
          Node.nextVersion(version), Node.nextVersion(aversion), counter == 0 ? 0 : counter + 1);
    }

    private static int later(int one, int other) {
      return Integer.compareUnsigned(one, other) > 0 ? one : other;
    }
  }

  PastNode(Item.Node item) {
    owner = item.owner();
    lifespan = item.lifespan();
    czxid = item.czxid();
    ctime = item.ctime();
    data = NodeChange.Data.of(item.data());
    acl = Acls.keep(item.acl()).orElseThrow();
    mzxid = item.mzxid();
    mtime = item.mtime();
    pzxid = item.pzxid();
    version = item.version();
    aversion = item.aversion();
    counter = item.childrenCreated();
    children = item.children();
  }

  PastNode(NodeChange change, NodeChange.Created created) {
    owner = created.owner();
    lifespan = created.lifespan();
    czxid = mzxid = pzxid = change.zxid();
    ctime = mtime = change.millis();
    creator = change.author();
    data = created.data();
    acl = created.acl();
    version = created.version();
    aversion = created.aversion();
    counter = created.childrenCreated();
  }

  boolean isEphemeral() {
    return owner != 0;
  }

  Highest numbers() {
    return new Highest(version, aversion, counter);
  }

  boolean hasDataOf(PastNode other) {
    return Arrays.equals(data.bytes(), other.data.bytes());
  }

  byte @Nullable [] data() {
    return data.bytes();
  }

  Item toItem(String path) {
    return new Item.Node(
        path,
        data(),
        Acls.decode(acl),
        owner,
        lifespan,
        czxid,
        mzxid,
        pzxid,
        ctime,
        mtime,
        version,
        aversion,
        counter,
        children);
  }
}
