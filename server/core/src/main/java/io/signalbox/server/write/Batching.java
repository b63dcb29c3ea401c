package io.signalbox.server.write;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.flow.Account;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Quotas;
import io.signalbox.server.tree.Read;
import io.signalbox.server.tree.ReadOperation;
import io.signalbox.server.tree.TreeTransaction;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides how many of a session's waiting calls are served together. Any prefix of a batch is a
 * batch, and the calls that are left over simply begin the next. So a batch can be cut short at any
 * stage, and the rules for that are all here.
 *
 * <ul>
 *   <li>It is {@linkplain #next taken} within limits of size, and not much longer than the last. It
 *       ends there already if one of the reasons below is known: see {@link BusyNodes}.
 *   <li>It is {@linkplain WriteBatch#afterSetback halved} if it is too large, or keeps meeting
 *       rivals.
 *   <li>It {@linkplain #endsAfter ends} once its replies are large, or its ACLs have been costly.
 *   <li>It ends before a read {@linkplain #endsBeforeRead of a busy node}, or {@linkplain
 *       #endsBefore of large data or of usage, or in a full store}, or {@linkplain
 *       #endsBeforeUnearned amid refusals}.
 *   <li>It ends before a call that {@linkplain #endsBeforeSecondOwner needs a second owner}, or
 *       {@linkplain #endsBeforeRefusal may lack only the room that it has freed}.
 *   <li>A call that {@linkplain #changesQuota changes a quota} goes alone.
 *   <li>Its {@linkplain #firstAlone first call goes alone} if the whole has been refused.
 * </ul>
 */
public final class Batching {
  /** The weight of a batch that is committed. It must leave room in a transaction for others. */
  private static final int MAX_WRITE_BYTES = 512 * 1024;

  /** Reads in one batch. Each may bring 16 kB before its reply is known to be wanted. */
  private static final int MAX_READS = 256;

  /** Listings in one batch. Each may bring a whole directory. */
  private static final int MAX_LISTINGS = 16;

  /** Replies that go into a receipt. After so many bytes the remaining calls are left over. */
  private static final int MAX_REPLY_BYTES = 256 * 1024;

  /** The same for the reads of a batch that has changed nothing, which anybody may send. */
  private static final int MAX_UNEARNED_REPLY_BYTES = 2048;

  /**
   * A pipeline this deep loses more by a round trip for each call than others lose by colocation.
   */
  private static final int MIN_CALLS_TO_COLOCATE = 128;

  /** A batch that was cut early has most often met chance, which says nothing of the next. */
  private static final int MIN_OFFERED_CALLS = 8;

  /** A guess at a subtree that is removed. It lets few of them share a transaction. */
  private static final int SUBTREE_BYTES = 20 * 1024;

  private final int maxCalls;

  /**
   * Adapts to how many calls of recent batches were executed, because a batch that is cut short has
   * read for the rest in vain.
   */
  private int maxWriteCalls;

  /** Likewise, by the size of the last replies. */
  private int maxReads = MAX_READS;

  /** Null unless the session has had calls waiting ever since a batch of several. */
  private @Nullable OwnWrites own;

  private final KnownRoutes routes;
  private final BusyNodes busy;

  Batching(KnownRoutes routes, BusyNodes busy, int maxCalls) {
    this.routes = routes;
    this.busy = busy;
    this.maxCalls = maxCalls;
    this.maxWriteCalls = maxCalls;
  }

  /**
   * The calls to serve next, given that the first is a read or a write: either reads alone, or
   * everything from one write to another.
   */
  public List<Call> next(Iterator<Call> waiting, Account account) {
    List<Call> batch = new ArrayList<>(1);
    int lastWrite = -1;
    int reads = 0;
    int listings = 0;
    long bytes = 0;
    while (waiting.hasNext()) {
      Call call = waiting.next();
      Request request = call.request();
      if (request instanceof Request.Survey) {
        // Its size cannot be told, so it goes alone, and never into a receipt.
        if (batch.isEmpty()) {
          batch.add(call);
        }
        break;
      }
      boolean write = request instanceof Request.Write;
      reads += write ? 0 : 1;
      listings += request instanceof Request.GetChildren ? 1 : 0;
      bytes += weightBytes(call);
      boolean fits =
          (write ? lastWrite >= 0 : request instanceof Request.Read)
              && batch.size() < (lastWrite >= 0 ? maxWriteCalls : maxCalls)
              && reads <= Math.min(lastWrite >= 0 ? MAX_READS : maxReads, account.maxBatchReads())
              // A listing may be of any size, and only a batch of reads alone can be done
              // elsewhere.
              && listings <= (lastWrite >= 0 ? 0 : MAX_LISTINGS)
              && bytes <= Math.min(MAX_WRITE_BYTES, account.maxBatchBytes());
      if ((!fits && !batch.isEmpty()) || (lastWrite >= 0 && readsBusyNode(request, batch))) {
        break;
      }
      lastWrite = write ? batch.size() : lastWrite;
      batch.add(call);
    }
    return first(lastWrite >= 0 ? countForOneOwner(batch, lastWrite + 1) : batch.size(), batch);
  }

  private boolean readsBusyNode(Request request, List<Call> before) {
    return request instanceof Request.Lookup read
        && busy.contains(read.path())
        && !isWrittenBy(before, read.path());
  }

  private static boolean isWrittenBy(List<Call> calls, String path) {
    for (int i = calls.size() - 1; i >= 0; i--) {
      if (calls.get(i).request() instanceof Request.Step step && step.path().equals(path)) {
        return true;
      }
    }
    return false;
  }

  /**
   * How many of the first so many calls go together, by the routes that are known. An owner commits
   * many sessions' batches as one, and a call that conflicts there aborts them all. So where reads
   * have been meeting rivals, none goes there, and no create that is numbered by another node.
   */
  private int countForOneOwner(List<Call> calls, int count) {
    if (count == 1 || count >= MIN_CALLS_TO_COLOCATE || routes.isEmpty()) {
      return count;
    }
    Route route = Route.ANYWHERE;
    boolean isRisky = false;
    for (NodeAccess access : NodeAccess.of(calls.subList(0, count))) {
      Route known = routes.of(access);
      boolean isSecond =
          known instanceof Route.Owned && route instanceof Route.Owned && !known.equals(route);
      route = known instanceof Route.Owned ? known : route;
      isRisky |=
          known instanceof Route.Anywhere
              && !busy.isEmpty()
              && (access.role() == NodeAccess.Role.READS
                  || access.role() == NodeAccess.Role.NUMBERS_CHILD);
      if (access.call() > 0 && (isSecond || (isRisky && route instanceof Route.Owned))) {
        int kept = access.call();
        while (!(calls.get(kept - 1).request() instanceof Request.Write)) {
          kept--;
        }
        return kept;
      }
    }
    return count;
  }

  /**
   * So many of the calls. Dozens of places walk a step's calls, and the compiler inlines each walk
   * only while it meets two kinds of list at most. So all are of the two that {@link List#of}
   * makes.
   */
  public static List<Call> first(int count, List<Call> calls) {
    return count == 1
        ? List.of(calls.getFirst())
        : List.copyOf(count == calls.size() ? calls : calls.subList(0, count));
  }

  /** Notes how many of a write batch's calls were executed, and with which zxids. */
  public void noteExecuted(int offered, int executed, long firstZxid) {
    if (offered > 1) {
      maxWriteCalls =
          Math.min(
              maxCalls,
              executed < offered ? Math.max(MIN_OFFERED_CALLS, 2 * executed) : 2 * maxWriteCalls);
    }
    if (own != null) {
      own.add(firstZxid, executed);
    }
  }

  /** A batch of several calls begins, and the version includes all of the session's writes. */
  public void noteBegun(long version) {
    own = own == null ? new OwnWrites(version) : own;
  }

  /** The session has answered all its calls. */
  public void noteCaughtUp() {
    own = null;
  }

  /** Whether it is known that another session has made the change. */
  public boolean isAnothers(long zxid) {
    return own != null && own.isAnothers(zxid);
  }

  /** Notes how many reads like the last would be answered together. */
  public void noteAnswerable(int reads) {
    maxReads = Math.min(reads, MAX_READS);
  }

  /** Just the first call. It may have room for its watch even if the calls together have none. */
  public static List<Call> firstAlone(List<Call> calls) {
    return first(1, calls);
  }

  /**
   * Whether a batch ends before a read whose reply must not go into the receipt. A full store has
   * no room for any, and large data have to be read within the limits of a batch of reads. A
   * quota's usage needs the fresh version of such a batch, since nothing conflicts on it.
   */
  static boolean endsBefore(Call call, TreeTransaction txn) {
    return call.request() instanceof Request.Read read
        && (txn.refusesGrowth()
            || Read.isDerived(read.path())
            || ReadOperation.of(read).readsBigData(txn));
  }

  /**
   * Whether a batch whose writes have changed nothing ends before a call that has been executed.
   *
   * @param replyBytes of all its calls so far, and of that one
   */
  static boolean endsBeforeUnearned(Call call, int replyBytes) {
    return call.request() instanceof Request.Read && replyBytes > MAX_UNEARNED_REPLY_BYTES;
  }

  /**
   * Whether a batch that has made changes ends before a call that has been executed. A full store's
   * reserve knows only of room that has been freed by a commit.
   */
  static boolean endsBeforeRefusal(Call call, Reply reply, TreeTransaction txn) {
    return txn.refusesGrowth() && reply.refuses(call.request(), ErrorCode.SYSTEM_ERROR);
  }

  /** Such a call's survey must see the calls before it, and its limit must judge those after. */
  static boolean changesQuota(Request request) {
    return switch (request) {
      case Request.RemoveRecursive remove -> Paths.isAtOrUnder(remove.path(), Quotas.TREE);
      case Request.Step step -> Quotas.limitedBy(step.path()).isPresent();
      case Request.Multi multi -> multi.steps().stream().anyMatch(Batching::changesQuota);
      default -> false;
    };
  }

  /** Tells whether others are writing a node, as far as the loop that executes a batch knows. */
  interface Rivals {
    /** The last attempt that was aborted has read at the version. */
    boolean areAt(String path, Node node, long abortedVersion);
  }

  /** Whether a batch ends before a read, since others are writing its node. */
  static boolean endsBeforeRead(NodeAccess read, Node node, long abortedVersion, Rivals rivals) {
    return read.call() > 0 && node.exists() && rivals.areAt(read.path(), node, abortedVersion);
  }

  /** Whether a batch ends before a call that needs another contended node than those before it. */
  static boolean endsBeforeSecondOwner(WriteBatch batch, int call) {
    return call > 0 && batch.calls().size() < MIN_CALLS_TO_COLOCATE;
  }

  /**
   * Whether a batch ends with the call that has just been executed.
   *
   * @param replyBytes of all its calls so far
   */
  static boolean endsAfter(Caller caller, int replyBytes) {
    return replyBytes > MAX_REPLY_BYTES || caller.effort() > Caller.MAX_EFFORT;
  }

  /** How many nodes the calls name. One that is named twice counts twice. */
  public static int namedNodes(List<Call> calls) {
    int nodes = 0;
    for (int i = 0; i < calls.size(); i++) {
      nodes += calls.get(i).request() instanceof Request.Multi multi ? multi.steps().size() : 1;
    }
    return nodes;
  }

  /** A guess at what the calls add to a transaction. */
  public static int weightBytes(List<Call> calls) {
    int bytes = 0;
    for (int i = 0; i < calls.size(); i++) {
      bytes += weightBytes(calls.get(i));
    }
    return bytes;
  }

  private static int weightBytes(Request.Step step) {
    return TreeTransaction.weightBytes(step.path())
        + (step instanceof Request.RemoveRecursive ? SUBTREE_BYTES : 0);
  }

  private static int weightBytes(Call call) {
    return call.sizeBytes()
        + switch (call.request()) {
          case Request.Step step -> weightBytes(step);
          case Request.Multi multi -> {
            int bytes = 0;
            for (Request.Step step : multi.steps()) {
              bytes += weightBytes(step);
            }
            yield bytes;
          }
          default -> 3 * call.sizeBytes();
        };
  }
}
