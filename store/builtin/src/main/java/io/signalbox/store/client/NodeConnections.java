package io.signalbox.store.client;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Loss;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Release;
import io.signalbox.store.layout.Layout;
import io.signalbox.store.layout.Member;
import io.signalbox.store.layout.ReplicaSets;
import io.signalbox.store.protocol.KeyHasher;
import io.signalbox.store.protocol.LagDetector;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Position;
import io.signalbox.store.protocol.Rounds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's connection to each node, the layout as it knows it, and its opinion of each node. A
 * node is <i>alive</i> while it sends news, and <i>current</i> while it also keeps pace with the
 * others. One that goes silent loses its link and so its calls: that is how a frozen or cut-off
 * node is left, which closes no socket by itself.
 */
final class NodeConnections {
  static final Duration TICK = Duration.ofMillis(25);

  private static final Logger LOG = LoggerFactory.getLogger(NodeConnections.class);

  /** By then a silent leader has been replaced. */
  private static final int MAX_SILENT_TICKS = ticks(Duration.ofMillis(400));

  private static final int MAX_LAG_TICKS = ticks(Duration.ofMillis(500));

  /** With no better node to go to, a silent link is still made anew after this long. */
  private static final int MAX_HOPELESS_TICKS = ticks(Duration.ofSeconds(2));

  private static final int ECHO_TICKS = ticks(Duration.ofMillis(250));

  /** A node that speaks but cannot hear is left after this long. A busy one may only be slow. */
  private static final int MAX_UNHEARD_TICKS = ticks(Dispatcher.TIMEOUT);

  private static final int AVOID_TICKS = ticks(Duration.ofSeconds(1));

  /** A seed that is no member any more is tried only this often. */
  private static final int STRANGER_TICKS = ticks(Duration.ofSeconds(1));

  /** A node is as good as the best if it takes no more than twice as long, and this. */
  private static final long PROMPT_MARGIN_NANOS = Duration.ofMillis(1).toNanos();

  /** A slow node is thought this much better at each tick, so that it is tried again in seconds. */
  private static final int FORGIVENESS = 64;

  private List<Address> seeds;
  private final Supplier<List<Address>> latestSeeds;

  /** Tried while no node is alive. They become the seeds once the store answers at one. */
  private List<Address> candidates = List.of();

  private final String zone;
  private final Function<Address, NodeConnection> connect;
  private final Map<Address, NodeConnection> connections = new LinkedHashMap<>();

  /** The id that each address was last found to have. A seed may be another name for a member. */
  private final Map<Address, Integer> idsFound = new HashMap<>();

  private final Map<Integer, NodeConnection> byNode = new HashMap<>();
  private final Set<Integer> inOwnZone = new HashSet<>();
  private final LagDetector lagDetector = new LagDetector(MAX_LAG_TICKS);

  /** Other loops read it, for the hasher. */
  private volatile Optional<Known> known = Optional.empty();

  /** The seeds at which another store has last answered. */
  private final Set<Address> strangers = new HashSet<>();

  private volatile boolean replaced;
  private Position committed = Position.START;
  private long requiredRound;
  private int rotation;
  private long ticks;
  private boolean warned;

  /** What the client knows of its store, once some node has spoken. */
  record Known(long clusterId, long clientId, KeyHasher hasher, ReplicaSets sets) {}

  NodeConnections(
      List<Address> seeds,
      Supplier<List<Address>> latestSeeds,
      String zone,
      Function<Address, NodeConnection> connect) {
    this.latestSeeds = latestSeeds;
    this.seeds = seeds;
    this.zone = zone;
    this.connect = connect;
  }

  Optional<Layout> layout() {
    return known.map(it -> it.sets.layout());
  }

  /** Any loop may ask. It is the same for every layout. */
  Optional<KeyHasher> hasher() {
    return known.map(Known::hasher);
  }

  /** Whether the store is silent, and another answers at most of its seeds. Any thread may ask. */
  boolean isReplaced() {
    return replaced;
  }

  Known known() {
    return known.orElseThrow();
  }

  /** The newest entry that is known to be committed. */
  Position committed() {
    return committed;
  }

  /** A node or a subscription that has not reached this round is lagging. */
  long requiredRound() {
    return requiredRound;
  }

  Collection<NodeConnection> connections() {
    return connections.values();
  }

  /** Stops the process, unless the node is of another store. */
  void onIncompatible(NodeConnection from, Message.Incompatible answer) {
    if (known.filter(it -> it.clusterId != answer.clusterId()).isPresent()) {
      warnOfStranger(from.address, answer.clusterId());
    } else {
      Release.CURRENT.require("the store", answer.format());
    }
  }

  /** The first store to speak is the one for good: versions mean nothing in any other. */
  void onWelcome(NodeConnection from, Message.Welcome welcome) {
    Layout layout = welcome.layout();
    if (known.filter(it -> it.clusterId != welcome.clusterId()).isPresent()) {
      warnOfStranger(from.address, welcome.clusterId());
      return;
    }
    // A founder that has come back with an old disk would take itself for a majority.
    if (layout.members().size() == 1
        && layout().filter(it -> it.epoch() > layout.epoch()).isPresent()) {
      return;
    }
    if (layout().filter(it -> it.epoch() >= layout.epoch()).isEmpty()) {
      Release.CURRENT.require("the store", layout.format());
      long clientId = known.map(Known::clientId).orElse(welcome.clientId());
      rotation = known.isEmpty() ? (int) (clientId >>> (Integer.SIZE + 1)) : rotation;
      KeyHasher hasher = new KeyHasher(welcome.clusterId(), layout);
      known =
          Optional.of(new Known(welcome.clusterId(), clientId, hasher, new ReplicaSets(layout)));
      inOwnZone.clear();
      layout.members().stream()
          .filter(member -> !zone.isEmpty() && member.zone().equals(zone))
          .forEach(member -> inOwnZone.add(member.id()));
    }
    if (candidates.contains(from.address)) {
      seeds = candidates;
      strangers.retainAll(seeds);
    }
    strangers.remove(from.address);
    from.node = welcome.node();
    idsFound.put(from.address, from.node);
    byNode.merge(from.node, from, (old, now) -> old.isKnown() ? old : now);
    redial();
  }

  /** Tells whether the news changes where calls can go. */
  boolean onNews(NodeConnection from, Message.News news) {
    Optional<Message.News> before = from.news;
    from.news = Optional.of(news);
    onCommitted(news.committed());
    return before.filter(it -> it.leaderTerm() == news.leaderTerm()).isEmpty();
  }

  void onCommitted(Position position) {
    if (committed.isBefore(position)) {
      requireNotLost(committed, position);
      committed = position;
    }
  }

  /**
   * Ends the process if a log that reaches the second entry must lack the first. Its caches and
   * versions are then of another history, so no answer would be right.
   */
  static void requireNotLost(Position committed, Position later) {
    if (later.isBefore(committed) || later.round() < committed.round()) {
      throw new Loss.Outlived(Rounds.version(committed.round()));
    }
  }

  void tick() {
    ticks++;
    long highestRound = 0;
    boolean anyAlive = false;
    for (NodeConnection connection : connections()) {
      connection.silentTicks++;
      connection.avoidedTicks = Math.max(0, connection.avoidedTicks - 1);
      connection.meanAnswerNanos -=
          connection.reads.isEmpty() ? connection.meanAnswerNanos / FORGIVENESS : 0;
      highestRound =
          Math.max(highestRound, connection.news.map(Message.News::appliedRound).orElse(0L));
      anyAlive |= isAlive(connection);
    }
    replaced = !anyAlive && strangers.size() > seeds.size() / 2;
    candidates = anyAlive || ticks < STRANGER_TICKS ? List.of() : latestSeeds.get();
    lagDetector.tick(highestRound);
    requiredRound = lagDetector.requiredRound();
    for (NodeConnection connection : connections()) {
      boolean wasAlive = connection.news.isPresent() && anyAlive;
      if (connection.silentTicks > (wasAlive ? MAX_SILENT_TICKS : MAX_HOPELESS_TICKS)
          || connection.unheardTicks > MAX_UNHEARD_TICKS) {
        connection.close();
      } else if (connection.isKnown() && ++connection.unheardTicks % ECHO_TICKS == 0) {
        connection.send(new Message.Echo());
      }
    }
    redial();
  }

  void close() {
    connections().forEach(NodeConnection::close);
  }

  /** The node's connection, if it is alive. */
  Optional<NodeConnection> alive(int node) {
    return Optional.ofNullable(byNode.get(node)).filter(NodeConnections::isAlive);
  }

  boolean isCurrent(NodeConnection connection) {
    return isAlive(connection) && keepsPace(connection.news.orElseThrow());
  }

  /**
   * Nodes that replay their logs together keep pace with each other, yet have no version that is
   * still alive. Calls would only wait in their shards, and slow the replay down.
   */
  private boolean keepsPace(Message.News news) {
    return news.appliedRound() >= requiredRound
        && (news.hasAllData() || news.appliedRound() >= Rounds.oldestAlive(committed.round()));
  }

  boolean isInOwnZone(NodeConnection connection) {
    return inOwnZone.contains(connection.node);
  }

  /** The living node that claims to lead in the highest term, unless a later one has begun. */
  Optional<NodeConnection> leader() {
    NodeConnection leader = null;
    int highestTerm = Math.max(0, committed.term() - 1);
    for (NodeConnection connection : connections()) {
      if (isAlive(connection) && connection.news.orElseThrow().leaderTerm() > highestTerm) {
        leader = connection;
        highestTerm = connection.news.orElseThrow().leaderTerm();
      }
    }
    return Optional.ofNullable(leader);
  }

  /** Equally good replicas take turns, a whole send at a time, so that it makes few packets. */
  void beginSend(long nowNanos) {
    rotation++;
    for (NodeConnection connection : connections()) {
      long owedNanos = connection.reads.longestWaitNanos(nowNanos);
      connection.delayNanos = Math.max(owedNanos, connection.meanAnswerNanos);
    }
  }

  /** The nodes that can answer for a partition. */
  List<Integer> readable(int partition) {
    ReplicaSets sets = known().sets;
    Layout layout = sets.layout();
    return partition == layout.broadcastPartition()
        ? sets.holders(sets.setOf(partition))
        : layout.replicas(partition);
  }

  /**
   * The best of the nodes to ask: one that has its data, is about as prompt as any, and is in this
   * client's zone. So a node that is slow, or behind a stalled network, holds up only a few reads.
   */
  Optional<NodeConnection> choose(List<Integer> candidates, Predicate<NodeConnection> excluded) {
    List<NodeConnection> fit = new ArrayList<>(candidates.size());
    for (int candidate : candidates) {
      if (byNode.get(candidate) instanceof NodeConnection it
          && isCurrent(it)
          && !it.isSaturated()
          && !excluded.test(it)) {
        fit.add(it);
      }
    }
    prefer(
        fit,
        it ->
            it.avoidedTicks == 0
                && it.unheardTicks < 2L * ECHO_TICKS
                && it.news.orElseThrow().hasAllData());
    long best = leastDelayNanos(fit);
    prefer(fit, it -> it.delayNanos <= 2 * best + PROMPT_MARGIN_NANOS);
    prefer(fit, NodeConnection::isInProcess);
    prefer(fit, this::isInOwnZone);
    // Only these take turns, or the one after a dead node would get all of its share.
    return fit.isEmpty()
        ? Optional.empty()
        : Optional.of(fit.get(Math.floorMod(rotation, fit.size())));
  }

  void avoid(NodeConnection connection) {
    connection.avoidedTicks = AVOID_TICKS;
  }

  static int ticks(Duration duration) {
    return (int) duration.dividedBy(TICK);
  }

  private static void prefer(List<NodeConnection> choices, Predicate<NodeConnection> better) {
    int kept = 0;
    for (int i = 0; i < choices.size(); i++) {
      if (better.test(choices.get(i))) {
        choices.set(kept++, choices.get(i));
      }
    }
    while (kept > 0 && choices.size() > kept) {
      choices.removeLast();
    }
  }

  private static long leastDelayNanos(List<NodeConnection> choices) {
    long least = Long.MAX_VALUE;
    for (NodeConnection choice : choices) {
      least = Math.min(least, choice.delayNanos);
    }
    return least;
  }

  private static boolean isAlive(NodeConnection connection) {
    return connection.isKnown()
        && connection.news.isPresent()
        && connection.silentTicks <= MAX_SILENT_TICKS;
  }

  /** Keeps a link to each seed, and to each member that no seed is a name for. */
  private void redial() {
    Set<Address> wanted = new LinkedHashSet<>(seeds);
    wanted.addAll(candidates);
    for (Member member : layout().map(Layout::members).orElse(List.of())) {
      if (seeds.stream()
          .noneMatch(seed -> Objects.equals(idsFound.get(seed), member.id()) && isKnown(seed))) {
        wanted.add(member.address());
      }
    }
    for (Address address : List.copyOf(connections.keySet())) {
      if (!wanted.contains(address)) {
        requireNonNull(connections.remove(address)).close();
        idsFound.remove(address);
      }
    }
    byNode.values().removeIf(connection -> !connection.isKnown());
    for (Address address : wanted) {
      NodeConnection connection = connections.get(address);
      if (connection == null
          || (connection.isClosed() && connection.silentTicks > 0 && isDue(address))) {
        connections.put(address, connect.apply(address));
      } else if (connection.isKnown()) {
        byNode.putIfAbsent(connection.node, connection);
      }
    }
  }

  private boolean isKnown(Address address) {
    return connections.containsKey(address) && connections.get(address).isKnown();
  }

  private boolean isDue(Address address) {
    return ticks % STRANGER_TICKS == 0
        || layout()
            .map(
                it ->
                    it.memberAt(address).isPresent()
                        || it.member(idsFound.getOrDefault(address, Member.NO_ID)).isPresent())
            .orElse(true);
  }

  private void warnOfStranger(Address address, long clusterId) {
    if (seeds.contains(address)) {
      strangers.add(address);
    }
    if (!warned) {
      warned = true;
      LOG.error(
          "Ignoring the store at {}, whose id is {}: that is not the store that this process first"
              + " spoke to",
          address,
          Long.toHexString(clusterId));
    }
  }
}
