package io.signalbox.server.lifecycle;

import io.micrometer.core.instrument.Counter;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.limits.ServerLimits;
import io.signalbox.server.report.ClientStats;
import io.signalbox.server.report.LoadCount;
import io.signalbox.server.report.SessionQuery;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.serve.Ending;
import io.signalbox.server.serve.Phase;
import io.signalbox.server.serve.ServingContext;
import io.signalbox.server.slow.SlowSampler;
import io.signalbox.server.txn.StoreContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps track of all the connections of one loop. It closes them gradually when the server drains,
 * and describes them to an operator.
 */
public final class ConnectionRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionRegistry.class);

  /** Keeps strangers from filling the log. */
  private static final Duration COMPLAINT_INTERVAL = Duration.ofSeconds(10);

  private static final Duration SHEDDING_TICK = Duration.ofMillis(20);

  /** With this a drain still ends in its time, though the store may have stopped. */
  private static final Duration MAX_DRAIN_HOLD = Duration.ofMillis(1500);

  /** No other server feels a hundred arrivals a second, so a few clients need not wait long. */
  private static final int MIN_SHED_A_TICK = 2;

  /** After the watches of so many connections, other tasks have their turns. */
  private static final int MAX_LISTED_AT_ONCE = 256;

  private final Loop loop;
  private final ServingContext serving;

  private final Set<Object> drainHolds = new HashSet<>();

  private final Set<ManagedConnection> connections = new LinkedHashSet<>();

  /** Those that have not sent their handshake, oldest first. */
  private final SequencedSet<ManagedConnection> silent = new LinkedHashSet<>();

  private final int loops;
  private final Counter tooLong;

  private long nextComplaintNanos;
  private long receivedByClosed;
  private long sentByClosed;
  private boolean hasDrainCutOffCalls;

  /** Null unless it is shedding. */
  private @Nullable SequencedSet<ManagedConnection> toShed;

  ConnectionRegistry(StoreContext context, ServerLimits server) {
    this.loop = context.loop();
    this.serving = new ServingContext(context, server);
    this.loops = server.loops();
    this.tooLong = context.meters().counter("signalbox.requests.oversized");
    this.nextComplaintNanos = loop.nowNanos();
  }

  public Loop loop() {
    return loop;
  }

  ServingContext serving() {
    return serving;
  }

  public void reload(ServerSettings next) {
    serving.reload(next);
    for (ManagedConnection each : List.copyOf(connections)) {
      boolean mayLogIn = each.phase().isAttaching() || each.isServing();
      if (mayLogIn && !each.login().survives(next.secrets())) {
        each.end(Ending.LOGIN_REVOKED);
      } else if (each.isServing()) {
        each.requireLogin();
      }
    }
  }

  public SlowSampler slowRequests() {
    return serving.slowRequests();
  }

  /** See {@link ServingContext#countLoad}. */
  public void countLoad(String path, Consumer<LoadCount> done) {
    serving.countLoad(path, done);
  }

  void add(ManagedConnection connection) {
    connections.add(connection);
    silent.add(connection);
    if (silent.size() > Math.ceilDiv(serving.settings().limits().handshakes(), loops)) {
      // Were the newest refused instead, whoever held this many open would keep everyone out.
      silent.getFirst().end(Ending.TURNED_AWAY);
    }
    if (isDraining()) {
      loop.execute(() -> connection.end(Ending.MOVE));
    }
  }

  void noteGreeted(ManagedConnection connection) {
    silent.remove(connection);
  }

  /** How many connections have sent their handshake. */
  int greeted() {
    return connections.size() - silent.size();
  }

  /** Oldest first. */
  List<ManagedConnection> greetedConnections() {
    return connections.stream().filter(each -> !silent.contains(each)).toList();
  }

  void remove(ManagedConnection connection) {
    silent.remove(connection);
    connections.remove(connection);

    ClientStats.Client last = connection.profile().describe();
    receivedByClosed += last.received();
    sentByClosed += last.sent();
    if (toShed != null) {
      toShed.remove(connection);
    }
  }

  /** A client cannot tell why its connection has closed, so the operator must be able to. */
  void noteTooLong(Address client, int frameBytes) {
    tooLong.increment();
    if (loop.nowNanos() - nextComplaintNanos >= 0) {
      nextComplaintNanos = loop.nowNanos() + COMPLAINT_INTERVAL.toNanos();
      LOG.warn(
          "Closing the connection from {}, which began a request of {} bytes: that is too large, or"
              + " is not ZooKeeper's protocol",
          client,
          frameBytes);
    }
  }

  /** Nothing in the result changes afterwards, so any loop may have it. */
  public ClientStats clientStats() {
    List<ClientStats.Client> clients =
        connections.stream().map(each -> each.profile().describe()).toList();
    return serving.statsOf(
        clients,
        receivedByClosed + clients.stream().mapToLong(ClientStats.Client::received).sum(),
        sentByClosed + clients.stream().mapToLong(ClientStats.Client::sent).sum());
  }

  /** Gives the watches of each session that holds any. Other tasks have their turns meanwhile. */
  public void listWatches(Consumer<Map<Long, List<Watch>>> done) {
    listWatches(List.copyOf(connections).iterator(), new HashMap<>(), done);
  }

  private void listWatches(
      Iterator<ManagedConnection> left,
      Map<Long, List<Watch>> found,
      Consumer<Map<Long, List<Watch>>> done) {
    for (int turns = 0; turns < MAX_LISTED_AT_ONCE && left.hasNext(); turns++) {
      ManagedConnection each = left.next();
      List<Watch> held = each.isServing() ? each.profile().watches() : List.of();
      if (!held.isEmpty()) {
        found.put(each.lease().session(), held);
      }
    }
    loop.execute(left.hasNext() ? () -> listWatches(left, found, done) : () -> done.accept(found));
  }

  public SessionQuery.Matches find(SessionQuery query) {
    var finder = query.finder();
    List<ClientProfile> found =
        connections.stream()
            .map(ManagedConnection::profile)
            .filter(each -> each.matches(query, finder))
            .toList();
    List<Map.Entry<String, ClientProfile>> left =
        found.stream()
            .map(each -> Map.entry(each.address(), each))
            .filter(each -> query.isOnOrAfterPage(each.getKey()))
            .sorted(Map.Entry.comparingByKey())
            .toList();
    return new SessionQuery.Matches(
        left.stream()
            .limit(SessionQuery.MAX_LISTED)
            .map(each -> each.getValue().describeSession(query))
            .toList(),
        found.size(),
        found.size() - left.size());
  }

  /**
   * Tells every connection to {@linkplain Ending#MOVE move}, evenly over the given time at most.
   * Until its turn comes each is served as ever.
   *
   * @param notice the time before that begins
   * @param done runs once all have closed, which without a store may be never
   */
  public void shed(Duration notice, Duration time, Runnable done) {
    toShed = new LinkedHashSet<>();
    // These go first, since they need the longest to finish their frames.
    connections.stream()
        .filter(each -> each.holds(ConnectionState.Fact.HAS_FULL_SHORT_QUEUE))
        .forEach(toShed::add);
    toShed.addAll(connections);
    long beginNanos = loop.nowNanos() + notice.toNanos();
    shedSome(toShed, beginNanos, beginNanos + time.toNanos(), done);
  }

  /**
   * For the last server, whose clients all wait for it to end and start again. It moves at once all
   * whose turn to be {@linkplain #shed shed} has yet to come, and gives up on any that should have
   * closed by now.
   */
  public void shedRest() {
    while (toShed != null && !toShed.isEmpty()) {
      toShed.removeFirst().end(Ending.MOVE);
    }
    List.copyOf(connections).forEach(each -> each.on(Phase.Input.CLOSE_OVERDUE));
  }

  /** Keeps a drain from ending until the result is run, but not for long. */
  Runnable holdDrain() {
    Object hold = new Object();
    drainHolds.add(hold);
    loop.schedule(MAX_DRAIN_HOLD, () -> drainHolds.remove(hold));
    return () -> drainHolds.remove(hold);
  }

  boolean isDraining() {
    return toShed != null;
  }

  void noteCallsCutOff() {
    hasDrainCutOffCalls |= isDraining();
  }

  /** Whether a client may have been left without an answer since it began to {@link #shed}. */
  public boolean hasDrainCutOffCalls() {
    return hasDrainCutOffCalls;
  }

  private void shedSome(
      SequencedSet<ManagedConnection> toShed, long beginNanos, long endNanos, Runnable whenEmpty) {
    long ticksLeft = Math.max(1, (endNanos - loop.nowNanos()) / SHEDDING_TICK.toNanos());
    long share =
        loop.nowNanos() - beginNanos < 0
            ? 0
            : Math.max(MIN_SHED_A_TICK, Math.ceilDiv(toShed.size(), ticksLeft));
    for (long shed = 0; shed < share && !toShed.isEmpty(); shed++) {
      toShed.removeFirst().end(Ending.MOVE);
    }
    if (connections.isEmpty() && drainHolds.isEmpty()) {
      whenEmpty.run();
    } else {
      loop.schedule(SHEDDING_TICK, () -> shedSome(toShed, beginNanos, endNanos, whenEmpty));
    }
  }
}
