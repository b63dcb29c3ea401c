package io.signalbox.server.tree;

import io.signalbox.server.quota.QuotaCache;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.events.PersistentWatchRegistry;
import io.signalbox.server.schema.events.UndoNote;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.WatchFilter;
import io.signalbox.server.schema.nodes.Lifespan;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes.Aspect;
import io.signalbox.server.schema.nodes.ReapCandidates.Candidate;
import io.signalbox.server.schema.nodes.SequentialName;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives a path the data and the ACL that a node once had, for no client and whatever the ACLs and
 * quotas. Watchers hear of it as of any create or set.
 *
 * @param version what the node's version is to be, if it is created or its data are set
 * @param aversion the same for its ACL
 * @param counter the least that its next sequential name is to have
 * @param overwrites whether a node that is there gets more than the counter
 * @param awaitsChildren whether some are to follow, until when a new container must not be reaped
 * @param formerPath null unless it is created here because another node has its sequential name
 */
public record PutBack(
    String path,
    byte @Nullable [] data,
    byte[] acl,
    Lifespan lifespan,
    int version,
    int aversion,
    long counter,
    boolean overwrites,
    boolean awaitsChildren,
    @Nullable String formerPath) {
  /** After this long a container waits no more for an undo, which may have been killed. */
  public static final Duration TIME_FOR_CHILDREN = Duration.ofHours(1);

  /** One that only raises the counter of a node which is there. */
  public static PutBack raising(String path, long counter) {
    return new PutBack(
        path, null, new byte[0], Lifespan.UNLIMITED, 0, 0, counter, false, false, null);
  }

  /**
   * One transaction, for a process that has no tail, and so looks for every watch and quota that
   * could concern it. A node whose parent is missing is passed over. It may miss.
   */
  public static TransactionBuilder transaction(
      List<PutBack> nodes, Author author, long nowMillis, ReadView view, QuotaCache quotas) {
    Failover.requireNotStopped(view.get(ChangeStream.markers()));
    var anyWatch = new PersistentWatchRegistry.Copy(WatchFilter.saturated(), true);
    var txn = ToolTransactions.begin(view, quotas, anyWatch, nowMillis, StoreRoom.AMPLE);
    for (PutBack node : nodes) {
      txn.actFor(node.signedBy(author));
      node.apply(txn);
    }
    TransactionBuilder builder = txn.finish(false);
    for (PutBack node : nodes) {
      if (node.awaitsChildren && node.lifespan.isContainer()) {
        Candidate candidate = Candidate.drafted(node.path, Lifespan.CONTAINER);
        view.tables().candidates().remove(candidate, builder);
        view.tables()
            .candidates()
            .add(candidate.dated(nowMillis + TIME_FOR_CHILDREN.toMillis()), builder);
      }
    }
    return builder;
  }

  /** About what it adds to a transaction. */
  public int weightBytes() {
    return TreeTransaction.weightBytes(path)
        + 4 * acl.length
        + (data == null ? 0 : 2 * data.length);
  }

  private Author signedBy(Author author) {
    if (formerPath == null) {
      return author;
    }
    var formerNumber = OptionalLong.of(SequentialName.of(formerPath).number());
    return new UndoNote(UndoNote.of(author).overwrites(), formerNumber).by(author);
  }

  void apply(TreeTransaction txn) {
    Node before = txn.node(path, Aspect.IDENTITY);
    if (!before.exists()) {
      create(txn);
      return;
    }
    if (overwrites) {
      overwrite(txn);
    }
    // Others' creates can only add to the counter, so this need not conflict with them.
    Node node = txn.node(path, Aspect.IDENTITY);
    long lacking = Math.max(counter, before.nextName()) - node.nextName();
    if (lacking > 0 && node.isUnusedContainer()) {
      txn.setFirstName(path, counter);
    } else if (lacking > 0) {
      txn.raiseCounter(path, lacking);
    }
  }

  private void create(TreeTransaction txn) {
    if (formerPath != null) {
      // Once the other node has gone, another run may put this one back there.
      var _ = txn.node(formerPath, Aspect.IDENTITY);
    }
    if (txn.node(Paths.parent(path), Aspect.IDENTITY).exists()) {
      txn.putChild(
          Paths.parent(path),
          path,
          new Node(
              new Node.Identity(txn.zxid(), txn.nowMillis(), 0, lifespan, aversion, acl),
              Node.Content.of(txn.zxid(), txn.nowMillis(), version, data),
              counter == 0
                  ? Node.Children.NEVER_ANY
                  : Node.Children.NEVER_ANY.skipping(counter, txn.zxid()),
              null));
    }
  }

  private void overwrite(TreeTransaction txn) {
    Node node = txn.node(path, Aspect.IDENTITY);
    // The ACL goes first, so that only those who could read the old data hear of them.
    if (!Arrays.equals(node.identity().acl(), acl)) {
      node = node.with(node.identity().withAcl(acl, aversion));
      txn.putAcl(path, node);
    }
    if (!Arrays.equals(txn.data(path, node), data)) {
      txn.putData(path, node.with(Node.Content.of(txn.zxid(), txn.nowMillis(), version, data)));
    }
    if (node.identity().lifespan().isLimited() && !lifespan.isLimited()) {
      txn.makePersistent(path, txn.node(path, Aspect.IDENTITY));
    }
  }
}
