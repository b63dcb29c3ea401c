package io.signalbox.store.client;

import io.signalbox.contract.Key;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Layout;
import io.signalbox.store.protocol.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Gets each call of one client to a node that can answer it, and sees that it ends exactly once. A
 * call with nowhere to go waits, so that a failover delays it rather than fails it.
 */
public final class Dispatcher {
  /** Long enough for two failovers in a row. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** With this much under way further calls are refused, watches excepted. */
  private static final int MAX_COST_BYTES = 128 << 20;

  /** With fewer than this waiting in the mean lane, one frame a send is cheaper than one a lane. */
  private static final int MIN_COMMITS_TO_SORT = 64;

  /** A lane that is ahead must wait for the others to complete its round, and a lane may stall. */
  private static final int MAX_POLLED_LANES = 3;

  private final Loop loop;
  private final Nodes nodes;
  private final Pacer pacer;

  /** Calls for the next send. */
  private List<Call> ready = new ArrayList<>();

  /** Calls to try again at the next tick, or when something changes for the better. */
  private List<Call> blocked = new ArrayList<>();

  /** Calls to refuse, after the pause that the contract promises. */
  private List<Call> refused = new ArrayList<>();

  private FreshCall fresh;
  private long costBytes;
  private int requests;
  private int nextLane;

  /** How many commits waited in the mean lane when the present send began. */
  private int meanCommits;

  private boolean started;
  private boolean closed;

  public Dispatcher(Loop loop, Network network, String cluster, List<Address> addresses) {
    this.loop = loop;
    this.pacer = new Pacer(loop, this::flush);
    this.nodes =
        new Nodes(
            addresses.size(),
            node ->
                new Connection(
                    this,
                    receiver ->
                        network.connect(loop, addresses.get(node), Calls.MAX_FRAME_BYTES, receiver),
                    cluster));
  }

  /** Runs the task on the dispatcher's loop. It is the only method that other loops may call. */
  public void post(Runnable task) {
    pacer.post(task);
  }

  public void askFresh(Consumer<OptionalLong> done) {
    if (fresh == null || !fresh.tryJoin(done)) {
      fresh = new FreshCall(0, done);
      submit(fresh);
    }
  }

  public void submit(Call call) {
    if (!started) {
      started = true;
      nodes.tick();
      loop.schedule(Nodes.TICK, this::tick);
    }
    call.deadlineNanos = loop.nowNanos() + TIMEOUT.toNanos();
    charge(call);
    if (costBytes > MAX_COST_BYTES && !(call instanceof WatchCall)) {
      refuseSoon(call);
    } else {
      ready.add(call);
      scheduleFlush();
    }
  }

  public void cancel(WatchCall watch) {
    watch.cancelled = true;
    if (watch.connection != null) {
      watch.connection.cancel(watch);
      scheduleFlush();
    }
  }

  public void close() {
    closed = true;
    if (started) {
      nodes.connections().forEach(Connection::close);
    }
    started = true;
  }

  boolean recognizes(Message.News news, Address address) {
    return nodes.recognizes(news, address);
  }

  void onReadsAnswered(long sentNanos) {
    pacer.onAnswer(loop.nowNanos() - sentNanos);
  }

  /** The call is about to end. */
  void settle(Call call) {
    costBytes -= call.costBytes();
    requests -= call.requests();
  }

  void retry() {
    if (!blocked.isEmpty()) {
      blocked.addAll(ready);
      ready = blocked;
      blocked = new ArrayList<>();
      scheduleFlush();
    }
  }

  /** The node has said that the call had no effect. */
  void onTurnedAway(Connection connection, Call call, byte answer) {
    if (call instanceof Poll) {
      settle(call);
      retry();
    } else if (call instanceof PartitionCall) {
      if (answer == Calls.ELSEWHERE) {
        nodes.shun(connection);
      }
      blocked.add(call);
    } else if (answer == Calls.BUSY) {
      refuseSoon(call);
    } else {
      connection.disownsLeadership = true;
      ready.add(call);
      scheduleFlush();
    }
  }

  /** The calls' link has closed. All can be asked again, except that a commit may have happened. */
  void onLost(List<Call> calls) {
    for (Call call : calls) {
      if (!(call instanceof CommitCall || call instanceof Poll)) {
        ready.add(call);
      } else if (!closed) {
        settle(call);
        call.giveUp();
      }
    }
    scheduleFlush();
  }

  private void charge(Call call) {
    costBytes += call.costBytes();
    requests += call.requests();
  }

  private void refuseSoon(Call call) {
    settle(call);
    if (refused.isEmpty()) {
      loop.schedule(
          Nodes.TICK,
          () -> {
            List<Call> due = refused;
            refused = new ArrayList<>();
            due.forEach(Call::refuse);
          });
    }
    refused.add(call);
  }

  private void tick() {
    if (closed) {
      return;
    }
    loop.schedule(Nodes.TICK, this::tick);
    nodes.tick();
    for (Connection connection : nodes.connections()) {
      List<Call> overdue = connection.takeOverdue(loop.nowNanos());
      boolean failsCallers = overdue.stream().anyMatch(call -> !(call instanceof Poll));
      if (failsCallers && connection.unansweredTicks >= TIMEOUT.dividedBy(Nodes.TICK) / 2) {
        // A node that can speak but not hear goes on sending news, and would get the next call too.
        connection.close();
      }
      for (Call call : overdue) {
        settle(call);
        call.giveUp();
      }
    }
    retry();
  }

  private void scheduleFlush() {
    pacer.sendSoon(requests);
  }

  private void flush() {
    if (closed) {
      return;
    }
    List<Call> calls = ready;
    ready = new ArrayList<>();
    long nowNanos = loop.nowNanos();
    nodes.connections().forEach(connection -> connection.beginSend(nowNanos));
    chooseLane();
    if (calls.stream().anyMatch(PartitionCall.class::isInstance)) {
      nodes.rotate();
    }
    for (Call call : calls) {
      if (call instanceof WatchCall watch) {
        if (!watch.cancelled) {
          sendOrBlock(watch);
        }
      } else if (call instanceof FreshCall question && question.hasEnded()) {
        settle(call);
      } else if (nowNanos - call.deadlineNanos >= 0) {
        refuseSoon(call);
      } else {
        sendOrBlock(call);
      }
    }
    for (Connection connection : nodes.connections()) {
      if (!connection.endSend(sortsCommits())) {
        scheduleFlush();
      }
    }
  }

  private void sendOrBlock(Call call) {
    if (call instanceof FreshCall question) {
      question.closed = true;
      if (poll(question)) {
        blocked.add(question);
        return;
      }
    }
    boolean sent =
        nodes.layout() != null
            && (call instanceof PartitionCall lookup ? sendToReplica(lookup) : sendToLeader(call));
    if (!sent) {
      blocked.add(call);
    }
  }

  private boolean poll(FreshCall question) {
    if (question.polled || question.skipPast > 0 || nodes.layout() == null) {
      return false;
    }
    question.polled = true;
    boolean sent = false;
    int lanes = nodes.layout().lanes();
    for (int i = 0; i < Math.min(lanes, MAX_POLLED_LANES); i++) {
      int lane = (nextLane + i) % lanes;
      if (nodes.leaderOf(lane) instanceof Connection leader
          && nodes.otherReplicaOf(lane, leader) instanceof Connection witness) {
        var agreement = new Poll.Agreement(question, lane, leader.news.leaderTerms().get(lane));
        send(new Poll(agreement, true, !sent), leader);
        send(new Poll(agreement, false, false), witness);
        sent = true;
      }
    }
    return sent;
  }

  private void send(Poll poll, Connection connection) {
    charge(poll);
    connection.send(poll);
  }

  private boolean sendToReplica(PartitionCall call) {
    Layout layout = nodes.layout();
    if (call instanceof ReadCall read && read.needsEveryPartition()) {
      read.partition = 0;
      for (int partition = 1; partition < layout.partitions(); partition++) {
        ReadCall other = read.alsoTo(partition);
        charge(other);
        sendOrBlock(other);
      }
    } else if (call.partition == PartitionCall.UNKNOWN) {
      call.partition = layout.partitionOf(layout.hashOfGroup(call.key()));
    }
    Connection replica = nodes.replicaOf(call.partition);
    if (replica == null || !replica.isWritable()) {
      return false;
    }
    replica.send(call);
    return true;
  }

  /**
   * One send's calls go to the lane where the fewest of this client's commits wait, and equal lanes
   * take turns. With equal shares, the slowest lane would set the rate of all.
   */
  private void chooseLane() {
    int lanes = nodes.layout() == null ? 0 : nodes.layout().lanes();
    int first = nextLane + 1;
    int fewestCommits = Integer.MAX_VALUE;
    int allCommits = 0;
    for (int i = 0; i < lanes; i++) {
      int lane = (first + i) % lanes;
      Connection leader = nodes.leaderOf(lane);
      if (leader != null && leader.commitsUnderWay < fewestCommits) {
        fewestCommits = leader.commitsUnderWay;
        nextLane = lane;
      }
      allCommits += leader == null ? 0 : leader.commitsUnderWay;
    }
    meanCommits = allCommits / Math.max(1, lanes);
  }

  /**
   * Under load a commit goes to the lane whose nodes hold its largest mutation, which then need not
   * be fed to them. But no lane gets more than twice its share.
   */
  private int laneFor(CommitCall commit) {
    Layout layout = nodes.layout();
    if (sortsCommits() && commit.heaviestKey() instanceof Key key) {
      int lane = layout.laneNear(layout.partitionOf(layout.hashOfGroup(key)));
      Connection leader = nodes.leaderOf(lane);
      if (leader != null && leader.commitsUnderWay / 2 < meanCommits) {
        return lane;
      }
    }
    return nextLane;
  }

  private boolean sortsCommits() {
    return meanCommits >= MIN_COMMITS_TO_SORT && nodes.layout().nodes() > nodes.layout().copies();
  }

  /** Any lane will do, if the chosen one cannot take the call. */
  private boolean sendToLeader(Call call) {
    int lanes = nodes.layout().lanes();
    int first = call instanceof CommitCall commit ? laneFor(commit) : nextLane;
    for (int i = 0; i < lanes; i++) {
      int lane = Math.floorMod(first + i, lanes);
      Connection leader = nodes.leaderOf(lane);
      if (leader != null && leader.isWritable()) {
        if (call instanceof CommitCall commit) {
          leader.send(commit, lane);
        } else {
          leader.send((FreshCall) call, lane);
        }
        return true;
      }
    }
    return false;
  }
}
