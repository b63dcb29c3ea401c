package io.signalbox.server.schema.cluster;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Row;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.nodes.Node;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a node from getting a version again that it had in lost history, where a client may have
 * read it. A loss rewrites no node. Each skips the loss's margin when it is next changed, so a
 * version that was kept stays good for a conditional write
 * (journal/bugs/recovery/bug-lost-versions-came-again.md). Servers have this as a marker.
 */
public record VersionSkips(List<Skip> skips, NameOffsets names) {
  public static final VersionSkips NONE = new VersionSkips(List.of(), NameOffsets.NONE);

  private static final Key MARKER = Keyspace.registrations(Keyspace.VERSION_SKIPS);

  /** History was lost after the zxid, in which a node may have had so many versions. */
  public record Skip(long lastZxid, long versions) {}

  /** Whether the next set of the node is its first since a loss. */
  public boolean isDue(Node node) {
    return since(node.content().mzxid()) > 0;
  }

  public int nextVersion(Node node) {
    return Node.nextVersion(highestVersion(node));
  }

  /** The highest that it may have had, in lost history too. */
  public int highestVersion(Node node) {
    int version = node.content().version();
    return (int) (version + Margin.stepFrom(version, since(node.content().mzxid())));
  }

  public int nextAclVersion(Node node) {
    return Node.nextVersion(highestAclVersion(node));
  }

  /**
   * No zxid tells when an ACL was set. They are set so seldom that a floor will do. It counts the
   * losses before the node's own life too, since an undo passes a version on to a new node.
   */
  public int highestAclVersion(Node node) {
    int version = node.identity().aversion();
    return since(node.identity().czxid()) == 0
        ? version
        : Math.max(version, (int) Margin.stepFrom(0, since(0)));
  }

  /** For a Stat. The cversion of a parent counts the names that an offset has skipped under it. */
  public Node shown(Node node) {
    if (skips.isEmpty() || node.children().created() == 0) {
      return node;
    }
    long skipped = shownNames(node.identity().czxid(), node.children().created());
    return node.with(node.children().skipping(skipped, node.pzxid()));
  }

  /** How many that is. */
  public long shownNames(long czxid, long childrenCreated) {
    return childrenCreated == 0 ? 0 : Math.min(Margin.stepFrom(0, since(czxid)), names.of(czxid));
  }

  /** A negative zxid is one of the transaction under way. */
  private long since(long zxid) {
    long versions = 0;
    for (int i = 0; i < skips.size(); i++) {
      versions += zxid >= 0 && zxid <= skips.get(i).lastZxid ? skips.get(i).versions : 0;
    }
    return versions;
  }

  public static VersionSkips in(List<Row> markers) {
    for (int i = 0; i < markers.size(); i++) {
      if (markers.get(i).key().equals(MARKER)) {
        List<Skip> skips = new ArrayList<>();
        for (ByteBuffer in = markers.get(i).valueBuffer(); in.hasRemaining(); ) {
          skips.add(new Skip(in.getLong(), in.getLong()));
        }
        return new VersionSkips(skips, NameOffsets.in(markers));
      }
    }
    return NONE;
  }

  static void announce(List<Skip> skips, TransactionBuilder into) {
    if (!skips.isEmpty()) {
      ByteBuffer out = ByteBuffer.allocate(2 * Long.BYTES * skips.size());
      skips.forEach(it -> out.putLong(it.lastZxid).putLong(it.versions));
      into.add(new Mutation.Set(MARKER, out.array()));
    }
  }
}
