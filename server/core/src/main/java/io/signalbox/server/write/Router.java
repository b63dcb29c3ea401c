package io.signalbox.server.write;

import io.micrometer.core.instrument.Counter;
import io.signalbox.protocol.Call;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Network;
import io.signalbox.server.schema.sessions.ClusterView;
import io.signalbox.server.schema.sessions.Pace;
import io.signalbox.server.schema.sessions.ServerMember;
import io.signalbox.server.schema.sessions.SharedReceipt;
import io.signalbox.server.txn.EarlyTrip;
import io.signalbox.server.txn.Predecessor;
import io.signalbox.server.txn.StoreContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the loop that executes each batch of one loop's sessions. A batch runs here unless it is
 * known to have a routing key, and then at the routing key's owner: the live server that is first
 * in the {@link Ranking} for it. A batch that is not simply executed here gets a {@link
 * BatchRerouter}, which sees it through.
 */
public final class Router {
  final StoreContext context;
  final OwnerPool owners;
  final BatchExecutor thisServer;
  final Counter forwarded;
  final Counter redirected;
  final Counter abandoned;
  final Counter large;
  final RacedNodes raced = new RacedNodes();
  final KnownRoutes routes = new KnownRoutes();
  final BusyNodes busy = new BusyNodes();
  private final WritePrefetcher prefetcher;
  private final ReadAhead readAhead;

  private final Network network;
  private final long self;
  private final List<Peer> peers = new ArrayList<>();
  private final Map<SharedReceipt, UnknownCommitResolver> doubts = new HashMap<>();
  private ClusterView clusterView = ClusterView.NONE;

  /** Owner loops read it too. */
  private volatile Ranking ranking;

  private long ticks;

  /** False while this server drains. It then owns a routing key only if no other server answers. */
  private boolean isMember;

  /** {@code self} is this server's id among the members. */
  public Router(StoreContext context, OwnerPool owners, Network network, long self) {
    this.context = context;
    this.owners = owners;
    this.network = network;
    this.self = self;
    this.prefetcher = new WritePrefetcher(context);
    this.readAhead = new ReadAhead(context, routes);
    this.ranking = new Ranking(clusterView, self, 0);
    Supplier<Ranking> currentRanking = this::ranking;
    this.thisServer = (batch, route, done) -> owners.execute(batch, route, currentRanking, done);
    this.forwarded = context.meters().counter("signalbox.batches.forwarded");
    this.redirected = context.meters().counter("signalbox.batches.redirected");
    this.large = context.meters().counter("signalbox.writes.large");
    this.abandoned = context.meters().counter("signalbox.batches.abandoned");
  }

  /**
   * Tries until the batch has been executed, or the listener no longer awaits the result. No
   * callback runs inside this call.
   *
   * @param progress is told of each transaction that this loop sends for the batch
   */
  public void submit(WriteBatch batch, Predecessor progress, WriteListener listener) {
    submit(batch, progress, listener, null);
  }

  /** The same, given any trip that {@link ReadAhead} has sent for its calls. */
  public void submit(
      WriteBatch batch, Predecessor progress, WriteListener listener, @Nullable EarlyTrip early) {
    BatchPlan plan = BatchPlan.of(batch.calls());
    Route route = routes.guess(plan.accesses());
    boolean isHeavy = plan.isHeavy(context.settings().tuning());
    if (route instanceof Route.Owned || isHeavy) {
      new BatchRerouter(this, batch, plan, progress, listener, ticks, null).begin(route, isHeavy);
    } else if (early != null) {
      new FirstExecution(this, batch, plan, progress, listener).submit(early);
    } else {
      new FirstExecution(this, batch, plan, progress, listener).submit();
    }
  }

  /** All of a transaction's batches ask for it in the same turn. */
  UnknownCommitResolver doubtAbout(SharedReceipt receipt) {
    UnknownCommitResolver unknownCommit = doubts.get(receipt);
    if (unknownCommit == null) {
      unknownCommit = new UnknownCommitResolver(context, receipt, () -> doubts.remove(receipt));
      doubts.put(receipt, unknownCommit);
      context.transactionRunner().submitAlone(unknownCommit);
    }
    return unknownCommit;
  }

  /**
   * Whether a batch is likely to commit if it is decided before the calls ahead of it have been
   * answered. That is only a guess: if it does depend on them, it conflicts with them.
   */
  public boolean canPipeline(List<Call> ahead, List<Call> calls) {
    List<NodeAccess> accesses = NodeAccess.of(calls);
    List<NodeAccess> earlier = NodeAccess.of(ahead);
    return routes.guess(accesses) instanceof Route.Anywhere
        // The reserve would then refuse a call on what it knew before those ahead.
        && !context.transactionRunner().reserve().backlog().isFull()
        && !NodeAccess.collide(earlier, accesses)
        && !NodeAccess.concernQuotas(earlier)
        && !NodeAccess.concernQuotas(accesses);
  }

  /**
   * Makes one attempt at a batch, on this loop, while its predecessor is still under way. No
   * callback runs inside this call.
   *
   * @param failed runs if the attempt did not commit, or may not have. The batch may then be {@link
   *     #submit submitted} without its hint, once its predecessor has finished.
   */
  public void pipeline(
      WriteBatch batch,
      Predecessor predecessor,
      Predecessor progress,
      WriteListener listener,
      Runnable failed) {
    var once =
        new LocalExecution(this, batch, BatchPlan.of(batch.calls()), progress, listener) {
          @Override
          void ended(BatchResult result) {
            if (result instanceof BatchResult.Executed executed) {
              listener.executed(executed);
            } else {
              progress().retrying();
              failed.run();
            }
          }

          @Override
          void tooHeavy() {
            ended(new BatchResult.Abandoned());
          }
        };
    context.transactionRunner().attemptAfter(predecessor, once);
  }

  /** Takes a link from another server, which must belong to this loop. */
  public Link.Receiver accept(Link link) {
    int maxCalls = context.store().versionstamps().maxSlots();
    return new IncomingBatches(link, self, maxCalls, thisServer);
  }

  /**
   * Cluster views come only while the store commits, so they are also the clock for peers' silence.
   */
  public void onClusterView(ClusterView latest) {
    clusterView = latest;
    Map<Long, Pace> withdrawnBefore = ranking.view().withdrawn();
    Ranking next = ranking.next(latest);
    ranking = next;
    ticks++;
    readAhead.onTick();
    busy.onTick(context.tail().watermark(), context.commitTime().nanos());
    isMember = latest.members().stream().anyMatch(member -> member.id() == self);
    Set<ServerMember> strangers = new LinkedHashSet<>(latest.members());
    peers.forEach(peer -> strangers.remove(peer.member()));
    for (ServerMember member : strangers) {
      if (member.id() != self) {
        peers.add(new Peer(context.loop(), network, member, context.tail()::format));
      }
    }
    for (Peer peer : List.copyOf(peers)) {
      long id = peer.member().id();
      if (!latest.members().contains(peer.member())) {
        peers.remove(peer);
        peer.hangUp();
      } else if (latest.withdrawn().containsKey(id) && !withdrawnBefore.containsKey(id)) {
        // Its batches go to their new owners now, and not when it gets round to giving them up.
        peer.hangUp();
      } else {
        peer.onTick(next.ownDelayTicks());
      }
    }
  }

  public WritePrefetcher prefetcher() {
    return prefetcher;
  }

  /** For a session of this loop. */
  public Batching newBatching(int maxCalls) {
    return new Batching(routes, busy, maxCalls);
  }

  public ReadAhead readAhead() {
    return readAhead;
  }

  public ClusterView clusterView() {
    return clusterView;
  }

  Ranking ranking() {
    return ranking;
  }

  long ticks() {
    return ticks;
  }

  List<Peer> peers() {
    return peers;
  }

  /** The highest in rank that is not to be avoided. This server is the last resort. */
  BatchExecutor ownerOf(
      Route.Owned route, boolean avoidsThisServer, @Nullable BatchExecutor avoided) {
    BatchExecutor owner = thisServer;
    long best = isMember && !avoidsThisServer ? ranking.rank(self, route) : Long.MIN_VALUE;
    for (int i = 0; i < peers.size(); i++) {
      Peer peer = peers.get(i);
      long rank = ranking.rank(peer.member().id(), route);
      if (rank > best && peer.isAnswering() && peer != avoided) {
        best = rank;
        owner = peer;
      }
    }
    return owner;
  }
}
