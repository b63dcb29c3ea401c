package io.signalbox.server.write;

import io.micrometer.core.instrument.Counter;
import io.signalbox.contract.Store;
import io.signalbox.protocol.Call;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Network;
import io.signalbox.server.schema.ClusterView;
import io.signalbox.server.schema.Hashes;
import io.signalbox.server.schema.Member;
import io.signalbox.server.txn.Predecessor;
import io.signalbox.server.txn.StoreContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the loop that executes each batch of one loop's sessions, and sees the batch through. A
 * batch runs here unless it is known to have a routing key, and then at the routing key's owner:
 * the live server that ranks highest for it by rendezvous hashing. When in doubt it is simply sent
 * again, since no {@link BatchExecution} can make it take effect twice.
 */
public final class Router {
  /** How many routing keys are remembered. A forgotten one costs a read of its contention mark. */
  private static final int MAX_KNOWN_ROUTES = 16_384;

  /** Clients choose how long paths are, so the key of a longer one is never remembered. */
  private static final int MAX_KNOWN_PATH_CHARS = 256;

  /**
   * An owner gives up on a batch after two seconds. If the store clock ticked fewer times than this
   * meanwhile, the store was out and the owner is not to blame.
   */
  private static final int MIN_TICKS_TO_BLAME_OWNER = 4;

  /**
   * A wide multi that has been tried in vain for so many ticks of a working store is refused. It
   * loses to what no mark can route, such as cleanups and the store's false conflicts, or it cannot
   * be read while a version lasts.
   */
  private static final int MIN_TICKS_TO_REFUSE = 200;

  /** No execution counts for more, since it may have spent its time in a queue. */
  private static final int MAX_TICKS_OF_A_FAILURE = MIN_TICKS_TO_REFUSE / 2;

  /** Less for one that has found where to go next, as any wide multi may have to a few times. */
  private static final int MAX_TICKS_OF_A_REDIRECT = MIN_TICKS_TO_REFUSE / 5;

  private final StoreContext context;
  private final OwnerPool owners;
  private final Network network;

  private final long self;
  private final Map<Member, Peer> peers = new LinkedHashMap<>();
  private final LinkedHashMap<NodeAccess.Kind, Route.Owned> knownRoutes =
      new LinkedHashMap<>(16, 0.75f, true);

  private final BatchExecutor thisServer;
  private final Counter forwarded;
  private final Counter redirected;
  private final Counter abandoned;
  private final Counter large;
  private ClusterView clusterView = ClusterView.NONE;
  private long ticks;

  /** False while this server drains. It then owns a routing key only if no other server answers. */
  private boolean isMember;

  /** {@code self} is this server's id among the members. */
  public Router(StoreContext context, OwnerPool owners, Network network, long self) {

    this.context = context;
    this.owners = owners;
    this.network = network;

    this.self = self;
    this.thisServer = (batch, route, done) -> owners.execute(batch, route, clusterView, done);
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
    PendingWrite write = new PendingWrite(batch, progress, listener);
    write.sendTo(guessRoute(write.accesses));
  }

  /**
   * Whether a batch is likely to commit if it is decided before the calls ahead of it have been
   * answered. That is only a guess: if it does depend on them, it conflicts with them.
   */
  public boolean canPipeline(List<Call> ahead, List<Call> calls) {
    List<NodeAccess> accesses = NodeAccess.of(calls);
    return guessRoute(accesses) instanceof Route.Anywhere
        && !NodeAccess.collide(NodeAccess.of(ahead), accesses);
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
    PendingWrite write =
        new PendingWrite(batch, progress, listener) {
          @Override
          public void ended(BatchResult result) {
            if (result instanceof BatchResult.Executed) {
              super.ended(result);
            } else {
              retrying();
              failed.run();
            }
          }
        };
    context.transactionRunner().attemptAfter(predecessor, write.executionHere());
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
    ticks++;

    isMember = latest.members().stream().anyMatch(member -> member.id() == self);
    for (Member member : latest.members()) {
      if (member.id() != self) {
        peers.computeIfAbsent(
            member, _ -> new Peer(context.loop(), network, member, context.tail()::format));
      }
    }
    for (Peer peer : new ArrayList<>(peers.values())) {
      if (latest.members().contains(peer.member())) {
        peer.onTick();
      } else {
        peers.remove(peer.member());
        peer.hangUp();
      }
    }
  }

  public ClusterView clusterView() {
    return clusterView;
  }

  private Route guessRoute(List<NodeAccess> accesses) {
    Route route = Route.ANYWHERE;
    for (NodeAccess access : accesses) {
      Route known = knownRoutes.get(access.kind());
      if (known != null && route instanceof Route.Anywhere) {
        route = known;
      } else if (known != null && access.call() == 0 && !route.equals(known)) {
        route = Route.COLOCATED;
      }
    }
    return route;
  }

  /** The highest in rank that is not to be avoided. This server is the last resort. */
  private BatchExecutor ownerOf(
      Route.Owned route, boolean avoidsThisServer, @Nullable BatchExecutor avoided) {
    BatchExecutor owner = thisServer;
    long best =
        isMember && !avoidsThisServer ? Hashes.mix(self ^ route.key().hashCode()) : Long.MIN_VALUE;
    for (Peer peer : peers.values()) {
      long rank = Hashes.mix(peer.member().id() ^ route.key().hashCode());
      if (rank > best && peer.isAnswering() && peer != avoided) {
        best = rank;
        owner = peer;
      }
    }
    return owner;
  }

  /** One batch, from its submission until its session has its replies. */
  private class PendingWrite implements BatchExecution.Listener {
    /** As it was submitted. An earlier copy may have executed more than the current one has. */
    private final WriteBatch whole;

    private final List<NodeAccess> accesses;
    private final Predecessor progress;
    private final WriteListener listener;
    private WriteBatch batch;
    private Route route = Route.ANYWHERE;
    private @Nullable BatchExecutor owner;
    private @Nullable BatchExecutor avoided;
    private long sentAtTick;
    private int timesOutrunHere;
    private int redirects;
    private int failures;
    private long fruitlessTicks;
    private boolean isHeavy;

    PendingWrite(WriteBatch batch, Predecessor progress, WriteListener listener) {
      this.whole = batch;
      this.batch = batch;
      this.accesses = NodeAccess.of(batch.calls());
      this.isHeavy =
          accesses.size() > context.settings().tuning().lightAccesses()
              || BatchExecution.couldBeHeavyAlone(batch, accesses);
      this.progress = progress;
      this.listener = listener;
    }

    void sendTo(Route destination) {
      route = isHopeless() ? Route.ANYWHERE : destination;
      sentAtTick = ticks;
      if (isHopeless()) {
        // The refusal has a receipt, so it cannot commit as well as an earlier attempt.
        BatchExecution refusal = executionHere();
        refusal.refuse();
        refusal.submit();
      } else if (route instanceof Route.Owned owned) {
        owner = ownerOf(owned, timesOutrunHere > 0, avoided);
        if (owner != thisServer) {
          forwarded.increment();
        }
        owner.execute(batch, owned, this::ended);
      } else if (isHeavy) {
        large.increment();
        // The bulk loop does not tail the revocations.
        batch = batch.with(batch.hint().next(true));
        owners.executeInBulk(batch, clusterView, this::ended);
      } else {
        executionHere().submit();
      }
    }

    private boolean isHopeless() {
      if (fruitlessTicks < MIN_TICKS_TO_REFUSE) {
        return false;
      }
      // A heavy pipeline may have been cut down to a call that is light.
      return whole.calls().size() == 1
          ? isHeavy
          : BatchExecution.couldBeHeavyAlone(batch, NodeAccess.of(batch.calls()));
    }

    private void noteFailure(int maxTicks) {
      failures++;
      fruitlessTicks += Math.min(ticks - sentAtTick, maxTicks);
    }

    BatchExecution executionHere() {
      List<NodeAccess> left =
          batch.calls() == whole.calls() ? accesses : NodeAccess.of(batch.calls());
      return new BatchExecution(context, batch, left, Route.ANYWHERE, clusterView, this);
    }

    @Override
    public void sent(Store.Pending commit) {
      progress.sent(commit);
    }

    @Override
    public boolean isOnServingLoop() {
      return true;
    }

    @Override
    public void tooHeavy() {
      isHeavy = true;
      sendAgain(Route.ANYWHERE, true);
    }

    @Override
    public void retrying() {
      progress.retrying();
    }

    @Override
    public void ended(BatchResult result) {
      switch (result) {
        case BatchResult.Executed executed -> {
          remember(executed.route());
          listener.executed(executed);
        }
        case BatchResult.Settled(long version, Route found) -> {
          remember(found);
          new ReceiptRecovery(context, whole, listener).start(version);
        }
        case BatchResult.Redirected(long version, Route found) -> {
          remember(found);
          redirected.increment();
          noteFailure(MAX_TICKS_OF_A_REDIRECT);
          batch = Batching.afterSetbacks(batch, ++redirects).from(version);
          sendAgain(found, true);
        }
        case BatchResult.Abandoned(boolean wasTried) -> {
          abandoned.increment();
          noteFailure(wasTried ? MAX_TICKS_OF_A_FAILURE : 0);
          batch = isHeavy ? Batching.afterSetbacks(batch, failures) : batch;
          onAbandoned();
        }
      }
    }

    /**
     * An owner that fails while the store commits is losing to a rival, which other servers have
     * put in its place. That rival is the next in rank. If this server keeps losing and cannot
     * reach it, the client must go elsewhere, since its events wait behind this batch.
     */
    private void onAbandoned() {
      boolean wasOutrun =
          route instanceof Route.Owned && ticks - sentAtTick >= MIN_TICKS_TO_BLAME_OWNER;
      timesOutrunHere += wasOutrun && owner == thisServer ? 1 : 0;
      avoided = wasOutrun ? owner : null;
      if (timesOutrunHere > 0
          && !peers.isEmpty()
          && (timesOutrunHere > 1 || peers.values().stream().noneMatch(Peer::isAnswering))) {
        listener.lost();
      } else {
        sendAgain(route, route instanceof Route.Anywhere);
      }
    }

    private void sendAgain(Route destination, boolean isLastCopyOver) {
      if (listener.isAwaitingResult()) {
        retrying();
        batch = batch.with(batch.hint().next(isLastCopyOver));
        sendTo(destination);
      }
    }

    /**
     * Only a batch that accesses one node in one way tells which node the routing key belongs to.
     */
    private void remember(Route found) {
      if (accesses.isEmpty() || accesses.getFirst().path().length() > MAX_KNOWN_PATH_CHARS) {
        return;
      }
      NodeAccess.Kind kind = accesses.getFirst().kind();
      if (accesses.size() > 1 && !accesses.stream().map(NodeAccess::kind).allMatch(kind::equals)) {
        return;
      }
      if (!(found instanceof Route.Owned owned)) {
        knownRoutes.remove(kind);
      } else if (knownRoutes.put(kind, owned) == null && knownRoutes.size() > MAX_KNOWN_ROUTES) {
        knownRoutes.pollFirstEntry();
      }
    }
  }
}
