package io.signalbox.server.tree;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Acls;
import io.signalbox.server.schema.nodes.Lifespan;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes.Aspect;
import io.signalbox.server.schema.nodes.Usage;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.apache.zookeeper.data.ACL;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's command does to one node, whatever the ACLs. In all else it is a client's
 * request: quotas bind it, and watchers hear of it. A {@link ToolTransactions} applies it.
 */
public abstract sealed class Edit {
  /** How an edit has ended. Only the first three change more than a counter. */
  public enum Result {
    CREATED,
    SET,
    DELETED,
    /** It was as wanted already. */
    UNCHANGED,
    /** Another node is there, and stays as it is. */
    DIFFERS,
    /** A queue may have given its name out again, so what is there is never overwritten. */
    ANOTHER_JOB,
    /** It belongs to a live session. */
    EPHEMERAL,
    HAS_CHILDREN,
    /** Its parent is missing, or is ephemeral. */
    NO_PARENT,
    NO_NODE,
    BAD_VERSION,
    OVER_QUOTA,
    /** No client could do that at this path either. */
    READ_ONLY
  }

  /**
   * The sequential counters that go with a node. Each is the least number of a next child.
   *
   * @param job null unless the node may have a sequential name, or lies under one that may
   */
  public record Counters(long own, long parents, @Nullable Job job) {
    public static final Counters NONE = new Counters(0, 0, null);
  }

  /** A job's original. Nothing stored tells a copy of it from another queue's job. */
  public record Job(String path, long ctime) {
    boolean is(String itsPath, Node node) {
      return path.equals(itsPath) && ctime == node.identity().ctime();
    }
  }

  private static final int CONTAINER_FLAGS = 4;
  private static final int TTL_FLAGS = 5;

  final String path;

  private Edit(String path) {
    this.path = path;
  }

  /**
   * Creates a node that is missing. One that differs is set only if it overwrites.
   *
   * @param parent is applied first if the node's parent is missing too
   */
  public static Edit put(
      String path,
      byte @Nullable [] data,
      List<ACL> acl,
      Lifespan lifespan,
      Counters counters,
      boolean overwrites,
      @Nullable Edit parent) {
    return new Put(path, data, acl, lifespan, counters, overwrites, parent);
  }

  /** A version of -1 stands for any. */
  public static Edit set(String path, byte @Nullable [] data, int version) {
    return new Write(new Request.SetData(path, data, version), null);
  }

  /** A node that is missing is made persistent, and open to anyone. */
  public static Edit setOrCreate(String path, byte @Nullable [] data) {
    return new Write(
        new Request.SetData(path, data, -1),
        put(path, data, Acls.decode(Acls.OPEN), Lifespan.UNLIMITED, Counters.NONE, false, null));
  }

  /** Deletes the node that has this czxid, if it has no children. */
  public static Edit remove(String path, long czxid, boolean evenIfEphemeral) {
    return new Remove(path, czxid, evenIfEphemeral);
  }

  public String path() {
    return path;
  }

  /** About what it adds to a transaction. */
  public int weightBytes() {
    return TreeTransaction.weightBytes(path);
  }

  /** What a node that it creates counts for in a quota. */
  public Usage usageIfCreated() {
    return Usage.ZERO;
  }

  abstract void prefetch(Wants wants);

  abstract Result apply(TreeTransaction txn, Caller operator, CopiedCounters counters);

  private static Result resultOf(Reply reply, Result ifDone, Result ifNoNode) {
    return switch (reply.error()) {
      case OK -> ifDone;
      case NO_NODE, NO_CHILDREN_FOR_EPHEMERALS -> ifNoNode;
      case BAD_VERSION -> Result.BAD_VERSION;
      case QUOTA_EXCEEDED -> Result.OVER_QUOTA;
      default -> Result.READ_ONLY;
    };
  }

  private static int weightOf(byte @Nullable [] data) {
    return data == null ? 0 : 2 * data.length;
  }

  private static final class Put extends Edit {
    private final Request.Create request;
    private final Operation create;
    private final Lifespan lifespan;
    private final Counters wanted;
    private final boolean overwrites;
    private final @Nullable Edit parent;

    Put(
        String path,
        byte @Nullable [] data,
        List<ACL> acl,
        Lifespan lifespan,
        Counters wanted,
        boolean overwrites,
        @Nullable Edit parent) {
      super(path);
      this.wanted = wanted;
      this.parent = parent;
      this.lifespan = lifespan.plain();
      this.overwrites = overwrites;
      if (lifespan.isContainer()) {
        request =
            new Request.Create(path, data, acl, CONTAINER_FLAGS, Request.Create.Form.CONTAINER, 0);
      } else if (lifespan.hasTtl()) {
        long millis = lifespan.ttlMillis();
        request = new Request.Create(path, data, acl, TTL_FLAGS, Request.Create.Form.TTL, millis);
      } else {
        request = new Request.Create(path, data, acl, 0, Request.Create.Form.PLAIN, 0);
      }
      create = Operation.of(request);
    }

    @Override
    public int weightBytes() {
      int bytes = super.weightBytes() + weightOf(request.data());
      for (ACL entry : request.acl()) {
        bytes += 4 * entry.getId().getId().length();
      }
      return bytes;
    }

    @Override
    public Usage usageIfCreated() {
      return new Usage(1, request.data() == null ? 0 : request.data().length);
    }

    @Override
    void prefetch(Wants wants) {
      wants.node(path);
      create.prefetch(wants);
    }

    private void createMissingAncestors(
        TreeTransaction txn, Caller operator, CopiedCounters counters) {
      Deque<Put> missing = new ArrayDeque<>();
      Edit next = parent;
      while (next instanceof Put put && !txn.node(put.path, Aspect.IDENTITY).exists()) {
        missing.push(put);
        next = put.parent;
      }
      missing.forEach(it -> it.create(txn, operator, counters));
    }

    private Result create(TreeTransaction txn, Caller operator, CopiedCounters counters) {
      Result result = resultOf(create.apply(txn, operator), Result.CREATED, Result.NO_PARENT);
      if (result == Result.CREATED) {
        counters.raise(path, wanted.own);
        counters.raise(Paths.parent(path), wanted.parents);
      }
      return result;
    }

    @Override
    Result apply(TreeTransaction txn, Caller operator, CopiedCounters counters) {
      Node node = txn.node(path, Aspect.IDENTITY);
      if (!node.exists()) {
        createMissingAncestors(txn, operator, counters);
        return create(txn, operator, counters);
      }
      Result result = update(node, txn, operator);
      // Also if it differs, as a queue does that a recipe has made anew.
      if (node.identity().owner() == 0 && result != Result.ANOTHER_JOB) {
        counters.raise(path, wanted.own);
      }
      if (wanted.parents > 0) {
        counters.raise(Paths.parent(path), wanted.parents);
      }
      return result;
    }

    private Result update(Node node, TreeTransaction txn, Caller operator) {
      if (node.identity().owner() != 0 || !node.identity().lifespan().plain().equals(lifespan)) {
        return Result.DIFFERS;
      }
      byte[] data = request.data();
      boolean hasAcl =
          Acls.encode(request.acl())
                  .filter(it -> Arrays.equals(it, node.identity().acl()))
                  .isPresent()
              || Acls.decode(node.identity().acl()).equals(request.acl());
      boolean hasData =
          node.content().length() == (data == null ? -1 : data.length)
              && Arrays.equals(txn.data(path, node), data);
      if (hasAcl && hasData) {
        return Result.UNCHANGED;
      } else if (!hasData && wanted.job != null && !wanted.job.is(path, node)) {
        return Result.ANOTHER_JOB;
      } else if (!overwrites) {
        return Result.DIFFERS;
      }
      Node set = node.with(Node.Content.of(txn.zxid(), txn.nowMillis(), 0, data));
      if (!hasData && txn.checkRoomFor(path, node, set) == ErrorCode.QUOTA_EXCEEDED) {
        // Or the old data would stay behind the new ACL.
        return Result.OVER_QUOTA;
      }
      Reply reply = Reply.EMPTY;
      // The ACL goes first, so that only those who may read the new data hear of them.
      if (!hasAcl) {
        reply = Operation.of(new Request.SetAcl(path, request.acl(), -1)).apply(txn, operator);
      }
      if (!hasData && reply.isOk()) {
        reply = Operation.of(new Request.SetData(path, data, -1)).apply(txn, operator);
      }
      return resultOf(reply, Result.SET, Result.NO_NODE);
    }
  }

  private static final class Write extends Edit {
    private final Request.SetData request;
    private final @Nullable Edit ifMissing;

    Write(Request.SetData request, @Nullable Edit ifMissing) {
      super(request.path());
      this.ifMissing = ifMissing;
      this.request = request;
    }

    @Override
    public int weightBytes() {
      return super.weightBytes() + weightOf(request.data());
    }

    @Override
    void prefetch(Wants wants) {
      Operation.of(request).prefetch(wants);
    }

    @Override
    Result apply(TreeTransaction txn, Caller operator, CopiedCounters counters) {
      if (ifMissing != null && !txn.node(path, Aspect.IDENTITY).exists()) {
        return ifMissing.apply(txn, operator, counters);
      }
      return resultOf(Operation.of(request).apply(txn, operator), Result.SET, Result.NO_NODE);
    }
  }

  /** Like {@link RemoveRecursive} it does not depend on data, so sets cannot keep a node alive. */
  private static final class Remove extends Edit {
    private final String parent;
    private final long czxid;
    private final boolean evenIfEphemeral;

    Remove(String path, long czxid, boolean evenIfEphemeral) {
      super(path);
      this.czxid = czxid;
      this.parent = Paths.parent(path);
      this.evenIfEphemeral = evenIfEphemeral;
    }

    @Override
    void prefetch(Wants wants) {
      new Delete(new Request.Delete(path, -1), parent).prefetch(wants);
    }

    @Override
    Result apply(TreeTransaction txn, Caller operator, CopiedCounters counters) {
      ErrorCode error = Delete.checkRight(txn, path, parent, operator);
      if (error != ErrorCode.OK) {
        return error == ErrorCode.NO_NODE ? Result.NO_NODE : Result.READ_ONLY;
      }
      Node node = txn.node(path, Aspect.CHILDREN);
      long owner = node.identity().owner();
      if (node.identity().czxid() != czxid) {
        return Result.DIFFERS;
      } else if (node.children().count() > 0) {
        return Result.HAS_CHILDREN;
      } else if (owner != 0
          && !evenIfEphemeral
          && txn.view().get(txn.tables().sessions().state(owner)).live()) {
        return Result.EPHEMERAL;
      }
      txn.putChild(parent, path, Node.NONE);
      return Result.DELETED;
    }
  }
}
